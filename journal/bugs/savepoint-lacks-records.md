# Moving to a new cluster as documented left acknowledged records behind

**How it showed.** A tester followed "Outgrowing the voters" in docs/changing.md after a burst of input. Of 2,030,030 acknowledged readings the savepoint had 339,910, and the new cluster never billed the others.
With no backlog, a savepoint lacked 100 records because a checkpoint was already under way when it was asked for.

**Cause.** The recipe said to wait until `weir status` shows that the job has caught up, and the status shows no such thing. "On time" allows two intervals of input, and "catching up" counts voters.

**Fix.** `weir savepoint export --complete` asks the sources where they end, and refuses before it writes anything unless the savepoint ends there too. The recipe uses it.
That covers both cases, which making the barrier later would not. It cannot be the default: a savepoint of a cluster that goes on, or that reads Apache Kafka, rightly lacks the newest records.

**Test.** `a_savepoint_that_lacks_a_record_does_not_pass_for_complete` in `cli/tests/operate/shapes.rs`.

**Cost.** One more option. A job's program that was built before it cannot answer, so the export is then refused.

**Attack.** In the first case `--complete` refused four savepoints and passed the fifth, and both ledgers then had 2,000,340 readings. It also judged rightly with one extra record in each topic,
new partitions, killed brokers, an upgrade, and Apache Kafka with committed, aborted and open transactions.
