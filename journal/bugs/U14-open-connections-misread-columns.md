# Open connections misread columns after an upgrade

**Found by** an independent test of upgrades. With asyncpg, cents and watt-hours changed places, and a float's bits were read as an integer.

**Cause.** Each `Bind` plans anew, and only the number of columns was compared with what the client had been told. A temporary view likewise put its old names on whatever its `*` now stood for.

**Fix.** A prepared statement keeps a digest of its columns' names and types, and both `Bind` and `Describe` compare that. The error names PostgreSQL's routine, which asyncpg and pgjdbc look for before they prepare again.
An unnamed statement now keeps the types of its parameters from its description, as a named one did.

A temporary view keeps the names of the columns of each table that it reads. Comparing only its own result would miss a `*` under `UNION` or under a list of aliases. The price is that a view which names its columns must be made again too.

**Test.** `what_was_prepared_before_reads_no_column_as_another`.
