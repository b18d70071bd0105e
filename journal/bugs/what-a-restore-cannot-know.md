# What a restore cannot know, tried again

**Found by** a review of the project's own list of limits, which judged that five of them might have a fix. Two were narrowed, and three stand. A sixth is in [an entry of its own](an-image-swept-what-its-original-needed.md).

## A word without a number jumped twice

A voter without a journal gets no number from `weir reincarnate`. If the power failed just after the jump, its word [caused a second one](W4-a-restore-went-below-an-earlier-one.md), on no record.

Such a voter reports where its log ended when its run began. If it has a log by now, it has taken part since it was told, so its word is spent if the others' number is the catalog's. That costs nothing, and its test is in `meta/src/server/succession.rs`.

It still jumps again if the power fails before that voter has stored anything. We considered giving it a number from the clock. A stale word on another voter can be higher than that, and a real loss would then get no jump at all, which is worse than one too many.

## A place that could not be read was passed over

A restore lists the backup's place again when it takes its number. If the place had just gone away, it went on as if there had been no earlier restore, although it had listed their records a moment before. It now keeps those. The test is `a_restore_goes_above_an_earlier_one_though_the_place_has_just_gone_away` in `simulation/tests/backups.rs`.

We did not make it refuse when it can record its own number nowhere. A read-only backup and a full `/var/tmp` would then stop a recovery, for the sake of a second one. Two restores that share nothing cannot know of each other.

## Whole computers are rolled back while the bucket is away

The cluster opens after 40 s. Staying closed until the bucket answers would make every power cut during an outage of the bucket refuse all producers, which the manual promises not to do. Jumping at every start of most voters would put a gap into every topic at each `weir down`, and use up the offsets after 2,000 of them. Either is a choice for a setting, and neither a fix. It stands.

## A lost object of the state or the ledger fails every backup

This concerns an object that is lost before any backup has copied it. A backup that went on without it would replace the last whole moment, which may be the only way back, by one from which the job cannot start. The log's objects differ, since a restore without some records still runs. It stands, and `weir_bucket_failing` now raises an alert for a lost object.

## An import file is cut at a line's end

Such a file is a valid file with fewer rows. Only a count or a last line from whoever exported it can tell, and demanding either would refuse every file that is imported today. It needs a new option, and stands.
