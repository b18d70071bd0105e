# Real faults: `weir chaos`, and what it found

## The problem

The simulator leaves out the SQL server, the supervisor, real sockets and real disks, and it sees only the faults and
the checks that its authors thought of. We wanted a second opinion from real processes, which a user can also run.

## Choices

| question | chosen | instead of, and why |
| --- | --- | --- |
| How to cut links | Each process obeys a small file, if `WEIR_FAULTS` names one. The end that opened a connection holds up both directions, in queues that stand for the kernel's. | Packet filters need root. Relays would need each pair of machines to know a different address for the same process, and the catalog hands out one. Neither was tried. |
| Crash points | The first process to reach the point freezes itself. Then it is killed, alone or with its machine or with everything, or is woken after its replacement. | `WEIR_CRASH_AT` is fixed at the start, fires on every visit, and can only kill. |
| What counts as progress | Every record, in every partition, from its sending until a reader sees an epoch that covers it. | The gap between epochs, which an empty epoch closes. |
| Where the verdict comes from | The history alone. Only the comparison of rows with the oracle is made beforehand, and its outcome recorded. | Checks during the run, which cannot be shown to work by doctoring a file. |

The judge can fail: `crates/cli/tests/chaos.rs` doctors an honest history in 13 ways, and each is caught under the right
promise. It has not been run against a planted bug in real processes.

## What it found

No run lost a record, or showed a wrong, partial, reordered or rolled-back epoch, and no process panicked. But **5 of the
first 12 runs stalled for over 75 s**, and stopped before their final checks. In each, one machine was neither well nor
gone. Thousands of simulated seeds had passed, because their last phase took a zone away cleanly, and was content with
one new record billed in any partition.

We reproduced the stalls in the simulator (`crates/simulation/tests/half_connected.rs`, whose three cuts all failed before
the fixes), and that test then found more.

| found by | what happened | fix |
| --- | --- | --- |
| seeds 13 and 16 | The voters' leader had links of 400 ms each way. It still heard its followers, so it stayed. In seed 13 the other four ledger nodes failed every statement, and four of five partitions took no records. | A leader whose rounds have been slow for 3 s makes way (`consensus/src/replica/pace.rs`). Its tolerance doubles each time, in case all are slow. |
| seeds 1 and 11 | A machine had lost all others but the one with the voters' leader. Its sessions stayed up, so it kept its partitions, and in seed 11 took over the job. | A process that finds most voters far away, while their leader is not, stands aside (`meta/src/reach.rs`). It asks only when it has a reason. |
| seed 22 | One machine could not hear two others, and no generation failed. From the code: a worker waits for ever on a broker that only it cannot reach. | The consumer reads through another broker meanwhile, and so does a question about offsets. |
| seed 14 (53.8 s, a pass) | Workers that could not reach each other were left out one at a time, by guessing, with a longer timeout for each guess. | The machines at both ends are left out together, for 40 s. |
| seed 21 (49.6 s, a pass) | One disk took 500 ms a write. Acknowledgements fell up to 54 s behind. | Writers leave a store that keeps lagging behind the other copies. A leader whose disk lags behind its followers' makes way. |
| the simulated test | Workers on a slow machine held up every checkpoint. | They stand aside too, and hang up on the coordinator. |
| the simulated test | One worker's failure closes its connections, so all fail, and the coordinator blamed whoever it heard of first. | A worker that only saw a connection close waits 100 ms before it says so. |

## Wrong guesses

- Our first wait for recovery asked only that the ledger cover the log. A log that takes nothing is always covered. It now
  also waits for the producers.
- The probe of the voters first shared the session's connections. On a slow link an impatient request kept closing them,
  so the probe never finished. Lengthening its time limit, which we tried first, changed nothing.
- We first timed a leader's own writes. A disk whose delay varies has quick writes too, which reset the count. Comparing
  it with the followers also spares a cluster whose disks are all slow.
- At first a far process stood aside even if nobody could take over, so a role that lay far from the voters on purpose
  would never have run. An older test of the stores caught it. It now needs a stand-in on a machine with a voter.
- Each threshold has a grey zone just under it. A lag of 400 ms for stores, and 500 ms to the voters for brokers, each left
  a seed in which the log was too slow for its producers. They are now 150 and 250 ms. The zone is smaller, not gone.

## The campaigns

Five machines, 20,000 meters (2,000 readings a second), a checkpoint every second, two producers, a consumer, and a reader
on each ledger node. Up to 18 clusters ran at once on a 32-core machine that builds kept at a load of 60 to 220. Four
clusters took about 1.7 cores in all (one sample of 5 s).

Each run is `weir chaos --seed S --faults N`, and finishes its last round, so it may have a few more than N.

| build | seed, and N | faults that passed | longest wait of a record |
| --- | --- | --- | --- |
| before the fixes | 1 to 4, 60 each; 11 to 16, 90 each; 21 and 22 as below | 487, in the 7 runs that did not stall | 53.8 s |
| with the fixes of the table above | 1, 60; 11, 13, 14 and 16, 90 each; 31, 45 | 470 | 15.0 s |
| | 21, 30, `--workers 12 --only partial-cut,slow-link,slow-disk,full-disk,one-way` | 30 | 6.6 s |
| | 22, 40, `--workers 10 --only partial-cut` | 43 | 15.9 s |
| | 32, 45, `--workers 10 --only crash-point,zombie,kill-all,old-disk,empty-disk` | 46 | 4.2 s |
| with the brokers' 250 ms | 41 to 48, 40 each; 51 to 55, 35 each | 501 | 8.7 s |
| | 49, 30, `--workers 10 --only partial-cut,slow-link,slow-disk` | 32 | 40.7 s |

After the fixes, **all 23 runs passed: 1,122 faults, 533 of them on the later build**, and every seed that had stalled is among
them. Those builds had one broker leading all partitions under light load, and the first build had five. The 40.7 s was a
machine with both a slow disk and a partial cut. We have not found out where that time went. The rule about stand-ins
came after these runs.

### On separate, idle machines

Twelve runs of `73f9841` (`--faults 45`, seeds 7011 to 7013, 7311 to 7313, 7321 to 7323 and 7331 to 7333), three to an
8-core machine. **Eleven passed, and in seed 7311 records waited 66 s.** Nothing was wrong or lost.

A machine that was cut from two others won the voters' election. Those two had then lost the catalog, but their workers
still answered the coordinator, which kept them. They could finish no checkpoint until their sessions ended, a minute
later. The simulated script for partial cuts had this very case, and passed: it began to demand commits only 10 s after
the cut, and so allowed 70 s. A script that demands them at once failed, at its seed 14. The coordinator now leaves out
workers whose sessions are down (`1441d34`), and the older scripts demand commits at once too.

On `1441d34` the same twelve seeds, and four of `--faults 20 --workers 10 --only partial-cut,one-way,kill-process,slow-link`
(7014, 7314, 7324 and 7334), **all passed: 633 faults**, with a longest wait of 16.2 s. A seed does not fix who leads, so
seed 7311's passing does not show the cure. The script does, and so does a run of the
[independent check](independent-check.md).

Zero failures in 500 bounds the rate near 3 in 500 for this mix of faults, if they were independent, and no better.

## Left open

- While a partial cut lasts, the workers that were left out are tried again, and each time commits stop for some 12 s.
  That was every 40 s, six stalls in five simulated minutes. The wait now doubles up to 320 s, which makes at most
  four. The price is that the job may run short of two machines for that long after the cut has healed.
  That is now only the last resort: [pings](../docs/slow-machines.md) find a cut, and try it again without stopping the job.
- Standing aside rests on timing, so an overloaded machine might do it needlessly. That would cost a recovery and no
  data. It counts ticks and not seconds to make this rare, and we have not measured how rare at full load.
- Clock jumps are of at most an hour, and no run is long enough for retention to delete anything.
