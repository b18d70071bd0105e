# T4: a skipped field was lost in a recovery

**Found by** the project itself (K6), which had only documented it.

**How it showed.** A field with `serde(skip)` is back at its default after a crash, after its page has left memory, and on another worker. A result that depends on it then depends on faults.

**Cause.** Serde tells no format of such a field, and values need not have `==`.

**Options.**

| | |
| --- | --- |
| Compare a value's memory with that of its copy | Padding is undefined, and pointers differ. It would also stop a job whose cache is merely filled |
| Reset the field after each record | It would [encode the whole value each time](value-does-not-read-back.md) |
| See it by the struct's size. **Chosen** | [An earlier attempt](attempts-on-connectors-and-imports.md) took a refusal for impossible. But the tracer knows each field's Rust type |

**Fix.** A derived struct that is larger than the fields which it reads, as Rust or C would lay them out, has another. The job is refused, unless it says with `Pipeline::tolerate_skipped_fields` that no result depends on that. Only its author can know.

**Cost.** A job with a harmless cache needs one more line. Nothing at run time.

**Test.** `a_skipped_field_is_refused_unless_the_job_can_do_without_it` in `testing/tests/upgrades/read_back.rs`.

## Fields that leave the size as it is

`state/src/shape/skipped.rs` has two more signs. A struct that has a niche, so that an `Option` of it is no larger, though no field that it reads has one, holds a skipped flag, enum or option.
And an enum that is larger than a tag and its largest variant holds something more. That may be a skipped variant, which is harmless, and costs its job the one line. The tests are `so_does_a_flag_in_its_padding` and `so_does_a_field_of_a_variant` in `shape/tests.rs`.

**Left.** A number in padding, a flag beside another field with a niche, a field in a smaller variant, and one that gives its struct the size of a `repr(C)` one. `so_does_a_number_that_fits_in_its_padding` is expected to fail.
Such a struct has the size, alignment and niches of one without the field, and serde makes the same calls. Only its padding differs, which is undefined. A fix would need `PartialEq` or a derive of Weir's own on every type.

## Rounding on writing

**How it showed.** By reading: a sum that `serialize_with` rounds to cents loses its fraction in each recovery. Reading it back shows nothing, since both values are seen only through that same code.

**Fix.** Derived code puts into a field just what it reads. So `shape/fidelity.rs` gives those fields awkward values, such as endless fractions, negative numbers, untidy texts and long lists, and the job is refused unless all are written.

**Cost.** Nothing at run time. A job is refused though its real values may all be round already.

**Left.** [Some fields](V35-types-that-still-change.md#open) that the type's own code reads too.

**Test.** `a_type_that_loses_something_as_it_is_written_is_refused` in `state/src/encoding/tests.rs`.
