# The main job, the target, and the number that matters most

No figure here was measured on Weir. Each is a requirement, or comes from the design, or was measured on the peer.

## The main job

[Kelvane's billing job](../docs/billing.md), at Kelvane's size: 4 million meters that report every 10 s, so 400,000
readings a second, through four stages (validate, aggregate per meter and interval, join with the tariff, accumulate per
account) into a ledger, with about 150 GB of state. One reading lost or counted twice is a wrong bill.

Real utilities bill 15- or 30-minute data, so this is already more than any of them sends. The real users of such a job
are usage billing and ad billing. Ten times Kelvane, on 1,000 workers, is a test of the design and not of a need.

## The standard run

`weir bench` with no options:

- the `kelvane` workload at real-time pace, for 150 s, of which the last 120 are measured;
- five machines on one computer, three synced copies, at least 16 partitions, a checkpoint every 10 s;
- idempotent producers with lz4, `linger.ms=50` and `batch.size=262144`;
- one reader that polls for the newest epoch ten times a second;
- a seed that was not tuned on.

## The number that matters most

**Readings billed per CPU-second**, over all of the cluster's processes, user and system time, in the measured part of
the standard run. It counts only if every epoch is right and the worst lag is at most 20 s. It is given with its worker
count, its split by role, and memory, disk and network bytes per reading.

Why not latency: nobody notices a bill 5 s sooner, and everybody pays for the machines. Why not peak throughput: the
input arrives at a fixed rate, and an engine is far cheaper per record on a backlog than at that rate (the peer is four
times cheaper), so a flat-out figure says little about the machines that one has to buy.

After it come:

2. The worst lag through the loss of a machine, disk and all, at full load and full state, with the longest commit gap.
3. The catch-up rate on a backlog, and a checkpoint's duration and pause against skew and against the size of the state.

## The target

The peer is Apache Flink with Apache Kafka, on the same job and machine ([flink/](../checks/flink/README.md)). With its brokers
it bills 59,000 to 68,000 readings per CPU-second on RocksDB, and 86,000 to 92,000 with all state on the heap. It syncs
nothing, and its output has no atomic epochs. At the other end, one thread that only parses, looks up and adds, with no
sockets and no disk, does about 6 million a second.

Weir's budget is **0.6 cores in all** for the standard run, which is 1.5 µs a reading, or about 670,000 readings per
CPU-second. With no failures, output lags input by at most two intervals. After a crash, commits resume within 60 s.
