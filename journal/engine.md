# The engine: one thread, one graph, one way back

## The problem

A job has to read like plain code, cost about a microsecond a record, and be right through any crash. It has to run
on 1 worker or 1,000, and inside the simulator. These choices were made before there was anything to measure, from
the research's evidence and from arithmetic. Where a figure is an estimate, it says so.

## A worker is one thread that runs the whole graph

Flink gives each operator's task a thread. At 120 workers on five machines that is hundreds of threads a machine, woken
for a few records each. Here a worker is one process with one thread and one instance of every operator. A full batch
goes to the next operator by a plain call, so it stays in the processor's cache, and there is no queue or lock inside a
worker. More cores means more workers.

The cost: a slow operator holds the thread that also answers heartbeats. So work is handed out in small helpings, and
the coordinator's patience grows with each generation that fails without a commit.

## A rollback is a restore

A survivor could undo its open epoch in memory. That needs an undo log, paid for on every write, and does not help with
the keys that it takes over from the dead. Instead every worker drops its state and restores, in the same process.
That one path also serves rescaling, a returning machine and a new coordinator, so it is exercised all the time.

Keys are shared out again in equal contiguous ranges at each generation. Nearly every key may move, which costs
nothing extra when everybody restores anyway.

## The coordinator calls the workers

First plan: workers watch the catalog for the coordinator and register with it. Working through a coordinator that is
cut off from the catalog but not from its workers showed the flaw: they would stay with it. Now workers only listen,
and obey the highest generation that they have been told of. A new coordinator simply calls them.

## The coordinator finishes commits

Flink's sinks commit their own transactions when a notice arrives, and keep the pending ones in their state, which then
has to be shared out when the job is rescaled. Here the manifest lists the transactions, and the coordinator commits
them. A worker has no part in it, so no worker's death can open a gap.

Recovery is five steps, each harmless to repeat: begin a generation (which returns the latest checkpoint in the same
command), fence the sinks, commit that checkpoint, abort what else the sinks list, restore.

(Checkpoints have since come to [overlap](short-lag.md).) Only one checkpoint is under way at a time. The research suggests two. With queues bounded in time a checkpoint takes
well under a second (0.58 s at the median for 4 million meters on five workers, at the baseline), so a second would
add states to get wrong and no speed. It also means that at most one epoch is ever decided and not yet visible.

A failure that arrives while a checkpoint is being completed waits for it. Completing needs no worker, and saves
replaying a whole interval.

## The first barrier after a failure

What is replayed has already waited up to an interval. If the next barrier came a whole interval after the restart, the
worst lag would be two intervals plus the recovery: that is the 24 s measured for Flink. If it came at once, it would
commit an empty epoch, which helps nobody. So each worker says when it has caught up with the log, and the barrier
follows the last of them. With processes killed under the auditor at 10 s intervals, the worst lag was 11 to 15 s.

## Cold reads in an operator's code

Options considered, none measured:

- `async fn process`: a future for each record, where 99.75% never wait.
- A separate method that says beforehand what a record will need: the operator's logic, written twice.
- What was built: `archive.get(key, slot)?` returns an interrupt if only the store knows. The engine sets that key
  aside, fetches many slots at once, and calls `process` again.

Calling it again is wrong if the first call had an effect. State and outputs are reachable only through the engine's
handles, which count effects, so the engine can tell: it fails the job with a message rather than count twice.

A known weakness: one key whose every record needs a different cold slot gets one round trip for each.

## Prices go to the meters

Joining by tariff would put a large share of all readings on the few workers with popular tariffs, and add an exchange.
There are only about 80,000 prices, so one worker judges each tariff's overlaps and sends the accepted prices to all.
Whether a price has arrived when a reading does is a matter of timing, so the join holds the reading if not, and
settles what it holds when the epoch ends, by which time it has all of the epoch's prices.

## What went wrong

- Local clusters took ports from 10,240 to 32,767, as "below those of outgoing connections". On the first other machine
  that we tried, outgoing connections used 16,384 to 32,767, and took ports from under starting processes. The range is
  now read from the system.
- The first snapshot encoded hot state at the barrier, on the guess that this would take 10 ns an entry. It took about
  40, and paused each of five workers for 86 ms. See `cost.md`.
