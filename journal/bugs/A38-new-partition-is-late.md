# A38: a partition that joined had its first records rejected as late

**How it showed.** A punctual record in a partition that had just been added was `Late`, since the other partitions moved the watermark before the job found the new one.

**Cause.** The coordinator looked for new partitions every five seconds, and barriers did not wait for that.

**Fix.** Before it completes a checkpoint that moves the watermark, the coordinator asks the timed sources for new partitions. If there are any, it gives the
epoch up and starts again with them. A partition that is made after that question has no record from before the barrier.

**Test.** `the_watermark_waits_for_a_new_partition_from_the_moment_that_it_exists` in `testing/tests/event_time/watermarks.rs`. It failed before.

**Cost.** One request to a broker in each such checkpoint. If no broker answers in ten seconds, the epoch is given up.

**Apache Kafka.** Its brokers hear of a new partition one by one, but the leader has heard before it takes a record. So that question goes to every broker that any answer lists, and the fullest answer counts.
`a_partition_is_found_that_only_its_leader_has_heard_of` in `kafka/src/consumer/leader_tests.rs` shows that one broker misses it, and that the new call does not.
In event time, commits now wait while a listed broker does not answer the coordinator. After a broker's crash, that lasts until Kafka has fenced it.

**Attack.** At first the checkpoint went ahead after a second without an answer, or after an error, so the result rested on a timeout. Now it is given up.
`it_waits_too_if_the_coordinator_cannot_ask_for_new_partitions` failed before.
Beside a real job in event time, a broker without any replica was paused, and then killed. Results stopped for 9.5 s and for 8.1 s, and all 435 records were counted. Only read: a dead broker stays listed while Kafka has no controller, and results wait that long.

## A source, a window or a join that an upgrade adds

**How it showed.** An added source had its past rejected as `Late`. An added window counted one of its two records, and committed that as its result.

**Cause.** The upgrade was accepted, though it could not give whole results. The windows that an added source's past belongs in are committed (P14), and
the watermark may not go back (P88). The records that an added window lacks are in no checkpoint, and may have expired.

**Fix.** Such an upgrade is refused before anything changes (`engine/src/time/past.rs`). A checkpoint lists what leads to each window and join, so the same check
covers another size, and an input that is led into an old window. The error names a new cluster as the way to whole results, and `--drop 'past of NAME'` as the way to do without.

Leaving out just the short results was considered. But one record that has leapt a year ahead would make all of that year's windows doubtful.

**Test.** In `testing/tests/event_time/upgrades.rs`: `a_source_whose_past_would_be_late_is_not_added_unasked`, `a_window_or_a_join_that_would_give_short_results_is_not_added_unasked`,
`nor_is_a_window_given_another_size_or_an_input_that_it_has_missed` and `nor_does_a_window_get_a_source_that_was_read_before_it_was_dropped`. All fail with the check switched off.
They replace the two that were expected to fail, whose upgrades are now refused.

**Cost.** Those refusals, also of a source that is empty: the old program takes one more checkpoint after the check. The checkpoint has format 8, and an exported savepoint 6.

**Left.** After `--drop 'past of NAME'`, it is for the program to leave out the first results. An operator of the job's own starts empty, as any state does.

**Attack.** Two more such upgrades were accepted, and are now refused. Both tests are in `event_time/upgrades.rs`, and failed before.

- A window was given its records straight from the source, past another window that stayed. What that one held never arrived (`nor_is_an_input_led_past_an_operator_that_still_holds_some_of_it`).
- A new source without watermarks got its times from `timed`, and all its past was late (`nor_does_a_window_get_a_new_source_whose_times_are_given_later`).

Weir cannot see what an operator holds or passes on. So these also refuse an operator that holds nothing back, and a new source that is only looked up, until `--drop 'past of NAME'`.
A window that a job makes itself from timers, and changed logic between the same parts, are still accepted (only read). The documents now say so.
