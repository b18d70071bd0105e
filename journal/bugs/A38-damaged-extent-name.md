# A38: an extent's damaged name kept its store from starting

**How it showed.** Seen once, and reproduced in the simulator: with one bit of a copy's name flipped, the store never became ready.

**Cause.** The name had no checksum. A higher number passed for a copy that the catalog had lost, and a lower one for a copy to delete.

**Fix.** Copies have [checked names](A11-damaged-bookmark.md) too. A store puts one wrong character right when it starts and at each roll call, which saves a single machine's only copy.

**Test.** `a_copy_whose_name_is_damaged_gets_it_back` in `store/tests/stories/damage.rs` failed without the fix. There was no script.

**Cost.** The machine's folder has version 4.

**Left.** A file whose name is damaged further is left alone, like any that is not a store's. Its copy is made again.

**Attack.** Only read. Its test passes with the [longer names](A15-swapped-store-folders.md).
