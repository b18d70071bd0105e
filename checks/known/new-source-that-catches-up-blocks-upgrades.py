#!/usr/bin/env python3
"""Promises: N30, P150. Only an upgrade that needs expired records is refused. 0.2.0 accepts this one. Minor: waiting, or the drop, gets past it.
Steps: an upgrade adds a source on a topic of Apache Kafka whose oldest records have expired, as in any topic with a retention. That is
accepted. While it reads its backlog (slowed here by a quota), a second upgrade only removes another view. It is refused: "the view vb needs all
records of the topic 'b'", which is untrue. So is the very same file. The control has no expired records.
Cause (read): since U12's fix a new source stays in `Known::behind`, and after one checkpoint its topic is in `Known::topics`. So `Duties::new`
in sqljob/src/catch_up.rs takes it for one that `replays`, and `check` asks for offset 0."""
from lib_upgrades import *

A, B = (f"CREATE SOURCE {t} (n BIGINT) WITH (topic = '{t}'); CREATE MATERIALIZED VIEW v{t} AS SELECT count(*) AS c FROM {t};\n" for t in "ab")
SPARE = "CREATE MATERIALIZED VIEW spare AS SELECT sum(n) FROM a;\n"
kafka = Kafka()
kafka.create("a"), kafka.create("b")
put(kafka, "b", ({"value": json.dumps({"n": n, "pad": "x" * 1000})} for n in range(100_000)))
if not CONTROL:
    expire(kafka, "b", 0, 10)
c = start(A + SPARE, kafka)
assert commits(c, 60)
quota(kafka, 1_000_000)
assert not change(c, A + SPARE + B)
refusal = change(c, A + B, "spare")
assert int(c.sql("SELECT max(next_offset) FROM epoch_offsets WHERE topic = 'b'")) < 100_000, "the backlog was read too soon"
verdict(bool(refusal), refusal or "accepted")
