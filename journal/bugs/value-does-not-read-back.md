# A value that did not read back made results depend on recoveries

**How it showed.** A type that cuts euros to cents saved 0.295 as 29, read 0.29, and saved that as 28. A job without a recovery went on with 0.295. [A38](A38-tokens-change-unnoticed.md) had let such types pass, with a checksum of what they read.

**Options.**

| | |
| --- | --- |
| Keep in memory what would be read back, at each barrier | Results would still depend on where barriers fall, which a crash changes. A value that changes at each reading would decay whenever its delta is rewritten |
| The same after each change | That is deterministic, but costs an encoding of the whole value for each record. A list of n prices would take n² |
| Fail the checkpoint, as for keys. **Chosen** | It removes a mechanism: no checksum or note is written any more, and `Assurance::Converted` and two encoders are gone |

**Fix.** Every type that is not plain is `Partial`, so each value is read back and written again as it goes into a table's delta, an archive, an export or an exchange. The exchange matters because only records that change workers were tidied, and a crash changes which those are.

**Old state.** Checksums and notes of 0.1.0 are still read. A program passes if it reads such values as the old one did, or just as they were written. The second is new, and is the way out for a job whose type tidies: without it, the mended type would be refused as changed.

**Tests.** `a_value_that_would_be_read_as_another_is_kept_out_of_every_checkpoint` and three `so_is_…` in `upgrades/types.rs` failed before. They replace the expected failure, and six tests which demanded that such types go on.
`a_value_with_a_note_is_read_as_it_was_written_or_as_it_was_read_then_and_in_no_third_way` covers old notes.

**Cost.** Records whose types convert themselves, or are `transparent` or raw bytes, are decoded and encoded once more on an exchange. [No job here sends one](attempts-on-connectors-and-imports.md).

**Left.** A loss that leaves no trace in the bytes: a field with `skip`, a rounding whose result is stable, or a list that is sorted as it is read, which looks like a hash set. Weir has no `==` for values. The guide states that as a limit.
