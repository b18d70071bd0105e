# A producer that was cut off from one broker had its records left out of their windows

**How it showed.** One idempotent producer with a right clock could not reach one broker for 90 s, and then delivered everything. About a third of its records were late.

**Cause.** A partition went idle after a minute without records. The job cannot tell a producer that has nothing to say from one that cannot be heard.

**Fix.** By default a partition that has had records never goes idle. `idle_after` asks for the old behaviour. So that a watermark does not stand still unseen, each checkpoint reports the partitions whose event time has stood
still for a minute, and the status names those that are a minute behind another. `weir idle` marks them in the catalog.

| option | why not |
| --- | --- |
| No partition ever goes idle, not even an unused one | A job with three keys and 16 partitions would give no result until somebody ran a command |
| "Has had records" means an offset above 0 | One unreadable record in an unused partition would stop the job's results |
| A mark holds until the partition's offset moves | A partition that gets only rejected records could never be let go. So a mark names the partition's highest event time, and needs no undoing |
| Report every quiet partition | A stream that is quiet as a whole at night would be a problem every night |
| Call the command `release` | That word means a version of the job's program here |

**Tests.** `by_default_the_watermark_waits_for_a_producer_that_is_cut_off_but_not_for_a_partition_that_is_unused` and `a_partition_that_an_operator_has_marked_idle_holds_nothing_up_until_it_moves_again`,
in `testing/tests/event_time/watermarks.rs`.

**Left.** A producer that reaches a partition for the first time over a minute after the job's first record still has records late ([more](attempts-on-safe-defaults.md)). `idle_after(Duration::MAX)` waits for those too.
