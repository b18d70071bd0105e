# One home for the settings

## The problem

Every process read its settings from its own machine's `cluster.toml`. Nothing made the copies agree, and the documented way to change a
setting, editing every copy and restarting a zone at a time, made them disagree on purpose. We reproduced three failures on `5705953`:

| the mistake | what happened |
| --- | --- |
| `[kafka]` added, and `weir restart` | A restarted worker read Kafka at the built-in log's offsets, under a coordinator that still had the old file. Meters ended with 30 of their 50 acknowledged readings |
| One machine back with an old file | Its broker set the retention for everybody when it started. The log lost 5,923 of 7,157 records, and the status said "All is well" |
| `[postgres]` taken out, and a restart | One worker prepared in the built-in ledger and the checkpoint completed. The job never committed again, even with the file put back |

Reading found siblings. Until the first `weir rescale`, the store that started last decided how many copies there were, from the length of its
file's list of machines. A store took its zone from the file. Each role read the file again whenever it restarted, so a slip of the keyboard
turned the next crash of any process into a lasting one.

## The options

We built only the last. The others fail on paper.

| option | why not |
| --- | --- |
| Compare a hash of the file in every handshake | No setting could ever change without stopping the whole cluster, and the file that a majority has need not be the right one |
| Put the first settings in each voter's first snapshot | Voters that were formatted from different files would apply the same log to different states, and nothing would notice |
| Send the job's settings with each deployment | Right for the interval. But a coordinator's sources, sinks and bucket are built when it starts, and tools need them too |
| **The catalog, founded by a command of which the first wins** | |

`weir format` leaves the machines and the first settings in a voter's folder, and its machine proposes them once there is a quorum. A machine that has
heard of no plan runs only its voter. After that, one command replaces the settings, and only if they are still those that it edited.

**A change to the job's settings is a new release of the same program.** Upgrades already had all that was needed: a number that fences old
coordinators, workers that refuse a coordinator with another, and machines that restart both. A process reads the settings after it has been told its
release, so they can be newer than that release but never older, and then it is fenced. Unlike an upgrade it does not wait for a checkpoint.
That would need the catalog to hold two sets of settings, to save the replay of at most one interval. And the usual reason to change an
address is that no checkpoint can complete.

**Identities.** Kafka's topics had ids in each checkpoint already, but only the coordinator compared them, and the built-in log had none. Now it has, and sinks
have too. `weir set` has the job's own program connect with the new value, and compares. It asks only the system whose setting changes.
Asking all would leave no way out if two had moved at once.

PostgreSQL needs no new token: the schema already names the cluster that owns it, and its newest epoch shows an old copy.

The built-in log's identity is checked on every connection, which costs one more request for each. Two clusters on one computer can be given
the same port while one is down, and the Kafka protocol does not say which cluster a fetch is meant for.

## What a file may still say

We would have liked `cluster.toml` to hold only addresses. But real machines are founded by copying one file, and a second file that somebody forgets would
silently found the cluster with the defaults. So the sections stay legal, `weir configure` writes only those values that are not
defaults, and `weir up` writes none. Any value that is written and differs from the catalog's is reported. The price: after `weir set`,
the status asks you once to delete a line that you gave to `weir configure`.

## What is left

- A machine that has lost its disk, and cannot reach a quorum within three seconds, starts its voter by the file's list of voters. With a wrong list it gets
  a wrong slot, and refuses to start under the right one until its folder is emptied again.
- The check of a new connection runs on one machine only, so a password file that is missing elsewhere shows up as a failing job.
