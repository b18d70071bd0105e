# On very slow links, retries timed out for ever

**How it showed.** Seed 2 of `nobody_is_left_out_while_all_links_are_very_slow` failed in the first whole run after [sequencing moved to the brokers](../sequences.md).
With round trips of 0.4 s and a timeout of 3 s, 6,493 of 11,615 records still waited at their producers after 130 s. Nothing was lost.

**Cause.** A producer that had timed out sent its five batches again. The broker knew them for repeats as soon as the flush under way had ended, but answered only after a command of their own, with an empty range.
The two waits came to just over 3 s, so the producer left the broker every 4 s, and began again.

**Fix.** A repeat whose offset lies below both the table's end and the end that the voters have given out is answered when it is recognised. That it is stored is a fact, which no change of leader undoes.
A repeat of a batch in the same flush, and every refusal, still wait for the catalog.

**Left.** That seed's producers still send more than such links carry. All now get on, but 8,235 records wait after 130 s, which is more than before. A retry still waits for the flush that is under way when it arrives. The model of the sequencer does not cover this answer.

**Review.** A later reading found no fault, and both bounds are needed. The table's end keeps out a repeat of a batch in the same flush, which `log/tests/simulated/flushing.rs` now checks, with a planted bug.
The view's end keeps out a batch that a new leader has read of before the stores have bookmarked it, since `ReadSequences` does not wait for slow ones. No test covers that half.
