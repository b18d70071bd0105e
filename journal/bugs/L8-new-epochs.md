# L8 and K7: librdkafka and Java stored a batch twice in a new epoch

**Found by** a test of the clients. An independent check of clients' histories later saw 50 doubles under plain resets of connections. Its record was not kept.

**What begins a new epoch.** By the source of 2.17, a producer without transactions does so in four places, and a reset is none of them.

| trigger | can a broker avoid it? |
| --- | --- |
| A record's own timeout | No. It takes no answer |
| A final error | No. Bad input must be refused in the end. It is [put off](new-epoch-doubles-records.md) after trouble on that connection |
| A gap behind a batch that is not yet acknowledged | It is put off for five tries and 5 s |
| `UNKNOWN_PRODUCER_ID` on a first try | One needless case [is now mended](K83-first-batch-is-overtaken.md) |

**The case of the resets was not reproduced,** at first. [It has been since](leads-on-producers.md), with records that time out. All these runs were on 0.2.0, with the client's `debug=eos`, and none logged a new epoch.

| faults | producers | seconds | records | doubled |
| --- | --- | --- | --- | --- |
| resets | 12 | 200 | 709,815 | 0 |
| resets, with cuts, pauses and kills | 12 | 400 | 1,369,905 | 0 |
| frequent resets, with flapping links and brokers; librdkafka 2.16 | 24 | 600 | 1,677,222 | 0 |
| the finder's own harness, with only resets, twice | 2 | 400 | not counted | 0 |

One guess is untested. A broker keeps its count of a gap's tries when another broker fills the gap, so six short gaps in a row could pass for one long one.

**No broker can drop the copy.** At `36dc65a7`, `checks/known/librdkafka-stores-a-batch-twice-in-a-new-epoch.py` loses one broker's answer while another refuses a large record. The record is acknowledged once and stored twice.
With `--new` no answer is lost, and the application sends an equal record after the refusal. The client's log shows the same five batches in both runs: the same partitions, epochs, sequence numbers and sizes, for equal values and timestamps.
One run must store one record and the other two, and they differ only in what reached the client. So any rule that drops the copy loses a record that is new.

**What helps.** [The manual's settings](../../docs/log.md#set-these-in-your-producers) remove the first two triggers, and `dedup_by` covers all.

**A later review** saw no way past that pair of runs, and built nothing.

## The fix: refuse it

The pair of runs shows that such a batch can be neither stored nor dropped. The wrong guess was that those are the only answers. A refusal is right in both runs: nothing is doubled, and nothing that was acknowledged is lost.
Java's client turned out to double records too, if it handles a request's timeout after an earlier batch's `delivery.timeout.ms`.

Rules were first tried through a proxy in front of 0.3.0, with librdkafka 2.16, Java 4.1 and franz-go 1.22.

| rule | what happened |
| --- | --- |
| Drop the copies | An equal new record was lost, with all three clients |
| Refuse once | A record was doubled when that refusal was lost |
| Always refuse | A producer of equal records with one timestamp could never write again: 1,993 records failed |
| Answer `DUPLICATE_SEQUENCE_NUMBER` | librdkafka reported 2,000 records as stored that were not, and stopped |
| Answer `MESSAGE_TOO_LARGE`, or `OUT_OF_ORDER_SEQUENCE_NUMBER` | Java split and resent the batch 8,789 times. librdkafka stopped for good on the second |
| **`INVALID_RECORD`, by the narrow rule of `log/src/duplicates.rs`** | No double in the scripted cases or in three random runs, and every client went on, but for a gapless one |

**Where it is decided.** The comparison reads the log, so it cannot be part of a flush. Three places were considered, and only the last was built.

| place | drawback |
| --- | --- |
| After the flush, as for a reused number | A batch that passes must be staged again. The batches behind it have by then been told of a gap |
| In the leader's queue | It needs reads on a client's account inside the flusher, and a relay passes on only a code, not which records are at fault |
| In the broker to which the client talks, before it reads the next request | The original can still be on its way, from a connection that has died |

That race is closed as `carryover.rs` passes on its finding. The batch carries the end of the stream that it was compared with, also through a relay, and the leader stores it only if the stream still ends there. Otherwise the client sends it again.
A batch that could not be compared in half of its request's timeout carries the end of an empty stream, so it too is sent again, unless nothing is stored that it could repeat.

Only refusals that were sent count towards the three. `doubt.rs` puts refusals off for 5 s, and a librdkafka whose records time out begins several epochs in that time, which would use them all up unheard.
The count lives in that broker's memory. To lose it only makes for more refusals.

**Cost.** An ordinary batch pays for a look at its epoch, and one at an empty `Option` in the sequencer. That was not timed. The first batch of a new epoch costs a query of the catalog.
Records are read only if the index allows for the first record's timestamp there, so a producer that has been idle needs no bucket. The first build went down the index's pages for that, and the test with the bucket away failed, since old pages move there too.

**Measured** with `checks/clients/resets.py`: 12 librdkafka 2.17 producers, 1,200 records a second, three machines and a job in SQL. One run of each, with the same seed, on a loaded computer.

| faults | build | acknowledged | doubled | batches refused | records that failed, though stored | sound records that failed with them |
| --- | --- | --- | --- | --- | --- | --- |
| resets, and 188 large records, 90 s | 0.3.0 | 104,292 | 490 | | | |
| | now | 103,906 | 0 | 150 | 1,216 | 0 |
| resets, with `message.timeout.ms=10000`, 150 s | 0.3.0 | 159,949 | 363 | | | |
| | now | 149,375 | 0 | 80 | 946 | 1,282 |

None was let through, and no acknowledged record was lost. In the second case 15,537 records timed out before, and 20,816 now. Each refusal begins another epoch, which may add to that.

| it meets | what it does |
| --- | --- |
| a job that tolerates repeats | Nothing is compared or counted, so billing's producers never wait for a read |
| a job that has yet to start | A duplicate gets a retriable error, since the job may tolerate it |
| a new leader, or a relay | The same refusal. The stream is read from the catalog and the stores |
| recoded records, and the bucket | They are read like any others. While the bucket is away, a batch that needs it is sent again, and holds its connection up for half of its timeout each time |
| expiry and compaction | Records that are gone cannot be compared, so their copies are stored |
| a topic that is made again | Its streams and its counts start empty |
| a restore | A batch whose sequence number was lost is stored again, as before |
| a rolling upgrade | A broker of 0.3.0 compares nothing, and as a leader ignores the mark, which leaves the race open. The catalog counts from cluster version 3, and until then the broker logs it |
| two users | Each has a table of its own, and a stream belongs to its user |

**Left,** as limits in docs/guarantees.md: producers of equal records, three lost refusals in a row, Java's batch that five later ones have followed, and clients that stamp a retry anew or take a new producer id.

**Tests.** `log/tests/simulated/duplicates.rs` has the rule, and `recoding.rs` and the simulator's `offload.rs` a case each. `java_is_refused_a_duplicate_in_a_new_epoch_and_the_status_counts_it` runs a real client.
Two tests in `new_epochs.rs` had pinned the old behaviour, and now expect the refusal.
