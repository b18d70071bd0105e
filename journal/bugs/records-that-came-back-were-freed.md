# Records of a topic that is kept for ever came back from a loss, and were freed later

It was found by reading.

**How it would show.** No copy of a page of the index can be read while a topic with a long retention, such as `contracts`, is copied to segments. The operator puts the disks back, and all records can be read.
Weeks later, when the cluster's retention passes, those under that page are gone for good.

**Cause.** The segment takes over the page as it is, and keeps that page's extent. It cannot know the extents of the page's pieces, and nothing looked again. The dictionary of an unreadable piece had the same fate.

**Fix.** The catalog notes which segments are incomplete. Their leader copies them again every hour, and at least 16 times within the cluster's retention, until all of their records have been read.
A disk that comes back after that retention may still be too late. If it never does, the segment is written again each hour, with an error in the broker's log.

**Test.** `records_that_come_back_after_their_copy_are_still_kept_for_ever`, in `log/tests/simulated/recoding.rs`, catches the old behaviour as the planted bug `log-never-retries-copy`.
