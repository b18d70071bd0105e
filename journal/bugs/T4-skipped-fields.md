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

**Left.** A skipped field that fits in its struct's padding, or happens to give it the size of a `repr(C)` one. And one of an enum's variant, whose room cannot be told from that of a skipped variant.

**Tests.** `a_skipped_field_is_refused_unless_the_job_can_do_without_it` in `testing/tests/upgrades/read_back.rs`. `so_does_one_that_fits_in_its_padding` in `state/src/shape/tests.rs` is expected to fail.
