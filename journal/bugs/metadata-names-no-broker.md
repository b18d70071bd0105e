# After a pause, a broker named no brokers, and librdkafka never connected again

**How it showed.** A tester of the clients paused all brokers for a few seconds. For some milliseconds afterwards, `Metadata` succeeded and named no broker.
librdkafka 2.16 forgets every broker that an answer leaves out, and those that it started from are gone by then. So 3 of 20 producers and 2 of 10 consumers
waited for good, without an error, while the status said that all was well. Nothing acknowledged was lost.

**Cause.** A broker that wakes can query the catalog before the voters have marked it up again. It then listed those that were up: none, or only one that had died meanwhile.

**Fix.** A broker that the catalog takes for down closes the connection instead of answering `Metadata` (`log/src/api/topics.rs`), as an isolated one does.
So an answer names the broker that gives it, unless that is a suspect and others are fit.

**Other answers.** `FindCoordinator` gives the retriable `COORDINATOR_NOT_AVAILABLE` while no broker is up. `DescribeCluster` is not served, and no other answer names a broker.

**Test.** `a_broker_that_wakes_from_a_pause_names_no_brokers_until_it_is_among_them` in `log/tests/simulated/failover.rs` was seen to fail first.
The tester's case was run again on real processes: in six pauses no answer was empty, and all 30 clients went on.

**Cost.** A client that asks in that moment must connect again.

**Attack.** In 12 rounds of pausing all brokers, no answer named no broker, and all 30 clients went on within 10 s. When one broker woke alone and was then paused for good, librdkafka clients waited for 75 s in one run of four. They probably knew only that one.
