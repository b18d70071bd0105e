# D21: `weir set postgres` led the job to a copy that an epoch had just overtaken

**How it showed.** It was only read, and the test reproduced it. The copy passed its check, the job completed another epoch on the original, and the change was made. The job then waited until the old server was set again.

**Cause.** The command that changes the settings compared the generation of the latest checkpoint, and not its epoch.

**Fix.** For a database or a bucket it also compares the epoch, and the sender checks again if that has moved (`engine/src/stored/requests.rs`). A copy then fails its check. A new password for the same database must not be refused
for ever because a check takes longer than an epoch. So the epoch is not compared once the system has shown one that was not even begun when the command was.

**Test.** `crates/simulation/tests/settings.rs`, `a_copy_that_an_epoch_overtakes_is_refused_and_the_same_database_is_not`. Seen to fail first.

**Cost.** Up to three checks in place of one, if epochs are shorter than a check. The voter's journal and the machine's folder have format 5, and the voters' protocol is `WME6`.

**Attack.** Only read, for a bucket too. A copy that stands still cannot pass. One that a mirror keeps up to date can pass as the system itself, and the job then waits until the mirror has brought the last epoch.
