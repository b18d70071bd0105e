# The order of a primary key's records across partitions

**The problem.** A record must never give way to one that was acknowledged before it was sent. Offsets order only one partition, so [deleted rows stayed](bugs/U7-key-in-two-partitions.md), and [old ones came back](bugs/U8-replay-after-growth.md).

## Options

They were weighed by reasoning. Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Reject a key's records outside its first partition | Rejects valid records, the tutorial's among them |
| Records' timestamps, or append times as they were | Rests on clocks. Two brokers may differ by a second with nothing wrong |
| The index of the catalog's command, in the log's index | Exact, but pages, recoding and segments would all have to carry it |
| The catalog refuses a flush whose time is not above the last | Brokers flush on the same beat, so many flushes would be written twice |
| The catalog notes a correction for each such flush | It would grow with the flushes |
| **Append times as a hybrid logical clock** | Chosen for Weir's log |
| Save the offsets at which a topic grew | Covers only growth, and the job hears of that seconds later |
| Save which records lost, as for repeats | A changed source may have another key, or reject the winner |
| **Save what each epoch read, and where the partitions ended after it** | Chosen for Apache Kafka |

## How it works

A flush's *stamp* must be above all that were committed when it began. The broker guesses by its clock, asks the catalog while it writes, and writes again if the guess was too low.
Without *eras*, a clock that was once a year ahead would keep append times there for a year. The catalog notes where each era begins in a partition.

A record without a stamp still has the catalog's `ClockErrors`, which place it within 5 s of the running time. That is checked when the flush is committed, so it trusts no clock either.

Each key keeps the records that no other is known to replace. If those differ, the key is a failing row. So only its own views stop, and a later record mends them. Stopping the job would have left no way to send that record.

A job in SQL is run by `weir` itself, so during a rolling restart one generation has workers of two releases. The first plan overlooked that. The coordinator now names a cluster version in each deployment, and lays the job out again after a raise.

## Costs

None of these has been timed.

- In a cluster that has run a job in SQL, each flush asks the voters one question, beside its write. A broker whose clock lags another's writes some flushes twice. An append time may be 4 s ahead of the log's clock.
- About 20 bytes for each key. A deleted key stays for ever.
- On Apache Kafka, a source with a primary key has one more exchange, and two small entries for each partition and epoch with records, until those expire. A barrier after records waits for Kafka's answer, for up to 2 s.
- `weir raise-version` makes a job in SQL recover once.

## Left

- At cluster version 1 the last arrival still wins, since 0.2.0 must be able to share the job and take it back.
- A row that was saved at version 1 has no position, and gives way to any record that was unread then.
- Batches of 0.1.0 have no `ClockErrors`, and are taken at their word.
- Deleted keys could be forgotten once every partition has been read past them.
