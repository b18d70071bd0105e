# Upgrades that add and drop sources and sinks

Three bugs had one cause. The engine knew only the program that is running, and whatever an earlier one had left outside the checkpoint was nobody's.

## Holds

A dropped source kept its hold, and since the log is cut across all topics at once, nothing was ever trimmed again.

- The old program could let go as it leaves. But it may be dead, and the job may go back to it before the new one has a checkpoint.
- The new program could let go of the manifest's `former_sources`. That misses the source of a program that never completed a checkpoint, which a test shows too.
- **Chosen:** after its checkpoints, a coordinator tells the catalog which topics it reads, and the job's hold on all others ends. It is fenced by the generation, and repeated, so
  a late message of an old coordinator cannot bring a hold back for long. It costs one small command in 5 s.

## A sink that is added

The ledger and PostgreSQL both insisted that each epoch follows the one before. So an added ledger refused its first epoch *after* the decision, for good.

Passing the previous epoch with each commit would do for the ledger. But PostgreSQL checks at the pre-commit, which is the right time, and workers would have had to know too.
So there is one more call, `Sink::skip`, made in recovery before any worker runs. If it refuses, nothing has been decided, and going back works. The conformance
suite has a step for it. Reading for the same assumption found another: PostgreSQL trimmed changes by looking at the next four *numbers*, and would have stopped at the gap for good.

## A sink that is dropped

That was refused, so a sink that an upgrade had added barred the way back. Only its own code can commit the last checkpoint to it. And going back from a program that had never completed a
checkpoint was accepted, and left that program's transactions pre-committed for ever.

The catalog now knows which sinks are open, and lets no program take over that lacks one. Instead it deposes the coordinator, and the old program's next recovery closes the sink and
hands over. We considered taking a last checkpoint first, as other upgrades do. That needs a second way to close, and lets the old program complete a checkpoint that the new one was not
checked against. Without it, the job reads one interval's input again.

A sink that is owed an epoch is waited for without limit. One that is owed none gets 15 s, or a sink that never worked could not be undone.

## Types that pack themselves

A type with `serde(from = "u64")` has the shape `u64`, whatever it does with the bits. Comparing what made-up values turn into does not help: both versions
write back what they read. So the tracer now compares the Rust type that was asked for with the one that described its parts. If they differ, the state needs a declared version, like one that packs
itself into bytes. The price is that `serde(transparent)` looks the same. A change inside a type that has been vouched for still cannot be seen.

## Two more, found by reading

An export left out how far dropped sources had been read. If one came back in the new cluster, its records counted twice. And an upgrade that read a topic of an impossible name was accepted.

## In the simulator

Billing has fixed sources and one sink, and its oracle knows no other. So two seeds in five run a second job in the same pipeline, in event time, with sinks that insist on every promise of the `Sink` trait.
They go through the same storms as billing does. Each program tells its sinks the watermark that was in force, so a model can say exactly what became of each record, even though idleness depends on timing.

All seeds passed at once, which proves little. So the bugs above and those of [event time](clocks.md) were planted again, six in all, and each was caught within the first 17 seeds.

Producers are forgotten before the storm, not in it. A retry of a first batch that outlasts the log's memory is stored twice, as in Kafka, and a jump of the clock can bring that about.

Seed 1366 then found something else. A record was stored and its answer lost, the limit on a record's size was lowered, and the retry was refused as too large. Our producer reported a refusal, though the record was in the log. It now
reports an unknown outcome if any earlier attempt is unaccounted for. Other clients still see the refusal, as they do with Kafka.
