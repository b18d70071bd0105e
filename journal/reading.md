# Reading it as a newcomer

Somebody who had not seen Weir followed a reading and a barrier from ARCHITECTURE.md, and looked for dead code, twins and
files with several ideas. It was a short reading, of the files on those paths and the largest others. No behaviour was
meant to change, so only changes that the compiler can check were made.

## The map

Both paths run one way. The map had these faults:

- It named a file of the coordinator that had become a folder, and its paths started from different places.
- It began after the socket and ended before SQL. Changes of shape and upgrades had no path at all.
- Its order of crates had two exceptions that it did not state: the feature `simulator`, and two jobs' benchmarks.

## Files with several ideas

| was | lines | now has beside it |
| --- | --- | --- |
| `engine/src/coordinator/machine/mod.rs` | 418 | `notices.rs`, `recovery.rs` |
| `engine/src/exchange/mod.rs` | 399 | `lane.rs`, `shipment.rs` |
| `cluster/src/status.rs` | 395 | `catalog.rs`, `problems.rs`, `show.rs` |
| `cluster/src/config/mod.rs` | 333 | `machine.rs`, `settings.rs` |
| `cli/src/cluster.rs` | 318 | `up.rs`, `options.rs`, `machines.rs` |

## Dead code

The compiler does not report an unused `pub` item. Searching for names that occur once found nothing, since `config` and
`bytes` occur everywhere. What worked: mark each of the 2,465 public functions, constants and types `#[deprecated]`, check
all targets, and list those that draw no warning. There were ten. Fields and variants were not tried.

Four were accessors, and are gone, as are `Rights::NONE` and two dependencies of `cluster`. Two are the `is_empty` that
clippy wants beside `len`. Four are for authors of jobs, and stay. The tutorial's test runs `main_with_import`. **No
test calls `Timers::watermark`, `Watermarks::most_ahead`, or the `remove` of expiring state.**

## Twins

Only eight pairs of places shared six or more identical lines. Tests now share their row `Number`, their way to run an
outside tool, and their way to read a password. These stay:

- The oracle's and the auditor's, which are independent on purpose.
- The catalog's `Change` and the console's request for one. One is a stored format, and the other is an API.
- The lines that start clusters in `cli/tests/operate`. Each is one call with a layout of its own.
- `--dir` and `--config` in `weir status`, `import` and `measure`. clap checks them only when it runs.
- `put_varint` in `ledger` and in `state`. A library could do it, but each is a few lines of a stored format.

Nothing was replaced by a library.

## From a fresh clone

The README's two commands were run on `ad45490`, in a minimal Debian 12 with only Rust, a C compiler, git and root certificates, and with empty caches.
On 32 busy cores the demo took 8 minutes, nearly all of it building, and `scripts/test` 10 more. Both passed. The README's next command
assumed that `weir` was on the path, and now says how. On `20331d6` every test program also passed when held to two cores. The slowest took 10 minutes.
