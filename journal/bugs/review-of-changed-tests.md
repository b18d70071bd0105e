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
| The three looks of P45, in `promises/checker/final.py` | **The old one was wrong**: a console serves one page of metrics for a second, so three looks in 0.6 s could be one. As strict, since a transaction that is left over shows in every page. |
| The count of answers in `promises/checker/scenarios/hostile.py` | **Weaker, and undone.** One answer satisfied it, where the old guard demanded a whole pass over a broker's partitions. The old one was not wrong: it gave no verdict on an overloaded computer, and it passes on a less busy one. |
| `the_report_names_a_worker_that_holds_back_its_barrier` | **The old one was wrong**: the report is due 1 s after the next barrier, so up to 2 s after the cut, and a verdict may come after 1.8 s. Its demands and seeds are the same. It no longer covers a cut early in an interval, where either may come first. |
| `a_leading_broker_without_workers_reaches_no_other_store` | **The old one was wrong**: it only assumed that its victim led. The new one asks the catalog, and also demands that a machine is left out. But it starts the clock 5 s after the fault, so **it allows 65 s where the old one allowed 60**. That wait should come out of the limit. |
| `no_client_of_an_open_cluster_can_delete_the_jobs_hold` | As strict, and its wait is gone. The old one was wrong by Kafka's rule, which sends `DeleteGroups` to the coordinator. But any broker of Weir took it, and the one that has not heard of the last commit now hangs up. That is a cost of [A8](A8-offset-goes-back.md). |
| `each_kafka_request_needs_its_own_right` | As strict about rights: the same requests and answers. The old one was not wrong. It showed a cost of A8's fix, which is recorded there: an administrator must connect again after anybody's deletion. |
| `a_voter_that_takes_itself_for_the_only_one_is_not_followed` | Stricter. The old one demanded that the lone voter answers its own machine, which was the bug. The cut only keeps the others from telling it so. The newcomer still reaches it and must not follow it, and after the cut it must answer nobody. |

## The last fixes, as read by somebody else

Nothing here was reproduced. None of it can lose or repeat a record: these changes only choose who works, and who coordinates.

- **Any lasting trouble with the bucket turns the watch on progress off** (`d1ab14f`). Every wait starts anew while the coordinator's `bucket_problem` is set, and its sweep sets that too.
  So a bucket that refuses only deletions or listings, or has lost one object, lets checkpoints go on, while a machine that reaches no store or broker is never left out.
  The status does say that the bucket fails. Excusing only for the requests that a checkpoint waits for would mend it.
- **A coordinator may fail to give way** (`d1ab14f`). It asks the stores with an empty request, which a link that loses only large packets passes. That case is left to the judge's large pings.
  And while it waits for slow stores, it does not give way for reaching no worker either.
- **A machine that the probe has spared can be left out later** (`b031b22` with `1a4058d`). It is noted as left out before the probe has answered, so it joins the next one that is found before a commit.
  The probe's task also goes on after its coordinator has ceased to lead. Each costs a recovery, and no more than half the machines are named at once.
- **The lock on a machine's programs** (`36d830a`): no way to break it was found. The copying keeps it through a cancellation, an error releases it, and tidying takes it too.

Since then, the pause in `a_leading_broker_without_workers_reaches_no_other_store` counts towards its 60 s. And the tests in `meta/tests/sockets.rs` have folders of their own: one stalled on
the bookmark that its earlier run had left in the shared one, which a store now refuses as another's.

## Tests that changed after `cd1716a`

These too were only read.

| Test | Verdict |
|---|---|
| `nobody_is_left_out_while_all_links_are_very_slow` | **Weaker.** The old one was wrong to demand that any drawn producer catches up, even one with batches of 200 bytes. But the new one excuses all producers, and has no floor for the log's rate. It should keep the old demand for those whose windows suffice. It still demands more than at `cd1716a`. [A9](A9-three-old-disks.md)'s wait is an unlikely cause: a round trip takes 0.4 s there, so the stores are late after one round and are not waited for. Nobody has recorded that seed's times without it. |
| The tests of `aad7ea5` | All are new. None was changed. |
| `no_checkpoint_of_an_idle_job_completes_while_the_coordinator_writes_to_another_server` | **A real bug**, still open as [A27](A27-worker-on-old-server.md). The old test met one moment by chance. The two new ones name a moment each, with the same check. No record says that the one which passes was seen to fail in its new form. |
| `lost_zone.rs` | **A real bug, and the test is weaker**, as [D23](D23-one-cut-several-recoveries.md) says. The old one was not wrong, and no fix was tried. One generation is still demanded for one victim, is expected to fail for three, and is not demanded for two. |
| `a_savepoint_can_be_looked_into_and_starts_another_cluster` | As strict. A bill has gained `posted`, which must be null in a checkpoint, and the whole value is still compared. |
| `one_slow_clock_does_not_make_a_busy_partition_idle` | The old one was wrong: the report lags by a poll. The new one demands the same watermark, within the half second that the sleep took. |
| `back_up`, in the tests and in the promise checker | The old ones were wrong to copy while threads still ran. No demand changed. If the threads do not stop, the tests' fails, and the checker's copies after 5 s as it did before. |
| The foreign broker in `kafka/src/consumer/leader_tests.rs` | As strict. It now lacks the topic, but both older tests that use it would still fail without the check of the cluster's id. The limit of `a_fetch_may_take_a_quarter_of_a_minute` moved into `simulated`, where it went from 600 s to 120 s for the other tests, but for one. |
| The reader in `out_of_reach.rs` | As strict. It gives up only in the new test. |
| `postgres_conforms`, and `a_transaction_may_have_over_a_gigabyte_of_keys` | Stricter. Each gained a check and lost none. |
| `upgrades/revisits.rs` | Stricter. `d977899` had given both tests smaller batches and queues. They have the usual ones again, and the small ones have a test of their own. |

Since then, the first test excuses only producers with batches of 200 bytes, and `lost_zone.rs` demands one generation for two victims again.

`lost_zone.rs` is now as it was at `cd1716a`, and has one more test.

`nobody_is_left_out_while_all_links_are_very_slow` was then compared with `cd1716a` by somebody who had written neither. **It is stricter.** The old one demanded only that nobody is left out, in seeds 0 to 2.
The new one has the same fault for the same time, and makes that demand later, in seeds 0 to 7. Its demand to catch up, from which producers with batches of 200 bytes are partly excused, did not exist then.

## Tests that changed with D18, D19 and D23

These were compared by somebody who wrote none of them.

| Test | Verdict |
|---|---|
| `lost_zone.rs` | As strict as at `cd1716a`: the same seeds, fault and demands, with its start moved into a function. The expected failure became a test that also counts the workers. |
| `nobody_is_left_out_while_a_round_trip_takes_most_of_a_second` | It only lost its mark as an expected failure. It does not demand that the job commits on those links, and never did. |
| `no_machine_is_left_out_for_a_sink_that_fails_all` | Stricter. Seeds 0 to 5 are unchanged, and two were added. It has one outage, and so missed [what a second one did](D1-machine-reaches-no-store.md). |
| The coordinator's harness | As strict. Each worker has a zone of its own, so its tests mean what they did, and none of them reaches the rule for zones. |

## Tests of the bucket and of Kafka's witness that changed after `6ce34e4`

Checked by somebody who had written none of them.

| Test | Verdict |
|---|---|
| The planted `checkpoint-references-no-state` | As strict. The same harm, a swept object, is now met by the coordinator before a worker meets it. Seed 1 shows the new text, for an object that is missing. |
| `a_job_can_move_to_a_bucket_but_not_back` | As strict. It demanded one object, the manifest, and still demands one. The refusal to move back is unchanged. |
| `a_job_waits_for_state_that_is_damaged_or_really_gone_…` | As strict. It spares the one object that the coordinator reads, as before, so the workers still meet the harm. |
| `set_loses_state` | As strict. It spared only manifests, which no longer reach the bucket, so it is the same as `lose_all` was. |
| The names of objects, and the flag, in `traps/bucket.rs` | As strict. The names follow the new ids, and exactly one flag may be left. |
| `cli/tests/s3.rs` | As strict. The stores may hold the latest manifest, and nothing else. |
| Kafka's stand-in, `leader_tests.rs` and `apache_kafka.rs` | As strict. Repeated lines moved into functions, with the same values and demands. Groups that are gone must still stop the job, in `a_restore_is_noticed_by_the_group_alone`. |

## Tests that changed after `6ce34e4`, on upgrades, sinks and shares

| Test | Verdict |
|---|---|
| `upgrades/types.rs` | Stricter. Two expected failures became ordinary tests. One now demands a refusal up front, where a stop would have done. The other also demands exact results afterwards, and covers archives. |
| `upgrades/sinks.rs` | Stricter. An expected failure became an ordinary test, with the same faults and times. |
| `sinks/postgres/recovery.rs`, `sinks/out_of_reach.rs` | As strict. Steps moved into functions, with the same order, times and demands. |
| The simulator's operator, who drops `transactions of` the faulty sink | Stricter. That sink has the 15 s that all had. No other may be left with transactions any more. |
| `the_shares_of_many_users_do_not_add_up_and_a_newcomer_still_has_room` | **The old one was wrong**: it demanded the cut that P82 forbids. The new one has exact numbers, and its last user is the newcomer. But the sum that it allows is larger: 2,000,000 streams and 128 MiB, where it was 750,000 and 48 MiB. [C18](C18-suspected-from-reading.md) records that cost. |

## The other tests that changed after `6ce34e4`

Checked by somebody who had written none of them.

| Test | Verdict |
|---|---|
| `a_stuck_broker_is_left_out_though_checkpoints_stop_a_little_later` | **The old one was wrong.** In seed 0 its wait ended on other machines' workers, 5 s before the broker's write timed out, so the coordinators were gone before it could see a checkpoint. The new one has the same seeds and limits, and without its fix all four fail. |
| Every test with Weir's own producer, once that gave a slow broker four timeouts | **Weaker, and undone.** They resent less, and `nobody_is_left_out_while_all_links_are_very_slow` passed only so, which hid [a bug](busy-producer-waits-for-two-flushes.md). The producers of the simulations, of the log's storm and slow links, and of `weir chaos` have one timeout again. One test keeps the four. |
| The fewest copies, in `simulation/src/copies.rs` | As strict. It differs only for a cluster that is founded with one machine and gains a second, which no older story has. There one copy passes until the storm is over, and then two are demanded. |
| The planted `checkpoint-references-no-state` | As strict, as above. Each text is the refusal to fall back, whatever its cause. The worker's is still demanded by `a_job_waits_for_state_that_is_damaged_or_really_gone_…`. |
| The checker's rule for P33 | The old one was wrong about other writers. The new one still fails for a skipped or repeated offset, and also checks the reason. But it read the log for up to 20 s before its 60 s began, so **it allowed 80 s**. That read now counts towards the limit. |
| `four_voters_that_are_formatted_again_wait_for_the_fifth` | Stricter. An expected failure became a test, with ten seeds for one, and a second demand. |
| `a_request_that_is_held_up_behind_a_thousand_others_…`, `stores_that_are_all_slow_and_lose_nothing_…`, `no_manifest_is_stranded_…`, `postgres_conforms_without_room_to_prepare` | Stricter. Each only lost its mark as an expected failure, or as ignored. |
| `a_job_goes_on_though_it_was_down_for_longer_than_kafka_keeps_offsets` | Another case than the expected failure that it replaces: groups expire only if their commit allowed it. Groups that are gone all the same still stop the job. |
| `what_a_running_copy_of_the_cluster_has_written_is_not_overwritten` | An expected failure that planted the next id, which a copy can no longer share. `traps/bucket_copies.rs` uses a real copy's objects instead. |
| The script of D18, in `bugs/` | Deleted. It could not fail the run, so nothing was lost. |
| The catalog's tests of the log, `checkpoint.rs`, and the simulated cluster's newcomers | As strict. A new field, a new version, and a case that no older story has. |

## The parser's fuzz test and the formats' marks

Checked by somebody who had written neither change.

| Test | Verdict |
|---|---|
| `no_text_is_dear_to_parse` | **The old one was wrong**: it demanded the library's answer even where that [stops at a stray `END`](stray-end-and-names.md). The new one demands an error there, and the same as before elsewhere. Its inputs and limits are unchanged. Only read. |
| `a_format_that_changes_gets_a_new_version` | As strict. Seven marks changed with no new version, because [a shape now tells sets from lists](upgrade-misreads-derived-types.md). The change touches no stored or sent type, and folders written before it start and upgrade after it. The marks themselves were not computed again. |

## The test that changed with the last fix of D2

Read, and not run, by somebody who had not written it.

| Test | Verdict |
|---|---|
| `every_partition_is_read_though_a_commit_takes_twelve_seconds_or_more` | Stricter. An expected failure became a test. Seed 0 has the old fault, times and demand. It adds eleven cases and a second round. |

## The replaced checkpoint, and the producers' timeouts

Checked by somebody who had written none of these changes.

| Test | Verdict |
|---|---|
| `slow_stores_keep_what_a_checkpoint_replaces_while_the_voters_may_yet_lose_that` | **The old one was wrong**, by reading: its client outlived the voters and knew of the lost change, so the cluster was right to stop. The new one has the same seeds, limits and demand. It was run: it passes, and with the fix taken out it finds the copies gone. |
| The producers of the simulations, of upgrades, of the log's storm and slow links, and of `weir chaos` | Stricter: they have one timeout of 3 s again, in place of up to four. Only read. Some plain tests still use the default producer, among them two in the log's `failover.rs` and those of `weir-testing`. |
| `producers_with_a_fixed_timeout_of_ten_round_trips_…` and `weirs_own_producers_keep_up_…` | The first is unchanged, but for a shared function. The second is new, and keeps the four timeouts under test. Only read. |
| The checker's rule for P33 | Stricter. The first read of the log now counts towards the 60 s. Only read. |
| The fix for [a busy producer](busy-producer-waits-for-two-flushes.md) | It changes the flusher, and no test. Only read. |

## The tests that changed with the checksum of what a type reads

Read, and not run, by somebody who had not written them. All but the last are in `upgrades/types.rs`.

| Test | Verdict |
|---|---|
| `nor_does_one_that_is_never_done_with_tidying_stop_the_job`, `a_type_that_loses_something_as_it_is_written_loses_it_only_once` | Stricter. Expected failures became tests, and each has more cases. The second now finds the cents before the checksum, and still demands 29. Its case for a table is a new expected failure, which the README lists. |
| `one_that_stops_tidying_does_not_read_what_the_old_program_would_not_have` | As strict against a misreading, with six cases for one. The test that it replaces also demanded that such a program is accepted. It is now refused, and the documents say so. |
| `restated_records_wait_for_room_on_their_way_to_another_worker`, in `spilling.rs` | Stricter. It only lost its mark as an expected failure. |

## The tests of stores that are stuck for minutes

Read and run by somebody who had not written them. They are in `old_disks.rs`.

| Test | Verdict |
|---|---|
| `slow_stores_keep_what_a_checkpoint_replaces_while_the_voters_may_yet_lose_that` | As strict. Its story moved into a function, with the same seeds, wait, limit and demand. The two new steps leave its disks as they were. |
| `stuck_stores_keep_what_a_checkpoint_replaces_for_however_long` | New, and stricter: the same demand after three minutes. |
| `stuck_stores_keep_what_a_checkpoint_replaces_though_their_disks_are_full` | A new expected failure, which the README lists. It replaces no test. Any wrong result of the last read passes for the failure, and not only a deleted copy. |

## The tests that changed with gaps, with the undone fix of foundings, and with new timings

Checked by somebody who had written none of these changes. All the new tests were run. So were the old forms of the second and third.

| Test | Verdict |
|---|---|
| `an_epoch_is_described_once_…`, in `scale/growth.rs` | **The old one was wrong**: it also counted the previous epoch's description, on its way to the two voters that lag. As strict. It still counts one whole interval, a second later, and finds exactly five. The limits are unchanged, and the voters' bytes come out as before. |
| `state_is_dropped_only_on_request_…`, in `upgrades/refusals.rs` | **The old one was wrong**: its machines hear of an upgrade up to 3 s apart, and the job waits 1.5 s for the next worker, as it did at `6ce34e4`. In the failed run two machines came 2.3 s after the first. As strict about state, and it allows a second restart only if the job began short. But its one seed does begin short, so **it no longer shows an upgrade that takes one restart**. A job that waited for nobody would pass. |
| `a_worker_whose_output_is_stuck_…`, in `progress.rs` | **The old one was wrong.** It failed 3 of 171 seeds, and in each the job went on committing every second, for 6 to 15 s after the fault. As strict where the job stops at once. Elsewhere its 20 s begin a second before the last commit, and it allows 60 s in all. It passed 64 seeds. |
| `batches_resent_to_a_new_leader_get_their_first_offsets` | As strict. The old one was not wrong: it showed the answer that the fix has changed. The new one demands the same error and records, and the two answers before it. |
| `a_gap_is_not_reported_to_requests_that_were_under_way_…` | **Weaker**, by reading. The first try of any gap is now put off, so it would pass without the rule of five requests, which it was written for. No other test shows that rule. It should send batches that are too large. And like the test above it repeats one batch, so both miss [a producer that moves on to the next](new-epoch-doubles-records.md). |
| The two tests of a former founding, in `stories/histories.rs` | They were right, and their seeds and demands are unchanged. They are expected to fail because [their fix was undone](former-founding-halts-the-new.md). Both fail on the halt that the README's known issues describe. |

What those two replacements had ceased to show has tests again: `a_refusal_is_not_reported_to_requests_that_were_under_way_however_late_they_come` and `most_upgrades_cost_one_restart`.
