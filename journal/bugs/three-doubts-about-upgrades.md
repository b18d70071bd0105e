# Three doubts about upgrades in SQL, and four more that lay beside them

**Found by** reading the code before 0.4.0. They stood in the known issues as not reproduced. All three were real, each had a sibling, and the search for those found one more fault. All concern features that are new in 0.4.0, so no release has had them.

## A new source started late after its job had stopped

**How it showed.** An upgrade gave an added job a source of a topic with 8,000 records. The job's machine was down, so the new program completed no checkpoint. The job stopped for its budget, the records expired, and one more came. Once it was resumed, its view counted 1, `log_gaps` was empty, and the job was "on time".

**Cause.** A checkpoint shows a loss only in the topics that it has offsets for. An earlier fix had refused to resume a job that had no checkpoint at all, which is one case of that.

**The sibling.** A first read excuses all gaps up to the topic's end, since a compacted topic has some. If the job stopped during that read, compaction went on, and the new gaps were excused too. On real processes, the resumed job passed the place of a tombstone for a row that it had read before the stop. It stopped only because that run had a later gap too.

| option | verdict |
| --- | --- |
| Refuse to resume whenever an upgrade has no checkpoint yet, as for a new job | The only way on would be to remove the job, with all the state that it has |
| Note each new source's start when the upgrade is accepted | It says nothing of compaction, and a job that is never stopped has no use for it |
| Note what each partition had lost when the hold is lifted | Chosen. Nothing is lost while the log holds a topic, so that is the only moment that matters |

**Fix.** The catalog keeps each partition's start and its count of compactions from the stop until the next checkpoint (`ReadHeldInputs`). A first read begins at those starts, and no gap is excused in a partition that has been compacted since. The reader then stops like any other, and `weir skip-lost` lists what is gone. The refusal for a job without a checkpoint is deleted, so that job can now go on too.

**Wrong guess.** I first kept each partition's end, and excused the gaps before it. That is just where compaction makes its new gaps.

**Tests.** `a_source_that_an_upgrade_adds_just_before_the_job_stops_skips_nothing_in_silence`, and `a_first_read_excuses_no_gap_in_a_partition_that_was_compacted_while_the_job_stood_still`. Real compaction waits five minutes, so only a run by hand covers the second from end to end. With the fix, that job stopped at the tombstone's offset.

## A renamed source judged late records again

**How it showed.** A source was renamed and given one more column. The upgrade was accepted, and the sum of a closed window went from 3 to 1,003.

**Cause.** The check paired sources by name. It also let a change pass if the delay was the same and no partition could go idle, on the belief that the same records would then be late.
That belief was wrong in three ways. A new partition makes records late as an idle one does. A new column can turn the record that raised a partition's time into a reject, which is the case above. A later start leaves such records out. So renaming was not even needed.

| option | verdict |
| --- | --- |
| Note in the checkpoint whether the source has ever found a record late | The old source goes on judging between the check and the switch, for hours if the upgrade is staged |
| Have the new source take over the old one's verdicts | A changed delay is meant to change them, and the offsets of late records do not say what the new source's times should be |
| Ask for `--drop 'lateness of SOURCE'` whenever another source takes its place | Chosen. It needs only the two plans |

**Fix.** `sqljob/replacements.rs` compares the ids of sources' nodes. A source is replaced if the job, or one view or sink, stops reading it and begins to read another source of its topic. A rename alone changes no id.

**Cost.** Adding a column to a source with a watermark now needs the drop.

**Tests.** `no_name_lets_another_source_judge_a_closed_windows_records_again`. `checks/upgrades --windows` found an unasked change in each of its first 15 seeds on the code before.

**The sibling** is [V160](V160-a-changed-source-dropped-reused-ids.md). Its refusal left out every source with a start, since it advises one. So the source that it had advised could later be changed, and count reused ids only once. A source that replaces one with the same start is now refused too (`nor_can_one_that_has_a_start_under_any_name`).

## A view with a reader got a floor

**Cause.** `weir table retain` took a view's readers from the ledger's list of views, which workers of cluster version 2 write without them. Until the job had committed an epoch after `weir raise-version`, every view seemed to have no reader. It showed on a cluster of 0.3.0 whose workers were paused during the raise.

**The sibling** needed no raise. Readers were guessed from the plan's nodes. A view such as `SELECT * FROM source` shares its source's node, so its readers counted as the source's, and it got a floor while another view counted its rows. The same guess refused a floor to a view that merely had a twin.

**Fix.** The planner notes which views each view names (`Plan::readers`), and the command asks the plan in the catalog. The list of views no longer has readers. A plan of an earlier release does not say, so any later view in its file counts as a reader until an upgrade plans the job again.

**Tests.** `a_floor_goes_by_the_views_that_name_its_view_whichever_steps_they_share`, and `a_plan_of_an_earlier_release_lets_no_view_pass_for_unread`.

## A view lent its rows, and lacked one

**Found by** looking for other facts that only workers of cluster version 3 write, and whose absence was taken for good news.

**Cause.** A view without a key gives its rows to a new reader, unless it has left out a row of over 4 MiB. The checkpoint noted that flaw, but only at version 3, and only for a plan of 0.4.0. So the first upgrade of a job that 0.3.0 had planned found no flaw, and the new reader counted 3 rows of 4.

**Fix.** The checkpoint notes the views that are complete, for any plan. A view that is not noted lends nothing, so its reader gets its past from the log or is refused.

**Test.** `nor_does_one_that_an_earlier_release_has_planned`.

## What an independent test of these fixes found

The fix for compaction exempted a source with `compacted = 'allow'`, on the guess that such a source takes whatever is left. That holds only if it has read nothing yet. One that had read 100 rows, and whose job then stood still while their tombstones were compacted away, kept those rows for ever and was "on time".
It now loses its excuse in every partition of which it has read a part, so the job stops and names `weir skip-lost`. The price is that a source without a primary key stops too, although it could have gone on.

The same test found that `rejects` keeps the late records of a source that is removed and later added again, while the new views may count them. That has been [fixed since](an-upgrade-judged-old-records-again.md), and the check of replaced sources above has given way to that fix.
