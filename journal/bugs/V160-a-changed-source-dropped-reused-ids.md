# Changing a source on Apache Kafka removed records that had counted

**Found by** an independent test of upgrades.

**How it showed.** Ten ids were used again after `dedup_for`, and the total was 20. An upgrade added an unused column to the source. It was accepted without a `--drop`, and the total fell to 10.

**Cause.** A changed source judges all records again. On Apache Kafka ids are timed by reading, and a replay reads all of the past at once, so it is the backlog of K16.

**Options,** weighed by reasoning. Only the last was built.

| option | verdict |
| --- | --- |
| Hand the old source's [dropped offsets](a-later-view-counted-another-copy.md) on | Even an added column can make a reject of the copy that counted, and then a dropped one must count. It would also have to hand on the ids. Better for the operator, but there was no time to get it right |
| Go by Kafka's times in a replay | A [jump of its clock](a-jump-of-kafkas-clock-forgot-ids.md) would count repeats |
| Read the topic in the check, and pass if no id comes twice | An id may come again between the check and the takeover |
| Refuse, unless no id can have expired yet | Chosen |

**Fix.** `Admission::check_ids` asks for `--drop 'reused ids of TOPIC'` if a source with `dedup_by` is new, reads a topic of Apache Kafka again, and the cluster's running time exceeds its `dedup_for`.
Ids expire by that same time, ten minutes late. Changes to views, going back to a source in reserve, new topics and Weir's own log need no drop.

**Cost and limits.** The job does not know whether an id was used again, nor when it first read a topic. So an old cluster is asked even if none was.
An upgrade that is accepted just before the cluster reaches that age, and takes over more than ten minutes later, is not asked again.

**No check can be exact** (open). The idea was to accept a topic in which no id was used again. It was tried by hand, with a drop standing in for that check, on two sources with `dedup_for = '1 second'`.
Each had 24 ids, once each. After twelve minutes one source was changed, and then the first ten ids came again. The unchanged source counted 34, and the changed one 24: its replay had made those ids new.
So the loss depends on records that come after the check. Only handing on the old source's ids, with their times, would avoid it, and that was not built.
`a_source_whose_ids_were_each_used_once_is_changed_without_a_drop` is expected to fail.

**Test.** `a_source_whose_ids_may_have_been_used_again_is_changed_only_with_a_drop` in `cli/tests/kafka_losses.rs`. Without the fix, the upgrade was accepted.

**In 0.4.0** the drop is gone, since it let a view lose records in silence. The change is refused, and the expected failure was deleted with the drop that it set up with.
`a_source_whose_ids_may_have_been_used_again_cannot_be_changed` replaces both tests.
That refusal at first [left out sources with a start](three-doubts-about-upgrades.md#a-renamed-source-judged-late-records-again).
