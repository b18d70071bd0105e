# An upgrade misread plain, derived types

**How it showed.** A tester of the operator's tools found that one `weir upgrade` committed wrong rows, with no vouching and no code of the type's own.
`#[serde(alias = "Legacy")] Basic, Premium, Gold` in place of `Basic, Legacy, Premium` made every `Legacy` a `Premium`. A `Vec` that became a `BTreeSet` lost its repeats,
if an enum grew in the same upgrade, or the type had another set.

**Cause.** Serde lists aliases among an enum's names, so the old names looked like the beginning of the new. And lists and sets had one shape. Only made-up values
told them apart, by one bit for the whole value, and those are not compared once an enum has grown.

**Fix.** In `state/src/shape`. An enum may grow only if each of its names has a number of its own, which `serde(other)` no longer hides. A shape says whether it is a list, a set or a heap.
And only serde's derived code is believed to make nothing else of its parts. Any other visitor, such as that of another crate's set, counts as a conversion, as the documents always said.

**Test.** The last three in `state/src/shape/tests.rs`. Each was seen to fail first.

**Cost.** An enum with an alias cannot grow. A job that keeps another crate's collection must vouch for it at an upgrade, and its values are then read and compared.
A savepoint from before this change is refused if its state has a set.

**Attack.** On real processes, all three of the first upgrades are now refused. Clusters of the billing and stock jobs from before the change still start and upgrade, though they had seen no input.
Two other changes still passed for plain. A type with `serde(remote = "Self")`, whose own `Deserialize` calls the derived one and then drops repeats, was accepted without vouching, and committed a wrong sum.
A `u32` that became a `NonZeroU32` was not refused, and a saved 0 stopped the job until the old program was put back, with nothing lost. Other crates' collections, `serde(other)`, archives and savepoints were not run.

**Mended.** Derived code counts only within an `impl` of `Deserialize`, and a `NonZero` has a shape of its own. `nor_is_one_that_tidies_what_the_derived_code_has_read` and
`a_number_that_cannot_be_zero_is_another_type` failed before. All of this rests on the names that the compiler gives serde's types, so these tests also guard against a change of either.

**Attack.** On real processes, both are now refused, and an unchanged type is accepted. One sibling still passed, and committed a wrong sum: a `Deserialize` of its own that lies in another module than its type,
and declares a `serde(remote)` helper inside its method. By reading, the helper's name then contains that of the enclosing `impl`. The same code in the type's own module is refused.

**Mended again.** An `impl` of `Deserialize` that only surrounds the derived code no longer counts. The test of `serde(remote)` has that case too.

**Attack on that mend.** On real processes, that upgrade is now refused, and the sum stays right. The three earlier cases are still refused, and an unchanged type is accepted. Reading the rule showed no further way past it.
