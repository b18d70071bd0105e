# The promise check, after columns, pages, topics and backups

The [promise check](../checks/promises/README.md) ran on new seeds, apart from the work on the code. The log's encoding, flushes, exchanges, the ledger's files, state, checkpoints and the catalog's snapshots had been rebuilt.
Backups, settings for each topic, compaction and static members were new. The list grew from 109 promises to 135.

**In 59 runs, no record was lost or doubled, and no bill was wrong.** The check found one wrong answer to a Kafka client, and faults around backups, of which one is not fixed. The checker wrote the fixes, and nobody else has reviewed those.

| build | is |
| --- | --- |
| A | a development build from before `440a975e`. It has columns, pages, topics and backups, but the old exchanges and ledger files |
| B | `5fd22532` |
| C | `4fce4169`, with the fixes to backups |
| D | `f3495a9b`, with those and the fix to groups |
| E | `8557cae6`. Only this one has windows and timers in pages |

## What it found

- **P91:** [an outsider reset and deleted a live group](bugs/a-returning-coordinator-forgot-members.md), after its coordinator had been in quarantine.
- **P37, P123:** [restoring one machine stopped a running cluster](bugs/one-restored-machine-stopped-the-cluster.md), and a mixed restore stayed stuck after it was put right.
- **P119:** [a backup's place stayed full](bugs/a-full-place-stayed-full.md), and `--follow` said nothing.

Each scenario then passed on the seed with which it had failed. `refusals` does not fix who leads, so it is the simulator's test that shows the first fix.

**Not fixed: a restore can give an epoch another `committed_at`** (P94, and so P14; `backups` on E). The backup was taken after epoch 60 was decided, and 41 ms before it was committed. The restored cluster committed it again, 16 s later.
Readers saw both times, with the same totals and offsets. Taking the time from the checkpoint's decision should mend it. Until then `backups` fails whenever a pass falls into that gap.

The load was 40 to 250 on 32 cores, and yet no limit of time was missed but in those stalls. They were true ones: the voters had halted or were waiting at their gate, and the place was full.
The check did not see the faults that `770e7d5b`, `ba70562f`, `bf9eece5` and `8a1f420a` mend, although it ran on builds that had them. It has not run on anything after `8557cae6`.

## Where the check itself was wrong

Somebody else should check these changes.

- `restores` on B broke P1, P8, P12, P13, P25 and P69, through one statement and one fetch. Both had been answered before a power cut. The check's power cut only drops packets, so the kernel delivered them when that ended: 0.02 and 0.24 s after the restore was noted, and as the machines were being started.
  A restore now destroys the dead machines' connections. No rule changed.
- The first `places`, on A, demanded that the backup fit again while the cluster still had the burst, since a file expires only once its broker has left it. It now restarts the brokers, and waits until the stores have shrunk. So changed, it failed on B.
- `wrong-restores` on E broke P95. Its load ended 1.3 s after the last restore began to serve, so no record followed the last gap, and the judge called that gap invented. It now accepts one that leads from the last record to the partition's end. The same history then passes.

## Changes to the list

P94 no longer lets a plain copy start, and P98 forbids such a copy more. P21, P25 and P31 point to what a topic's own settings let go.
guarantees.md now counts lag from the acknowledgement, on machines that take a checkpoint within an interval, and lets a record wait over a minute in a job far beyond its memory. Both are narrower than the brief, so P51 and P34 keep the brief's words.

## Backups

These held on machines with addresses of their own, under clients that kept running:

- Restores with a jump from five machines to three and to five, and beside a survivor of the original. Final backups from three to one to five, and `--reopen`. An empty disk straight after a restore.
- Compacted, trimmed and lasting topics, static members, a kept epoch, and Nexmark's sessions, through restores.
- A backup that is killed or paused as it writes. A read-only place, damaged pieces and points, a place with `lost+found`, and the metric's value.
- A closed cluster, through a crash of all machines, refused `weir set`, `weir restart` and a group's commit.

All twelve lies that `check doctor` puts into a history of `backups` were noticed.

**The tests that the author replaced.** `demand_tidy` is right to allow the pieces of an extent that is still alive, and still fails on any other. It does not look for leftover drafts or programs.
The two in `incarnations.rs` demanded that a copy start unasked, and their successors demand more. But nothing showed any longer that a copy of a moved cluster is closed too. The first of them now does.

## The runs

Up to seven ran at once, on 12 cores. The load is the computer's, at a run's start and end. The wait is the longest through which enough was alive, of which 60 s are allowed.

| build | scenario | seed | load | wait, s | held | broken |
| --- | --- | --- | --- | --- | --- | --- |
| A | backups | 8001 | 109 to 186 | 3.7 | 46 |  |
| A | changes | 8001 | 120 to 138 | 6.5 | 52 |  |
| A | crashes | 8001 | 186 to 158 | 14.6 | 47 |  |
| A | given-up | 8001 | 111 to 120 | 2.0 | 17 |  |
| A | places | 8001 | 152 to 139 | 2.5 | 34 | P119 |
| A | poison | 8001 | 150 to 160 | 2.8 | 17 |  |
| A | q11 | 8001 | 111 to 150 | 3.7 | 21 |  |
| A | q5 | 8001 | 186 to 111 | 3.5 | 21 |  |
| A | q8 | 8001 | 176 to 111 | 3.0 | 21 |  |
| A | storm | 8001 | 186 to 164 | 10.0 | 50 |  |
| A | topics | 8001 | 109 to 150 | 4.4 | 37 |  |
| B | careless | 8001 | 123 to 172 | 5.4 | 48 |  |
| B | cuts | 8001 | 122 to 163 | 20.4 | 44 |  |
| B | disks | 8001 | 172 to 113 | 6.0 | 43 |  |
| B | expiry | 8001 | 164 to 143 | 8.0 | 44 |  |
| B | growth | 8001 | 231 to 177 | 6.7 | 38 |  |
| B | kept | 8001 | 72 to 167 | 8.4 | 48 |  |
| B | moves | 8001 | 122 to 231 | 2.1 | 24 |  |
| B | places | 8001 | 123 to 154 | 4.4 | 35 | P119 |
| B | postgres | 8001 | 122 to 236 | 33.3 | 26 |  |
| B | q4 | 8001 | 160 to 148 | 3.7 | 21 |  |
| B | refusals | 8001 | 249 to 193 | 5.7 | 23 | P91 |
| B | restores | 8001 | 123 to 190 | 2.9 | 22 | P1, P8, P12, P13, P25, P69 |
| B | s3 | 8001 | 113 to 193 | 15.5 | 26 |  |
| B | three | 8001 | 236 to 178 | 3.3 | 40 |  |
| B | upgrades | 8001 | 72 to 249 | 7.1 | 44 |  |
| B | within | 8001 | 190 to 122 | 8.2 | 46 |  |
| B | wrong-restores | 8001 | 163 to 98 | 2.4 | 14 | P37 (not finished) |
| C | backups | 8002 | 134 to 208 | 3.6 | 46 |  |
| C | bookmarks | 8002 | 152 to 155 | 5.8 | 46 |  |
| C | firewalls | 8002 | 143 to 136 | 34.0 | 43 |  |
| C | flapping | 8002 | 155 to 111 | 8.3 | 42 |  |
| C | history | 8002 | 163 to 123 | 17.6 | 49 |  |
| C | kafka | 8001 | 177 to 139 | 12.2 | 28 |  |
| C | one | 8002 | 123 to 139 | 2.7 | 38 |  |
| C | places | 8001 | 193 to 150 | 3.4 | 36 |  |
| C | restores | 8001 | 178 to 152 | 2.9 | 29 |  |
| C | rot | 8001 | 167 to 148 | 5.9 | 39 |  |
| C | slow | 8002 | 148 to 126 | 15.1 | 46 |  |
| C | storm, secured | 8002 | 150 to 150 | 6.7 | 49 |  |
| C | stuck | 8002 | 150 to 131 | 18.8 | 39 |  |
| C | topics | 8002 | 134 to 183 | 5.7 | 38 |  |
| C | wrong-restores | 8001 | 193 to 143 | 3.7 | 28 |  |
| D | crashes | 8003 | 108 to 171 | 16.7 | 48 |  |
| D | history | 8003 | 108 to 193 | 13.8 | 51 |  |
| D | q5 | 8003 | 183 to 208 | 4.3 | 21 |  |
| D | refusals | 8001 | 108 to 183 | 3.5 | 24 |  |
| E | backups | 8004 | 138 to 73 | 4.1 | 46 | P94 |
| E | given-up | 8004 | 156 to 167 | 2.2 | 17 |  |
| E | history | 8004 | 138 to 132 | 7.9 | 50 |  |
| E | moves | 8004 | 167 to 154 | 3.2 | 24 |  |
| E | q11 | 8004 | 138 to 162 | 3.9 | 20 |  |
| E | q4 | 8004 | 162 to 158 | 3.0 | 20 |  |
| E | q5 | 8004 | 138 to 162 | 3.6 | 21 |  |
| E | q8 | 8004 | 138 to 156 | 4.0 | 21 |  |
| E | refusals | 8004 | 162 to 151 | 3.8 | 23 |  |
| E | storm | 8004 | 138 to 122 | 10.7 | 51 |  |
| E | topics | 8004 | 138 to 42 | 8.0 | 39 |  |
| E | wrong-restores | 8004 | 163 to 102 | 2.4 | 27 | P95 |

One more run, of `wrong-restores` on B, was stopped by hand in the stall of the mixed restore.

## What was not checked

106 promises held in some run, and 79 on E. These had no evidence: P6, P23, P43, P51, P52, P76, P77, P82, P93, P98, P101, P103, P104, P105, P106, P108, P109, P117, P124, P125, P127, P128, P129, P130, P131, P132, P133, P134, P135.

Nothing here judges lag, and no scenario that is missing from the table was run. No scenario has a job that writes a topic or keeps an ordered map of its own, or windows beyond memory, or enough producers for a broker's rounds.
Of backups, we did not try a bucket as the place, a secured cluster, PostgreSQL recovered to the backup's epoch, `weir import` on a closed cluster, or full load. Killing a process leaves the page cache, so no run shows that anything is synced.
