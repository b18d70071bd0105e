# The promises, checked again

After the known defects had been mended, somebody who had not written the code listed the promises again, and aimed faults at the
newest machinery. Each run was made once, with a new seed, on three or five machines on one computer whose load was about 60 on 32
cores. No limit of time was missed. The runs used `90014eb`, except those marked †, which used `5220970` with the first two fixes below.

## What held

| promise | what was done | what clients saw |
| --- | --- | --- |
| Exactly once, whole epochs, never rolled back, commits resume in 60 s | The outside auditor, unchanged, with 100,000 meters. Everything was killed 14 times, and came back without one machine. Each time one disk was empty or old, and `weir set` ran meanwhile | All 21 checks passed, on 2,185,025 records. The longest gap was 11.3 s |
| The same, while settings change | The auditor again. 28 times, `weir set` raced with the death of the leading voter, the coordinator, a machine or everything, or with a pause | All passed, on 1,884,281 records. The longest gap was 5.4 s |
| The same, under all kinds of fault | `weir chaos`, seeds 770105 and 770106, with 57 faults | All passed. The longest wait was 7.3 s |
| If stores in two zones kept their disks, no old answer is given | † Five times, all went back but two stores' folders. Twice, one of those two was away | No answer and no acknowledgement. With the disks put back, every bill was right |
| The same | Seven times, three machines came back old or empty, and then one that was current | No epoch older than one that had been seen |
| A busy worker is not dead, and a dead one is still noticed | † An operator slept for 20 s. Meanwhile its worker or machine was paused, killed, or cut off in five ways, or a peer, the coordinator or a voter failed | Each of 58,673 records once. Sleeping alone cost no recovery. After a pause, a kill or a full cut, commits resumed within 5 s. A machine that could send but not receive held the job up for 18 s |
| Strangers on internal ports keep nobody out | 55,000 connections that sent nothing or rubbish, to 20 ports, while each role and then everything was killed | Commits resumed within 2.5 s, and every bill was right |
| A query gets its whole answer or an error | † A backend or its node was killed in the middle of three million rows. Also, unmarked: pauses, and the death of the machine | Always an error. No folder stayed locked |
| Nobody misses changes without knowing | `kept_changes` of 8 s, and three readers at the edge of expiry while another node failed | 843 right answers, and 400 errors that said "expired" |
| The log keeps what the job has yet to commit | † `retention` of 2 s. Coordinators, workers or brokers were paused for 16 s, and everything was killed three times | Each of 317,650 records once |
| A broker that was replaced is not believed | The three scripts of [true-leaders.md](true-leaders.md), against Apache Kafka (that of windows †) | 1,200 of 1,200 records, 14 full windows, and 46 s of lag behind an open transaction |
| A cluster is founded with the settings that it was given | `weir up` was killed in its first half second 36 times, often with its machines, and run again | Never half of the settings. But see below |
| The sentence does not say "well" when it is not | 192 samples while machines or processes were down or paused. † The job that writes a null every minute | None said so. That job was "well" until its first failure, and in none of 186 samples after |

## What did not

- **`weir set` said "nothing was done" of a change that had been made.** The machine took the request and everything died. The
  command tried again, found nobody, and reported only that. It happened twice in the 28 races. Every command that retries shared the code,
  and a later try's "nothing was changed" would have misled in the same way. Now, once a request has gone unanswered, any error says that the outcome is unknown.
- **Coordinators that keep replacing each other were "well".** One was killed every 8 s, six times. So was the first audit's
  cluster, half a minute after the last of its 14 crashes. A takeover was not counted as a failure, since only a coordinator noted failures, and a dead one notes nothing.
  Now its successor does, unless the job was handed over. The third kill gave a warning. The price is that `weir down` and `weir up` count too.
- **A source that was dropped and brought back forgot its leader epochs,** and so did **an exported savepoint**. An unclean election in
  between would have gone unnoticed. Both keep them now, which changes the checkpoint and the export. This was shown in the simulator, not against Kafka.
  Our first test failed without reaching the upgrade, and our second passed without the fix, because a later recovery supplied the epochs.
- **A backend that was killed told its client that the query needed too much memory,** and to narrow it. Only an abort means that now. A kill says to try again.
- **A paused backend outlived its node,** once. It now has the kernel kill it. No test pins this, since the kernel usually
  hangs up on such a process anyway, and the case is a race.
- **With every machine up, the sentence advised starting those that were down,** for a file whose copies were all gone. We had
  lost that file ourselves: the cluster had gone on with three old disks, and we then swapped all three again. The job waited, and the status was critical, as it should be.
- A cluster that had stopped for old disks was described as having an election. That had been mended meanwhile.

After these fixes both audits ran again with new seeds, through 8 crashes of everything and 22 races with `weir set`. Both passed, with
a longest gap of 13 s. The sentence then ended as a warning, and a `weir set` whose answer was lost said so.

## Left as it is

- `weir up` that is killed before it has written `cluster.toml` leaves a folder that the next one refuses (16 of the 36). The error says to choose another, and no data exists yet.
- A query that is given a paused backend waits until its own timeout.

## Not checked

Secured clusters, more than five machines, zones of several machines, stores on machines without a voter, real power cuts, and S3 or PostgreSQL under faults.
