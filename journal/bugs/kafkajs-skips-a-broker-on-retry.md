# kafkajs reports success for records that it never sent

**How it showed.** Through restarts of brokers, kafkajs 2.2.4 [lost 465 of 113,648 records](attempts-on-sequences.md). No broker had acknowledged any of them.

**Cause.** By its source, one `send` makes a request to each leader. If one fails, it looks the leaders up again, and asks only the brokers that have not answered yet.
So if a failed partition has moved to a broker that has answered, its records are never sent, and `send` succeeds.

**Why no broker seemed able to mend it.** [That was wrong](L9-kafkajs-gets-one-leader.md). The broker that answers cannot know of the other request, and any broker may have to take a partition over.
To refuse the client by its name would catch only programs that set no `clientId`, and would stop those that write to one partition, which this loss spares.

**Test.** `kafkajs_stores_each_record_once_though_a_broker_fails`, in `cli/tests/operate/kafkajs.rs`, runs the real client against two leaders.
