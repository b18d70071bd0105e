# Event time moves only at barriers

## The problem

Jobs need windows, joins and timers that are right through a crash and a change in the number of workers. The billing
job uses none of them, and must pay nothing. The choices below were made by reasoning. No rival design was built, so
there are no figures for one. What it costs on Nexmark is in `docs/performance.md`.

## Watermarks ride on barriers

Flink sends watermarks as messages of their own, several times a second, on every channel. It does not save them, so
they start again from nothing after a recovery. That buys results between checkpoints. Here no result can be seen
before a commit, so there would be nothing to buy.

So a barrier carries three numbers: the lowest offer of a partition that is not idle, the highest offer of any, and the
first stage that left timers behind. They merge by minimum and maximum, so hearing one twice does no harm. That is
what lets a relay on the grid speak for its whole row. Asking the coordinator instead would have cost a round trip
before anything could fire.

A stage fires its timers once its barriers have aligned, and passes the barrier on afterwards. Results therefore land in
the epoch that caused them, through any number of windows in a row.

What it costs: a window stays in memory until the next barrier, and an operator sees all of an epoch's records before
any of its timers.

## Lateness is judged once

All workers have the same watermark for a whole epoch. So the source can decide what is late, before any exchange, and
the type `Timed` says that this was done. Windows and joins have no late path to get wrong, and values can be merged
before the exchange. Flink would still accept a record behind the watermark if its window is open. We reject it.

A side output that nobody reads is a silent drop too. A job that leaves its rejected records unconnected is refused.

One record from the year 3000 on the only busy partition would make everything after it late, for good, since the
watermark is saved. So a record more than an hour ahead of the wall clock was rejected, until [that proved wrong](clocks.md).

## Idle means that the broker said so

The first version asked the reader whether its backlog was zero. That was wrong in two ways, both found by reading the
consumer. The backlog is for all of a worker's partitions, so a busy one would hide a quiet one. And it is "when last
heard", so a dead broker looks like an empty partition, and its records would all be late when it came back. Now a
partition is idle only if its own end was confirmed in the last 2.5 s.

Whether a partition has been quiet is read off its offset at each barrier, which costs nothing for each record.

## A storm of timers

Firing in helpings keeps heartbeats going, and waiting for room bounds the queues. Neither bounds the sink, which holds
an epoch's output until the epoch ends. For records, the engine ends the epoch early. Timers fire while it is already
ending. Options:

- Let the sink grow. That is the unbounded memory that we set out to avoid.
- Give each operator its own watermark, as far as it has fired. After a rescale one worker would have keys that had
  fired to different times, and "late" would have no single meaning.
- What was built: end the epoch with timers left, and keep the sources still until later epochs have fired them all.
  The watermark moves only then. Operators after one that was cut short do not fire, since their input is not whole.

Every worker must know the outcome before it reads again, so a job with event time has one more stage, which is empty
and only passes barriers. And the worker whose memory is full may not be one that fires, so it tells the coordinator,
which tells all.

The test has a million timers due at one barrier on five simulated workers, with all results sent to one, whose budget
holds 30,000. Channels hold 8 KiB. In its one deterministic run:

| | most results in memory | most timers between two yields |
| --- | --- | --- |
| as built | 61,889 | 16,384 |
| firing without waiting for room | 468,475 | 16,384 |

The excess over the budget is what was on its way when the order came, so larger queues make it larger. The 16,384 is 32
rounds of 512. Code takes no time in the simulator; on a real clock the loop also yields after a millisecond.

## Windows have no timers in their snapshots

A user's timer is an entry in a hot table, under its key and time. Windows, joins and expiry could have used those, at
the price of a second table write for each key and window. Instead each value says when it is next due, and the agenda
is rebuilt after a restore. Sliding windows keep one value for each pane, so a record is stored once.

Merging before the exchange reuses `combine_by`, keyed by key and pane. It works for sessions too: records in one pane
as long as the gap are always in one session.

## Can the tests fail?

All eleven passed on their first run, which proves little. So nine faults were put in by hand, one at a time. Each was
caught:

| fault | caught by |
| --- | --- |
| a relay does not speak for its row | the model, on a grid |
| the watermark is not restored | five tests |
| the partitions' highest times are not restored | the test of a change of workers |
| a partition is idle without its broker's word | the test of a silent broker |
| later operators fire though an earlier one was cut short | the model, with a tiny budget |
| a full worker is not passed on to the others | the storm |
| sources read while timers are left | the storm |
| timers fire without room, or all at once (two faults) | the storm |

## What a second reader found

Someone who had not written this code read it, and wrote a test for each suspicion before changing anything.

**A second result for one window.** While left-over timers fired, `Stream::timed` judged by the old watermark. A record
that an operator made up in `end_epoch` could then open a window that had just fired. In the first test, 3,000 windows
gave 3,013 results, and 3,020 with crashes. Options:

- Do not call `end_epoch` in those epochs. Operators rely on it to emit what has changed before each snapshot.
- Judge by the target whenever the job is behind. Then the results of the left-over timers are themselves late. Tried:
  the model fails.
- What was built: the barrier's flag became the first stage that has timers left, and the checkpoint keeps the furthest
  such stage. All stages before it have fired everything, so they judge by the target. No stage after it has fired
  anything, and a `Timed` stream always crosses an exchange before it meets a timer, so the others keep the old
  watermark. It must be the furthest and not the latest, since `end_epoch` can set timers that put an earlier stage
  behind again. The test fails without that too.

It costs one more comparison for each batch in `timed`.

**An open transaction looked like an empty partition.** The consumer took Kafka's last stable offset for the end. With a
transaction open for longer than `idle_after`, the partition would be idle, and the records in it and behind it late.
Shown on Apache Kafka, at the consumer. The end is now the high watermark. The price: a producer that hangs holds the
job's watermark until Kafka aborts its transaction.

**Suspected, and found right:** six crashes and changes of workers inside one barrier's timers; markers and aborted
records at a partition's end; a partition that is added; a record on the very edge of a session that has fired; a
join's last partner; the earliest time, with the widest windows and bounds.

## Known weaknesses

- Nothing slows a partition that runs ahead during a catch-up, so more windows are open than need be.

## A storm of timers, as operators see it

Timers fire a few hundred at a time. Between two batches the worker answers the coordinator, and it waits while the next
stage has no room. If any worker's output outgrows its half of `memory_budget`, the epoch is committed with the remaining
timers in its checkpoint. The sources then stand still, and epochs follow each other at once until all have fired. Only
then do one barrier's results take several commits to appear. What is already in the queues still goes into that epoch,
so the budget may be passed by that much.

Operators still end each of those epochs. Once a later stage may have fired, `Stream::timed` judges what they emit by
the time that the watermark is moving to. `Timers::watermark` gives the old one until all have fired, so leave it to
`timed` to say what is late. If an upgrade in those epochs leads a window with results left into an operator that has already fired, the job
waits and says so, with nothing lost, until you upgrade to the old program.
