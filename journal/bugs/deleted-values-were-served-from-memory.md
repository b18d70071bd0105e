# A broker served a deleted value from memory after its tombstone had gone

**How it showed.** Eight minutes after six compacted topics were filled, every client and SQL still got all of their records. After a restart they got only the survivors.
A consumer that began before such a restart, and went on after it, kept a key that had been deleted: it got the value, and never the tombstone.

**Cause.** Compaction changes the stores, and not a broker's memory. The tail kept a batch until newer ones needed its room, which on a quiet cluster takes longer than `delete.retention.ms`.
What was left over from an earlier read stayed as long. The tests of compaction ran without a tail.

**Fix.** A batch stays in the tail for five minutes, before which nothing is compacted. What is left over from a read stays for ten seconds.
That rests on a broker's clock, but so does the promise: a tombstone is kept for a time. Telling brokers of each compaction through the layout would have cost each of them a survey for every pass.

**Test.** `a_broker_does_not_serve_a_deleted_value_from_memory_once_its_tombstone_has_gone` in `log/tests/simulated/rewriting.rs`. It was seen to fail first, with a tail and without.
