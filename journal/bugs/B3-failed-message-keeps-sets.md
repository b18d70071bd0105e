# B3: a message that failed kept its SETs

**How it showed.** `SET weir.epoch = 6; SELECT 1 / 0; RESET weir.epoch` left the connection on epoch 6.

**Cause.** Without `BEGIN` there was no transaction, so nothing to undo.

**Fix.** `Session` is always in a transaction. An implicit one ends with its message or at `Sync`, an error rolls it back, and
`BEGIN` takes it over. It holds no epoch, so each query in it still reads the newest. `now()` stands still in it.

**Test.** The two `drawn_sequences_…` tests in `crates/cli/tests/sql/transactions.rs`, which were seen to fail. The first reproductions
now read the newest epoch, and give `72000`.

**Cost.** As in PostgreSQL, `DISCARD ALL` is refused after `BEGIN`, and beside other statements in one message.

**Attack.** The 500 sequences of B2 found no `SET` that was wrongly kept or undone.
