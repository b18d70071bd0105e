# A new job: `weir new`, and the wait for the compiler

The aim: with the tutorial alone, a new job runs within ten minutes, and rebuilds after an edit in under 20 s. Nearly
all of that time is the compiler's.

## Which profile

We built the crate that `weir new` makes, from nothing, in both profiles. The computer has 32 cores and was very busy
with other builds, at a load of 83 to 99. So the wall times are long, and the CPU times are probably too. The crates had
been downloaded. First builds are single runs. Each rebuild followed a change of one constant, three times.

| | wall, s | CPU, s |
| --- | --- | --- |
| first `cargo test` | 114 | 451 |
| `cargo test` after an edit, with the test's run | 3.9 to 6.8 | 3.9 to 4.2 |
| `cargo build` after an edit | 3.1 to 7.8 | 2.9 to 7.9 |
| first `cargo test --release` | 225 | 1,334 |
| `cargo build --release` after an edit | 5.5 to 14.7 | 23 to 24 |

The tutorial does not optimize. That takes a third of the CPU, and is fast enough to learn with: the simulated test runs
in about half a second, and the job keeps up with the tutorial's 100,000 payments. We did not try the levels in between.
No one crate dominates the first build. It has 338 units, and the slowest, `kafka-protocol`, took 29 s.

The tutorial's test, from `weir new` to the last `weir down`, took 193 s with nothing compiled, at a load of 20 to 82.
With the third-party crates compiled it took 49 s. Its larger edit rebuilt in 10.0 s and in 4.7 s.

These figures leave out the build of `weir` itself, which has DataFusion in it. We did not time that from a fresh clone
here. On few cores we expect it alone to take more than ten minutes. By its CPU time, the job's first build would take
up to four minutes on two cores. Both are estimates.

## Choices

- **`weir-testing` is an ordinary dependency.** It turns on the feature `simulator` of three of Weir's crates. Cargo
  keeps the features of dev-dependencies apart, so `cargo build` after `cargo test` would compile those crates, and all
  above them, again. Now it compiles only the job. The feature adds modules and changes nothing else.
- **A program, with no library.** One crate is compiled and linked for a test, and the job's name appears in no source
  file. So the template is plain Rust files, and a name may even be a keyword.
- **Weir's lock file is copied whole.** Cargo keeps its versions and drops the rest, at the first build. So that one build
  cannot be `--locked`. The test checks that the job ends with no version that Weir lacks.
- **An empty `[workspace]`** lets the crate lie inside another workspace. That fails in one kind of place: directly in
  `crates/` or `jobs/`, whose every folder Weir's own build takes in. `weir new` refuses those.
- **A hash of the source tells builds apart.** A job depends on the clone by path, so after a `git pull` the job's next
  build is new while `weir` is old. The version number would not show that. `crates/weir/build.rs` hashes the nine crates
  that both contain, and `weir up` and `weir import` ask the job's program for its hash. It is strict: a changed comment
  counts. `weir machine` does not check, since a stale job should not keep a machine's store and voter down.

## Testing the page

The test reads `docs/tutorial.md`. It types each shell block into one `bash`, applies each diff, compares each output, and
checks that each quotation is in the job's source. Only step 1, the build of Weir, is left out. Its last step is the
first run of `weir::main_with_import` as a real program, and that worked unchanged.

The cost is a debug build of the job's dependencies, once: about 1 GB in `target/tmp/tutorial-build`, which later runs reuse.

## A newcomer's trial

Somebody who had not seen the code followed the tutorial alone, from a fresh clone of `914a1be`, on 20 cores at a load average of 33
to 50. They ran its blocks by script, so the times leave out reading and typing. Building Weir took 9 minutes, and 66 of CPU. From `weir new`
to the first row in `psql` took 45 s. Three rebuilds after an edit took 2.1, 2.3 and 2.3 s. So with few cores, Weir's own build breaks
our aim of ten minutes, and a job's does not.

Without `--job`, `weir up` ran the billing job and did not say so. Now it does. These mistakes still get poor answers:

- `weir up` on a running cluster does not say that a rebuilt job needs `weir upgrade`.
- `kcat` waits in silence on a mistyped topic.
- `weir up` and `weir status` print why a job cannot commit, but exit with 0.
