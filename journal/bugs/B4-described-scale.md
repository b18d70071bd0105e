# B4: JDBC rounded an amount to an earlier parameter's scale

**How it showed.** `sum(readings * ?)` gave 100.0 for 99.9945, after six runs with 1.5.

**Cause.** A column was described with the scale that its plan happened to have, and that came from the parameter's value. pgjdbc remembers it.

**Fix.** A bound expression carries what was `Declared`, which only a table's column or a cast sets. All else is described with -1.
The same describes `varchar(n)` and `name`.

**Test.** `columns_are_described_as_postgresql_describes_them` in `crates/cli/tests/sql/sessions.rs`, which was seen to fail, and
`scales` in `WithJdbc.java`, which was too. The first reproduction now gives 99.9945.

**Cost.** None.

**Left.** Where PostgreSQL keeps a modifier through a choice, a `ROLLUP` or a subquery of one value, the ledger gives -1. Nothing rounds by that.

**Attack.** Unions, `VALUES`, outer joins with `USING`, choices and `lag` of mixed scales. None was described with a scale that would round it.
