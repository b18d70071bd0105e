# Two streams into one table of PostgreSQL stopped the job

**Found by** an independent test of the connectors. Ten seconds after its first rows, the job said that the table "has other values than the job wrote".

**Cause.** A worker's receipt listed the table once for each buffer, each time with the digest of all its rows. The books then had that digest twice.

**Fix.** That of [T9](T9-two-outputs-lose-their-order.md): a table has one buffer.

**Cost.** Books that are wrong already need `recount()` once. Nothing at run time.

**Test.** `a_table_has_one_buffer_however_often_it_is_asked_for`.
