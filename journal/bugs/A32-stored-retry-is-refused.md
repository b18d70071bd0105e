# A32: a stored batch's retry got a final refusal

**How it showed.** After `max_record_kib` was lowered, the retry of a batch that was in the log got `MESSAGE_TOO_LARGE`, yet its record was billed.

**Cause.** The broker applied the limit before the catalog could recognise a repeat.

**Fix.** A broker passes on an idempotent batch that any earlier limit would have let in. The catalog recognises a repeat first, and applies the present limit to the rest
(`catalog/src/log/append.rs`). So a first try that is still on its way meets the same limit as its retry.

**Test.** `a_stored_batchs_retry_is_acknowledged_though_the_limit_has_been_lowered` in `log/tests/simulated/failover.rs`, seen to fail first. It replaces a test that accepted an unknown outcome. The first reproductions now say that it is gone.

**Cost.** An idempotent batch that is between the present limit and an earlier one is written to an extent before it is refused, as one that is out of order is. The voter's journal has format 4.

**Left.** A producer without idempotence cannot be recognised, so its retry is a new record, and is judged as one.

**Attack.** Only read. A user's rights change only by its removal, which closes its connections, so a batch in flight gets no refusal. The replaced test is stricter than before.
