# A `LATERAL` over a topic kept giving its first answer

**Found by** an independent test of the ledger's SQL.

**Cause.** Answers that read the log must not enter the node's cache. That was judged when the query was planned, but a subquery that runs for each row reads the log only later.

**Fix.** It is judged when the query has ended. It costs nothing.

**Test.** `an_answer_that_reads_a_topic_only_while_it_runs_is_not_remembered`.
