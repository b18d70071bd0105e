# V171: a seek in a topic that was made again passes for a former position (open)

**Found by** an independent test of [V81's fix](V81-a-position-outlived-its-topic.md), which caused it.

**How it shows.** A consumer has read 60 records. The topic is made again with 100, and the consumer asks for offset 60 on purpose, on the same connection.
It gets `OFFSET_OUT_OF_RANGE` once. With `auto.offset.reset=latest` it goes to the end, and reads 0 of 40. At offset 59 it reads all 41.

**Cause.** `Positions::check` takes the fetch for one that goes on from the former topic.

**Attempt.** librdkafka's log shows an epoch for a position that goes on, and none after a seek. So the guess was that the fetch tells them apart.
It does not. Traced with librdkafka 2.17.0, the fetch after `assign` at 60 and the one after `resume` differ only in their correlation ids and in the names of the two test topics. Both have -1 as their last fetched epoch.

One must be served and the other refused. Only offsets that no two topics share would settle it, which V81 rules out.
The check stays: without it every consumer that goes on can skip in silence, while this takes a seek to the very place where the connection stood.

**Test.** `checks/known/seek-to-the-former-position-in-a-remade-topic-is-reset.py` is expected to fail.
