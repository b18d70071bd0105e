# A37: `weir verify` called a right ledger wrong

**How it showed.** It failed after an import of files, after a topic had grown, and once any record had expired, with advice to start over.

**Cause.** It assumed no history, the same partitions in every epoch, and a log that begins at 0, and checked none of that.

**Fix.** An epoch may list fewer partitions than the next. The other two cases cannot be worked out from the log, so it says "cannot check", before it compares anything, and fails.
Given only addresses it cannot know of an import, and says so beside any difference.

**Test.** `verify_accepts_a_topic_that_has_grown` and `verify_says_that_it_cannot_check_once_records_have_expired` in `cli/tests/billing.rs` failed without the fix.
`load_and_verify` in `cli/tests/import.rs` expects the refusal after an import. Both first reproductions no longer show it.

**Cost.** None.

**Attack.** After an import and `weir set awaits_import false`, `weir verify --dir` called a right ledger wrong again. Nothing records that there was an import, so
every difference now comes with the condition that there was none. The exit code is still that of a failure. The check is in
`files_with_a_malformed_row_start_nothing_and_mended_ones_are_billed_from`. The fault was seen with the old program, but that check was not run on it.
