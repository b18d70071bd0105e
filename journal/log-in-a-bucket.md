# Settled log moves to the bucket

## The problem

At list prices, 35 days of log on disks were $10 of the $17 that a billion readings cost. Recoding leaves about 4 bytes a reading, but three copies of those
at $0.08 a GB-month cost ten times what one copy does in a bucket at $0.023.

## The choice: an extent keeps its id

Only the first was built. The others were ruled out on paper, so they have no numbers.

1. **The catalog gives an extent an object in place of its copies** (`catalog/extents/offload.rs`). The store's client follows it there (`store/client/offloaded.rs`), and no reader of the log changed.
   The object is an ordinary one, so the sweep, its guards against copies and old disks, backups and restores needed a few lines.
2. **Write segments straight to the bucket.** That saves three copies of 4 bytes a reading on the disks and the network. But recoding would then stop in an outage, when the disks most need it.
3. **Copy a segment to an object, and change the index.** Pages of the index hold spans, so each would have to be written again, and the move would have to know every format.

Recoded log has since come to skip the stores, now that a write can fall back to them in an outage. It still gets an extent's id, so sweeps, scrubs, backups and the check of a new bucket needed no change.
The writer reserves the id first, so pieces and pages can name each other within one object. The catalog gives the extent its bytes only when another machine has read them back, and that broker watches for offers, since the writer waits.
Steps gather up to 32 MiB for one object, because each is an entry of the catalog. Flushes that [stay as they are](coded-flushes.md) move as before: a broker in the zone of a copy uploads them, so they cross no zone either.

## What keeps it safe

| danger | guard | planted bug |
| --- | --- | --- |
| The bucket acknowledges an upload, and lacks it | all of it is read back, and checked, before the copies go | `offload-skips-reading-back` |
| The bucket's name leads one machine to another server | a broker on another machine reads it back | `uploader-checks-itself` |
| `weir set s3` races with a move | the check pauses moves until its session ends, and new settings void the uploads under way | `offload-ignores-settings` |
| Brokers of a cluster with old disks name objects, until the bucket no longer looks newer and is swept | each upload first looks for newer objects | `offload-skips-check` |
| Consumers of old log wait through an outage in all 32 places that a broker has for reads from history, which the job shares | while requests fail, one read waits and the others give up | `offloaded-reads-never-give-up` |
| A new leader needs producers' sequence numbers from the bucket | an extent stays while any of them lie in it | none |

The check of a new bucket compares its listing's sizes with the catalog. Reading each object's end, as the check of state does, would take a request for each, where this takes one for 900.

## What it takes

`kelvane` with jitter, 100,000 meters for 300 s (seed 4471), was recoded as one window, and moved to s3s-fs. Its 3.0 million readings took 102 MB on the stores, and 13.1 MB in four objects.
That is **4.4 bytes a reading**, with contracts, prices, dictionaries and checksums; the aim was 5. They were there within 20 s of the order to recode. This is one run, and none was made with 4 million meters.
The flushes' two extents were still on the stores when the run ended, 50 s later: a broker keeps its open extent for five minutes.
`log.readings` then gave the same count and sum as in a cluster that was restored from its backup, under another prefix.

## What we found

- A backup lets go of extents in the order of their ids, and objects come last. So letting go of a dead, offloaded extent would have deleted an object that was yet to be copied. This was found by reading.
- At first every segment moved. But a small one is read again by the next copy of its partition, so a broker that could not read the bucket stopped copying, and freed no shared extent. Now only segments of a megabyte move, and those are never read for a copy.
- A topic that gave up its own retention kept its old records until some topic was written to, since only a write made a mark. A seed of the new story whose log never expired led to it.

## What is left

- Nothing scrubs the bucket. A sweep notices a missing object, but damage is found only by a reader.
- An image of all disks that is taken during an upload, and started after the move has finished, sweeps that object if the bucket has nothing newer. It has the copies itself, but the newer disks do not.
- A backup that follows the cluster copies such an extent twice: from the stores, and then as an object.
