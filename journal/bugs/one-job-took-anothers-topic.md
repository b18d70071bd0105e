# One job took another's topic

**Found by** an independent test of added jobs, at `2c403a07`, in three ways. A test of upgrades in SQL found a fourth.

**How it showed.**

1. A job gave up its only sink, and a second job later wrote a new topic of that name. The first was charged for that output and stopped for its budget. From its next recovery on, the second could not commit: "another job writes the topic".
2. A job was added whose sink named, by mistake, the empty input of another added job. Producers were refused for good, and the reader counted the sink's records.
3. The first job was upgraded to `repeats = 'allow'`. That succeeded without a word, and the producers were still refused, because an added job read the topic too.
4. A staged sink was cancelled before it had written anything, and its topic refused producers for good.

**Cause.** Ownership was stored twice, in `Topic::writer` and in the job's list of topics. Only `FenceOutput` replaced the list, and a program without sinks never sends that. Nothing at all took a claim back. And each check of admission asked only whether an added job harms the first.

| considered | why not |
| --- | --- |
| Delete the job's list, and keep only `Topic::writer` | They say different things. The topic says whose records it has, for good. The list says that the job still writes it, which is what forbids deleting it |
| Release a claim in `FenceOutput` or `CloseSinks` | Until its first checkpoint, a program can be replaced by the old one, whose topic a producer might have written by then |
| Release at each tick | A producer that starts just after `weir upgrade --cancel` would get an error that it does not retry |
| Release every empty topic | Our first plan. A job whose sink has had nothing to say could then not be removed and added again, since its reader would have become a reader of producers |
| Refuse another job's input in `FenceOutput` too | A reader that is added between a program's check and its first generation would stop that program for good, and it might be billing. As it is, the reader has simply come second |
| Let the first job's upgrade through, with a warning | The producers would still be refused |

**Fix.** From cluster version 4, `writer_of` starts from the topic. `release_unwritten_topics` runs with each checkpoint and each removal. It empties the list of a job whose established generation has no sink, and gives back each topic that has no record, no writer and no other job as its reader. So claims that version 3 has left behind go too.

`CanOutput` refuses any other job's input, at every version, since it is only a query. `CanRead` is the one check of a program's inputs, for the first job and the added ones. `Upgrade` asks it, and so does `weir upgrade --check`, which used to pass all that this refuses. A staged upgrade tolerates only what the old job does until its switch, so the program that follows the switch is asked too.

**Cost.** Each checkpoint walks the list of topics once. A job that builds on another must now be added after it. An upgrade of the first job can be refused because of an added job.

**What is left.** A first job in Rust says what it tolerates only if it was built with this release. And a strict job that is added while such an upgrade is staged is accepted, and keeps the topic strict after the switch.

**Tests.** `catalog/src/jobs/tests/topics.rs` has one for each of the four.
