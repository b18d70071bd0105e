# C10: output over a message's or a transaction's limit failed at every replay

**How it showed.** One record that made 280 MB for one worker broke the link, and sound machines were blamed. With a budget of 4 GiB, a backlog of 1.2 GB of text was
"too large" for its transaction.

**Cause.** All that one step emitted was one parcel and one message. A table's buffer took 1 GiB of text, whatever the budget.

**Fix.** A parcel ends at 4 MiB and a shipment at 16 MiB. Only a table's keys count towards its limit, since only those are handled all together, and an epoch
is hurried at 512 MiB of output at the latest.

**Test.** `one_record_may_make_more_for_one_worker_than_a_message_holds` in `testing/tests/engine.rs`, and `a_transaction_may_have_over_a_gigabyte_of_text_beside_its_keys`
in `ledger/tests/rows.rs`. Both failed before. Both first reproductions pass.

**Cost.** With a budget over 1 GiB, epochs of a backlog are shorter.

**Left.** A single record of 224 MiB cannot change workers, and one barrier cannot emit a gigabyte of keys for one table on one worker. Both fail as the job's fault, and say so.

**Attack.** Read: full parcels go out before their channel's open one and its barrier, and cells place their text with more than 32 bits.
`a_record_of_any_size_can_change_workers` in `testing/tests/engine.rs` shows the limit on one record, and is expected to fail.
