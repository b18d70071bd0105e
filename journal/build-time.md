# The time that a build takes

**The problem.** The first build took 90 minutes of CPU, and `weir` was 188 MB. Each of 92 test programs compiled the engine's generic code again, and was linked by itself.
The aims were two thirds of the time and half of the size, without slowing the job.

## What was changed

- **One test program for each crate.** Those that count allocations, which are the fuzz targets and two more, keep their own. `scripts/test` now runs modules side by side, where it ran programs.
- **Fewer of DataFusion's features.** The dialect has its own functions and the ledger its own reader of Parquet, so DataFusion's Parquet source and its six groups of functions were never called.
  Its crates still turn most of the functions on for each other, so this saves little more than the Parquet source.
- **`opt-level = "s"` for the crates that parse and plan.** Those that touch rows keep the full level.

The last two were not timed apart. Together, on the code of 0.1.0 and another computer, `cargo build --release` took 63 minutes of CPU, and `weir` was 163 MB.
New code then took much of that back. One clean build of each, in turn, on one quiet computer:

| | 0.1.0 | `8dbccb5f` with these changes | the aim |
| --- | --- | --- | --- |
| minutes of CPU | 89 | 74 | 60 |
| `weir`, MB | 188 | 192 | 94 |

By 0.2.0, new features had taken the rest. A clean build of `ee7d8d05`, once, on a busy computer, took 83 minutes of CPU, and `weir` was 221 MB. **Both aims are missed.**

The standard run is no slower. Planning a query was not timed.

## What was not

- **Stripping symbols** takes 163 MB to 123. They are never read into memory, and profiles and backtraces need them, so they stay.
- **Half the size is not in sight.** No crate has over a tenth of the code. The largest are instances of `core` and `alloc` (18 MB), `sqlparser` (9) and `arrow-array` (6).

## For a quick loop

With `opt-level = 1` for Weir's own crates and incremental compilation, all tests build in 60 minutes of CPU, against about 130, and a later change in far less. That takes 5 to 9 GB of disk.
A new feature on any crate that DataFusion uses, or another choice of packages, builds DataFusion again, and its chain of crates takes minutes however many cores there are.
