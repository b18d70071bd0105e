# The console's links found nothing, and a group's lag was too small

**Found by** an independent test of the console in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| A busy topic's link gave "0 rows" | It asked for the log's last ten offsets, but `log.TOPIC` ends where the epoch does | It first reads `epoch_offsets`. It also steps back over a gap that a restore has left |
| It read only four partitions | A fixed limit | All are read. Beyond 64, neighbours share one branch of the query |
| `malformed` found no reject of a job in SQL | That job counts all under one label, while `reason` has each one's error | This label and `(others)` ask for all reasons that have no label of their own |
| A group's lag left partitions out | It was summed over the group's offsets | It is summed over the partitions of each topic in which the group has any offset |

Counting by `reason` would have spent the 64 labels on errors that quote their records.

**Cost.** One more query for a click. In a topic of over 64 uneven partitions, a branch may read all that lies between its neighbours' ends.

**Tests.** In `cli/tests/operate/console/sql_job.rs`. The step over a gap has none.
