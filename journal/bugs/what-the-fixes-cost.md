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
The time to recover was not compared.
