# A jump of the clocks made `dedup_by` count a repeat

**How it showed.** [A review](../state-review.md) found it by reading. The test that we then wrote sets all clocks a year ahead, right, a year behind and right again, within
15 s. One id counted five times. So a jump back did it too, which the review had not seen.

**Cause.** The horizon was the difference of two append times, and those are times of day. The median of the voters guards against one wrong clock, but not against
a wrong time server, or a cluster on one computer. A jump made a repeat look old, and it also let all ids expire.

**Options.** They were weighed by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| a log whose time never jumps | watermarks and the limit on timestamps need the true time of day. A clock that was set right would refuse every record |
| forget an id a horizon after the job *read* it, by the cluster's running time | it is safe, and less code. But a job that reads a week of backlog in a minute would drop every id that was rightly used again |
| believe append times, but only as far as the running time has come | a jump during an outage of the job would pass unseen |
| a second time in each batch | the header has no free field, and everything that rewrites batches would have to keep it |
| **the catalog notes each jump** | chosen |

**Fix.** Each `Append` names its append time. The catalog compares that with the cluster's running time, which retention already goes by. When the difference has changed by more than 5 s,
the partition notes the offset and the change. A reader that feeds a `dedup_by` asks for those notes before it hands on records, and takes them off the append times.
So a record has one time whenever it is read, and a cluster whose clocks never jump stores nothing.

**What it costs.** One query for each fetch, in such jobs only. A stop of the whole cluster cannot be told from a jump, so it makes the horizon longer.
Another cluster has other errors, so an import begins each id's horizon anew.

**What is left.** Weir cannot see a jump of Apache Kafka's clocks, so [it no longer uses them](a-jump-of-kafkas-clock-forgot-ids.md).

**Tests.** `no_jump_of_the_clocks_makes_a_repeat_count_whenever_the_job_reads_it` failed before the fix. Four older tests let hours pass by setting the clocks, which is the bug itself.
They now sleep, with an hour of 10 s, and assert what they did before. All four passed on the old code in that form too.
