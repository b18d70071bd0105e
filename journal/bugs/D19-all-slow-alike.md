# D19: Machines that were all slow alike were convicted

**How it showed.** With one quota of processor time on all machines, the voters' leader was convicted of a slow network or a slow disk, and then its successor.

**Cause.** The leader has the most work, so it is the first to run out. And it times its own writes in its own ticks.

**Fix.** While other machines are short of processor time too, the leader's limit for pings is doubled, and eight usual stalls are taken off its own writes.

**Test.** `nobody_is_dropped_if_all_are_slow_or_behind` in `crates/simulation/tests/limping.rs` failed of it once other changes had reshuffled its seed. It passes now.

**Cost.** On a busy computer, a slow leader must be slower to be found.

**Left.** These are allowances, and no proof. The case of 45 machines with capped links was not run again.

**Attack.** On the simulator, all five machines were made slow alike. Nobody was left out for a tenth of a core, 5% of packets lost, 75 ms of delay at each end, or disks with 10 operations or 20 KB a second.
With 100 ms at each end, partitions went unread for minutes, and the rules of [D2](D2-machine-reaches-no-broker.md) left out sound machines for it.
Sound machines were also left out with 200 ms, and with 20% of packets lost. Those two were not run again.

**The second fix.** The partitions were unread because of two time limits. Each of a client's questions began with 1 s, which grew by an eighth at a time, and took half a minute to be enough.
It now begins with twice what the last answer took, and grows by half when it runs out (`kafka/client.rs`). And a broker hung up on a client after 2 s with the catalog, though the voters were answering.
While they are, it now waits for up to 8 s (`log/broker.rs`). `nobody_is_left_out_while_all_links_are_very_slow` failed without either, and then also demanded that the job catches up. The first reproduction finds no conviction.

**The second attack.** With 20% of packets lost on all machines, nobody was left out in 6 seeds. With 200 ms at each end, sound machines were in 3 seeds of 6.
In the one that was looked into, a checkpoint took 9 s, and a partition went unread for the 40 s that D2's rule then allows.

**The third fix.** Two more fixed limits were the cause.

- Each request to the voters began with at most 1 s, where a query took 1.6 s. One that runs out of time closes the connection, and so ends all others on it. So a broker's calls took 5 to 10 s, and many were made twice.
  A request now gets six times what the quicker of the last two answers took, up to 10 s (`meta/voters.rs`).
- A question to a broker had 5 s at most for connecting, checking the cluster's id, and asking. That is nine round trips, so no worker ever learnt who led its partitions.
  Each of the three steps now has that limit (`kafka/client.rs`), and a reader's connection gets at least as long as the last question took.

`nobody_is_left_out_while_a_round_trip_takes_most_of_a_second` in `progress.rs` was seen to fail first, and with the second change alone. The cost: after slow answers, a dead connection to a leader that stays the leader is given up later.

Seed 5 of `nobody_is_left_out_while_all_links_are_very_slow` failed once all fixes were merged, and the test was wrong. An acknowledgement took about 2 s on those links, and the log answered every request.
But the drawn producers had their five requests under way all the time, and so could not send what they made. Of a producer with batches of 200 bytes, the test now demands only that each partition takes its next record.
All else must be logged and billed in the same minute as before. Its seeds and its faults are the same.

**The third attack.** The longer limit was only read, together with the wait for witnesses. That wait counts as part of an answer's time, so slow witnesses raise the limit to its 10 s, and to 20 s for each question about them.
One quick answer lowers it again, and the search for another leader does not wait for it.

**The fourth attack.** After [A9](A9-three-old-disks.md#slow-stores), these tests passed only because Weir's own producer gave a slow broker up to four timeouts. Java's and librdkafka's give it one.
So the documents now tell them to allow ten round trips between the machines, and `producers_with_a_fixed_timeout_of_ten_round_trips_keep_up_while_all_links_are_very_slow` checks that advice.
Its seed 6 failed, as did that of the older test. That was [a bug in the broker](busy-producer-waits-for-two-flushes.md). With it mended they pass, also with the 3 s that they first had.

**The fourth fix.** Later changes shifted the seeds of `nobody_is_dropped_if_all_are_slow_or_behind`, and its case with one quota for all failed. That case failed in 2 of 48 seeds.
The leader's limit was doubled only if a witness had stalled for 50 ms during its one piece of trial traffic, and in those seeds none had, though their pieces took 0.4 s or more.
Now it is also doubled while a piece usually takes over 0.2 s. The case then passed in all of 96 seeds.
Its cost, as a tester saw: with all links capped at 5 MB/s, a leader that is 75 ms away is now kept, and commits were up to 2.8 s apart. One that is 150 ms away is replaced as before.
