# Old connections hid machines that could make or take no new ones

**Found by** an independent test of networks, at `2c403a07`, with a firewall that drops only the first packet of a connection. Pings and sessions go on over their old connections, so both machines looked sound.

## A leader of the voters that took none (open)

It kept the lead, and no process that started could join. Once two stores had restarted, nothing committed. Probers told of a leader that is out of reach only when their own old connection went unheard.

**The attempt** had each prober ask the voters for their status on new connections every 20 s. If most answered and none of them led, it said so as before, and the judge's existing rule made the leader give way. On real processes commits then resumed in 15 s.

It would cost nothing in calm times to have a process complain that cannot register. But it has no session to complain with, and a follower would need a new message to pass that on.

It is not merged, because it shifts the draws of every simulation, and seed 6 of `nobody_is_left_out_while_all_links_are_very_slow` then fails. That test fails on 3 of the seeds 0 to 23 without it too. Its producers have a fixed timeout of 3 s, which is under the ten round trips that the manual advises, so they time out on nearly every flush and seem to fall behind their input.
Two fixes for that changed nothing, and were dropped: keeping a producer's longer limit from one connection to the next, and answering repeats on arrival.

## A broker that could open none

It stored nothing, and kept its partitions for good. A broker has its own machine left out only once another broker has said that it can write, and it asked that on a new connection. No answer passed for an outage of all stores.

**Fix.** If it can connect to none of those that it asks, it goes by the catalog (`log/stall.rs`): a new checkpoint, or a partition that has grown, shows that others can write.

Leaving the machine out just because nobody can be reached would have been simpler, but would also do so while nobody can write.

**What is left.** Without a job and without other input there is no such evidence, and the broker keeps its partitions.

**Test.** `a_broker_that_can_open_no_connection_has_its_machine_left_out` in `simulation/tests/half_connected.rs`.
