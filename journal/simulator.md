# The simulator, and what it found

## The problem

The worst bugs here need two or three faults in one order, and they give a plausible wrong bill rather than a crash.
Killing real processes reaches few orders, cannot replay them, and cannot catch a missing sync at all, because the page
cache outlives a process.

## What was built, and why this way

`crates/simulator` is an executor with virtual time, TCP and disks, behind the same `Platform` trait as the real ones.
`crates/simulation` runs every role's real code on it, from producer to reader.

| option | why not |
| --- | --- |
| Drive only the pure state machines | It leaves out the async shells. Three of the five bugs below lay in the store's. |
| madsim | Its power failure is an empty stub, so it cannot catch a missing sync. Read, not tried. |
| turmoil | We saw no pause of a host and no rollback of a disk, which are the faults that we fear most. Read, not tried. |

**One connection never reorders or skips a frame**, because TCP does not, and code that had to survive that would be
more complex than it needs to be. Loss is a connection that goes silent and breaks later. Repetition is a request that
comes again on a new connection, up to 200 s later. A power cut closes no connection. One contract suite runs against
Linux and against the model, so that the model is no kinder.

**Each seed switches on only some kinds of fault**, and draws tiny limits: extents of one write, index pages of two
entries, queues of one byte, 4 KiB of memory. A crash point is struck with a chance that falls with each visit, so a
point that is passed once is struck about as often as one that is passed a thousand times.

**The fault budget is the design's.** Crashes, pauses and cuts overlap freely. A second zone loses its disks only after
the cluster was seen whole. After corruption no other zone's disks are harmed, since nobody can tell when all of the
damage has been found. Then one zone is taken away in one of ten ways, and a record sent from then on must be in a
visible epoch within 60 s.

## Results

Campaigns ran on 12 threads of a machine that was shared with builds (load 40 to 230 on 32 cores), so their speed is a
floor: a seed covers about 35 simulated seconds, and cost 0.25 to 0.3 CPU-seconds.

| system | seeds | failed |
| --- | --- | --- |
| voters, stores and log | 13,000 | 0 |
| all of it, before a zone's disks could sicken | 7,000 | 0 |
| with stuck disks and floods | about 16,000 | 4: the stuck disk |
| after that fix | about 16,000 | 1: the run of ones |
| after that fix | 8,000 | 0 |
| `73f9841`, seeds 1,000,000 to 1,100,799, on 96 idle cores for about 5 minutes | 100,800 | 0 |
| `1441d34`, the same seeds: 1,020 simulated hours | 100,800 | 0 |

`cargo run --release -p weir-simulation -- planted` shows the planted bugs, each with the first seed that fails for [its own harm](checks-that-can-fail.md).

## Bugs found

| found by | bug | fix |
| --- | --- | --- |
| fuzzing | An append whose copy number was garbled made a file with a number that the catalog had never given out. The store took that for proof that the voters had lost metadata, and refused to start, for good. | The append's head is signed. |
| fuzzing | A log append at an offset near 2^64 overflowed in the catalog. Every voter would have panicked, and again after each restart. | The catalog refuses spans beyond 2^48. |
| 4 of about 16,000 seeds | A store whose disk is stuck still answers pings. Writers forgave it after one ping, picked it again, and doubled their patience each time, up to 64 s. Commits stalled for over a minute. | A probe syncs the disk. Only a store that has lately failed gets patience, and at most 32 s. |
| the script for the last one | Patience that was learnt while all disks were slow was then spent on one stuck disk. | The last copy of an append gets about 4 s more than the others took. |
| 1 of about 16,000 seeds | The CRC of four bytes of ones is four bytes of ones. So a run of ones over a four-byte record of a voter's journal passed its check and then did not decode, and the voter panicked at every start. | The checksum covers the record's length too. |

No seed has given a wrong bill, a lost record or a changed epoch, except with a bug planted.

## Wrong guesses

- We expected the first whole-system run to fail at once. Its first 7,000 seeds passed. A checker that finds nothing may
  be blind, so we planted 36 bugs, and 300 seeds each caught 29. One miss was a real blind spot: a sink commits 128
  transactions at a time and no seed had that many, so no epoch was ever half committed. The batch is now a setting.
- We thought that a check at the end would find transactions that were left behind. With the fence skipped, one set of
  seeds caught it at the 34th and the next not in 1,000: each recovery clears away what the one before it missed. The
  check now runs all the time, and catches it at the sixth.
- We checked that `committed_at` never falls, which nothing promises. Once it followed the leader's clock back after a
  jump, 24 of 163 seeds failed. Letting it fall by as much as clocks had jumped checked nothing after a large jump, as the
  independent check pointed out. Each must now be a reading of some machine's clock, taken no sooner than the last.
- We took 100,800 passing seeds for more than they were. In the same minutes `weir chaos` found a stall of 66 s on the
  same commit ([real-faults.md](real-faults.md)). A storm's faults end before progress is demanded, except that one zone
  stays away, so no seed holds a partial cut for a minute. Only scripts do.
- Our first ways to take a zone away were all clean: off, wiped, paused or cut off. The stuck-disk bug appeared only
  once full, failing and stuck disks were added.
- Our first fix for the garbled append asked the catalog about each new copy. That cost a message, and it narrowed a race
  so much that the store's own test no longer caught its planted bug. A checksum costs neither.
- Our first fix for the stuck disk made the failing seeds pass, which proved nothing, since any change reshuffles a seed.
  A script of the same story failed twice more before the fix was whole. Failing cases are kept as scripts, in
  `tests/found.rs`.
- We aimed at well under 100 ms a seed, and missed. A seed polls tasks about 94,000 times, and Raft's own messages are
  half of all requests. The profile is flat: nothing but the allocator is above 5%. Cheaper timers saved about 7% (one
  run each).

## The model check

`tests/commit_model` explores every order of checkpoint, decision, commit and recovery with stateright. Its durable state
is the real catalog, and each step is a real command, so only the coordinators and sinks can drift from the code. Two
coordinators are alive at once. Either may give up at any step, and its last command may land at any later time. In every
state, readers see each record once, nothing undecided is visible, and a third coordinator could finish what was decided.

| generations | epochs | transactions in an epoch, each its own batch | states | longest path |
| --- | --- | --- | --- | --- |
| 4 | 3 | 2 | 638,557 | 54 |
| 3 | 2 | 3 | 68,443 | 45 |

Nine broken variants are each found within 14 steps. The model found no bug in the real protocol.

## The traps of other systems' commit recovery

| trap | test, in `crates/simulation/tests` |
| --- | --- |
| Death after the decision, and again after each step of recovery | `recovery.rs`, `commit_gap.rs` |
| A decision applied with its reply lost, or delivered after a successor recovered | `commit_model`, `recovery.rs` |
| An old coordinator's commit or abort lands during a later epoch | `commit_model`, `commit_gap.rs` |
| Thirty days down with decided transactions; a checkpoint open past every timeout | `commit_gap.rs`. The days pass on wall clocks; steady clocks pass three hours. |
| All but one transaction committed | `commit_gap.rs`, with 257 |
| Rescaling with an epoch half committed | `recovery.rs`, from 36 workers to 2 to 60 |
| A frozen writer wakes; a crash before the first checkpoint; an unreadable checkpoint | `recovery.rs` |
| Empty epochs and idle writers; a scan during compaction; a reader on a cut-off node | `seeds.rs` |
| Transactions of aborted checkpoints join a later one | Does not apply: a checkpoint is only ever abandoned by a rollback. |
| Going back to a savepoint after later output was seen | A cluster never goes back to one. `crates/testing/tests/upgrades` races savepoints with crashes. |
| Bounded jobs, unaligned barriers, two jobs on one ledger | Do not apply: Weir has none of them. |

## The last campaigns

| code | plain seeds | with `--changes` | failed |
| --- | --- | --- | --- |
| `ad45490` | about 45,000 | about 33,000 | 7, all with changes: [a coordinator kept the job](changing-shape.md#a-stall-that-3000-seeds-missed) |
| `11efc85` | 749,000 | 240,000 | 4 with changes ([two causes](changing-shape.md#two-more-from-240000-seeds)), and [1 plain](upgrades.md#damage-that-looked-like-a-format) |
| `4bff0ae` | 251,000 | 168,000 | none |

All twelve were stalls, in code that was a few hours old. None lost a record or gave a wrong answer. Each passes now, with the same limits, and each
cause has a seed among the tests. The last row stopped short of a million for want of machine time. On it, 25 of 25 planted bugs were caught.

The three rarest causes each showed in no more than one seed of 80,000, so the last row may well have missed others like them.

## What it does not see

- The SQL server, the supervisor and the real disk and socket code, which need threads or the operating system. Readers
  call the ledger's reader directly. Clients are our own Kafka client, and never crash.
- Computing takes no virtual time, so overload is not simulated.
- Several voters restored from old disks at once, which the cluster cannot always detect. `beyond_the_budget.rs` covers
  only empty and corrupted disks.
- A disk whose failed sync is followed by one that wrongly succeeds.
- Fuzzing mutates recorded requests, without coverage guidance. Well-formed lies in Raft's and the workers' own messages,
  and replies from a hostile Kafka broker, are not fuzzed.

## What seeds draw

Two seeds in five slow machines down during the storm, and one in five ends with a slow zone: bandwidth, loss, delay, disk or processor,
from harmless to as good as dead. Two in five also run a job in event time beside billing, and upgrade it all through the storm: sources and sinks come and go, and
some programs never work. Every record's fate and every window is checked, in every sink. Seeds also draw a retention of
seconds, and producers that were idle until their broker dropped them from memory. With `--story growth`, machines and zones are added in the storm, and with `--story next-release` they go to a later release and back. With `--story backups`, backups are taken in the storm, and the cluster is then destroyed and restored from a final one. The ledger and PostgreSQL are added and dropped only in scripted tests.
