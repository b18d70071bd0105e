# The final check

By somebody who wrote none of Weir. I listed what the brief, the README and `docs/` promise, recorded what clients sent and
got while machines failed under load, and checked the record against the list. [The earlier check](independent-check.md) was of
much older code, at a twentieth of the full load.

**The pass that counts ran on `20331d6`.** No run lost an acknowledged record, got a bill wrong, or showed a partial, old
or rolled-back epoch, and every run kept its limits. An earlier pass found one broken promise, a stall, which is fixed.
[Smaller things](#what-was-found) remain, and much was [not checked](#the-promises).

## The set-up

Each run had a new cluster of five virtual machines of 2 cores, in five zones, with 10 workers and 16 partitions. The clients
had a machine of 8 cores, which got no faults. The secured cluster had machines of 1 core, 5 workers, and a client of 2 cores.
Checkpoints came every 3 s, or every 10 s in *calm*, *full* and the first minute of *changes*. Each schedule ran once on
each commit. The machines' processors and network vary, so the times are not benchmarks.

I followed [deploying.md](../docs/deploying.md) and [security.md](../docs/security.md), and found no step wrong. The machines had no systemd,
so I ran the unit's command by hand, as the user `weir`. The unit itself is not checked.

The record has two parts.

- **[The auditor](../checks/audit/README.md),** unmodified. Without faults its limits were 60 s for a gap and 20 s for lag. With faults they
  were 60 s and 90 s, plus the time for which the schedule might leave too little alive, fixed beforehand. Its disk set the
  size of the runs. It speaks no TLS, so the secured runs used `weir load` and `weir verify`, logged in as users.
- **Clients of my own,** which share no code with Weir, with one for each machine. They poll the newest epoch, read old ones,
  hold transactions open, send numbered batches and resend old ones, and ask for partitions' ends and last records. They record
  `/metrics`, `/ready`, the console's overview, `weir status` and `weir lookup`. On the secured cluster they also keep one meter's bill
  by their own arithmetic, and try 23 forbidden things on every machine, over and over. Their record has 22 checks.

## The runs

| run | meters | seconds | records | limits, gap / lag | longest gap / lag | the auditor's 21 checks |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 4 million | 100 | 44,108,027 | 60 / 20 s | 10.8 / 11.6 s | 17 pass, 4 skipped |
| full | 4 million | 100 | 44,107,185 | 65 / 95 s | 10.3 / 17.7 s | 17 pass, 4 skipped |
| power | 1 million | 360 | 37,145,367 | 120 / 150 s | 27.4 / 30.2 s | pass |
| cuts | 1 million | 360 | 37,145,367 | 93 / 123 s | 13.6 / 13.8 s | pass |
| changes | 1 million | 360 | 37,145,367 | 78 / 108 s | 10.2 / 10.7 s | pass |
| changes, half connected | 1 million | 200 | 21,110,444 | 60 / 90 s | 18.0 / 18.2 s | pass |
| history | 700,000 | 200 | 14,802,031 | 65 / 95 s | 8.4 / 9.6 s | pass |
| disks | 1 million | 170 | 25,389,375 | 60 / 90 s | 9.8 / 16.5 s | pass |
| secured | 300,000 | 360 | 11,202,480 | the promised 60 s / none | 9.3 s / not measured | none. `weir verify` passes |
| secured, clocks | 100,000 | 150 | 1,684,548 | the promised 60 s / none | 3.1 s / not measured | none. `weir verify` passes |

My own checks passed in all ten. Not every run gives evidence for each, but each has some. Every record sent was acknowledged. The seed was 8301 for
*calm*, *power*, *cuts*, *changes* and *secured*, and 7103 for the others. The program that the job was upgraded to, `billing-next`,
was built on 4bff0ae. Between that and 20331d6, only the commands' client changed in the product.

- **Calm** is `kelvane` at the full 400,000 readings a second, with the standard run's options, but for 100 s and not 150. Those
  options gather nothing for four of the auditor's checks.
- **Full** is the same load. The power fails on one machine, and then on all. Then one is silent to everybody for 15 s.
- **Power.** The power fails on m1, on m2, and twice on all, 11 s apart. Then m4 and m5 are cut off while the other three commit, and m3
  returns from a disk 45 s old, on their side. Plain Raft would take those three for a majority. Nothing commits until the
  cut ends, which is the long gap. Then m1 is destroyed, an empty machine takes its name, and the power fails on all again.
- **Cuts.** One machine is cut off; one is not heard; one hears nobody; m1 is cut from m2 and m3 only, for 70 s; two are cut from three;
  one is silent to the clients too. Meanwhile single clocks jump by an hour, and all by ten days, each way. Then these are paused in turn: the
  leading coordinator, the leading voter, the leading brokers, a machine, and all machines.
- **Changes.** A fault is aimed at each command while it runs. Three rescales meet a cut, a power loss on all, and a pause. A new interval, a savepoint,
  an upgrade, a refused upgrade, a sixth machine's joining, two drains and a rolling restart each meet a power loss on one machine.
  The upgrade back meets one on all. A removal and a second savepoint meet the death of every coordinator.
- **Changes, half connected.** A rescale, an upgrade, a savepoint and a rolling restart while m1 is cut from m2 and m3 for 85 s. Then a
  drain, an upgrade and a rescale while m2 hears nobody for 65 s.
- **History** is `backfill`, on two days of history imported in five parts. A rescale meets a power loss. m3 misses an upgrade, and returns
  from a disk older than both. The power fails on all. m4 loses its disk during a rolling restart, and m5 is paused while it drains.
- **Disks** is `skew`. m2's disk is full to the last block for 70 s, and it loses power meanwhile. Every extent on m5 is overwritten
  every 300 kB. m3's packets are delayed by 400 ms. m4's disk does ten operations a second.
- **Secured.** Three kinds of cut, power loss on one and on all, clocks an hour off, all workers killed, and a wiped disk. Among them: a rescale, a savepoint,
  new certificates for all, a user's removal, a rolling restart, an upgrade, and a sixth machine added, drained and removed.
- **Secured, clocks.** m1's clock goes back ten days and its store is killed. Then all clocks do, for 85 s, and all workers are killed.

## The promises

| promise | from | verdict |
| --- | --- | --- |
| An acknowledged record stays at its offset, through a destroyed machine and a power cut on all | billing, guarantees 1 | held |
| Retries add nothing and reorder nothing | log, guarantees 2 | held |
| Every record affects the output exactly once, and the sums balance in every epoch | brief, guarantees 3 | held |
| A complete checkpoint is committed in full, whoever dies | brief, guarantees 4 | held as far as clients see. At most 17 workers, so never hundreds of transactions |
| A statement sees whole epochs, and a transaction one epoch | brief, guarantees 5 | held |
| No statement sees an older epoch than an earlier one saw. A node in doubt gives an error | guarantees 6 | held: cut-off nodes answered `57P03` |
| An epoch is never rolled back or rewritten, and can be read again | brief, guarantees 7, ledger | held, also through clock jumps |
| Commits resume within 60 s when enough is alive | brief, guarantees 8 | held. The longest gap with enough alive was 18.0 s, at the start of a partial cut. In *power*, commits came within 2 s of the long cut's end |
| Afterwards no copy is missing, and no transaction is left pre-committed | guarantees 9 | held, by Weir's own figures. Orphaned files: not checked |
| Without failures, lag is at most two intervals at full load | brief | held: 11.6 s of 20, without history |
| One zone may be cut off, half connected, or return with an empty or old disk | guarantees | held, with one machine to a zone |
| One disk may be full, slow or corrupt, and one machine's links slow | guarantees, runbook | held |
| Commits go on when clocks jump, and safety never depends on them | guarantees | held, after [bug 1](#what-was-found) |
| Epochs commit while the input is quiet | billing | held |
| A partition's end is never out of date, and what a consumer was given stays | log | held |
| Imported history counts as earlier readings, and may be imported in parts | import, billing | held. An interrupted import: not checked |
| All of this holds through a rescale, interval, add, drain, remove or restart, even one struck halfway | guarantees, changing | held, and every change finished |
| A command can be run again. An old disk undoes no change. A removed machine stops, and refuses to start | changing | held |
| An upgrade keeps the state, also on a machine that missed it. One that would lose a state is refused | changing | held, there and back. Refusals for changed types: not checked |
| A lookup is from the latest complete checkpoint, and no crash undoes it | changing | held: each equalled the ledger at its epoch, and none was stale |
| A savepoint is kept as it was, and its export starts a new cluster only with `--new-input` | changing | held, for one account in each run |
| Every port needs TLS, and a certificate or a login. No right implies another | security | held: none of 9,292 tries got through. Some were at machines that were down |
| Logins work without a majority. A removed user loses its connections. Renewal needs no restart | security | held |
| An open machine refuses to listen beyond loopback. The documented settings work in psql and Java | security | held, without faults. kcat: not checked |
| No password or cluster id is in a log, and no id in the status | security | held. Keys: not checked |
| A foreign `Host` or origin is refused | monitoring | held |
| `weir_epoch` is an epoch that readers see. Lag grows while nothing commits. Reject counts are exact | monitoring, console | held |
| `/ready` fails on a machine that has no quorum | monitoring | held, judged after 8 s without one |
| The sentence says whether output is on time, and the likeliest cause, even without a quorum | console | never "well" 5 s past the promised lag, nor with a machine down for 12 s. But see findings 3 and 4 |
| A wrong checksum, an unknown topic, a large record, a write, an overflow and an unknown epoch get their errors | log, ledger | held, without faults. The other errors: not checked |
| Beyond its faults, it stops and says why | guarantees | not checked, except that a cluster restored from one backup is that older cluster |
| Retention, holds, and expiry of changes. Groups through faults. Limits on connections and memory. Format versions. Too many full disks | log, ledger, security, changing | not checked |
| Your own Kafka, PostgreSQL or S3. Event time and Nexmark | their pages | not checked |
| The demo, the tutorial, `weir measure`, the alerts, the console in a browser, and the figures for cost and size | README, the other pages | not checked |

The state was a few gigabytes at most, not 150. These machines' power loss drops unsynced pages, but keeps direct writes and
new names, and tears no block. So, as before, only the simulator shows that Weir syncs those.

## What was found

1. **A secured cluster stopped when its clocks jumped back** (831b0ac). Certificates began a day before they were made, so with clocks ten
   days behind, no new connection could be made. Once the workers were killed, nothing committed for 78 s, until the clocks were
   put right. Nothing was lost. 42fddfb lets certificates begin in 1970. With the same schedule and seed, the longest gap is now 3.1 s.
   A clock that is past the certificates' *end*
   still stops new connections. guarantees.md now says so, and I did not try it.
2. **The sentence blamed the wrong recovery** (831b0ac). After a power loss on all machines, it named a worker that had been lost half a
   minute before. It also gave causes twice, and said that a store which was cut off had "not joined". 636399c mends these.
3. **Still there: a half-connected cluster can be called well.** With m1 cut from m2 and m3, the job went on with 8 of its 10 workers, and
   `weir status` said "All is well". Output was on time. Clocks were jumping too. `weir_workers` shows it, and so does `weir_machine_healthy` on those three machines.
4. **Still there: `weir status` does not name a full or slow disk's machine.** It said "the disk is full on 1 of the machines". console.md
   does say that it does not look at disks. The console named both, on 831b0ac.
5. **Still there: a cut often costs a second recovery,** 10 to 25 s after it has healed, because a worker of the machine that was cut off "has
   ended, or has lost the voters". It costs seconds, and breaks no promise. I did not find out why.
6. **Commands wait out a cut.** `weir rescale` and `weir restart` did not return while the cut kept a machine from doing its part, though the job went on. `weir upgrade`
   takes 15 s to say that it does not know the outcome, when the machine that it asked loses power. Running it again worked.

## Can the checks fail?

- **A real rollback.** In one more run, all five machines were put back to a backup 25 s old, which is beyond what Weir promises. 8 of the
  auditor's checks failed, and 11 of mine, as they should.
- **Doctored records.** For each of my 21 checks of a promise, I spoiled a real record in a way that it should notice, and it did. The 22nd
  only demands that the final reads were answered.
- **The power loss bites.** A file that I wrote without syncing, beside Weir's folder, lost its blocks each time.

## The earlier passes

| commit | what ran | result |
| --- | --- | --- |
| 831b0ac | everything | findings 1 and 2. All else passed |
| 11efc85 | *calm*, *power*, *cuts*, *changes* and *secured* | passed |
| 4bff0ae | everything | passed. The authors' own tests then found a bug in `weir restart`, so I ran it all again |

## My own mistakes

- My first *secured, clocks* passed, and showed nothing. It asked `weir status` which processes to kill, which by then could not connect,
  so it killed none. It now asks before the clocks jump. That is the run that failed.
- In the first pass, several faults came just before the command that they were aimed at. I moved the commands by about a second. The quickest take
  a fraction of one, so some faults still land just after them. In the pass that counts, that was so for the new interval, the second rescale and the
  first savepoint of *changes*, by 0.3 s or less. The first two were struck in the middle on 4bff0ae.
- On 4bff0ae my judge crashed on one reply of the console, an error from a machine in the instant of its restart. It now counts that as
  unanswered. I judged the same record again, and somebody else read the change.
- My check that the sentence is never "well" during a stall uses the run's longest interval. So it has no evidence in *changes*.
