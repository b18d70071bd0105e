# `weir verify` forgot its run in a power cut

**Found by** an independent test with a real ext4 that was shut down.

**How it showed.** After "Every bill is right", the file of its progress was missing or old (P154).

**Cause.** The folder was not synced after the rename.

**Fix.** It is, at the cost of one sync.

**Test.** `verify_syncs_the_folder_of_its_progress`.
