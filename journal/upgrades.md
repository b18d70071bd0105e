# Upgrades, savepoints and look-ups

## "It decodes" proves nothing

The obvious check is to have the new program restore the checkpoint. But the encoding has no names or tags. A test now shows
what that means: 500 cents saved as `u64` come back as 250 in an `i64`, and as 2 when two fields change places. Neither is an
error. Before this, a restart compared only the states' names, so it would have billed from such numbers.

| option | why not |
| --- | --- |
| a format that describes itself | the same encoding carries every record between workers, so every job would pay. Not measured |
| a version that the author declares | it is forgotten just when it matters. Kept for what no type shows |
| `serde-reflection` | as far as we know it lists types by name, so `Period<Price>` and `Period<Contract>` in one value would clash. Not tried |
| **trace the types ourselves** | chosen: 250 lines, and no work for any record |

The tracer lets a type deserialize itself from made-up values, and notes what it is asked for. Names of types count, because
`(Account, Tariff)` and `(Tariff, Account)` are both two integers. The price is that a harmless rename needs `serde(rename)`.
The token of a made-up key is recorded too: with another `Key::token`, every key would look new. A type that packs itself into
bytes cannot be traced, and then we refuse rather than guess.

## The switch is part of a command that exists anyway

The coordinator could stop after a checkpoint and then name the new program. That is two steps, with a crash between them. Instead
the command that completes the checkpoint also switches the release and fences the generation. The new coordinator finishes that
checkpoint's commits if the old has not, as after any crash. That is why a sink could not be dropped, [until later](sources-and-sinks.md).

Two cases shaped it:

- The commonest reason for an upgrade is a program that fails, and so completes no checkpoint. So beginning a generation switches too.
- A check takes time, and meanwhile an earlier upgrade may complete a checkpoint with other states. So the command names the generation
  whose checkpoint was checked, and is refused if another has completed one since.

One run, on a computer that was busy with other work, with 400,000 meters, 8 workers and 10 s checkpoints: the whole command
took 0.84 s, and the new program's first commit came 0.32 s after the old one's last. Every bill was right. A savepoint took
0.28 s, a look-up 0.08 s, and an export of 27 MB 0.78 s. None of this was measured at full size.

**A test that proved less than it seemed.** The race of upgrades with crashes passed 200 seeds at once. With the fence taken out it
passed all 20 seeds tried, too. It checked only that versions never go backwards, and machines kill old processes soon enough for
that. It now also checks that the old program completes at most one more checkpoint, and it catches the planted bug.

**The cost elsewhere.** A machine hashes the job's program when it starts, and for billing that is all 228 MB of `weir`. Each machine
keeps one more watch on the catalog.

## Look-ups run in a process of their own

A worker has the key in memory, but as of an open epoch, which a crash may undo. So the job's program is started as a tool, and reads
the checkpoint's files for a range of one token. That costs a process for each question, and the job nothing.

## An export is entries, not files

Copying a savepoint's files would be quicker. But they are ordered by tokens, which come from the cluster's secret, so the new cluster
would have to share that secret, and with it the name of its folder in a bucket. Entries are dealt out again by the ordinary import.

## What a review found

Each of these has a test that failed first.

- **One made-up key was too few.** All of its numbers were 1. So placing a key by its second field instead of its first gave the
  same token, and so did `id / 100` for `id / 10`. Both upgrades were accepted. There are now 12 keys, whose parts differ, and most
  of whose numbers are large. Two programs are compared on the keys that both have made, so an enum may still grow.
- **The check itself could stop a job that had never been upgraded.** A `Key::token` that panicked on the made-up key killed the
  coordinator at its start. A `serde(transparent)` type that contains itself overflowed the stack. Both now count as types that
  Weir cannot see into.
- **Going back could count records twice.** A dropped source lost its offsets, and the state kept their effect. With the old program
  back, 2 records of a key counted as 3. Checkpoints now keep the offsets of dropped sources.
- **The checkpoint does not know all tables.** The ledger keeps one that was dropped, and refuses some names. An upgrade that met
  either was accepted, though the ledger would then refuse its tables. Remembering dropped tables in the checkpoint would have missed
  those of a program that never completed one. So each sink is asked, with `Sink::check`.

One more was found on real processes, and has no test, since only its speed shows it. We paused the leading voter during the last check
of an upgrade. Two of three machines then started the new program 37 s after the switch: a watch without a session waits that long
for a silent leader. A machine that is told to copy a program now also asks the voters once a second, for 90 s. In one run
after that, all three switched within 2 ms of each other.

## Damage that looked like a format

In one simulated run of 749,000, a voter's journal was damaged so that it began with a sound record, but not that of its version. That meant
"older than versions", so the voter refused to start, for good. We first guessed that any record but the owner's could be called damage, and the
seed still failed: a journal without its first record is exactly what an old one looks like. So now the machine refuses an old folder, which it
knows by the note of its owner, and to the voter a missing version is always damage.

A reviewer found the price. An old folder whose note of its owner is missing or unreadable is taken for a new one, and its voter drops its journal.
So does one whose hidden `weir meta` is run by hand. Only builds from before any release wrote such folders. Now a machine refuses a
folder that has a journal or copies and no note of its format, a note that cannot be read is an error, and a role does not run by hand on data.
To the voter a missing version is still damage, so the stall is not back.

Playing the careless operator showed two more. Two stores' folders that were swapped, as two data disks might be, were accepted, and a store deletes
copies that are not its own. So that folder has a label now. And a machine read the plan in its folder before it asked whose the folder was.

Two fault tests corrected us. We first refused a missing note of the owner too, and the test of a power cut that zeroes it failed. And the label was
first an empty file, which `weir chaos` reported as an orphan. It is now an extended attribute. A plain `cp -r` drops that, so a store's folder that was copied that way into
another machine's is still accepted. So is a whole folder that has lost both the label and its note of the owner, though its voter refuses the journal.

## Copies of programs

- Each machine checks its copies all the time, and reads them through once an hour. One that is damaged or gone, as after the loss of a disk, is made
  again from PATH, from a running process, or from another machine. Until then `weir status` says what is lacking. Only a machine that can get
  the program from nowhere runs no worker and no coordinator.
- The billing job's program is `weir` itself, and is named in the same way. So a new `weir` never changes the job's logic unasked.
  Machines keep a copy of it too, if that leaves 512 MiB free, and otherwise warn. Of those on one computer, only the first does so before the file is replaced.

The first read of all state after an upgrade took about four seconds for each GB of a worker's share of the archives.
