# A `timestamp` constant was taken for the equal `timestamptz`

**How it showed.** A tester of the clients ran `SELECT DISTINCT timestamp '2027-01-01', timestamptz '2027-01-01'`. Both columns were of the first type, so the second lacked its `+00`.
The same happened to `now()` beside `localtimestamp`, to `NULL`s of the two types, and to choices among such constants, in `ORDER BY`, `GROUP BY`, aggregates and windows.

**Cause.** The binder computes equal expressions once. DataFusion compares two constant times without their zones, and so it does all expressions that contain them.

**Fix.** Every constant that may be a time is made by `literal` in `dialect/src/call.rs`, which marks a `timestamptz` in a way that DataFusion does compare.
Comparing the types of whole expressions would have missed those inside, as in `(CASE … END)::text`.

**Test.** The lines under "A timestamp is not taken for the equal timestamptz" in `dialect/tests/postgres/traps.sql`. Thirteen of them were seen to get a wrong answer first.

**Cost.** None.

**Attack.** About 2,250 drawn queries that mix such constants gave PostgreSQL's values and types. None was wrong, or newly refused.
