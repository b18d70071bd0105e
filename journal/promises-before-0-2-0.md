# The promise check, before 0.2.0

All 62 scenarios of the [promise check](../checks/promises/README.md) ran once on the frozen code, `ee7d8d05`, with the new seed 11001.
Whoever ran it had written none of Weir, except for the fixes below.

| verdict | count | promises |
| --- | --- | --- |
| held | 128 | P1 to P5, P7 to P19, P21, P22, P24 to P42, P44 to P84, P86, P88 to P100, P102, P107, P110 to P123, P126, P136 to P152 |
| broken | 3 | P20, P85, P87 |
| not checked | 27 | P6, P23, P43, P101, P103 to P106, P108, P109, P124, P125, P127 to P135, P153 to P158 |

"Held" means that some run had evidence for the promise, and none against it. That may cover only a part: nothing tried P138's unrecoded log, or P152 in Apache Kafka.

## What was broken on the frozen code

No record was lost or doubled, no answer was wrong, and no record waited for a minute while enough was alive.

**P20, in `lasting`: a node answered `57P03` after 31 s,** where the manual says 20 and the check allows 25. It was cut from all stores but its own.
By design, any rows that arrive give a statement at least 10 s more, and its own store could still send some. Not fixed.

**P87 and P85, in `postgres`: the manual's steps for moving a database gave a dump that was one epoch old.** `weir savepoint take` named epoch 51, and epoch 52 followed 0.2 s later.
Probably 51 was already under way when the command asked for a checkpoint. `weir set` rightly refused the copy, and the job went on in the old database, while the check waited for epochs in the new one.
The manual now says to wait until `epochs` has stopped growing. The scenario is unchanged, so it can meet that race again, and no run moved a database on this code.

**P51 held at full load.** `full` ran alone, with 18.6 million records, and its worst lag was 11.4 s of 20 allowed. That is under a minute of load, with far less than 150 GB of state.
`calm` and `skew` had 5.4 and 5.3 s of 10, and the floods of `hostile` 2.2 s of 4.

**Two changes to the product came after the frozen code, and no scenario has run on them:** `3b4a2cc9` and `83489dfc`.
The second mends a fault in our own fix: leaders could make way one after another, for dead workers whose sessions none of them had marked down. We read it, and agree.

## What it found before the freeze

We first ran the scenarios that had gone longest without a run, on `aeec7933`. All finished.

- **P36, twice.** In `no-new-connections` nothing was committed until the fault ended, and in `zone-stores` a reading waited for 60.3 s. [Both are mended](bugs/a-leader-that-nobody-could-connect-to.md), the second only by a margin.
  A seed does not fix who leads, so the later runs show little about the first. Its evidence is the simulator's test.
- **P20, in `one-way`.** A right answer took 27 s, through a cut of 18 s. Not fixed.
- **P67, in `kept`.** `weir status` said that nothing could be written, while clients worked. Only the operator's computer could not hear the voters' leader. Not fixed.
- **P139, in `bucket-outages` on `e0558f54`.** While the bucket was silent, a fetch of moved log got no `KAFKA_STORAGE_ERROR` in 31 s. That fits two waits, of 10 and 20 s,
  behind its user's other reads, each of which ends in `NOT_LEADER_OR_FOLLOWER`. The history does not have those codes. Not fixed.

So P67 and P139 held on the frozen code only because those cases did not come up.

[An attack on the moving of votes](bugs/a-restore-from-before-a-vote-moved.md) found three more stalls, which are mended.

## Reviews of changed tests

| change | is it as strict? |
| --- | --- |
| `4b67df3e`: the auditor's memory | Yes. No rule changes |
| `4b67df3e`: Go's producers are killed 70 s after the load | Yes. Each record without an answer is still noted as such |
| `4b67df3e`: `hostile` pads four partitions in a pass, and waits for one to end | Stricter. Passes repeat without a pause, so the pressure is the same, for at least as long. An empty flood no longer counts. Nothing bounds the attacker's own wait below 180 s, and nothing is promised of it |
| `1774f06f`: P115 is judged only where the topic `lasting` exists | Yes. Elsewhere it held without evidence |
| `1774f06f`: a failed run notes that its clients have ended | Yes. Waits until then count, and it cannot exit with 0 |
| `1774f06f`: `growth` gives `prices` a retention | Stricter. It would have tested nothing |
| `1774f06f`: a replaced machine is no longer scraped | Yes. Only the new scenario `votes` replaces one |
| `1774f06f`: the rest of the checker | Yes. It moves code, or adds rules. Of the new files we read the judges and most scenarios, but not the clients or the doctor's lies |
| `1774f06f`: P14, P40, P59 and P23 | P14 is stricter, and two only gain references. **P23 is weaker:** a bucket's one copy replaces three. That is the design, and the manual says so |
| `e7df52ee`: the voters' planted bugs are hunted in 10,000 seeds, not 1,000 | **No.** Each bug must still show its own symptom. But the test no longer shows that 1,000 seeds find it, and the rarest needs 1,176. So that bug could now pass a sound run of 1,000 |
| `4e043e39`: `weir verify` keeps its progress off the disk whose power is cut | Yes. That command is not traced, and checks from the start. Nothing here shows that its own file survives a power cut |
| `7a8aa25f`: `half_connected.rs` demands one generation again | Yes: the original fault, seeds and demand, and a second test beside it. A complaint that the coordinator passes over is sent again |
| A test of a restored cluster runs `weir take-over` before it demands a sweep | Yes, for the new behaviour. A new test demands that nothing goes before that |

## Changes to the check

Nobody else has read these.

- `s3` reaches its bucket on each machine's loopback, as the other scenarios with a bucket do. Its cuts drop that port, in the same directions.
- `bucket-copies` is new, and `bucket-outages` also demands that the status tells of lost objects.
- P98, P138, P139 and P152 promise more, and P156 to P158 are new. P86 points to P98. P82 has lost a narrower wording that the manual no longer has, and P140 has gained the manual's.

## The runs

Up to eight ran at once, beside the whole test suite. The four that judge lag ran afterwards. The load is that of the computer's 32 cores, at a run's start and end. The wait is the longest through which enough was alive, of which 60 s are allowed.

| scenario | load | wait, s | held | broken |
| --- | --- | --- | --- | --- |
| alike | 113 to 68 | 2.6 | 39 |  |
| backups | 46 to 133 | 4.1 | 45 |  |
| bookmarks | 284 to 117 | 4.8 | 46 |  |
| bucket-copies | 180 to 252 | 5.9 | 28 |  |
| bucket-outages | 150 to 174 | 3.8 | 48 |  |
| bucket-restores | 193 to 249 | 6.0 | 34 |  |
| calm | 20 to 34 |  | 37 |  |
| careless | 143 to 121 | 5.1 | 47 |  |
| changes | 252 to 286 | 14.4 | 49 |  |
| crashes | 131 to 183 | 11.7 | 47 |  |
| cuts | 113 to 180 | 25.2 | 44 |  |
| disks | 272 to 123 | 6.7 | 44 |  |
| expiry | 213 to 281 | 8.5 | 45 |  |
| firewalls | 117 to 168 | 40.1 | 43 |  |
| flapping | 293 to 110 | 8.4 | 42 |  |
| full | 16 to 20 |  | 37 |  |
| given-up | 115 to 94 | 2.2 | 17 |  |
| growth | 191 to 193 | 6.7 | 41 |  |
| hindered-changes | 61 to 133 | 20.6 | 44 |  |
| history | 180 to 200 | 14.3 | 50 |  |
| hostile | 20 to 24 | 2.2 | 46 |  |
| kafka | 46 to 131 | 3.4 | 27 |  |
| kept | 53 to 133 | 11.5 | 50 |  |
| lasting | 47 to 117 | 16.8 | 42 | P20 |
| limping-workers | 215 to 214 | 15.0 | 41 |  |
| limps | 185 to 275 | 16.1 | 41 |  |
| moves | 124 to 115 | 2.7 | 24 |  |
| no-new-connections | 48 to 153 | 21.8 | 44 |  |
| offloaded | 153 to 212 | 15.0 | 49 |  |
| one | 88 to 113 | 3.4 | 38 |  |
| one-way | 133 to 170 | 21.7 | 41 |  |
| places | 117 to 109 | 2.4 | 36 |  |
| poison | 123 to 96 | 2.2 | 17 |  |
| postgres | 163 to 129 | 34.6 | 24 | P85, P87 |
| q11 | 121 to 84 | 3.4 | 20 |  |
| q4 | 124 to 112 | 3.8 | 20 |  |
| q5 | 127 to 106 | 3.8 | 20 |  |
| q8 | 129 to 94 | 3.3 | 20 |  |
| recoded | 212 to 187 | 17.2 | 52 |  |
| refusals | 110 to 127 | 3.6 | 23 |  |
| restores | 96 to 113 | 2.5 | 28 |  |
| room | 170 to 249 | 8.1 | 42 |  |
| rot | 260 to 163 | 5.4 | 40 |  |
| s3 | 275 to 88 | 16.5 | 27 |  |
| shares | 187 to 293 | 3.9 | 42 |  |
| short-limps | 183 to 189 | 4.4 | 41 |  |
| skew | 34 to 24 |  | 37 |  |
| slow | 133 to 180 | 13.4 | 46 |  |
| slow-processes | 63 to 150 | 36.4 | 42 |  |
| sql | 174 to 193 | 6.2 | 34 |  |
| storm | 249 to 260 | 15.5 | 49 |  |
| stuck | 286 to 136 | 23.6 | 39 |  |
| three | 136 to 124 | 3.7 | 40 |  |
| topics | 47 to 113 | 10.2 | 37 |  |
| two-stores | 189 to 284 | 20.9 | 43 |  |
| upgrades | 249 to 185 | 8.2 | 46 |  |
| votes | 133 to 191 | 6.5 | 48 |  |
| whole-zones | 193 to 215 | 36.5 | 42 |  |
| within | 281 to 143 | 10.0 | 45 |  |
| wrong-restores | 214 to 124 | 2.3 | 28 |  |
| zone-stores | 200 to 272 | 47.7 | 42 |  |
| zones | 168 to 213 | 9.7 | 49 |  |

On `aeec7933`, with seed 10001:

| scenario | load | wait, s | held | broken |
| --- | --- | --- | --- | --- |
| alike | 90 to 127 | 2.1 | 39 |  |
| backups | 279 to 167 | 3.2 | 47 |  |
| bookmarks | 140 to 87 | 5.4 | 46 |  |
| careless | 167 to 140 | 4.9 | 47 |  |
| hindered-changes | 127 to 178 | 21.6 | 44 |  |
| kafka | 86 to 19 | 11.4 | 29 |  |
| kept | 87 to 29 | 8.0 | 49 | P67 |
| lasting | 191 to 181 | 9.5 | 41 |  |
| limps | 306 to 121 | 20.7 | 41 |  |
| no-new-connections | 173 to 229 | 75.2 | 44 | P36 |
| one-way | 90 to 166 | 27.9 | 42 | P20 |
| places | 86 to 66 | 2.4 | 36 |  |
| postgres | 86 to 48 | 33.9 | 26 |  |
| restores | 150 to 306 | 4.2 | 30 |  |
| rot | 121 to 167 | 6.4 | 39 |  |
| s3 | 172 to 186 | 16.3 | 27 |  |
| shares | 95 to 173 | 4.7 | 43 |  |
| short-limps | 186 to 279 | 12.0 | 43 |  |
| slow-processes | 178 to 191 | 20.4 | 42 |  |
| two-stores | 93 to 172 | 17.0 | 41 |  |
| whole-zones | 229 to 127 | 26.2 | 42 |  |
| within | 66 to 29 | 5.8 | 46 |  |
| wrong-restores | 127 to 170 | 3.6 | 28 |  |
| zone-stores | 166 to 150 | 60.3 | 41 | P36 |
| zones | 181 to 105 | 7.9 | 49 |  |

On a development build of `e0558f54`, which has the fixes:

| scenario | load | wait, s | held | broken |
| --- | --- | --- | --- | --- |
| bucket-copies, seed 10002 | 29 to 19 | 3.1 | 28 |  |
| zone-stores, seed 10001 | 19 to 19 | 37.4 | 40 |  |
| bucket-outages, seed 10002 | 29 to 27 | 3.9 | 47 | P139 |
| no-new-connections, seed 10001 | 27 to 64 | 17.8 | 44 |  |
