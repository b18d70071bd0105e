# A19: state was checkpointed that could never be restored

**How it showed.** A state with `#[serde(tag)]` was committed until the first crash, which stopped the job for good.

**Cause.** The encoder takes what needs names or tags to be read, and the tracer's complaint was ignored.

**Fix.** That of [A18](A18-skipped-variant.md). It also refuses `untagged`, `flatten`, `skip_serializing_if`, `skip_deserializing` and JSON values.

**Test.** `testing/tests/upgrades/types.rs`: `as_a_first_program_it_commits_nothing`, and those of A18. It failed before. The first reproduction passes, since its job is refused.

**Cost.** Such jobs are refused. The error says what to do without.

**Attack.** See [A18](A18-skipped-variant.md).
