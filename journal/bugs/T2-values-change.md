# T2: a value changed at each recovery

**Found by** an independent test of the engine.

**How it showed.** A name whose `serialize_with` escapes `&` gained an `amp;` with each crash, and was committed so. Records changed between workers in the same way.

**Cause.** Real values were read back only if the type's `Deserialize` was not derived. Code that runs only on writing cannot be seen from there, and no made-up text has an `&`.

**Options.** Richer made-up values would only move the gap. A `Serialize` by hand cannot be told from a derived one, since both make the same calls. So nothing of a job's own is trusted.

**Fix.** Every value and key is read back as it goes into a table, an archive, a queue, an exchange or an export, unless its type is made of the standard library's alone.
Rows are decoded from the bytes that were written. Columns are read from the packer's own cells just before they are bit-packed (`state/src/encoding/packing.rs`): no code of a job runs after that, and an exchange's packed keys can only be read with the receiver's dictionary.
The two values are compared by [a digest](T3-fields-change-places.md). A key that is sent must also hash as before, which shows a skipped field.

**Cost.** One decoding and two digests for each value of a job's own type that is sent or saved, billing's readings included.
For a key and four integers, alone in a loop on a busy computer, packing went from 8.5 ns to 22, and a row from 10 ns to 48. Padding the row, so that its last integers are read with one load, gave 53 to 60, and was dropped.

**Left.** A change that is stable, such as rounding or lowering case on writing, leaves no trace in what serde shows of a real value. [Made-up ones show it](T4-skipped-fields.md#rounding-on-writing).

**Tests.** `a_value_that_only_writing_changes_is_neither_saved_nor_sent` and `a_key_that_would_arrive_without_a_skipped_field_is_not_sent` in `testing/tests/upgrades/read_back.rs`. `everyday.rs` guards the types that must pass.

**An independent test of the fix** found three faults. Their tests are in `state/src/encoding/tests.rs`.

- A `HashMap` that is kept as JSON text stopped the job, since the text comes back in another order. Now a text may have the same bytes in another order, but only if reading it again and again gives different orders.
  Allowing that always would pass a date whose day and month change places. A map with a fixed hasher inside a text can still be refused.
- A type that refuses to write a made-up value was itself refused.
- Any map in a type excused the order of all its lists. It no longer does.

**A set still excused them.** The digest now knows where in the value it is (`Place` in `digest.rs`), and the shape says where the lists lie that derived code reads. Those must keep their order.
Going by the Rust type that is written would refuse a set with `serialize_with`, and going by whether readings vary would refuse a fixed hasher. So a list that a type's own code *reads* may still come back in any order.
It costs a multiplication for each struct on the way to a list, and was not measured. The test is `so_must_one_beside_a_set_wherever_it_lies`.
