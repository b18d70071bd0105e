# T5: an upgrade changed every tariff that lay behind a date

**Found by** an independent test of state's types.

**How it showed.** A new first variant was accepted in a state whose first field is a date. Every meter then had another tariff.

**Cause.** A shape is found by deserializing made-up values. chrono refuses the text `1`, which ended the struct, so all later fields were unknown. Unknown was equal to unknown.

**Options.** Refusing every upgrade of such a type would refuse plain use. A list of likely texts does not reach a type that checks an IBAN. Taking shapes from real values would make a layout depend on the workers' data.

**Fix.** In three steps, each for what the one before leaves.

1. A part that refuses is given other values: dates, ids, other numbers and lengths (`state/src/shape/hints.rs`). The trial of a type, its echoes and its keys' tokens then see whole values.
2. If it takes none, later fields of a derived struct are reached by giving them as a map, and a map's value is made though its key has failed.
3. Nothing gets past it in a tuple. Each value of such a type is saved with a *seal*, a checksum with the names and types of its parts (`encoding/seal.rs`). A program that reads one otherwise waits until the old one is back, and cannot export or import it.

**Old checkpoints.** A layout of 0.2.0 is compared with what 0.2.0 would see of the new type (`Shape::at_first_sight`), and its echoes with the same values as before.
Taking its unknown parts to match anything was considered first. But an alias also leaves an unknown part, and a variant that takes an alias's name moves the others.

**Cost.** A sealed value takes nine more bytes, and is saved as a row. A program that was built with 0.2.0 cannot carry on from a state whose shape now shows more, or that has seals.

**Left, and no fix is possible.** What 0.2.0 did not see, it did not record. So the one upgrade that leaves such a checkpoint rests on the vouch. The changelog says to change no type in it.

**Tests.** `testing/tests/upgrades/hidden.rs`, which also covers a map's values and what follows an enum with numbers of its own.

**An independent test of the fix** changed every tariff in a *second* upgrade. A value of 0.2.0 got its seal only when it was saved again, and one without was accepted.
Refusing those would refuse every later upgrade. So a program that takes over from another now seals them before its first checkpoint: it loads each page of such a table in turn, and puts an archive's entries again.
That costs types with hidden parts one more reading at each upgrade, and one rewriting. A value with a note of 0.1.0 keeps that instead. The test is `values_that_were_saved_without_seals_get_them_in_the_next_upgrade`.
