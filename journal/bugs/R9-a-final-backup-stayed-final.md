# A final backup stayed final after its cluster was opened again

**Found by** an independent test of the operator's tools. That a copy of it stays final was a known issue.

**How it showed.** A move was called off with `weir reincarnate`, and the cluster went on. Its old final backup was restored later without a jump, and a consumer missed all new records.

**Cause.** A backup was final unless its place had a claim. `weir reincarnate` left none, nor did a restore with `--jump --take-over`, and a copy of the place gets none.

**Fix.**

- `weir reincarnate` reads the closing from the journal, and marks the backup as used first. If it cannot, it refuses, unless it is given `--without-backup`.
- The closing records the identity of its place: the births of the folder and its label, or a bucket's address. Any other place is a copy, which jumps unless it is restored with `--nothing-lost`, and is refused by `--reopen`. That needs cluster version 2.
  Without an identity, a place is a copy if the original is still at its path.
- [The computer's record](R8-an-older-backup-went-below-used-offsets.md) says which incarnations jumped in the original's stead. A final backup from before one of those jumps.

| option | why not |
| --- | --- |
| Tell the operator to delete the backup | A warning is no fix |
| Refuse a copy | A refusal would stand in the way of a recovery, and a jump loses nothing |
| Take every final backup of 0.2.0 at another path for a copy | A move that is under way during the upgrade would jump, though its manual allowed that |

**Cost.** A final backup that is carried over by `scp` needs `--nothing-lost`. A closed cluster whose backup is in a bucket needs `--reopen` or `--without-backup`.

**Tests.** In `cli/tests/operate/numbers.rs`: `a_closed_cluster_is_reincarnated_only_once_its_backup_is_no_longer_final`, `a_final_backup_jumps_after_a_cluster_that_has_jumped_in_the_originals_stead` and `a_copy_of_a_final_backup_is_final_only_on_the_operators_word`.

**It remained on real machines**, as an independent test of the fix found: only `--take-over` made a restore there count as the original's replacement.
Now a broker at an address of the original's does too. Another network may have the same addresses, so that gives it none of the original's groups in Kafka, and at worst costs a needless jump.
The test is `a_final_backup_is_no_longer_final_after_a_restore_at_the_originals_addresses`, in `deployments.rs`.

**Left.** A snapshot of the place's whole disk, and a place from which only the claim was removed.
