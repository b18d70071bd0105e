# Stores and zones that are away

## The problem

Every store timed every absent one, and gave up on it with a command. A zone of 80 machines among 400 cost 25,514 commands. The leader also listed the absent stores for each store's watch, ten times a second.

And a zone that was away for 15 s was copied whole, just while the job had to catch up without it. When it returned, it deleted all that it had.

## Who gives up

| | why not |
| --- | --- |
| One chosen store sends the command | it may be the next to fail |
| The leader keeps a timer, and proposes a new kind of change | each election would start the ten minutes again |
| **The catalog notes since when a store is away, and acts at the leader's ticks** | |

That takes no command at all (`catalog/src/extents/absences.rs`). It goes by the time for which the cluster has run, and ticks come every two seconds, so a store is given up on after 15 to 17 s.
No time counts while no store is ready. That was so before, since only a running store could give up on another, and it matters: a store that is given up on need not [vouch](old-disks.md).

## Waiting for a zone

The plain way is to give up on a zone's stores after ten minutes. But giving up does more than start repairs. Until then a restart of the voters waits for those stores, and one more dead machine elsewhere would stop the cluster for good.
So they are given up on after 15 s as before, and only the repair of their copies waits.

- A zone is away if none of its stores is ready, and at least two were lost lately. A store that does not return with the rest has another 15 s.
- An extent waits only if it has two copies, and would be whole with the zone. Once it has lost anything else, it is repaired up to three.
- A drain ends the wait for that machine.

## Counting the copies again

A store that restarts checks the length and the last block of each copy. After its zone was away, it also reads each copy through (`store/src/server/verify.rs`).
Had it become ready only after that, it could take no writes for minutes or hours, and the cluster would stop if another zone failed meanwhile. So it is ready at once, and the catalog keeps the range of its copies that do not count yet.

A single machine that returns is not read through. Its reboot would otherwise keep a cluster of large disks from being whole for hours.

## What it gains

A zone of five machines among 25, as processes, was silent for 35 s under load. It held 61 MB. Every bill was right in both runs.

| | before | after |
| --- | --- | --- |
| commands that gave up on a store | 95 | 0 |
| MB a second written, from 15 to 20 s | 28 | 3, as without a fault |
| `missing_copies` from then until the return | 0 | 36 |
| what the zone had after its return | 1 MB | 60 MB |
| whole again after the return | at once | within 15 s |

## A copy in the writer's zone

In one of about 20 priced runs, the log's flushes crossed zones with 25.9 bytes a reading in place of 20.7. That is what one of two writers adds if it sends three copies away in place of two.
Placement did prefer the writer's zone. But after one write that lags by 50 ms a store is passed over for 15 s, and the extent that was opened meanwhile was used for up to ten minutes. With one store in a zone, it had no copy there.
We showed this cause in the simulator, and did not catch it in a real run.

Keeping a copy there whatever happens would let one slow disk set the pace. So such an extent is left after 16 s, and after ever longer times while the zone's stores stay unfit. The catalog tells the writer which extents those are. At first the writer looked for itself, and the test of its connections showed that one in a zone without stores then left extents for nothing. A repair or a move still takes no account of who wrote an extent.

## Where it meets other features

| | |
| --- | --- |
| a rolling upgrade | Until version 3 the stores give up on each other as before, and no zone is awaited |
| a restore | It forgets the stores, and their absences with them |
| expiry, merges and the bucket | An awaited copy is dropped with its extent, and its store deletes it on its return |
| a drain or a move | No copy is dropped for one that has yet to be read. Nothing moves while a zone is awaited |
| a crash, or a command given twice | Reading goes on from the last batch that the catalog has. A batch counts only if it is the next |
| a full disk, a second job, rights and names | They are not concerned |

`store/tests/stories/absent_zones.rs` has the stories. In `few-zones` and `large-zones`, the whole system loses such zones.
