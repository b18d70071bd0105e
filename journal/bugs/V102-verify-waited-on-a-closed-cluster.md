# `weir verify` waited in vain on a closed cluster

**Found by** an independent test of the operator's tools.

**How it showed.** After a final backup it failed with "has covered no more of the log".

**Cause.** It waits for an epoch that covers the log's end, and a closed cluster completes none.

**Fix.** It asks for the status first, checks a closed cluster up to its last epoch, and says so. With `--kafka` it cannot ask, and waits as before.

**Test.** `the_ledger_of_a_closed_cluster_is_verified_as_far_as_it_has_got`.
