# Moving a job by savepoint left records and rows behind, at default settings

**How it showed.** With a backlog, `savepoint take`, `savepoint export` and `import --new-input` all succeeded, and the new cluster never counted the backlog. Only `--complete` [prevented it](savepoint-lacks-records.md).
And a job that never calls `restate` got a table without the keys that do not change again.

**Cause.** The export knew whether it was complete only if asked, and the import, which alone knows that the old input is being given up, never heard.

**Options.**

| | |
| --- | --- |
| Make `--complete` the default | Refuses every export of a cluster that goes on, or that reads Apache Kafka, which rightly lacks the newest records |
| The export records it for each source, and the import judges. **Chosen** | A source that carries on at its offsets needs nothing. The check is made after the last file is written, to see as many late records as it can |
| Take an export of 0.1.0 for complete | It would lose records just as before. So it needs `--allow-incomplete`, even if it was made with `--complete`: nothing in it shows that |
| Refuse only a job that restates nothing | Misses a second table whose operator forgot |
| Refuse each table with a key that no restating operator leads to. **Chosen** | Billing's `intervals` has a key and no state stands for it, so a job can say that, with `write_history_to` |

**Fix.** Both refusals are in `Import::carry_on_from`, through which every import of a savepoint passes. The export has format 8, and its checksum covers the new field. A source that does not say within 30 s where it ends counts as incomplete, so state can still be exported while the input is down.

**Tests.** `nor_does_it_start_a_cluster_that_will_never_get_that_record` (`cli`) and `an_import_is_refused_if_a_table_with_a_key_would_lose_its_rows` (`testing`) failed before.
`only_an_export_that_is_known_to_be_complete_gives_way_to_a_new_input_unasked` has every combination.

**Left.** Records that are acknowledged after the export has ended. One operator that wrote two tables and restated only one was [mended later](attempts-on-connectors-and-imports.md).
