#!/usr/bin/env python3
"""A running idempotent producer goes over to a second user with the same rights. That is the only way to change a password without
refusing its logins for a while, since a user has just one. The log then takes it for a new producer: a retry of its first batch is stored
and counted twice, and any later batch ends it with a fatal OUT_OF_ORDER_SEQUENCE_NUMBER.

Promise: "Retries add nothing ... provided that they keep their partition and their sequence numbers", and "the log never
forgets a producer, unless a restore has lost the producer's id" (docs/log.md, docs/guarantees.md 2). In Apache Kafka a producer's id is
not tied to its user.

Steps: a secured cluster counts the records of `ops`. Two producers with the manual's settings log in as `old`. One has stored a record,
and the other none. Each gets the login of `new` by librdkafka's `set_sasl_credentials`. The brokers' answers are lost for 8 s, in which
each sends one record. With --control they keep their login. (Without any fault, `weir user remove old` ends the first producer too.)

Cause: a stream of sequence numbers is `StreamId { user, producer }` (`accept` in crates/services/log/src/api/produce.rs), and any user
may begin one under an id that was given to another. So sequence 0 is new again, and a higher one lies behind a gap. Refusing the id would
end the double count. To let the producer go on, its id must prove itself without the user.
"""
from lib_history import *
from confluent_kafka import Producer

folder = isolate()
with open(f"{folder}/job.sql", "w") as file:
    file.write("CREATE SOURCE ops (who TEXT) WITH (topic = 'ops');\nCREATE MATERIALIZED VIEW counts AS SELECT who, count(*) AS n FROM ops GROUP BY who;\n")
c = Cluster(folder, "123", "--workers", 1, "--interval", "1s", "--partitions", 1, "--job", f"{folder}/job.sql", secure=True)
passwords = {user: c.must("user", "add", user, "--rights", "produce").split()[0] for user in ("old", "new")}
for m in c.machines:
    with contextlib.suppress(shutil.SameFileError):
        shutil.copy(f"{folder}/credentials/users.toml", f"{folder}/credentials/{m}/users.toml")
assert wait_for(lambda: c.epoch() > 2, 60), c.weir("status")[1]
settings = {**c.login("producer", "meters"), "sasl.username": "old", "sasl.password": passwords["old"], "enable.idempotence": True, "log_level": 0,
            "enable.gapless.guarantee": True, "request.timeout.ms": 3000, "socket.timeout.ms": 4000, "message.timeout.ms": 43_200_000,
            "enable.sparse.connections": False, "linger.ms": 500}
told = {}
producers = {who: Producer(settings) for who in ("running", "fresh")}
put = lambda producer, who: producer.produce("ops", json.dumps({"who": who}), "key", on_delivery=lambda error, _: told.update({who: error.name() if error else "acknowledged"}))
put(producers["running"], "earlier"), producers["running"].flush(30)
[(producer.list_topics("ops", 20), producer.poll(2)) for producer in producers.values()]
assert told == {"earlier": "acknowledged"}, told
if "--control" not in sys.argv:
    [producer.set_sasl_credentials("new", passwords["new"]) for producer in producers.values()]
put(producers["fresh"], "fresh")
mend = c.cut([(m, CLIENTS) for m in c.machines], "tcp sport 9092")
put(producers["running"], "running")
time.sleep(8), mend()
for producer in producers.values():
    with contextlib.suppress(Exception):
        producer.flush(30)
time.sleep(5)
counts = dict(c.sql("SELECT who, n FROM counts"))
print(f"each record was sent once. The producers were told {told}. The view has {counts}")
is_bug = list(told.values()) != ["acknowledged"] * 3 or max(counts.values()) > 1
print("BUG: a producer has failed for good, or a record counts twice" if is_bug else "gone: both producers went on, and each record counts once")
leave(int(is_bug))
