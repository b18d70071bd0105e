# C7: one long failure message broke the status and swelled the voters

**How it showed.** `unwrap` on a record of 1 MB made a message of 5 MB. After four failures the coordinator's report could not be sent, for good.

**Cause.** Each cause was kept whole, 64 times, in the report and in the catalog.

**Fix.** The middle of a long cause is left out, where an operator fails and where the coordinator takes any setback. So is that of a long hottest key.

**Test.** `a_long_failure_message_is_cut_short` in `testing/tests/engine.rs`. It failed before. The first reproduction, which builds a job, passes on `cd1716a`: the mended job commits, the status answers, and a rescale is done.

**Cost.** The status shows the first and last 2,000 bytes.

**Attack.** Only read. Every failure reaches the report and the catalog through `retreat`, which cuts it.
