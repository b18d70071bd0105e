# B4: JDBC rounded an amount to an earlier parameter's scale

**How it showed.** `sum(readings * ?)` gave 100.0 for 99.9945, after six runs with 1.5.

**Cause.** A column was described with the scale that its plan happened to have, and that came from the parameter's value. pgjdbc remembers it.

**Fix.** A bound expression carries what was `Declared`, which only a table's column or a cast sets. A choice, `VALUES` and a subquery of one value
pass it on by PostgreSQL's rules (`common_declaration` in `dialect/src/typed.rs`). All else is described with -1.
The same describes `varchar(n)` and `name`.

**Test.** `columns_are_described_as_postgresql_describes_them` in `crates/cli/tests/sql/sessions.rs`, which was seen to fail, and
`scales` in `WithJdbc.java`, which was too. So were the later lines for choices and `VALUES`. The first reproduction now gives 99.9945.

**Cost.** None.

**Attack.** Unions, `VALUES`, outer joins with `USING`, choices and `lag` of mixed scales. None was described with a scale that would round it.

**Second attack.** Quoted constants beside a `numeric(5, 1)` in choices, `VALUES`, unions and `lag` were described rightly. A column of `USING` was not: with two scales it kept one
side's, and an inner join gave `1.5` where PostgreSQL gives `1.50`. It now follows PostgreSQL's rule. A recursive query now keeps what its first part declares, and fails with `42804`,
as in PostgreSQL, if the second part declares something else. Four lines of `traps.sql`, of which three were seen to fail.

**Third attack.** About 50 more columns of `USING` and 20 recursive queries. PostgreSQL's rule also counts the unit of `interval '1' day` as a modifier, so a join gave `1 day` where it gives `24:00:00`, and
a recursive query was answered that it refuses. Such a unit, and the 6 of `timestamp(6)`, are now remembered. Four more lines of `traps.sql`; two of them were seen to differ on a cluster of `6ce34e4`.
