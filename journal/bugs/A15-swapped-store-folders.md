# A15: stores that were given each other's folders deleted every copy

**How it showed.** The stores' folders were moved round by `cp -r`. Each store deleted all that it found, as copies that were not its own.

**Cause.** Only an extended attribute named a store's owner, and `cp -r` drops it.

**Fix.** The bookmark's name says whose the folder is, and a store makes its bookmark as soon as it has joined. A machine refuses a folder with another's bookmark before it
changes anything, and a store that finds one does not join.

**Test.** `stores_that_were_given_each_others_folders_delete_nothing` in `store/tests/stories/damage.rs` failed without the fix. `folders_that_were_swapped_are_refused` in
`cli/tests/operate/folders.rs` has a new case for the refusal. The first reproduction now says `gone`.

**Cost.** The machine's folder has version 4.

**Attack.** Folders that were swapped after their bookmarks had been deleted still lost every copy. Now each copy's name says whose it is too, and
both checks look at all names. `stores_that_were_given_each_others_copies_without_a_bookmark_delete_nothing` was seen to fail first. Each name is 34
bytes longer.
