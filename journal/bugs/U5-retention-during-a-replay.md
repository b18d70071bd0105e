# U5: Apache Kafka's retention passed a changed view that was catching up

**Found by** an independent test of outside systems.

**How it showed.** An upgrade changed a view, and was accepted, since the topic was whole. While the view read it again, Kafka deleted the oldest records. The job stopped, as it must.
But the old file was now refused too, and the only way on turned a committed total of 30,000 into 10,000. Compaction during a replay did the same, and so did a new view that failed.

**Cause.** The first checkpoint after the upgrade let go of the old view's state. Weir's own log holds the records meanwhile, and Kafka cannot be made to.

| option | verdict |
| --- | --- |
| Keep the old state in the checkpoint, frozen | It is right only at the offsets of the upgrade, so all input would have to wait for the whole replay |
| Take no checkpoint until the replay is over | Nothing would commit for as long, and each crash would begin it again |
| Keep the old nodes running, and remove them by a second upgrade | The cluster would upgrade itself, and race with its operator |
| **Keep them running, and retire them in a checkpoint** | Chosen. They stay laid out, empty and without input, until the next upgrade |

**Fix.** `sqljob/src/reserve.rs`. They are retired once each changed source and view has an answer, which is later than the end of the replay. Three things were missing from the first design:

- A view that only filters a source has no node with state. Writing on to its old table would go wrong if it were retired between the check of the upgrade back and its switch.
  So the view's own state stays, and fills a new table. A part that no checkpoint knows clears its state when it starts, which makes that race harmless.
- A changed source needs two decoders of one topic. Both share one `dedup_by`, whose ids already had the source's round, and now have its horizon.
- What only the old source rejects is kept in state, and listed if it comes back.

**Cost.** Not timed. Until then both views are computed, and a changed source decodes each record twice. Retired parts keep a quarter share of the memory for state, and their barriers, until the next upgrade.
An old view that stalls the job needs `--drop 'way back'`. A plan with a reserve has the heading `weir-sql-2:`.

**Left.** At cluster version 1 there is no reserve, since workers of 0.2.0 must lay out the same job. Nor is there one for a topic that the new job does not read, which its operator may delete.

**Tests.** `crates/processing/sqljob/tests/way_back.rs`. The storm of upgrades now runs with a reserve too.
