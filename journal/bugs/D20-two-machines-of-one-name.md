# D20: two machines of one name caused recoveries without end

**How it showed.** A second machine was started under a name that was in use, at another address: 17 recoveries in 70 s.

**Cause.** Any process could end its node's session, and the one that lost it restarted and did the same.

**Fix.** A session that is up at another address is not replaced. The newcomer waits, and its log says why.

**Test.** `meta/tests/stories.rs`: `a_second_machine_of_the_same_name_waits_until_the_first_is_gone`, seen to fail with the fix taken out.

**Cost.** A machine that has moved joins only once its old sessions have fallen silent.

**Then.** The twin takes over if all the first machine's processes are down at once. That is just what a [move](E2-a-new-address.md) looks like, so it must. The status now says
that a machine of that name runs at another address, which E2's test checks.

**Attack.** The twin took the place of any process of the first that restarted, and kept it. Now nothing joins under the name of a machine that is up
only on another host (`a_second_machine_of_the_same_name_does_not_take_the_place_of_a_process_that_restarts`, seen to fail first).
