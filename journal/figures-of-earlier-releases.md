# Figures of earlier releases

These tables were in [docs/performance.md](../docs/performance.md) until 0.4.0, which has the current figures and the method. Each compares two builds that took turns on a quiet 32-core AMD EPYC virtual machine without AVX-512, in three runs unless it says otherwise.
The first two sections are of a build shortly before 0.4.0. Two small fixes of stalls separate `ee7d8d05` from 0.2.0, and `aeec7933` also lacks [the last optimizations](third-pass.md).

## The price with 1 s checkpoints

The build is `d4f832da`, which lacks this release's last fixes, and "before" is `36dc65a7`, three commits after 0.3.0. Without a bucket the command is `weir bench --jitter --interval 1s --producers 5 --seed 9417`.
[The priced run](../docs/performance.md#the-priced-run) is `weir bench --connections FILE --seed 9417`. Every bill was right, and **all three priced runs count.** The priced run had the computer to itself. The run without a bucket ran beside the two of the next section, for both builds.

The bucket was `s3s-fs` on the same computer, behind a proxy that delays a PUT by 100 ms at the median and 400 ms at p99, and other requests by 30 and 120 ms. Those delays are a model, and no cloud's bucket was measured.

| | before, no bucket | no bucket | the priced run |
| --- | --- | --- | --- |
| **dollars for a billion readings** | 4.19; 4.17; 4.37 | **3.10; 3.09; 3.12** | **1.003; 0.997; 0.999** |
| our aim | | 3.20 | 1.00: **met only just, and missed in one run.** The further aim of 0.75 is **missed** |
| of the price, traffic between zones | 3.02; 2.99; 3.19 | 1.82; 1.81; 1.83 | 0.563; 0.556; 0.553 |
| disks | 1.14 | 1.24; 1.24; 1.25 | 0.150 |
| CPU | 0.032; 0.034; 0.034 | 0.041; 0.035; 0.036 | 0.042; 0.045; 0.047 |
| the bucket's storage | | | 0.131 |
| the bucket's requests | | | 0.117; 0.115; 0.118 |
| bytes between zones for each reading | 151; 150; 160 | 91; 91; 92 | 28.1; 27.8; 27.7 |
| thousand readings per CPU-second | 416; 392; 394 | 332; 381; 379 | 320; 301; 290 |
| memory, MiB | 3,126; 3,019; 3,118 | 3,518; 3,491; 3,429 | 3,699; 3,653; 3,660 |
| lag, p99, s | 1.27; 1.31; 1.34 | 1.27; 1.22; 1.24 | 1.61; 1.59; 1.57 |
| worst lag, s | 1.52; 1.46; 1.60 | 1.34; 1.36; 1.40 | 1.82; 1.83; 1.79 |
| acknowledgements, p99, s | 0.195; 0.201; 0.219 | 0.204; 0.200; 0.207 | 0.202; 0.198; 0.205 |

Without a bucket the price fell by 26%, but **a reading takes 4% more CPU, and the cluster 12% more memory.** Producers that do not name their zones pay for more traffic.
Of the priced run, $0.169 are the log's dictionaries, which it charges to its 150 s. Over the day for which they serve, that works out at $0.002 or less. [The journal](small-change.md#the-whole) splits the bytes by purpose.

## The price with 10 s checkpoints

The builds and the seed are the same, and there is no bucket. The standard run is `weir bench --jitter`, whose two producers name no zone. With `--producers 5`, each names its own. Every bill was right.

| | before, standard | standard | before, five producers | five producers |
| --- | --- | --- | --- | --- |
| **dollars for a billion readings** | 3.12; 3.12; 3.10 | **2.68; 2.68; 2.88** | 3.27; 3.19; 3.20 | **2.24; 2.23; 2.41** |
| our aim of 2.30 | | **missed** | | **missed in one run** |
| bytes between zones for each reading | 99; 99; 98 | 73; 74; 84 | 105; 101; 102 | 49; 48; 57 |
| thousand readings per CPU-second | 615; 574; 581 | 575; 641; 572 | 570; 529; 537 | 448; 502; 467 |
| ratio | | 0.99 (aim: 1.3, **missed**) | | **0.87** |
| memory, MiB | 3,301; 3,323; 3,365 | 3,458; 3,444; 3,477 | 3,321; 3,373; 3,307 | 3,736; 3,733; 3,779 |
| worst lag, s | 11.0; 11.0; 11.0 | 10.7; 10.6; 10.8 | 10.9; 11.0; 11.0 | 10.7; 10.7; 10.8 |
| acknowledgements, p99, s | 0.28; 0.28; 0.30 | 0.28; 0.27; 0.28 | 0.27; 0.27; 0.28 | 0.28; 0.27; 0.28 |

In the newer build's third round the host withheld far more CPU time than in the others, and workers and merges sent more. We did not establish that the one caused the other.

## The standard run of 0.3.0

The build is `52fb1eae`, which lacks the last fixes of 0.3.0. None of those is on billing's path. The command is `weir bench --jitter --seed 8841`, and every bill was right in each run.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| thousand readings per CPU-second | 652; 695; 659 | 656; 656; 612 |
| bytes written for each reading | 82; 82; 82 | 82; 82; 82 |
| bytes sent | 150; 149; 150 | 150; 150; 150 |
| of those, between five zones | 99; 103; 99 | 98; 98; 99 |
| bytes of log kept, with its replicas | 12.0; 12.0; 12.0 | 12.0; 12.0; 12.0 |
| dollars for a billion readings | 3.13; 3.20; 3.12 | 3.11; 3.11; 3.12 |
| memory, MiB | 3,257; 3,194; 3,276 | 3,263; 3,255; 3,286 |
| worst lag, s | 10.9; 10.8; 10.6 | 10.7; 10.8; 10.7 |
| acknowledgements, p99, s | 0.28; 0.28; 0.28 | 0.28; 0.28; 0.28 |

Of a reading's 1,525 ns, workers take about 800, brokers 360, stores 160 and voters 150.

## 0.2.0 beside 0.1.0

The build is `ee7d8d05`, and the command `weir bench --jitter --seed N`, which checks every bill. Recoding the log and merging the ledger are counted. The runs with 1 s checkpoints last 50 s, of which 30 are measured.

| | 0.1.0 | 0.2.0 | our aim | 0.1.0, 1 s checkpoints | 0.2.0, 1 s checkpoints |
| --- | --- | --- | --- | --- | --- |
| thousand readings per CPU-second | 524; 507; 545 | 711; 685; 675 | 2.5 times: **missed, at 1.31** | 468; 430; 438 | 466; 471; 519 |
| bytes written for each reading | 308; 297; 297 | 82; 81; 83 | 110 | 358; 357; 361 | 124; 124; 124 |
| bytes sent | 434; 417; 417 | 150; 149; 151 | 200 | 492; 490; 495 | 212; 212; 211 |
| of those, between five zones | not counted | 98; 98; 101 | 130 | | 136; 138; 139 |
| bytes of log kept, with its replicas | not counted | 12.0; 12.0; 12.0 | 13 | | 14.4; 14.4; 14.4 |
| dollars for a billion readings | not counted | 3.11; 3.11; 3.15 | | | 4.10; 4.13; 4.16 |
| the same with the log in a bucket, worked out | | 2.10; 2.09; 2.14 | | | 2.88; 2.92; 2.94 |
| memory, MiB | 2,989; 3,007; 3,032 | 3,219; 3,277; 3,239 | no more: **missed** | 2,201; 2,184; 2,190 | 2,448; 2,393; 2,409 |
| worst lag, s | 10.6; 10.8; 10.9 | 10.6; 10.7; 10.8 | 20 | 1.3; 1.4; 1.4 | 1.3; 1.3; 1.4 |
| acknowledgements, p99, s | 0.21; 0.23; 0.22 | 0.27; 0.28; 0.27 | 0.3 | 0.20; 0.20; 0.20 | 0.20; 0.20; 0.20 |

The journal says why the floor is still far, for [workers](third-pass.md) and for [the rest](cost-of-servers.md).

### Other traffic

The aim was twice 0.1.0, and **none of these meets it.** The first five have 2 million meters for 40 s, of which 20 are measured, and ran side by side on six cores each. So they do not compare with the standard run.

| thousand readings per CPU-second | 0.1.0 | 0.2.0 | ratio |
| --- | --- | --- | --- |
| `--workload skew` | 609; 515; 581 | 658; 664; 650 | 1.13 |
| `--workload backfill` | 451; 369; 412 | 488; 513; 498 | 1.21 |
| `--quarter-hourly` | 320; 258; 290 | 442; 461; 446 | 1.54 |
| `--workers 120` | 272; 221; 256 | 393; 389; 377 | 1.52 |
| `--secure` | 431; 345; 389 | 503; 514; 500 | 1.29 |
| `--backlog --seconds 60 --workers 16`, caught up in about 2 s | 946; 1,069; 1,113 | 1,018; 1,196; 1,041 | 0.97 |

### The log

The build is `aeec7933`. Other cases ran on other cores meanwhile, alike for both builds.

| | 0.1.0 | 0.2.0 | ratio |
| --- | --- | --- | --- |
| 1,000 producers at Java's defaults send 400,000 records a second: cores | 4.56; 4.76; 5.03 | 1.77; 1.55; 1.77 | 0.37 |
| their acknowledgements: median, ms | 210; 203; 210 | 260; 241; 252 | 1.20 |
| p99, ms | 642; 682; 765 | 678; 579; 572 | 0.85 |
| a quiet log acknowledges: median, ms | 55; 45; 51 | 6; 5; 5 | 0.10 |
| `kcat` writes 100 random bytes: ns of CPU | 1,883; 1,971; 2,125 | 2,016; 1,784; 2,314 | 1.02 |
| it writes a reading, and another `kcat` reads it at once | 1,801; 1,957; 2,045 | 2,180; 1,944; 2,297 | 1.11 |
| it reads a stored reading again | 111; 130; 109 | 463; 467; 464 | **4.2** (aim: 2) |
| an idle cluster with 120 workers: cores | 0.35; 0.39; 0.39 | 0.17; 0.15; 0.15 | **0.39** (aim: 0.25) |

0.2.0 serves the 1,000 producers with two brokers and not five, so they send fewer requests. The rows with `kcat` count brokers, stores and voters, at 200,000 records a second, and probably no recoding.

## Nexmark

Thousand events per CPU-second over all processes, on `aeec7933`, for a backlog of 10 million on four workers with 1 s checkpoints. Every run's rows equalled DuckDB's. [nexmark.md](../docs/nexmark.md) has the queries. The aim was 1.5 times.

| | 0.1.0 | 0.2.0 | ratio |
| --- | --- | --- | --- |
| q1 | 1,145; 1,112; 988 | 1,522; 1,818; 1,776 | 1.60 |
| q3 | 1,048; 1,160; 1,050 | 1,828; 1,965; 2,062 | 1.87 |
| q4 | 867; 888; 730 | 1,214; 1,266; 1,013 | **1.40** |
| q5 | 997; 1,046; 992 | 1,319; 1,597; 1,597 | 1.60 |
| q7 | 1,028; 1,109; 1,103 | 1,767; 1,901; 1,927 | 1.72 |
| q8 | 1,062; 1,227; 1,070 | 1,706; 1,976; 1,938 | 1.81 |
| q11 | 1,005; 1,161; 916 | 1,783; 1,672; 1,661 | 1.66 |
