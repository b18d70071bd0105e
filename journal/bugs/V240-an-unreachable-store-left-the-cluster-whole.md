# V240: a store that nobody could reach left the cluster whole

**Found by** an independent test of the fixes to the status.

**How it showed.** In four zones, m4 crashed, its copies were made again, and it returned behind a firewall on its store's port. The status said "All is well" and "whole". With m3 lost too, writes stopped. Nothing was lost.

**Cause.** The status asked each store, but used a silence only to count that store's copies as missing, and this one had none. For the zones it went by the voters, whom the store could still reach. It is V140 by another way.

**Fix.** A store that does not answer takes no part in its zone's count, and is named like a voter that does not answer (`cluster/src/status/stores.rs`, `whole.rs`, `problems.rs`).

**Cost.** No further request. `weir restart` waits for such a store if no zone is to spare, and `weir up` waits for it as for any process that does not serve.

**Test.** `a_store_that_cannot_be_reached_is_named_and_does_not_count_though_it_has_no_copies`, in `cli/tests/operate/whole.rs`.
