# A18: a saved variant was read as another

**How it showed.** With `#[serde(skip)]` on an enum's first variant, a saved `Active` was `Closed` after a crash, and that was committed.

**Cause.** Serde numbers such variants one way for writing and another for reading. Nothing checked that a type reads what it writes.

**Fix.** `state/src/encoding/check.rs`. Every type of a state or an exchange is tried on made-up values when the job is laid out: encoded, decoded and encoded
again. A difference refuses the job, and names the type. That covers tables, archives, broadcasts, windows, joins and timers, which all pass `add_state` or `Shuffle::new`.

Made-up values cannot show everything. A date that refuses them hides the fields after it, and a last variant with `skip_deserializing` is never made.
So a type that refused any has each real value read back as it is saved or sent, and one with an enum as it is saved. The job then fails before
that epoch's checkpoint, and an upgrade gets it going.

**Test.** `testing/tests/upgrades/types.rs`: `a_job_with_a_type_that_would_not_come_back_is_refused` and `a_flaw_that_only_real_values_show_keeps_them_out_of_every_checkpoint`.
Both failed before. The first reproduction passes, since its job is refused.

**Cost.** Such jobs are refused. Values that are read back take about three times as long to encode.

**Left.** A field with `skip` comes back as its default, as it asks to.

**Attack.** Two ways past the check were reproduced and mended. An unnamed field with a `skip_serializing_if` that no made-up value meets went into checkpoints.
Now a type with a tuple struct or a tuple variant has each value read back, also as it is sent, which makes those slower to encode (`Price` in
`a_flaw_that_only_real_values_show_keeps_them_out_of_every_checkpoint`). And an import's bulk writer read nothing back (`a_bulk_writer_takes_no_value_that_could_not_be_read`
in `state/tests/model/archive.rs`). Both tests failed before.
