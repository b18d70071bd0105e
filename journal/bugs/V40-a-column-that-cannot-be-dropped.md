# With PostgreSQL, `--drop 'column …'` was offered and then refused

**Found by** an independent test of upgrades, as a lead.

**Cause.** Every table told the engine that nullable columns may come and go. Only the ledger's allow that.

**Fix.** A table in PostgreSQL says that they may not. The first refusal then gives the step that works, which is a table with a new name. It costs nothing.

**Test.** `a_table_in_postgresql_offers_no_change_of_columns`.
