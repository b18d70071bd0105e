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

**Left.** Causes that were only read of: a flood of input may be called an open Kafka transaction, and a vacuum a slow stage. The
advice for a full disk names `retention` even before the first checkpoint. "All is well" beside other bugs belongs to those bugs.
