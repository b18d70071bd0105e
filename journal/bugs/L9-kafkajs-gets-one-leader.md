# L9 and K4: kafkajs lost and doubled records when a broker failed

**Found by** [an independent test of the sequencing](attempts-on-sequences.md), with the real client.

**Cause.** One call makes a request to each leader. [A retry skips the brokers that have answered](kafkajs-skips-a-broker-on-retry.md), whatever they lead by then, and asks again those that have yet to, under new numbers.

**Fix.** kafkajs is shown one leader for all partitions, so a call is one request. That broker relays the batches, and serves fetches of any partition, since a consumer's metadata request looks just like a producer's.
The client is known by its requests' versions (`log/src/habits/`), and not by its `clientId`, which users set. Three more things were needed.

| problem | remedy |
| --- | --- |
| It guards its sequence numbers with one lock for each broker's id. With a new id, two calls would count at once | The one leader has an id that never changes, and an address that does |
| After a failure it gives the same numbers to whichever call is next. Two calls that each got one partition's number blocked each other, and all later ones, for good | The request is first tried against the stored sequence numbers, and refused whole (`whole_requests.rs`). That is skipped for partitions in which the connection has since succeeded |
| Its first connection can take the id of the wrong one of two entries with one address. It then sends empty requests, and reports success | An empty request is refused, and the next metadata gives the leader another rack, so that the client builds it afresh |

**Wrong guesses.** By the source, the third problem needed a rare race, and the first build ignored it. Its second run "stored" 120,310 records that were never sent.
That build also took any success to settle all partitions, and five of eight concurrent producers got stuck.

An answer about all topics at first named the true leaders. An independent test showed that kafkajs produces by that if a broker hangs during its first call, and lost records again.

**Measured.** kafkajs 2.2.4 with the manual's settings, three machines, eight topics of eight partitions. Eight producers sent 3 to 20 keyed records a call, six of them eight calls at a time.
The faults were two of `weir restart`, six kills and two pauses of a broker. One run of each build, side by side on a loaded computer:

| | acknowledged | lost | doubled | producers that failed for good |
| --- | --- | --- | --- | --- |
| 0.2.0 | 28,925 | 125 | 132 | 7 |
| now | 119,060 | 0 | 0 | 0, and no call failed |

Five kafkajs consumers each got all 35,300 records of their topic through the same faults.

**Cost.** All of kafkajs's traffic passes one broker, which must reach the others. Its consumers make that broker ask the catalog every 0.1 s, and read from the stores. Other clients that send Metadata 6 without a newer greeting are served likewise.
Weir's own client now always fetches in version 12, so as not to be among them. No format changes.

**Left.**

- A record with neither key nor partition goes to the next partition at each try, and so is stored twice: 4 of 1,529 in one run. The log cannot tell that from an equal record which is sent to another partition.
  Such a producer may also get stuck. The first is a limit that stands in docs/guarantees.md. At `36dc65a7`, `checks/known/kafkajs-doubles-a-record-without-a-key.py` shows it.
- At its default of five retries, a call that gives up when it is half stored leaves the producer failing in those partitions. It says so, and nothing is lost.
- By reading: if the ids get mixed up while a call holds the lock, the producer hangs. And while the first broker is away, an admin client that has named a topic may list some groups twice.

**Tests.** `kafkajs_stores_each_record_once_though_a_broker_fails` in `cli/tests/operate/kafkajs.rs` runs the real client. It was an expected failure that waited for one of two brokers to answer, which no longer happens.
It now makes three calls at once, and also looks for doubles and reads with kafkajs. `log/tests/simulated/one_leader.rs` has each mechanism.

## An attempt at records without a key

kafkajs deals those only to partitions whose leader's id is not negative. So partition 0 was given the id 0, and the others -2, for the same broker. This was tried with kafkajs 2.2.4 on a real cluster, by rewriting the metadata as it reached the client.

A record without a key was then stored once, though its answer was lost. But a call is two requests again. With one answer lost and the other 2 s late, a record that *named* its partition was stored twice.
And all records without a key go to one partition. So it was not built.

No broker can recognise the retry either. It has the next partition, that partition's next number, a new timestamp and a new connection. So has an equal record that the application sends after a reset, if the first answer had arrived.
[That was wrong](kafkajs-doubled-a-record-without-a-key.md): several requests can tell them apart.
