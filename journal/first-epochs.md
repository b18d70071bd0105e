# A generation's first epochs, and when to start one

## The problem

[On 50 machines](where-the-time-goes.md#the-third-table), each new generation added 1.5 to 2 s of lag, and its first commit did not move the oldest unread record at all.
Moves away from slow machines, and their returns, cost more than they saved. Catching up brought verdicts against more machines.

## The partition that was not read

Nearly all of those generations lacked a worker, so one of 39 read two of the 40 partitions. A reader worked through one fetch before it looked at the next, and a fetch has up to 2 MB, or some seconds of a partition.
So after a restore that worker spent its whole first epoch on one partition's backlog. The job's lag is that of its oldest unread record, which lay in the other. While catching up it went on like that, by turns. After a zone's loss, eight workers did.

A reader now holds a stretch of each partition, from up to four fetches in a row, and reads the batch that was appended first. Apache Kafka's partitions, which have no such time, take turns.
Stretches that one read finishes are not held, so a job that keeps up does what it did before. A reader of several partitions may hold three more fetches, or 6 MB.

In the simulator, one worker had two to four partitions and a backlog of 10 s, and was three times as quick as its input. Its first three commits now cover 1.2, 3.0 to 3.2, and 5.6 to 6.0 s of that, over six seeds.
With the old reader, in the seed with four partitions that we looked at, all three covered nothing.

The old logs do not name the partition. With `phases=debug` the coordinator now does, with its worker and its broker. **[The next run](where-the-time-goes.md#the-fourth-table) showed that this was not the only cause:** with busy brokers, a worker with one partition can miss its first epoch too.

| also suspected | what the code says |
| --- | --- |
| finding the leader | A question and a connection, while the state loads. The first fetch does not wait |
| a cold fetch | One query and a read of the stores, also while the state loads. Twelve brokers keep 5 MB each in memory, or about a second |
| a dead store or broker | A read goes to another copy after 50 ms. A reader looks its leader up again once an answer is 250 ms overdue. We found no wait that would last 16 s |
| narrow first windows | They double with each round trip, and three or four doublings carry the rate. Keeping the last generation's would be unsafe: a slow key may move to a worker whose window is wide |

**The half second before the first barrier stays.** Lag peaks at the first commit or at the second, which comes about a second later. Waiting for *w* raises the first peak by *w*, and lowers the second by 1.4 *w*, if the job reads 2.4 times as fast as its input comes, as it did there.
The two are equal at about 0.4 s. That is arithmetic, and not a measurement.

## Lag that was not there

In that run, calm commits were said to leave input of 1.0 to 1.3 s, after checkpoints of 0.3 s. The coordinator asks twice a second where the partitions end, and dates the answer by its question.
That took three new connections in a row, the last to every broker, and a busy broker's first answer on one took 50 to 90 ms at the median and up to 225. A silent broker held the question up for a second or more.
So records looked older than they were, and the job looked late to the rules below. We did not time the whole question.

`00a4b670` took the ends of Weir's own log from the catalog, in one query. In the simulator, with brokers that answer five times a second, a job without input was said to lag by 3.2 s before it, and by under 0.3 with it.
**It was taken out again, since the whole suite failed four tests with it.** In two, a job in SQL whose unread records had expired did not report that: the ends serve more than the measure of lag. A second try should change only what the diary asks.

The other two may be older faults that its timing exposed. Both were seen on `f84336a5`, and neither is understood.

- `several_stores_lose_their_disks_at_once`, seed 11: an epoch covers a record that the judge does not have. The log was unreadable there, by the test's design, so the judge may only lack an acknowledgement.
- `seeds_with_backups_pass`, seed 35: a pass of the backup kept being refused, because the cluster was closed for a final backup. **That seed passes when it is replayed alone,** so something in the story is not determined by its seed.

## When a generation is worth its cost

| rule | before | now | why |
| --- | --- | --- | --- |
| a commit is late if it leaves more than | half an interval | the time that the generation took to its first commit, but between a half and a whole interval | On those machines a calm checkpoint alone took 0.4 s. So lateness had always added up, and any verdict brought a move. Up to a whole interval, more frequent barriers keep output within two |
| a move away | once lateness passes its cost | and not while the lag falls | A burst of work made the job move just as it was recovering |
| a recovery from a slow machine | after two intervals without a commit | and the time to a first commit | That commit was usually nearer than the next generation's first |
| a return | 4 s after the verdict ends | and only at a commit that is on time | Its cost came on top of the lag. A job still takes workers if its lag has not fallen in 10 s, or if their share of the backlog is more than that cost |
| waits of 30 ms count against a machine | while the job falls behind | but not in a generation's first seconds, until it has been on time | The unread partition made every new generation fall behind |

Waits of over 100 ms still bring a verdict while the job catches up. That moves the machine's broker, but no worker until the job has had its time. Producers that are held up still make waits of 30 ms count.

## Where it meets other features

Nothing is stored, and no message changes. A checkpoint already had one offset for each partition, and a batch that is begun is finished before another's turn. An added job's limit on reading is charged for each fetch as before.
Event time gains, since its watermark is that of the partition furthest behind. Changes that an operator asks for do not wait for any of these rules.
