# V82: sarama was taken for kafkajs

**Found by** a reading of [L9's fix](L9-kafkajs-gets-one-leader.md).

**How it showed.** In the simulator, a client with sarama's id and an old version of Kafka was shown one leader. By the same rule, one refused batch would fail all of its request.

**Cause.** Two types knew of clients: `Quirks` by the versions of their requests, and `Habits` by their names. The first did not ask the second, and nobody read the id in a `Produce`.

**Fix.** They are one (`log/src/habits/`), which also reads the id in a connection's first `Produce`. That costs nothing afterwards.

**Left.** With an id of its own, such a sarama still looks like kafkajs. What it gets is valid in Kafka's protocol, and a batch that is refused with its request is reported as failed.

**Test.** `sarama_is_shown_the_true_leaders_and_its_batches_fail_one_by_one` in `log/tests/simulated/one_leader.rs`, seen to fail.
