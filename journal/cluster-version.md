# Upgrading Weir while it runs

## The problem

Every protocol's version had to match exactly, and a job's program had to have the hash of ten crates' source. So any upgrade was a stop, and a changed comment meant rebuilding every job.

## One number, raised by hand

| option | why not |
| --- | --- |
| each connection agrees on a version | it does nothing for the voters' log or for files, which a third machine reads later |
| a flag for each feature | their combinations cannot be tested |
| raise the version as soon as all machines can | there would be no way back just when a new release is least trusted |
| **one cluster version, which the operator raises** | chosen, as in Kafka and CockroachDB |

Each message carries its sender's range, and is heard if the ranges overlap. The voters' answers carry the cluster's version. It only grows, so a stale one only makes a writer more careful.

**A raise races with a machine that goes back.** Both are entries of the log, since a registration names its build. So either the raise is refused, or the machine is.
A voter has no session. It stops when it applies a raise beyond its build, or is sent such a snapshot, before it reads anything that follows.
A machine also remembers the version with its plan, so the usual mistake is refused before any process starts.

**A job's program may be older than the cluster.** It only gets answers to its own questions, and skips fields that it does not know. That had a trap. A watcher sends the digest of
the answer that it has, and an older build's encoding never has the leader's digest, so each watch would have returned at once, for ever. The watcher now learns the leader's digest from the first such answer.

## A newer build that CI can afford

A second build of the workspace takes minutes. A feature flag costs the same. An environment variable would be a switch that users can find, and would not be another file.

So the source has a *rehearsal* version, 1000, with a command, a message and a format of the log's index pages. An ordinary build cannot decode any of them. A test copies `weir` and changes one digit
in it, and that copy can. The simulator gives each process its range in the same way. A planted bug that writes the new pages before the raise is caught there.

This tests the gates, and not that some later change uses them. The two builds also share all other code, so it cannot show a change of meaning.

One run under the auditor, with 100,000 meters on five machines and 10 s checkpoints: forward with a machine killed, back, forward, and a raise, in 42 s.
Every promise held, and the worst lag was 10.7 s. The computer was busy with other work, and the build was not fully optimized.
We ran it again for 0.2.0, on `aeec7933` as users build it, since nearly every format had changed. The same steps took 41 s, at 10,000 records a second on a busy computer. All 21 checks passed, and the worst lag was 10.2 s.
The run lasts three minutes, which is less than the default `recode_interval`.

## Samples

The old test hashed the shapes of some types, and left out the catalog's replies and the stores' messages. Now each crate names all that it stores or sends, about 260 types.
The tracer of `journal/upgrades.md` makes values that cover each, and they are stored. While a version is unreleased its file is renewed with one command. After that it is frozen, and today's types must read every value in it without losing a field.

What they do not see:

- A change to what a command does. Voters of two builds would then differ, so such a change must wait for the version too.
- What is JSON or TOML: the console's API, what a machine tells a job's program, and the job's settings, in which an older program refuses a key that it does not know.
- The layout of extents, batches, Parquet files and saved state. The stored clusters cover those.
