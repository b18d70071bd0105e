# E8: `key_by` promised an order that only the first exchange keeps

**How it showed.** Keyed by id and then by account, 81 of 100 payments of one partition came out of order. Also, the first example of `docs/event-time.md` gave two parts one name.

**Cause.** Records that one key has dealt out to many workers come back by many channels.

**Fix.** The example's window has its own name. The order is **not** kept: the sentence now says what holds. To keep it, every record would have to carry its place in
its source through any operator, which may merge or hold records, and every later exchange would have to sort a whole epoch.

**Test.** `records_of_one_key_keep_their_partitions_order_through_the_first_exchange` in `testing/tests/engine.rs` holds the job to what is promised now, and passed before too.
The first reproduction still fails, and says to delete it if the sentence is narrowed.

**Cost.** A narrower promise.

**Attack.** A narrower promise is no fix, so this is open. `records_of_one_key_keep_their_partitions_order_through_a_second_exchange` in `testing/tests/engine.rs`
shows it, and is expected to fail.
