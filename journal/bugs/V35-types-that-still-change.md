# V35: types that a crash still changes (mostly open)

**Found by** an independent test of the fixes of [T2](T2-values-change.md) and [T4](T4-skipped-fields.md).

**How it showed.** Each of these types was accepted, and a worker's crash changed what its job committed.

| type | cause | outcome |
| --- | --- | --- |
| A `Duration` that writing rounds | It carries nanoseconds over, so nothing in it was expected back | Refused. It is made up with too few to carry |
| A list of enums that writing sorts | Variants were not among what must be written | Refused. Open if a variant has an alias: its spare number spoils nearly every long list that is made up |
| Rounding or `skip` in a `serde(transparent)` struct | It makes the same calls as a type with `serde(from)`, which may rightly convert, or rebuild a field | Open |
| A date that writing rounds, UUIDs that it sorts | Their own code reads them | Open |
| Rounding beside an id that checks its form, or `skip` after one in a tuple | No value can be made up. Refusing for that would refuse every such id | Open |
| A map that writing trims | A made-up map has one entry, and more would come back in another order | Open |
| An IPv6 socket address with a scope | Serde's compact form has none, so the value looks the same when it is read back. Refusing the type would refuse every address | Open |

No fix was tried for the open ones. The manual lists them, and `state/src/encoding/known_issues.rs` has tests that are expected to fail.

**Cost.** Nothing at run time.

**Test.** `a_type_that_loses_something_as_it_is_written_is_refused` in `state/src/encoding/tests.rs`.
