# An epoch's way to the bucket, and around it

## The problem

With a bucket, each worker made a PUT for its tables and one for each archive in every epoch, whatever their size, and a checkpoint waited for all of them for as long as it took.
Five workers at 1 s made 11.7 PUTs a second. By that count, 120 workers would have paid $3.00 for a billion readings in requests alone.
Behind a bucket as slow as a cloud's, the worst lag was 1.96 s where 2 s is promised, and an outage stopped all commits. The ledger's rows were about to go there too.

## Falling back

An appender that is told `bucket_first` makes an object of each write, unless the write is small, or the bucket is late. A span's id already says where it lies, so readers needed no change.

| option | outcome |
| --- | --- |
| Wait for the bucket | What there was |
| Send a second PUT when the first is late | It helps with one slow request, but not with an outage. Not built |
| Race the stores against the late PUT | A cancelled append costs its extent, and the stores nearly always win. Not built |
| **Give the bucket half an interval, and then write to the stores** | Chosen |

A record waits up to one interval for its barrier, and two are promised. So the bucket gets half of the second. A worker is not told of a new interval, and goes by the time between its barriers.

After one late write a process avoids the bucket, so only that one epoch pays. It comes back once a small object has been taken in time.
The late upload goes on meanwhile. A bucket that is full would otherwise pass the trial, and the status would show no error.

At first every late write led to a listing and a trial. Behind the slow bucket, on a computer at a load of 110 to 140, about 40 of 290 writes came late, and with the epochs that then avoided the bucket, 13 of 40 bytes a reading still crossed zones.
So an upload that ends within twice its timeout is excused, unless the one before was late too.

**A PUT costs as much as sending 125 kB to two other zones,** so smaller writes go to the stores.

## Reading back belongs to the write

The coordinator used to read from each new object just before its decision. If an outage began between a worker's PUT and that GET, the checkpoint could neither complete nor be given up, since a recovery needs the bucket too.
So the worker now asks the coordinator to read while it still has the bytes, and a GET that is late or finds nothing sends them to the stores. One timeout covers both requests.
An epoch then waits for the slowest PUT and GET of one worker, and not for the slowest PUT and then the slowest GET.

All workers ask the same coordinator, so machines that are led to two servers cannot agree in pairs. Those on its own machine also ask another.
Before the decision it still reads from any object of the manifest that nobody has asked it about, which covers workers of 0.3.0.

## Signs of a copy or a rollback

Voters with old disks are found out by objects that they have never named, and each object that they name hides one such sign.
So a process names none until it has listed the bucket, and lists again after each late write that is not excused. If the coordinator then finds a sign, it completes no checkpoint.

A recovery does without the listing only if the bucket has answered since most voters last restarted. Going on after the 40 s for which producers wait would have reused epochs that are not reused today.

Each idle worker used to write a sample, so that the bucket showed how far the job had got. Now the coordinator writes one for the job, only after an epoch without objects, and no checkpoint waits for it.

A move to a copy of the bucket was guarded by epochs, since each had a new object. Epochs now go on while the old bucket is away, and it may come back just after the copy was checked. So the command also names the newest object that was checked.

## One write for state and rows

The ledger's sink writes its rows, and the worker's changed pages ride in front of them. `Prepare` confirms both, so the pages need no command of their own. If it is refused, each side writes again by itself.

Rows stay for two hours, and the pages stay with them. In a bucket that costs about a cent for a billion readings. On the stores, a job with 30 MB of changed state in each second and hardly any output would keep 650 GB.
So pages that are over twice the size of the rows are written apart there. Archives never ride, since their runs outlive both.

A snapshot used to wait for a write of pages that was under way, and then made its own. The two now run side by side.

## Requests

One priced run of 90 s with each build, at the same time, behind the slow bucket. Every bill was right in both. The later build also has the ledger's rows in its objects.

| for each checkpoint | before | after |
| --- | --- | --- |
| PUTs of five workers | 11.3 | 5.1 |
| their GETs | 14.0 | 7.9 |
| the coordinator's GETs | 11.4 | 6.1 |

The computer's load was about 200 on 32 cores, and both runs fell over 20 s behind. So they say nothing of lag.

## Where features meet

| it meets | what happens |
| --- | --- |
| names that are dropped or used again | Nothing here has a name |
| backups, restores and copies | They go by spans, wherever those lie. A copy's objects stop commits as before, and are looked for when an outage ends |
| expiry, compaction and merges | A shared object or extent has a reference from the checkpoint and one from the ledger, and lives until both are gone |
| rescales and upgrades | Below cluster version 3 a worker asks nobody to read, and the coordinator reads before it decides. An outage that begins in between then holds that checkpoint |
| a slow bucket, and a full disk | If the bucket is away and the disks are full, writes wait for the stores |
| a second job, and few rights | Each job's processes judge the bucket for themselves |
| a crash at each step | An object that nothing references dies with its writer's session |

The stories `bucket` and `meeting` draw the least size of an object, so that writes go both ways. `traps/bucket_outages.rs` has the outages.
