# V36: a plain decimal was refused

**Found by** an independent test of the checks on types.

**How it showed.** A job that kept or sent a `rust_decimal::Decimal` was refused, at first for attributes that it lacks.

**Cause.** `Decimal` writes a text, and reads with `deserialize_any`. Weir's bytes do not say what kind of value comes next.

| option | |
| --- | --- |
| A better message, with the remedy | It was the first fix, and left an ordinary type refused |
| A tag before each value | The writer cannot know that the reader will ask, so every value would need one |
| A list of crates' names | It would miss the next decimal |
| Give such a type a text, and prove that it wrote one. **Chosen** | We had guessed that this must misread other types. But every value is read back anyway |

**Fix.** Rows, columns and the tracer answer `deserialize_any` with a text (`packed/src/texts.rs`). Three things keep that from misreading:

- Serde's own buffers get none, so `tag` and `untagged` are still refused, even with nothing but texts in them.
- A type is refused unless it takes some made-up text, and writes as text whatever it makes of a number.
- A real value must come back with the same calls. The number 0 has the bytes of an empty text, and used to pass for being written alike. Bytes and texts now have other digests too.

**Cost.** No format changes, and no such type was ever saved. One more multiplication in the digest of bytes.

**Tests.** `everyday_types_come_back_equal_by_every_way_and_equal_keys_are_one` in `testing/tests/upgrades/everyday.rs` has the real crate.
`a_type_may_ask_what_comes_next_if_that_is_always_text` in `state/src/encoding/tests.rs` has the types that must not pass.
