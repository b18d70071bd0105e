# A record that got several large values of an ordered map never finished

**Found by** an independent test of the engine: 40 values of 800 kB, under a budget of 64 MiB.

**Cause.** A waiting record keeps the large values that it has fetched. They were looked for by the key alone, but in a map a name follows the key. So none was kept, and each fetch pushed an earlier value out of the cache.

**Fix.** They are found by the key as a prefix. That would have let one record keep any amount, so the limit that ranges had, the budget or 16 MiB, now holds for whatever a record keeps.

**Cost.** A record that gets more than that stops the job. Nothing for records that do not wait.

**Tests.** `waiting::a_record_gets_more_large_values_than_the_cache_holds` and `one_that_gets_more_than_the_budget_stops_the_job`.
