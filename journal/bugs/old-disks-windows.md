# The windows that old disks leave

[guarantees.md](../../docs/guarantees.md#old-disks) listed the cases in which a cluster goes on from old disks. This says of each whether it can be closed.

**Every disk went back, and every process died.** No protocol can. All that the cluster could consult is, bit for bit, what it had at the earlier time,
after a power cut. It must start then, so it starts now. Only something outside could tell.

**All disks that know more are in one zone, and that zone is silent.** No protocol can, while commits must resume with one zone away. The rest is
bit for bit a sound cluster that lost that zone at the earlier time. The same holds for stores that the old catalog does not know of or has given up on:
at the earlier time it had to go on without them.

**That zone returns after more than 256 restarts of voters.** Closed. The catalog forgot old timelines, and took positions on them on trust. It now keeps all,
at about 12 bytes for each restart. `a_store_that_comes_late_stops_the_cluster_however_often_the_voters_have_restarted` failed without that.

**Several voters went back, others did not, and the cluster went on with a catalog that lacked the last commits.** Closed by [A9](A9-three-old-disks.md), but for what follows.

**The disks lost only their last moments, and stores in two zones did not.** Closed: [replies wait for the stores' bookmarks](A9-three-old-disks.md#the-last-moment).

**Every disk that had heard of a change lost it, and the others were away or behind when it was acknowledged.** No protocol can. Take two runs in which one zone is silent for a time. In the first, nothing is
sent, and then all lose power. In the second a record is sent, and must be acknowledged, since commits go on with a zone away. Then all lose power, and the other zones' disks lose the record. Every disk is now the same in both runs. The first must
go on, so the second does. The same holds for two machines of five, as long as commits go on without them.

A zone that is only slow cannot be told from one that is away, except by waiting. Any limit on that wait leaves this case as it is, for a zone that is slower than the limit, and lets one slow
machine set the pace of every command. So the last zone is not waited for at all.

**Most stores were slow, stuck or away.** Closed: [promises wait for them](A9-three-old-disks.md#slow-stores), for however long. No write could be quicker, so nothing is promised of that time.

**Enough stores for a write were well, and those of two other zones were down, silent or far slower. Only these kept their disks.** No protocol can keep P48 here along with P34 and P53. The brief has commits resume within 60 s of a crash
whenever enough workers are alive, whatever else is away or stuck. And the job must do without a silent or slow machine within seconds. So a record is acknowledged that neither zone has on its disk. Then the other disks lose it. Every disk is now
as in a run in which the record was never sent, and that run must go on (P39). It would not help to tell those stores that they are left out: they would note the same in both runs.

The limits (0.6 s of silence, 2.5 s behind) are a choice, and the promises would allow some seconds more. Longer ones would make this case rarer and each such fault dearer. None removes it.
