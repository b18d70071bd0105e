# D7: A mended suspect did not return

**How it showed.** With a little noise on all links, or on busy cores, a suspect never passed its trial. A machine on a narrow link was lost to one pause. In one seed a convicted leader went on leading.

**Cause.** A trial was stricter than a verdict: one late ping undid eight good slots, with no allowance for what befell all machines, and two slow pieces in a row did too. A voter that was elected as a suspect
was spared even after it had been cleared.

**Fix.** Trials and verdicts share one account of lateness (`Debt` and `Count` in `health/lateness.rs`), so a trial starts anew only for pings that would convict a sound machine at that time, or if most pieces are slow.
A trial that shows a cut is as short as one after the verdict `cut`. After mere silence, prompt pings are enough in the end. A voter forgets that it was elected as a suspect once it is cleared. The trials of up to 256 s that a new leader began anew went with the verdict `workers`: the term of a machine that is left out is in the catalog.

**Test.** `crates/health/src/judge/tests.rs`: `a_suspect_returns_if_it_is_late_no_more_often_than_the_sound`, `a_narrow_machine_that_was_only_silent_returns`. `crates/simulation/tests/progress.rs`: `a_mended_suspect_returns_though_all_links_lose_some_packets`,
and for the seed `a_leader_that_was_elected_as_a_suspect_makes_way_at_its_next_verdict`. In a temporary build, the first of these two failed with the old judge, and the second with the old voter. The judge's own tests were not run so. On real processes both machines now return, the mended one after 21 s. The seed itself means something else by now.

**Cost.** A machine that is so narrow that load makes it silent is tried again after 16 s, 40 s, and then every 240 s.

**The second fix.** On busy cores a trial of 40 s still took 80 to 87 s, and `weir chaos --faults 60` failed on seeds 7200001 and 7100003. A trial logs nothing, so the causes were found by reading, and on the judge alone.
A quick piece paid for only two slots, so credit grew more slowly than the clock. And a piece that meets one stall counts as 16 times as long, so five such pieces began a trial anew whenever the three sound machines that were asked had been lucky.

- The time between two quick pieces now counts, up to 6 s, also where the leader ticks late.
- A piece that is within four times the longest of the sound machines' counts neither way. So it earns a narrow machine nothing.
- It takes eight slow pieces to fail, and a quick one makes up for two.
- A suspect's late pings stand out only by the limit that the sound machines' are counted by. The lower limit of its verdict counts only for slots in which all pings were over it.

`a_mended_suspect_is_back_within_a_minute_though_many_pieces_are_slow_for_all` in the judge's tests was seen to fail first: no return in 100 s.
`a_suspect_does_not_return_for_some_quick_pieces_or_for_an_unlucky_witness` guards the other side. The last point has no test of its own.
Both seeds now pass, in one run each, side by side on two cores of a busy computer. Somebody else then [ran them again](../known-bugs-run-again.md#after-d7s-second-fix), with 7100005 and five more, and all passed.
The cost: a machine passes if over a third of its pieces are quick, where it took half.

**Left.** A new leader of the voters begins all trials anew. A machine with a verdict of slowness must still carry pieces within four times what sound machines need.

**Attack.** `weir-simulation run --story changes` passes on seed 7009891. The trials were only read.

**The second attack.** The second fix was read. On real processes and a very busy computer, mended machines were back within about 20 s in two runs, and after 31 s in two with 70 workers.
One whose workers were stopped for 300 ms at a time stayed out for all three minutes of that. Narrow links and slow disks were not tried.
