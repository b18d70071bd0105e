# A reader's savepoints aborted a ledger node

**Found by** an independent test under stress. A connection with 64 long settings and 1,000 savepoints took 50 MB.

**Cause.** Each savepoint after a `SET` kept two copies of the settings, and nothing counted those.

**Fix.** A savepoint is charged to its user for what it does not share with the one before it.

**Test.** `savepoints_that_keep_copies_of_the_settings_count_against_their_user`.
