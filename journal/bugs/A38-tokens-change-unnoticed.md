# A38: an upgrade changed tokens, or the inside of a vouched type, unnoticed

**How it showed.** A `Key::token` that differed only for real keys was accepted, and the job went on. A restore leaves out a key whose token is not in its range.

**Cause.** Only 12 made-up keys were compared.

**Fix.** Each section of a saved table has a checksum of its keys' tokens, which a restore computes anyway. If it differs, the job says so and completes no
checkpoint, so an upgrade to the old program carries on with nothing lost.

**Test.** `a_change_of_place_that_only_real_keys_show_stops_the_job_until_the_old_program_is_back` in `testing/tests/upgrades/keys.rs`. It failed before.

**Cost.** Five bytes of the manifest for each section. The change is noticed after the upgrade, and not before it.

**Left.** An archive is not read at a restore, so a change that shows in none of the made-up keys, none of the hot ones and no run's last key still hides archived keys.

A change inside a vouched type cannot be seen. Two programs that read the same number as 16 and 48 bits, or as 20 and 44, accept the same bytes and write the
same bytes back, and serde shows nothing else. Weir refuses such an upgrade unless the job declares that the version is the same.

**Attack.** A job with only an archive went on though all of its keys had moved. Each run now has its last key in the manifest, and a restore tries that
(`so_does_one_that_only_archived_keys_show`, which failed before). To try all would read the whole archive at each upgrade. Two tests show what is left, and are expected to
fail: `so_does_one_that_only_one_archived_key_of_many_shows` in `keys.rs`, and `a_change_inside_a_type_that_the_job_vouches_for_is_refused` in `types.rs`.
