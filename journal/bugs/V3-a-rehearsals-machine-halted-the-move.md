# V3: a machine that was left from a rehearsal halted the moved cluster

**Found by** an independent test of the operator's tools.

**How it showed.** A move was rehearsed with `--jump` on the new machines. One without a vote was off during the real restore, and later booted with its old folder. The moved cluster halted for good: "the metadata has gone backwards".

**Cause.** Any position of a higher incarnation counted as proof of a loss. A final restore adds only 1 to that of its positions, so every rehearsal outranked it. Both have the same `cluster.toml`, so [V1's fix](V1-commands-reached-a-rehearsal.md) does not tell them apart.

**Options.** Turning every higher incarnation away would let voters whose disks went back to before a restore go on in silence. Giving a final restore's positions the incarnation's number needs a new cluster version, and misses a rehearsal that has the higher number.

**Fix.** An incarnation that follows this one has a number at least a stride above its own, and a final restore gets a number too. So one that has jumped to less than that has branched off earlier, and is turned away (`Catalog::check_seen`).
Until the restored catalog has its number, the leader leaves such a caller unanswered, so it neither vouches nor halts.

A leftover *voter* could do more. If it had rehearsed the same final backup, the real restore was the start of its own history, so it could be elected. `--jump` now gives another mark.
That alone failed the test: at the boot gate its log showed the others to have gone back. So a voter of a final restore ignores one that has jumped, unless most have.
And its membership outranked the moved cluster's, which would block later moves of votes. From cluster version 2 on, every incarnation raises that to its number.

**Cost.** All machines of a final restore must agree on `--jump`. No format changes.

**Test.** `operate::deployments::a_machine_that_is_left_from_the_rehearsal_of_a_move_is_turned_away`, with the machine starting before and after the others, and `a_voter_that_is_left_…`.
