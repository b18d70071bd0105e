# V233: known issues that had no test (open)

**Found by** comparing the README's known issues with the tests that are expected to fail. Each now has one. No new fix was tried for any of them.

| issue | how it shows | cause | test |
| --- | --- | --- | --- |
| A job far beyond its memory is slower than its input | With 16 MB of state, 256 KiB and links of 10 ms, the last record of 20 s of input waits 13.3 s. With 64 MiB it waits 0.7 s | Each epoch reads and writes nearly all pages. [Earlier attempts](catching-up-with-4-kib.md) | `backlog::so_does_one_that_is_far_beyond_its_memory` |
| A worker takes more than its budget | 201 MiB for a budget of 64, with 300,000 rows. With 300 rows it takes 17 | The budget leaves out [some memory](../../docs/state.md#what-it-costs). The promise allows that | `checks/known/worker-takes-more-than-its-budget.py` |
| A new partition makes output late | A job that needs 3 s to start misses two intervals of 1 s | Only a new generation deals out partitions ([E7](E7-lag-without-a-fault.md)) | `retention::so_are_they_if_the_job_is_slow_to_restore` |
| `weir measure` prices the log unrecoded | At a low rate it said $60 for disks. The recoded log of the same workload costs $0.76 | [K59](K59-figures-and-words-that-misled.md) | `measure::the_log_is_priced_as_it_is_kept` |
| `weir verify --part` cannot resume | `--progress` is refused beside it | A new contract may make a part answer for a meter that it has not followed | `billing::a_part_of_a_check_carries_on_from_where_it_was` |

A broker's 320 MiB of dictionaries is the fixed size of a cache, and has no such test.

**Wrong guesses.** With 400 keys the first job was only 3.2 s behind. And a run of `weir measure` with 50,000 meters for 10 s shows nothing, since most of its log is the set-up, which is not priced.
