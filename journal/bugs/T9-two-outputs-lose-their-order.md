# Two outputs to one table or topic lost their order

**Found by** an independent test of the connectors. A debt went 100, 0, 70, with the 0 on a side output. The table ended with no row, and the topic with 0.

**Causes.** There were two, and the report named only the first.

1. Each call of `table()` or `topic()` made a buffer of its own, and buffers were written one after the other.
2. Each stream gathers a batch before it hands records on. So even into one buffer, the fuller stream overtakes the other. The same held after `tee`, `divert_errors` and `merge`.

**Options for the second,** weighed by reasoning.

| option | why not |
| --- | --- |
| number each emitted record, and sort at the sink | every `map` and `filter` of every job would carry the number |
| flush the other outputs whenever an operator changes output | covers neither `tee` nor `divert_errors` |
| refuse two streams to one keyed table | that is plain use |
| **no batches between a fork and the place where its ways meet** | chosen. It is known when the job is laid out |

**Fix.** A name has one buffer. `engine/src/dataflow/batching.rs` finds the pipes between a fork and a destination, and has them hand on each record at once.

**What it does not order.** Two *operators* that write one key do so when each has its state, and two workers have no order at all.

**Cost.** Only pipes after such a fork lose their batches. Billing has none.

**Test.** `streams_that_part_and_meet_again_keep_their_order` tries three kinds of fork, merged and not. Before the fix its table was empty.
