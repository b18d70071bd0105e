# E8: `key_by` promised an order that only the first exchange keeps

**How it showed.** Keyed by id and then by account, 81 of 100 payments of one partition came out of order. Also, the first example of `docs/event-time.md` gave two parts one name.

**Cause.** Records that one key has dealt out to many workers come back by many channels.

**Fix.** `key_by` makes its original promise again, and a job in which it could not keep it is refused as it is laid out, before it reads anything. The error names the two ways on:
use first the key whose order matters, or use `key_by_unordered`, which promises none. The example's window has its own name.

No engine can keep that order for every job. Let the operator between two exchanges keep the first of two records in its state, and pass on the second. In one run it emits the first an hour later, and
in another it never does. To keep the order in the first run, the second record must wait for that hour. In the other it would then wait for good, while each epoch must have the effect of all the records
that it covers (P1), within two intervals (P51). The engine cannot see into an operator to tell the two apart, or to know that it holds nothing back.

**Test.** `a_second_key_by_is_refused_since_it_could_not_keep_that_order` in `testing/tests/engine.rs`. It replaces the test that was expected to fail, whose job used to be accepted, and is now refused.
So is that of the first reproduction. `records_of_one_key_keep_their_partitions_order_through_the_first_exchange` holds `key_by` to its promise.

**Cost.** A job with a second `key_by` must rename it, even if both have the same key. Its checkpoints still fit. `combine_by`, windows and joins never promised an order, and are as they were.

**Attack.** The test fails with the refusal switched off. Merges, side outputs, broadcasts, windows and joins all carry their stage along, so none leads past the refusal, and
no job or example in the documents is refused (only read).
