# Do checkpoints feel the size of the state?

With 0, 6.7 and 13.4 GB of history, checkpoints took as long and wrote as much. The pause missed its aim at every size.

Commit `db804be`, on an otherwise idle virtual machine with 32 AMD EPYC cores, whose host had other tenants. The load is
`kelvane` with 4 million meters. After 56 s the coordinator's machine is killed and loses its disk. These six runs are
all that were made.

```sh
cargo build --release
for n in 0 1 2 3 4 5; do    # the largest needs about 50 GB of disk
    taskset -c 0-19 target/release/weir bench --dir /tmp/size --seed $((9301 + n)) --history-days $((n % 3)) \
        --seconds 70 --warmup 20 --fault wipe --fault-machine coordinator --fault-at 56s
    rm -r /tmp/size
done
```

Sizes are from `du -scBMB /tmp/size/m*/store*` when the import had ended. Single checkpoints are from
`weir status --dir /tmp/size --json`, just before the fault and every 3 s after it. "Before the fault" is epochs 4 to 7.

| days of history | 0 | 0 | 1 | 1 | 2 | 2 |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 9301 | 9304 | 9302 | 9305 | 9303 | 9306 |
| on disk, three copies, GB | 0 | 0 | 20.2 | 20.2 | 40.1 | 40.1 |
| start and import, s | 1 | 1 | 29 | 20 | 53 | 55 |
| checkpoint before the fault, median, ms | 427 | 528 | 485 | 454 | 467 | 501 |
| its worst | 506 | 558 | 503 | 487 | 487 | 573 |
| its worst, with those after the fault | 836 | 769 | 615 | 618 | 583 | 573 |
| pause before the fault, median, ms | 15 | 16 | 17 | 14 | 14 | 15 |
| its worst | 19 | 26 | 18 | 16 | 21 | 16 |
| its worst, with those after the fault | 70 | 26 | 22 | 20 | 31 | 16 |
| hot tables written by a checkpoint, mean, MB | 140.6 | 140.5 | 140.5 | 140.3 | 140.3 | 140.5 |
| bytes a reading written to disk: all roles, copies and repair | 315 | 323 | 319 | 300 | 326 | 300 |
| from losing the machine to the next commit, s | 2.58 | 2.92 | 2.68 | 2.89 | 3.52 | 2.67 |
| of which the job's restart, s | 0.82 | 0.82 | 0.81 | 0.81 | 0.79 | 0.83 |
| worst lag, s | 11.0 | 11.0 | 10.7 | 10.8 | 10.7 | 10.8 |
| slowest acknowledgement, s | 0.43 | 0.47 | 1.05 | 0.42 | 0.86 | 1.02 |
| output verified | yes | yes | yes | yes | yes | yes |

## Against the aims

The first three should differ by less than 20% or 100 ms. Each figure is the mean of two runs, for 0, 1 and 2 days.

- Checkpoint time: **met**. 478, 469 and 484 ms. The two runs without history differ by more, 101 ms.
- Bytes written by a checkpoint: **met**. 140 to 141 MB of hot tables, and 319, 310 and 313 bytes a reading in all.
- From losing a machine to the next commit: **met by the means**, 2.75, 2.79 and 3.09 s, which are 12% apart. But one run
  with 2 days took 3.52 s, 36% more than the quickest without history. We do not know why, and two runs cannot settle it.
- A pause under 20 ms at the 99th percentile: **missed**. Of 24 checkpoints before the fault, two paused for 21 and 26 ms,
  and one after the fault for 70 ms. A checkpoint's pause is the longest of any worker, for the snapshot or for encoding
  the output, so this is stricter than a percentile of all snapshots' pauses, which we did not record.
  Since the sink sorts in steps ([cost-of-output.md](cost-of-output.md)), the worst pause in six standard runs was 15 ms. Those
  had no history.

## What else we saw, and did not

- In three of the four runs with history, the slowest acknowledgement took twice as long as without. Repair has more to
  copy, which may be why; we did not check.
- In the warm-up, one checkpoint took 1.4 s (seed 9305, the only run that waited much for its host's CPUs), and one paused
  for 69 ms (seed 9301).
- The load ends 14 s after the fault, so the runs do not show how long repair takes. Nor do they try `backfill`.

## The auditor, on history that does not fit in memory

    METERS=200000 HISTORY_DAYS=30 UP_OPTIONS="--worker-memory-mib 256" scripts/audit backfill 5 destroy    # and skew

That is 28 GB on disk with its copies, so a copy is about seven times what the five workers may keep. No cache holds any
of it at the start: workers begin empty, and the stores wrote it around the page cache. Halfway through, the coordinator's
machine is killed and its folder deleted. On `81c1d1c`, on a computer with a load average of 100 to 270, both workloads
passed all 21 promises, with a worst lag of 10.7 s for `backfill` and 11.9 s for `skew`.
