# A test demanded that a job with 4 KiB of memory catch up within a minute

**How it showed.** Once other fixes had shifted its timing, seed 0 of `bytes_that_the_bucket_damages_never_reach_the_state` failed. After its five faults a new record waited 2, 16, 25, 38 and over 60 s. Before, it had waited 2, 13, 25, 28 and 46.

**Cause.** Its job has a budget of 4 KiB, and keeps its state in a bucket. Nearly every record waits for a read, so in that seed the job is hardly faster than its input, and each fault adds to a backlog. Epochs went on being committed.
The promise is that commits resume, which they did, and docs/deploying.md says that a job which spills gets slower. A real worker has at least 16 MiB.

**Tried.** Not spilling tables under 16 KiB early made that seed pass, with 41 s. That was chance, and changes nothing for a real worker, so it was not kept.

**Replaced.** The test keeps its seeds, its shape, its faults, its audit and its planted bug. Seeds 1 to 3 demand all that they did. Seed 0 now demands that each minute bills more of the backlog, for five minutes at most. Its timing is unchanged, and its last wait is 110 s.
`a_job_whose_tables_fit_in_memory_catches_up_within_a_minute_of_a_faulty_bucket` has the same faults and 256 KiB. It demands the minute in eight seeds, of every record and not only of one.

**Review.** Somebody else agreed that the test was wrong, but found the first replacement weaker: it shifted the timing, counted empty epochs, and loosened the other seeds too. All three were mended as they proposed.
For seed 0 it still demands less than the old one did. The checker's "no record waits through 60 s" has no exception for a job that is slower than its input, and docs/guarantees.md now says so.

**Since then.** At `23d0b48e`, seed 198 of `seeds_in_which_nearly_all_state_spills_pass` waited over 60 s for a new record. With two machines in quarantine and one cut off, one worker of 16 KiB ran the whole job against a bucket,
and an epoch took 16 s and then over 43 s. Nothing was done about it. The next commit, which was for [another cause](retries-waited-for-a-flush.md), shifted its timing, and it passes again.

**With [pages](../pages.md).** A round trip now brings up to 64 KiB of pages however small the budget is, and each serves all records that wait for it. The longest epoch of seed 198 took 8 s, beside 43 s before,
though its timing differs too. Seed 0 of the first test demands the minute again. `so_does_a_single_worker_with_room_for_a_few_keys` puts one worker of 16 KiB against a faulty bucket on purpose.
