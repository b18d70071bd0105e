# A second reader's attack on a reading's path

## Found and fixed

- [A new view shut the producers out](bugs/a-new-view-shut-the-producers-out.md).
- [Recoding took the job's room](bugs/recoding-took-the-jobs-room.md).
- [Slowing made a producer send its records again](bugs/slowing-made-a-producer-send-again.md).

## What held

| what | how it was tried |
| --- | --- |
| Patterns of integers | libFuzzer, 2.5 million inputs, in a harness that was not kept. Each block had the same bytes with patterns and without, and every record came back |
| The exchanges' dictionary, and multiples | likewise, 516,000 channels: zero, the extremes, products that wrap, full tables, batches unpacked twice, and damaged bytes. None was long enough for a table to begin again |
| Those, with state beyond memory | `weir bench` with 16 MiB and a wiped machine: 26 workers, which relay, and 3 workers with 600,000 meters. Every epoch was verified |
| Refusing producers | Three spells of 15 s without room. Java, librdkafka, franz-go and kafka-python lost, doubled and reordered none of 23,000 to 29,000 records each. sarama at its defaults gave up on half, said so, and none of those was stored |
| A table's patches, early ledger files, partial reads of multiples, added columns, jumps of the log's clock, and waits for storage | by reading only |

## Changed tests

The four tests of `dedup_by` that now sleep assert what they did, and their long waits still pass the horizon and its ten minutes of slack. But that horizon is 240 s, so they cannot notice an expiry that leaves the horizon out.
`output_that_outgrows_its_budget_brings_the_barrier_forward` asserts the same of a job without state. Its old job would now write its output early.

## Left

- No test loses early ledger files, or plants a bug in the exchanges' dictionary.
- With a bucket, a job's backlog is still limited by the room on the disks.
