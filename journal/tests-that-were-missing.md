# Tests that were missing

The list of known bugs had five rows, K75 to K79, for things that no test showed. The new tests found one bug, [V151](bugs/V151-lost-early-files-were-prepared.md), and two checks whose removal no test noticed.

| row | what was missing | what it has now |
| --- | --- | --- |
| K77 | A power cut after a program's copy and an export | `a_power_cut_takes_neither_a_copied_program_nor_an_export`. All is synced, and the job runs from the copy once the original is deleted. `weir verify`'s file has `verify_syncs_the_folder_of_its_progress` |
| K78 | A storm with a watermark that waits for the log's time | `event_time::ahead`, 16 seeds. Every partition has records 40 s ahead among punctual ones, through crashes, power cuts, slow links and one wrong clock. None is late, and each window is exact |
| K79 | Lost early files | `simulated::early` in the ledger: two stores at once, all in turn, and all at once. The last failed |
| K79 | A column over 0.1.0's files | `operate::old_files`, with and without a key, until old and new files are merged. The test writes in place of an upgraded job |
| K79 | Journals from both sides of a vote's move | Three mixtures in `operate::votes::journals_from_…`. Each starts and bills rightly. The clusters had no input before |
| K79 | A bug in the exchanges' dictionary | See below |

## Mutations of the dictionary

Each was made by hand in a copy of `packed`, and run against its unit tests. None is planted for good, since that crate does not depend on the runtime.

| mutation | caught |
| --- | --- |
| The receiver learns when it unpacks a batch again | by three tests |
| It keeps its table when the sender begins again | by one |
| The sender compares only 32 bits | by one |
| The receiver ignores the batch's number | **Not at first.** The test of a missing batch passed only because the table was still empty. A new one catches it |
| It takes any size of table | **Not at first.** A new test catches it |
| It keeps the unknown keys when it unpacks a batch again | No. By reading, that changes no value: the same keys come first, and none is learnt twice |

## What one computer cannot show

- **K75 has nothing new.** Thousands of producers, TLS and a zone's long absence at full load need many machines. Whether memory and merges level off takes many hours of them.
- **K76 has nothing new.** Large or hosted Kafka, PostgreSQL and S3 are out of reach.
- The power cuts trust that the kernel and the disk keep what was synced.

## What it could show, and still does not

- K76: a build of 0.1.0's jobs from source, and the upgrade audit on today's code.
- K77: `weir chaos` with large state, or cutting clients' connections. The five long model checks and `at_full_size` are still ignored by default.
- K78: the storms need not catch `ledger-skips-fence` or `bucket-skips-checksum`, which scripted stories do, and the new storm hunts no planted bug. For the eight bytes after a value, see [T3](bugs/T3-fields-change-places.md).
- K79: the four SQL tests have still not run without their fixes.
