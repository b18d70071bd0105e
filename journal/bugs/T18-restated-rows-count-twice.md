# A move by savepoint made a second stage charge twice, or left its table empty

**Found by** an independent test of the connectors, with a job that charges a fee for each overdrawn balance.

**Cause.** Restated rows left by the operator's ordinary output, so later operators added them to state that had them already, and topics got them as news.
And the check for empty tables was content with *any* earlier operator that restated.

**Options,** weighed by reasoning.

| option | why not |
| --- | --- |
| refuse such a job | it follows the tutorial |
| mark each restated record | every pipe and exchange would carry the mark, for ever |
| drop them where they are emitted, unless a table needs them | one exchange can lead to both a table and an operator |
| **give them an epoch to themselves** | chosen. In it, every record is a restated one |

**Fix.** If restated rows could count twice, the first epoch reads no input and leaves due timers to the next. The pipes into imported state are shut meanwhile, and after a savepoint also those into topics and tables without a key.
A job's own import still feeds the stages that it did not fill, as it always has. The last operator with state on each way to a keyed table must restate.

**Cost.** Such a job's first input commits one epoch later. The import leaves a note among the checkpoint's identities, so no format changes.

**Tests.** The three of `testing/tests/restating.rs`. Two older tests in `upgrades/spilling.rs` relied on restated rows flowing on after a savepoint. They now bring the same state as a job's own import, and assert what they did.

**An independent test of the fix** showed that a topic still got its charges again if the first stage had no keyed table. The first fix had taken such a restatement to be meant for the topic. Now no topic gets any after a move.
It also found that rows got through by the side output of an operator without state, which was not known to come after the one that restates.
