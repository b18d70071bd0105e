# T1: checkpoints completed that no program could read

**Found by** independent tests of the engine and of state's types.

**How it showed.** The first crash ended the job, in two ways. A `Vec<u8>` that was written with `serialize_bytes` could not be restored. And a chain of 15,000 `Option<Box<_>>` was saved, and overflowed the stack of each worker that read it.

**Cause.** A type whose made-up values came back from *rows* was trusted, but tables are saved as *columns*, in which bytes and lists differ. And reading a level takes far more stack than writing it.

**Options for the depth.**

| | |
| --- | --- |
| A limit on levels | No number is safe for every type, and a low one stops jobs that work |
| Only read each value back | The overflow would come sooner, without the type's name, and another build may need more stack |
| Stacks of a gigabyte | Each operator has one, and limits on address space count them |
| Limit the writer's stack, and let a reader go on in a new one. **Chosen** | Whatever was written can be read, by any build |

**Fix.**

- Each batch of columns is [read back](T2-values-change.md). One that does not come back is saved as rows.
- A writer stops the job, with the type's name, at 4 MiB of stack. A reader takes a new stack after 512 KiB (`packed/src/stack.rs`).
- What 0.2.0 saved is readable. If unchecked columns fail, `Unpacker::take_mixed` reads them again, and takes a list of bytes from its column's text. Where all are empty the columns do not show which was meant, so it tries both.

**Cost.** A comparison at each option, variant and list. No format changed. `weir-packed` now uses corosensei.

**Left.** A chain so long that merely dropping it overflows the stack kills the worker as any recursion in a job does. No checkpoint holds it. Old columns of a type that differs from its rows in another way, such as a flag and a number for an option, stay unreadable.

**Tests.** `bytes_that_are_read_as_a_list_come_back_from_a_checkpoint` and `a_value_that_is_nested_too_deeply_is_kept_out_of_every_checkpoint` in `testing/tests/upgrades/read_back.rs`.
In `weir-state`: `columns_that_were_saved_with_bytes_in_place_of_a_list_are_read` and `a_deep_value_that_could_be_written_is_read_from_rows_and_from_columns`.
