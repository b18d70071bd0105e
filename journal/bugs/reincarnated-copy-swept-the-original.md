# A reincarnated copy deleted the original's objects

**How it showed.** Copy a stopped cluster's folders, run `weir reincarnate` on the copy, and start it. Its first sweep deleted all that the original had put in the bucket since,
which included the only copy of its settled log. It was found by reading. Even an original that had not run since lost its last checkpoint, as soon as the copy had one of its own.

**Cause.** A new incarnation took every id below its first for its own. Any such object that its catalog did not need was then dead.

**Fix.** The catalog notes where the incarnation's own ids begin, and a sweep deletes nothing below that (`catalog/src/extents/objects.rs`). `weir take-over` lifts this, in a running cluster.

| who could delete what | what prevents it |
| --- | --- |
| the copy, the original's newer objects | it spares all that is older than its own first |
| the copy, an object of both that only the original still needs | the same |
| the original, an object of both that only the copy still needs | a broker of the copy uploads a flag in its first round, and the original's sweeps stop at any flag that is not theirs. Before, a copy that had nothing to upload stayed unseen |
| a restore into the prefix of an earlier restore. Only the backup's own prefix had been refused | it is refused if the folder has an object that is newer than the backup. If one appears later, it counts as a copy's, and holds up the sweeps |
| anybody, by overwriting | as before: no name is used twice, and a restore writes only the bytes that the name has always had |

| other option, on paper | why not |
| --- | --- |
| Refuse `weir reincarnate` for a cluster with a bucket, unless it is given an option | The command sees only a folder, and the settings are in the catalog. And the operator would have to give up the original before seeing that the copy works |
| Treat the former incarnation as any copy, which holds up all sweeps | An original that has not run since shows nothing, and loses its checkpoint. And the bucket grows without a limit, where now it keeps what it had |
| A folder for each incarnation | The copy would have to fetch and upload weeks of log before it starts |

**Cost.** Until `weir take-over`, the bucket keeps what it had at the reincarnation, also past its retention. `weir status` does not say so: only `weir reincarnate` does.

**Tests.** `a_reincarnated_copy_and_its_original_delete_none_of_each_others_log_until_one_takes_over`, in `simulation/tests/traps/bucket_incarnations.rs`, catches the old behaviour as the planted bugs
`incarnation-sweeps-the-former` and `incarnation-leaves-no-flag`. On real processes: `a_reincarnated_copy_deletes_only_its_own_objects_and_the_original_can_go_on_without_it`, and a second rehearsal in `operate/backups.rs`.
The test that demanded the old deletion now runs `weir take-over` first.

**Left.** No cluster knows of a copy that has never started, so until then the original deletes what it has no more use for. The copy's job then refuses to start, and its missing log gives errors.
`--nothing-lost`, `--take-over` and `weir take-over` are believed. So is whoever copies one incarnation's objects into an older one's folder, and leads it there with `weir set s3`.
