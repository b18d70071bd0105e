# V36: a plain decimal was refused for attributes that it lacks

**Found by** an independent test of the checks on types.

**How it showed.** A job that kept a `rust_decimal::Decimal` was told to do without `tag`, `flatten` and others. No document gave the remedy.

**Cause.** `Decimal` calls `deserialize_any`, and all types that do not come back shared one message.

**Fix.** Such a type gets a message of its own, with the remedy, which the manual has too. It is still refused: the bytes do not say what kind of value comes next, and guessing at text would misread other types.

**Test.** `a_type_that_asks_what_comes_next_is_told_so_with_the_remedy` in `state/src/encoding/tests.rs`.
