# V133: prepared statements took far more memory than was counted

**Found by** an independent test of 0.2.0, as a lead: one connection's prepared statements took 130 MB, under a limit of 8 MiB. Its script was not kept.

**Cause.** From reading, there is one way to get there. A statement was counted by its text. But each item of a list, as in `DROP TABLE a,a,a` or `EXECUTE p(1,1,1)`, is kept as a string of its own: two bytes become some fifty.

**Fix.** Each item counts 56 bytes, against the connection's limit and the user's.

**Test.** `prepared_lists_count_by_the_memory_that_they_take`, which failed before.
