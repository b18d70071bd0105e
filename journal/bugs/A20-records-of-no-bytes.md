# A20: records that encode to no bytes were dropped

**How it showed.** With a key that has no fields and the value `()`, records for another worker vanished, and so did such entries of a saved table.

**Cause.** Parcels and sections count bytes, and take none for nothing.

**Fix.** `encode` writes one byte for a value that has none, and `decode` takes it. Everything that is sent or saved passes through those.

**Test.** `records_and_entries_of_no_bytes_count_like_any_other` in `testing/tests/upgrades/types.rs`. It failed before. The first reproduction passes.

**Cost.** A byte for each such value. Saved state has format 2, an exported savepoint 5, and the workers' messages `WEN5`.

**Attack.** Only read. Tables, archives, exports and exchanges each decode in the same units as they encode, so each filler is met where it was put.
