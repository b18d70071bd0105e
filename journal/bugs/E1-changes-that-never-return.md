# E1: changes waited for machines that were down, and for an import

**How it showed.** `weir drain` never returned while another machine with workers was down, or a restart was stuck. `rescale`, `drain` and
`restart` never did while an import was awaited.

**Cause.** Every command waited until the job had committed on every planned worker.

**Fix.** A drain waits only until its machine is empty, as the documents say. The others wait for the workers of machines that are up, and not
for a job that awaits its import. `weir rescale` and `weir plan` name what is lacking.

**Test.** `cli/tests/operate/shapes.rs`: `changes_wait_neither_for_an_import_nor_for_machines_that_are_down`. It was seen to fail with each
half of the fix taken out.

**Cost.** None.

**Then.** `rescale` and `add` still waited for a machine that was up and a suspect. They now name it as a shortfall.
`a_rescale_does_not_wait_for_a_suspect`, in the same file, was seen to fail with the old program.

**Attack.** Only read, apart from taking the fix out.
