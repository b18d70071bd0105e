# V232: a type whose checked id never appeared had each value encoded twice

**Found by** a review of the fix of [V35](V35-types-that-still-change.md).

**How it showed.** With an `Option` of an id that checks its form, and only `None` in it, each value was encoded once more, into a new vector, for as long as the worker ran.

**Cause.** The type is tried again until its ids have taken a real text, or for 64 looks. Those come at each power of two, so they never run out. Whether a value is worth a look is told by its encoded length.

**Billing is not hit.** None of the 20 types that a simulated run of it checks waits for real values. The debug message of each trial now says so, as `awaits_real_values`.

**Fix.** State, and records that travel as rows, hand over the bytes that they have just written. Records that travel as columns have no such bytes. They are still encoded for this, but into a buffer that is kept.

Giving up after some number of values, or looking only at one of each batch, would miss an id that comes late, and so check less. The digest could measure columns' records too, but every job would pay for that.

**Cost.** Up to 4 KiB for each such type. The gain in time was not measured.

**Tests.** `waiting_for_an_id_that_never_comes_costs_state_no_second_encoding` and `an_id_that_comes_late_still_shows_what_state_would_lose`, in `state/src/encoding/loss_tests.rs`.
