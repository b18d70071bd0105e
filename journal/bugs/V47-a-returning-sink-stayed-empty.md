# A sink stayed empty after an upgrade was given up

**Found by** an independent test of clients and connectors.

**How it showed.** An upgrade moved a sink, and completed no checkpoint. The operator deleted the old topic and went back, as advised. The topic got 1 of 50,000 rows.

**Cause.** The sink's memory of what it had said goes only with a checkpoint, and so outlived the topic.

| option | verdict |
| --- | --- |
| Clear the state if the plan has the drop | The upgrade with the drop may be given up too |
| A new name for the state | 0.2.0 would lose it when a cluster goes back |
| The plan says which release added the sink, and hands that on | Chosen: each entry already names its release |

**Fix.** A sink says again whatever only an earlier release has said (`sqljob/src/sink.rs`).

**Cost.** One more entry among the plan's names, which 0.2.0 ignores. The new topic may get deletions of rows that it never had.

**Test.** `a_sink_that_comes_back_gives_all_rows_though_no_checkpoint_was_without_it` in `sqljob/tests/sinks.rs`.
