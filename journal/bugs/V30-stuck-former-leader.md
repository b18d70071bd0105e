# V30: a stuck former leader never sent producers on

**Found by** an independent test that checked clients' requests against the promises.

**How it showed.** A broker that could not reach the stores lost its partitions, but went on answering `NOT_ENOUGH_REPLICAS`. Producers stayed with it until they next asked who leads, five minutes later.

**Cause.** It refused for its stuck flush before it looked at who leads. No client looks for another leader on that error.

**Fix.** A stuck broker answers `NOT_LEADER_OR_FOLLOWER` to any request with a partition that it does not lead. That includes those which it would relay, since the relay waits for the same flush. It costs nothing otherwise.

**Test.** `a_broker_whose_flush_is_stuck_sends_producers_on_to_the_leader` in `log/tests/simulated/moves.rs`.
