# What testers suspected from reading the code

Each of these was then tried. None is left untried.

| suspicion | outcome |
| --- | --- |
| `retention_mib` counts refused and repeated batches | [real, and fixed](refused-batches-push-records-out.md) |
| the PostgreSQL sink counts stopped time towards `kept_changes` | [real, and fixed](postgres-counts-stopped-time.md) |
| after an import, a restore of Apache Kafka goes unnoticed | no bug: see below |
| a store deletes a replaced copy after a minute without a bookmark | [real, and fixed](A9-three-old-disks.md#stores-that-are-stuck-for-minutes) |
| a worker that spills can take more than eight times its budget | [real, and a known issue](C4-large-values.md#left) |
| `weir upgrade` and `weir lookup` blame the program for absent stores | [real, and fixed](program-blamed-for-absent-stores.md) |
| `CORRUPT_MESSAGE` is not put off as other refusals are | [real with librdkafka 2.0, and fixed](new-epoch-doubles-records.md#a-wrong-checksum) |

## An import and the witness groups

The new cluster does get [witness groups](A35-restore-of-kafka.md) of its own. But what a checkpoint keeps beside an offset names the group that witnessed it (`weir/src/log/kept.rs`), and an export and an import
carry that along (`engine/src/import/exported.rs`). A reader asks *that* group before it takes a record, and only then commits to its own.

`a_reader_with_other_groups_asks_those_that_witnessed_its_offset` in `kafka/src/consumer/leader_tests/witness.rs` shows the reader's part. The part of the export and the import was only read.
