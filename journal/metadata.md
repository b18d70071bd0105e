# Metadata: one Raft group, exactly-once commands, and what they cost

## The problem

Every flush of the log, every checkpoint and every ledger epoch is a command to one replicated catalog. A command
that is retried must not apply twice. And the whole cluster aims at 0.6 cores, of which the five voters were given 0.08,
for about 60 commands and 10 to 50 reads a second.

## Decisions

**raft-rs, not openraft.** It does no I/O, so the boot gate is a filter on its messages and the simulator runs it
unchanged. We did not build openraft. raft-rs 0.7 draws election timeouts from the system's randomness, so we switch
its timer off and campaign ourselves, after 0.8 to 1.2 s. Its build runs a `protoc` that ships inside a crate.

**Timeouts count ticks, not time.** A process that was paused or starved wakes up and blames nobody. Heartbeats and
their answers never wait for a sync, so a slow disk causes no election, unless the leader's own takes over 3 s.

**Exactly once, by session and number.** The catalog keeps a command's reply until the sender says that it waits for
nothing older. A command that its sender gave up on is dropped if it turns up after that. A new run of a process
names the session that it replaces, so its predecessor's late registration cannot end it.

**Reads ask a majority** (read index), one round at a time, with no leases. **Watches** are long polls: the leader
works the answer out again at most ten times a second, and replies when its digest changes.

**One journal file**, replaced whole at each snapshot and each start. There is no second file to keep in step with it.

## CPU

Five voters in a real local cluster, under `weir load --meters 1000000` on 128 partitions, with five brokers that each flush
ten times a second. These are single runs of 20 s, side by side, on a 32-core machine whose load average was about 50.

| | Cores, all five voters |
| --- | --- |
| One sync per batch, no separate commit broadcast | 0.140 |
| The leader writes at once to two followers, and to the other two every 100 ms | 0.116 |
| A flush that is not urgent waits up to 25 ms to share a round (`Urgency::CanWait`) | **0.069** |
| Brokers also flush on the same beat of the wall clock (not adopted) | 0.063 |

`cargo run --release -p weir-meta --example commands` measures voters alone, with 20 sessions and 3 KB commands. At a load
average near 90:

| Commands/s | Reads/s | Urgency | Cores | Command p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 0 | 0 | | 0.013 | | |
| 60 | 10 | at once | 0.135 | 3.6 ms | 16 ms |
| 60 | 10 | can wait | 0.103 | 28 ms | 40 ms |
| 60 | 50 | can wait | 0.118 | 28 ms | 43 ms |
| 600 | 50 | can wait | 0.192 | 20 ms | 47 ms |

We expected the first two rows of the first table to be enough, and they were not. In a profile of that benchmark, clients
included, 60% of the time
was the kernel's, half in the threads that sync and half in sockets and wake-ups, and Raft's own functions were barely visible. The cost is per round,
not per command: ten times the commands cost 1.6 times the CPU once they share rounds. The first version of the benchmark
also misled us (0.176 cores), since its command held 128 strings that every voter allocated and freed.

On an idle machine the voters take 0.045 to 0.058 cores in the standard run ([cost-of-durability.md](cost-of-durability.md)).

Lazy followers cost nothing in safety, since a commit is synced on three voters either way. If an eager one dies,
commands take up to 100 ms until it is replaced, a few ticks later. An idle voter costs about 0.25% of a core,
above our aim of 0.1%: it ticks ten times a second.

## Evidence

`WEIR_META_SEEDS=30000 cargo test --release -p weir-meta --test seeds` passed: 131 simulated hours of crashes,
pauses, power cuts, partitions, lost, repeated and late messages, failing disks, and empty, old and damaged disks. With five
voters, each run must recover with one left dead. Of 300 seeds, this many caught each planted bug:

| Planted bug | Seeds that fail |
| --- | --- |
| `voter-skips-catch-up` | 190 |
| `meta-skips-sync` | 151 |
| `meta-applies-twice` | 99 |
| `voter-counts-old-incarnation` | 85 |
| `meta-reads-unconfirmed` | 3 |

After the loss of any voter, a command completes within 4 simulated seconds in each of 200 seeds, and no live
session is marked down.

## Known limits

- A snapshot was encoded on the voter's one thread, and sent as one message. [large-catalog.md](large-catalog.md) ended that.
- The set of voters never changes. A new machine takes over a slot, and its address.
- Commands and snapshots are postcard without a version, so all processes must run the same build.
- A voter whose disk is full or fails exits, and needs room for a second copy of its journal to start again.
