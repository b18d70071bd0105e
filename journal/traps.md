# Traps: other systems' bugs, as our tests

Before designing, we read how Flink, Iceberg, RisingWave, Kafka and others had lost or doubled data, and wrote down 73
traps. Here each is matched with the test that springs it, or with the reason why it cannot happen in Weir. A test
counts only if its body was read and does what the trap says. Paths are under `crates/`, but for `jobs/`.

## What this found

The traps for commits and snapshots were then used as a checklist for reading the engine. Each suspicion became a test,
which failed before its fix. None had shown in the first thousand random seeds.

| bug | harm | fix | test |
| --- | --- | --- | --- |
| Only the coordinator compared the job with its checkpoint. A worker restarted from a newer binary, with an operator renamed, began with empty state | **wrong totals**, committed | A deployment lists the job's sources, sinks and state, and a worker that differs refuses it | `testing/tests/engine.rs` `a_worker_of_another_build_cannot_drop_its_share_of_the_state` |
| Nothing held the log while a job waited for its import | acknowledged records **expired unread**, silently, if the import outlasted the retention | Waiting coordinators place the hold | `testing/tests/retention.rs` `a_job_holds_its_input_while_it_waits_for_an_import` |
| A new job asked for the earliest offsets, and only then held them. If they expired in between, and the first checkpoint came before the first fetch, it kept offsets that no longer existed | stopped for good | Hold offset 0, and then ask | same file, `a_new_job_never_checkpoints_offsets_that_expired_before_it_held_them` |
| A frozen coordinator looked for a successor that was *up*. If that had come and gone, it went on as leader, fenced | no commits until another candidate ran | Claim anew after being taken for dead. It was found and fixed separately at the same time | `simulation/tests/traps/decisions.rs` `a_coordinator_that_wakes_after_its_successor_died_takes_the_job_back` |
| A failing worker hung up on its peers, whose "lost touch" could reach the coordinator before the cause | the wrong problem in `weir status` | It stays connected until it is stopped | `testing/tests/engine.rs` `writing_before_a_cold_read_fails_the_job_rather_than_counting_twice` |

**Can retention pass what the latest checkpoint needs?** The hold is moved only every few seconds, which looked
risky and is not. It is only ever set to 0 or to a complete checkpoint's offsets, and checkpoints only move forwards, so a
late, lost or stale update keeps too much and never too little. The holes were at the start, as above. Any Kafka client can
still lift the hold; the job then stops and says so. `testing/tests/retention.rs` has each case.

The first script for the third bug passed on the broken code: it froze the coordinator, which then began again and asked
for fresh offsets. Freezing the brokers sprang the trap.

Seen in the code, and neither tested nor fixed: two builds with the same names and different logic are not told apart,
and a job that gains a ledger after its first checkpoint stops, since the ledger lacks the earlier epochs.

## Commits and recovery

D is `simulation/tests/traps/decisions.rs`, R is `simulation/tests/recovery.rs`, L is `ledger/tests/simulated/traps.rs`.
`simulation/tests/commit_model` also tries every interleaving of two coordinators on the real catalog.

| | trap | test, or reason |
| --- | --- | --- |
| 1 | Die after deciding, and after each step of recovery | R `a_coordinator_dies_after_deciding_and_another_after_each_step_of_recovery`; all of `simulation/tests/commit_gap.rs` |
| 2 | The decision's reply is lost | D `a_decision_whose_reply_is_lost_stands` |
| 3 | The decision arrives late | D `a_decision_that_arrives_in_the_midst_of_its_successors_recovery_is_refused`; R `a_decision_that_lands_after_a_successor_has_recovered_is_refused` |
| 4 | Two coordinators commit one epoch | D `a_coordinator_that_froze_at_any_step_wakes_harmlessly_at_any_later_one` |
| 5 | Die unsure of a commit, restart at another size | D `an_epoch_is_committed_once_by_a_job_of_another_size` |
| 6 | A commit or abort lands in the next epoch | L `late_commits_and_aborts_change_nothing` |
| 7 | Decided transactions wait 30 days | `ledger/tests/simulated/commits.rs` `prepared_transactions_outlast_an_outage_of_thirty_days`; `commit_gap.rs` `a_checkpoint_is_held_open_for_longer_than_every_timeout` |
| 8 | Aborted checkpoints' output joins a later one | Cannot happen: a barrier is never cancelled. An abort is a rollback, which discards the output and reads the input again |
| 9 | 119 of 120 transactions | L `an_epoch_short_of_one_transaction_stays_invisible_and_cannot_be_aborted` |
| 10 | Empty epochs, then a crash | L `empty_transactions_are_kept_like_any_other`; D `empty_epochs_go_on_after_a_crash_between_their_decision_and_their_commit` |
| 11 | 120 to 7 to 200 workers, with output unpublished | as 5; L `unpublished_epochs_survive_rescaling` |
| 12 | A frozen writer or coordinator wakes | L `a_writer_that_wakes_after_recovery_is_fenced`; as 4 |
| 13 | Crash before the first checkpoint, restart smaller | R `a_crash_before_the_first_checkpoint_and_a_smaller_restart_leave_nothing_prepared` |
| 14 | Falling back to an older checkpoint | R `the_job_waits_for_an_unreadable_checkpoint_and_does_not_fall_back`; L `history_cannot_fork` |
| 15 | Savepoints out of order; a bounded job's end | Cannot happen: there are no savepoints, jobs never end, and one checkpoint is under way at a time |
| 16 | Recovery meets old leftovers again and again | D `leftovers_are_aborted_though_cleaning_up_fails_fifteen_times` |
| 17 | An unaligned barrier overtakes a transaction's notice | Cannot happen: barriers are aligned, and the id travels in the worker's acknowledgement |
| 18 | Two jobs fence each other | Cannot happen: a cluster has one job and one ledger. A sink that two clusters share must keep their ids apart itself |
| 19 | A cut-off reader; a scan during compaction | L `a_reader_that_is_cut_off_gives_no_answer`; `ledger/tests/simulated/upkeep.rs` `a_snapshot_keeps_its_files_for_as_long_as_it_is_held` |

## Snapshots

S is `simulation/tests/traps/snapshots.rs`. A and T are `archives_agree_with_a_map` and `tables_agree_with_a_map` in
`state/tests/model`, which restore every checkpoint that they take, from files that vanish with their last reference.

| | trap | test, or reason |
| --- | --- | --- |
| 1 | A late notice of completion | Cannot happen: it precedes the next barrier on one numbered link, and only the catalog's counts delete files. A and T overlap checkpoints all the same |
| 2 | Two uploads get one name | Cannot happen: the catalog numbers extents, never twice, and each has one writer |
| 3 | A failed checkpoint's cleanup takes too much or too little | S `abandoned_snapshots_do_not_pile_up_though_some_deletions_fail` |
| 4 | Files are collected between upload and decision | S `a_checkpoint_whose_files_were_collected_is_refused`, `a_worker_that_freezes_between_its_upload_and_its_acknowledgement_wakes_harmlessly` |
| 5 | Deleting a manifest reopens the fence | The fence is a number in the catalog, not a file. D `a_coordinator_that_froze_at_any_step…` wakes one after later manifests have replaced its own |
| 6 | Compaction under a lazy read, or under a shared file | A, which must reach `archive-fetch-outlived-its-run` |
| 7 | Files borrowed from a savepoint | There are no savepoints. An import is the nearest thing, and is counted like any checkpoint: `simulation/tests/seeds.rs` `seeds_that_import_history_pass` |
| 8 | The next epoch shows in a snapshot | T changes entries while they are encoded; A looks for later puts in each restore |
| 9 | A dirty or corrupt local cache | Cannot happen: workers have no disk, and a rollback drops their memory |
| 10 | Power loss after each write | `simulation/tests/crash_points.rs`; `store/tests/stories/traps.rs` `a_power_cut_everywhere_just_after_an_acknowledgement_loses_nothing` |
| 11 | A late write races a merge or an expiry | A and T, with `a_stale_fetch_is_caught`, `a_value_that_expiry_uncovers_is_caught` and `a_dropped_tombstone_is_caught` |
| 12 | 120 to 119 to 1,000 to 7 workers | `every_key_has_one_owner_from_120_to_119_to_1000_to_7`, for both kinds of state; `testing/tests/engine.rs` `keys_move_to_the_workers_that_are_alive_and_back` |
| 13 | Crashes in recovery, with the manifest unreadable | D `coordinators_that_keep_dying_wait_for_a_checkpoint_that_cannot_be_read_for_a_while`; `engine.rs` `an_unreadable_latest_checkpoint_stops_the_job` |
| 14 | A cold start on slow storage | S `commits_resume_within_a_minute_from_cold_history_on_slow_disks`. Its state is small, so it shows no stall, and says nothing of speed at 150 GB |
| 15 | Ageing, with deletions failing | `state/tests/model/archive_costs.rs` `after_the_retention_bytes_runs_and_extents_level_off` (105 days); as 3 |

## Replication

C is `consensus/tests/traps/main.rs`, E is `store/tests/stories/traps.rs`, F is `log/tests/simulated/failover.rs`.

| | trap | test |
| --- | --- | --- |
| 1 | An old or empty voter hides a commit | C `an_old_or_empty_disk_cannot_hide_a_commit` |
| 2 | A voter forgets its vote | C `a_voter_that_forgot_its_vote_does_not_vote_again_in_that_term` |
| 3 | A forgotten acknowledgement is counted | C `a_leader_does_not_count_what_a_wiped_voter_once_acknowledged` |
| 4 | A wiped majority; a superseded process | C `a_wiped_majority_never_starts`, `an_old_process_whose_slot_was_taken_is_ignored` |
| 5 | Power fails everywhere after an acknowledgement | E `a_power_cut_everywhere_just_after_an_acknowledgement_loses_nothing`; for voters, the planted `meta-skips-sync` |
| 6 | A flipped bit passes for a torn tail | C `a_flipped_bit_in_the_middle_of_a_journal_cannot_hide_a_commit` |
| 7 | A copy is wiped before its commit | E `a_copy_wiped_between_its_acknowledgement_and_the_confirmation_is_not_counted` |
| 8 | A writer wakes to a sealed extent | E `a_writer_that_wakes_after_its_extent_was_sealed_writes_again_elsewhere` |
| 9 | A late deletion hits the repaired copy | E `a_late_deletion_spares_the_new_copy_of_the_same_extent_on_the_same_store` |
| 10 | Five batches are resent to a new leader | F `batches_resent_to_a_new_leader_get_their_first_offsets` |
| 11 | A timeout is reported as an outcome | F `a_commit_that_times_out_is_a_retriable_error` |
| 12 | A week of 1,024 partitions; retention passes a checkpoint | `catalog/src/log/tests.rs` `the_catalog_levels_off_over_weeks_of_1024_partitions`; `testing/tests/retention.rs` |

## Alignment

X is `engine/src/exchange/tests.rs`, B is `testing/tests/alignment.rs`.

| | trap | test, or reason |
| --- | --- | --- |
| 1 | One slow consumer of 64 inputs | X `queues_bounded_in_time_keep_a_barrier_quick_where_fixed_ones_do_not`; `jobs/skew/tests/benchmark.rs` on real processes |
| 2, 3 | One slow sender; no credit for the last | X `the_last_of_64_senders_still_gets_credit_and_the_others_cannot_fill_memory_meanwhile` |
| 4 | One channel blocks a shared socket | X `a_blocked_stage_does_not_hold_up_another_on_the_same_connection`. The coordinator's polls have their own connection |
| 5 | Reading past a barrier | X `records_that_share_a_message_with_a_barrier_wait_behind_it`; B `a_barrier_that_falls_inside_a_read_leaves_the_rest_for_the_next_epoch` |
| 6 | Late barriers of an abandoned checkpoint | Cannot happen: each generation has its own connections, and never cancels a barrier |
| 7 | Frames lost or repeated across a reconnect | A broken link ends the generation. X `a_barrier_exposes_a_lost_parcel`, `a_barrier_exposes_a_repeated_parcel` |
| 8 | A crash forgets which windows closed | `jobs/billing/tests/rules.rs` `a_late_reading_rewrites_its_interval_and_is_billed_in_its_own_month` |
| 9 | An idle or hung source | B `barriers_go_on_through_empty_partitions_and_a_log_that_does_not_answer`. Each meter closes its own intervals, so none waits for a watermark |
| 10 | Barriers starve the data | B `epochs_carry_records_though_each_checkpoint_outlasts_the_interval` |
| 11 | Barriers and output pile up behind a stall | B `while_a_sink_stalls_for_five_minutes_no_barriers_pile_up_and_the_input_waits_in_the_log` |
| 12 | All windows close at once | `jobs/billing/tests/window_storm.rs`, with 5,000 meters. Work takes no simulated time, so lag at 4 million is not tested here |
| 13 | A cold read or a partial sum misses its epoch | `simulation/tests/seeds.rs` catches the planted `snapshot-leaves-parked-records-behind` and `combiner-keeps-sums-past-barrier` |
| 14 | Output depends on the interleaving | `seeds.rs` `a_thousand_seeds_pass`: each epoch must equal an oracle that knows only the log and the cut |
| 15 | Barriers alone, at 1,000 workers | X `barriers_do_not_grow_with_the_square_of_the_workers` counts messages. Their time and CPU are for a benchmark |

## Testing itself

W is `simulation/tests/traps/testing.rs`.

| | trap | test, or reason |
| --- | --- | --- |
| 1 | A seed does not replay | `simulation/tests/seeds.rs` `a_seed_replays_exactly_in_another_process` |
| 2 | The tests would miss a bug | `seeds.rs` `each_planted_bug_is_caught`; `commit_model` `each_broken_variant_is_found` has the abort on unknown. Restoring an older checkpoint cannot be planted, since only one is kept |
| 3 | Kills hide a missing sync | W `a_missing_sync_passes_every_kill_and_fails_a_power_cut`. Real power cuts need separate machines, and are not in `cargo test` |
| 4 | A loss and a duplicate cancel out | `cli/tests/chaos.rs` `the_judge_finds_each_lie_in_a_doctored_history` |
| 5 | A stalled run breaks no rule | W `a_run_that_commits_nothing_fails` |
| 6 | Random runs miss rare orders | The scripts on this page |
| 7 | Workloads are too orderly | `simulation/src/workload.rs` draws hot keys, idle partitions, and late, stray and broken records for each seed |
| 8 | Healthy clusters with tiny limits | W `a_healthy_cluster_with_every_limit_tiny_is_right_and_never_rolls_back` |
| 9 | Counters overflow; clocks pass every expiry | `catalog/src/log/tests.rs` `a_producers_batches_are_taken_once_and_in_order` wraps the 31-bit sequence; our own counters have 64 bits. `commit_gap.rs` jumps the clocks |
| 10 | Healing everything hides a stall | Each seed with five zones must make progress with one away (`simulation/src/trial.rs`) |
| 11 | The simulator is kinder than Linux | `simulator/tests/contract.rs` runs each clause on both |
| 12 | A seed changes its meaning | `simulation/tests/found.rs` keeps what seeds found as scripts |
