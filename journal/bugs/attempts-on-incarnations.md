# Attempts on the incarnations

An independent attempt to break [incarnations](../incarnations.md), by reading and on real processes. It also covers the [sequencing](../sequences.md) that was designed beside them.

## What broke, and was mended

| what was done | what happened | the mend |
| --- | --- | --- |
| A restore, and then a partition stays quiet for the retention | Retention moved the partition's start over the gap, though no record followed it. A consumer at the old end was "out of range", went to the end, and **skipped two records that the log held** | A mark notes where a partition's records end, not where its offsets do. That also keeps a `hold:` group before such a gap from stopping all retention |
| A restore forgets one machine, and all are started together (the promise check found this) | Nothing was served, even after that machine was emptied. Its voter told the others that they had gone back, before any incarnation could turn it away | See below |
| A cluster with no bucket is moved with `cp -a`, and is given a bucket later | The job stopped as "a copy", and a bucket cannot be taken away again | The catalog keeps the settings that the copy was made with. Only a copy of a cluster that had a database or a bucket waits |
| `--nothing-lost` after the plain command | It said that nothing would jump, and everything did | It is refused |
| `weir format` on a used folder, with an old file of one voter | It said to add `voters = 1`, and not that the folder is in use or of another format | The folder's fault comes first |

### A voter that was left out

A voter that holds the word ignores one that does not, if that one knows of a commit beyond the logs of all that were told.

| option | why not |
| --- | --- |
| Ignore every voter that was not told | An empty machine needs no command, and three voters need each other to start |
| Take no reaches from it, but listen | Its log is the longest, so it could be elected, and the restore would be undone in silence |
| The rule above and no more | A marked machine that comes late to a running cluster would be left out for good. So it listens once most voters are untold, or a told one has gone on |
| That, without asking who leads | In 2 seeds of 300 an untold voter led, and a told one lagged. Followers hear only the leader, so it never learnt that the others had gone on |

Three voters still wait until the forgotten machine is emptied, since the boot gate needs both others. The voters' logs say so.

## What held

| tried | outcome |
| --- | --- |
| Consumer groups of Java 4.1, franz-go, sarama, librdkafka, kafka-python, aiokafka and kafkajs run through a restore. One of two partitions is quiet at first | each read all 1,083 new records |
| Idempotent producers run through it | Java and franz-go go on. kafka-python fails one record, and goes on. librdkafka stops with a fatal error. No record was doubled, and none that the new incarnation acknowledged was missing |
| A secured cluster, and the command twice | `weir verify` passes |
| Apache Kafka 4.1 as the input | the job reads again what came after the backup: 30 records, once each. `log_gaps` still lists Weir's own topics, which the manual now says |
| Event time: a session that spans the restore, and a partition that never had a record | the session has its three bids and not the lost one, and that partition goes idle |
| A cluster of 0.1.0: `cp -a` of its only voter, a wiped machine, and three voters formatted again from its file | all go on, and the copy has no gap. Only founding one voter from such a file is refused |
| What an interrupted command leaves: one, two or three of three voters marked | two and three jump. One does not: see below |

## Tests and checkers

- **`weir verify` had become less strict.** It jumped over a listed gap without asking the log, so a wrong row of `log_gaps` at the start or the end of a partition would have excused records that the job skipped. It now fetches at each gap's first offset.
- The producer's test passed on a retriable error, so it never showed that the producer hears of the loss. It now demands five of those, and then "out of order".
- The four expected failures that now give the operator's word assert as much as before, or more. But no test was left of a restore without the word, so the log's expected failure is back. A founding without it is in `voters_that_are_all_formatted_by_mistake_are_stopped_and_go_on_with_their_disks_back`.
- A14's test moved to `weir format`, through which every founding passes. It no longer shows that the voter itself cannot tell.
- `stuck_stores_keep_what_a_checkpoint_replaces_*` failed in seed 3 for a while, by a fault of the test. Its stores are to be stuck for 3 minutes, but each drew a delay between 0 and 600 minutes.
  So now and then a bookmark moves, and rightly stops the cluster, and any change of a message's size draws again. It failed in 1 of 120 seeds, and in none with the delay that its twin in `deletions.rs` has.
- `a_cluster_that_stopped_goes_on_from_old_disks_only_once_the_loss_is_accepted` looked for the operator's file at the very moment of the first answer. That was right while a voter deleted it at its start.
  It now stays until the voter hears of the incarnation, so the test failed in 1 seed of 200, and in 3 after these mends. It now gives the followers a second.

## What stays open

| | why it was not closed |
| --- | --- |
| A backup that is started without the command, or with it on a minority, gives out numbers again | Every byte is as after a move. A copy could jump unless it is told `--nothing-lost`, but then a plain move leaves gaps, and a restore in place or from an image is still missed. To let one voter's word count would let one stale file turn off the check for old disks |
| An image of whole disks is not known for a copy | Only the computer differs. Its id or address also changes when the one real disk is moved, and a cloned virtual machine may keep both |
| A founding with the old file and without the command can be halted | It is the same as voters that were formatted by mistake, which must be halted. Nothing is lost, and the command mends it |
| A forgotten machine, and besides it an unmarked one from the backup | Not tried. By the code, the unmarked one passes on what the forgotten one knows, and the cluster waits until it is marked too |
