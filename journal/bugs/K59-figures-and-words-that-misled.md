# Figures and words that misled

**Found by** the checks of 0.2.0, and the run on many machines.

**How it showed.** `weir up` called a machine silent that it had just brought back. A backup's size left out the job's program. `weir measure` printed $9.94 for $7.18.

**Cause.** A verdict lasts through its probation. A listing of the place has no sizes. `weir measure` takes all that brokers wrote to be kept.

**Fix.** `weir up` leaves out that verdict for the machines that it has started. The size says that it does not count programs.
`weir measure` is not changed, and no fix was tried: what is kept is known only once the log is recoded, for which `weir bench` waits. Its manual says so.

**Test.** `a_machine_that_has_just_been_brought_back_is_not_called_silent`.
