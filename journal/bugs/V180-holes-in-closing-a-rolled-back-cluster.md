# V180 to V186: holes in the fixes of copies (open)

**Found by** an independent test of the fixes for [R7](R7-images-of-disks-passed-for-the-original.md), R8 and R15. Each repeated on real processes. The causes and ideas are from reading, and **no fix has been tried**.

| | how it shows | cause | idea |
| --- | --- | --- | --- |
| V180 | After an upgrade from 0.2.0, a newer database closes no rolled-back cluster, and an offset is acknowledged twice | Only the job's program asks the database, and it is still that of 0.2.0 | Have `weir` ask |
| V181 | A sound cluster closes, if a drill from the same snapshot has written to its bucket. R7's fix caused that | `Trace::among` takes incarnations under 5.8 days apart for one | Let each flag in the bucket name its incarnation's first object, and say whether it has taken over |
| V182 | A rollback to before a take-over stays open, and reuses an offset | The same filter ignores later incarnations | The same |
| V183 | `weir lookup` gave epoch 15, and then 6 | Only brokers' queries wait for the outside systems' word | Hold `ReadClosure` too |
| V184 | A named epoch gains gaps when a topic grows | `Gaps::as_of` dates topics, but not partitions | Store an epoch for each growth |
| V185 | A second restart in one outage holds producers for 17 s | `Meta::speak_for` still waits for its first look | Report again |
| V186 | Each drill into one prefix takes a whole stride | `Restore::reserve` gives the bucket's number no time | |

**Tests.** V181 to V184 have scripts in `checks/known`. The others have none there.

That test also found `nothing_moves…` weaker than before, since it has lost its case of the very next object. That is not mended.
