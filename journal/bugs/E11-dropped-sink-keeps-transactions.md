# E11: a dropped sink was left with transactions to abort by hand

**How it showed.** It was only read, and the test reproduced it. A sink took the transactions of its first epoch and went down. An upgrade dropped it after 15 s, and they stayed for good.

**Cause.** A sink that had never had an epoch was waited for only 15 s, since it might never have worked.

**Fix.** If the running program has opened the sink, it has worked, and is now waited for without a limit (`engine/src/coordinator/commit.rs`). The catalog notes whether another program has taken over since the sinks were opened.

**Test.** `crates/testing/tests/upgrades/sinks.rs`, `going_back_clears_such_a_sink_though_it_is_down_for_a_while`. Seen to fail first.

**Cost.** The upgrade and the job wait for such a sink as for any other. docs/changing.md has the way on if it is gone for good.

**The rest.** The limit at first stayed if one program opened the sink, a second took over before any epoch and never reached it, and a third dropped it. Without any limit the simulator's seed 264 stalled for good,
since the second program's sink was broken, and going back from a broken program has to work. A broken sink and one that is down give the same errors, so now a person decides.
The upgrade waits, and the status says that `--drop 'transactions of NAME'` brings the limit back. The simulator's operator gives that for its faulty sink alone.
`going_back_clears_such_a_sink_though_a_second_program_has_never_reached_it` and `going_back_leaves_its_transactions_behind_only_when_it_is_told_to` both failed before.
It costs one more command to go back from such a program.

**Attack.** Only read. A sink that opens and then fails for good now holds up going back, until a program in which it does nothing has taken over. That way on is documented, and needs nothing of the sink.

**Second attack.** With a sink that never answers, the upgrade waits too, and `--drop` ends that (`so_it_does_if_that_sink_never_answers`). But there is no error, so the status does not give that advice. Only docs/changing.md does.
