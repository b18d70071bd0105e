#!/usr/bin/env python3
"""After a cancelled upgrade, the next one empties `watermarks_changes`, though no source was ever removed, renamed or changed.

Promises (docs/sql-windows.md): "The table `watermarks_changes` has the values of earlier epochs", which checking an epoch needs,
and it starts again only "when an upgrade removes or renames such a source". Of a cancel, readers "notice nothing" (sql-jobs.md).

Steps: on a new cluster, the first upgrade has a view that fails, and is cancelled. The second changes only that view. The earlier
rows of `watermarks_changes` are gone, and it has gained a column. With --control the failing upgrade is left out, and they stay.

Cause: `renewing_watermarks` in crates/processing/sqljob/src/job.rs notes nothing in a cluster's first job, and later knows it
only by `release <= FIRST_RELEASE + 1`. A staged upgrade that does not switch uses that number up.
"""
from lib_windows import *


def statements(value):
    return f"""CREATE SOURCE events (n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 'events', timestamps = 'seconds');
        CREATE MATERIALIZED VIEW closed AS
            SELECT window_start, {value} AS total FROM TUMBLE(events, t, INTERVAL '10 seconds') GROUP BY 1 EMIT ON WINDOW CLOSE;"""


cluster = sql_cluster(statements("sum(n)"), "--partitions", "1")
history = lambda: answer(cluster, "SELECT count(DISTINCT watermark) FROM watermarks_changes")
for count, second in enumerate([5, 15, 25]):
    send(cluster, "events", 0, {"n": 0, "t": second})
    until("the watermark", lambda: history() == str(count + 1))
if not CONTROL:
    assert "division by zero" in change_job(cluster, statements("1 / sum(n)"))
    cluster.weir("upgrade", "--cancel")
must_change(cluster, statements("sum(n) + 1"))
some_epochs(cluster)
verdict(history() != "3", f"`watermarks_changes` had 3 watermarks, and has {history()} after an upgrade that changed only a view")
