# kafkajs doubled a record without a key

**Found by** [an independent test of the sequencing](attempts-on-sequences.md), and shown again on `2c403a07`: with one answer lost, a view counted 11 of 10 orders.

**Cause.** kafkajs deals records without a key to the partitions in turn, anew for each try. The retry has another partition, that partition's next number and a new timestamp.

**The wrong conclusion.** [The earlier entry](L9-kafkajs-gets-one-leader.md) said that no broker can tell such a retry from an equal record. That holds for one request. But after a failure kafkajs takes back its sequence number in the *first* partition, and after a success it does not. And a broker can make it show that number: each retriable error moves the call one partition on.

| option | verdict |
| --- | --- |
| Refuse its records without a key for good | Breaks programs that work today. And one request does not show whether a record has named its partition |
| Drop a record that equals a recent one | Loses equal records |
| **Send the call back until it reaches the first partition** | With the old number it is an ordinary retry. With the next, the first was acknowledged. Nothing is dropped on a guess |

**Fix.** `log/src/strays.rs` decides, and `api/keyless.rs` reads the producer's last batch in each partition. A call that comes to the same partitions three times in a row has named them, and passes.

It is done only after something that can have lost an answer: a new connection, an error, a change of the layout, or an answer that took over a second. To do it for every request would make a producer of equal records go round all partitions for each one. For the same reason it is done only in topics that refuse repeats.

**Measured.** kafkajs 2.2.4 made 160 calls of one to three records, one at a time, through a proxy that reset the connection in place of 6% of the answers. One run of each build, on a loaded computer:

| | resets | calls that failed | records counted | distinct records |
| --- | --- | --- | --- | --- |
| `2c403a07` | 16 | 105 | 110 | 101 |
| now | 10 | 0 | 319 | 319 |

With four calls at a time, neither build finished within 150 s. In a second run of 70 s, 67 calls had failed before, and 11 now, with pauses of over 10 s. The cause was not looked for.

**Cost.** Each batch of kafkajs for such a topic is expanded once more. After each of those events, a request with a record without a key reads one batch from each partition. An equal record then takes up to one try for each partition.

**What is left.** The record is still stored twice in other topics, if the first try is stored only after the retry was compared, if a prompt answer is held up in the network beyond the client's timeout, or if calls that run at once bring a retry to one partition three times in a row. The second cannot be seen by any broker. So the manual still asks for a key.

**Test.** `a_retry_in_another_partition_is_stored_once_and_an_equal_record_twice` in `log/tests/simulated/one_leader.rs`.
