# The promises before 0.4.0

The [checker](../checks/promises/README.md) had not been run since several jobs, rights, the ledger in a bucket, floors and look-ups were added. A check that wrote none of Weir's code added 25 [promises](../checks/promises/promises.md) and nine scenarios.
It then made 80 runs of 53 scenarios on three builds, with 2,084 faults and 71 million audited records. `8129df00` is 0.4.0, and had the fewest runs.

**No run lost an acknowledged record, gave a wrong result, or showed a partial, old or rolled-back epoch. Nine promises were missed, each by a limit of time:** P20, P34, P36, P39, P42, P51, P53, P159 and P162.
Of the 183 promises, 139 held wherever they were tried, apart from the checker's own errors below, and 35 were not checked. "Held" means that no counter-example came up in the part of the promise that the checker tries.

## What was missed

Four or five clusters shared a computer of 32 cores with builds and other tests, so its load average was mostly between 100 and 350. That is the likeliest cause of each miss, but only one was tried on a quieter computer.

| run | promise | what happened | load |
| --- | --- | --- | --- |
| `zones`, seed 7814 | P36, P53, P20 | With enough alive, a reading waited 71 s to be committed, and a producer 61 s, where 60 are allowed. 15 queries took over 25 s. Commits never paused for over 28 s. Checkpoints took up to 8 s, and sound machines were called slow, so the job kept moving. The longest wait spans a planned return of workers and a recovery for a sound machine | 240 to 347 |
| `struck-jobs`, seed 7901 | P159 | After faults, one added job with a single worker committed no new record for 60 s. Two of its checkpoints took 27 and 21 s, and its coordinator said that the worker got little processor time. Such workers run at a low priority. Billing and the other jobs went on | about 300 |
| `brisk`, seed 7830 | P51 | With checkpoints of 250 ms, lag was 0.35 s at the median, 1.08 s at p99 and 1.83 s at worst, where 0.5 s is allowed. The producer itself was 0.58 s behind | about 150 |
| `jobs`, seed 7905 | P162 | An added job with a single worker committed no new record within 120 s after its budget was raised. It was minutes behind already, with checkpoints of up to 75 s, and its coordinator said that the worker got little processor time | about 250 |
| `zones`, seed 7920 | P20, P34, P36, P39, P42, P53 | On `8129df00` too, waits with enough alive reached 71 s, and a query took 34 s. The run was stopped after 13 minutes, before its audit, so it says nothing about the bills | about 250 |

With a load of about 10 to 100, `zones` with the seed 7814 then held every promise on `8129df00`, and its longest wait was 7.6 s. The other misses were not tried again.

The judge also called P27 broken in that stopped run. Four brokers gave the offset 972 after 971 was acknowledged, in its last second. That is the next commit, which was under way and so was never recorded.

## Where the checker was wrong

Each of these is bold in the table below. No limit, workload or timing was changed.

- **`growth`, seed 7632, looked like a lost record.** It demanded that a new partition's rejects be exactly its own three records. But the workload's prices hashed to that partition too. The check now demands one reject for each offset up to the partition's end. With the same seed it recorded four records and four rejects.
- **`jobs` and `struck-jobs` set a budget below what the job kept.** Weir refuses that. They now set one just above.
- **`mistakes` sent each commit as a connection's first request.** Once a topic has been deleted, that [has to be sent again](../docs/log.md#delayed-requests).
- **`moments` read `cluster.toml` after its run had deleted it.** All its rules had held.

## What the new scenarios showed

| scenario | result |
| --- | --- |
| `jobs` | Beside three jobs that backfilled, hung, kept dying and were removed, billing had no recovery, and its worst lag was 6.4 s of 10 |
| `distant` | In the first run, 333 of 5,544 requests to the bucket were refused, ignored, unanswered or late. The longest gap between commits was 13 s, with crashes. A query without its cache and bucket got `57P03` |
| `rights`, `mistakes`, `moments`, `windows`, `brisk-storm` | Every rule held, but for the checker's own errors above |

`check doctor` put 15 lies into the histories of `jobs`, `rights`, `mistakes` and `windows`, and the judge noticed each.

## What the documents promise less than 0.3.0 did

- **P51, the brief's promise of lag, stands, but the guarantees say that large and busy clusters break it.** A busy added job may add to another's lag too.
- P48: in zones of over three stores, the last second before old disks is covered only if a witness kept its disk.
- P23: while a zone of several machines is away, its files have two replicas for ten minutes.
- P24, P29 and P140: retries must keep their partition and sequence numbers, the first batch of a new epoch can be refused, and clients wait up to 40 s for a bucket after most voters restart.

## What was not checked

P6, P23, P43, P52, P55, P77, P101, P103, P104, P105, P106, P108, P109, P124, P125, P127, P128, P129, P130, P131, P132, P133, P134, P135, P153, P154, P155, P156, P157, P158, P165, P168, P171, P182, P183.

No run was at full load. These scenarios were not run: `calm`, `skew`, `full`, `hostile`, `lasting`, `limps`, `limping-workers`, `short-limps`, `slow`, `slow-processes`, `alike`, `flapping`, `stuck`, `whole-zones`, `zone-stores`, `hindered-changes`, `q4` and `q8`.

## The runs

Each entry gives the seed, the verdict, the longest wait through which enough was alive, and the highest load average. No finished run is left out.

| scenario | `2c403a07` | `b9d69718` | `8129df00` |
| --- | --- | --- | --- |
| backups | 7604: held, 4 s, 246 | 7802: held, 3 s, 204 |  |
| bookmarks | 7614: held, 4 s, 133 |  |  |
| brisk |  | 7830: **P51**, no fault, 160 |  |
| brisk-storm | 7707: held, 6 s, 187 | 7811: held, 13 s, 347 |  |
| bucket-copies | 7609: held, 2 s, 177 |  |  |
| bucket-outages | 7612: held, 2 s, 150 |  |  |
| bucket-restores | 7613: held, 3 s, 150 |  |  |
| careless | 7629: held, 5 s, 150 |  |  |
| changes | 7615: held, 8 s, 133 |  |  |
| crashes | 7605: held, 14 s, 187 | 7815: held, 15 s, 347 |  |
| cuts | 7610: held, 7 s, 177 |  |  |
| disks | 7618: held, 8 s, 130 |  |  |
| distant | 7703: held, 7 s, 246 | 7803: held, 8 s, 204 | 7903: held, 8 s, 328 |
| expiry | 7631: held, 6 s, 150 |  |  |
| firewalls | 7651: held, 18 s, 339 |  |  |
| given-up | 7639: held, 2 s, 94 |  |  |
| growth | 7632: **P33**, 5 s, 120; 7632: held, 5 s, 204 |  |  |
| history | 7636: held, 8 s, 177 |  |  |
| jobs | 7701: **P162**, no fault, 160; 7711: held, no fault, 158 | 7807: held, no fault, 215 | 7905: **P162**, no fault, 294 |
| kafka | 7620: held, 12 s, 158 |  |  |
| kept | 7617: held, 8 s, 133 |  |  |
| mistakes | 7705: **P174**, 4 s, 243; 7708: held, 4 s, 187 | 7809: held, 4 s, 215 |  |
| moments | 7706: **not finished**, 4 s, 164 | 7810: held, 4 s, 215 | 7904: held, 7 s, 294 |
| moves | 7627: held, 3 s, 85 |  |  |
| no-new-connections | 7653: held, 21 s, 339 |  |  |
| offloaded | 7608: held, 12 s, 179 | 7813: held, 10 s, 297 |  |
| one | 7638: held, 6 s, 248 |  |  |
| one-way | 7652: held, 17 s, 339 |  |  |
| places | 7626: held, 2 s, 97 |  |  |
| poison | 7634: held, 2 s, 103 |  |  |
| postgres | 7619: held, 33 s, 113 |  |  |
| q11 | 7640: held, 3 s, 248 |  |  |
| q5 | 7621: held, 4 s, 131 |  | 7921: held, 4 s, 269 |
| recoded | 7623: held, 8 s, 158 |  |  |
| refusals | 7633: held, 5 s, 120 |  |  |
| restores | 7603: held, 3 s, 132 | 7812: held, 4 s, 173 | 7909: held, 6 s, 272 |
| rights | 7702: held, 6 s, 246 | 7808: held, 10 s, 215 |  |
| room | 7628: held, 8 s, 150 |  |  |
| rot | 7630: held, 3 s, 150 |  |  |
| s3 | 7606: held, 4 s, 175 |  |  |
| shares | 7635: held, 2 s, 120 |  |  |
| sql | 7602: held, 5 s, 132 | 7805: held, 4 s, 184 |  |
| storm | 7601: held, 8 s, 138 | 7804: held, 8 s, 204 | 7902: held, 15 s, 343 |
| struck-jobs | 7704: **P162**, 7 s, 246; 7709: held, 14 s, 180 | 7801: held, 10 s, 204 | 7901: **P159**, 21 s, 347 |
| three | 7637: held, 4 s, 118 |  |  |
| topics | 7607: held, 6 s, 187 |  |  |
| two-stores | 7654: held, 18 s, 339 |  |  |
| upgrades | 7616: held, 4 s, 133 |  |  |
| votes | 7622: held, 7 s, 158 |  |  |
| windows | 7710: held, 3 s, 130 | 7806: held, 6 s, 184 |  |
| within | 7624: held, 5 s, 116 |  |  |
| wrong-restores | 7625: held, 3 s, 106 |  |  |
| zones | 7611: held, 9 s, 155 | 7814: **P20, P36, P53**, 71 s, 347 | 7920: **P20, P27, P34, P36, P39, P42, P53**, 71 s, 294 |
