# D21: no command lets the job go on after its input is lost

**How it showed.** Only read. If retention has deleted records that the job has yet to read, or Apache Kafka has lost some that it has counted, the job stops until they are back.

**Not a bug.** The first promise is that every record which the log accepted affects the output exactly once, and the fourth that output may be delayed but is never wrong. Going on would commit bills that lack those
records, as if they were right. The promise that commits resume is about crashes, and no crash of Weir loses input: its own log keeps what the job holds. A command that gives the first promise up on purpose would be a new feature,
and [the page on Kafka](../../docs/kafka.md#when-it-stops) lists it as lacking.

**Test.** The suite for sources (`testing/tests/sources/`) deletes records that were not read, on Weir's log and on Apache Kafka, and demands that the reader fails. The error names the two ways on: bring the records back, or start over.

**Cost.** None.
