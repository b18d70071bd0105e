# Input that outruns the job or the disks

## The problem

Producers and the job wrote until the same last byte. The job could then commit nothing, and the log keeps all that the job has not committed. So with a backlog, no setting could free any space.
The only warning was a share of the disk, which says nothing of time. And a job that was a little slower than its input was "well" until it was late.

## The design

- **Each store reports its room for input** (`catalog/extents/room.rs`): what is free, less the voter's reserve and a tenth of the disk. It does so when that has changed by a sixteenth, so a disk that fills costs about a hundred commands.
- **The catalog works out what fits,** given that copies must lie in different zones, and takes off the size of the job's backlog, [but for history](bugs/a-new-view-shut-the-producers-out.md). Stores at one address are taken to share a disk.
- **Brokers slow producers** so that the room would last another 60 to 120 s (`log/intake.rs`). At 0 they answer `NOT_ENOUGH_REPLICAS`, which every client retries, and which they already gave for full disks.
- **The time left comes from Weir's own growth** (`catalog/extents/growth.rs`), and the job's drift from the checkpoints that the coordinator already reports (`cluster/status/outlook.rs`).

As the job catches up, its backlog's room returns to the producers. So a job that is too slow sets their pace once the disks run short, and not before: until then the log is there to absorb the difference.

## Options that were weighed, and not built

| | why not |
| --- | --- |
| Stop reading the connection, as Apache Kafka does | Five requests that each wait their turn pass a timeout of 3 s. A producer that is not idempotent then sends them again |
| Refuse whatever exceeds the rate | Each refusal in a pipeline reorders such a producer's records, and puts an idempotent one in doubt |
| Have stores refuse only the log's writes | A flush that is refused has no outcome, so clients time out and do not know what was stored |
| Foretell from the disks' free space | Any other program's download would set off the warning |
| The growth of the last five minutes | Retention frees a 128th of the log at a time, hours apart, so a cluster in balance nearly always grows |

So a batch is stored at once, and only its answer waits, for at most 1 s from its arrival. And growth counts only once it has come to a sixteenth of the room, and has gone on until lately.

## On real processes

Five machines shared 700 MB, and librdkafka sent 40,000 readings a second. The status gave 83 s at second 24, and the room ran out at about second 88. Epochs went on committing every second.
Once the disk had been grown, the log had exactly the 3,432,920 records that were sent.

That run showed a mistake. Brokers counted small batches as they were sent, at several times what is stored, so they throttled from the first second. They now count what they flush.

The simulator found another. With two machines being drained and one zone's disks full, producers were refused for as long as that lasted, though writes could use the drained stores. Their room now counts too.

## Limits

- Slowing is not exact. Each connection can still send five requests a second, or 32 MiB if it is not idempotent. One that sends hundreds of requests ahead [is not slowed](bugs/slowing-made-a-producer-send-again.md). What overshoots until the next report, at most 5 s later, comes out of the tenth.
- A job that writes far more than it reads can need more than its backlog and a tenth. Repairs and merges [used to take that tenth too](bugs/repairs-and-merges-took-the-jobs-room.md).
- A store takes its disk to be the most that it has had room for since it started.
