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

**Left.** A field with `skip` comes back as its default, as it asks to. An import's bulk writer has only the made-up values' word. An unnamed field with a
`skip_serializing_if` that no empty, 0 or 1 meets is not noticed unless its type is read back.
