# Checks that can fail

A review broke Weir on purpose, and the tests still passed: with the syncs deleted from the real disk code, with two copies in
place of three, with the third copy not synced, and with a restarted voter free to vote twice in a term. And a planted bug counted as
caught by any failure at all.

## Real syncs

A killed process loses nothing, and the simulator has a disk of its own. So nothing ran the real syncs against a power cut.

| way to see what reaches the kernel | why, or why not |
| --- | --- |
| a preloaded library | `rustix` makes its calls without the C library, so it would miss every write |
| a block device that drops writes, or FUSE | needs root, or a device that containers lack |
| **`strace`, and a model of the disk** | needs nothing, and sees the calls themselves |

`cli/tests/power_cut` runs `weir up --secure` under `strace`, loads it, kills it, and takes from its folders every byte and name
that no finished sync covered. The cluster must then start, and have every record. It takes about 7 s.

Two syncs hide behind others, and needed more. A direct write is covered by the next small write's sync, so the last record before
the cut is a large one. And founding syncs some folders twice, so the test also demands, at every sync of a voter or a store, that the folders
above are already safe. Our first run saw no direct write, because `rustix` calls `open` and we had traced only `openat`.

We then deleted syncs from the source, one at a time:

| deleted | how the test failed |
| --- | --- |
| a file's data, or a folder's names, in `runtime/real` | the cluster does not start again |
| the same, for direct writes only | the large record cannot be read |
| the cluster's or the machine's folder into its parent | a voter's journal is synced in vain |
| the data of the owner's notes, the plan, `cluster.toml`, the authority or the users | the cut takes the file |
| the plan's new name; a process's folder into the machine's | **not at first:** other syncs of the same folder stood in. Now the test makes a folder anew while the machine runs, and minds an unsynced rename |
| the names of the owner's notes | **not at all:** the same folder is always synced a moment later |

Reading the code for this test showed one real gap: a store's folder that was made again while its machine ran was never synced into its parent.

## Three copies

Waiting for a loss cannot work: the storm spares all disks but one zone's, and two copies survive that. So the seeds now look at the disks.
All bytes come to count in one place, `Extents::confirm`, which comes before any acknowledgement, checkpoint or epoch. There every copy must have been
synced, in different zones, and there must be two, or from 20 s after the storm three. That is what `billing.md` allows.
Only about one seed in twelve still writes that late, which is enough: "always two" failed 10 of 120 seeds, and "the third is not synced" 105.

The check's first campaign failed 1 seed of 4,500, and the check was wrong. The storm had cut a file short between a write and its sync. The simulated disk now
counts what the process did apart from damage, and that seed passes.

## Planted bugs

Each now names the failure that it must cause (`PlantedBug`), in every crate's tests. Looking at why they had failed was instructive:

- `log-acknowledges-early` failed for offsets that it guessed wrongly. The checker now lets the consumer read on, so that it can tell a record that is lost from one that is elsewhere.
- Three bugs of the commit protocol were caught only as "no epoch within a minute". That failure now quotes the job's problem.
- `source-offset-off-by-one` was a timeout in all 120 seeds, because the oracle came after the wait. Now it is wrong rows.
- `store-skips-inventory` failed none of 120 seeds. A cluster that calls itself whole must now have a file for each copy that it trusts.

A catch that hangs on luck breaks the tests whenever a draw changes. So we counted, in 1,000 seeds, for eight bugs that had been caught late. Seven
showed their symptom in 12 to 91 seeds. `ledger-skips-fence` did in 2, and `bucket-skips-checksum` had been missed outright. Both now have a story of their own.

## Mutants

`scripts/mutants` runs cargo-mutants over the commit protocol, the boot gate and the sequencer, in stages from the crate's own tests to the seeds.

| | mutants that build | missed by the crate's own tests, before | missed by all stages, now |
| --- | --- | --- | --- |
| the catalog: job, ledger and sequencer | 176, and 199 since | 128 | 0 |
| the gate, and the replica's use of it | 72 | 14 | 0 |
| the coordinator's `commit.rs` | 25 | it has none | 4, explained |

We do not know how many of those 142 the slower tests would have caught. We began to find out, and stopped: each survivor cost a minute of four
cores at the next stage alone, against two seconds for a test of the state machine. So we wrote those tests instead. The ledger's commands had had none in their crate.

Six in `commit.rs` got past the scripted stories. Two told a sink to skip an empty range of epochs, which the seeds' sinks now refuse. The other four change
nothing but a warning, or nothing at all: `scripts/mutants-explained` says why.

The tool never deletes a statement, so it would not have found `raft.vote = raft.id`. The test that bore that name passed without the line, because the voter's
floor refused the rival first. The new one elects a leader whose first entry reaches nobody, and without the line it ends with two leaders in one term.

Two habits of the tool nearly misled us. Its trial run is of the mutated package, and not of the packages that are to test it, so a broken test would have
"caught" everything: the script makes that run itself, which stopped it twice. And `--re` does not filter mutants that delete a field.
