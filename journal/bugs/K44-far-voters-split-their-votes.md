# Far voters split their votes, term after term

**Found by** seed 8 of `a_leader_is_elected_though_a_round_trip_takes_a_second` at `20af3649`, which had no leader for 40 s. On today's schedule, seeds 12 to 131 all pass, so that seed itself was not replayed.

**Cause.** Campaigns begin within 0.4 s of each other, and a message took 0.6 s. So all voters asked whether they would win before any heard of another, all were told yes, and each voted for itself.
Only chance ended that, and each failed term makes the next one longer.

**Fix.** A voter that is asking, and hears a rival ask too, stops for 2 s if the rival has a newer log, or the same log and a lower slot (`meet_rival` in `consensus/replica/tick.rs`).
It does so only once in a term, since the rival may hear no answers.

Seconds until a leader has committed, in 500 elections for each row, on the replicas alone:

| voters of five | round trip, s | before: median, worst | after |
| --- | --- | --- | --- |
| 4 | 0.8 | 12.9, 39.8 | 10.0, 10.4 |
| 3 | 0.8 | 11.6, 37.8 | 9.9, 10.4 |
| 4 | 1.2 | 11.9, 60.5 | 7.7, 11.8 |
| 3 | 1.2 | 15.5, 44.2 | 7.6, 9.4 |

**Cost.** A rival that cannot win delays a voter whose own question is unanswered by 2 s, once. No message has changed.

**Tests.** `far_voters_do_not_split_their_votes_again_and_again` runs those elections, and allows 15 s. `a_rival_that_hears_no_answers_is_deferred_to_only_once`.

**Unchanged.** From 1.5 s a round trip, no connection is made in its 3 s. The manual's limit of 1.2 s stays.
