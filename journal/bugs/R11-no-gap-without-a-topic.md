# With Apache Kafka as input, `log_gaps` did not show a restore

**Found by** an independent test of the outside systems. A reader in PostgreSQL got `72000`, looked up the epoch in `log_gaps` as the manual says, and then got no rows and no error, for ever.

**Cause.** The catalog made rows only for partitions of Weir's own log.

**Fix.** A loss without any gets one row with an empty topic and an empty range. The ledger and PostgreSQL both have it, also for past restores. It changes no format.
A row for each of Kafka's partitions would name offsets that never jumped, and a new view would leave the manual's query wrong.

**Test.** `each_loss_is_among_the_gaps_of_a_log_without_topics`.

**Left (K60).** In PostgreSQL every reader that crosses the gap gets `72000` once, even one that saw no lost epoch. A view sees only which of its rows a condition lets through, and `epoch > kept` lets through all that `epoch > lost` does.
Nor does a restore take the database back: the keyed rows that later epochs replaced may be gone. Both end in a refusal, and not in a wrong answer.
