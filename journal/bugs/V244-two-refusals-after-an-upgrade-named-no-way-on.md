# V244: two refusals after an upgrade from 0.2.0 named no way on

**Found by** an independent test of upgrades and restores.

**How it showed.** With a job's program from 0.2.0, `weir set postgres.clear_text true` said only "the job's code panicked". Going back to such a program afterwards asked whether it was a job at all. And `weir import` on an upgraded cluster advised only the old `weir`.

**Cause.** The old program cannot read the new setting, and cannot say so. The import's message was older than upgrades.

**Fix.** If a program panics or gives no answer while `clear_text` is set, the error names that as a possible cause (`suspect_clear_text`, in `cluster/src/job.rs`). The import names `weir upgrade`.

**Cost.** The hint also comes for a new program that fails for another reason, so it begins with "if".

**Tests.** `a_program_that_gives_no_answer_is_suspected_of_not_knowing_clear_text_only_where_that_is_set`, in `cli/tests/operate/incarnations.rs`, and `an_import_with_another_weir_than_the_jobs_says_so`, in `upgrade.rs`.
