# A careless operator

Somebody who had not written the code made an operator's mistakes on purpose, on `90014eb`. The clusters had three or five machines on
loopback, from `weir up` or from `weir configure`, mostly under `weir load` with 2,000 meters, and `weir verify` checked the bills. Some used
Apache Kafka, PostgreSQL 15 or an S3 server.

## What broke

| the mistake | what happened | now |
| --- | --- | --- |
| The journal and the copies deleted under three running machines, 15 s apart | Open files still take writes, so the status said "All is well" after each. At the next restart the cluster was gone for good | A voter writes its journal again from the open file, and a store lists its folder and reports what is absent |
| One machine formatted from a file with two voters in the other order | If its proposal came first, the plan gave those two each other's slots, which their journals refused at the next start. By chance it was never first in eight tries; a test makes it so | Voters' messages name their list of voters and the addressee. A machine proposes only once its own voter has passed the boot gate |
| The bucket's folder emptied under a running job | "All is well" until the next recovery, which could not restore | A sweep reports objects that the sweep before it saw, and that have gone though they are needed |
| PostgreSQL's schema of views dropped | The job went on, and nothing ever made the views again | They are made again at the job's next restart. The status still does not notice |
| Three of five machines given old disks | The documents said that the cluster stops, and to put the newest disks back. It went on with the other two voters' catalog, and took writes. Putting the newest disks back then took those writes away, and the job stopped | The documents say to keep the copies of both, which mended both runs in which we tried it after such a loss |
| `weir set awaits_import false` while an import ran | The job started with no state, and the import said so only at its end | An import tells the catalog when it begins. The command that changes the settings refuses while such a session lives, or parts are staged. After an import is killed, that is 60 s more |
| The program that the job began with deleted, or overwritten | The status was well until the next restart, which then waited for the file, or was an upgrade that nobody had asked for | Each machine looks at the file every 2 s, and the status reports one that has gone or changed |
| Machines started before `weir format` | The format was then refused, with no way out named | The refusal names it |

A voter that finds its journal gone could simply end, and catch up like any with an empty disk. But when all are deleted at once, the open
files are the only copies left. Comparing the voters' addresses in place of their names would have needed no new setting, but a voter's address may change.

The first program could have been named by its digest and copied, as an upgrade's is. But the tutorial deploys a new build with `weir down`, `cargo build` and
`weir up`, which is just such an overwriting. A machine cannot tell that from an accident, so it only reports the change. It compares digests and not times, so putting the old file back ends the report.

## What held

- **Settings** at their limits, under load: each was taken or refused, and every bill was right. So with six at once, and with some during a
  rolling restart and a rescale.
- **Outside systems.** Every attempt to lead a job to another log, database, schema, bucket or prefix was refused. An old copy of
  PostgreSQL, its schemas dropped, and a Kafka made anew each stopped the job with a true reason. With the right database back it went on.
- **Edited files** on a running cluster's machine, wiped or not: other orders, hosts and ports, and no other machines. Nothing was lost.
- All five machines killed and started in a random order, 24 times under load.
- A copy of a machine run beside the original, drains and removals that go too far, another cluster's file, and one disk that filled
  to its last byte under all five machines.

## What is left

- The program that a job *began* with is run where it lies. The status reports it, but a deleted one still stops the job at its next restart, and one that is overwritten still
  takes over then, checked only for the shape of its state. A machine that was down when the file changed does not report it.
- A founding machine whose file names it as the only voter founds the cluster alone, and the others follow it. The status says at once that the files disagree.
- In one of five runs with three old disks, a producer was later told that its sequence was out of order, so the catalog had lost
  batches that it had acknowledged. We take that for the [last two seconds](old-disks.md), since the two voters that were spared may have been the lazy ones, but did not prove it.
- Two machines of one name take the session from each other for ever. The status reports the failures, but not their cause.
- A machine whose whole folder is deleted while it runs is reported as having a full disk.
- `weir set --dir` on a copy of a running cluster's folder changes the original, which has the same id and ports.

Not tried: edits of `[security]`, secured real machines, `weir set` during an upgrade, a topic deleted in a Kafka that stays, and large state.

## A second round

Somebody else began with those, on `986ef79` and `8b463a9`. Most clusters were secured and set up like real machines, on loopback, with five to eleven
machines. All ran under load, and `weir verify` passed at the end of each. Beside Apache Kafka and PostgreSQL we compared offsets and rejects with the topic instead.

### What broke

- **A cluster with every machine up waited for ever.** Two of five machines were paused for 75 s, so their sessions ended. Two others then restarted,
  and the first two woke. The leader waited for a fourth store to [vouch](old-disks.md). But it could not tell whose an ended session was, and answered only "try again", so those stores
  never learned that they had to begin anew. It lasted until one was restarted by hand. Now a session is told that it has ended even during the wait.
  That answer names no later position, so no bookmark moves. We found this by reading. Our first try missed it, since it paused two machines without
  voters: they were given up on, and five stores were left.
- **The status said to start the machines that were down, and showed none.** The voters waited for two machines that had come by `weir add`. Those are in
  no `cluster.toml`, and the status used the plan only if the whole catalog answered. It also listed a removed machine as down. It now asks for the plan by itself.

### What held

- Every machine was killed 15 times, in clusters with zones of two, and all but one zone came back, or all with one zone wiped. That was just after a drain, its undoing, a removal,
  a rescale, a rolling restart or the adding of a machine that never started, and once with a removed machine's old disk. Commits resumed within 8 s each time.
- One machine without `[security]`, with another machine's credentials, the operator's, another authority's, or no users. Credentials
  deleted under all running machines, a rolling restart without them, half a renewal, and securing a cluster that ran open.
- 21 upgrades, each with a `weir set` at the same moment.
- Topics of Apache Kafka grown three times, once with every machine killed. One that was deleted, and then made again, stopped the job with the true reason.
- 16 changes of `postgres` and `s3`, right and wrong, while the server, the cluster or all were killed. No epoch was missing and no transaction left.
- `weir up` killed at 24 moments, and some 25 commands with a wrong `--dir` or `--config`.

### What is left

- A drained machine still counts as a witness. If it is switched off, and everything dies in the 15 s before it is given up on, the cluster
  does not start without it *and* another zone. Starting either is enough. Remove a machine before switching it off.
- Two of the 21 upgrades failed with "cannot run the job's program", and changed nothing. By reading, the job's restart for the setting had tidied away the candidate's copy. The next upgrade worked.
- A running machine takes up a certificate that is for another host or of another authority, though it would not start with the former. The status then calls it down, until the files are put right.
- With the wrong credentials, `weir status` says that the machines are down. Only its log line above that names the cause.
- Ten of the 24 kills of `weir up` came before `cluster.toml`, and left a folder that the next one refuses.
- `weir up` and `weir format` accept a folder that lies inside another cluster's, or holds one.

Not tried: expired certificates, fewer than five zones, real partitions of the network, TLS to the outside systems, and large state.

## A third round

A third person tried `68d4a56`, on clusters of one, three and five machines on loopback, most of them under `weir load`. Nothing was mended in this round.

### What broke

- **A job stayed stopped after its program had been put back.** The file that the job began with was replaced by another build, the coordinators were killed, and
  the old file was put back, as the status advises. The coordinators went on running the other file and the workers the old one, so no worker took part. After 104 s the
  status still said "waiting for workers", and named no problem. A machine restarts its processes for a new release, but not when their file has changed.
  `weir restart` mended it, and every bill was right.
  - If only the standby coordinators had restarted, the status said "All is well" once the file was back, and the job stopped when the leader's machine was killed.
  - If one worker had, the job stayed on two of its three workers, and the status said so.
  - The billing job stops in the same way when `weir` itself is replaced, which the status does not report at all.
- **Records that a savepoint had counted were counted again.** A savepoint of a job that read Apache Kafka was imported into a cluster that had been made without `--connections`.
  That needs `--new-input`, which was true of the cluster's own empty log. Then `weir set kafka.brokers` led the job to the old Kafka, before its first checkpoint. That was accepted, since
  an import records no identity for a new input, and the job read the topic from its beginning. Of 110 malformed records, 100 were in the savepoint, and all 110 were
  rejected. With `weir set` before the import it was the right 10. The status said "All is well".

### What held

- The three mistakes of [settings.md](settings.md), by their first scripts and again with `weir set` and with the sections written into the files. Two of the first scripts no longer bite, as the files
  have no settings to edit. The third's Kafka could not get its port in three tries, so only its copy on other ports met a live Kafka.
- Five machines in one, two and three zones, and a single machine that grew to three: rolling restarts, also with a machine down, drains, and everything killed, in the larger ones with a disk wiped.
- A rolling restart with a machine down and wrong sections in the file, and one during which the file stopped parsing.
- Rescales, drains, a restart and kills with a `retention` of 1 s. The log was gone, so we compared the 532 bills with those of an undisturbed cluster. All 91,529 records were committed.
- An import of history while settings changed and a machine was killed. `awaits_import` could not be turned off meanwhile. Between two parts of another, with a `retention` of 2 s: a restart, a rescale,
  a drain, an upgrade, a savepoint, and everything killed with one disk wiped.
- Exports with a file missing, or taken from another export, were refused. An import beside the same Kafka carried on at its offsets, even with `--new-input`.
- Machines paused for 75 s while others restarted, with one, three and five machines, once with a disk wiped and once in two zones. Commits had resumed 20 s after they woke.

### What is left

- `weir set s3` is accepted while an import runs or parts are staged, and leads away from their objects. The error says so. Setting it back was enough, unless parts lay under both prefixes, and then we discarded them.
  The status went on naming a discarded object as missing for the few seconds that we watched.
- A first program that has lost its right to execute is not reported until the job restarts.
- While the job waits for an import, `weir restart`, `rescale`, `drain`, `upgrade` and `savepoint take` wait too. None says that the import is why.
- With a single zone, a drain of a dead machine did not finish in 20 s while a rolling restart waited for that machine. Commits went on.
- A cluster with `--workers 0` takes an import, though it can never run a job.

Not tried: a source that comes back as another input (only read), secured clusters, real partitions of the network, and large state.

### What was done about it

- **A machine now runs only one file as the first program:** the one that it first ran. If the file has changed, it starts no process from it until the file is back or the machine is
  restarted, and the status says so, for `weir` itself too. We could have restarted the processes whenever their file changed, but then every `cargo build` would upgrade a running job.
  A rolling restart used to wait until all of a machine's processes ran, which these never would. It now waits for that only afterwards.
- **An import records the identity of an input that is said to be new,** so that no other can take its place before the first checkpoint.
