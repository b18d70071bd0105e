# A38: an upgrade changed tokens, or the inside of a vouched type, unnoticed

**How it showed.** A `Key::token` that differed only for real keys was accepted, and the job went on. A restore leaves out a key whose token is not in its range,
and an archive looks for a key under its token. And a type that the job vouched for could begin to read a saved 5 as 0.

**Cause.** Only 12 made-up keys were compared, and of a vouched type only the shape.

**Fix.** In three steps.

1. Each section of a saved table has a checksum of its keys' tokens, which a restore computes anyway.
2. A checkpoint records what each type saves for 12 made-up values that it has read (`Shape::echoes`). If the new program's differ, the upgrade is refused before anything changes.
3. A worker whose program is not the one that took the checkpoint first reads all that it is about to own (`Contents::check_saved`). Each archived key must
   have the token that it lies under. Each value of a type with code of its own, hot or archived, must be read as the old program read it.

If 1 or 3 fails, the job says so and completes no checkpoint, so an upgrade to the old program carries on with nothing lost. They cannot be done before the upgrade, since
the old program goes on saving keys until it is fenced.

**Test.** In `testing/tests/upgrades/keys.rs`: `a_change_of_place_that_only_real_keys_show_stops_the_job_until_the_old_program_is_back`, `so_does_one_that_only_archived_keys_show`
and `so_does_one_that_only_one_archived_key_of_many_shows`. In `types.rs`: `a_change_inside_a_type_that_the_job_vouches_for_is_refused` and
`one_that_only_real_values_show_stops_the_job_until_the_old_program_is_back`. Each was seen to fail without its fix.

**Cost.** **After an upgrade the job stands still until every worker has read its share of the archives.** With one worker and 0.9 GB of history, on a very busy
computer, `weir upgrade` took 5.8 s. Without history it takes about 2 s.
Five bytes of the manifest for each section, and about 250 for each state. The checkpoint has format 8, an exported savepoint 6, and the workers' messages `WEN6`.
A vouched type that now treats a made-up value otherwise is refused even if no real value is like it.

**Left, and no fix is possible.** Two programs that read the same number as 16 and 48 bits, or as 20 and 44, accept the same bytes and write the same bytes back, and serde
shows nothing else. Nor is that different from a program that keeps a plain `u64` and splits it otherwise in its operator, which is a change of logic, as every upgrade is.
Weir refuses such a type unless the job declares that its version is the same. `so_is_one_that_only_changes_what_the_same_bytes_mean` in `types.rs` is expected to fail.

**Attack.** After the first step, a job with only an archive went on though all of its keys had moved. So each run has its last key in the manifest, and every restore tries that.

Somebody else then attacked the third step.

- **Mended: exports and imports went round it.** The program that runs now may export a savepoint in place of the one that took it.
  That passes a table's values through its types, and yet names the other. An import does the same, and its first checkpoint counts as the importer's own, so no worker ever checked it. Both changed real values in silence.
  Both now check what another program has saved, and refuse. Such an export reads the state twice. `nor_does_a_program_with_such_a_change_export_what_another_has_saved`
  and `nor_does_it_import_that` in `types.rs` each failed without their fix.
- **Mended: another order passed.** Bytes are compared whatever their order, since a sound hash set must not be refused. So a type that began to read a list back to front passed.
  The echoes now also say whether a type saves made-up lists of 16 elements in the order that it was given, which no hash set does. If that changes, the upgrade is refused before anything else does.
  `a_change_that_only_puts_saved_bytes_in_another_order_is_noticed` failed before, and `a_type_that_has_never_kept_an_order_can_be_upgraded` guards the hash set. A `Vec` can now no longer become a set, nor the other way.
  A change from one order of the type's own to another still passes, as does one that only real lists show: a hash set with a new hasher looks the same.
- **Mended, and caused by this step: a type that had always tidied what it read stopped every upgrade.** The new program found the same bytes, and made the same of them, as after a real change.
  Only the old program can tell. So it reads back each value of a type with code of its own as it saves it. At first it then saved what it had made of that, which [was undone](#saving-what-the-type-writes).
  `a_type_that_has_always_tidied_what_it_reads_can_be_upgraded` failed before.
  It costs a decode and an encode for each such value that is saved, in billing for contracts and prices. A value that cannot be read back now fails the job at once, and not at its next restore.
- Billing with 1.7 GB of made-up history on one worker passed the check, with 8 s between two epochs. Kelvane's 200 GB on 120 workers is the same share, if the network
  and the disks carry 4.4 GB for each machine in that time. At 125 MB/s it would be 36 s. That was not measured.
- Only read: each read counts as a step, from a bucket too, so the rule of progress leaves a checking worker alone. No checkpoint completes until every worker has passed, and
  until then the checkpoint names the old program, so a crash or another upgrade checks again.

## Attack on the saving of tidy values

- **Mended, and made worse by it: a key that is tidied as it is read.** A table saved the tidy key under the untidy one's token. The checkpoint completed, and no program could restore it, not even one that had ceased to tidy.
  A table now reads each key of such a type back, and the job fails unless that is the same key. It costs one more encode and decode for each. Billing has no such key.
  `a_key_that_would_be_read_as_another_is_kept_out_of_every_checkpoint` failed before.
- **Mended below, and new with it: a type that loses something as it writes lost it twice.** 0.295 euros are cut to 29 cents, read as 0.29, and were saved again as 28. To serde that is just what tidying looks like.
- Only read: billing's `Periods` reads any list and writes it as it came, so no input can fail there. A hash set never keeps the order of 16 elements, and a made-up map has one entry, so neither is refused by chance.
  A tidying type with an enum fails the job as it is saved, as before. The documents said that it passes.

## Saving what the type writes

**How it showed.** The attacker of the fix above found the value that was cut twice. And two kinds of type still stopped every upgrade: one that changes a value again at each reading, and one that tidies an archive's key.

**Cause.** The saved bytes had two jobs: to be the value, and to say what the old program makes of it. For a type that does not read what it writes, those differ.

**Fix.** The bytes are again just what the type writes. If they do not come back, a checksum of what the type makes of them is saved beside them (`Drift` in `state/src/encoding/drift.rs`):
summed for each section of a table, and after the value in an archive or an export. The next program must arrive at the same checksums, so the two programs' readings are compared.

An archive's key that is read as another could not be let pass. Every restore reads keys to try their tokens, and an import or a revisit files the value under the key that it has read, where
the job does not look. So the job now fails as it puts such a key, as it does for a table, and no checkpoint has it. An upgrade to a program that tidies its keys when it makes them carries on.

**Test.** In `types.rs`, these failed before: `a_type_that_loses_something_as_it_is_written_loses_it_only_once`, `nor_does_one_that_is_never_done_with_tidying_stop_the_job`,
`nor_its_import_by_another_program` and `so_is_such_a_key_of_an_archive`. `one_that_stops_tidying_does_not_read_what_the_old_program_would_not_have` replaces a test that expected
the tidy bytes. `values_that_are_tidied_as_they_are_read_can_spill_and_be_revisited` guards the readers of archives.

**Cost.** Saved state has format 3, and an exported savepoint 7. Exports of format 6 are still read. A byte for each section, and eight for each archived or exported value that does not come back.
The check after an upgrade also decodes the archived values of plain types, which was not measured. A type that ceases to tidy now counts as changed, if a saved value shows it.
A job that tidies an archive's keys as it reads them stops at the first such key, and not at its first restore or upgrade.

**Left.** The job gets what its type reads. A restored table holds that, and writes it anew when the entry is saved again or exported, as does an import. So 29 cents still become 28 then, as they did before any of this.
Weir sees a value only through the type's own code, so it cannot give back the one that was written. It could only stop the job, and with it every type that tidies harmlessly.
`nor_does_it_lose_more_when_it_is_read_and_written_again` is expected to fail.

**Attack.** Somebody else read the change, and ran it on real processes, with 3 million values that lose a trailing space at each reading, in a table, a table that spills and an archive.
A rescale, an upgrade to the same type, an export and an import all went on, with the right totals. An upgrade to a type that ceases to tidy, and one to a type that tidies otherwise, each stopped the job
and said why, and going back lost nothing. The table's check stopped both, so an archive's refusal was only read, as were keys and exports of format 6. Nothing was found.
