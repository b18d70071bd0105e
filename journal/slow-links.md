# Links that are slow, but not slow enough to be a fault

[One judge](health.md) has since replaced the remedies that are described here.

## The problem

With the [relay](scale.md) built in, `half_connected` failed at seed 64. One machine's links took about 190 ms there and back, and
a producer of 75 records a second, in batches of 200 bytes, fell behind for good. A producer has at most five batches under way
to a partition. With two records in each, that rate needs an answer within 133 ms.

**We blamed the broker, and were wrong.** Having it stand aside sooner changed nothing. The slow machine led the voters, and stayed
just under the 300 ms at which a leader makes way. So every flush of every broker crossed its links twice. Moving that office alone
cures the seed.

A test of just this (`crates/log/tests/simulated/slow_links.rs`) then showed four ways in which one machine sets the pace. These are
the records still waiting after a minute, of 4,500, before any change. All figures here are simulated.

| there and back, ms | 60 | 90 | 120 | 150 | 190 | 240 | 300 | 400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| it leads the voters and the partition (worst of 2 seeds) | 2,240 | 2,958 | 3,320 | 3,558 | 3,750 | 3,910 | 4,028 | 8 |
| it leads nothing (worst of 8) | 1,530 | 2,040 | 3,018 | 1,526 | 12 | 10 | 12 | 10 |

So slower links did less harm, since they passed the limits of [real-faults](real-faults.md).

## What we chose

| the slow machine has | before | now |
| --- | --- | --- |
| the voters' leader | It made way at 300 ms. | A broker asks it to, if it is far. |
| the leading broker | It stood aside at 250 ms. | If it is far, the catalog gives its partitions to others until it has been near ten times running. |
| a copy of the log's extent | It was left at a lag of 150 ms. | At 30 ms, while a producer is held up. |
| one of the two followers that are written to at once | It lost its place if it was a whole tick behind. | Also if a follower that is written to later overtakes it. |

*Far* is a comparison (`meta/src/distance.rs`). A machine's distance is the time in which most voters answer it. It is far if that is
over 30 ms, and over four times the median voter's, three times running. A broker compares only while flushes of under 128 KB take
over 50 ms and hold up a producer (`log/src/remedy.rs`). After each remedy it rests, from 5 s up to 320 s.

We had not foreseen the last row. With the other three mended, flushes still took 100 ms, in step with the leader's ticks.

Now all 160 seeds, from 60 to 400 ms, end with less than a second's records waiting after 30 s. With all links slow, no leader moves.

The rule for a lagging copy has [since given way](slow-copies.md) to verdicts and hedges.

## What we did not choose

None of these was built.

- **Lower fixed limits.** A cluster whose links are all slow would keep changing leaders, and so would a busy one.
- **Fewer round trips in a flush.** The producer's own trip to a slow broker is already more than its 133 ms.
- **Falling silent**, as a process that stands aside does. Its session ends after a minute, and the next one takes the partitions back.
- **Larger batches when our producer is behind.** That would help no other client.

## What it costs, and what is left

- Moving the voters' leader stops the log for about a second.
- Large flushes start no comparison, because their own bytes make a link look slow. Nor does a client that allows fewer than five
  requests, unless it is close to its broker. For those, the old limits hold.
- Workers and coordinators keep the old limit of 500 ms.
- If all links are slow, tiny batches still fall behind. Only larger batches help.
- It has not run on real machines.
