# Keeping bytes within a zone

## The problem

Traffic between zones is about a third of what a billion readings cost. Of 392 bytes sent for a reading, 291 crossed a zone.

## What must cross

With five zones: two of a write's three copies, four fifths of what producers send, and all that five workers exchange. That leaves fetches, and reads from the stores.

`weir bench --jitter --meters 400000 --seconds 45 --warmup 12 --seed 41`, both builds at once, before the log stored columns:

| bytes a reading between zones | before | after |
| --- | --- | --- |
| producers | 33.0 | 32.9 |
| the log's copies | 78.8 | 78.7 |
| **fetches** | **38.9** | **21.6** |
| exchanges | 29.1 | 29.1 |
| workers' copies | 104.5 | 104.5 |
| all | 291.4 | 272.6 |

With 120 workers no fetched byte crosses. Before, in this run, every fetch had. Brokers are numbered as they happen to start, and workers by their machines' names.

## What we chose

- **A partition is read in its leader's zone, within exact balance** (`coordinator/placement.rs`). Of 16 partitions, that is all with five leaders or with 120 workers, and 7 with two leaders and five workers.
  Its second choice is the zone that would lead it under heavy load.
- **First copies and reads prefer the own zone** after the own machine. Fitness, the spread over zones and hedging come first, as before. In the standard run a zone is one machine, so this gains nothing there.
  With nine machines in each of five zones, a read of another's extent should stay at home three times in five, where it was about one in four. That is reckoned, not measured.
- **Workers are ordered by zone,** so that the first hop on the grid of a large job tends to stay in one. Not measured either.

## Options

- **Give the two leaders' workers all partitions.** No fetch would cross. But two of five workers would decode everything, also when a backlog comes, since partitions move only with a generation.
- **Let all brokers lead** (`busy_broker_mib` at 0). No fetch would cross, with exact balance. At 10 bytes a fetched reading that saves 5.6 bytes, or 11 cents for a billion. It took about
  [0.03 cores more](cost-of-durability.md) in the brokers alone, which is a tenth of a cent. So where traffic is charged it pays. It is not the default, because it multiplies the flushes by 2.5, and [the fixed cost](fixed-cost.md) is mostly flushes.
- **Merge where the data is.** Each worker's rows have copies in three zones of five, so every zone has three fifths of them, and no place is better than another.

## What is left

Partitions do not follow a leader that moves, until the next generation. And a generation that starts before the coordinator has heard of a new topic deals its partitions in turn.
