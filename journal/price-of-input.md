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

## The shares in full

| what | each user's share | beyond it |
| --- | --- | --- |
| a broker's thread | about a millisecond at a time | the user's connections wait in line, and everything else gets a turn |
| decompressing, and compressing again | to about 50 times a batch's size as sent, and less if it is mostly headers | it goes on at about 28 MB of records a second with zstd, and at up to 64 MiB with lz4, which is not compressed again. Other batches do not wait for it. Those that a request has not reached in half of its timeout get `REQUEST_TIMED_OUT`, which is retriable |
| printing columns for a consumer | to about 50 times the size that the consumer is sent | it goes on in the same line as decompressing |
| a broker's memory, for requests as sent and as decoded, for batches until they are stored (also with `acks=0`), and for unread answers | 512 MiB, and 1 GiB for the machines or an open cluster | the connection that holds most is closed |
| a broker's queue for the stores | about 16 MiB. Busy users get equal numbers of bytes stored, whatever the size of their requests | the request waits, and after 5 s gets `NOT_ENOUGH_REPLICAS`, which is retriable |
| reading old records | 32 reads and 128 MiB at a time on each broker, also if their clients have hung up. Batches that were stored apart count for at least 4 KiB each | the reading waits |
| members of consumer groups | 64 MiB on each broker | large and silent members are dropped, and must join again |
| groups' offsets and notes | 16 MiB of the catalog: about 15,000 groups, or 250,000 offsets. As much again for holds. See below if over eight users may read | `INVALID_COMMIT_OFFSET_SIZE` for what would add to it. The job's hold is never refused |
| one commit of offsets | 8 KiB: 512 partitions, or fewer with notes | it waits its turn, at 1 MiB a second on each broker |
| reading a group's offsets | 256 KiB: 4,096 partitions, or fewer with notes | it waits its turn, at 16 MiB a second on each broker |
| producers, and partitions for each | any number | |

All users together have 1 GiB of a broker's memory for requests, batches and answers. Beyond it, the user who holds most loses a connection.
The catalog has room for eight full shares. If more users have the right `read`, they divide 128 MiB for groups equally, down to 256 KiB each.
So adding users can shrink a share, but nothing that another user does can. What a user already has stays, and holds keep their 16 MiB.
The other shares add up.

A job reads in steps of a few thousand records or 256 KiB, also within a batch, and also from Apache Kafka. So no batch can
keep a worker from answering.
