# A join on two computed keys failed

**Found by** an independent test of the ledger's SQL. A join on year and month gave "Projections require unique expression names".

**Cause.** DataFusion makes a column of each computed key, under the name of its expression. We name a call by its function alone, since spelling out nested calls made planning slow.

**Fix.** The optimizer's last rule, `NameKeys`, numbers the keys. The binder cannot, since the optimizer finds most of them. Views are planned without the rule, so their nodes are the same.

**Cost.** None.

**Test.** "Joins on several computed keys" in `traps.sql`.
