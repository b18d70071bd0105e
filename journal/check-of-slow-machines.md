# An independent check of slow machines

Somebody who had not written the judge of health, the hedges or the pacing of repairs listed what the brief,
[guarantees.md](../docs/guarantees.md) and [slow-machines.md](../docs/slow-machines.md) promise, and struck clusters of three to seven machines
on one busy computer, at commit c5c71db. Faults were signals, deleted folders and `WEIR_FAULTS`. Checkpoints were 1 s apart, except in one run.

Beside the load, librdkafka sent 80 marked records a second, a reader polled every ledger node, and `kcat` read the log back. Then came
`weir verify`. Two runs had the outside auditor as their clients. Unless a number of runs is given, each figure is from one.

## What did not hold

**Two suspects that are already mended shield a third machine that is slow.** Of five machines, one is capped at 1 Mbit/s until it has its verdict, about
4 s, and is mended. Then a second. Then a leading broker's, for 88 s. Never is more than one ill.

The third gets no verdict, because the two on trial fill the quota of two in five. And those never pass their trials, most likely because their pings to
the third are late and count against them. So nothing moves until the third is mended.

| runs | worst lag | longest commit gap |
| --- | --- | --- |
| as above, four runs | 89 to 90 s | 78 to 89 s |
| the same under the auditor, at half the load | 63 s | 50 s |
| the first two slow together, and then a broker's; or the voters' leader's | 93 s; 97 s | 93 s; 20 s |

That breaks promise 8, and "it returns by itself once it keeps up". Meanwhile `weir status` often blamed a mended machine, or said that the voters had no quorum.
Every bill was right. This check changed no code.

Lesser things:

- A mended suspect took 53 s to return, and not 10, while another machine stopped for 250 ms in every 2.5 s, which got that one no verdict.
- A machine that had stopped for 900 ms in every 3.9 s, without a verdict, was convicted 5 s after that ended, along with one that had just turned slow.
- A machine 43 ms from the others was a suspect within 4 s, with 10 s checkpoints and output on time. The limit of 30 ms allows that, but the advice on distant zones names only 100 ms.
- With two suspects, the sentence of `weir status` names the ailment of only one.
- The sentence says "on m4, store is not in touch with the voters" of a machine that is cut from their leader alone.

## What held

| promise | faults | result |
| --- | --- | --- |
| Acknowledged records stay, once. Output is exact. Epochs are whole, in order and final | all on this page | no counter-example |
| A hedged write has three copies | nine times: two slow disks, and just after a hedge won, four or all of seven machines killed and two other disks wiped | nothing lost |
| The same promises, by the auditor | kills and wipes during hedges, a trial and a return | all 21 checks pass, lag 7.3 s |
| A slow machine is found in seconds | stopped for 200 ms and run for 4 ms, at 400,000 readings a second: a broker's, and the voters' leader's | lag 4.8 to 5.6 s, one recovery, and one change to return |
| | ten more on leading machines: caps, loss, delay, disks, other duty cycles, flapping | lag at most 5.5 s, at most one recovery |
| Status and the console name the machine and the ailment | the same | right wherever the verdict was for slowness |
| If all are slow, nobody is dropped | all at 10 Mbit/s, 3% loss, disks of 1 MiB/s or 150 ms, or stopped in turn | no suspect, no recovery |
| Nor by overload or a backlog | the cluster on two cores with 24 busy loops; on one core, flat out; behind paused workers | no suspect |
| A suspect is used if nothing else will do, and can be drained | the only broker of three machines; a drain at 2 Mbit/s | commits went on |
| One slow process loses nothing | a voter, a broker, a store, a worker | lag at most 7.1 s |

## What was not shown

- Full size, separate machines, zones of several machines, the verdict `workers`, power cuts, and how fast repairs go. `weir chaos` itself was not run.
- The console was read as `/status.json`, and not in a browser.
- The run on two cores was ended for want of disk, before its bills were checked. The first at 400,000 a second lost its load for the same reason, 13 s into
  the leader's fault, and `kcat` ran out of time on its log. The leader's fault was run again in full.
- In one more run of the shielded machine, librdkafka reported a success without an offset, as it may after a retry. The checker crashed on that, and the record was lost.
  In four more runs, with a checker that looks for such records by value, it did not happen again.

## What was done about it

Where two in five machines are suspects already, one more may now join them. The mended ones then pass their trials against sound machines alone. The same three faults in turn cost
6.6, 3.0 and 3.2 s of lag, in one run, and every bill was right. The advice on distant zones names the 30 ms too. The other lesser things are left.
