# One verdict stood for the whole bucket

**Found by** an independent test of the engine and the bucket, at `2c403a07`. The simulator's bucket could be slow, away or unlucky, but never failed only one object or only writes.

**How it showed.**

- While one consumer retried an object that the bucket answered with 503, no other consumer of that broker got any moved log.
- While a bucket refused only writes, queries failed with `57P03`, though every read was answered.
- After a silent bucket had come back, a job that had to read from it committed nothing for over another minute.

**Cause.** `Troubles` was meant for the status: the errors of the requests that are still being tried. But reads and writes steered by it. While any request of the process was failing, one read went on as a trial and all others gave up unasked, and any failing request ended a write. And a request's patience doubled to 80 s and more, with no other sent beside it.

| considered for reads | why not |
| --- | --- |
| Each read gives up only on its own failures | In a silent outage each then holds one of its user's 32 places for 5 s. Two hundred consumers would keep the job from reading the stores, which is what the trial was made for. And with no read that goes on, a bucket that is only slow would never be read |
| One verdict for reads and one for writes | One object would still stand for all |
| **One trial for each object, and an outage only once eight reads have failed with no success between** | |

| considered for patience | why not |
| --- | --- |
| Cap it at 20 s, and keep the oldest attempt | A listing that takes 30 s would then fail every first `check`, for ever |
| **Keep the doubling, and send a second request every 15 s** | |

**Fix.** `store/bucket/trials.rs` has the rules for reads. A failing request gives its place among the 32 away. In an outage eight new reads at a time are let through, and the first success ends it. Only a failing upload, or the listing that must precede it, ends `try_write`. `Bucket::attempt` sends the second requests. A read that the bucket has failed no longer counts as a worker's progress.

**Cost.** In an outage up to 16 reads of a process wait, where one did. A request that takes over 15 s, plus a second for each 2 MiB, shares its link with a second one.

**Tests.** `an_object_that_cannot_be_read_holds_up_no_other`, `reads_go_on_while_writes_are_refused_and_writes_while_reads_fail` and `a_read_ends_soon_after_a_silence_of_any_length` in `simulation/tests/traps/bucket_ailments.rs`. The story `ailing-bucket` draws such faults during a storm.
