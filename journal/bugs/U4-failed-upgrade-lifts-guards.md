# U4: an upgrade that never committed lifted a topic's guards

**Found by** an independent test of upgrades.

**How it showed.** An upgrade dropped the source `payments`, and the new program failed before any checkpoint. The topic then took a producer without idempotence, and more partitions.
After going back to the old program, 20 payments counted as 77.

**Cause.** A coordinator declares its program's inputs as it first recovers, and `DeclareInputs` replaced all rules at once. The same went for a program that kept the source but tolerated more.

**Options.**

- Have `DeclareInputs` only add, and `NarrowJobHold` take away. That changes how a command applies, so it would wait for cluster version 2, and it needs a second set of tolerances in the catalog.
- Declare the sources of the checkpoint too. A checkpoint does not say what its program tolerated, nor which topic a source holds.
- **Chosen:** the coordinator reads the rules, and declares the stricter of those and its own. With its first checkpoint it declares its own alone. Only the current release may declare, so nobody can loosen the rules between the two steps.

**Cost.** One query in a coordinator's first recovery. A tolerance takes effect one checkpoint later. No format changes. A job's program must be rebuilt to get the fix.

**Test.** `a_topic_stays_guarded_until_the_program_that_drops_it_or_tolerates_more_has_a_checkpoint` in `crates/testing/tests/sources/guards.rs`.
