# Copied folders passed for the original

**Found by** independent tests of the operator's tools.

**How it showed.** In two ways, acknowledged records were gone and their offsets were given out again.

1. Copies of four voters were put back beside a fifth, which had been switched off since they were made.
2. A copy of a running cluster was put back with `rsync`.

**Cause.** One voter with its recorded folder counted as proof. And the note that shows a file was put back was renewed only at a start, so a later copy had the present one.

**Fix.** From cluster version 2, the cluster is closed if at least two voters have other folders, and no more than that have kept theirs. The record is not overwritten then, and a majority of recorded folders opens it again.
That is for two new folders of five, when the leader hears the fifth voter late. We guessed that it would also let two of three originals return, but they are old disks by then, and the boot gate holds them.

A voter renews its note each second, and `weir down` once more. A note that was copied also cancels `--nothing-lost`, so a copy of a marked or restored folder that has yet to start is closed too.

| option | why not |
| --- | --- |
| Count changed folders against all voters | The leader may hear two of them first, record those, and then the third |
| The journal's `ctime` | `chown -R` changes it |
| The journal's birth, in the note | `cp` overwrites a file in place, and keeps that |

**Cost.** Two small syncs a second on each voter's disk, on a thread of their own. Moving two of three voters' folders at once now needs `weir reincarnate`.

**Tests.** In `cli/tests/operate/numbers.rs`: `copies_are_closed_beside_a_machine_that_has_kept_its_folder`,
`a_journal_that_was_copied_from_a_running_voter_is_noticed_when_it_is_put_back` and `the_word_that_nothing_is_lost_is_not_copied_with_a_folder`.

**Left.** A copy from the last second before the voters were stopped by anything but `weir down`. And a journal that is put back without the note.
