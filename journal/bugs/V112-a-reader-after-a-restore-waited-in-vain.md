# A reader that outlived a restore did not count all new records (open)

**Found by** `readers_that_outlive_two_restores_from_one_copy_skip_nothing_in_silence`, which had failed once in 21 runs. It now failed once in about 80, at a load of about 100 on 32 cores.

**How it showed.** "waited in vain for: all new records": for 60 s, kcat (librdkafka 2.0.2) had not printed exactly as many as were sent. The test kept neither the count nor kcat's errors.
So it did not show whether the reader stood still, skipped records, or got some twice.

**A failed attempt.** A script with the same steps, but without `weir verify` and the queries, and with librdkafka's trace on, made 300 restores. All were right, and none took the reader over 3 s.

**Only read.** A fetch is out of range only after the broker has asked the catalog again, and a second restore reserves numbers above the first. So we found no way to a skip.

**Seen again.** The test now prints the count and kcat's errors, and failed once more in about 40 runs. kcat had read none of the 500 records after the first restore.
It had printed nothing since its pause: no reset of its offset, and not even the lost connection that it reported in the trace of a sound run. So it stood still or had died, and there is no sign of a skip.
That points to kcat, but does not prove it.

**A third attempt did not reproduce it.** The test ran 106 times, at a load of 20 to 110, with kcat's threads and sockets watched. 72 of those runs had its trace on. All passed.
A script then made 214 restores with the test's steps but its queries, each under 60 new and paused kcats, two thirds of them without a trace. All 12,840 got exactly the new records.

| guess | what speaks against it |
| --- | --- |
| kcat hangs by itself, once in about 120 pauses | the 12,840 |
| it crashed, or the kernel killed it for memory | the kernel's log covers the last two failures, and has neither |
| a lost reset left its connection half open, which would be silent for 60 s | the kernel had dropped no packet from its backlog since it started |
| `weir down` signalled it, by an id that was used again | that compares each process's start time first (only read) |

Not ruled out is a signal from something else on that shared computer. The cause is still unknown, so no test can be made to fail for it. If it shows again, look whether the process is alive.
