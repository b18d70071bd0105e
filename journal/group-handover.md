# A group's members are stored, so that it survives its coordinator

## The problem

A group's members lived only in the memory of the broker that coordinated it. That was thought to be enough, since a member that is unknown joins again, and consumers are promised only "at least once".
An independent test with real clients showed what it costs. Every `weir restart` moves each group twice, and at each move the commit of whatever a member was working on failed with `UNKNOWN_MEMBER_ID`.
Kafka Streams at its defaults counted 558 records as 823 through one restart, and exactly through a rolling restart of Apache Kafka. The same test found two smaller faults:

- A round of joining waited for at most 30 minutes, whatever `max.poll.interval.ms` said. The bound for sessions had been applied to it too.
- After a stall of 4 s, librdkafka gives up a session of 6 s, clears its member id, and goes on beating. The broker took the empty id with a known instance name for a former run, and fenced it for good.

## Options

Only the last was built, so the others have no numbers.

| option | judgement |
| --- | --- |
| a broker that leaves on purpose sends its groups to the next | It covers no crash, pause or quarantine, and needs a protocol between brokers for the move back |
| take any member that a new coordinator does not know at its word | A guess. A member that was expelled could commit over its successor |
| store the roster, and read it at a group's first request | Each request for a group without members would ask the catalog. Members that died long ago would be waited for again |
| **store the roster, and read all of a broker's when the brokers change** | chosen. Apache Kafka does much the same |

## The design

A *roster* is a group's generation, phase, and members with their subscriptions and assignments (`catalog/log/rosters.rs`). It is written when a round ends, when the leader assigns, and when a member leaves, expires or restarts.
Heartbeats and commits never write it, so a round costs two more commands, and a stable group nothing.

Four rules make it safe, and none uses a clock:

1. No member hears of a change before it is stored (`confirmed`). That holds for refusals too, so a broker that wakes from a pause and finds all sessions expired expels nobody: its roster is refused.
2. The catalog takes no roster from a layout older than the last change of brokers. Commits had that fence already.
3. A broker reads the rosters after it has heard that it coordinates. If it has skipped a change of brokers, its groups may have been elsewhere meanwhile, so it reads all again. `Layout::handovers` counts the changes.
4. Before it turns a member away, a broker asks the catalog whether the brokers have changed. This replaces a like check that only static members had.

The third rule replaced a first plan, in which each roster had a revision that every commit compared. The count needs nothing in a commit, and reading again is cheap.

One task stores for the whole broker, and never gives a command up, so no roster overtakes a later one. It also looks each second for members whose time is up: before, a dead member stayed until somebody asked about its group.
A newcomer that has yet to learn its id is left out, since nobody could speak for it at the next coordinator.

**Room.** One user's rosters may take 16 MiB, apart from the room for offsets, and one roster 4 MiB. A broker stores at most 8 MiB a second, since a small request can rewrite a large roster.
A group that does not fit has its roster removed, and works as before: its members join again after a move. So the older note that a group has members stays, for those groups and for cluster version 2.

**The smaller faults.** The round's timeout is the member's own. A request without a member id is never fenced, and gets `UNKNOWN_MEMBER_ID`, on which the client joins again. Neither needs the new version.
Heartbeats during a round now renew the group too, since a round can outlast the three hours for which a group without offsets is kept.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a group that is deleted or expires | Its roster goes with it. Neither happens while it has members |
| a restore with a jump | All rosters are dropped, since partitions may have gone to other members in the time that was lost |
| a final backup, or `weir down` | The rosters stay. A member that has died meanwhile is waited for for one session, as in Apache Kafka. A closed cluster keeps joins waiting, as before |
| a rolling upgrade | Nothing is stored at version 2. Within a second of the raise, each broker stores the groups that it has |
| a user with few rights | The owner of the group pays for the roster. Each member's user is stored, so other users stay shut out after a move |
| a crash between storing a welcome and sending it | A new member that never got its id is waited for for one session. A static one takes its own place |

## What it gains

Three groups of three librdkafka consumers each (eager, cooperative and static) committed after every batch, while a producer wrote 1,000 records a second to three machines.
The cluster went through `weir restart`, and then each broker was killed once and paused once for 5 s. This is one run of each build.

| | records read twice, in the three groups | failed commits | assignments after the first |
| --- | --- | --- | --- |
| 0.3.0 | 1,392, 726 and 1,492 of 71,400 | 23 | 23 |
| with rosters | none of 71,600 | 0 | 0 |

## Tests, and what they found

`log/tests/simulated/handover.rs` has the cases. In its last story, static members restart and start rounds while their coordinators crash and pause: none may be expelled, and no former generation may commit.
The planted bugs `log-tells-unstored-roster`, `log-overlooks-a-move` and `log-expels-unasked` take out rules 1, 3 and 4, and are caught.

- I had thought three rules enough. Seed 5 of that story failed: a member got its id from the new coordinator, and 8 ms later a broker that was behind led it to the former one, which was behind too and did not know it. Hence rule 4. With it, 200 more seeds passed.
- The test of a raised version failed at first. The storing task slept while there were no members, and at version 2 nothing woke it.
- The first story for rule 3 did not catch its planted bug. A broker that is killed is marked down only after the paused one has woken and seen the layout in between. The story now ends that session on purpose.
- Three tests had asserted that members are forgotten. Two now assert that they are known. The third tests the guard for forgotten members, and now uses a group that is too large to store.
