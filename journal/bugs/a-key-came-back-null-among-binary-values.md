# An acknowledged key came back null among binary values

**Found by** an independent test of the log, at `2c403a07`, with librdkafka and no fault.

**How it showed.** One batch had a record whose key and value were both `17`, and then 200 readings in Protocol Buffers. The first record was acknowledged, and came back without its key. So did the short ids of a topic whose keys and values were the same Avro `long`.

**Cause.** A value that is one token has the *bare* shape. If the first such value equals its key, the shape gets a key slot, and such keys are stored as "repeated", with no bytes. Binary values have the bare shape too, until `Splitter::finish` cuts them into fields. That step made two mistakes.
It built the shape of the uncut records afresh, without the slot. And it moved a word whose key was "repeated" into a new shape, where that meant no field or another one.

The tests had texts, and they had binary values, but no block had both. The fuzzer had both, but would have had to guess a key that equals its value. And the comparison before the acknowledgement began only after splitting, so it compared a wrong block with itself.

| considered | why not |
| --- | --- |
| Cut nothing if the bare shape has a key slot | One heartbeat would cost a whole block its columns |
| Read back only blocks that were cut | The next mistake need not be in the cut. The lexer and the patterns have seven planted bugs of this kind |
| Compare with the records themselves | A large compressed batch is split in steps, and its text is gone by then |
| **Keep the slot, leave such records whole, and check every block against a checksum of what went in** | |

**Fix.** The uncut records keep their slot, and a record whose key is its whole value is never cut. `kafka/src/batch/readback.rs` sums each record's timestamp, key, value and headers as it goes in, and again from the finished block. If the sums differ, the broker logs an error and stores the batch without columns.

**Stored records.** A "repeated" key in a shape without a slot can only have been the record's whole value, so the printer now gives that. The one case that the bytes cannot tell is a word that was cut into a shape whose other records have a key slot: its key comes back as that field. A job that has already read a null key is not corrected.

**Cost.** Validating and storing a reading takes 142 ns, where it took 90, in `examples/columns.rs` with batches of 625 in LZ4 (the best of five runs each, on a busy computer). Billing takes about 3,100 ns for a reading in all, so that is under 2%. No format changes.

**Tests.** `keys_that_equal_their_values_come_back_among_text_numbers_and_binary_values` draws 5,000 mixed blocks, and failed before the fix. `keys_that_were_stored_without_their_slot_are_recovered` reads three blocks that the faulty splitter wrote, with 20 wrong keys. `records_that_columns_would_change_are_stored_without_them` plants a bug in the splitter, for each codec.
The fuzz target `columns-own-keys` gives each value itself as its key.
