"""The cases in which something is let go of, or is kept for a while so that it can come back."""

import json
import random
import re
from collections.abc import Iterable

from . import broker
from .site import Site, wait_until
from .steps import digest, error_of, look, send_to, stop, write_job
from .successors import TOTALS, restore, send_events

WINDOWS = """
CREATE SOURCE clicks (page INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '5 seconds')
    WITH (topic = 'clicks', timestamps = 'seconds');
CREATE SOURCE sales (page INT, t TIMESTAMPTZ, number BIGINT METADATA FROM 'offset', WATERMARK FOR t AS t - INTERVAL '5 seconds')
    WITH (topic = 'sales', timestamps = 'seconds', idle_after = '1 day');
CREATE MATERIALIZED VIEW minutes AS
    SELECT page, window_start, count(*) AS n FROM TUMBLE(clicks, t, INTERVAL '1 minute') GROUP BY 1, 2;
CREATE MATERIALIZED VIEW closed AS SELECT * FROM minutes EMIT ON WINDOW CLOSE;
CREATE MATERIALIZED VIEW hops AS SELECT page, window_end, max(t) AS t
    FROM HOP(clicks, t, INTERVAL '1 minute', INTERVAL '3 minutes') GROUP BY 1, 2;
CREATE MATERIALIZED VIEW unsold AS SELECT c.page, c.t FROM clicks c
    LEFT JOIN sales s ON s.page = c.page AND s.t BETWEEN c.t AND c.t + INTERVAL '20 seconds'
    WHERE s.number IS NULL EMIT ON WINDOW CLOSE;
CREATE MATERIALIZED VIEW young AS SELECT page, count(*) AS n FROM sales WHERE t > now() - INTERVAL '70000 days' GROUP BY 1;
CREATE SINK news FROM closed WITH (topic = 'news');
"""
LATER_READER = "CREATE MATERIALIZED VIEW busiest AS SELECT window_start, max(n) AS n FROM minutes GROUP BY 1;"
WINDOW_TOPICS = ["clicks", "sales"]
WINDOW_TABLES = [
    "page, window_start, n FROM minutes",
    "page, window_start, n FROM closed",
    "page, window_end, t FROM hops",
    "page, t FROM unsold",
    "page, n FROM young",
    "source, watermark FROM watermarks WHERE source <> 'now()'",
    "topic, log_partition, log_offset FROM rejects",
]
YEARS = """
CREATE SOURCE uses (customer INT, t TIMESTAMPTZ, units INT) WITH (topic = 'uses');
CREATE MATERIALIZED VIEW totals AS SELECT customer, sum(units) AS units FROM uses GROUP BY 1;
CREATE MATERIALIZED VIEW years AS SELECT customer, t, sum(units) AS units FROM uses GROUP BY 1, 2;
"""
YEARS_OF_PARTIAL = "SET weir.epoch = 'partial'; SELECT * FROM years"
FORMER_RECORDS = 20


def browse(site: Site, seconds: range) -> None:
    """Some records are late. The first ones always are, unless the job has forgotten its partitions' times."""
    chance = random.Random(seconds.start)
    for topic in WINDOW_TOPICS:
        for partition in range(2):
            times = [seconds.start - 30, *(it - chance.randrange(10) for it in seconds[partition::2])]
            values = ({"page": chance.randrange(20), "t": 1_600_000_000 + it} for it in times)
            send_to(site, topic, partition, (f"\t{json.dumps(value)}" for value in values))


def prepare_watermarks(site: Site) -> None:
    """Some windows and joined rows have been freed, and others are open. The log no longer has their first records."""
    site.found(f"--machines 1 --workers 2 --interval 500ms {write_job(site, WINDOWS)}")
    browse(site, range(400))
    site.settle(WINDOW_TOPICS)
    for topic in WINDOW_TOPICS:
        broker.delete_records(site, topic, 0, 10)
    stop(site)


def resume_watermarks(site: Site) -> None:
    site.weir("up")
    look(site, "opened", WINDOW_TOPICS, WINDOW_TABLES)
    browse(site, range(400, 700))
    look(site, "later", WINDOW_TOPICS, WINDOW_TABLES)
    site.note("the sink", digest(site, "$KCAT -C -e -Z -t news -f '%k %s\\n'"))
    site.weir(f"upgrade {write_job(site, WINDOWS + LATER_READER)}")
    site.settle(WINDOW_TOPICS)
    site.note("a reader of freed windows", site.sql("SELECT window_start, n FROM busiest"))


def use(site: Site, years: Iterable[int]) -> None:
    values = ({"customer": it, "t": f"{year}-01-01T00:00:00Z", "units": it} for year in years for it in range(10))
    send_to(site, "uses", 0, (f"\t{json.dumps(value)}" for value in values))
    site.settle(["uses"])


def prepare_floors(site: Site) -> None:
    """The floor will not reach the rows that are left. One name is from before it, and one keeps only the other table."""
    site.found(f"--machines 1 --workers 2 --interval 500ms {write_job(site, YEARS)}")
    use(site, [2001, 2002, 2901, 2902])
    site.weir("epoch keep whole")
    site.weir("table retain years --by t --for 400days --delete")
    use(site, [2003, 2903])
    site.weir("epoch keep partial --tables totals")
    use(site, [2902])
    site.weir("set kept_changes 1s --delete")
    wait_until("the other table to go", lambda: error_of(site, YEARS_OF_PARTIAL))
    stop(site)


def resume_floors(site: Site) -> None:
    tables = ["customer, units FROM totals", "customer, t, units FROM years"]
    site.weir("up")
    look(site, "opened", ["uses"], [*tables, "table_name, column_name FROM weir.table_floors"])
    use(site, [2002, 2004, 2901, 2904])
    look(site, "later", ["uses"], tables)
    site.note("a bound below the floor", error_of(site, "SELECT * FROM years WHERE t > '2000-01-01'"))
    for name, table in (("whole", "years"), ("partial", "totals")):
        site.note(f"{table} of {name}", site.sql(f"SET weir.epoch = '{name}'; SELECT * FROM {table}"))
    site.note("years of partial", error_of(site, YEARS_OF_PARTIAL))


def list_moments(site: Site) -> list[str]:
    return sorted(set(re.findall(r"\d{4}-\d\d-\d\dT[\d:.]+Z", site.run("weir restore --from backup --list"))))


def prepare_moments(site: Site) -> None:
    """The backup has three moments, of which only the first has all records. The cluster is a drill from the second."""
    site.found(f"--machines 1 --workers 2 --interval 500ms {write_job(site, TOTALS)}")
    for turn in range(3):
        send_events(site, range(100 * turn, 100 * turn + 100))
        if turn:
            broker.delete_records(site, "events", 0, 50 * turn)
        site.weir("backup --to backup --keep 1s:1h")
    restore(site, f"--from backup --at {list_moments(site)[1]} --drill")
    send_events(site, range(300, 400))
    stop(site)


def resume_moments(site: Site) -> None:
    def go_on(what: str) -> None:
        send_events(site, range(400, 500))
        site.note(f"{what}: the totals", site.sql("SELECT customer, units FROM totals"))
        site.note(f"{what}: the topic", digest(site, "$KCAT -C -e -t events -f '%p %s\\n'"))

    site.weir("up")
    go_on("the drill")
    site.note("the drill's gaps", site.sql("SELECT * FROM log_gaps"))
    site.run("weir restore --from backup --check")
    moments = list_moments(site)
    assert len(moments) == 3, moments
    for moment in moments:
        restore(site, f"--from backup --at {moment} --drill")
        go_on(moment)


def prepare_deleted(site: Site) -> None:
    """Two deleted topics are kept, with settings and a group's offsets. The name of one is in use again."""
    site.found("--machines 1 --workers 0")
    for topic in ("notes", "drafts"):
        broker.create_topic(site, topic, {"retention.ms": "-1", "segment.ms": "60000", "max.message.bytes": "2000"})
        send_to(site, topic, 0, (f"{it}\tfirst" for it in range(FORMER_RECORDS)))
        site.run(f"$KCAT -G {topic}-readers -X auto.offset.reset=earliest -e {topic}")
        send_to(site, topic, 0, ["last\tunread"])
        (site.folder / f"id-of-{topic}").write_text(broker.topic_id(site, topic))
        broker.delete_topic(site, topic)
    broker.create_topic(site, "notes", {})
    send_to(site, "notes", 0, ["a\tsecond"])
    site.weir("down")


def resume_deleted(site: Site) -> None:
    site.weir("up")
    site.note("the successor", digest(site, "$KCAT -C -e -t notes -f '%p %o %T %k %s\\n'"))
    site.note("its id", broker.topic_id(site, "notes"))
    (number,) = re.findall(r"notes \(number (\d+)\)", site.weir("topic deleted"))
    site.weir("topic undelete drafts")
    site.note("the group", site.run("$KCAT -G drafts-readers -X auto.offset.reset=earliest -e drafts"))
    broker.delete_topic(site, "notes")
    site.weir(f"topic undelete notes --number {number}")
    for topic in ("notes", "drafts"):
        assert broker.topic_id(site, topic) == (site.folder / f"id-of-{topic}").read_text()
        refusal = site.run(f"! head -c 3000 /dev/zero | $KCAT -v -P -t {topic} 2>&1")
        assert "too large" in refusal, refusal
        send_to(site, topic, 0, ["b\tthird"])
        site.note(topic, site.run(f"$KCAT -C -e -t {topic} -f '%p %o %k %s\\n'"))
