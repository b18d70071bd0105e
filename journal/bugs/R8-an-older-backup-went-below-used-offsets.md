# A restore of an older backup went below offsets in use

**Found by** an independent test of the operator's tools.

**How it showed.** Back up to A and restore. Back up to B and restore. Then restore A. With right clocks, the offsets began a trillion below a consumer's, which got no new record.

**Cause.** An incarnation's number is the clock plus a stride for each incarnation in its catalog. A's knew of none.

**No formula can mend it.** The restore of B must be a stride above the first of A, for that is promised and needs no clock. So the second restore of A, seconds later, must be more than a stride above the first.
Offsets under 2^53 have room for 7,000 strides. So a restore must either learn of the others, or give up the stride.

| option | why not, or why |
| --- | --- |
| The clock alone, and a stride only if it is seen to be behind | It orders any tree with right clocks. But a cluster's safety from its own lost future would rest on a clock, and the promised jump would go |
| Drop the count, and keep the stride | B's restore is still a stride ahead |
| Have B's restore write to A's place | It would write where the operator did not say, and the catalog does not know how to reach a bucket |
| **A record outside the folders** | Chosen |

**Fix.** `weir restore` and `weir reincarnate` reserve the number before the cluster starts (`catalog/src/incarnations/reservations.rs`), above all that they find in `/var/tmp/weir-UID` and in the backup's place, and record it there (`backup/src/register.rs`).
An earlier reservation is left the time that has passed, at least a million, and a whole stride if the clock is seen to be wrong. A stride each would let hourly drills use up the numbers in ten months.

The number goes into the file with the operator's word, and the leader takes the highest that any voter has. It stamps the change with the time that gives this number, so 0.2.0 applies it alike, and no cluster version is needed.

**Cost.** `weir reincarnate` replays each voter's journal. A restore writes an empty file to its backup's place, if it may.

**Tests.** `an_older_backup_or_copy_goes_on_above_the_restores_of_later_ones`, in `cli/tests/operate/numbers.rs`. Three seeded properties in `reservations.rs` grow trees of 30 incarnations, with right and wrong clocks.

**Left.** If A is restored on computers none of which saw B's restore, within 11.6 days for each incarnation between them, it is still lower. So it is after restores that 0.2.0 made.
`with_no_record_an_older_backup_goes_on_above_the_restore_of_a_later_one` is expected to fail.

## A second attempt

**The job's bucket is now a record too.** A restore lists it anyway, and the ids of its objects show each incarnation that has written there. It reserves a stride above the highest.
The test is `with_no_other_record_an_older_backup_goes_on_above_what_its_bucket_has`. A database with later epochs [closes the cluster](R7-images-of-disks-passed-for-the-original.md#whole-computers), and the next jump passes them.

**With no record at all, four formulas were tried** in a model of the property test: 300 trees of 30 restores, with right clocks.

| number | trees with a restore below an earlier one | trees with a jump of less than a stride |
| --- | --- | --- |
| The clock, and a stride for each incarnation (today) | 300 | 0 |
| The clock, or a stride above the catalog if that is more | 300 | 0 |
| The clock, and a stride only if it is seen to be behind | 0 | 300 |
| The second, with a clock that counts four times as fast | 255 | 0 |

**No formula can have 0 in both.** Let f(t) be the number of a restore of A at time t that finds no record. Restore A at t, back that up, and restore the backup at once: it needs f(t) + a stride, without trusting a clock.
A minute later, A is restored elsewhere, and sees just what it would have seen had none of this happened. So f rises by a stride a minute, and passes 2^53 offsets, and the counter of objects, within five days of any date.
The third row gives up the stride instead. Then a clock that is behind lets a cluster reuse its *own* offsets, and readers skip in silence, where today they get an error.

`with_no_record_right_clocks_order_any_tree` is the property for this case, and is expected to fail.
