# V241: a cluster was called whole with workers in only one zone

**Found by** an independent test of the fixes to the status.

**How it showed.** Of seven machines, only m6 and m7 had workers. With m7 dead the status said "whole", and with m6 dead too nothing committed. Nothing was lost.

**Cause.** The plan was checked for every role, but what runs now only for voters and stores.

**Fix.** If brokers, ledger nodes, coordinators or workers should run in two places or more, they must run in two (`lacks_stand_in`, in `cluster/src/status/whole.rs`). A place is a zone, or a machine in a cluster of fewer than three zones.

`weir restart` does not wait for this, on purpose. It may be the very cure for a process that does not run, and the machine that it stops comes back by itself. So it can pause a role whose other place is down.

**Cost.** None.

**Test.** `a_cluster_is_not_whole_with_workers_in_only_one_zone`, in `cli/tests/operate/whole.rs`.
