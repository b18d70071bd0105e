# A reader that outlived a restore did not count all new records (open)

**Found by** `readers_that_outlive_two_restores_from_one_copy_skip_nothing_in_silence`, which had failed once in 21 runs. It now failed once in about 80, at a load of about 100 on 32 cores.

**How it showed.** "waited in vain for: all new records": for 60 s, kcat (librdkafka 2.0.2) had not printed exactly as many as were sent. The test kept neither the count nor kcat's errors.
So it did not show whether the reader stood still, skipped records, or got some twice.

**A failed attempt.** A script with the same steps, but without `weir verify` and the queries, and with librdkafka's trace on, made 300 restores. All were right, and none took the reader over 3 s.

**Only read.** A fetch is out of range only after the broker has asked the catalog again, and a second restore reserves numbers above the first. So we found no way to a skip.

**Seen again.** The test now prints the count and kcat's errors, and failed once more in about 40 runs. kcat had read none of the 500 records after the first restore.
It had printed nothing since its pause: no reset of its offset, and not even the lost connection that it reported in the trace of a sound run. So it stood still or had died, and there is no sign of a skip.
That points to kcat, but does not prove it. Next, look whether its process is alive, and what its threads wait for.
