# A job's output as a topic

## The problem

Results could leave only through SQL. A consumer of alerts had to poll `_changes`.

## Options

Only the last was built.

| | why not |
| --- | --- |
| Kafka's transactions, as Flink uses them | The log would need markers, aborted ranges and timeouts. A consumer at its default `read_uncommitted` would see aborted records, which is a wrong result at default settings |
| Keep the records in the checkpoint, and produce them after the decision with fixed sequence numbers | Every byte is written twice, and passes through the coordinator. An epoch appears piece by piece |
| **Store pieces without offsets, and give those out in one command** | Producers cannot share the topic |

## The design

A piece of the log takes its offsets from its entry in the index, and not from its bytes. So a worker can write it before anybody knows where it will go.
The commit adds the entries of all workers, for all topics, in one command, and does nothing for an epoch that it has had.

A leader's table of sequence numbers is valid only while nobody else moves the partition's end. So producers are refused, by the broker with a message, and by the catalog in any case.
A broker learns of the new ends because the commit raises the layout's version, which every fetch confirms. That costs each broker one survey for each epoch with output.
No flush comes to store such a partition's full pages, so its leader asks for them every 10 s.

## `Sink` stays one trait

It mixes four calls that commit with five that check. But the documents of 0.1.0 show users `Sink::check` and `Sink::skip`, so moving those would break their sinks, and gain them nothing. The checks all have defaults, and this sink implements two.
