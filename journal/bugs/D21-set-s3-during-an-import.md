# D21: `weir set s3` was accepted during an import

**How it showed.** Only read, and then reproduced on the catalog. The import went on writing to the bucket that it had started with, or had staged parts there, and the job then looked for them in the new one.

**Cause.** The new bucket is checked against the latest checkpoint, and there is none yet. The catalog guarded only `awaits_import`.

**Fix.** The catalog refuses a change of `s3` while an import runs or parts are staged. An import reads the settings after it has announced itself, so no change falls in between.

**Test.** `the_job_is_not_led_to_another_bucket_while_an_import_writes_or_has_staged_a_part` in `catalog/src/job/tests.rs`. It was seen to fail first.

**Cost.** A change of `postgres` waits for the import too. The refusal says how to do without it.

**Attack.** Only read, for a change between its check and the end of an import, and for parts that the coordinator joins. Nothing was found. `cli/tests/import.rs` passes.
