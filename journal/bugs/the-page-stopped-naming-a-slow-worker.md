# The page stopped naming a slow worker once its machine was a suspect

**Found by** the console's own test, which failed in two of four runs under load, and then in CI though it ran alone.

**How it showed.** The test freezes one worker for 800 ms of every 900, and waits for "worker 0 of m3 is slow". The page said "m3 is short of processor time: an answer took 748 ms, where 1 ms is usual, and the job runs on 2 of its 3 workers" for as long as the test waited.

**Cause.** Two things watch a slow worker. The page compares the workers' answer times, which the coordinator reports. The judge of health hears each process's stalls, and quarantines the machine after about two seconds. A verdict comes first on the page, and it named only the machine. Soon after it the job leaves that worker, whose figures go with it.
So the worker was named only if the page happened to look between the first slow answer and the verdict. The test was right: the manual promises that a slow worker is named, and an operator who looked later was sent to a machine whose processors were idle.

| considered | why not |
| --- | --- |
| Run the test alone | That was the first attempt. It made the race rarer, and it still cost a release |
| Let the test accept either sentence | That drops the promise |
| Name the workers of any machine that is short of processor time | It is a guess, and wrong when the starved process is a broker |
| Put the page's own check before the verdict | The figures are gone once the job has moved |
| **Keep in the verdict which worker it was** | |

**Fix.** The judge already scored each process's waits apart. It now sums them too, and if one worker has waited several times as long as any other process of its machine, the verdict carries that worker's number. The page names the worker before the verdict, after it, and after the move.

**Cost.** One field of a verdict, from cluster version 4.

**Tests.** `the_verdict_names_a_worker_that_is_starved_alone` in the judge's tests, and `a_slow_worker_is_still_named_once_its_machine_is_a_suspect` in the diagnosis's. The browser's test is unchanged.
