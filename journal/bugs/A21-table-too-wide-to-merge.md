# A21: a table with many overlapping writers could not be merged or scanned

**How it showed.** With 120 writers of 1 MB of text in each epoch, every merge and full scan failed with "over 1 GiB of rows would have to be merged at once", for good.

**Cause.** A merge held one file of each writer and epoch, and had no way to hold fewer.

**Fix.** The catalog knows where each file ends and how long its strings are, so `ledger/src/read/plan.rs` knows what a merge would hold. Over 256 MiB it plans several
passes, and each keeps only the keys with its share of a hash. A hash works where ranges of tokens would not, when all rows share their first column. Compaction
ends a file with each pass, and takes about 4 GiB of overlapping text at a time, so that a backlog does not take quadratic time.

All versions of one key fall in one pass, however many there are. So once a pass holds 512 MiB, it drops each row of which it has a newer version
(`drop_old_versions` in `ledger/src/read/decoder.rs`), and again whenever what it holds has doubled.

**Test.** `ledger/tests/simulated/overlap.rs`. Both of its tests of over a gigabyte failed without their fixes, with that error. The first reproduction passes.

**Cost.** Such a scan reads its files once for each pass. A file's entry is about 12 bytes longer: the voter's journal has format 4, and an index of files 2.

**Attack.** `passes_keep_deletes_nulls_and_epochs_apart` scans and merges in several passes with deletes, nulls, a key of text, a projection and a range of epochs.
It found nothing. Only read: the 256 MiB are for each piece of a scan, so a query that reads several pieces side by side may still reach its own limit on memory, and fail.
The dropping of old versions was only skimmed.
