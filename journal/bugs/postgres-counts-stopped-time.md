# In PostgreSQL, stopped time counted towards `kept_changes`

Found by a tester who compared the sink with [A33](A33-clock-jumps-and-stopped-time.md).

**How it showed.** After a stop that was longer than `kept_changes`, the first commits deleted the changes from before it. The ledger keeps them, and the sink is to have its promises. A reader that needed them got an error, and no wrong answer.

**Cause.** `publish` compared `committed_at` with the server's wall clock.

**Fix.** Each epoch notes for how long the job has run (`running_ms` in `postgres/src/setup.sql`). The coordinator adds the time since it published the last one, by its steady clock, and nothing for its first epoch or across a recovery.

**Test.** `time_in_which_the_cluster_is_stopped_does_not_count_towards_kept_changes` in `testing/tests/sinks/postgres/tables.rs`, seen to fail first.

**Cost.** Each recovery keeps changes for an interval longer, and for as long as it took. The sink's own table `epochs` has a new column, and `publish` a new argument. A schema belongs to one cluster, and
clusters made by `6ce34e4` are refused already.

**Attack.** Somebody who had not written the fix stopped the cluster, and then PostgreSQL, each for longer than `kept_changes`. The old build let the changes expire, and the new one kept them. They still expired on time after four coordinators were killed, and after `weir set kept_changes`.
The last cost is real: when all processes were paused for that long, the changes expired, while the ledger kept its own. Time in which the stores are paused counts in both.

A schema from before this change was refused, and a dump of it was the same afterwards. That was tried with a cluster founded again under the same id, also where the first epoch was only prepared, and with a cluster started from its savepoint, which then went on in another schema.
`weir upgrade` from a job of `deca3871` is refused too, since `publish` lacks its new argument, and the old job goes on.

**Mended.** At most two intervals and 2 s count between two epochs. A tester found that this went by the interval at the start, so that nothing expired once it was raised.
Now the time between the two epochs before serves if it is longer. So the second of two freezes in a row still counted, and changes were deleted early.

**Mended at the cause.** The sink no longer guesses. Before each commit it asks the catalog for the running time by which the ledger expires its own changes (`RunningTime`), and adds what has passed of that since the last epoch.
The schema is unchanged.

**Test.** `nor_does_time_in_which_it_is_frozen_however_often`, seen to fail first, takes the place of a test which demanded that a second freeze counts. `changes_in_postgresql_outlast_two_freezes_in_a_row_and_then_expire` in `cli/tests/operate/settings.rs` freezes real processes. It need not fail without the fix, since a freeze may also end in a recovery.

**Cost.** One question to the voters in each epoch, and a decided epoch is not published while they are away, as in the ledger. Their protocol is `WME8`, so a job's program must be built again.

**Attack.** Three freezes of 20 s in a row, paused voters, `weir down` and a stopped PostgreSQL expired nothing early, and all 7,310 readings were counted once through 16 kills and pauses.
Time in which the cluster runs but the job does not, as while its workers are paused or its tables are locked, now counts. The guess had left most of that out. It is the ledger's rule, and a reader that is too late gets an error.
The tester judged the new test stricter on freezes. It no longer demands that such a gap is left out.
