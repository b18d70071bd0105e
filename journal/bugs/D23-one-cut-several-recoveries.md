# D23: machines that lose a zone together cost a recovery each

**How it showed.** Seed 5 of `crates/simulation/tests/lost_zone.rs` failed once other fixes had changed its timing. Of three machines that were cut off at once, two were convicted after 2 s and the third
1.5 s later, so the job began two generations where the test demanded one. The gap between commits was 4.1 s. No promise was broken.

**Cause.** A calm prober pings one machine in a round, and becomes alert only when a ping of its own is late. So it comes upon a lost zone after up to five rounds of 250 ms, while the coordinator waits only 300 ms for further verdicts.

**Fix.** Once any ping has had no answer for a whole round, the judge orders all probers to be alert (`health/judge/evidence.rs`). And it holds a verdict back, for 0.9 s at most,
while pings are late that its culprits do not explain (`health/judge/verdicts.rs`).

**Test.** In `lost_zone.rs`, the old test is as it was at `cd1716a`, and demands one generation for any number of victims. `machines_that_lose_a_zone_together_cost_one_generation` adds twelve seeds with three, and was seen to fail first.

**Cost.** The voters' protocol is `WME7`. While some ping hangs, each prober pings eight machines in a round. Where other links are late too, a verdict comes up to 0.9 s later.

**Attack.** Only read. The hold is counted from the first proof and is not renewed while that stands, so other late links cannot put a verdict off for longer.
