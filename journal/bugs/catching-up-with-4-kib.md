# A test demanded that a job with 4 KiB of memory catch up within a minute

**How it showed.** Once other fixes had shifted its timing, seed 0 of `bytes_that_the_bucket_damages_never_reach_the_state` failed. After its five faults a new record waited 2, 16, 25, 38 and over 60 s. Before, it had waited 2, 13, 25, 28 and 46.

**Cause.** Its job has a budget of 4 KiB, and keeps its state in a bucket. Nearly every record waits for a read, so in that seed the job is hardly faster than its input, and each fault adds to a backlog. Epochs went on being committed.
No promise says that a job so far beyond its budget catches up in a minute: it "gets slower, says so, and stays right". A real worker has at least 16 MiB.

**Tried.** Not spilling tables under 16 KiB early made that seed pass, with 41 s. That was chance, and changes nothing for a real worker, so it was not kept.

**Replaced.** The test keeps its seeds, its shape, its faults, its audit and its planted bug. While it waits for the new record it now demands that no minute passes without an epoch, for five minutes at most.
The minute for catching up has moved to `a_job_whose_tables_fit_in_memory_catches_up_within_a_minute_of_a_faulty_bucket`. That has the same faults and 256 KiB, and demands it in eight seeds, of every record and not only of one.
