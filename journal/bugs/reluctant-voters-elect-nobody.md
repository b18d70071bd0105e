# Voters that were suspects elected nobody beside a far one that was not

**How it showed.** In seed 41001353 of the plain story, the voters had no leader for over a minute (P36). Four machines were suspects that had just been mended, and the links of the fifth then took a second each way.

**Cause.** A suspect's voter is reluctant: it campaigns only after 4 s. But each vote for another began that wait anew. The far voter asked for votes every 3 s, and gave up each time before they arrived.

**Fix.** The 4 s count from the last leader, or from the voter's own last campaign (`consensus/src/replica/tick.rs`).

**Test.** `a_reluctant_voter_campaigns_though_it_keeps_voting_for_one_that_never_wins` in `consensus/src/replica/tests.rs`, seen to fail first.

**Cost.** None.

**Attack.** On real processes, with three suspects, one voter paused and the fifth a second away, the old build committed nothing for 30 s, twice. The new one had a leader after 4 and 6 s, and every bill was right.
In 17 kills of the leader, with links of up to 0.3 s each way, a sound voter always won within 3 s. With *all* links at 0.4 s each way, neither build elected anybody in 30 s.
