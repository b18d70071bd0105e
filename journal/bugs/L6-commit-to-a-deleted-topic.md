# L6: a confirmed commit went to the deleted topic

**Found by** an independent test of the log.

**How it showed.** Within some 50 ms of a topic's being made again, a hold's commit was confirmed and then not there. Records that it had yet to read could be deleted.

**Cause.** The broker looked the name up in a layout that lagged, and the catalog took an offset for any partition id.

**Fix.** The catalog refuses a commit with a partition that is gone. The broker then refreshes its layout and looks the names up again, so the client notices nothing.
Refreshing before every commit costs a round trip, and would still let a hold be confirmed while its topic is being deleted. A cluster at version 1 does that, as it can do no better.

**Cost.** At version 1, one more query for each commit. At version 2, none.

**Test.** `a_commit_just_after_a_topic_was_made_again_goes_to_the_new_one` in `log/tests/simulated/late.rs`.
