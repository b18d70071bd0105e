# A shorter recovery

With 1 s checkpoints on 45 machines, a machine that was cut off cost 7.4 s of lag, and a zone 8.5 s. The aim was 5 s and 6 s, with no
standby replicas. Little of that time was work: restoring took about a third of a second. The rest was timers, one after another.

## Where the seconds went

"Before" is from [15 real machines with 40 workers](measuring-slow-machines.md), and "after" from 10 with 27, one try each. The second run had
all but the changes under [A crowd](#a-crowd).

| | before, s | after, s | what changed |
| --- | --- | --- | --- |
| input that the last commit had not covered | 0.2 to 0.7 | up to 1.2 | nothing. It depends on where in the interval the fault falls |
| until the machine is given up | 1.8 to 2.1 | 1.1 | its prober reports four times a second, so one second of silence is enough. The coordinator follows that verdict |
| until a generation starts | 0.5 to 0.6 | 0.3 | no worker is asked whether it is still there. The coordinator only waits for more verdicts |
| until its first commit | 0.6 to 3.9 | 0.6 to 0.7 | stores' clients follow the verdict, and Kafka clients look for a new leader once an answer is 250 ms late |
| worst lag: a plain machine; the coordinator's, with a leading broker; a zone | 3.7; 5.8; 6.3 | 2.3; 2.5; 3.4 | |

Each role used to find the same dead machine for itself, with a timer of its own, and only when it first needed that machine. So the timers added up.

**The alignment of 1.1 s.** We suspected TCP, which repeats a lost SYN after a second. But ports already queue 4,096 calls, and workers connect
to each other before they report that they run, so before any barrier. What an alignment does wait for is cold state, which is all
unread after a restart, and the store's old client gave a silent connection four ticks of 250 ms. A connection that a healed cut has left hanging
would explain the one case with no machine missing. Now a read is also sent to another copy after 50 ms. **That cause is inferred, not shown:** we could
not make the old build do it on one computer, where its slowest alignment around a frozen machine was 0.07 s. With the new one, a whole first checkpoint
after the loss of a zone took 0.28 s on real machines.

## A crowd

Above 64, workers beat only every 5 s and wait longer before they look for a new leader of the voters. So small clusters hid two more waits. This is
the simulator with 45 machines and 120 workers, when one machine that leads the voters, the job and partitions falls silent:

| | before, s | after, s |
| --- | --- | --- |
| until the voters have a leader | 0.9 | 0.9 |
| until its verdict, and a new coordinator | 0.6 | 0.6 |
| until a generation starts | 0.6 | 0.3 |
| until its first commit | 0.9 | 0.5 |

- **Workers learned of the election only when they restored.** Their first question went to the dead leader, and waited 0.8 s. The coordinator now
  tells them who leads, whenever that has changed. Quicker beats would have cost messages all the time, and a search by all workers at each restart
  is the storm that their patience is there to prevent.
- **A new coordinator took 0.3 s to call its workers, and then waited 0.3 s for more.** If verdicts explain all who are missing, it now waits from the last verdict.

| worst lag, s | a plain machine | the coordinator's | the voters' leader's | its zone |
| --- | --- | --- | --- | --- |
| before | 1.5 | 2.0 | 3.1 | 3.1 |
| after, the worse of two seeds | 1.5 | 1.8 | 2.3 | 2.1 |

    weir-simulation sweep --machines 45 --interval 1 --symptom silence --flapping 0

Each cost one recovery, and its return one more, with 1.3 to 1.6 s of lag where 1.1 s is usual. These count only records sent after the fault began, so add up to
a second. The simulator's state is small, so add a restore too.

## Later in a run

The figures above are from young clusters. After 20 minutes of repairs and balancing, a silent machine cost up to 9.7 s on real machines, in stalls of exactly 3 s,
which is how long a connection may take. A reader remembered copies that had since moved, and the only one left was on the dead store. It now asks the catalog
before it tries an unfit store. The simulator shows that case, but no real run has confirmed the cure.

## Returning

A return is a planned change just after a commit, so nothing is read twice. On real machines the lag then stayed under 1.6 s. But one zone's return cost two
changes, because one of its machines had relapsed and its trial was 15 s longer. While others are on trial, the coordinator now waits 20 s for them, not 4.

## What we left

- **The election and the second of silence.** Shorter ones would let a lost packet or two cost a recovery.
- **The 0.3 s for more verdicts.** A zone's machines fall silent up to one report apart. Without it, a zone would cost several generations.
- **Caches of cold state,** which a worker drops at each restart. Its keys change with the number of workers anyway.

## What quicker recovery broke

- **An upgrade cost a second generation** in one seed, since a machine that restarted its worker late missed the shorter wait. After a planned
  handover the coordinator now waits as long as at the first start, unless all workers are there.
- **A test went blind.** It held a pre-commit back for 2 to 15 s, to show that the ledger's fence refuses it. By then the next generation had committed
  that epoch, which is another reason to refuse, so removing the fence went unnoticed. It now also lets one arrive right after the recovery's aborts.
- **A mended machine could stay out for 256 s,** after three short and unrelated faults. `weir chaos` found that. Only a fault that trial traffic cannot see
  needs so long a trial, so all others now last 40 s at most.
