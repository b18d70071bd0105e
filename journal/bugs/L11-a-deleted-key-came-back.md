# A deleted key came back after a block had been unreadable

**Found by** an independent test of the log. It damaged all copies of the block with a key's value, let compaction pass, and put the block back. The next compaction dropped the tombstone and kept the value.

**Cause.** A tombstone went once it lay before an earlier `clean_end`, on the belief that the pass which reached that offset had removed its key's records. But a pass reaches it also over records that it cannot read.
The same happens if the tombstone is the unreadable one, which the finder had not tried.

**Options,** weighed by reasoning.

| option | why not |
| --- | --- |
| stop `clean_end` at the first unreadable record | It changes what a command does, so it would wait for version 2, and would not help where 0.2.0 has moved it already. A block that never returns would also have all later keys noted at every pass |
| **a pass drops only tombstones whose keys it has looked for itself** | chosen. It believes nothing about earlier passes |

**Fix.** Before a pass that is to drop tombstones, the broker notes them as it notes new records (`log/src/rewriter/latest.rs`). One that replaces a record in this very pass stays for another `delete.retention.ms`, so a consumer that has just read that record still gets it.
If they do not all fit half of compaction's memory, another pass follows at once.

**Cost.** Such a pass reads the compacted part twice. It comes once in `delete.retention.ms`. Not measured.

**Left.** An old value that comes back stays beside its successor until that key is written again. A reader ends with the right one.

**Test.** `a_deleted_key_stays_deleted_though_its_value_or_its_tombstone_was_unreadable_for_a_while`, in the log's `rewriting.rs`.
