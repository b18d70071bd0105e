# S7: nine long ids stopped the job

**Found by** an independent test under stress. K89 had suspected it.

**How it showed.** With `max_record_kib 16384`, ids of 16 MB came one in each epoch. From the ninth on, a worker's report of its checkpoint was over the limit of a frame.

**Cause.** A manifest had two whole keys of each sorted file: the last, and the first if the file had one part. A file's directory, which stays in memory, had the first key of each part, and so every long key.

| option | verdict |
| --- | --- |
| Limit the length of an id | A job in Rust has nowhere to put the reject, and keys of archives and maps have the same fault |
| Keep a hash of a long id | Ids are promised to be compared whole |
| **Keep long keys out of manifests and directories** | Chosen. It needs no new format, so it works at cluster version 1 |

**Fix.** `state/src/archive/writer.rs`. A part whose first key is over 1 KiB is listed by as much of it as tells it from the key before, which is nothing if their tokens differ.
The last key is there only to check that a program still places keys alike, and a made-up key does that as well.

**Cost.** None for short keys.

**Left.** Long keys that share both a token and a long beginning still take that much of a directory. A type that refuses made-up values still has its last key in the manifest.

**Test.** `long_keys_stay_out_of_manifests_and_are_still_told_apart` in `crates/processing/state/tests/model/archive_costs.rs`.
