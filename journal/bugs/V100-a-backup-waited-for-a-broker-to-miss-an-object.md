# A backup waited for a broker to miss an object, and was then restored without it

**Found by** a review of the fix for [L12](L12-nothing-scrubbed-the-bucket.md).

**How it showed.** Every backup failed at a lost object until the scrub got there, which can take a week. After that, `weir restore` took a backup that `--check` refused, with only a warning (P123).

**Cause.** The backup believed only a loss that the catalog had confirmed, and never reported one.

**Fix.** A pass copies all else, reports what it missed, waits for a broker to agree, and takes the catalog again. Its word alone does not count, since its computer may reach another server.
A restore refuses such a backup, and changes nothing. `--without-lost-objects` overrules that, since the rest may be all that the operator has. The pass that finds a loss takes about one round of the brokers longer, which is 10 s.

**Test.** `a_backup_that_is_the_first_to_miss_them_goes_on_and_is_restored_only_on_the_operators_word`, with the old behaviour as the planted bug `backup-reports-no-loss`.
The older story's backup now reports the loss before the scrub does, so `bucket-is-not-scrubbed` is caught by a story of its own, with no backup.
