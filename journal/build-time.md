# The time that a build takes

**The problem.** A clean `cargo build --release` of 0.3.0 took over an hour and a half of CPU, `weir` had 247 MB, and CI took over half an hour.
The aims were 50 minutes, 130 MB and 20 minutes, with every test kept, and at no cost in a reading's CPU.

| | 0.3.0 | 0.3.0 with these changes | the aim |
| --- | --- | --- | --- |
| minutes of CPU | 93 | 60 | 50: **missed** |
| `weir` as built, MB | 247 | 163 | |
| `weir` as packaged, MB | 247 | 127 | 130 |

**Method.** A `RUSTC_WRAPPER` noted the CPU time of each crate, and its command, so that one crate could be compiled again with other flags. `llvm-nm` gave the bytes of each function.
Each figure is of one run on a crowded computer, where the same crate took 49 s once and 61 s the next time. So a difference of under a fifth in one crate means little.
An earlier build of 0.3.0 was counted at 104 minutes. With the tests' features and one test program, 0.3.0 took 102 here.

**The cause** was not DataFusion's size. Weir's own crates took 57% of the time, and most of that went into generic code which each crate, and each of its 16 codegen units, compiled again.

## What each change gains

| change | seconds of CPU, before and after | by itself? |
| --- | --- | --- |
| Weir's own reader and writer of MessagePack | 1,065 to 777 in the eleven crates where nothing else changed. `meta` went from 139 to 45 | yes |
| Size optimisation and one unit for `cluster`, `console`, `chaos` and `released` | 629 to 175 | with the reader. By itself, it takes `bench` from 94 to 40 |
| DataFusion without its feature `sql` | Two crates of 169 are gone. Five more went from 461 to 150 | the five also have one unit now |
| One walk over syntax trees | `dialect` 302 to 222, `sql` 195 to 110, `parser` 2 to 12. With it, the program lost 11 MB | the time, yes. The size includes leaving level 0, below |
| One codegen unit for each dependency | On `arrow-select`: 64 to 54 and 17% less code. Optimised for size, 52 to 37 | yes |
| Symbols apart, in `scripts/package` | 163 MB to 127 | yes |

**MessagePack.** `rmp_serde` compiles its whole parser for each visitor: one function had 2,359 copies, of 10.8 MB. It also compiles each struct's visit both for maps and for lists.
In `runtime/src/tagged` the parser is not generic, and a struct has one visit. What must be generic is never inlined, since only then does rustc let a fully optimised crate use its dependencies' instances.
The bytes are the same. A test compares them with `rmp_serde`'s, also when they are damaged, and the samples and stored clusters of all releases open.
The first draft did not read a tuple as a struct. The conversion of 0.1.0's catalog may need that, where few tests would notice, so a list is now shown as a map from the fields' numbers.

**The feature `sql`** was on only for the path `datafusion::sql::sqlparser`. With it a plan can hold a syntax tree, so each of DataFusion's crates compiled the code that copies and drops one.

**Walks.** Each closure that is given to `sqlparser`'s `visit_expressions` compiles about 1,200 functions. `weir_parser::walk` takes the closure by a pointer.

## A reading's CPU

`weir bench --meters 400000 --seconds 50 --warmup 10` ran with seeds 1 to 5, the old and the new program at the same time, on a computer with twice as much work as cores. Every bill was right.
The new program's readings for each second of CPU were 0.955, 0.975, 1.002, 0.995 and 0.986 of the old one's. **So a cost of about 2% is not ruled out,** and no cause for one is known.
At 40,000 readings a second most of the CPU is fixed cost, so the standard run on a quiet computer must decide. The speed of queries and of their planning was not measured.

## What was not done

| option | why not |
| --- | --- |
| Level 0 for the nine crates that Weir never runs | Built. `datafusion-functions` takes 15 s in place of 48. But crates that are optimised for size reuse their dependencies' generic code, so the program linked some 4,500 of their unoptimised symbols, most of them `arrow-json`'s and `arrow-csv`'s |
| Level 1 or 2 | On `arrow-select` and `ledger`, level 2 saves nothing. Level 1 saves a sixth, and makes half as much code again or more |
| Level `z` | It saves up to a sixth more than `s`. What it costs a query's planning was not measured |
| One unit for all of Weir's crates | A third less code in `bench`, in the same time. But `dialect` and then `weir` would each take minutes on one core, and so would each test program |
| Size optimisation for the `weir` command (321 s) and `bench` (102 s) | An `async fn` is compiled in the crate that awaits it, so the command's crate holds the broker, the store and the voter. `bench` holds the producers |
| DataFusion's parts without its umbrella | The session and the physical planner are in the umbrella, which now takes 34 s |

**Where the other ten minutes are.** Code that only drops values is 12.8 MB of the 99, in 51,000 functions. The next step would be to box the futures of the four servers and of the store's and voters' clients in their own crates.
The command could then be optimised for size, and test programs would not compile the servers again. `dialect` could be split into its binder and its kernels.

## CI

`scripts/test` ran four modules of tests at a time, with eight threads each. The largest module, of some 200 tests of real clusters, never got more than its eight. All unit tests and all examples came last, one crate after another.
`scripts/run-tests` gives each test a process, and starts one whenever another ends: 16 of real clusters and 16 others on 32 cores. It ends with the slowest tests. **The time of `.ci/run` has not been measured since.**

By reading the scripts, nothing large is built twice. Clippy and `cargo doc` share a folder and generate no code, though clippy's check of all crates takes 13 minutes of CPU. `scripts/check-known` builds nothing.

## Earlier rounds

0.1.0 took 89 minutes and had 188 MB, with 92 test programs. Each crate now has one, apart from those that count allocations.
That round also turned off DataFusion's Parquet source, and optimised its planning crates for size. The two took 0.1.0 to 63 minutes and 163 MB on another computer, and new code took it all back.
It guessed that half the size was out of reach, since no crate had a tenth of the code. Counting by function, and not by crate, showed the copies.

## For a quick loop

With `opt-level = 1` for Weir's own crates and incremental compilation, all tests of 0.2.0 built in 60 minutes of CPU, against about 130, and a later change in far less. That takes 5 to 9 GB of disk.
A new feature on any crate that DataFusion uses, or another choice of packages, builds DataFusion again.
