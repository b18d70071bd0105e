# A jury of witnesses

## The problem

Every acknowledgement, decision and commit waited for a sync on all stores of all zones but one ([why](bugs/A9-three-old-disks.md#the-last-moment)). With 1% of syncs at 50 ms, the median
acknowledgement took 78 ms on 5 machines and 171 ms on 400. Each round also cost the voters' leader two messages for every store.

## Options

| | the promise about old disks | why not |
| --- | --- | --- |
| Any one of three jurors answers for its zone | is narrower even with two stores in a zone | small clusters must keep theirs |
| Call all stores, and wait for the first three of each zone | as below | the wait shrinks, but neither the syncs nor the leader's work |
| A jury that the catalog names | holds for the named stores only | a failed juror is replaced only by a command, which itself waits for witnesses. And nobody needs the names, since all stores vouch |
| **The leader picks three in each zone, and waits for all three** | is unchanged up to three stores in a zone | |

We built only the last (`meta/src/server/jury.rs`). The old rule applies to the jurors as it did to all stores.

- **A zone that lacks a change for two ticks has all of its stores called,** and the first three to answer take the seats. So a failed juror costs at most 0.2 s, and only while another zone lacks the change too.
  A zone is skipped only if every store in it is excused. So no fault stops commits that did not before.
- **The promise needs no names.** Three stores of a zone have the change, so one of them keeps it if no more than two lose it.
- **With one or two zones there are five seats,** or a whole cluster would rest on two bookmarks.
- **The other stores bookmark at each answer to a beat,** twice a second. The timer of one second would not do: it fires just before the answer comes, so a bookmark could be 1.5 s old.

A cluster in which each machine is its own zone gains nothing, since all of its stores are jurors.

## What it gains

Machines are processes in five zones, on one computer whose load average was 170 to 240, so compare the counts rather than the times. Syncs take 1 ms, and in the slow rows 1% of them take 50 ms.
The first three columns ran at the same time.

| | 5 machines | 200, before | 200, with the jury | 400, with the jury |
| --- | --- | --- | --- | --- |
| median acknowledgement at 1 s, ms | 73 | 95 | 85 | 95 |
| the same with slow syncs | 75 | 130 | 86 | 101, beside 80 on five |
| median checkpoint with slow syncs, ms | 69 | 207 | 84 | 83 |
| bookmarks a second, at 1 s and at 250 ms | 74, 304 | 2,838, 11,790 | 588, 1,285 | 1,014, 1,621 |
| packets a second to and from voters | 960, 2,069 | 9,721, 28,214 | 4,882, 6,801 | 9,034, 10,509 |
| the leader's cores | 0.03, 0.07 | 0.23, 0.50 | 0.16, 0.22 | 0.31, 0.35 |

What is left of the voters' traffic is mostly the probers' four reports a second and the stores' two beats. Those set how soon a silent machine is noticed, so they stay.

## Watches

With the jury, the largest part of the leader's profile was working out watches. Each of a machine's five was worked out by itself ten times a second, and all were visited at each change and each new watch.
Now each distinct query is worked out once (`meta/src/server/watches.rs`), and a store's news no longer [lists the absent stores](absent-zones.md).
A supervisor's three watches also share one check of the leader every ten seconds, and are no longer given up for it.

What these gain on many machines has not been measured. The one run of 400 machines, on a computer whose load average reached 465, went through eleven terms of the voters and gave no figures. We did not find out why.

## Where it meets other features

Nothing is stored and no message changed, so backups, restores, names, jobs and rights are not concerned, and a new leader starts afresh. In a rolling upgrade, a store of 0.3.0 that is no juror bookmarks within 1.5 s.
A store that is added, drained or given up on changes the jury with the next change that the leader applies. A full disk still moves its bookmark.

`store/tests/stories/large_zones.rs` shows what is promised and what is given up. The story `large-zones` runs the whole system in such zones.
