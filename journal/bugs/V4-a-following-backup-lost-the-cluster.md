# V4: a following backup lost a cluster whose votes had moved

**Found by** an independent test of the operator's tools.

**How it showed.** All three voters were replaced while `weir backup --follow` ran. After one failed pass it said "cannot reach the cluster" for ever, and did not exit.

**Cause.** Each new session began with the voters that the command had found at its start.

**Options.** Exiting would leave it to a service manager, but the manual promises that it waits outages out. Reading the file again is not enough if nobody has updated that, and remembering is not enough if it was out of reach during the moves.

**Fix.** Both. It joins with the voters that its last session knew. If they do not answer, it reads its description again, and asks those machines. It ignores a file that has become another cluster's or deployment's.

**Cost.** None.

**Test.** `operate::votes::a_following_backup_finds_the_cluster_again_after_all_votes_have_moved`.
Its first version allowed 60 s in all for the last step, though a pass alone waits that long for its voters. It passed only by luck, probably when a new machine got an old one's ports.
