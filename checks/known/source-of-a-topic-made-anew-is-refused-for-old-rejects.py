#!/usr/bin/env python3
"""A source of a topic that was deleted and made anew is refused for "lateness", though no source has ever judged its records.

Promise (docs/sql-windows.md, "Changing a source that has a watermark"): a source that comes back needs a confirmation only if it
judges "the topic's records again" and "`rejects` lists any of those as late".

Steps: a source has one late record. It is removed, its topic is deleted and made anew, and new records are sent, none of them late.
Adding the source again, with the `--drop 'former input of events'` that a new topic needs, is refused for lateness.
With --control the old topic had no late record, and the upgrade passes.

Cause: `check_verdicts` in crates/processing/sqljob/src/catch_up/verdicts.rs takes the offsets of a former source, and `lists_late` in
rejects.rs the rows of `rejects`, by the topic's name alone. Neither asks whether it is still the same topic.
"""
from lib_windows import *

OTHER = "CREATE SOURCE other (n INT) WITH (topic = 'other'); CREATE MATERIALIZED VIEW others AS SELECT count(*) FROM other;"
EVENTS = """CREATE SOURCE events (n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 'events', timestamps = 'seconds');
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events;"""
cluster = sql_cluster(OTHER + EVENTS, "--partitions", "1")
send(cluster, "events", 0, {"n": 1, "t": 10}, {"n": 1, "t": 11 if CONTROL else 1})
cluster.covered("events", 2)
must_change(cluster, OTHER, "total")
admin = admin_of(cluster)
admin.delete_topics(["events"])["events"].result(60)
until("the deletion", lambda: "events" not in admin.list_topics(timeout=30).topics)
create_topic(cluster, "events", 1)
send(cluster, "events", 0, *({"n": 1, "t": second} for second in range(50)))
refusal = change_job(cluster, OTHER + EVENTS, "former input of events")
assert refusal is None or "lateness" in refusal, refusal
verdict(refusal is not None, refusal or f"the view counts {answer(cluster, 'SELECT count FROM total')} of 50 records")
