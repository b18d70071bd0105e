# A3: a cluster that grew had one voter, and was called whole

**How it showed.** One machine, grown to five zones with `weir add`, was "whole" and was lost with the first machine's disk.
`weir drain` called that machine empty, and advised replacing it by one with an empty folder.

**Cause.** The voters are fixed, and nothing compared them with the cluster's size.

**Fix.** `catalog/src/plan/survival.rs` says what a size promises, and what keeps a shape from it. `weir configure`, `weir up` and
`weir format` refuse a shape with a flaw, the catalog refuses any change that brings one in, and the status shows what the cluster
survives. The only voter can be neither drained nor removed, and the error says to move its folder.
Growing the set of voters was not tried: the boot gate and its model assume a fixed set.

**Test.** `catalog/src/extents/tests/survival.rs`: `a_cluster_grows_only_as_far_as_its_voters_protect_it` and
`the_only_voter_is_never_called_empty`. Both were seen to fail with the fix taken out.
`cli/tests/operate/shapes.rs`: `a_single_voter_is_outgrown_by_moving_to_a_new_cluster` shows the refusals and the safe way.
The reproductions can no longer add a third machine, which that test shows too.

**Cost.** `weir add` refuses a third machine for one voter, a fifth zone for three, and a third zone for voters that share one.
To go beyond, the job moves to a new cluster by a savepoint, whose ledger starts empty. The voter's journal is version 4.

**Left.** A cluster of one or two machines still trusts one disk, and says so.

**Attack.** Only read, against the documents' recipes. The one for replacing a machine was refused for two machines, and for four zones without
`--zone`. It is corrected.
