# A view that was added later counted another copy of an id

**How it showed.** [An attack](../sql-jobs-attacked.md) sent copies of one id with different amounts to several partitions, and then added a view. Two views of one epoch had sums of 1,059 and 60.
The test written for it showed more: even the *number* of rows differed, 1,078 against 800. Its ids had been used again after their horizon.

**Cause.** A new view's history came from reading the topic again, and that reading decided afresh which copy was first. The decision depends on which partition is read first.
It also shared the first reading's clock of expiry, which had long passed the history.

**Options.** They were weighed by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| refuse new views on a source with `dedup_by` | that is the commonest source, and the commonest upgrade |
| refuse only once differing copies were seen | each id would need a hash of its row, and one bad record would bar upgrades for good |
| let the earliest append time win | a copy that is read later would take back a row that has counted, so the source would no longer only add |
| keep the winner's offset with its id | ids may expire long before their records do, and each would be larger |
| **keep the offsets that were dropped** | chosen. The cost follows the repeats, and not the ids |

**Fix.** `sqljob/src/repeats.rs` keeps them for each partition, 256 to an entry, each as its distance from the one before. History passes that list in place of the ids, so a replay no longer stores a second set of ids.
Every five minutes a worker asks where the partitions begin, and forgets what lies before. It costs one more stage, and each row carries its offset to its id's worker.

**What is left.** A source whose *statement* changes judges all records again: the copy that counted may now be a reject. All of its views are then new, and agree with each other, but may have another copy than earlier epochs had.

**Tests.** `a_later_view_counts_the_copies_that_the_first_did_though_their_ids_are_long_forgotten` failed before the fix. The storm of upgrades catches two bugs that are planted in the list.
