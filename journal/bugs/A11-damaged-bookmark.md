# A11: one flipped bit in a bookmark halted the cluster for good

**How it showed.** A bit of one store's bookmark's name was flipped. The leader committed a halt, which nothing could lift.

**Cause.** The name had no checksum, and nothing ever cleared a halt.

**Fix.** A store's names carry a checksum (`meta/src/names.rs`). One wrong character is put right, so the store remains a witness. A bookmark that is damaged further is deleted.

The halt stays in the log. In a leader's memory it would end with any election, and the old history would be served again until the witness
next spoke. But an operator can now end it, by [accepting the loss](../../docs/guarantees.md#accepting-a-loss). A mere restart does not.

**Test.** `a_bookmark_whose_name_is_damaged_stops_nothing` and `a_cluster_that_stopped_goes_on_from_old_disks_only_once_the_loss_is_accepted` in
`store/tests/stories/old_disks.rs` failed without the fix (the first at its first failing seed for the file that was left over). The simulator's storm now damages names too. The first reproduction now says `gone`.

**Cost.** The machine's folder has version 4.

**Attack.** Accepting a loss did not work where it is most needed. Its test had emptied the stores. A store that had kept a copy newer than the
catalog never started, and two of them halted the cluster again. Stores now take the consent too, and delete just those copies
(`once_a_loss_is_accepted_stores_give_up_just_the_copies_that_the_catalog_has_lost`, seen to fail first). And four old voters could go on without a
fifth that had kept its disk. The recipe now starts only four, so that the newest is heard
(`once_a_loss_is_accepted_four_voters_go_on_from_the_newest_of_their_disks`, which fails if all five start together). Consent on only some voters was
only read: the halt stays unless one of them comes to lead.

On real processes, the first reproduction still says `gone` now that replies wait for bookmarks.
