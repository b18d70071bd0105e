# The status said "All is well" beside a view that had failed

**Found by** an independent test of 0.2.0, with `100 / credit` and a credit of 0. The view's sinks got nothing.

**Cause.** The job goes on committing, so its lag is small. Only the ledger's directory of views had the error, and the status never read that.

**Options.** The status could read the directory. It would then need the stores, a session and the ledger's reader in every report, and would know nothing when those are slow.
`count_by` only counts up, and cannot say that a failure has ended.

**Fix.** The worker that writes the directory adds the views without an answer to its part of the checkpoint, as the watermark's holdups are. Nothing is stored.
A new coordinator lists every view as unknown until its first checkpoint, so a restart does not bring "All is well" back. A failed view is critical, and one that catches up is a warning.
Late output still comes first in the sentence, and the view is then among the problems.

**Cost.** At first it changed the engine's protocol, which [was a bug](V136-two-releases-could-not-share-a-job.md). The coordinator's report has a new field, which older builds skip, with up to 4 kB for each failed view.

**Test.** `a_view_that_fails_is_named_through_a_restart_and_until_its_row_is_corrected`, in a real browser.
