# T17: a partition whose first record was held up missed its windows

**Found by** the project itself (K9), which had only documented it.

**How it showed.** The minute after which a partition without records goes idle ran on while the log was down or full. Whichever producer got through first then took the watermark away from the others.

**Cause.** The job asked only whether the partition was at its end *now*, and not whether anybody could have written to it meanwhile.

| option | why not |
| --- | --- |
| Restart the wait at each barrier at which the end is unknown | There may be no barrier during an outage. And a busy reader hears of ends late, so a job that catches up would close no window |
| Wait while any machine is down | The log works without it, perhaps for days |
| Ask the catalog | It knows nothing of one broker's stuck write, nor of Apache Kafka |

**Fix.** A reader says for how long a partition has been writable (`Reader::writable_for`), and no longer time counts as quiet. `kafka/src/consumer/outages.rs` restarts that at a new leader, at a gap of 5 s with a lost connection or a paused process,
and while Apache Kafka's leader is unconfirmed or has at most half of its replicas in sync. Weir's brokers put a tagged field in their answers while they refuse, slow or hold up writes. This also holds for `idle_after`.

**Cost.** With an unused partition, windows wait for a minute after each such fault, as they already did after a recovery. A planned move of its leader counts too. While a fault lasts the status names the partition, and `weir idle` lets it go.

**Left.** A producer that reaches no broker leaves no trace. A partition that is idle already stays so for the few seconds that it takes to see a fault. Apache Kafka's `min.insync.replicas` is not read, so one that demands more than a majority is not seen to refuse.

**Tests.** `the_minute_of_a_partition_without_records_begins_anew_after_the_log_was_down` and the three after it in `testing/tests/event_time/idleness.rs`, and `kafka/src/consumer/leader_tests/outages.rs`. The one that pauses the whole cluster passed before too.

## A fault that only another partition's leader saw

An independent test of the fix paused all stores. A producer waited for partition 0, so it never tried partition 1, whose leader had no waiting write to report. Partition 1 went idle, and its records were late.

Barriers now carry the shortest `writable_for` of the partitions whose fault lasts, or has ended in a long gap between barriers, and no partition has been quiet for longer. Sharing every restart failed `and_after_its_leader_was_replaced`, since leaders are balanced a minute later. Sharing it within a reader would miss the partitions of other workers. Brokers that probe the stores would write while nothing happens, and miss a fault of one leader.
The cost is a few bytes in a barrier, and that such a fault of any partition, in any source, delays idleness for all. The news is one barrier old, which the first attempt overlooked: it failed the test. So of the time since the last barrier only 5 s count at once, and with a longer interval idleness may come one barrier later. An outage during which nobody writes to a partition of the job is still not seen, and a leader that is out of reach while barriers go on restarts only its own partitions.
The test still failed, since its producer got no metadata and so wrote nothing. A broker now also reports that the voters keep their answers back for lack of stores.
The test is `and_after_a_write_to_another_partition_has_waited_for_the_stores`.

## Why the rest has no fix

Take two runs. In one a partition is unused. In the other its first producer reaches no broker. The cluster gets the same messages in both, and must close its windows in the first, so it does in the second.
The same holds for a fault that has begun, but has not yet delayed any answer. Only the job's author can tell the runs apart, with `idle_after(Duration::MAX)`.
`a_partition_is_waited_for_whose_first_producer_reaches_no_broker` and `and_though_its_leader_stops_just_then` are expected to fail.
In steps of half a second, a pause of the leader made the record late in the last 1.5 s before the partition went idle, and not earlier.

## No partition goes idle by itself

The section above proves only that no rule is both prompt and whole. The brief allows delayed output and never wrong output, so the default was the fault.
Now a partition goes idle only by the job's `idle_after` or the operator's `weir idle`. The three expected failures pass unchanged.

| option | why not |
| --- | --- |
| A longer wait | Any length has the same two runs |
| Make `idle_after` a required argument | It breaks the source of every job, and the safe choice needs no argument |
| Delete the reckoning of outages too | `idle_after` promises that faults restart its wait. Without that, the jobs that choose it would lose more records than before |

**What it costs.** A job with an unused partition shows nothing until somebody chooses. So such a partition is reported from the job's first record on, where others are after a minute, and can be marked at once.
The status had measured how far a partition is behind only against partitions that are not in doubt, so a job with one record in all would have been told nothing. It now counts those in doubt too.

**A trap.** An unused partition whose first record was late stopped being idle only because it had "had a record". With a mark in place of the automatic rule, that record must void the mark, and now does (`note_late`).

**What went.** An import into another topic no longer carries over which partitions were in use, since it waits for all.

**Where it meets others.** A mark is in the checkpoint, so it survives a recovery, a rescale and an upgrade. A job of 0.3.0 that is upgraded has no marks on its unused partitions: its watermark stands until they are marked, and nothing is lost meanwhile.
