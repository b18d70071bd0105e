# Short waits among prompt ones convicted sound machines (K34)

**Who found it.** The [run on 250 machines](../many-machines.md). Five of its eight recoveries came from verdicts for waits of 34 to 65 ms, and each cost 4.4 to 6.2 s of lag.

**Cause.** While the job is behind, a wait is late from 30 ms. That limit is meant for a standing queue and for a starved process, which delay everything.
But the judge then weighed a wait of 34 ms like one of a second, and one late wait in every fifth slot is proof. So few short waits cannot be why a job is behind.

**Fix.** No limit has changed. A verdict now also needs a sign of harm (`health/judge/harm.rs`): either a wait over 100 ms just now, or waits over 30 ms as the rule.
For that, each such wait scores one, each prompt one takes two away, and ten are proof. Waits for the processor are scored for each process, since one may be starved alone.
One such machine takes the other culprits with it, so a far zone still costs one recovery.

| also considered | why not |
| --- | --- |
| A higher limit | It would miss the queue just under 100 ms for which the limit was lowered |
| Not noting such waits as late | The others' noise shields the unluckiest machine. Without it, a cluster that is noisy all over would get more verdicts |

**Cost.** A machine whose waits are all between 30 and 100 ms needs ten of them for a verdict: 5 s for the timers of one worker, where it was about 2. They count before the job falls behind, too.
A link that has such a queue less than half of the time gets its verdict late, or never.

**Tests.** `a_job_that_is_behind_loses_no_machine_for_short_waits_among_prompt_ones`, in the judge's tests, was an expected failure before the fix. One wait in four takes 34 to 65 ms there.
The test after it shows that steady waits of 45 ms still convict.

**Not known.** The real run did not record what share of the waits was late, and has not been repeated. If nearly all were, those machines would be quarantined as before.
