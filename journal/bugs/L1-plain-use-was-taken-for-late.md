# After L1's fix, plain requests were refused as late

**Found by** an independent test of [L1's fix](L1-late-deletion.md), and by a case of checks/clients that failed one time in eight.

| how it showed | cause | fix |
| --- | --- | --- |
| A client that was made after another's change had been confirmed lost its connection | A connection was dated by what its broker knew, which lags | The broker asks the voters before it answers the first `ApiVersions`, or a login. Only requests that come after that answer get the later date |
| Java's client was told that topics exist which its own call had made | The connection was closed at the first late topic, with the earlier ones done | All changes are checked first, by one query. If another client comes between even so, that topic gets an error, and the others their answers. `DeleteGroups` had the same mistake |
| One librdkafka client made a topic again, and could then neither trim it nor set offsets in it | Its deletion went by one connection, and overtook its others | The broker closes those beforehand: see below |

**The last cannot be let through.** The broker gets the very bytes that it would if the client had given up on that request and gone on.

| option | judgement |
| --- | --- |
| count connections with one client id as one | L1's own script uses two clients with the default id |
| answer with a retriable error | librdkafka repeats no admin request |
| close the connections that have trimmed the topic, when their broker hears of it | the first fix. It missed all others, and raced with the client's next request: that was the one time in eight |
| close every tool's connection at each deletion | it would fail other clients' requests that are under way |
| **close only idle ones, and answer the creation after that** | chosen (`log/src/habits/outdating.rs`) |

A client that waits for the answer uses none of its connections meanwhile, so all of them are closed. One that is busy is somebody else's, and stays. This rests on time, but only a refusal depends on it.
A connection that has carried records or a member's requests is never closed. Nor is sarama's, which would not notice. Those of other clients than librdkafka and aiokafka are closed only if they have deleted records.
Nor is any at the controller: [a client must keep one](L16-reset-after-a-lone-consumer.md).

**Cost.** For librdkafka, aiokafka, kafka-python and sarama, making a topic *again* takes 0.7 s longer. A new connection waits for one question to the voters, for at most a second, and shares it with others.
An idle client that sends just as its connection is closed loses that request.

**Left.** librdkafka's call still fails once if it comes by a connection that was busy throughout, or by its connection to the controller after *another* client's change, as docs/log.md lists. `a_tool_changes_a_setting_although_another_has_since_it_connected` is expected to fail.

**Tests.** `log/tests/simulated/punctual.rs`. In checks/clients: `confluent-python-empties-a-topic-that-it-made-again`.

## A second attempt at what L1 left

**A late setting from sarama, kafka-python or aiokafka.** These send each change to any broker, on connections that they opened long before. Take two histories, with connections A and B. In one, the client sends `x=1` on A, gives up, and sets `x=2` on B, and then the first arrives.
In the other, it sets `x=2` on B, and then `x=1` on A. Their correlation ids count for each connection, so the brokers get the same bytes at the same times, and the second must succeed.
Closing A beforehand fails sarama's next request. Steering all settings to one broker takes a `Metadata` that names only one, which their producers share.

One thing differs afterwards: a client that has given up usually closes the connection, and that news travels right behind the request. So a setting that passes only by its client id now waits for a second, and is dropped if the connection ends.
`a_client_that_scatters_its_settings_may_undo_its_own_unless_it_has_hung_up` shows it. It makes such a change a second slower. It is no guarantee, since the end can be delayed too, so the caveat stays, with the expected failure `a_late_setting_of_a_client_that_scatters_them_…`.

**A request that is never repeated.** Here the client does nothing after giving up, so nothing that reaches any broker tells of it. The history is that of a client which sent the request later, on the same connection, and waits.
A request has a timeout but no time of sending, and Kafka's protocol gives a broker no way to ask a client. Refusing whatever another client's creation or records have overtaken would refuse `tools_that_undo_nothing_of_each_other_work_on_connections_of_any_age`,
and any deletion of a topic that is being written. So no fix exists that keeps plain use. The expected failure in `late.rs` stays.
