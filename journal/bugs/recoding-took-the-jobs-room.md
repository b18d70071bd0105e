# Recoding took the room that was set aside for the job

**How it showed.** `producers_are_slowed_and_then_refused_while_the_job_still_has_room_to_catch_up` failed once recoding and the room for input were merged. At the first recoding, after five minutes, two or three of five stores became full.

**Cause.** Flushes are freed only when every leader has recoded its part. Until then recoding only takes room, and it did not ask how much there was.

**Fix.** If the room for input might not hold what is due, a broker leaves its records where they are, as it does with noise. They are then never made smaller.
To wait for room would keep them from settling, and so from moving to a bucket, which might refuse input for good. The test is unchanged. Such records are [now recoded later](short-room-left-records-unrecoded.md).

**Left.** Copying to segments, for topics that are compacted or have their own retention, does not ask.
