# Voters that were suspects elected nobody beside a far one that was not

**How it showed.** In seed 41001353 of the plain story, the voters had no leader for over a minute (P36). Four machines were suspects that had just been mended, and the links of the fifth then took a second each way.

**Cause.** A suspect's voter is reluctant: it campaigns only after 4 s. But each vote for another began that wait anew. The far voter asked for votes every 3 s, and gave up each time before they arrived.

**Fix.** The 4 s count from the last leader, or from the voter's own last campaign (`consensus/src/replica/tick.rs`).

**Test.** `a_reluctant_voter_campaigns_though_it_keeps_voting_for_one_that_never_wins` in `consensus/src/replica/tests.rs`, seen to fail first.

**Cost.** None.
