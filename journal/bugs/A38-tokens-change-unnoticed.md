# A38: an upgrade changed tokens, or the inside of a vouched type, unnoticed

**How it showed.** A `Key::token` that differed only for real keys was accepted, and the job went on. A restore leaves out a key whose token is not in its range,
and an archive looks for a key under its token. And a type that the job vouched for could begin to read a saved 5 as 0.

**Cause.** Only 12 made-up keys were compared, and of a vouched type only the shape.

**Fix.** In three steps.

1. Each section of a saved table has a checksum of its keys' tokens, which a restore computes anyway.
2. A checkpoint records what each type saves for 12 made-up values that it has read (`Shape::echoes`). If the new program's differ, the upgrade is refused before anything changes.
3. A worker whose program is not the one that took the checkpoint first reads all that it is about to own (`Contents::check_saved`). Each archived key must
   have the token that it lies under. Each value of a type with code of its own, hot or archived, must be saved again as it was.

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
- **Open: another order passes.** The argument above holds, but leaves a case out. Bytes are compared whatever their order, so a type that now reads a list back to front
  passes, though it saves other bytes. To serde that is just what a sound hash set does, which must not be refused.
  `a_change_that_only_puts_saved_bytes_in_another_order_is_noticed` is expected to fail.
- **Open, and new with this step: a type that has always tidied what it reads stops every upgrade.** Nothing is lost, and the old program carries on. The new program finds the
  same bytes and makes the same of them as after a real change, so only the old program could tell, by reading back each value that it saves. Such a type also changes
  state at every restore. Not tried. `a_type_that_has_always_tidied_what_it_reads_can_be_upgraded` is expected to fail.
- Billing with 1.7 GB of made-up history on one worker passed the check, with 8 s between two epochs. Kelvane's 200 GB on 120 workers is the same share, if the network
  and the disks carry 4.4 GB for each machine in that time. At 125 MB/s it would be 36 s. That was not measured.
- Only read: each read counts as a step, from a bucket too, so the rule of progress leaves a checking worker alone. No checkpoint completes until every worker has passed, and
  until then the checkpoint names the old program, so a crash or another upgrade checks again.
