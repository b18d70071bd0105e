# T7: equal keys were two keys in archives, ordered maps and `dedup_by`

**Found by** an independent test of state's types.

**How it showed.** An id of 08:00+01:00 and one of 07:00Z both counted. The prices 1.5 and 1.50 shared a `State`, and had two ordered maps.

**Cause.** Tables compare keys with `==`, and sorted files by their bytes.

**Options.**

| | |
| --- | --- |
| Refuse such keys, or ask for a canonical form | Decimals and dates are plain use, and old entries would lie under other bytes |
| File entries under `Hash` | It may leave fields out, so unequal keys would overwrite each other. It may also change with a library |
| Search all keys of a token | All ids of one key share a token |
| List each key's first spelling, under its `Hash`. **Chosen** | Entries stay where they are, `==` decides, and the list can be made again |

**Fix.** `state/src/archive/spellings.rs`. The list is a second archive, whose items expire with the ids. A put cannot wait, so one whose spelling is not in memory is held back until a read of its key or the end of the epoch.
A program that finds no list of its own makes one from the entries: after an upgrade, after an import, and from 0.1.0 and 0.2.0. It then moves what lies under a second spelling. If both have a value for one entry, nothing says which is newer, and the first stays.

A type does without a list if made-up keys show that `Hash` is given each of its numbers and texts just as serde has them, and no two equal ones are encoded otherwise (`shape/spelling.rs`). That holds for integers, strings, and derived types of those.

**Cost.** None for billing or SQL. For other keys, half of the archive's memory, a second look-up that may be a second round trip, and one more reading of the archive at each upgrade. A key stays listed after its map is emptied.
The description of such an archive has three more fields, so a program that was built with 0.2.0 cannot restore it.

**Left.** A comparison that overlooks only something that no made-up key has, such as one particular prefix, is taken for an exact one.

**Tests.** `testing/tests/upgrades/everyday.rs`, and the model in `state/tests/model/spellings.rs`.

**An independent test of the fix** counted UUIDs twice that differed in case. Their type refused every look-alike, which was taken for a pass. Now a type with code of its own gets a list if it refuses any.
That costs the list for ids that check their form, even exact ones. The test is `a_key_that_refuses_every_look_alike_may_have_some_of_its_own` in `state/src/shape/tests.rs`.
