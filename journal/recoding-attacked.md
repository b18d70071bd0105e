# A second reader's check of recoding, and of the log in a bucket

This covers [recoding](recoding.md) and the [move to a bucket](log-in-a-bucket.md). It was done by reading, and in the simulator. Nothing was tried on real processes.

## Found and fixed

- [Records that came back from a loss were freed later.](bugs/records-that-came-back-were-freed.md)
- [Recoded log needed the same packer.](bugs/recoded-log-needed-the-same-packer.md)
- [Dictionaries, and segments of compacted topics, moved to the bucket.](bugs/new-log-needed-the-bucket.md) The test of the first missed its planted bug twice: lone records use no dictionary, and a broker has one in memory only once it has read it.

## Read, and found sound

| question | answer |
| --- | --- |
| What is compared before the original goes? | every byte of the piece, decoded with a dictionary that was parsed from the bytes to be written. Batches of 0.1.0 are first split into columns, and that step is checked by a CRC-64 of offsets, timestamps, keys, values and headers |
| Can a dictionary go before its pieces? | each step keeps all of its parts until that step's records expire, and is refused if one is gone |
| Two brokers at once, deletion, compaction | one version for each partition orders all steps. No partition's id is used twice |
| Restores and gaps | commands' indexes count on, a gap begins a new piece, and no goal lies in a gap |
| The cache of dictionaries | its keys are spans. Extents' ids can repeat only after a loss, which ends the brokers' sessions |
| Late retries, append times, time look-ups | claims and envelopes are in the bytes that are compared. A look-up skips the records before the partition's start |
| The sweep | it deletes only what this catalog named and dropped. A restore to the same folder needs `--take-over` |

## Not fixed

All of these come from reading.

- A missing object is not passed over as a lost block is. If its topic is later compacted or given a long retention, its copy fails until the object is back, and all recoding and retention wait. ([Fixed since.](bugs/a-lost-object-stopped-all-recoding.md))
- Giving a large topic a long retention holds up all recoding until all of it has been copied.
- One partition that needs an absent bucket fails the other partitions of the same fetch that read from the stores.
- A retry that is older than its producer's last few batches is looked up in the log, so it can need the bucket.
- `weir reincarnate` on a copy sweeps the newer objects of an original that shares its folder. Those now include that original's only copy of its log. ([Fixed since.](bugs/reincarnated-copy-swept-the-original.md))
- If the dictionaries that consumers need exceed a broker's 320 MiB, its fetches read them again and again.
