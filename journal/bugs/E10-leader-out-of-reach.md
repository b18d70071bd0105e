# E10: the status said that nothing could be written, while writes succeeded

**How it showed.** With only the voters' leader cut from the computer that ran `weir status`, it said "Nothing can be written or
read".

**Cause.** No answer from the leader was taken for no quorum.

**Fix.** If most voters answer and may vote, while another is silent, that one may lead. The status then says that it is not known
whether the cluster serves, and names the silent voter.

**Test.** `cli/tests/operate/unheard.rs`: `a_leader_that_only_this_computer_cannot_reach_is_no_outage`, seen to fail with the old
program. The checker's `cuts`, seed 11, secured, now keeps P67.

**Cost.** None.

**Left.** A computer that reaches only a minority cannot tell a cut from an outage. Its sentence is as before, and its advice
names both.
