# D22: a broker kept choosing its own failed store while other machines were drained

**How it showed.** Once, in about 2,300 simulated storms with changes of shape: "waited 60s in vain for the log to take a new record". Some machines were being drained, and every
operation on m1's disk failed. m1's broker placed a new extent on m1 each second. Epochs went on committing. To replay it, check out `b684e00`, replace the `plant` in `story_with_little_memory` with
`memory_budget /= 40`, and run `weir-simulation replay 1021 --story little-memory`.

**Cause**, a guess. A store that fails at once is avoided for a second, which is also the pause before the next try (`store/src/client/peer.rs`). After that it is only disliked, and
`catalog/src/extents/placement.rs` prefers a disliked store to a drained one.

**Tried.** Draining two of five machines and then failing a third one's disk did not show it, on 12 seeds. So something else belongs to the case. No fix was tried.

**Test.** None yet.
