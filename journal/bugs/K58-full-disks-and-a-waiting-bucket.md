# The status called a small disk full, and did not mention a bucket that waits for `weir take-over`

**Found by** the promise check, and by a review of reincarnation.

**Cause.** The status had its own limit of 256 MiB, while a store's reserve depends on its disk. So a working store with 200 MiB was "full", and a full one with 1.4 GiB was not named.
Nothing reported that a bucket's older objects were shared.

**Fix.** The census names the machines whose stores are full, and says whether objects are shared. Without a quorum no store's word is known, so a disk with under 4 MiB counts as full too.

The bucket gets a line in the status and the console, and `awaits_take_over` in their JSON. It is not among the problems: beside an original that may return, that is how it should stay.

**"Whole" at a founding.** The manual has the operator wait for that word, and it came while most machines had yet to start. The census now names those whose stores have never joined, and the sentence says so.
The two counts in the JSON keep their meaning. The test is `a_cluster_is_not_called_whole_before_each_machine_has_started`. Corruption stays unknown until it is read.

At first only the text knew that, and `Status::is_whole` was still true: the test even waited for it, with a machine unstarted. The text now asks that method, and the test demands that it is false.
A rolling restart does not ask that, since a machine that has never started holds no copy.

**Cost.** Two fields in a reply, which older builds skip.

**Tests.** `a_disk_is_full_if_its_store_says_so_or_nothing_is_free`, and the take-over in `a_restored_cluster_deletes_nothing_from_a_bucket_that_lacks_its_state_and_takes_over_one_that_has_it`.
