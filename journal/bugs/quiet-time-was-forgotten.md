# Quiet time lived in one source's memory

**Found by** an independent test of windows in SQL, at `2c403a07`. The outage of one partition was a lead from reading the code.

**How it showed.** After each recovery, an idle partition held the watermark for another whole `idle_after`. A staged upgrade switched before its new source had a watermark, so all closed windows vanished and the sink deleted them. While a new source read its past, no partition was idle for the old sources either.

**Cause.** Each source counted from the start of its generation, and took replayed records for activity. The guard against idleness during a replay was one flag for the topic.

**Fix.** `quiet.rs` counts for each partition of a topic, and the checkpoint keeps the count with the offset at which it holds. Each source compares it with its own `idle_after` once it has itself reached that partition's end. The new source also [takes the old watermark over](../which-records-count-after-an-upgrade.md#the-watermark-of-the-new-source).

Forgetting had one merit: nobody watches the log while the job is down, and after an outage of the whole cluster one producer's backlog may come seconds before another's.

| after a recovery | verdict |
| --- | --- |
| Go on counting at once | The first backlog would make the second late |
| Hold for a fixed minute | A job that restarts more often closes no window, which is the bug again |
| Ask whether the partition's leader has changed | It misses a lost quorum, and a leader also moves when its reader does |
| **Hold for as long as the job was away, less 5 s** | A client's backoff is about as long as its outage. It goes by two machines' clocks, but only idleness rests on that |

A producer that waits for one partition sends nothing to the others. Jobs in Rust already start all waits again after such an outage, and now jobs in SQL do. Workers tell each other of it with their times, so that needs cluster version 4. Sharing `engine/time/quiet.rs` was longer than this: it saves nothing, and hears other workers an epoch late.

**Wrong guesses.** I took a missing time in the checkpoint for 1970. The hold was then decades long and was handed from generation to generation, so the simulator and the real test both still showed the bug.
I blamed moves of leaders for that first. A move that no barrier has seen falter now keeps the count, which is right, but was not the cause.

A new source also ignored its predecessor's times only in its first generation. A topic that was made anew with fewer partitions, and later gained them again, would have found the old times. They are now cleared. No test covers that.

**Cost.** Three marks for each quiet partition of a topic with `idle_after`. A partition counts as active for all sources of its topic if a record fits any of those with a watermark.

**Tests.** `sqljob/tests/windows/idleness.rs`, with the planted bugs `quiet-is-forgotten` and `outage-concerns-only-its-partition`, and `a_new_column_needs_no_waiver_and_its_source_takes_over_the_watermark`.
