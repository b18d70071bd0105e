# A25: an old copy of the cluster rolled back a decided epoch in PostgreSQL

**How it showed.** A cluster went down between deciding an epoch and committing it, and was started from a backup. That rolled the epoch back, and the right disks no longer worked.

**Cause.** Each failed recovery begins a higher generation, so the old copy climbed over the fence. It took a head beyond its checkpoint for success, and aborted the rest.

**Fix.** Recovery begins with a new call, `Sink::settle`. PostgreSQL's refuses, before it raises the fence or rolls anything back, if a prepared transaction is of an epoch beyond the next,
or of a generation that this catalog never let write. The catalog now keeps that generation (`LastOpened`), and it does not climb while recovery fails. It also refuses a head beyond the checkpoint.

**Test.** `crates/testing/tests/sinks/postgres/recovery.rs`, `a_cluster_with_old_disks_changes_nothing_however_high_its_generation_climbs`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One more connection and two queries of the catalog for each recovery. The voter's journal has format 4.

**Attack.** `settle` was only read, and nothing was found in it. But a snapshot of running voters, taken during the very epoch that is prepared, still rolled that epoch back.
If the real cluster had committed some of its transactions, neither could go on.

## The snapshot of running voters

**Cause.** To the snapshot this is a crash before the decision: both see the same catalog and the same transactions. And a rollback cannot be undone.

**Fix.** Recovery no longer rolls back what its last generation prepared. It commits that, which readers do not see, and then takes the rows out (`postgres/src/undecided.sql`).
Just before each decision the coordinator notes in PostgreSQL that it *offers* the epoch. The rows of an offered epoch are set aside, and a cluster that has decided it puts them back.
Before publishing, it notes that the epoch is decided. From then on a snapshot stops and changes nothing.

**Test.** In `recovery.rs`: `a_snapshot_of_running_voters_leaves_the_epoch_alone_during_which_it_was_taken` and `a_snapshot_of_running_voters_changes_nothing_once_the_commit_has_begun`, both seen to fail first,
and `an_epoch_that_was_never_decided_is_never_shown_and_takes_no_room_for_long`.

**Cost.** Two more synced statements for each epoch. A recovery deletes the unfinished epoch's rows, where it rolled them back. So a table without a key now also needs
a replica identity if it is in a publication, or the job stops before it prepares anything. The private tables changed, along with the voter's journal.

**Left, and why no fix is possible.** If the snapshot runs on, it offers an epoch of its own and is the job from then on. The database holds a prefix of *its* log, and the right disks stop and say so.
Take a cluster that loses power just before its decision, and a snapshot of it from that moment. They have the same disks and meet the same database, and the first must go on (P85). So the snapshot does too.
A witness in PostgreSQL before the decision only moves that moment. `the_right_disks_go_on_after_a_snapshot_has_published_an_epoch_of_its_own` is expected to fail: it makes the same calls as the test of a plain crash.

## Attack on setting an epoch aside

Committing what may be undecided had five siblings. Each was reproduced on a real server, by a test that was seen to fail, and is mended.

| what happened | fix | test |
| --- | --- | --- |
| A snapshot ran beside the real cluster, and both began the same generation. The snapshot's next recovery committed its own transaction into an epoch that was visible by then, so **readers saw rows twice** | The fence notes a random number of the recovery that raised it, and refuses another with that generation | `two_copies_of_a_cluster_cannot_both_begin_a_generation` in `recovery.rs` |
| A clone of the running machines, memory and all, shared their generation without a recovery, with the same outcome | Receipts are unique, and a worker is admitted again once it has written its own | `a_clone_of_a_running_cluster_cannot_write_a_transaction_again` in `recovery.rs` |
| A user's trigger on `NAME_changes` kept what it had done for an undecided epoch, and did it again at the replay | Every worker refuses a trigger for `INSERT` there, before it writes | `a_trigger_gets_no_undecided_rows` in `readiness.rs` |
| The server's name led a recovery's clean-up elsewhere. Skipping epochs for a sink that was added again then showed undecided rows | `skip` takes them out first | `skipping_epochs_shows_no_undecided_rows` in `recovery.rs` |
| After such a clean-up, an old transaction was committed late. The next epoch was offered, though `publish` refuses it for good | `offer` refuses beside receipts of another generation | `no_epoch_is_offered_beside_the_committed_rows_of_an_older_generation` in `recovery.rs` |

**Cost.** Such triggers are refused, even harmless ones. Each worker is admitted twice in each epoch, which now also reads the server's catalog. `job` has one more column, and `receipts` an index.

The argument that no fix is possible holds. Recovery could finish an offered epoch, if the catalog noted it first. But the snapshot would then write the next one, and the right disks would stop just the same.

## Attack on those five mends

Two had a sibling. Both were reproduced on a real server, by a test that was seen to fail, and are mended.

| what happened | fix | test |
| --- | --- | --- |
| A trigger for `DELETE` on `NAME_changes`, as one that keeps expired changes, got the undecided rows that a recovery took out | It is refused like one for `INSERT`, and recovery refuses to delete beside either | `nor_does_one_that_runs_when_they_are_deleted` in `readiness.rs` |
| Clones with the same memory can draw the same random number, and then both began one generation | The server draws it | `nor_can_two_that_draw_the_same_random_numbers` in `recovery.rs` |

**Cost.** Those triggers are refused, and a recovery has one more query.

Only read, and nothing found: a trigger that is added between a worker's two admissions, clones that each win some of an epoch's writers, a publication that overtakes a snapshot's fence,
and `skip` beside an epoch that was set aside. The tests that those mends changed are as strict as before.

Those two mends were then read by somebody else, who found nothing and ran nothing.

## Since then

A copy of the folders now touches the database only after `weir reincarnate`. An image of whole disks stays a limit: see [incarnations](../incarnations.md#telling-a-copy).
