# V227: an aiokafka member whose session has expired commits its position in a topic that was made again (open)

**Found by** an independent test of the log.

**How it shows.** The member is paused for 45 s, while its topic is made again. It then commits once more before it joins, and gets 30 of 80 records.

**Cause.** That commit has generation -1, no member id and no epoch. The broker closes the old connection as delayed, but aiokafka sends it again on a new one.

**No fix was built.** On that connection it is the very request of an aiokafka consumer that picks its own partitions, or of a tool that sets the group's offsets, so any rule refuses those too.
To refuse all such commits up to the former end would do so until the new topic has passed that. One could narrow it to groups that had a member in the former topic and none since, which the catalog would have to keep. That was not tried.

**Test.** `a_member_whose_session_has_expired_commits_no_former_position` in `log/tests/simulated/outliving.rs` is expected to fail.
