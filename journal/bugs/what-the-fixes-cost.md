# What the fixes cost the standard run

`weir bench --seconds 70 --warmup 20 --seed 2701`, three runs of each commit in turn. Every bill was right in all six.

| | `3655775` | `6862338` |
| --- | --- | --- |
| readings billed per CPU-second | 603,000, 565,000, 620,000 | 492,000, 516,000, 484,000 |
| worst lag | 10.7 s | 11.0 s |
| cores: workers | 0.395 | 0.452 |
| stores | 0.109 | 0.129 |
| brokers | 0.091 | 0.116 |
| voters | 0.055 | 0.091 |
| all | 0.663 | 0.812 |

So the median is 18% lower. The computer was a virtual one, which waited for its processors more in the later commit's runs, so that figure is rough.
Which fix costs what was not measured. The likely ones are [A34](A34-fetch-gives-old-end.md), which has every fetch ask the voters, and [C4](C4-made-up-keys.md).

## After the last fix

The same command, three runs of each in turn, on a quieter computer. Every bill was right in all six. The median is 12% lower. That does not show that the cost has fallen since the runs above.

| | `3655775` | `f0ec25d` |
| --- | --- | --- |
| readings billed per CPU-second | 577,000, 574,000, 581,000 | 521,000, 503,000, 505,000 |
| worst lag | 10.7 s | 10.8 s |
| median cores: workers | 0.412 | 0.418 |
| stores | 0.112 | 0.137 |
| brokers | 0.097 | 0.110 |
| voters | 0.057 | 0.080 |
| all | 0.694 | 0.791 |

## The time to recover

Three runs of each commit in turn, on a computer that ran nothing else. Every bill was right in all twelve.

    weir bench --seed 2702 --interval 1s --seconds 40 --warmup 10 --fault pause --fault-machine leader
    weir bench --seed 2702 --workers 120 --seconds 60 --warmup 10 --fault wipe --fault-at 29.7s

| | | `3655775` | `6ce34e4` |
| --- | --- | --- | --- |
| the voters' leader freezes, with 1 s checkpoints | worst lag, s | 3.5, 3.0, 3.4 | 3.3, 3.3, 2.7 |
| | the recovery itself, s | 1.03, 0.78, 0.78 | 0.88, 0.86, 0.80 |
| | thousand readings per CPU-second | 445, 464, 494 | 411, 465, 449 |
| the coordinator's machine is destroyed, with 120 workers | worst lag, s | 12.8, 12.9, 13.1 | 13.5, 12.9, 13.2 |
| | the recovery itself, s | 0.96, 0.97, 1.01 | 1.19, 1.04, 0.99 |
| | thousand readings per CPU-second | 312, 312, 298 | 251, 306, 269 |

So a recovery takes about as long as it did.
