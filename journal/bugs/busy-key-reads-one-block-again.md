# A busy key read the same block for each of its records

**Symptom.** `seeds_with_a_bucket_pass` failed at seed 178, after a change that only made some messages longer. The job had a budget of 4 KiB and a backlog of 100 s, and one checkpoint took 48.7 s. Nothing was lost.

**Cause.** A key's records wait for the archive one after another, and a fetch kept only its answers. When the cache had no room for blocks, the next record missed again, though its slot lay in the block that had just been read.
That made 1,680 waits, each for a round trip to the bucket. A real worker gets there when its indexes fill its cache.

**Wrong guess.** We first took it for too little room for waiting records. But the trace had exactly one wait in each round trip, where 48 records were allowed to wait.

**Fix.** A fetch of up to 16 slots keeps its blocks until its keys have gone on, unless a block is large (`state/src/archive/fetch.rs`).
A least size for the cache would also have done, but then the simulator's small states would never be evicted.

**Test.** The seed passes unchanged, with 86 waits. Its storm now takes another course, so that alone proves little. Over the seeds 0 to 79 of that story, the waits fell from 1,274 to 819, and those of the worst seed from 240 to 111.
`a_small_fetch_serves_the_neighbouring_slots_though_the_cache_is_full` was written after the fix.
