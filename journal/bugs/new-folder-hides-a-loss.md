# A voter's new folder hid the loss of the last changes

**How it showed.** By reading. All voters go back by one change, and one of them starts from a new folder. A process that had seen the lost change was then given the older answer, and nothing halted.

**Cause.** A new leader noted the folders first, and began its timeline second. So the note lay in the old timeline, at the index of the lost change, and passed for it.

**Fix.** The timeline begins first, and nothing else is proposed until it has been.

**Test.** `a_new_folder_hides_no_lost_change` failed at its first seed before the fix.
