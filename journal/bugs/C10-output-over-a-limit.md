# C10: output over a message's or a transaction's limit failed at every replay

**How it showed.** One record that made 280 MB for one worker broke the link, and sound machines were blamed. With a budget of 4 GiB, a backlog of 1.2 GB of text was
"too large" for its transaction.

**Cause.** All that one step emitted was one parcel and one message. A table's buffer took 1 GiB of text, whatever the budget.

**Fix.** A parcel ends at 4 MiB and a shipment at 16 MiB. Only a table's keys count towards its limit, since only those are handled all together, and an epoch
is hurried at 512 MiB of output at the latest.

Later the last two limits went. A shipment of over 32 MiB travels in pieces (`engine/src/worker/peers.rs`), so a record of any size can change workers. And a
table's buffer begins another part at 512 MiB of keys (`ledger/src/write/buffer.rs`). Each part is sorted and written by itself, as another writer's rows would be.

**Test.** `one_record_may_make_more_for_one_worker_than_a_message_holds` and `a_record_of_any_size_can_change_workers` in `testing/tests/engine.rs`, and
`a_transaction_may_have_over_a_gigabyte_of_text_beside_its_keys` in `ledger/tests/rows.rs`. All failed before. Both first reproductions pass.
`a_transaction_may_have_over_a_gigabyte_of_keys`, beside the last, uses the new API, so it cannot run on the old code, which refused its 258th row.

**Cost.** With a budget over 1 GiB, epochs of a backlog are shorter. The workers' messages are `WEN6`.

**Attack.** Of the first fix, read: full parcels go out before their channel's open one and its barrier, and cells place their text with more than 32 bits.
Of the later ones: the test of a gigabyte of keys failed with its parts in the wrong order, but passed with no new part begun at all, so it now checks that too.
Shipments in pieces were not attacked.
