# One reading from a clock that was a year ahead ended its meter's billing

**How it showed.** A gateway whose clock was a year ahead sent one reading, stamped by that clock. Billing accepted it, and rejected the next 100 punctual readings as `too_late`, under "All is well".

**Cause.** The job is a pure function of the log, so it can judge a reading's time only by the record's timestamp. Both came from the same wrong clock.

**Fix.** The log refuses a batch with a timestamp over an hour ahead of its own time, as Apache Kafka 4 does, with `INVALID_TIMESTAMP` and the records at fault. The job is unchanged.

- **Whose time?** The broker's own clock was the first idea: a broker that is two hours slow would then refuse every record of its partitions. The time that the voters' leader puts on commands has the same flaw for all partitions at once.
  So each broker takes the median of the voters' clocks (`log/src/clock.rs`), and runs on from there by its monotonic clock. It asks again every 30 s, when its own clock jumps, and before a refusal.
  Its own clock has no vote, since it usually shares a machine with a voter, and the two would be half of four.
- **A retry of a stored batch is never refused.** The rule or the time may have changed since. So an idempotent batch that breaks the rule is still staged, and refused only if it is no repeat.
- **The refusal waits while the producer is in doubt** of another batch, like all others (`log/src/doubt.rs`).
- **At most 10,000 records are named in one answer.** A batch that would pass that names none, since clients take an unnamed record of such a batch for sound.
- A producer could also have claimed the timestamp type `LogAppendTime`, and so chosen its append time. That is refused, as in Apache Kafka.

**Tests.** The last four of `log/tests/simulated/rules.rs`. The simulator's billing workload had timestamps a month ahead of its own clock, and now lies twenty years back.

**Left.** If most voters' clocks are over an hour slow, punctual records are refused until they are set, and the status says so. A reading that is up to 65 minutes ahead is accepted, which is harmless within 35 days.
