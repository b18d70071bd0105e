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

## A fourth round

A fourth person tried `d449156`, in a build with less optimization, on clusters of three machines on loopback and one of five. All but those beside Apache Kafka ran under `weir load`.
No bill was wrong and nothing was lost. Nothing was mended in this round.

### What broke

- **A machine that starts while the first program is broken refuses the right one afterwards.** This came with the last fix: the machine keeps to the first file that it ran, even if that never worked.
  After `weir down`, half a file in the program's place, `weir up`, and the old file put back, the job was still stopped 77 s later. The status said to put the old one back, though it was back.
  `weir upgrade` mended it in a second run, and `weir restart` in a third. A first build that fails at once, and is then rebuilt, ends the same way.
  - If only one machine was restarted meanwhile, no file satisfies all of them, and the status says "put the old one back" with either. With the old one back, that machine's coordinator leading and its
    worker killed, the job stood still for 41 s, until we ran `weir upgrade`.
  - A `weir restart` onto a program that ends after 3 s got past one machine and stuck at the second. With the old file back those two ran no part of the job, and another `weir restart` only waited for the first.
    In a second run only one machine had taken up the bad file, and `weir restart --cancel` and a new restart mended it.
- **`weir up` needs the first program even after an upgrade has replaced it.** We deleted it, ran `weir upgrade` as the status advises, and were told that all was well. From then on `weir up` started
  no machine: "cannot run", with the old path. It refuses `--job` with the new one, too. Any program at the old path lets it start, even `/bin/false`.
- **The status was well with a standby coordinator of another build.** A machine without workers was killed, and started again by `weir up` from another copy of `weir`, one byte longer. When its coordinator took over,
  the billing job stopped, in both runs. The status said "waiting for workers" and named no problem. No file had changed, and nothing compares the machines' programs with each other. `weir down` and `weir up` mended it.
  If that machine has a worker, the status says that the job runs without it, but not why.

### What held

- Four of the third round's scripts. The job goes on once its program, or `weir` itself, is put back, also if only the standby coordinators had restarted. After an import with `--new-input`, `weir set` refuses the old Kafka.
- `weir upgrade` to the overwritten program, with every coordinator and worker dead, and with one machine already on the new file.
- `weir restart` after `weir` was replaced, with every coordinator and worker dead, and with the machines on two builds. Onto half a `weir` it took down one machine and no more, and ended once the file was back and that machine started.
- `weir down`, a new build, `weir up`. Without the `down`, `weir up` says that the program has changed.
- A rolling restart while the program was deleted waited at the first machine, and ended once a new build was there.
- A drain and a rescale of five machines while the program was overwritten waited, and ended when it was back.

### What is left

- If an upgrade's program is deleted along with every machine's copy of it, the status is well until the job's processes next start. It then says only that they are not running. Putting the original back was enough.

Not tried: machines with a file each, as real ones have, secured clusters, PostgreSQL and S3, builds that really differ (ours differed by a byte at the end), and large state.

### What was done about it

**Keeping to the first file that a machine ran (`d449156`) was a wrong design.** It assumed that this file was the right one, and each machine decided alone, so that no file might satisfy them all. We took it out.
Now the file is the truth: once the job has completed no checkpoint for two intervals and 10 s, a machine ends those of its job's processes that run something else than the file, and starts them from it.
A running job is left alone. The status reports a changed file, and machines whose builds differ. `weir up` no longer needs a first program that is gone.

## A fifth round

This was at `15c6931`, on loopback, at about 2,300 records a second. The fourth round's three findings were mended, and no test had become less strict.

**Going by the file was worse than what it replaced: it committed wrong bills.** The checker overwrote the program with one that charges nothing, and paused the stores for 38 s. The machines took the
stall for the file's fault, ended the healthy processes, and ran the file. The warning went with the old processes, so the status said "All is well", while `weir verify` found 41,762 differences.
With half a file, a passing stall became a stop. We had traded a job that stops, and says why, for a wrong answer.

**So a machine keeps to one build again, but only after a trial:** once a process of it has lived for 5 s. A file that fails at once can be put right, and after the trial an overwritten one does not take over because of a stall or a process's crash.
If a machine has kept to the wrong build, the status now names the builds, and advises `weir restart` or `weir upgrade`. The test was written with the fix.
Another checker repeated the attacks at `27849ac`. The stalls now leave the old build running, the warning stays, and every bill is right. The fourth round's cases end well, one of them only by following the advice.

### What was left then

- **The cause: the catalog does not know the first program's digest,** as it does an upgrade's. Each machine goes by what it found when it started. If all of them restart after the file was overwritten, by a power cut
  as well as by `weir down` and `weir up`, the new file takes over without an upgrade's checks. So it does if all of the job's processes are killed during the trial.
  **With a program that charges wrongly, each of these gave wrong bills under "All is well".** If one machine restarts, the builds are mixed until somebody acts. The remedy is to make the first program a release like any other, with a copy
  on each machine. Then a rebuilt job would always need `weir upgrade`. Until then, one `weir upgrade` to the same program gives a cluster that protection.
- After an upgrade, `weir up` still refuses if the first program's file is there but cannot be run, or is of another build of Weir. Deleting it helps.
- If the first program is gone and was never replaced, `weir up` waits without saying why. `weir status` says it.
- A `weir restart` onto a program that ends after 7 s passed all three machines, and stopped the job. Putting the file back and another restart mended it.
- When mixed builds stop the job, the list of problems says so, but the first line of advice suggests memory.

## The first program becomes a release like any other

Three patches on the machine's side had each moved the harm, since no machine can tell alone which file is the right one. So we removed all three. The first machine that finds the file at `job`
copies it and sends its digest, and only the first counts. Nothing of the job runs before that. From then on it is an upgrade's program: named by its digest, with a copy on each machine.

| where the digest is taken | why not |
| --- | --- |
| by `weir format`, or by the voter that founds the cluster | a machine that only votes need not have the file |
| by the first checkpoint | two builds could run before it, and an import comes earlier still |
| by any machine that is about to run the job | chosen |

The billing job is part of `weir`, and a copy of that on every machine would add over 100 MB each, for nothing that `weir restart` does not replace anyway. A machine now starts all of its processes from its own
image, `/proc/self/exe`, so it runs one build until it restarts. That also closes a sibling: a store or a voter that crashed used to come back as whatever lay at `weir`'s path.

The price is that rebuilding and `weir up` no longer deploy a change. `weir up` says so if the file differs, `weir import` refuses such a file, and the tutorial uses `weir upgrade`.
A machine that lacks the program says so in `weir status`, whichever release it is, and `weir up` fails at once with that.

## A sixth round

This was at `7571470`, on loopback, with three to eight machines. The wrong program charged nothing.

### What broke

- **Input expires before the job's first start.** The log holds it only once a coordinator has run. With the first program missing or half-written, and a retention of 10 s, 108,619
  acknowledged records were never billed. The status said "Nothing is lost", or "The log keeps all input", and afterwards "All is well".
- **An overwritten `weir` still takes over the built-in job.** After all machines were killed, bills were wrong under "All is well". One restarted machine of five was enough once its
  coordinator led, though the status then warned. An earlier `weir upgrade` to `weir` itself prevented the former.
- **One stale file can outvote four right ones at the first start.** It did in two of nine runs. Bills were wrong, and the status advised giving the others the stale file.

### What held

Once named, a program was never replaced by its file: not by crashes, stalls, killing everything, a rolling restart, a wiped or added machine, a rescale, or `weir up` killed at seven moments.
Altered copies were refused. `weir upgrade` mended a half-written first program. Mixed, incomplete and repeated imports of savepoints were refused. A cluster's folder, moved while it ran, lost nothing.

### Lesser things

- `weir up` no longer checks that an existing cluster's program comes from the same source.
- An upgrade while an import is awaited works, but reports an error after 60 s.
- An import begun while the cluster is down runs the overwritten file.
- Machines without a coordinator or worker keep no copy. Deleted copies are not reported until needed.
- After moving a running cluster's folder, `weir down` claims success and stops nothing.
- The tests no longer kill only the coordinators, or restart machines whose job cannot run. None has two first programs compete.

Not tried: secured clusters, outside systems, a custom job's import of files, real power cuts, and large state.

### What was done about it

- **Nothing expires until the job's first checkpoint.** The hold was the job's own work, so it was missing just when the job was. The catalog now knows from the plan that a job is to come.
- **The billing job is named by its digest too.** We had thought of a new `weir` as a deliberate act, and a power cut after a rebuild is not one. A machine that runs the named `weir` still needs no copy. It makes one
  when a rolling restart is about to replace it. One that comes up with another `weir` runs no part of the job until `weir upgrade`. That removed the report of mixed builds, which can no longer run.
  We did not use hard links, which cost no space: whatever damaged a machine's folder would damage the installed `weir`.
- **Most of the job's machines must offer the same first program.** All of them would let one dead machine keep a new cluster from starting.
- An upgrade returns at once while an import is awaited. The tests again kill only the coordinators, and restart all machines with an unrunnable file at the path. A rolling restart waits for a job that cannot run, and `weir upgrade` mends that instead.

## A seventh round

This was at `1a35bc4`, on loopback, with three to nine machines.

### What broke

- **`weir set` and `weir upgrade` can each wait for the other.** We stopped a cluster, replaced `weir`, and moved PostgreSQL to another port. `weir set` needed the old
  `weir`, and `weir upgrade` the old port. No command got the job going. A moved credentials file for S3 did the same, as did a half-written first program with a
  mistyped database. Restoring the old file or address, or creating that database, mended it, with right totals.
- **An overwritten `weir` still does the billing job's import.** Ours misread meters' ids, and had never been deployed. Readings in the history were billed again, under
  "All is well". A cluster founded with billing also ignores an upgraded program when it imports.

### What held

The sixth round's attacks failed. No input expired before the first start. Stale files won none of nine starts. An overwritten `weir` never ran the job, through crashes,
stalls, rolling restarts and a wiped disk.

Secured clusters survived expired certificates and a new authority. PostgreSQL's totals were right with unusual database settings, a read-only spell and a long reader.
Further clusters given the same Kafka, schema and bucket were refused the schema, and harmed nothing.

### Lesser things

- With too few machines up to name the first program, the status says that a coordinator "takes over within seconds".
- A rolling restart keeps no old `weir` on machines that run no part of the job.
- The owner can `DELETE FROM bills` through PostgreSQL's view, and nothing notices.
- With the operator's certificate expired, the status's first sentence blames the quorum.
- The tests of upgrades no longer delete the program under a running job, or demand that a rolling restart ends while the job cannot run. None checks the report of a tie.

Not tried: a custom job's own importer, builds from different sources, disks filling before the first checkpoint, real power cuts, and large state.

### What was done about it

- **`weir set --job PATH` lets another program check a setting.** Each of the two commands checked with the other's half, so two mistakes together left no way out. We did not let `weir upgrade` skip its check:
  an upgrade that is accepted must run. The stand-in cannot lead the job to another system, since the job compares identities again whenever it starts.
- **Every import first learns the job's digest from the catalog,** and uses only that program. We had exempted the built-in job there too.
- The status says when too few machines have offered a first program. A rolling restart keeps the old `weir` on every machine.

## An eighth round

This was at `5544f23`, on loopback, with three to seven machines running. Nothing was mended in this round.

### What broke

- **An overwritten program still does a savepoint's export.** `weir savepoint export` runs whatever lies at the job's path, `weir` included, and compares no digest.
  Our build had never been deployed, and forgot all but the last price of a tariff when it loaded them. The cluster that began from its export billed 2 where the right bill was 3, under "All is well".
- **`weir set` accepts a half-restored copy of PostgreSQL, and then there is no way back.** Our copy lacked its indexes. The job decided an epoch there that it could not publish, and
  `weir set` said that the epoch was completed. Going back to the untouched server was accepted too, but that lacked the epoch's transactions. We dropped the broken copy and made it again,
  and the job was stopped for good. Finishing the restore instead mended it. For the same reason a dump that is one epoch old is accepted and stops the job, though going back mends that.
- **A script as the job's program hides the real one.** Only the script is named and copied. After its program was overwritten and the machines restarted, a bill was wrong under "All is well".
  Nothing refuses a script, and no document warns of one.

### What held

With the program lost and PostgreSQL moved, `weir set --job` and `weir upgrade` got the job going. Stand-ins without the job's sink led it to an empty database and to the built-in ledger: it committed
to neither, and `weir set` led it back. Machines that ran no part of the job kept the first `weir` through two replacements, and ran it after a rescale.

A job's own importer gave right totals after a panic, an upgrade in its midst, and changes of the bucket during it and between its parts. Disks that filled before the first checkpoint
lost nothing, and the job began once they had grown. With 30 days of history for 20,000 meters, and 16 MiB a worker, every bill was right through upgrades, a wiped disk, a rescale and killing everything.

### Lesser things

- Offers of a first program are counted only when one arrives. With five of ten machines up, we rescaled to those and removed the others. The job did not start, and the status advised
  starting machines, though none was down. `weir restart` mended it.
- `1a35bc4` changed the journal's encoding and not its version. Voters of the other build panic, and the status says that an election takes seconds. A rolling restart from `7571470` sticks at the first machine.
  Going back to the build that wrote the journal lost nothing.
- `weir set --job` takes a stand-in from another source, and one that lacks the sink, which checks nothing. `weir rescale` advises `--job`, which it does not have.
- A new `postgres.user` is accepted though it cannot finish the old one's prepared transactions. Going back mends that, and so does a superuser.
- Billing's import joins parts that two builds made. A job of one's own refuses that.
- An importer that exits with 0 halfway is reported as "Imported", though the job goes on waiting.
- `weir restart` waits in vain for a job that awaits its import. It does not follow a symbolic link that now leads to another `weir`.
- Before the first checkpoint, the status advises a shorter `retention` for full disks, which frees nothing.
- No test became less strict in `5544f23`. None covers the report of too few offers, or the old `weir` on a machine without a part of the job. None demands again that a rolling restart ends while the job cannot run.

Not tried: real power cuts, Apache Kafka, secured clusters, a stand-in for a bucket's check, a catalog's snapshot from another source, and state of many gigabytes.

### What was done about it

Each round had found a sibling of the last one's fix, so this time we looked for the one place that all of a kind must pass.

- **One type starts a job's program.** Workers, coordinators, look-ups, imports, exports and the checks of `weir set` and `weir upgrade` each built their own command. Now only `weir::program::Vouched`
  can, and it is had by comparing a file's digest with a release's or a savepoint's. A program that nobody has deployed can only be asked to check something. An import, which can
  also run within `weir`, compares its own image with the catalog. That keeps two builds from making parts of one import, too.
- **A process checks that it is the file that was named.** That refuses a compiled launcher, and a file that is replaced between being read and being run. It compares inode and
  times first, so a worker does not hash its program at each start. Scripts are refused before they run. Three tests that used scripts as jobs now use compiled programs.
- **Publishing is rehearsed before every epoch is prepared.** A check in `weir set` alone would miss a database that is replaced under the same address, and one in each generation would
  miss a restore between two barriers. A list of what to look for would miss what we had not thought of, so the server runs publishing's statements on no rows. That also covers rights, and a publication that wants a replica identity.
  We did not rehearse with the epoch's own rows, which would double the slowest step. So constraints on current rows are refused outright, and triggers are left to their owner.
  The fence does not rehearse: an epoch that is decided must be published if it can be.
- **A server must have a decided epoch's transactions**, prepared or committed, and the user must be able to finish them. An epoch can still be decided between that check and the change, and going back mends that.
- **A copy of the bucket must have the savepoints' objects** too. Nothing is decided about a bucket before it is written, and nothing at all about Apache Kafka, which is only read.
- Offers are counted whenever the plan changes. A stand-in must be of the same source, and have what it checks. `weir restart` fails after a minute if the job does not run.
- **Versions were raised** for the journal, the machine's folder, checkpoints, exports, and the messages to voters, stores, workers and the coordinator. Checkpoints and exports had changed
  unnoticed too. A test now keeps a mark of the types behind most of these, and fails when one changes.

Left as they were: an importer that exits with 0 halfway, the advice of `weir rescale` and that on full disks, and symbolic links.

## A ninth round

This was at `c5c71db`, on loopback, with three or five machines and little load. Nothing was mended in this round.

### What broke

- **`weir set` accepts a copy of PostgreSQL whose rows are wrong.** The check looks at indexes and the head, and at no rows. Our new server ran out of room for two tables, and `psql` went on, made
  every index and exited with 0. Afterwards there were 10 bills of 20,000, under "All is well", and the way back was refused. An interrupted restore that was run again into the same database
  doubled `bills_changes`, and was accepted too.
- **One epoch can be decided across two servers.** We moved PostgreSQL by a whole dump, and one machine still resolved its name to the old server. A worker accepts a fence that is *lower* than its generation, so it prepared there.
  Neither server could publish the epoch, and `weir set`, `weir upgrade` and `weir restart` did not mend it.
- **Apache Kafka put back from a cold backup makes the job skip records.** Its one broker came back with the leader epoch that it had had after the backup. The job stopped, and went on by itself once the log had
  grown past its offset. It counted 50 of the 150 new records. A backup of the running broker was noticed for good.
- **A stand-in cannot check a bucket that has moved.** The last fix has it read the latest checkpoint first, with the *old* settings. So with `weir` replaced and the endpoint or the file of keys moved,
  `weir set --job` and `weir upgrade` both fail, as in the seventh round. With the old `weir` back, `weir set` worked.

### What held

On secured clusters, exports refused an overwritten program, and imports a program that lacked a state. Five disks wiped in turn, with the program's file gone, lost no state, and `weir upgrade` got the job going.
An empty bucket was refused. A constraint on current rows stopped the job before it decided an epoch, and the status said so throughout.

### Lesser things

- A machine that resolves a bucket's server to the old one writes its state there. All is "well" until the next recovery misses the object. Taking away the right to write, as the documents say, would prevent it.
- Copies in `programs/` that have lost their right to execute stop the job, and are not made again. `weir upgrade` mends that only with another build.

Not tried: real power cuts, Apache Kafka with several brokers, builds from different sources, and large state.

### What was done about it

- **A copy of PostgreSQL is counted.** Publishing keeps each table's number of rows, from what the workers say they copied and what the merge did, and with it where the table is: the server's identifier, and the OIDs of
  the database and the table. A table that is found elsewhere is counted, by `weir set` and before the first epoch is decided there. So a move by name is checked too, and the old server is not needed.
  Comparing with the old server would have missed the first and needed the second. A hash would also find edited values, but every row would have to be read again in the one process that publishes. We did not build that.
  Upserting 150,000 rows took 352 to 667 ms, and 395 to 625 ms when it counted the new ones, in seven runs each on a busy machine. Counting 5 million cached rows took 0.15 s.
- **The coordinator looks for every prepared transaction on its own server before it decides**, in `Sink::check_prepared`. That costs one more connection in each epoch. Making workers insist on a fence of their own
  generation would not do, since a dump copies the fence. If it changes between this check and the commit, the epoch is whole on one server, and going back there publishes it.

A schema that an earlier build made lacks the counts, and the job does not run on it.

### A log from a backup, and a stand-in for a bucket

We had assumed that an offset and a leader epoch name one record. They do only while the controller never goes back. The options were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| record in the catalog that the log was seen short, and stay stopped | it misses a log that grows back while the job is down or between two tries, and needs a command to undo it |
| compare the last batch when a reader starts | a running reader outlives a broker's restart |
| **compare the last batch on every new connection** | chosen: the stop lasts while the log differs, and ends by itself when the right one is back |

A connection's first fetch starts one record early, so it costs one batch for each partition, and no request of its own. Compaction keeps a batch's offsets but not its checksum, so the
checksum counts only while both batches have all their records. A batch that is gone proves nothing, and the job must go on, since retention and compaction take batches every day.
That leaves [a few cases](../docs/kafka.md#lost-records). A source now keeps any text with an offset, where it kept a number. That raised the versions of checkpoints, exports and the job's messages.

A stand-in now reads the latest checkpoint under the settings that it is to check, as the rest of the check always did.

## A tenth round

This was at `023d2db`, on loopback, with three machines and little load. Nothing was mended in this round. We found no wrong answer, no loss, and no "well" of a failing job.

### What broke

Each of these happened in two runs of two.

- **Compaction and a new replica stop the job for good, though Apache Kafka has lost nothing.** Make a compacted topic with `segment.ms=500` and `min.cleanable.dirty.ratio=0.01`, on the first of two brokers.
  Send key `a`, restart that broker, send key `b`, and let the job commit both. Stop Weir. Restart the broker again, and send `b` and a few other keys until the old `b` is compacted away.
  Move the partition to the second broker, and start Weir. It says "Kafka has lost records", and neither `weir restart` nor moving the partition back mends that. Without the move, the job goes on.
  A new replica learns leader epochs from the batches that it copies, so it never hears of one whose batches are all gone. It then answers a fetch with a diverging epoch, though the next epoch that it knows begins at the job's offset.
  The fetcher takes every such answer for a loss. That rule is older than the comparison of batches.
- **`VACUUM FULL` can deadlock with the job until somebody cancels it.** Run it on the whole database, again and again, beside a loaded job with an interval of 1 s. The 4th hung in one run, and the 23rd in the other.
  The first writer's prepared transaction keeps a share lock on `SCHEMA_weir.tables`, and `VACUUM FULL` queues for that table. The coordinator's new check before deciding queues behind it, and times out after 30 s.
  The next generation queues there too, before it would roll back the prepared transactions. PostgreSQL sees no cycle, and `weir restart` does not help. After 90 s we ran `pg_cancel_backend` on the vacuum, and the totals were right.
  No document says to do that, and the status says only "lock timeout". For the first 30 s it blames a slow stage.
  In one run of the ninth round's build, a vacuum hung on `receipts` instead, and the job freed itself after 30 s.

### What held

Each of these ran once. The ninth round's four attacks failed: both faulty copies were refused, no epoch was decided across two servers, a stand-in checked a moved bucket, and a cold backup of Kafka kept the job stopped.
It also stopped if the backup had outgrown it while Weir was down, after a restart and an upgrade, and it went on when the right log was back.

Three brokers with compaction, tombstones and aborted transactions were killed in turn and then together, and the job counted each of 10,700 committed records with a key of its own once, and no aborted one.
It went on when retention had deleted its last batch, through restarts and moves of the partition.

PostgreSQL's total of readings was right after two crashes, a failover to a synchronous standby, `VACUUM FULL` with checkpoints paused, and two right copies, with changes expiring after 5 s.

Not tried: real power cuts, secured clusters, Kafka before 4.2, `pg_upgrade`, a copy taken after rows were deleted by the job, and large state.

### What was done about it

**Neither is mended yet.** [docs/postgres.md](../docs/postgres.md) now says to cancel the vacuum. The coordinator should roll back an undecided epoch before it takes any lock.
For Kafka, a diverging epoch that ends at or after the job's offset can also be a real loss, after an unclean election. So the comparison of batches has to decide that case.

The test of a machine whose file lists the voters in another order failed in about one run of twenty. Voters name their leader by its place in the list, so that machine
was sent round in a circle, and its search left out the one voter that it had tried first. It now goes back to that one.
