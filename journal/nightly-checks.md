# Checking and explaining bills once records have expired

**The problem.** `weir verify` worked every bill out from the first record, so it stopped working on the eighth day. And a bill could not be explained after a week, because its contract had expired with the readings.

## Carrying on

Only the last of these was built, and nothing was timed.

| start from | |
| --- | --- |
| The ledger's own tables, at a named epoch | It needs no file. But the tables lack which readings of an interval were seen, and which intervals are held, so duplicates and late prices could not be judged |
| The job's checkpoint | It has all of that, but the checker would then share the job's mistakes |
| **The oracle's own state, saved in a file** | It is 100 lines, since the oracle's types only had to derive serde |

The file names its epoch, with that epoch's time and offsets. If the ledger has another epoch under that number, or none, the check starts over, which is never weaker. A run that finds a difference saves nothing.

**What it does not solve.** The oracle keeps every interval, at 150 bytes each while it compares, so Kelvane outgrows one computer within days. `--part` is the way round that, and parts cannot carry on:
a new contract may tie a meter that a part never followed to one of its accounts. Parts by meter alone, whose sums for each bill are added up afterwards, would mend that.

## Keeping the terms

A job asks with `keep_for_ever`, and the catalog sets the topic's `retention.ms` once. A rule that held for as long as the job asked would have been simpler, but Kafka's tools would not show it, and nobody could change it.
A simulator's check that the whole log expires, and a test that watched retention in `contracts`, had to learn of this.
