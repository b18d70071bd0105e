# A derive of Weir's own

## The problem

Up to 0.3.0 a job's types needed only serde's traits. Serde shows a format the calls that a type makes, and never the type. So a crash could change a value in ways that no format can see:
a skipped field ([T4](bugs/T4-skipped-fields.md)), rounding on writing ([V35](bugs/V35-types-that-still-change.md)), the sign of a decimal's zero ([V190](bugs/V190-a-refund-of-zero-stopped-a-job.md)), an IPv6 address's flow and scope.

Eleven fixes had built about 2,470 lines that guessed at a type's code. They read the text of `type_name`, compared sizes and niches, looked at a value's raw memory, and tried awkward made-up values.
Every value of a job's own type was also decoded and digested twice as it was saved or sent. Five expected failures were left, and T4 said that only `PartialEq` or a derive could close them.

## Options

| | for | against |
| --- | --- | --- |
| Ask every type for `PartialEq`, and read every value back | No macro | It keeps the cost of reading back, and the tracer. A flaw shows only at run time, and stops the job. `==` overlooks -0 |
| A derive that only checks serde's attributes, and still calls serde's code | Small | It cannot see a `Serialize` by hand, nor whether serde's derive is there at all |
| A derive with writer and reader traits of Weir's own | The least generated code | Rows, columns, sizes, seals and JSON would each need a second back end, beside the one that foreign types need anyway. Equal bytes would be a thing to test, and not a given |
| **A derive that makes serde's calls itself. Chosen** | Every back end stays, so the bytes are the same by construction. One visitor serves all structs, and one all enums | It is generic over each back end, as serde's is |

Only the last was built.

## The design

`Data` has four hidden functions: describe, write, read and verify. None takes `self`, since `use weir::Data` would otherwise make `write` ambiguous on every `Row` and `Vec<u8>`.
`Traits` holds what follows from a schema, once for each type: whether values must be verified, may go as columns, or need seals. Plain types are never read back. A later writer of columns can add a function to the trait, since no job implements it by hand.

- **Foreign code** (`Opaque`, `#[weir(opaque)]`, serde's `with` and `from`) is verified at its leaf: written as a row, read, compared with `==`, and written again. So the derived type around it needs no `PartialEq`.
  The first version compared digests, which refused a hash map that is kept as JSON text, as T2 had found before. The bytes may now come in any order, since `==` already guards order.
  Such types go as rows, because they are verified only on rows, and a type can come back from a row and not from columns.
- **A foreign type's shape** is still traced, by a plain deserializer with no names of Rust types, no memory and five candidate texts. Without any shape, `u64` to `Opaque<i64>` would pass under an old `declare_version`, and halve each value: zigzag reads back alike.
- **`saved_as`** exists for billing's `Earlier`. As an opaque part it would have turned the meters' contracts into rows.
- **`cache`** replaces `tolerate_skipped_fields`. The review of the design wanted no such thing. But 0.3.0 documented caches, and a compiled pattern cannot be saved. It is now said at the field, where the derive sees it, and a key that is compared by one stops the job.
- **Made-up values stay** for three things that no derive can see: `Key::token`, whether `Hash` and `==` overlook a spelling ([T7](bugs/T7-equal-keys.md)), and what a conversion does. They are built as bytes from the schema, in just the way that the tracer drew them, so old layouts' tokens and echoes still compare.
- **`Key` moved** from `weir-catalog` to `weir-state`, so that the catalog does not depend on chrono.

## Old shapes

No format changed. A schema is recorded as the same `Shape`, and for plain types as the very same one, so a program of 0.3.0 can come back, and two releases can share a job in SQL.
For the same reason each exchange of such a job keeps its form: `SqlError` travels as a pair, since as an `Opaque` it would go as rows to a worker that expects columns.

| an old shape has | it is compared so |
| --- | --- |
| a converted text or bytes, where there is now a date, a decimal or a UUID | It fits. The workers check that each saved value is written again with the same bytes |
| a converted part, where the derive now saves the fields | Refused, unless the type is transparent. At first a declared version was enough. But a job with a `Deserialize` by hand has one already, and its author would take the derive for no change |
| any other converted part | Kinds and names must agree, and the job must declare a version, as before |
| aliases among its names, and unknown parts at the end | They must be just the aliases that the derive sees. An unknown variant that stands for no such alias is refused, since the variants may have moved. The first rule for that took the alias of a field for a sign of 0.2.0, which a test caught |
| unknown parts, where a made-up value was refused | The job must declare a version. 0.3.0's seals are checked. 0.2.0 recorded nothing there, as T5 says |

`schema/tests/released.jsonl` has what 0.3.0's own library made of fourteen types: shapes, 0.2.0's first sight, echoes, samples and seals.

What got weaker: 0.3.0 saw behind an id that checks its form within a foreign struct, and the plain tracer does not. Seals cover that from the first checkpoint on, but the one upgrade from 0.3.0 rests on the declared version.
The tracer that the samples of released formats need has moved into that test. It still reads type names, because the frozen checksums cover what it makes of them.

## Adding a field

| | |
| --- | --- |
| Give a default when the bytes end | It works only for the last field of the outermost struct, and a seal or a note would pass for the field |
| A revision with each value, read lazily | No rewriting. But an archive's values have no room for one, and compaction merges them without their types |
| **Rewrite the state once, when the new program takes over. Chosen** | The workers already read all of it then. Afterwards there is one form on disk |

The comparison names the absent fields. While old bytes are in hand, a thread-local set makes derived code neither read nor write those, so every check of old state, seals included, runs unchanged.
A parameter would have been cleaner, but would pass through every `Deserialize` of the packer for a thing that happens once. Only a field with `default` looks at the flag.
The coordinator sends the set as one more part of a deployment's state, since the message's format is shared with 0.3.0's workers.

| it meets | and |
| --- | --- |
| a crash or a rescale during the rewriting | The old checkpoint is still the latest, so the work starts again |
| a savepoint, a look-up, an export and an import | Each reads older values with the defaults. An export by the new program records the new shape |
| state beyond memory | A table is read in pieces of a sixteenth of the budget, and an archive waits for room |
| tables that share pages | One that is filled anew comes after the others have taken theirs over |
| a broadcast table | Every worker fills its own copy |
| the old program | It is refused after the first checkpoint, as after a new variant |
| a backup, a bucket, a second job | Nothing is new: the rewritten state is ordinary state |

`testing/tests/upgrades/added_fields.rs` has all but the rescale and the last row.

## Cost

Instructions for each value, by callgrind, for 100,000 values, one run each. `weir-state` and `weir-packed` were fully optimised on both sides, and the crates below them were not. No whole worker was profiled, and no time was taken.

| | four integers, before | after | a text, an option, an enum and a list, before | after |
| --- | --- | --- | --- | --- |
| a table's snapshot, with its key | 409 | 264 | 3,208 | 922 |
| a put into an archive | 894 | 533 | 2,452 | 829 |
| packing columns to send | 199 | 95 | 2,408 | 771 |
| unpacking them | 102 | 99 | 1,316 | 1,235 |
| reading a row | 149 | 148 | 936 | 791 |

| | with one `serde(with)` field, before | after | a converted list like billing's, before | after |
| --- | --- | --- | --- | --- |
| a table's snapshot | 781 | 732 | 1,667 | 1,617 |
| a put into an archive | 949 | 882 | 1,396 | 1,188 |

**One thing got worse.** The table with a `with` field now takes 23.8 bytes for each entry, where it took 13.0, because it is saved as rows. Columns would need each batch to be read back beside the check of each leaf, at an estimated 1,100 instructions. That was not built.

The code grew, where the review had expected it to shrink: about 3,600 lines without tests have taken the place of 2,470. A quarter is the macro and its support, and a sixth the implementations for other types.
Compile time was not measured: the computer was too busy for single runs to say anything.

## What an independent test found

- **One NaN switched the read-back off.** A value that did not equal itself passed if its copy did not either, so a skipped field beside a NaN was lost in silence. Nothing can compare the rest of such a value, so it is now refused, and the error names two ways out. To pass it only if it is no larger than its encoding was considered, and would have been a guess.
- **Defaults were not serde's.** A bare `#[weir(default)]` ignored `serde(default = "f")`, so the advised step for a skipped field rewrote every value with 0. A cache ignored `serde(default)` on its struct. Both now take the default that serde would.
- **A map lost entries when an upgrade made two of its keys equal,** as from `String` to `PathBuf`. A saved map or set has no equal keys, so its reader now fails on one, and the job stops with nothing lost.
- **A decimal that `rescale` had taken beyond 28 places was saved, and could not be read.** The test had only read the code. It was true, and the reader now takes those zeros.

These lose nothing, and are open:

- A type that is described more than 32 levels deep, or a transparent one that contains itself, needs `declare_version` in every upgrade, and cannot gain a field down there.
- A newtype cannot gain a `cache`.
- The errors for a `SystemTime` before 1970, for a field of an associated type, and for a key without `Key` name the wrong step or none.
- `weir lookup` cannot show a map whose keys are tuples.
