# The status said that nothing could be written, when only its own computer lost the leader

**Found by** the promise check, `kept --seed 10001`. [E10](E10-leader-out-of-reach.md) had mended this for a cut that was there from the start.

**Cause.** The status first asks each voter how it is, and then the leader for the catalog. If the cut began in between, all voters had answered and no catalog came, which was taken for no quorum.
A link that passes only small answers did the same. That run's history was not kept, so this is the cause that we could reproduce, and not one that we saw there.

**Fix.** If all had answered and no catalog comes, the voters are asked again. If one then says that it leads, or is silent, the sentence is "It is not known whether the cluster serves".

**Cost.** Up to a second more, for such a report alone.

**Test.** `a_leader_of_which_this_computer_gets_only_short_answers_is_no_outage` caps the link. A cut between the two questions has no test.
