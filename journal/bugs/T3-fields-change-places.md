# T3: payer and payee changed places between workers

**Found by** an independent test of state's types.

**How it showed.** A `Serialize` by hand gave two fields in another order than they are declared. Half of the balances had the wrong sign, with no fault.

**Cause.** Two encodings were compared by how often each byte occurs, so that hash maps would pass.

**Options.** Sorting fields by name as they are written would make such a type work, but costs every struct a look-up and a buffer. Comparing bytes exactly would refuse hash maps, also those that a type writes as lists.

**Fix.** Values are compared by a digest of what serde shows (`state/src/encoding/digest.rs`). Fields count in their places, and a map's entries in any order, each whole. Lists count in order, unless the type has a set, a map, or a list that its own code reads.
Made-up values show this type's flaw, so the job is refused.

Any eight bytes after a value still pass for a note of 0.1.0 (K78), but that no longer hides a change. If a shape is whole, a type that reads less has another shape. If not, each value has [a seal](T5-hidden-parts.md).

**Cost.** See [T2](T2-values-change.md). The stored checksums are as they were.

**Left.** In a type whose lists count in any order, one that is merely turned round passes. And `weir up` still waits two minutes before it shows a refusal: the coordinator ends as it lays the job out, so only its log has the reason.

**Tests.** `a_type_that_writes_its_fields_in_another_order_is_refused` in `testing/tests/upgrades/read_back.rs`, and `eight_bytes_that_are_no_longer_read_do_not_pass_for_a_note` in `hidden.rs`.
