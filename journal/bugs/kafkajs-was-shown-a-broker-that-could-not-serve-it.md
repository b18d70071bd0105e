# kafkajs was shown a broker that could not serve it, or one of another zone

**Found by** independent tests with the real client, at `2c403a07`.

**How it showed.** With one link between two brokers cut, kafkajs retried for ever at the broker that had given up relaying. And with `allowAutoTopicCreation: false` it went to the first broker, whichever zone it named.

**Cause.** [Its one leader](L9-kafkajs-gets-one-leader.md) was the first broker that serves, whether or not that could relay. And that option was taken for the sign of an admin client, which gets the first broker's own id so that it lists no group twice.

**Fix.** The one leader is the first broker that can relay. A client in a zone always gets the id 0. If it has that option and names no topic, the list of brokers leaves the id 0 out, so an admin client still asks each broker once.

Swapping two brokers' ids would have spared the extra one. But `FindCoordinator` would have to swap them too, and does not carry the option.

Also, any client id that began with `sarama` was shown the true leaders, with which kafkajs loses records. Now only sarama's default id is.

**Cost.** An admin client in a zone that has named a topic may list some groups twice.

**What is left.** A client with that option and no zone stays with the first broker while that cannot relay. Its id must not change while a call is under way.

**No broker can end the wait for a silent one.** After a timeout, kafkajs 2.2 neither closes the connection nor asks who leads (`sendMessages.js`). It asks when its metadata is five minutes old, and it reads nothing from any other broker until then. The protocol has no way for a broker to speak unasked. Only something on the path to the silent machine, such as a proxy, can reset that connection.

**Tests.** `the_one_leader_is_a_broker_that_can_relay`, `the_one_leader_is_in_the_clients_zone_though_that_may_create_no_topic` and the one on sarama in `log/tests/simulated/one_leader.rs`.
