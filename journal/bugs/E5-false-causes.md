# E5: the status gave false causes

**How it showed.** It blamed a mended suspect while another machine was dead, called a deleted folder a full disk, and called
machines down when the credentials were wrong.

**Cause.** The first suspect by name hid all others. A store that cannot measure its room reports none. And the errors of TLS were
dropped.

**Fix.** The sentence names the machines that are down, and then all suspects. Whatever cause it gives, it also names the other
machines that are ill: a run of cuts had shown an earlier fault's failures hiding the machine that was cut off now. A machine that
cannot read its folder is named as such. If no voter of a secured cluster answers, the status asks why, and says that it knows
nothing if certificates were rejected, or cannot be loaded. If most voters may not vote, the advice no longer promises an
election.

**Test.** `cluster/src/overview/diagnosis/tests.rs`: `a_suspect_that_may_be_mended_hides_no_other_machine`,
`an_earlier_fault_hides_no_machine_that_is_ill_now` and `a_folder_that_is_gone_is_no_full_disk`. `cli/tests/operate/unheard.rs`:
`machines_are_not_called_down_because_the_credentials_are_wrong`. All were seen to fail without the fix. Both first reproductions
now find the bug gone.

**Cost.** The status of a secured cluster that is silent takes a second longer.

**Then.** A flood of input into Weir's own log was called an open Kafka transaction, and the advice for a full disk named `retention` before the first commit, when that frees nothing.
Neither does now: `advice_names_nothing_that_cannot_apply`, which was not run without the fix. The advice for a backlog also names the sink, where a vacuum would be.
