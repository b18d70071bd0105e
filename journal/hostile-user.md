# A hostile user, a second time

Somebody who had not written the limits attacked small clusters on loopback, as a stranger, a reader and a producer, mostly with billing
under `weir load` and checked by `weir verify`. The computer's load was 60 to 90 on 32 cores, and each attack ran once, so times are rough.

## The old attacks

| attack | outcome |
| --- | --- |
| eight queries that are slow to parse | refused at once, `54001` |
| a query that takes memory in a function | refused, `54000`. Its twin now fails on a column's name, and so shows nothing |
| `OffsetFetch` with one topic 7,000 times | 17 kB of answer, and the broker peaks at 21 MB |
| 8,000 members with subscriptions of 250 kB | no process passed 150 MB |
| 209,000 producer ids | another user still gets one |
| eight requests of 4 MB, whose batches each expand to 31 MiB | the job stays on time |
| 600 records with 16 million headers each | refused as too large |
| another user of the computer asks for an upgrade | refused in all ten forms |
| a Java producer that was idle for a day | its records are stored, once each |

## What broke

**One key's periods, from the last to the first.** Two million valid prices for one tariff made billing late, and it fell behind by nearly a
second each second for the two minutes that we watched. Each was put at the front of a sorted vector, on every worker. Contracts use the same type.
A tree for every meter would cost far more memory than one or two periods do. So the vector becomes a tree when one insertion shifts over 256 entries. The
type is no larger, and is saved as before. The same prices now leave the job on time. `weir verify` has such a vector too, and did not get through them in
40 s. We left that, and verified 60,000 prices and as many contracts for one key, in random order, with two workers killed.

**Any client of an open cluster could lose the job's input.** It only had to commit offsets as the group `hold:job`. While the workers were down, retention
then deleted unread records, and a job stops for good at such a gap. The job could have moved its hold by a command to the catalog, but
a source would then need a second client. Instead it signs its commits with the cluster's secret, and a broker without logins refuses all others, and deletion.
The price is that nobody can lift that hold by hand on an open cluster.

**Many short queries starved the job.** Only queries that had used a second of CPU were given a lower priority. A reader with 64 connections and
queries of 0.14 s made a machine of two cores late, and the status blamed the input. Now a user's fifth query, and each after it, starts at the low priority.
We did not give that to all queries, since a lone poll would then wait on every busy machine. A priority cannot be raised again, so spare processes are of two kinds.

| 100,000 readings a second, and 4 s promised | before | after |
| --- | --- | --- |
| the worst lag seen | 7 s | 2.9 s |
| another user's query | 1.5 to 3.9 s | 0.1 to 0.4 s |
| the attacker's queries in 35 s | 804 | 778 |

**A producer can still make more state than fits. This is not mended.** Twelve million readings of made-up meters aborted a worker that could have
2 GB, and again at each replay. `worker_memory_mib` bounds only archives. Nothing was lost: on eight workers the job went on, and was verified. But the
status spoke only of a lost connection, and no document named the limit. The advice now points to memory, and [deploying.md](../docs/deploying.md) has the
limit. A real cure is hot state that spills to disk, since billing's rules do not let it refuse a meter. More workers would not help against made-up prices, which
each of them keeps (read, not run).

## What held

- **Records,** with a worker killed afterwards and every bill verified: JSON of 1 MB that is 500,000 deep, or one number, or one name; 1,920 records with
  500,000 headers each; the extreme ids, amounts, times and timestamps, also with deltas that overflow; 4.7 million contracts for one meter; 2 million held
  intervals for one meter; 40 million rejects. Control batches and unknown codecs were refused.
- **The catalog,** with the three topics grown to 16,384 partitions each and others made up to the limit. The job stayed on time. `weir verify` cannot judge
  a topic that has grown, as [kafka.md](../docs/kafka.md) says.
- **The PostgreSQL port:** 150 clients that read neither huge rows nor huge errors, names of 900 kB, 200 open portals, endless recursion, reading and
  writing files. Of 24 queries that tried for expired changes, 22 were refused, and the other two could match no expired epoch.
- **The console:** a reader who asks for rows of 60 MB, or endless queries, from 24 threads, while holding 200 of the ledger's connections. Another user got every answer.
- **All seven ports** of a machine, open and secured, with up to 2,200 silent or garbled connections on each, and a worker killed meanwhile.

One small thing is left: `SELECT repeat('x', 30000000) FROM bills` panics in its own process, and gets `XX000` where `54000` would be right.

## Not checked

Cancel keys and the hashing of keys were only read. Large scans, codecs other than zstd and consumer groups were left to the next round.

## The next round

Another person took up what was left, on a secured cluster of three machines with 5,000 to 20,000 readings a second. Each attack ran once, for 10 to 25 s,
on a computer as busy as before. `weir verify` found every bill right after each of three runs.

### What broke

**A producer could stop other users' consumers for good.** The broker checked that Weir could read a batch, and Weir is more lenient than others. We
sent 36 odd batches, each followed by an honest one, and read them with four clients. The job was not affected.

| the batch | what happened |
| --- | --- |
| gzip whose first member is empty | kcat and librdkafka 2.16 abort on an assertion |
| gzip in two members | both silently pass over records |
| an empty block of lz4 | Java throws |
| a block of lz4 that ends in a match | Java throws, and kcat and librdkafka give an error |
| a record's attributes of `0xff`, or a header's name that is not UTF-8 | kafka-python throws |

All are now refused, and the four clients read whatever of the 36 is still accepted (kafka-python only without compression, or with gzip). Only validation is strict, since a job must still read what Apache Kafka
has stored. The end of an lz4 block can only be found from its start, so the broker walks each block once more. In a loop over one block that took 15 ns a reading, which is 0.6% of
a core at 400,000 a second. Comparing the block's last five bytes with its content's would be free, but a producer can arrange for those to match.

**A reader could make the job late by committing offsets.** A user's room in the catalog was limited, but not how fast it could be rewritten. One commit
could carry 4 MB of notes, even all for one partition, and every voter synced them. Now what a commit has beyond 8 KiB goes at 1 MiB a second, for each user on each
broker. The job's hold is exempt. Deleting groups sent ids of up to 32 kB to the voters too. That did no harm that we saw, and such ids are now refused.

| 24 connections, and 4 s promised | before | after |
| --- | --- | --- |
| the worst lag seen | 5 s, and the status blamed checkpoints | 2.2 s |
| an honest producer's worst wait | 2.3 s | under 1 s |
| the attacker's commits in 25 s | 1,296 | 18 |

Commits just under the threshold, 2,600 a second, left the job on time.

### What held

- **Batches:** transactional and control flags, wrong counts and deltas, empty batches, false checksums and lengths, and lz4 matches of distance 0 or from before their block were
  refused. Unknown flags, log-append-time with extreme times, extreme base offsets, five million empty blocks, and batches of 32 MiB were counted rightly.
- **Readers:** 60 connections that fetch old records, among them those batches; 200 that search by time; 32 that scan `bills_changes` while transactions are opened at successive epochs and kept; a
  group of 1,000 members with 16 long protocols each, and newcomers that come and go.
- **Rights:** neither a reader, a producer nor a stranger could commit to, join or delete a hold, or create or grow a topic.
- **Logins and cancelling:** nine crooked SCRAM conversations, 6,700 with mutated frames, and 56,000 guesses at a running query's cancel key.
- **Billing:** one meter with 2 million held intervals, touched by a price and a reading in every epoch and then released at once, at the highest amounts; a million late
  readings, newest first.

### Only read, or not checked

- A sum in billing overflows only after 92 billion readings of the largest size for one account and month. The rules say that the job then stops.
- A replayed signature can only move the job's hold back to offsets that the job once committed, which keeps more records, and only until its next commit.
- One reader can join, stall or move another's group. [security.md](../docs/security.md) says so.
- A key with a huge value, such as millions of contracts, is saved again in each epoch that touches it. The work is linear, and we tried only the one meter above.
- The Kafka port's login has no fuzz target, though SCRAM's messages have. Nobody kept a transaction open for its whole hour, or tried Go's and Node's consumers on the odd batches.

## A third person, after those fixes

This was at `68d4a56`, in a lightly optimised build on a busy computer. An open and a secured cluster of three machines each took 5,000 readings a second for seven minutes,
and lost a worker meanwhile. `weir verify` found every bill right on both, from 2.2 million records, and no log had a panic. Each attack ran once. Nothing was mended in this round.

### What broke

**A producer can still stop consumers that are written in Go.** Of 30 more odd batches, 27 were stored. Java, librdkafka and kafka-python read them all. The job's topics were not used.

| the batch | what happened |
| --- | --- |
| gzip whose header has a file name of 600 bytes | franz-go and sarama give "invalid header", and get no further |
| a timestamp's delta in ten bytes that overflow 64 bits | sarama gives "varint overflow", and franz-go delivers one record of three, without an error |
| a record's length in three bytes, where one would do | sarama gives "length field invalid" |
| a record with 200,000 empty headers | KafkaJS had not read it after a minute |

**On an open cluster, large commits shut out producers whose batches compress very well.** Thirty connections to each broker sent one commit of 3.9 MB each, and then
did nothing. Commits and such batches wait in the same line, and each commit holds it for 3.7 s. So 900 padded records from librdkafka with zstd, which had taken 0.1 s, all timed out
after 60 s. The status said that all was well, and the job and ordinary batches were not affected. The line clears when the attacker hangs up. On the secured cluster, other users did not wait.

**Queries of the catalog can still give wrong answers** that [sql.md](../docs/sql.md) does not list. They cannot read the ledger's tables.

| the query | Weir | PostgreSQL 15 |
| --- | --- | --- |
| `SELECT count(*) FROM pg_namespace WHERE 1 NOT IN (SELECT NULL::int)`, and another such `NOT IN` under an `OR` | every row | 0 |
| `SELECT x + 1 FROM (SELECT 9223372036854775807 x FROM pg_namespace LIMIT 1) s` | wraps around | `22003` |
| `SELECT E'a\nb' ~ 'a.b' FROM pg_namespace LIMIT 1`, and likewise `'a' ~ '[[:<:]]a'` | false | true |
| `SELECT max(x) FROM (SELECT '9' x FROM pg_namespace UNION ALL SELECT 10) s` | `9`, as text | 10 |

### What held

- **The old attacks,** all nine of the first table, with the same outcomes.
- **Honest clients.** Java, librdkafka, kafka-python, aiokafka, franz-go and sarama produced with all five codecs, and KafkaJS with its two: all 64,000 records were stored.
  Of the 99 cases of other people's clients, 52 pass, as many as before.
- **The job's hold** on the open cluster: commits, also as a member of that group, deletion, similar names, and the requests that delete offsets, records or topics.
- **Producer ids:** another user's batches under a victim's id, with its next sequence, the highest epoch, or before the id was given out, disturbed nothing.
- **A broker's memory:** with 2,300 unfinished requests of 480 kB, or 60 large commits, the job stayed on time.
- **SQL:** 109 new queries, of which 85 were also asked in a Berlin session. Outside the catalog, each was refused or had PostgreSQL's answer. Some 30,000 random binary
  parameters of 21 types closed no connection and caused no internal error.
- **The console:** deep, huge and malformed JSON, and crooked paths to files and to the routes that change things.

### Not checked

The new SQL used constants and series, not the ledger's tables. Honest commits were sent only by the 99 cases. The odd batches went only to the open cluster, and we did not try them on Apache Kafka.
The internal ports, logins and attacks that last for more than a minute or two were left out.

### What was done about it

- **Numbers in a record must be in their shortest form, and gzip's name and comment short.** Apache Kafka takes such batches, and the job still reads them from there.
  A record with very many headers is still taken, up to `max_record_kib`, though KafkaJS needs minutes for it.
- **Offsets and decompression are throttled in separate lines.**
- **Queries of the catalog** refuse three more forms. That mends instances and not the cause, which is that DataFusion plans them. The cause goes only when the catalog's tables
  and types are ours, so that the binder can take these queries too. Until then [the documents](../docs/sql.md#where-answers-can-still-differ) say that their list of differences is not complete.

## A fourth person, after those fixes

This was at `d449156`, in a lightly optimised build on a busy computer. An open and a secured cluster of three machines each took 500 readings a second for eight minutes.
Each process could have 6 GiB. `weir verify` found every bill right on both, from 253,000 and 853,000 records. Each attack ran once, and we mended nothing.

### What broke

**A reader can take down a machine by looking up a large key.** On the secured cluster, a producer wrote 600,000 valid contracts for one meter. A look-up of that meter then has
41 MB, since `most` counts entries and not bytes. A reader asked the console for it on 400 connections, and read no answer. The supervisor kept them, grew from 21 MB to 2.5 GB in 15 s, and
aborted when an allocation failed. All of that machine's processes went with it, until we started it again. An administrator's look-up had waited behind the reader's all that time. The job went on without the machine, and nothing
was lost. We attacked only one of the three consoles.

A reader needs no producer to do part of this. With 500 unread answers to `SELECT repeat(chr(1), 100000) FROM range(1000)`, the supervisor grew to 1.3 GB, and lived.

**A producer can still stop other users' consumers for good, now with zstd.** Of 43 more odd batches, 30 were stored. Those that did harm are small frames that state their content's size. Our guess is that the
library expands these in one pass, and does not look at their window. librdkafka and kafka-python read them all, and so did the job.

| the frame | what happened |
| --- | --- |
| declares a window of 256 MiB, and has 20 or 60 kB | Java gives "Frame requires too much memory for decoding" |
| declares a window of 1 or 2 GiB | franz-go and sarama give "window size exceeded" |
| declares a window of 1 KiB, and has a match 41,500 bytes back | Java gives "Data corruption detected", and both of Go's clients fail too |

**The catalog's three new refusals are easy to get round,** with `(1) NOT IN (SELECT NULL::int)`, `(E'a\nb') ~ 'a.b'`, and `x + 1` of `'9223372036854775807'::bigint`. The answers are as
wrong as before. The documents now warn of such queries, so we do not count this.

### What held

- **The last round's attacks.** The batches that stopped Go's consumers are refused, and so are a long gzip comment, a long name behind a long extra field, and padding in a header. KafkaJS still
  cannot read 200,000 headers in a minute. Behind 90 large commits, the padded records took 0.1 s. Behind 900 batches that each expand to 30 MB they took 7 s, on the open cluster, whose clients share that line.
- **Honest clients.** The seven producers stored all 64,000 records, with every codec that they have. The same 52 of the 99 cases pass.
- **The tests.** From `68d4a56` to `d449156` they only gained cases. The two lines that were replaced are imports.
- **SQL on all nine of the ledger's tables,** copied into PostgreSQL 15 at one epoch. Of 8,747 random queries, 8,411 had the same answer, 302 were refused with `0A000`, and 34 failed in PostgreSQL and were not asked. They compared keys and epochs
  with fractions, floats, `NULL` and extremes, under outer joins, windows, limits, `DISTINCT ON`, set operations and subqueries. A first run showed differences only because our script let the epoch move.
- **The Kafka port:** some 380,000 requests with extreme or damaged fields, to both clusters, for fetching, offsets, groups and idempotent producing. No process restarted.
- **The PostgreSQL port:** huge and many settings and savepoints, floods of `SHOW` and `BEGIN`, and extreme epochs and timeouts. Another user waited 0.12 s at most.
- **The console:** 15 look-ups with crooked names and keys. Behind 100 threads of small look-ups, another user waited about a second.

### Not checked

The load was light, and no worker was killed but with that machine. The odd batches were read by other clients only from the open cluster, and not tried on Apache Kafka. The SQL's tables had
under 8,000 rows each, and no expired changes. The internal ports, logins, and the changes to imports and first programs were not attacked.

### What was done about it

- **A look-up shows at most 4 MiB of a state,** and counts what it leaves out. Look-ups have their own two processes, so no upgrade or change of settings waits for a reader.
- **Large answers to SQL and to look-ups take room until they are sent,** 64 MiB for each route, and are refused when there is none. Bounding each answer was not enough, since a machine keeps 1,536 connections.
  Small answers need no room, so a reader who holds it all keeps others only from large ones, and `psql` gives those.
- **The broker gives the zstd library a frame's first byte alone,** which turns off its one-pass shortcut, so that it checks the window's size, and refuses all three frames.

The tests of these were written with the fixes, and not run before them. The attacks above are what was seen to fail.

## After those fixes

This was at `15c6931`. Look-ups of the large key now leave the supervisor at 35 MB.

- **One reader could still keep all others from looking up a key,** since the line was first come, first served. Look-ups now share the SQL box's limit of four at once for each user.
- **A producer could still stop Go's consumers with zstd.** We had thought that the library compares each match with the frame's window. It compares it only with its own buffer, which is two blocks longer.
  A frame with a window of 1 KiB and a match 1,700 bytes back is stored. franz-go and sarama get no further than that batch. Java, librdkafka, kafka-python and the job read it.
  The broker also stored all of 150 frames with a flipped bit that libzstd still expands, and about 19 of those stopped franz-go, in one run.
  So checking one rule after another will not end this. The broker has to compress such batches again, or read them with a decoder as strict as Go's. It now [compresses them again](recompression.md).
- With 19 million prices, a worker that may have 1 GiB keeps crashing, which is a known limit. The status then suggested more machines, which cannot help with a broadcast table. It now says so.

Five honest clients stored all of 48,000 records, with every codec. Every bill was right on an open and a secured cluster, from 5.5 million records each. Heavy load, failing machines and the internal ports were not tried.

## A sixth round, after recompression

This was a release build of `4fb1496`, on three machines on one busy computer.

### What broke

**A producer can make other users' consumers run out of memory.** A zstd batch of 1.5 kB expands to 33 MB. librdkafka and Go's clients expand
a whole fetch at once. Behind 700 such batches, kcat, franz-go and sarama died with 8 GB each. Java read them, as did the job. librdkafka carried on with a much smaller fetch size.
This was possible before, but throttled. Now padding pays for the work and is then dropped, so those batches took 6 s instead of an estimated eight minutes.

**Batches that grow get round a user's share of memory.** A request is admitted before it grows, and with `acks=0` nothing counts it once it is staged. We sent
44 requests of 5 MB, which each grew to 31 MB. With the stores running a fifth of the time, like slow disks, the broker reached 1.6 GB, and refused another user's writes for 15 s.
The same records uncompressed gave 570 MB, waits of up to 5 s, and no refusal. With the stores at full speed nobody was refused.

### What held

- Seven clients wrote 68,000 records with all their codecs, and six read them all.
- Retries, sequence numbers and new epochs, around batches that were refused for growing.
- Eight floods of costly batches beside 100,000 readings a second. The job stayed on time, and another user waited 1.4 s at most.
- 2,400 waiting fetches of 1,000 partitions each, and floods of wrong logins or connections. These cost 5 of 91 PostgreSQL logins, and delayed the console's from the same address by 10 s.
- `weir verify` found every bill right three times, from up to 12 million records.

The changed tests are as strict as before.

### Not checked

lz4's rules were only read. We killed no machine, and tried no really slow disk, new SQL or Apache Kafka. Most attacks ran once, for under 30 s.

### What was done about it

- **The answer to a fetch is limited by what it expands to,** and not only by its bytes. [The choice and the figures](expanding-fetches.md) have their own entry.
- **A request waits for room in the staging queue after it has grown,** and users get that room in turn. Before, any number of requests could pass the check while the queue was empty.
- **What is staged counts towards its user's memory until its flush is over,** also with `acks=0`, and also when the user has closed every connection, which used to reset the count.
  A request that mixes lz4 with other codecs now counts for both its own bytes and the new ones.

With the same 44 requests and slowed stores, the broker peaked at 877 MB, and the other user waited 3.2 s at most and was never refused. Uncompressed, it was 389 MB and 3.0 s.
Each ran once, on a lightly optimised build. While its producer waits for an answer, a staged request is counted twice, which errs on the safe side.

## A seventh round

This was a release build of `5544f23`, on three machines on one busy computer. Each process could have 6 GiB. Each finding was seen at least twice, on a secured cluster. We mended nothing.

### What broke

**A reader can crash a broker with fetches that wait for the stores.** What a fetch has gathered by then counts towards nobody's memory, and with small batches that is
several megabytes for each connection. We found two ways, each behind 150,000 batches of one record. The broker restarted at once, and the job was on time afterwards.

| each connection's one fetch | what it holds while it waits | outcome |
| --- | --- | --- |
| names a partition in the tail, and one in the stores | a handle for each batch from the tail | with 1,500 connections, an allocation failed after 16 s, and after 12 s |
| names old batches that each have their own entry in the index | those entries, which are read before the user's limit on reading applies | with 1,000, one failed after 21 s, and another run peaked at 5.1 GB. With 2,000 more after that, 6 s |

A producer gets an entry for each batch by putting refused ones in between. A quiet topic gets them by itself.

**One producer's large requests shut out a user who has many producers.** Users get the staging queue in turn, but a turn is one request, whether of 30 MB or of 130 bytes, and
the large one fills the queue again. So the other user gets about one request into each flush. One user sent 30 MB on each of four connections, about 280 MB a second. The other sent a record a
second on each of 200. Alone it waited 0.1 to 0.2 s. Beside the first, five or six of its requests a second were stored, and four in five were refused after 5 s, with a message that blames the stores.
The status said that all was well. With four connections it was never refused. Before the last fix, all who waited were let in together (read, not run).

**A client that may write and read can leave gigabytes in a broker.** A batch in the tail is a slice of its whole flush. If the tail drops it while a fetch waits for the stores, and the answer
has no room for it, it goes to the surplus, which counts only the slice. After 80 such fetches behind flushes of 20 MB, and with every connection closed, the broker had 1.6 GB, and 67 MB without
those fetches. The surplus keeps 256 stretches, so the bound is about 8 GB (not run).

### What held

- **The limit on what a fetch expands to.** Java, librdkafka, franz-go, sarama and kafka-python each read all of 980,578 records, at the right offsets and with the right values, while a leading broker was
  killed twice, and then again from the start. The batches had all five codecs and false values for the leader's epoch. Fifty had 33 MB each, and one had 970,000 records. No client passed 1 GB.
- **lz4.** Of 4,000 frames made by hand, with every size of block, checksums, stored blocks and matches near a block's end, three were refused. The five clients read the rest.
- **The job,** behind 80,000 tiny batches that lay 4 kB apart, with all brokers and workers killed. It was on time within seconds, and `weir verify` found every bill right.
- **SQL.** Of 14,076 random queries over `NULL`, `NaN`, `-0` and equal intervals, with correlated subqueries, rows, outer joins, frames and grouping sets, 13,235 had PostgreSQL's answer, and the rest were refused.
- **The tests** of the last fix only gained cases, and the one assertion that it replaced is stricter. We read them, and did not run them.

Two small things are left. `BETWEEN SYMMETRIC` is refused as an unknown function. And the last fix gave a stored field a meaning without raising a format's version: an
older build's batch has whatever its producer sent there, so -1 gets it a fetch to itself, and 0 no limit (read, not run).

### Not checked

A really slow disk, Apache Kafka, the loss of a whole machine, the internal ports and logins. The five clients read only from an open cluster, and without groups. The SQL did not use the ledger's tables.

### What was done about it

Each earlier fix counted one more thing, and the next round found another that was not counted. So these remove the thing, or take the room first.

- **A fetch does all its waiting before it takes anything from the tail,** and then makes its answer without a pause. Charging for each handle would have left the flushes that they keep in memory.
- **A read of old records takes one of its user's 32 slots before it asks the index,** and an entry counts for at least the block that reading it costs. So a fetch of 1 MiB has 256 entries at most.
- **Only whole entries that were read from the stores outlive a request,** as a `Stretch`, which knows their full size and cannot be made of a slice. The surplus now counts those sizes, and may have 32 MiB.
- **Users share flushes by bytes,** and each has room of its own in the queue. With one user, the order and the limits are as before.

We then went through every wait in the broker's requests, and every cache and shared line, and found more.

| what | before | what was done |
| --- | --- | --- |
| **Hanging up gave a user's room back,** while the stores went on reading for it | with 300 hang-ups a second, another user's writes took 2.3 s | such work is an `Errand`, which keeps its slot and runs to its end. 0.08 s |
| **A large group's offsets were throttled after a voter had sent them,** and so not at all for a reader who hung up | the voters' leader reached 4.2 GB in 12 s, all writes failed, and the job was late | the voter first says how large the group is, and the reader pays for that. 89 MB, and no write failed |
| Fetches that gave up on the stores together all made their answers before any evicted connection had closed | 833 MiB in a simulation, where the user may have 32 | each takes its turn first. 38 MiB |
| The tail kept room for as many batches as each partition ever had in it | 11 MiB for a tail of 1 MiB and 32 partitions | it gives room back. 1.4 MiB |
| A commit that waited held two uncounted copies of its notes | 86 MiB, where the user may have 32 | one copy, which counts. 29 MiB |
| Anybody's `ListOffsets` woke all waiting fetches, at their users' expense | 100 times in 100 | only news does |

**A wrong guess.** We took the crash with many entries for mended when its test passed. The attack still reached 4.1 GB, by way of the third row. The tests in
`crates/log/tests/memory.rs` ask the allocator, since the broker's own count is what has been wrong each time. Each of the twelve new tests failed before its fix.

| the attack, once each | before | after |
| --- | --- | --- |
| 1,500 fetches of the tail and the stores | the broker aborted | 805 MB, where unread answers may have 512 MiB |
| 2,000 fetches of many entries | the broker aborted | 694 MB |
| 200 small producers beside a large one | four in five refused | none of 2,738 refused, and 0.6 s at worst |
| 40 fetches behind flushes of 20 MB | 20 MB stayed for each | 20 MB in all |

With 100,000 readings a second, and both builds running at once, the brokers did 2.34 million readings for each second of CPU before, and 2.43 million after. For a backlog
it was 36 and 32 million, in runs of under two seconds, in which the workers, whose code is the same, differed by as much.

**What remains.** Nothing limits all users together. A command, or a question about partitions' ends, still gives up its place when its client hangs up. They are small or paid for
beforehand, and 500 to 800 such hang-ups a second delayed another user by 0.45 s at most. Every flush wakes every waiting fetch. On an open cluster, many connections that
announce large requests at the same moment each get address space before the greediest is closed (read, not run).

## An eighth round

This was a release build of `c5c71db`, on three secured machines on one computer, whose load was 45 to 75 on 32 cores. To have links and disks that can be filled, we gave all machines
the same cap with `WEIR_FAULTS`. We mended nothing.

### What broke

**A reader can make the job late, and get a sound machine convicted, with a long group id.** `OffsetFetch` does not check the id's length, and from version 6 it can have 4 MB. The broker passes it to
the voters' leader, unthrottled, on the connection that its flushes and the job's fetches depend on. With links of 1 Gbit/s and 36 connections, the job was late in all four runs, by up to 12 s where 4 s were promised.
In two of them the leader's machine became a suspect, and the job lost its worker. Bytes to and from the voters do not count towards the excuse of being busy. The late pings took 32 and 39 ms, which
depends on how the cap queues. With short ids, or without the caps, the job stayed on time. The names of topics to create or grow also reach the voters unchecked (read, not run).

**A flood of logins can make the job late on small machines.** Each machine had two cores, which other work shared. A reader logged in to one Kafka port again and again from 180 threads, and sent queries from 180 more. The lag reached
19 s, and 9 s in a second run. Either half alone did no harm, and 360 threads of logins gave 5 s. With all cores, 540 threads of bare handshakes did no harm. We did not find the cause. Logins are in no user's share of a broker's thread.

Two smaller things are left. With disks of 125 MB/s, one reader of old records made others' writes take up to 1.5 s, and the lag 5 s in two runs of three. And under both attacks the status could give the
cause that is meant for an open Kafka transaction.

### What held

- Five clients read all of 980,751 records rightly while leading brokers were killed, and 11,958 in odd lz4 frames, on an open cluster.
- With links of 1 Gbit/s, the job stayed on time and nobody became a suspect beside floods of groups just under 256 KiB, of `ListOffsets` for 3,600 partitions, of scattered reads, and of 30 MB writes. Each ran once.
- No process crashed.

### Not checked

`weir verify` could not run, since we had set a short retention. We did not repeat the seventh round's attacks, and tried no new SQL, the console, the internal ports, Apache Kafka, the loss of a machine, or more than three machines.

### What was done about it

A group id that no group can have is answered without asking the voters. **The flood of logins is not mended.** On a quiet computer the same attacks left the job on time,
in three runs. With 540 threads of logins it was 5 s late, "because the job's input has not answered". So the job's own new connections may be waiting behind the flood's, at the port
that they share. A port of their own would settle that. [docs/security.md](../docs/security.md) warns of it.
