# The shorter manual, and a newcomer's reading

The manual was rewritten from 48,350 words to about 28,700, without `performance.md`. With the mends below, `wc -w` counts 28,917.
The aim was half of 0.1.0's 39,000, and it was missed: what is left is mostly limits, formats and steps, for about twice the features.

An independent reader (a language model) then tried it at `ee7d8d05`, without the journal.

## Five changes

It placed each from the folder names and `ARCHITECTURE.md`, and then looked.

| change | guess | found |
| --- | --- | --- |
| a SQL function | `services/dialect` | yes |
| a Kafka request | `log/api/` | yes |
| a metric and its alert | `operations/console`, `deploy/` | yes |
| a longer probation | `health/judge/probation.rs` | the crate, but the lengths are in `health/timeouts.rs` |
| a kind of window | `engine/time/`, with its method in `engine/pipeline/` | half: the method is in `time/` too |

## What it stumbled on

It ran steps 2 to 9 of the tutorial with a `weir` that was already built, and every output matched. It also followed `backups.md`, `sql-jobs.md` and
`changing.md` on one computer, but not their parts on real machines, outside systems or upgrading Weir.

| stumble | mend |
| --- | --- |
| The two misses above | `ARCHITECTURE.md` says where both are |
| `weir backup --final` and `--reopen` failed as written | They have `--to PLACE` |
| `backups.md` did not say that a restore on one computer starts the cluster, or what a jump is | It does |
| `weir restore --check` said that a backup of 223 MB "has 1.7 MB", since it leaves out the program | The page says so. The message is unchanged |
| The tutorial used machine, broker, ledger, epoch and `@@` before explaining them, if it did | Each is explained at its first use |
| `weir up` said that `m2` "fell silent" just after bringing it back | The tutorial expects that |
| The key in the example of `weir lookup` had no state | It is a placeholder |
| "The 150 GB", the runbook's DATA and PLACE, and a `$LEDGER` with two meanings | Explained or replaced |
| The glossary lacked machine, open, secured, jump and savepoint | Added |

Reading the other pages found little to cut: four openings that only announced their page or repeated `sql.md`, and a step that `s3.md` shared with the runbook.
`billing.md` still repeats some guarantees, because it is the specification that the outside checks cite.
