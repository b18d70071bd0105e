# A broker that limped on a sound machine kept its partitions

**How it showed.** In `promises/check run slow-processes --seed 18`, a broker that was stopped for 300 ms and run for 1 held output up for 41 s, until the fault was lifted. Nothing bounded that wait.

**Cause.** Such a process gives its beats, its machine answers pings, and its partitions move on a little. So it was neither dead, nor slow, nor stuck. The same held for a coordinator and for the voters' leader.

**Fix.** The judge already finds a machine whose prober wakes late from five naps in six ([D25](D25-late-verdict-on-a-crowded-computer.md)). Brokers, stores, coordinators and the voters' leader now take such naps too,
and the judge goes by the process that fares worst (`health/judge/naps.rs`). The verdict, its quota and its trial are the usual ones, and the trial begins anew for as long as a process oversleeps.
A nap in which the thread got an eighth of a processor does not count (`Host::nap`), so nobody is convicted for being busy.
No commit waits for a ledger node or for a voter that follows, so those are not judged. [Workers](limping-worker.md) came later.

**Test.** `a_limping_…` in `crates/simulation/tests/progress.rs`, one for each of the five roles. Those of the broker, the coordinator and the voter were seen to fail first, for want of a verdict.
Those of the store and the ledger node passed before too. Simulated work takes no time, so the simulator shows who is done without, and not the backlog. Nor does it test the excuse of being busy.
In one more run of the first case every promise held. The broker and the coordinator got their verdicts only after 23 and 22 s, probably because each of their reports takes several stops, and the longest wait was 22 s.

**Cost.** One limping process costs its whole machine, and a recovery. Each such process wakes about seven more times a second, and a coordinator now beats even while it has other requests.

**Left.** A process whose stops are shorter than 100 ms, or than about 250 ms if it runs for over 20 ms between them, may get no verdict. It then has a share of a processor, but may still be too slow for its load.
Clients that are connected to a limping ledger node wait for it.

**Attack.** On real processes, all brokers, all stores and all coordinators were stopped in one rhythm, for 35 s each. Nobody became a suspect.
A broker that was stopped for 900 ms and run for 25 was left out, but was taken back twice while it still limped. The longest wait was 27 s.
That is the gap named above, and for [workers](limping-worker.md) it breaks P36. The voters' leader and the excuse of being busy were only read.
