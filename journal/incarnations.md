# Incarnations: restores, copies and new foundings

## The problem

Five known issues had one cause: a cluster could not say which of its lives a number, a folder or a write belonged to.

| issue | what happened |
| --- | --- |
| [restores](bugs/offsets-given-out-again.md) | after a restore, a consumer skipped 50 of 80 new records, and a reader of `_changes` missed a change |
| [A25](bugs/A25-old-copy-rolls-back-epoch.md), [A26](bugs/A26-sweep-with-old-disks.md) | a copy of a cluster took over its PostgreSQL or its bucket |
| [founding](bugs/former-founding-halts-the-new.md) | one machine of a former founding halted the new cluster |
| [A14](bugs/A14-lone-voter-file.md) | a file that listed one machine founded a cluster of its own |

Each had a proof that no fix is possible. Each proof says that two cases look the same to the cluster, and each is right. So the fixes add what the proofs assume to be missing:
the operator's word, the identity of a folder, and a count in the file.

## The design

`weir reincarnate` puts an empty file in each stopped machine's folder. It is the old `accept-loss` file, so the old recipe now jumps too. The leader's first change is then `Reincarnate`, which replaced `Resume`.
It picks one number N (`catalog/src/incarnations.rs`), and everything else is a mechanism that existed:

| what | goes on from | and so |
| --- | --- | --- |
| epochs | N | sinks hear of it by `Sink::skip`, as when one is added late |
| offsets | 1,000 N | the index has a hole, and a fetch gets what follows it |
| generations | N | PostgreSQL's fence records the incarnation, with no new column |
| objects' counter | N / 16 | the bucket is "newer than the catalog" to the former incarnation, and its later objects are dead to this one |
| positions and bookmarks | carry N | a caller with an unknown position of an older incarnation is turned away. Any other still halts the cluster |

With `--nothing-lost` only the generation jumps, and the stores must vouch first, so a false claim still halts the cluster if a disk knows better.

### How far to jump

| option | why not, or why |
| --- | --- |
| A fixed step, as etcd's `--bump-revision` | two restores from one copy give out the same numbers. That is the bug again |
| A random step | the second restore is lower than the first half of the time, and then consumers get "out of range" and reset |
| The clock alone | a clock that is behind gives out numbers again |
| `max(clock, highest counter + stride)` | two restores from a copy that is younger than the stride (11.6 days in milliseconds) both take the second term |
| **Clock + a stride for each incarnation so far. If that is under the highest counter + stride: that, plus a random part** | the first restore needs no clock. The clock only orders siblings, and without it they are far apart |

The factor 1,000 keeps offsets under 2^53, which JavaScript's clients and `jq` need. It also bounds what the clock orders: the first of two siblings may take 1,000 records in a partition, and one epoch, for each millisecond between them.
What is left: a sibling that is lower. That takes a clock that went back, or a copy with fewer incarnations behind it within 11.6 days for each. Its readers get errors, and are not passed in silence. For epochs that took
a rule of its own: after a loss, a query that starts over 1,000 epochs beyond the head is refused.

### A gap at the end of a partition

Jumping only at the next append would leave a consumer at a lost offset "out of range" until then. Jumping at once leaves `kcat -e`, and the job, short of an end that no record reaches. So the broker makes up an empty batch at the gap's last
offset, which is what compaction leaves in Apache Kafka. Partitions that are made later begin with the gap too, since a reader may remember a topic that only the lost history had.

### Who has to say it

- The file used to be deleted at the start. A crash before the first change would have lost it, and the cluster would have served without a jump. It now stays until a timeline has begun with that run of the voter.
  A crash just after that cost a second jump, which [was not harmless](bugs/W4-a-restore-went-below-an-earlier-one.md).
- If the leader's own file decided, a machine that was started late could make a running cluster jump, and one that was forgotten could win the election and not jump. So voters tell each other, and most must have it.
- Formatting does not count as the operator's word. The argument in [founding](bugs/former-founding-halts-the-new.md) stands, and so does its test of voters that are formatted by mistake.

### Telling a copy

The catalog keeps the birth time of each voter's folder. If none of the voters that the leader hears has the one on record, the cluster is a copy, and its job touches no database or bucket. One disk at a time can be replaced freely.

| identity | why not |
| --- | --- |
| a random number in a file | it is copied too |
| the path, or the address | changes when a folder is renamed or a machine moves, which makes no second cluster |
| a file's `ctime` | changes with `chown -R` and with backups by hard links |
| device and inode | devices are numbered afresh at boot, and a new disk gives out the same inodes. The inode is the fallback where there is no birth time |

The birth time is compared only for equality, so no clock's order matters. A copy does not jump by itself: a move would then leave gaps, though nothing was lost.

### A14

`weir configure` writes `voters = N`, and `weir format` refuses a file that lists another number, or one voter and no count. The voter itself still cannot tell, so its expected failure became a test of the command.

## Wrong guesses

- The generation first jumped at once, always. But generation 0 means that a job can still take an import, so a cluster that was founded again began empty and refused its history. That one now jumps at the first claim.
- The first test of a consumer passed with 0.1.0 too: kcat came back before any new record, was told "out of range", and went to the end just in time. It is now paused until the log has grown past its offset.

An independent check found more, and mended it: [attempts-on-incarnations.md](bugs/attempts-on-incarnations.md).

## What is left

All are in [the guarantees](../docs/guarantees.md#what-no-system-can-promise).

- An image of whole disks keeps birth times. So the two expected failures of A25 and A26 stay, for that case.
- A copy that was put back and started without the command still gave out numbers again. It is [now closed](backup.md#copies-of-folders) until the command has been run.
- A folder of 0.1.0 has no identity on record until its first start, so a copy that was made before then is not noticed.
- A view in PostgreSQL cannot see its reader's condition, and any row that `epoch > 812` meets is met by `epoch > 800` too. So there every reader that crosses the gap gets the error.
- A restored cluster does not roll PostgreSQL back. A newer database is refused, as before.

## Tests

`cli/tests/operate/incarnations.rs` has real processes, with kcat, psql, PostgreSQL and an S3 server. `store/tests/stories/histories.rs` cuts the power around the first change, and shows that old disks within an incarnation still halt it.
The `restores.rs` of the log and of the ledger were expected to fail, and now pass.

Against 0.1.0, with its recipe in place of the command, the tests of real processes failed: `epoch > 16` gave 11 rows and no error, copies took over, the former store was not turned away, and the short file was formatted.
A cluster of 0.1.0 that was reincarnated passed the auditor unchanged (86,052 records), which never took offsets or epochs to be dense.
