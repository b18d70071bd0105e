# L8 and K7: librdkafka stores a batch twice (open)

**Found by** a test of the clients. An independent check of clients' histories later saw 50 doubles under plain resets of connections. Its record was not kept.

**What begins a new epoch.** By the source of 2.17, a producer without transactions does so in four places, and a reset is none of them.

| trigger | can a broker avoid it? |
| --- | --- |
| A record's own timeout | No. It takes no answer |
| A final error | No. Bad input must be refused in the end. It is [put off](new-epoch-doubles-records.md) after trouble on that connection |
| A gap behind a batch that is not yet acknowledged | It is put off for five tries and 5 s |
| `UNKNOWN_PRODUCER_ID` on a first try | One needless case [is now mended](K83-first-batch-is-overtaken.md) |

**The case of the resets was not reproduced,** so its cause is unknown. All runs were on 0.2.0, with the client's `debug=eos`, and none logged a new epoch.

| faults | producers | seconds | records | doubled |
| --- | --- | --- | --- | --- |
| resets | 12 | 200 | 709,815 | 0 |
| resets, with cuts, pauses and kills | 12 | 400 | 1,369,905 | 0 |
| frequent resets, with flapping links and brokers; librdkafka 2.16 | 24 | 600 | 1,677,222 | 0 |
| the finder's own harness, with only resets, twice | 2 | 400 | not counted | 0 |

One guess is untested. A broker keeps its count of a gap's tries when another broker fills the gap, so six short gaps in a row could pass for one long one.

**No broker can mend the rest.** `checks/known/librdkafka-stores-a-batch-twice-in-a-new-epoch.py` loses one broker's answer while another refuses a large record. The record is acknowledged once and stored twice.
With `--new` no answer is lost, and the application sends an equal record after the refusal. The client's log shows the same five batches in both runs: the same partitions, epochs, sequence numbers and sizes, for equal values and timestamps.
One run must store one record and the other two, and they differ only in what reached the client. So any rule that drops the copy loses a record that is new.

**What helps.** [The manual's settings](../../docs/log.md#set-these-in-your-producers) remove the first two triggers, and `dedup_by` covers all.

**A later review** saw no way past that pair of runs, and built nothing.
