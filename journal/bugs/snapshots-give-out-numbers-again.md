# A snapshot of all disks gives out offsets and epochs again

This stays a [limit](../../docs/guarantees.md#what-no-system-can-promise). It records a second attempt, after [leader epochs](offsets-given-out-again.md).

**The question.** All disks are rolled back, and started without `weir reincarnate`. The cluster [cannot tell that from a power cut](old-disks-windows.md). Can a reader that kept its position at least be kept from skipping in silence?

A reader says only "from offset 150", or `epoch > 812`. Once the new history has got that far, a reader of that history says the same, and must be served.
So either readers say more, or the two histories never share a number.

| way | outcome |
| --- | --- |
| Readers name their history | Kafka's leader epochs were built earlier, and undone: four of seven clients ignore them, and librdkafka lost records by them. A reader of the ledger can compare `committed_at` |
| **Jump whenever all voters have restarted** | Built, in "Try a jump of offsets and epochs at every cold start", and taken out. See below |
| Take a reader beyond the end for a witness, and halt | On paper. It works only until the log has grown past that reader, and until then the reader gets "out of range" already. And any client could stop the cluster with one fetch |
| Take the bucket or PostgreSQL for a witness | The job does, and refuses to run. To make brokers wait for that would stop producers whenever the cluster starts during an outage |
| Notice a long stop, or another disk | On paper. A power cut can last as long, and a file system that is rolled back in place has the same disk |

**The jump works.** With it, the first record after a snapshot got a higher offset than the lost one in 20 of 20 seeds. It took five lines, since [incarnations](../incarnations.md) have all that it needs.

**But every power cut and every `weir down` then counts as a loss.** Of the simulator's seeds 0 to 39, 14 failed because a consumer met a gap, 22 passed, and 4 were stopped after 20 s on a busy computer. By the code:

- Offsets are promised to have no gaps but after a restore or a compaction. Kafka's tools would show a lag of 10^12 or more after each restart.
- Every reader of changes in PostgreSQL would get `72000` after each restart, and have to read everything again.
- Each jump uses 10^12 offsets and 6 × 10^7 ids of objects. Both would run out after about 7,000 restarts.
- A consumer would still not be told that what it had read is gone.

So every cluster would pay at each restart, for a mistake that loses acknowledged records in any case.

**Tests.** Both are expected to fail: `a_consumer_that_outlives_a_restore_of_which_nobody_tells_skips_nothing` in the log's `restores.rs`, and, new,
`a_reader_that_keeps_only_an_epoch_misses_nothing_after_a_restore_of_which_nobody_tells` in the ledger's.
