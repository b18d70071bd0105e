# Tests that were changed, as checked by somebody else

Each change was read. None was run again for this.

| Test | Verdict |
|---|---|
| `full_disks_refuse_writes_lose_nothing_and_recover` | **The sleep hid a bug**: three full stores of five stopped all writes, though two had room. That is [mended](A16-acknowledged-on-two.md), and the sleep is gone. |
| `a_reader_with_old_locations_carries_on_and_misses_each_copy_once` | As strict. It keeps the old reader and adds four, and none may miss a copy twice. The demand for some miss only keeps the test from being empty. |
| `a_missing_sync_passes_every_kill_and_fails_a_power_cut` | Sound. The old test demanded a loss that a power cut need not cause. The new one makes the cut the worst, and also shows that a sound store survives that. It no longer shows that the storm's ordinary cuts catch a missing sync. |
| `the_machine_that_two_failed_links_have_in_common_is_left_out_unless_a_commit_came_between` | As strict. The report that it expected no longer exists. It still demands nothing after the first failure, an act after the second, and a fresh start after a commit. |
| `crates/testing/tests/busy.rs` | No old expectation changed. But `keep_busy` now means computing, so the old tests no longer cover an operator that blocks for 90 s. That now costs a recovery, as [D6](D6-hung-thread.md) records. |
| The storm's phase with `expect_two_copies` | Not weaker. The phase runs only with five zones or more, where `CopyCheck` always demands three copies. So that call has no effect. |
| `machines_that_are_a_year_behind_all_records_only_delay_results_until_they_are_set` | **Demands less, on purpose.** The old test demanded results while all clocks were a year behind. The new one demands all of them, exactly, once the clocks are set. Both cannot hold beside `so_may_any_number_of_them`, whose input is of the same kind. [A17](A17-wrong-clock.md) records the cost. |
| `a_replica_that_never_heard_of_a_compacted_epoch_is_read_unless_an_older_leader_wrote_on` | As strict. Only its fingerprint got the new last part. The old fingerprint is now tested to stop the reader, which is the safe side, so [D11](D11-compaction-and-new-replica.md) stays for checkpoints that lack that part. |
| `a_record_that_is_too_long_or_unreadable_is_marked_and_hides_no_other` | As strict. It has the same inputs and offsets, and expects the mark's length where it expected null. |
