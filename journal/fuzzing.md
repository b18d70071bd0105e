# Fuzzing that counts time and memory

Our fuzzing was blind: recorded requests, mangled by the simulator, which failed only if a process stopped. The worst inputs that others then found by
hand stopped nothing. They were valid, and dear. So we wanted a search that coverage guides, and a target that fails on cost.

## A target is a test

| option | |
| --- | --- |
| `cargo fuzz`, with a workspace of its own | it instruments every dependency, DataFusion too, in a second build. And nothing in CI would compile its targets |
| **a test that calls libFuzzer as a library** | chosen. Without the feature it replays its seeds and findings, so it cannot rot, and needs no C++ |

Stable Cargo has no compiler flags for one crate, but it has a profile for one, and keeps builds of different profiles apart. So `scripts/fuzz` marks crates with
an odd number of codegen units, and a wrapper of `rustc` instruments those. Everything else is shared with the ordinary build. The first campaign on SCRAM began after a build of 5 s.

Memory is what is asked of the allocator, touched or not. Time is CPU time, so that a busy computer fails nothing. Seeds come from the real encoders, because formats change.

## Weir's own ports

Each ran on one core of a busy computer, with Weir's crates lightly optimized. These are short campaigns.

| target | reads | seconds | inputs | found |
| --- | --- | --- | --- | --- |
| `handshake`, `frames` | what any internal port reads first | 60 each | 18 and 8 million | |
| `console` | HTTP, the guard, and each route's JSON | 360 | 1.7 million | |
| `scram-server`, `scram-client` | logins | 100 each | 16 and 1.2 million | |
| `raft` | voters' envelopes | 100 | 9.6 million | at once, a count of starts that overflows when it is raised |
| `catalog` | runs of commands and queries, on catalogs from a real run | 360 | 1.6 million | |
| `voter`, `store` | one request to a simulated machine | 360 and 60 | 800,000 and 120,000 | |
| `engine` | coordinators' and workers' messages, decoded but not obeyed | 60 | 2.1 million | |

We expected protobuf's nested groups to overflow a voter's stack. Half a million of them did not. Raft's messages got a form of our own all the same: protobuf's could
express proposals, orders to campaign and entries with gaps, and was parsed only behind the boot gate, where the target does not reach.

No target lets Raft act on a message, or a worker obey one. Both believe the cluster's other processes, and stop when one contradicts what they know. That is why a
[handshake](strangers.md) comes first.
