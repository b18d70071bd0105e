# A leader with very slow links never convicted itself

**How it showed.** `a_machine_has_slow_links` in `simulation/tests/half_connected.rs` failed for seeds 9 and 23, of 200 that were tried, once other fixes had changed the draws.
The voters' leader had slow links, just kept its quorum, and the log took nothing for over a minute.

**Cause.** The judge had found the leader to be the culprit. But it excuses a machine as busy until sound ones have shown what they can carry, and it asks them in its
answers to their reports. No such trial was ever reported, probably because those answers came too late for the probers.

**Fix.** The leader's own machine loses that excuse once witnesses have been wanted for 15 s with no result (`is_busy` in `health/src/judge/evidence.rs`). It then makes way.

**Test.** Those two seeds, seen to fail first.

**Cost.** Such a leader still holds the cluster up for about 20 s.
