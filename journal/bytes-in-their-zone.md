# Bytes stay in their zone

## The problem

With 1 s checkpoints, 151 bytes a reading crossed between zones. The largest item, 29.6, was the producers' own requests: four in five went to a leader in another zone, as lz4 of JSON. Another 5.8 were the job's fetches.
A reading is 10 bytes as columns, and under 4 with the dictionary, so the cheapest place to make it small is the first broker that it meets.

## What each change gains

`weir bench --jitter --interval 1s --producers 5`, with 4 million meters for 50 or 60 s. These are bytes a reading between zones, from single runs. The computer's load average was 80 to 200, so its times say nothing and are left out.

| | producers | relays | fetches |
| --- | --- | --- | --- |
| before (two runs) | 29.6; 30.8 | 0 | 5.9; 6.1 |
| a broker in the zone relays columns, and leaders follow readers (two runs) | 0 | 8.3; 8.5 | 0 |
| the relay also uses the dictionary (three runs) | 0 | 4.3; 4.1; 3.8 | 0 |

The first two changes were measured in one build. Each has columns of its own, so their gains do not mix: 21 bytes or $0.42 a billion, and 6 bytes or $0.12.
They cost CPU. In the one pair that ran at the same moment, brokers took 0.22 cores in place of 0.17, and stores 0.12 in place of 0.11. That is under a cent a billion.
The dictionary saves 4 bytes more, or $0.08, once it is warm: those runs measured their second half. With it and with coded flushes, brokers took 0.50 cores and 1.3 GB in all, against 0.29 and 0.35 GB with neither. The two were not measured apart.

## The relay

The relay for [moves](bugs/moves-for-balance-failed-requests.md) and for [kafkajs](bugs/L9-kafkajs-gets-one-leader.md) could not serve as it was. It sent the producer's own bytes, waited for the flusher's beat, and had one round under way for each partition.

| question | chosen | the others, by reasoning |
| --- | --- | --- |
| who checks | the client's broker alone. A parcel has what the checks found, and is signed, since anybody may call an open cluster | To restore and check again at the leader needs no trust, but takes about 130 ns a reading |
| when a batch leaves | at once, beside those that are unanswered. The leader flushes on its beat | With one round at a time, a batch waits for the last one's flush and then for its own. With a flush for each parcel, five zones make five times the flushes |
| order through a move | a leader returns every batch of a flight that began before it last saw itself not leading | A flag on the connection would be set only by the flusher, after later batches had been staged |
| small batches | under 32 records they go as sent, and the leader gathers them into one block | A block's template is about 180 bytes, which the log would keep and copy twice |
| which broker is shown | one for each client, by a hash of its id over the zone's fit brokers | The true leader, where that is in the zone, saves a hop inside the zone, but changes with every move |
| a zone without a broker | the true leaders | Another zone's broker would make the bytes cross twice |
| a leader that one broker cannot reach | that broker says so in the catalog, and is shown to nobody for a minute | If it only refused, the others would send its clients straight back |

A batch that could not even be sent waits for the next leader, so a crashed leader fails only what was on the wire.
If the leader cannot read a parcel's dictionary it closes the connection, and the sender does without for 20 s. That is rare, and needs no second way to keep a flight's order.

## Readers and leaders

Readers were already placed beside their leaders, but with two leaders and five workers only 7 of 16 partitions could be. And the first generation often began before the coordinator knew the topic.

| option | why not |
| --- | --- |
| begin a generation when the leaders have moved | it costs a restore of all state, which is seconds of lag |
| give all partitions to the two leaders' workers | two of five would decode a backlog, and the leaders spread under that very load |
| always let all brokers lead | an idle cluster would make five times the flushes for nothing |
| **the coordinator tells the catalog where it reads, and leaders move there** | chosen: a move fails no request, and the result is a function of the layout |

At first, one broker's failure let every partition move to its reader. That made an unused partition begin its wait for idleness anew, which a test of event time caught. Now only the failed broker's partitions move.

Leaders spread once that saves more than it costs. One more leader is about 8 flushes a second, of 7 ms of CPU and some 10 kB between zones each. By the price list that is $6 to $10 a month, or about 200 kB a second between zones. This is an estimate.
So the standard run now has five leaders, also for users who pay nothing between zones.

## Where features meet

| it meets | what happens |
| --- | --- |
| a topic that is deleted or made again | A parcel names partitions by id, which no later topic has. Readers' zones are part of the topic |
| a restore, or a copy | Links prove their deployment, and a parcel's signature needs its secret. `subnets` is restored with the other settings |
| expiry and compaction | A parcel is decoded on arrival, so nothing stored depends on the sender's dictionary. `coded_flushes.rs` lets one expire |
| a rescale or an upgrade | Each generation says anew where it reads. A job's program of 0.3.0 says nothing, and the last word stands |
| a rolling upgrade of Weir | Below version 3 brokers have no zones, and a relay carries producers' bytes, one round at a time |
| a full disk | The client's broker refuses, and slows its clients by what the leaders report |
| a second job | If both read a topic, the later generation's zones count. It was itself placed beside the leaders |
| a user with few rights | Judged before the relay. Each user has links of their own, with 16 MiB under way on each |
| a crash | A broker keeps nothing. What was under way has an unknown fate, and its retry is recognised |

Producers in all of the simulator's stories draw a zone, or none. `log/tests/simulated/zones.rs` has each mechanism, and a planted bug that lets a batch overtake the flusher.

## Forty producers through pauses

`checks/clients/pauses.py` repeats [the test that once doubled records](bugs/new-epoch-doubles-records.md), with each librdkafka producer naming a zone.
In two runs of 130 s they wrote 975,622 records through 28 pauses of a broker, three kills of one, and four kills of three voters. None was doubled, lost or misplaced, none failed, and no producer began a new epoch.

## What is left

- Small batches save nothing. To gather several producers' batches into one block, the leader would have to split it again whenever one of them is a retry.
- A relaying broker holds the dictionaries of all partitions that it relays, up to half of its room for keys. [What that costs](cost-of-coding.md) was lowered later.
- A consumer in a zone makes its broker ask the catalog every 0.1 s, and read from the stores.
- The wait for an acknowledgement could not be compared on this computer. The calmest run, at a load average of 50 and with a build that was not fully optimised, had 0.21 s at the median and 0.40 s at p99, where 0.3 s is the aim. A request now waits for the slowest of all leaders.
