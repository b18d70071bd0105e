# D5: Mended suspects shielded a slow machine or zone

**How it showed.** After some machines had been ill in turn, the next got no verdict, and the mended ones never passed their trials beside it.

**Cause.** Every suspect counted against the quota, and a suspect's late pings counted against it even if the other end was the slow one.

**Fix.** Only suspects that are slow now count against the quota. Those that keep up are witnesses: their pings say what is usual, and which end of a late link is at fault. Pings to a machine that explains
the lateness count against no suspect. While suspects exceed the quota, a trial takes 10 s.

**Test.** `crates/health/src/judge/tests.rs`: `three_mended_suspects_do_not_shield_a_fourth_and_one_does_not_shield_a_zone`. `crates/simulation/tests/progress.rs`: `machines_that_were_ill_in_turn_shield_no_slow_zone`. The last failed with the old judge in a temporary build. The first was not run with it. The reproductions on real processes now commit within 8 s.

**Cost.** None.

**Attack.** Only read, but for the cases under [D1](D1-machine-reaches-no-store.md) and [D19](D19-all-slow-alike.md).
