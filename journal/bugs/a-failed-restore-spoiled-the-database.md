# A restore that committed nothing spoiled the database for the next

**Found by** an independent test of restores with PostgreSQL and Apache Kafka, on the code after `2c403a07`.

**How it showed.** The first restore had a wrong port for Kafka, and was deleted. The second, of the same backup, stopped for good, since the database "is newer than this cluster". The database had the backup's epoch and its very rows.

**Cause.** Opening the sink moves the database's head to just below the cluster's jump. The check at the next start took the head for a decided epoch, unless it lay just below one of that cluster's own jumps. The second restore knows nothing of the first one's jump. The check for rolled-back disks, in the file beside it, already asked the table `epochs`.

**Fix.** Both now share one expression for the last decided epoch. The head must only lie below an epoch that this cluster will write, so a restore that lies below an earlier one is still refused.

We considered opening the sinks only after the inputs. A restore can fail in many other ways before its first commit.

**Cost.** None.

**Test.** `a_restore_that_has_committed_nothing_leaves_the_database_fit_for_the_next` in `cli/tests/operate/rehearsals.rs`.

## The first fix let a later backup in

**Found by** a reading of that fix. It accepted any database whose last decided epoch was not *after* the checkpoint. But the moved head also passes `check_head`, and `publish` takes every epoch below the head as done. So a restore of a later backup would have gone on without the epochs in between, and with no error.

**Fix.** A head that another restore has moved is accepted only if the last decided epoch is exactly the checkpoint's, and the head lies below this restore's own jump. `note_gaps` takes out the rows of `log_gaps` that the failed restore has left, which would have been subtracted twice.

**Cost.** None. **Test.** `a_restore_that_has_decided_nothing_leaves_the_database_fit_for_another_of_that_epoch` in `testing/tests/sinks/postgres/restores.rs`.
