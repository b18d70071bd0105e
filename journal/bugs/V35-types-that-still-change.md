# V35: types that a crash changed

[X6](X6-a-crash-changed-what-serde-cannot-show.md) has since closed what is called open below, and deleted this code.

**Found by** an independent test of the fixes of [T2](T2-values-change.md) and [T4](T4-skipped-fields.md).

**How it showed.** Each of these types was accepted, and a worker's crash changed what its job committed.

| type | cause | fix |
| --- | --- | --- |
| A `Duration` that writing rounds | It carries nanoseconds over, so nothing in it was expected back | Refused. It is made up with too few to carry |
| A list of enums that writing sorts | Variants were not among what must be written. An alias's spare number then spoilt nearly every long list | Refused. Only real variants are made up. Counting those that were not marked as spare failed, since the search marks only the first |
| Rounding in a `serde(transparent)` struct, a `with` module or a date that wraps a number | It makes the same calls as a type with `serde(from)`, which may rightly convert | Refused, if the value's memory holds the very number that it was given, and writing gives another (`Probe::Wrappers` in `shape/fidelity.rs`) |
| A map that writing trims | A made-up map had one entry | Refused. It gets 16, whose keys must all be written, in any order |
| Rounding beside an id that checks its form, or `skip` after one in a tuple | No value could be made up | The job stops. The type is tried again with the texts of real values, before those are saved or sent (`shape/retrial.rs`) |
| A `SocketAddr` with an IPv6 scope | Serde's compact form has none | It works. Such an address is a variant of its own, with the text form (`packed/src/texts.rs`) |

**Cost.** Three times as many awkward values when a job starts. A type with such an id costs a look-up for each value, and up to 64 more traces.
Those are spent on the first value, on each that is much longer than all before, and at each power of two. So an id in a rare, short variant may be missed.
Each IPv6 socket address is formatted as it is written. A program of 0.2.0 fails on one that has a scope. Looking at a number's memory takes one `unsafe` block.

## Open

| type | what was tried |
| --- | --- |
| `skip` in a `serde(transparent)` struct | We refused each type that reads a list by its own code, and is larger than that list. That found the field. But it also refused a type that rebuilds its cache with `serde(from)`, which is the right way to have one, and so failed `a_type_may_convert_tidy_or_add_to_what_it_reads`. Both have the same layout and make the same calls |
| Rounding or sorting in a type that keeps what it reads in another form | Its memory does not show whether reading has rounded, which is harmless, or writing will. Only `PartialEq` would, and programs of 0.2.0 need not have that |
| The scope of a bare `SocketAddrV6`, and flow information | The first is a plain pair to serde, and picks its form before it reads a byte, so old state would not open. The second is in neither form |

**Tests.** `state/src/encoding/loss_tests.rs`, where the open ones are expected to fail. `rounding_beside_a_checked_id_stops_the_job_at_its_first_value` and the next in `testing/tests/upgrades/read_back.rs`.
