# A fetch from a silent bucket got no `KAFKA_STORAGE_ERROR`

**Found by** the promise check, `bucket-outages --seed 10002`: none came in 31 s.

**Cause.** While a bucket fails, one read goes on as a trial, and the others give up with that error. But the trial's own fetch ran into the broker's limit, which was taken for slow stores.
It got `NOT_LEADER_OR_FOLLOWER`, the limit doubled, and the trial was dropped with all knowledge of the failure. So a lone consumer was the trial each time, for 10, 20, 40 s and so on.

**Options.** Only changing the code leaves the doubling. Answering as soon as the bucket counts as failing, after 5 s, would starve consumers of a bucket that is only slow.

**Fix.** A fetch whose time runs out while the bucket fails gets the error. Its read goes on for the trial's two minutes, and other fetches give up at once. The limit doubles only if that read succeeds after all.

**Cost.** The trial keeps one of its user's places for reading. Its tries get up to 80 s, so the end of a silent outage can be noticed that late. After an outage the limit is 20 s, for 80 s.
A fetch that waits in vain for the stores during an outage gets this code too. Clients retry after both.

**Test.** `each_fetch_of_a_lone_consumer_is_told_in_time_that_the_bucket_is_silent`, in the simulator.
