# D25: on a crowded computer, a slow machine was found only after 27 s

**How it showed.** P53 broke in `promises/check run slow --seed 15` on `d977899`, at a load average of 240 to 310 on 32 cores. The machine that led the job was stopped for 200 ms of every 204.
It became a suspect after 27 s, and a reading waited 31 s, where 22 are allowed. The same seed had held on `114dce1`, at about half that load.

**Cause.** While other machines are short of processor time too, a ping is late only if it outlasts a whole piece of their trial traffic. That can be most of a second: the verdict came for an answer of 893 ms.
The allowance is needed, since such a wait does befall a sound machine now and then.

**Fix.** But it does not befall one every time. Each prober takes a nap of 20 ms in each round, and reports how late it woke. A machine that oversleeps ten of twelve by over 100 ms, and four times as long as is usual,
is short of processor time, whatever the limit for pings (`health/judge/naps.rs`). It does not pass its trial while that lasts. The usual quota applies.

**Test.** `a_machine_that_is_mostly_stopped_is_found_though_all_are_short_of_processor_time` in `crates/simulation/tests/progress.rs` was seen to fail first. The first case was not run again at that load.

**Cost.** The voters' protocol is `WME7`. A prober wakes twice in a round.

**Attack.** The new rule convicted machines that were all stopped alike, against P55. On the simulator, 14 rhythms were tried on all machines, and six gave verdicts, often on one machine after another.
Where the rhythm fits a round, as with 200 ms stopped and 50 running, one prober's nap meets every stop and the others' naps meet none. Where the machines run for just over 20 ms, the busiest is the only one whose nap is too long.
A sound machine's prober now naps on through its round, 50 ms at a time, and half of its worst delay counts if that is more (`meta/prober.rs`). So no stop of over 100 ms is missed, and all that are stopped alike are within the factor of four.
`nobody_is_a_suspect_while_all_are_stopped_in_one_rhythm` in `progress.rs` has four of those rhythms, each of which was seen to give verdicts first. The cost: a prober wakes six times in a round.
On real processes, two of those rhythms gave no verdict in 35 s even before, since signals keep no exact time.
