# What input may cost on the Kafka port

## The problem

The log counted requests and records, and a hostile client was shown to get round both.

- A batch of 1.1 kB held one record with 16 million empty headers. It was valid, and a worker that replayed 600 of them was
  taken for dead. A request of 5 MB, full of such batches, froze a broker for minutes.
- A reader left gigabytes in a broker with `JoinGroup`, or by naming a topic 7,000 times in `OffsetFetch`.
- One producer took all 200,000 producer ids in 12 s.
- A Java producer that had been forgotten was never told enough to start again.

Reading every request for the same causes found more. Those with a figure were shown to happen before they were mended.

| what | how bad |
| --- | --- |
| A fetch reads whole entries of the index, for every partition, however small its answer | it read 1 MiB from each of 32 partitions, to answer with one of them |
| Refused batches between good ones split the index's entries, and only one page was stored for each flush | the catalog grew from 27 kB to 1.4 MB in 50 flushes, and would have gone on |
| Empty gzip blocks, which expand to nothing | 2 MB took 2.1 s with flate2's default inflater, and 0.02 s with zlib-rs |
| Unread answers had no limit on an open cluster | all 20 of 20 were kept |
| Weir's own producer gave up a record when it had been forgotten | |
| A user could send batches under another's producer id, and so have that one's real batches taken for repeats | |
| One small batch in the tail kept its whole flush in memory, refused batches included. So did a staged batch its request | |
| The pairs of producer and partition had no limit at all, nor had holds | |

## Throttle what expands, rather than refuse it

The first idea was a highest ratio. But a record of 1 MiB of zeros is honest, and zstd makes about a hundred bytes of it, so any
ratio that stops a bomb also stops somebody's test data. A floor for each batch only moves the attack to many small batches.

So a batch is decompressed in steps that report their work. Its own bytes pay for 64 times their number. The rest is paid in
time, at 64 MiB a second for each user, in a line in which ordinary batches never stand. A job reads faster than that. Headers now
count towards a record's size, and a worker passes over them without looking.

Yielding between steps is not enough: 2,500 connections that each take a step still make a heartbeat wait for 2,500 steps. So a
user's connections wait for their turn on a lock, outside the thread's queue.

The steps cost little. For readings in lz4, in nanoseconds for each record, the best of 300 rounds on a busy computer:

| records in a batch | checking, before | after | reading, before | after |
| --- | --- | --- | --- | --- |
| 150 | 15.4 | 16.7 | 15.0 | 15.7 |
| 3,000 | 15.4 | 16.2 | 15.2 | 15.5 |

The standard run was not measured again for this change.

## Close the greediest connection, rather than wait for memory

A client decides how long it holds memory, by not finishing a request or not reading an answer. If others wait for that room, 32
half-sent requests stop an open cluster's job. If the newcomer is refused, as it was for unread answers, the same. Closing the
connection that holds most needs no order among locks, and lets a request be charged for what it decodes to once that is known.
Members of groups go the same way, since one that is dropped only has to join again.

**A wrong guess.** A paused zstd decoder was charged for what it had put out, since it touches no more of its window than that.
With 200 connections sending bombs, a broker whose user had 512 MiB reached 1,311 MB. Charged for the whole window that the batch
asks for, it reached 472 MB, so windows were probably given pages that earlier ones had touched. Meanwhile another user's slowest
write took 0.3 s, and a worker that was killed in the middle came back and kept up. (One machine, one run each, in a lightly optimised build.)

**Another.** A request that waits for its turn was charged 2 KiB, and took about 8: its future had room for the state of any
request. A thousand connections, each with a thousand requests of 15 bytes behind a long poll, took 2.1 GB. That state is now made
only when the turn comes, the same attack takes 102 MB, and an assertion compares each request's size with its charge.

## No producer is forgotten to make room

An id is now only a counter. Room is taken by the first batch to each partition, and for each user apart.

| when a user has too many | why not |
| --- | --- |
| forget the idlest, or forget after an hour as before | a forgotten producer's retry cannot be told from a new batch. Java starts a new epoch and sends it again |
| forget it, and refuse its id for good | on an open cluster a flood would break honest producers |
| refuse new ones | on an open cluster a flood of a few seconds would keep them out for a day |
| **let new ones in at three a second** | chosen. At that rate a producer of 16 partitions is in 6 s after a flood |

A producer that never wrote must still hear "out of order" and not "unknown" when its first batch is late, or Java would number its
batches afresh. Without a record of each id, the catalog knows that from the highest id that it has ever forgotten.

What remains: a retry that comes more than a day after its batch can be appended twice. No bounded memory can prevent that.

## Fuzzing

About seven minutes each found nothing: 17 million batches, 950,000 requests and a million replies. Every fault above was found by
reading or by attack. Most need megabytes of input or many connections, which these targets do not reach.
