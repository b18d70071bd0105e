# A refund of 0.00 stopped a job for good

**Found by** an independent test of [V36](V36-plain-decimal.md)'s fix.

**Cause.** `-amount` of a `rust_decimal::Decimal` zero keeps a sign. It is written as `-0.00`, and read as `0.00`, which equals it. The reading back compares texts, so it failed the job, and the record was replayed for ever.

| option | |
| --- | --- |
| Give the reader its sign back | The crate drops it in every way of reading |
| Compare with `==` | A job's values need not have it |
| Go on with the value that was read back, so that the sign is always gone | State is encoded only at a checkpoint, so results would still depend on when that came |
| Let the digest overlook the sign of a text that is a zero. **Chosen** | |

**Cost.** One comparison of each text's first byte, not measured. The digest that is stored has not changed.

**Left.** The number is the same, but a job that prints it can give `-0.00` without a crash, and `0.00` with one. `a_decimal_prints_alike_after_a_crash` is expected to fail.

**Test.** `a_refund_of_zero_stops_no_job`.
