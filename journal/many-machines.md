# The target on many machines

250 virtual machines with 1.54 TB of history billed 4 million readings a second for ten minutes, through a destroyed machine and a zone that was cut off.
**Lag through the faults met its target. Lag at p99 did not.** `weir verify` passed.

## The question

Do 40 million meters, at 4 million readings a second and with 1.5 TB of history, run for ten minutes through a destroyed machine and a zone that is cut off, with every bill right?
What is the lag beside the target (2 s at p99, and 10 s through a fault), and what do a billion readings cost?

[One computer](four-million-a-second.md) carries that rate for a minute, without history. It cannot answer this: three copies of the history take 4.5 TB, and its one disk sets the lag.
The virtual machines that we can borrow have 32 GiB of disk each, so it takes about 250.

The steps have never run through, so a rehearsal on under 50 comes first. It has the whole load and a tenth of the history, and asks what breaks, and how many cores each role needs.

## The method

This is **one run**, of `ee7d8d05`. The machines' network is tunnelled, on their own cores, and their processors vary by up to a factor of two. The five zones are only labels, with round trips of about 2 ms. There was no TLS.

| machines | cores each | run, beside a store |
| --- | --- | --- |
| 5 | 4 | a voter and a coordinator |
| 10 | 4 | a broker |
| 10 | 4 | a ledger node |
| 40 | 2 | a worker |
| 185 | 1 | nothing |

Six more, of 8 cores, were the clients. We edited `roles` and `workers` in `cluster.toml` to get this layout. Every command but `meters` takes `--config cluster.toml`.

    weir configure --hosts HOST@ZONE,... --workers 40 --partitions 40 --no-workers-on-voters --interval 1s --worker-memory-mib 2048 --awaits-import
    weir meters --workload 'checks/workloads/run kelvane --meters 40000000 --seconds 630 --seed 4502' > meters    # everywhere

    # On each machine:
    weir format --name NAME --dir D
    weir machine --name NAME --dir D --insecure &
    weir import --history 4502,1796082300,27 --history-meters meters --import-threads 1 --part I/250

    # On each client:
    weir measure --jitter --meters 40000000 --seconds 630 --seed 4502 --producers 5 --part I/6 --start-at T --patience 3m
    weir verify --imported 4502,1796082300,27 --history-meters meters --part I/6 --patience 10m

All parts of the import ran at once, and each succeeded at its first try, in 278 to 445 s. The history took 1.538 TB, and 4.6 TB with its replicas.

## Lag

After 30 s of warm-up, 600 s were measured, at 4,008,088 readings a second. Each figure is the worst of the six clients'.

| | target, s | measured, s |
| --- | --- | --- |
| median | | 1.4 |
| p99, with the faults | 2 | **5.2** |
| worst in seconds 30 to 170, which had no recovery | | 3.1 |
| a worker's machine is destroyed at second 240, and never replaced | 10 | **6.6** |
| a zone is cut off from second 400 to 445 | 10 | **7.7** |
| while its replicas were being repaired, and when it returned | 10 | 4.8, 5.0 |

That zone had 50 machines, with the voters' leader, the leading coordinator, two brokers and eight workers. The longest time between commits was 5.2 s. Acknowledgements took 0.18 s at the median, and 3.2 s at worst.
The destroyed machine's replicas were whole again within 30 s.

**The p99 would be missed without the faults too.** We have no p99 for the quiet stretches alone, but the worst lag of nearly every 10 s in them was 2 to 3 s. A checkpoint took 0.65 s at the median, of which 0.27 was alignment.

**Five of the eight recoveries came from no fault of ours.** The judge quarantined two workers' machines and the coordinator's, for waits of 34 to 65 ms, and the workers later returned. Each recovery cost 4.4 to 6.2 s of lag.
The waits were probably real, since the hosts withheld up to 0.8 cores from a machine, on average. But the judge's limit falls from 100 to 30 ms while the job is behind, and here the cure cost more than the wait.
It gave 77 verdicts of slowness in all, 41 of them within 10 s as the zone's repair began.

## A billion readings cost $7.18

| | for each reading | dollars |
| --- | --- | --- |
| CPU: 25.6 cores | 6,380 ns | 0.09 |
| log kept, recoded, with its replicas and the set-up | 13.5 B | 1.26 |
| between zones, apart from repairs | 195 B | 3.90 |
| between zones, from store to store: the two faults' repairs | 96 B | 1.93 |

Without the repairs that is $5.25. `weir measure` itself prints $9.94, because it takes all that the brokers wrote to be kept. We took the log's size from its field `log`, once all was recoded.
The history's disks are not in this price, and would add 4 cents.

Of the 195 B, workers' writes are 47, the ledger's merges 47, producers 31, the log's writes 29, control 18, exchanges 13 and workers' reads 10.
Of the cores, stores took 10.1, supervisors and probers 6.4, workers 5.2, brokers 1.9, ledger nodes 1.1 and voters 0.8. The supervisors' share includes the `ss` that `weir measure` has each run every 5 s.
With no load the cluster still took 11 cores while it was measured. The machines' kernels counted 69 busy cores under the load, with the tunnels.

## Verification

All six parts passed, on 2,564,972,550 records, 60.7 million bills and 1.97 billion changes to them. Five took 16 to 17 minutes and about 14 GB each.
We lost the client that ran part 3 before it gave a verdict, and do not know why. That part then passed on another, in 11 minutes. Three stores' machines vanished likewise after the load had ended, and no replica was missing at the end.

## What this does not show

- **A zone that stays away.** We cut it off for only 45 s, on purpose. A machine had 26 GB free, not 32 GiB, so four zones cannot hold a fifth's replicas and still take input. Repair had done an eighth of the 14,900 by second 440.
- **Thousands of ordinary producers.** There were 30, tuned.
- **That memory and merges level off.** Workers' memory grew by about 2 MiB a second each between recoveries, to 0.8 GiB. We take that for the cache of history. `bills` mostly had 40 to 70 runs, and once 80, where a merge is due at 24.

## The rehearsal

It used `aeec7933` on 49 virtual machines. Ten of them ran 21 of Weir's machines each, so that the voters had 245 to serve. It had the whole load for 200 s, and both faults, but only 21 GB of history, since those ten had no room for more.
Four of eight parts of `weir verify` were run, and passed.

- Two clients saw worst lags of 7.9 s for the machine and 9.2 s for the zone, and a third 9.9 and 10.3. The fourth fell 29 s behind by itself: each of its three jitter programs needed two thirds of a core, and its host withheld nearly half of its time. So the large run had 30 producers, not 12.
- With the tunnels, a broker needed under half a core, a worker a quarter, and the voters' leader 1.3. Ledger nodes were the limit while `weir verify` read the tables.
- We had planned on 23 days of history. A meter's day now takes 1,425 bytes, so it takes 27.

**The judge did too much work for 250 machines.** We found that by reading: it went through all of its 100,000 waits once for each culprit, on the thread of the voters' leader. It now does so once, and forgets a whole zone in one pass.
We timed the judge alone on one busy computer, once, with 250 made-up probers for 20 s. The rehearsal had survived without the change.

| | its CPU, ms: before, after | its longest tick, ms: before, after |
| --- | --- | --- |
| all is well | 423, 224 | 6, 2 |
| a silent zone | 260, 68 | 113, 3 |
| a slow zone | 755, 292 | 91, 11 |
| one ping in 100 is late | 3,288, 568 | 106, 10 |
| one in 10 | 18,285, 360 | 566, 9 |

## Seen, and not mended

- Every acknowledgement waits for the bookmarks of all stores in four zones, so the leader's work and that wait grow with the machines. A few witnesses in each zone would be cheaper, but would weaken the promise about old disks.
- Every store gives up on every absent one, with a command and a warning. That made 9,955 of each.
- `weir status` said "The cluster is whole" while most machines had yet to start, and listed them as down beneath that. During the import it warned that "the input is filling the disks".
- 58 tries to copy an extent failed with "the copy takes no more blocks". No replica stayed missing, and we did not look for the cause.
