# L2: a broker that was cut off brought an old retention back

**Found by** an independent test of the log.

**How it showed.** A broker's machine was cut off while it set `retention.ms` to a second for 200 topics. The operator set -1 through the others. When the links returned, one topic had a second again, and lost its records.

**Cause.** The broker gave up on its command, but TCP delivered it, and the session still lived. `ConfigureTopic` said nothing of its age.

**Fix.** [That of L1](L1-late-deletion.md). The connection's date is compared when the command is applied, so it does not matter where the delay was. A version of the settings in the command would have covered only this leg.

**Other commands,** by reading who sends each. An operator's have an [intent](late-command-undoes-a-later-one.md), and the job's decisions name their generation. Those that a broker sends for a client now all have an `Origin`, but for `NewProducer`, which undoes nothing.

**Cost.** See L1. The layout says when each broker last came back.

**Test.** In `log/tests/simulated/late.rs`: `a_setting_that_is_held_up_between_broker_and_voters_undoes_no_later_one` and `a_broker_that_was_paused_or_cut_off_from_the_voters_changes_no_topic_when_it_is_back`.
