# Weir's log expired under a view that was catching up

**Found by** an independent test of clients and connectors.

**How it showed.** A broker paused as an upgrade began. Retention deleted records that the changed view had yet to read again, and the job stopped.

**Cause.** After the new program's first checkpoint, `NarrowJobHold` ended the upgrade's promise, while the commit that moves `hold:job` back to the replay still waited for the broker.

**Options.** Keeping the promise until the replay is over would hold the whole topic for that long. Moving the hold in the catalog's command needs cluster version 2.

**Fix.** The coordinator narrows only once the log has confirmed the hold (`Committer::release`). Sources outside the log do not hold that up.

**Cost.** A dropped source's topic stays held while no broker answers.

**Test.** `the_log_keeps_what_a_replay_needs_while_no_broker_hears_of_it` in `sqljob/tests/replays.rs`.
