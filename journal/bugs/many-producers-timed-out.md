# With 1,000 producers, writes timed out without any fault

**How it showed.** Once [sequencing had moved to the brokers](../sequences.md), 1,000 producers at Java's defaults had a p99 of 5 to 9 s in every run, against 0.7 s.
Up to 800,000 records got `REQUEST_TIMED_OUT` or `NOT_ENOUGH_REPLICAS`. Nothing was lost or doubled.

**Wrong guesses.** The 5 s and the second error matched `LONGEST_WAIT`, for which a batch waits until its producer's sequence numbers are read. So the reads and the merges were suspected.
What gave it away was printing the leaders every 2.5 s: they went from five to two and back in each run.

**Cause.** Three things in a row.

1. A broker counted its load by the bytes that it stored. Small batches were now gathered, so the same producers seemed a light load, and the catalog moved all partitions to two brokers. All five had been nearly saturated.
2. The other three [relayed](moves-for-balance-failed-requests.md) their batches, up to 8,192 in a request.
3. A user's connections take turns on the broker's thread. Once anybody waited, a request went to the back of that line after *each batch*, behind a thousand connections.
   After half of the relay's timeout of 10 s, the leader refused the batches that it had not reached. That was the 5 s. The producers' next batches then lay behind a gap, which gives `NOT_ENOUGH_REPLICAS`.

0.1.0 had the third fault too, but no request of so many batches.

**Fix.** A request waits in line before it begins, and again only when the user's slice of the thread is used up (`log/src/allowance.rs`).
A load counts as it was sent, with 256 bytes more for each request (`log/src/load.rs`).

At first nobody waited before the slice was used up. One seed of two still failed: each of a hundred flooding connections then took a whole slice.

**That was not all.** The next run began with two leaders and moved to five, on a computer with slow disks, and had a p99 of 14 s.
A relay had one request of 8,192 batches under way for each leader, and filled it with the lowest partitions first. Now it sends as many requests as it takes to give each partition at least half of one.

**Tests.** The first three of `log/tests/simulated/small_requests.rs`. The first two were seen to fail.

## On a quiet computer

Three runs in turn with 0.1.0, at `13490fe5`, refused nothing. They took 1.66, 1.48 and 1.42 cores, against 4.65, 4.93 and 4.85. The p99 was 514, 600 and 431 ms, against 1,077, 670 and 584.
