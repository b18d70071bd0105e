# Event time without the time of day

## The problem

A record was `Future` if it was an hour ahead of the worker's clock. With the clocks two hours behind, punctual records were
rejected, and that was committed. The rule had a purpose, though: one record from the year 3000 must not move a watermark that
never goes back.

## Options

They were weighed by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| the log's append times | they are a broker's clock, and brokers run on the same machines. Kafka also keeps only one time for a record |
| the catalog's time, or the median of the machines | the case that showed the bug sets every clock back |
| count the record, and let the clock only hold the watermark | a slow clock stalls the job, and a fast one lets the bad record through. Results still depend on it |
| reject what is far ahead of the records before it | the first record after a quiet night is rejected, and so is each one after it |
| compare a record with its own timestamp | no help when the event time *is* the timestamp |
| **that, and count a leap without following it at once** | chosen |

So there are two rules, and both read only the input. A time far ahead of the record's own timestamp is rejected, as billing
rejects readings. A time far ahead of its partition is counted, and is believed once the partition has had nothing else for `idle_after`. A
wrong clock still ticks, so the leaps' own times measure how long the punctual producers have been silent.

What we gave up: a producer with a wrong clock that is alone in its partition is now believed, where a right clock on the worker
used to stop it. From the input alone, that case and a quiet night are the same. A partition's first record was believed too, until
[a later check](check-of-upgrades.md#one-bad-first-record).

## What went wrong on the way

**Timestamps of 0.** Nexmark's tests give none, and all their events came out as `Future`. A timestamp of 0 or less now counts as none.

**Two records were enough.** At first any leap was believed after `idle_after`. But a producer that writes microseconds for milliseconds spans a minute in 60 ms, and two of its
records in a row made all others late for good. The old rule had stopped that. Now no timestamp counts as later than the year 2200, and a leap must be confirmed for a thousandth of its length. A fixed
longest leap would have stalled for ever a partition whose first record came from a clock that was never set. As it is, that one waits about 20 days, unless other partitions move the watermark.

**Rejected records and idleness.** A partition with only rejected records was never idle, and held the watermark for ever. We first made idleness
ignore rejected records altogether. An older test failed: it expects a late record to wake an idle partition. It is right, since a producer that
comes back sends its oldest records first. So a rejected record ends a silence, but does not keep a partition active.

## The watermark was kept in the wrong place

Each source saved the job's clock beside its partitions' times. Dropping the only source dropped the clock, and a window gave a second result. The clock is now a
field of the manifest, so it also outlasts a program that has no event time at all.

A clock that is behind names a stage, and an upgrade may renumber the stages. The documents said not to do that, and nothing checked. The layout now
records each operator's stage, and the clock is translated. That has a unit test only.

## The rules in full

No record moves the watermark past the time at which [the log appended it](../docs/log.md#the-logs-time). A record is **ahead** if its time is over a second later than that. It is counted in its own window, and moves nothing.
So one record that is 50 minutes ahead makes no other late. If a partition has had only such records for a minute (or `idle_after`, if that is less), it follows their append times, unless they are more than `most_ahead` (an hour) ahead.
Apache Kafka gives append times only with `message.timestamp.type=LogAppendTime`. Without them, the worker's time of day stands in.

A record **leaps** if its time is more than `most_ahead` past the watermark, past its partition's highest time, and
past the last timestamp there that did not leap. It is counted in its own window, but it may come from a
producer whose clock is wrong. So the partition's offer follows only once it has had nothing but leaps, and their times
span a minute (or `idle_after` if the job sets that, or `most_ahead` if that is less) and a thousandth of the leap, and no further than the latest record. So results start a minute late after a quiet
night, and nine hours late after a quiet year. If live
records are always more than an hour apart, the watermark stays one record behind: raise `most_ahead`.

Until the job has a watermark, a partition's **first record** has nothing to be compared with, so it moves nothing by itself. It is believed once the
partition's next record, or another partition, comes within `most_ahead` of it. If the next is that much earlier, the first was a leap. And if the first
came from a clock that was never set, ten leaps in a row outweigh it, as soon as they span that minute. So no single record makes others late.
