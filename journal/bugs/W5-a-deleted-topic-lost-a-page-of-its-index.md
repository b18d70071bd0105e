# W5: a deleted topic lost a page of its index

**Found by** seed 17 of the story `meeting`. No release had it.

**How it shows.** A topic was deleted and brought back. Every read of one partition then failed, because an extent had been deleted.

**Cause.** A deleted topic keeps the extents that it had when it was deleted. A flush that was under way then could not add records, but it could still fold the partition's entries into a page.
If that page lay in a new extent, nothing kept the extent, and recoding let it go.

**Fix.** A flush folds no entries of a deleted topic (`catalog/src/log/append.rs`).
Recoding now asks the same question, `Log::is_living`. Rewrites refused a deleted topic already, and a merge of sequences keeps its own extent.

**Test.** `a_flush_that_was_under_way_leaves_no_page_of_a_deleted_topic_in_its_extent`, in `catalog/src/log/tests/trash.rs`.
