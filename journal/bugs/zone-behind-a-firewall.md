# A firewall around one zone's stores stopped commits for over a minute

**How it showed.** The check of the promises dropped the traffic to the stores' port between a zone of two machines and the other four zones.
Nothing was committed for 65 to 90 s (P36). The first machine was taken back while the job waited for the second, and the status said "catching up" (P68).

**Causes.** The two machines are found one after the other, and several things made each round long.

1. The second still reached its zone's stores, so its restore read a piece now and then. That counted as progress, though it could never write.
2. The allowance for stores that are slow for all grew with the time until anybody's last step: the culprit's own, or that of one other straggler.
   And a straggler that finished began the wait for the rest anew.
3. A machine that had been behind such a firewall came back disliking every store, with limits of 32 s and so without hedges.
   At the next fault its workers were such stragglers, or were left out in place of the culprit.
4. A term of 20 s is shorter than the second round.

**Fix.**

1. A restore that takes over 4 s also makes a small write. It takes no step and does not end until that has succeeded.
2. Only time in which the workers of most machines waited for storage adds to the allowance, and only then does one that finishes excuse the rest.
3. A process forgets what the stores have done to it when its own machine is cleared.
4. While the coordinator waits for a machine that it would blame, it renews the terms of those that were left out since the last commit.

The status names a checkpoint that has waited for a write for longer than the promise, and not a recovery before it.

**Tests.** `a_firewall_around_the_stores_of_one_zone_and_then_another_stops_commits_for_under_a_minute` in `simulation/tests/progress.rs`.
Before the fix its seeds 3 and 5 waited 72 and 65 s, and most took the first machine back. Now the longest wait that was seen is 44 s.
`a_job_whose_checkpoint_is_stuck_is_not_said_to_be_catching_up` in `cluster/src/overview/diagnosis/tests.rs`.

**Cost.** One write of 2 KiB for each worker whose restore takes over 4 s. A sound machine that waits for two silent stores is more easily left out along with the culprit.
No format or protocol has changed.

**Attack.** On real processes of `52f8450`, the three runs that had waited 65 to 92 s waited 44 to 49 s. Six more strikes did not break the fix: the coordinator's own zone, with its machine last (39 s),
a zone of three machines (39 s), and checkpoints of 10 s (48 s), each twice, with 6 to 12 s between the machines. In `zone-stores` and in those six, no machine was taken back while the job waited for the next.
The margin is 11 s, since the second round still takes a doubled limit. A firewall around a zone's brokers cost 22 s in one run and 40 s in another, where its two machines were left out and taken back in turn:
the other partitions commit meanwhile, so no term is renewed. That run also showed [a wrong lag after a change of coordinator](../promises-after-third-fixes.md#after-the-next-batch-of-fixes).
Not tried: a firewall around the stores that lets some packets through or stands for minutes, and a large state.
