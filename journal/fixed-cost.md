# What a cluster costs when nothing happens

## The problem

A third of the standard run's CPU did not depend on the load. An idle cluster of 0.1.0 woke 1,550 times a second with 5 workers, and 6,960 times with 120.
The aims were a quarter of that CPU with 120 workers, and 200 ns a reading that do not depend on the load, from 596. Slow machines had to be found as quickly as before.

## How it was measured

For each thread, the CPU time and the voluntary context switches in `/proc`, over 20 s. Builds ran side by side on four cores of a virtual machine that was
overloaded threefold by compilers. There a wake-up costs 50 to 100 µs, and the profile is flat: a quarter is the switch itself, and the rest looks like cold caches. So only counts and ratios mean much.
Each figure is one run. 0.1.0 was built for release, and the others in 256 units.

## Where the wake-ups came from

| wake-ups a second, idle, 5 workers | 0.1.0 | before this | after the first step |
| --- | --- | --- | --- |
| voters | 320 | 327 | 200 |
| probers | 248 | 139 | 92 |
| stores | 233 | 136 | 75 |
| brokers | 200 | 120 | 66 |
| coordinators | 178 | 85 | 45 |
| workers | 147 | 140 | 56 |
| their watchdogs | 138 | 79 | 40 |
| supervisors | 45 | 34 | 12 |
| ledger nodes | 42 | 41 | 27 |
| all | 1,552 | 1,101 | 611 |
| all, with 120 workers | 6,689 | 4,962 | 1,532 |

**We had guessed naps and beats. The largest cause was tokio.** A watchdog set 8 timers a second and woke 16 times, since tokio's wheel also wakes a thread to move a timer down a level.

## What we changed

Only the first was measured by itself. For the others, the number is what the change removes by construction.

1. **Timers of our own** (`runtime/real/timers.rs`): a sorted map and one `timerfd`. The watchdogs of 5 workers, which nothing else touched, went from 79 wake-ups to 40.
   A task fires the timers, and not the clock. So after a pause a reply that has come is read before its timeout runs out.
2. **One tick.** Periodic work waits for a multiple of the wall clock (`Host::tick`). It shares one wake-up, and the 40 beats a second of five machines reach the leader in two bursts.
3. **An idle worker sets no timers.** It had 9.5 a second: to flush, to watch its peers, to see whether a fetch was overdue, and to feed its watchdog. The coordinator's poll now feeds that.
4. **A flush confirms the layout** for the fetches that came before it was sent. Its reply names the layout's version, as the question of [A34](bugs/A34-fetch-gives-old-end.md) did.
   A fetch that has seen no flush asks at the first tick after a third of its wait. So a busy broker never asks, and the engine's idle fetches, which end together, share one question a second.
5. **Records gather.** A worker takes its next epoch to be as long as the last. Until shortly before that ends, the broker holds each fetch for a second, or until it is half full.
6. **Of over 64 workers less is asked.** A watchdog wakes once a second while its worker is free, and a worker that answers within 30 ms is spared every other poll. Silence is counted as before.
7. **The leader looks at the watches only when one is due,** and a bookmark's rename and sync are one trip to the disk's thread.

## The result: both aims are missed

Each pair ran at once. The last three rows also contain the log's columns, the new flush and the new snapshots, but not yet exchanges in columns.

| | 0.1.0 | now | ratio | aim |
| --- | --- | --- | --- | --- |
| idle, 120 workers: wake-ups a second | 6,627 | 1,112 | 0.17 | |
| the same: cores | 0.301 | 0.126 | **0.42** | 0.25 |
| 0.2% of the standard load: wake-ups a second | 2,787 | 1,400 | 0.50 | |
| the same: cores | 0.162 | 0.128 | **0.79** | 0.34 |
| 1 million meters, 120 workers: readings per CPU-second | 153,000 | 261,000 | 1.7 | 2 |
| 1 million meters, 1 s checkpoints: the same | 256,000 | 290,000 | 1.1 | 2 |

Lag at p99 was 1.37 s and is 1.35 with 1 s checkpoints, and was 10.57 and is 10.56 with 120 workers.

**We had taken CPU to follow the count of wake-ups. It does not.** Each of those that are left costs 113 µs, where one cost 45. Some of the old ones did nothing at all, and they probably kept the caches warm.
Changes 6 and 7 and the idle fetches that end together took the count from 1,532 to 1,112, and the ratio was 0.42 before and after. Other changes came in between, so their gain in CPU is unproven.

Of the 126 ms a second with 120 idle workers, workers take 52, voters 26, probers 14, and the leading coordinator, the watchdogs and the brokers about 8 each.
In an earlier profile half of the workers' share was the empty checkpoint, in which each sends a barrier to 20 peers for each stage.
At 0.2% of the load, stores, brokers and voters take 96 of 128 ms, about three times what they take when idle. Most of that is the flushes: each is three appends, a round of the voters and five bookmarks.
So the next gains are fewer or cheaper flushes, and a checkpoint that skips its barriers when no worker has read anything.
A reader's poll for the newest epoch still costs a round of the voters, since it must see every epoch that another node has shown.

## What we did not build

- **One message for a machine.** Processes share no memory, so each would send its beat to the prober in place of the leader. That is as many wake-ups, and the leader would no longer see one process's connection close.
- **The tick as the only sample of lateness.** All of a machine's processes would sample at the same two instants, and a quota's period of 100 ms divides the tick. So every other sample is random, and probers ping in their own rhythm.
- **One tick for the voters.** Followers that time out together split the vote.
- **A fetch at the barrier.** It adds a round trip to each checkpoint, and a waiting fetch cannot be interrupted. The forecast costs nothing if it is right. A barrier that comes early misses up to a second of input, which the next one gets.
  That could make a partition seem idle, so jobs with event time or append times gather nothing. Nor does a worker that is occupied half the time, or a reader of Apache Kafka.

## A second look: what a wake-up costs

Nothing of this was kept, so the aims are still missed. Each pair is one run of 30 s, side by side, on a virtual machine that compilers overloaded two to six times.

With 120 idle workers, `b0c48b5f` took 152 ms a second and 0.1.0 took 473. That is **0.32**, where much the same code gave 0.42 on four cores, so the ratio depends on the machine.
Workers took 60, voters 33, watchdogs 13, coordinators 13, probers 12 and brokers 9.

With 2 million meters, voters took 62 ms a second, stores 50 and machines 15. Their profiles are flat: no function of ours has over 1.2%, switching threads has about a fifth, and syncs have 9% of the voters and 17% of the stores.
Yet over half of a voter's time is in the program itself, for very little work. The samples of voters, stores, machines and idle workers lay in 1,352 functions of 1.4 MB in all, scattered over 100 MB of code. So we guessed at misses in the processor's address cache, and that was partly right:

| idle, 5 workers | ms a second | gain | resident size of each process |
| --- | --- | --- | --- |
| all code and constants on huge pages, through a preloaded shim | 65.7 to 53.9 | 18% | 40 to 59 MB more |
| 12 MB of hot code gathered by a linker script, on huge pages ("Gather the hottest code on huge pages") | 64.9 to 59.1 | 9% | 5 to 13 MB more |

A machine's processes share those pages, so it pays for them once. But `top`, `weir_memory_bytes` and `weir bench` count them for each process, and only recent kernels put a file on huge pages.
By proportion, the second would gain about 2% of the standard run. We took it out.

By counting wake-ups, each of these would save at most 3 ms a second, and none was built: bookmarks on four stores in place of five, the voters' link checks on the common tick, and fewer samples of a prober's lateness. The first and the last would give up slack or evidence.
The empty checkpoint is still the one large item.

## Two older faults that the new timing exposed

- **Each slow store had to fail a write to earn a longer limit.** `a_store_that_times_out_just_after_the_others_have_answered_gets_more_time` counted 13 failed tries, and allows 12. Copies that took over half of the limit now get the longer one too.
- **The burst of a checkpoint of 250 workers had the leader judged slow** (`a_crowd_of_workers_costs_the_leader_no_election_and_the_job_no_generation`). Pings took 358 ms, and it was allowed 300.
  With 128 workers or more, its allowance now about doubles while a third of them have just called. So a leader that is truly slow is found later there.
