# What the mending cost

Closing the known ways to a wrong answer touched the paths of every reading: the broker checks more of each batch, the worker has a watchdog and reads in
steps, and every store syncs a bookmark each second. So we ran the standard run on `5705953` and `391beb4` in turn, on a machine of 32 cores that did nothing else.

    weir bench --seed 17051

| | before | after |
| --- | --- | --- |
| thousand readings per CPU-second | 711; 658; 708 | 679; 694; 677 |
| seconds for which the machine waited for its host's processors | 0.2; 36.6; 1.1 | 30.5; 2.9; 9.3 |
| memory, MiB | 2,884; 2,906; 2,908 | 2,766; 2,795; 2,780 |
| worst lag, s | 10.6; 10.7; 10.7 | 10.7; 10.6; 10.6 |
| bytes written, and sent, for each reading | 292, 409 | 291, 409 |

The median is 4% lower, which is inside the older build's range. The two quiet runs of the old build beat all three of the new, so we take a loss of 2 to 4% for likely, spread over
the brokers, the voters and the workers. A stricter check of lz4 came later. It costs 15 ns a reading alone, or about 1% more, and is not in these figures.

## Seeds

At `68d4a56`, over 80,000 new seeds passed and none failed: 36,000 plain, 19,000 with changes of shape, 15,000 with imports and 10,000 with a bucket.

    weir-simulation run --story plain --seeds 10000 --from 31000000

## What we got wrong

We thought that one independent check would do. Each of the first four rounds found something, and several of the later findings were in the fixes
that had gone before: a throttle that shut out honest producers, a wait for stores that could never end, and a report whose advice did not work.
One fix to billing made it refuse every upgrade, which only the whole test suite noticed. A fix needs the same check as the code that it mends.
