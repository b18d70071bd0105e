# A38: a partition that joined had its first records rejected as late

**How it showed.** A punctual record in a partition that had just been added was `Late`, since the other partitions moved the watermark before the job found the new one.

**Cause.** The coordinator looked for new partitions every five seconds, and barriers did not wait for that.

**Fix.** Before it completes a checkpoint that moves the watermark, the coordinator asks the timed sources for new partitions. If there are any, it gives the
epoch up and starts again with them. A partition that is made after that question has no record from before the barrier.

**Test.** `the_watermark_waits_for_a_new_partition_from_the_moment_that_it_exists` in `testing/tests/event_time/watermarks.rs`. It failed before.

**Cost.** One request to a broker in each such checkpoint. If no broker answers in ten seconds, the epoch is given up.

**Left.** A broker of Apache Kafka may answer before it has heard of a new partition (only read). A source that an upgrade adds still has its past rejected,
and a window that it adds lacks what was read before. Those windows' results are committed, and those records are gone, so no fix is possible without taking results back.

**Attack.** At first the checkpoint went ahead after a second without an answer, or after an error, so the result rested on a timeout. Now it is given up.
`it_waits_too_if_the_coordinator_cannot_ask_for_new_partitions` failed before. Two tests in `event_time/upgrades.rs` show what is left, and are expected to fail:
`the_records_that_an_added_source_already_has_are_counted` and `a_window_that_is_added_gives_no_short_result`.
