# Reading somebody else's Kafka

Weir's log makes three promises that a job had come to rely on. It keeps what the job has yet to read, it never deletes
a topic, and its topics never grew. Apache Kafka makes none of them. Each choice below was made by reasoning, and then
tested. The options that lost were not built, so they have no numbers.

## The client stays our own

It already read committed records from Apache Kafka in a test. librdkafka would have brought TLS and SASL, but also a
second client with threads of its own, which the simulator cannot run. So TLS went into the runtime, under the same
framing code as plain sockets, and SASL into the client. SCRAM is about 130 lines on `ring`, and is checked against the
example in RFC 7677 and against the broker. rustls marks its `ring` provider as deprecated, for having no post-quantum key
exchange. We took it anyway, to keep the build to Rust and a C compiler.

The client retries for ever whatever may pass. With a wrong address that would have been a job that hangs and says nothing.
So the coordinator's questions to an outside cluster end after 15 s, with the last error. A rejected certificate or
password ends them at once.

## A topic that is deleted and made again

Once the new topic is longer than the job's offsets, a fetch by name succeeds, and the job skips the new topic's
beginning without a sign.

| option | why not |
| --- | --- |
| compare the topic's id at each recovery | a running job never looks |
| compare it whenever a fetch fails | a reader that is held back through the deletion sees no failure |
| compare it before each checkpoint completes | safe, but every commit would wait for Kafka |
| **keep the id in the checkpoint, and fetch by id** | chosen: the broker itself refuses, and it costs no request |

The price is that outside brokers must be of version 3.1 or later, where 2.4 had been enough.

## New partitions

Workers could have taken up a new partition in place. That needs a new message, and a rule for a partition that is
handed out while a barrier passes. A new generation already deals out partitions, so the coordinator asks every 5 s and
starts one. It costs a restore and the open epoch, for an event that is rare.

Recovery does not ask for new partitions itself. When a machine has just died, the question may go to its broker and wait
a second. It takes what the watcher has found. A new coordinator's watcher looks at once, and may cost a second restart.

A new partition starts at offset 0, and not at its oldest record. If retention has been there first, the fetch fails.

A job that waited for an import held its input only once. A partition added during the wait could expire, and the job then
began at its oldest record, without a word. It now renews the hold every 5 s. The first test of this passed without the fix:
the log expires in order, so held records in the old partition had kept the new one's too.

Weir's own log could not add partitions, as a topic was one run of ids. It is now a list of runs. That also lets the
simulator crash machines around the moment when a partition is noticed.

## What the tests show

The suite for sources injects 70 faults into Weir's log, and 79 into Apache Kafka 4.2 over TLS and SCRAM (single runs; the
second depends on how often calls wait). Both passed the first time, which proves little of a new suite. So a source in
memory is given ten flaws, one at a time, and the suite must name each.

The test on a real cluster failed at its first step. With a wrong password, `weir up` sat waiting for a first epoch, though
`weir status` already said why none would come. It now fails with the cause once a source has refused three times.

## A broker that no longer leads

We had assumed that such a broker refuses a fetch. Apache Kafka's do not: since version 11 of the request any replica
answers, unless the fetch names a leader epoch that is not the broker's. Ours named none. A review found this, and two
stand-in brokers that behave so showed three faults:

- A reader stayed with the old leader. If that replica stopped following, the reader stood still, and said nothing.
- Old metadata led a reader to a lagging replica, whose "out of range" was reported as lost records.
- On a detour, a lagging replica's end made a partition idle, so that event time could pass records that were yet to come.

Fetches now name the newest epoch heard of, and only the leader's word makes a partition idle. The filter for aborted
transactions was tried from every offset of a made-up log, with answers cut at every byte. It had no fault.

That left two cases, which [a later entry](true-leaders.md) closes: a broker that does not know that it was replaced, and a log
that is cut back and grows past the job's offset between two fetches.
