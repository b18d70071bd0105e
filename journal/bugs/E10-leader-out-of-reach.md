# E10: the status said that nothing could be written, while writes succeeded

**How it showed.** With only the voters' leader cut from the computer that ran `weir status`, it said "Nothing can be written or
read".

**Cause.** No answer from the leader was taken for no quorum.

**Fix.** If most voters answer and may vote, while another is silent, that one may lead. The status then says that it is not known
whether the cluster serves, and names the silent voter.

**Test.** `cli/tests/operate/unheard.rs`: `a_leader_that_only_this_computer_cannot_reach_is_no_outage`, seen to fail with the old
program. The checker's `cuts`, seed 11, secured, now keeps P67.

**Cost.** When most real machines are off, the sentence is "It is not known", and no longer "Nothing can be written". It is just as critical.

**Then.** A computer that reached only a minority still said that nothing could be written. The status now says so only if it knows that too few voters are left: it has seen
their machines' processes, or their ports on this very computer are closed. Otherwise it says that it is not known, names the silent machines, and says that there is no quorum if they are down.
`a_majority_that_is_out_of_reach_is_an_outage_only_if_it_is_known_to_be_down` was seen to fail with the old program.

**Attack.** Only read. Nothing was found.
