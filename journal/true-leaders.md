# Believing a broker only while it leads

A review cut one of three Apache Kafka brokers from its controller, and from nothing else. Kafka gave its partitions to the
others, and producers carried on there. Weir's readers stayed, and heard "nothing new" for ever. Billing stalled while lag
looked fine. In event time the partitions counted as idle, and 10 of 14 windows were committed short.

[Leader epochs in fetches](outside-kafka.md#a-broker-that-no-longer-leads) had been meant to settle this. They only help when
the broker knows more than the reader. This one knew less, and every question went to it, since it never failed.

## Whom to ask

Kafka has no lease on a partition, so nothing that the old leader says can prove that it leads. The options were weighed by
reasoning, and only the last was built.

| option | why not |
| --- | --- |
| ask a random broker for metadata now and then, as Java's client does every five minutes | readers move in the end, but the partition is idle long before |
| ask a majority of the brokers | with `min.insync.replicas=1` the one broker that was not asked may lead, and take writes |
| ask all brokers | the cost grows with somebody else's cluster |
| **ask every replica that the leader believes to be up** | chosen: a successor is one of them, and knows before it takes a write |

A replica that is really down leaves a true leader's list when the controller fences it. One that only the reader cannot
reach stays, and the partition is then not idle until the link is back. That holds up windows, which is better than closing
them short. Only quiet partitions are asked about, every 2 s, on connections that stay open. The coordinator does the same
before it takes a partition's end for lag.

It is still a matter of time: a confirmation is believed for up to 8 s. But one is sought only after a partition has been
quiet for 2 s, and counts only for that end and that epoch. So a partition that was busy when its leader changed is not
taken for idle. (An answer that brings new records counts too, until the next one: a partition of nothing but rejects may be idle.)
One that really was idle can stay so for a few seconds after it wakes, as it always could.

Weir's own brokers closed their connections 2 s after losing the voters, who may have replaced them after 1.5 s. A broker now
answers a fetch only if the catalog has confirmed its layout within the last second. That is one small query a second for
each broker, and serves every Kafka client. A query for each empty answer would need no clock, but would have been one a
second for each quiet connection.

## Its siblings

- The coordinator asked the same broker how many partitions there are, so it would have missed new ones. A broker that is
  found to be behind now becomes the last choice.
- An end was dated when its answer was read. After a long operator, an old answer looked new. It is now dated when asked.
- Lag took a partition's last stable offset for its end, so records behind an open transaction counted as none.

## A log that is rewritten

After an unclean election an offset may name another record. Since version 12 a fetch can carry the epoch of the last record
that was read, and the broker refuses it if its log differs. That costs no request, but the epoch must be in the checkpoint.

A barrier can fall inside a batch, or after a gap that compaction has left. The epoch of the last record that was used is then
wrong: it may end before the offset, and the job would stop for nothing. So the epoch that is kept is the first whose records
reach up to the offset. The test cuts a real broker's segment file short, writes other records, and reads on from both sides of
the cut. A restore from a backup can repeat an epoch, so [the batch itself is now compared too](careless-operator.md#a-log-from-a-backup-and-a-stand-in-for-a-bucket).

## Tests, and a slip

Stand-ins play the two brokers in the tests of leaders, since three real ones and a controller are too slow for every run. The
review's own scripts ran once each against real brokers. Billing had all 1,200 records 10 s after the last was acknowledged, with no
recovery. All 14 windows were full, and no record was late. An open transaction showed as 47 s of lag.

A reader's backlog is now unknown, and not 0, while its broker is in doubt. At first it went back to 0 without a word, so a caller
that waited for the next record to look again would have waited for ever. The end of a doubt is now an empty stretch.
