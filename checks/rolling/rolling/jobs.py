"""The two jobs, each with its load and its judge."""

import json
import random
import time
from collections import Counter
from pathlib import Path
from typing import Protocol

from confluent_kafka import Producer

from .readers import Loop
from .site import PATIENCE_S, Cluster, Site, demand, wait_for

CHECKS = Path(__file__).resolve().parents[2]


class Job(Protocol):
    topic: str
    """Has most of the input."""
    condition: str
    """Holds in every epoch."""

    def options(self) -> list[str]: ...
    def start_load(self, cluster: Cluster) -> None: ...
    def is_loaded(self) -> bool: ...
    def upgrade(self, cluster: Cluster) -> None: ...
    def finish_load(self, cluster: Cluster) -> str: ...
    def verify(self, cluster: Cluster) -> str:
        """Compares the output with what the cluster's own log has."""


class Billing:
    topic, condition = "readings", "true"

    def __init__(self, site: Site, rate: int, seconds: int) -> None:
        self.site, self.seconds = site, seconds
        self.workload = f"{CHECKS}/workloads/run kelvane --meters {10 * rate} --seconds {seconds} --seed 1"

    def options(self) -> list[str]:
        return []

    def start_load(self, cluster: Cluster) -> None:
        places = ["--kafka", cluster.kafka, "--ledger", ",".join(cluster.ledgers), "--history", "history"]
        self.audit = self.site.start("audit", CHECKS / "audit/audit", "run", *places, "--workload", self.workload)
        first = ["kcat", "-Cqe", "-c", 1, "-b", cluster.kafka, "-t", self.topic]
        wait_for("the first reading", lambda: self.site.run(*first))
        self.began = time.monotonic()

    def is_loaded(self) -> bool:
        return self.audit.poll() is None and time.monotonic() < self.began + self.seconds

    def upgrade(self, cluster: Cluster) -> None:
        cluster.weir("upgrade", "--job", self.site.installed)

    def finish_load(self, cluster: Cluster) -> str:
        code, verdict = self.audit.wait(self.seconds + 3 * PATIENCE_S), self.site.read("audit")
        demand(code == 0, f"the audit has failed: {verdict}{self.site.read('audit.log')[-2000:]}")
        return verdict

    def verify(self, cluster: Cluster) -> str:
        return cluster.weir("verify", "--from-start").strip()


STATEMENTS = """
CREATE SOURCE arrivals (id BIGINT NOT NULL) WITH (topic = 'arrivals');
CREATE SOURCE events (id BIGINT NOT NULL, customer BIGINT NOT NULL, amount BIGINT NOT NULL)
    WITH (topic = 'events', dedup_by = 'id', dedup_for = '35 days');
CREATE SOURCE customers (customer BIGINT PRIMARY KEY, plan BIGINT NOT NULL) WITH (topic = 'customers');
CREATE MATERIALIZED VIEW arrived AS SELECT count(*) AS records FROM arrivals;
CREATE MATERIALIZED VIEW spent AS SELECT customer, sum(amount) AS amount FROM events GROUP BY customer;
CREATE MATERIALIZED VIEW plans AS SELECT plan, sum(amount) AS amount FROM spent JOIN customers USING (customer) GROUP BY plan;
CREATE MATERIALIZED VIEW profiles AS SELECT customer, plan FROM customers;
CREATE SINK spending FROM spent WITH (topic = 'spending');
"""
# Each of these views is compared with the ledger's answer to its query. During a restart, workers of both releases share them.
DERIVED = {
    "leaders": "SELECT customer, amount FROM spent ORDER BY amount DESC, customer LIMIT 10",
    "ranks": """SELECT plan, customer FROM (SELECT plan, customer, row_number() OVER (PARTITION BY plan
        ORDER BY amount DESC, customer) AS place FROM spent JOIN profiles USING (customer)) r WHERE place <= 3""",
    "unplanned": "SELECT customer FROM spent WHERE NOT EXISTS (SELECT 1 FROM profiles p WHERE p.customer = spent.customer)",
    "spread": """SELECT 'plan ' || plan AS name, count(DISTINCT amount % 50) AS kinds, min(amount) AS least,
        round(avg(amount), 2) AS mean FROM spent LEFT JOIN profiles USING (customer) GROUP BY 1""",
    "sizes": "SELECT (amount / 1000.0)::numeric(12, 1) AS size FROM spent UNION SELECT plan::numeric(12, 1) FROM profiles",
    "unkeyed": "SELECT amount % 7 AS rest FROM spent WHERE customer % 10 = 0",
}
STATEMENTS += "".join(f"CREATE MATERIALIZED VIEW {view} AS {query};\n" for view, query in DERIVED.items())
NEW_VIEW = "CREATE MATERIALIZED VIEW largest AS SELECT customer, max(amount) AS amount FROM events GROUP BY customer;"
COVERED = "(SELECT coalesce(sum(next_offset), 0) FROM epoch_offsets WHERE topic = 'arrivals' AND epoch = (SELECT max(epoch) FROM epochs))"


class Usage:
    """A job in SQL with repeated ids, a primary key, a join and a sink. Its upgrade adds a view."""

    topic, condition = "events", f"coalesce((SELECT records FROM arrived), 0) = {COVERED}"

    def __init__(self, site: Site, rate: int) -> None:
        self.file, self.rate = site.folder / "usage.sql", rate
        self.file.write_text(STATEMENTS)
        self.random = random.Random(1)
        self.sent: dict[str, list[str]] = {"events": [], "customers": [], "arrivals": []}
        self.errors: list[object] = []

    def options(self) -> list[str]:
        return ["--job", str(self.file)]

    def start_load(self, cluster: Cluster) -> None:
        settings = {"enable.idempotence": True, "message.timeout.ms": 43_200_000, "log_level": 0}
        reports = {"delivery.report.only.error": True, "on_delivery": lambda error, _: self.errors.append(error)}
        self.producer = Producer(
            {"bootstrap.servers": cluster.kafka, "queue.buffering.max.messages": 0} | settings | reports
        )
        self.loop = Loop(cluster, self.send_some)

    def send_some(self) -> None:
        time.sleep(0.1)
        for _ in range(self.rate // 10):
            # A few customers have most events, and one id in a hundred repeats the one before.
            number = len(self.sent["events"]) - (self.random.random() < 0.01)
            customer = int(20_000 * self.random.random() ** 3)
            self.send("events", number, {"id": number, "customer": customer, "amount": self.random.randrange(1, 1000)})
            if self.random.random() < 0.1:
                self.send("arrivals", number, {"id": number})
            if self.random.random() < 0.02:
                # One change of a customer in twenty is a reject.
                plan = self.random.randrange(20) or "none"
                self.send("customers", customer, {"customer": customer, "plan": plan})
        self.producer.poll(0)

    def send(self, topic: str, key: int, row: dict[str, object]) -> None:
        self.sent[topic].append(json.dumps(row))
        self.producer.produce(topic, self.sent[topic][-1], str(key))

    def is_loaded(self) -> bool:
        return self.loop.thread.is_alive()

    def upgrade(self, cluster: Cluster) -> None:
        self.file.write_text(STATEMENTS + NEW_VIEW)
        cluster.weir("upgrade", "--job", self.file)

    def finish_load(self, cluster: Cluster) -> str:
        self.loop.finish()
        demand(self.producer.flush(PATIENCE_S) == 0 and not self.errors, f"records have failed: {self.errors[:3]}")
        for topic, sent in self.sent.items():
            demand(Counter(cluster.records(topic, "%s")) == Counter(sent), f"{topic} does not have what was sent")
        return f"The log has each of {sum(map(len, self.sent.values()))} records once"

    def verify(self, cluster: Cluster) -> str:
        events, customers, _ = ([json.loads(it) for it in cluster.records(topic, "%s")] for topic in self.sent)
        firsts = {event["id"]: event for event in reversed(events)}
        plan_of = {row["customer"]: row["plan"] for row in customers if row["plan"] != "none"}
        views: dict[str, dict[int, int]] = {"spent": {}, "plans": {}, "largest": {}}
        for event in firsts.values():
            customer, amount = event["customer"], event["amount"]
            views["spent"][customer] = views["spent"].get(customer, 0) + amount
            views["largest"][customer] = max(views["largest"].get(customer, 0), amount)
            if (plan := plan_of.get(customer)) is not None:
                views["plans"][plan] = views["plans"].get(plan, 0) + amount
        if not cluster.sql("SELECT 1 FROM information_schema.tables WHERE table_name = 'largest'"):
            del views["largest"]

        for topic in self.sent:
            wait_until_covered(cluster, topic)
        every_view = ";".join(f"SELECT count(*) FROM {view}" for view in views)
        wait_for("the views to have caught up", lambda: cluster.try_sql(every_view).returncode == 0)
        for view, rows in views.items():
            found = cluster.sql(f"SELECT {'plan' if view == 'plans' else 'customer'}, amount FROM {view}")
            demand(sorted((int(key), int(amount)) for key, amount in found) == sorted(rows.items()), f"{view} is wrong")
        for view, query in DERIVED.items():
            rows_without_epoch = sorted(row[:-1] for row in cluster.sql(f"SELECT * FROM {view}"))
            demand(rows_without_epoch == sorted(cluster.sql(query)), f"{view} is wrong")
        rejects = sum(row["plan"] == "none" for row in customers)
        demand(cluster.sql("SELECT count(*) FROM rejects") == [[str(rejects)]], f"there are not {rejects} rejects")
        changes = cluster.records("spending", "%s")
        demand(len(changes) == len(set(changes)), "the sink has written a change twice")
        latest = {row["customer"]: int(row["amount"]) for row in map(json.loads, changes)}
        demand(latest == views["spent"], "the sink's topic does not end as its view does")
        return f"The sink, {rejects} rejects and {len(views) + len(DERIVED)} views are right for {len(events)} events"


def wait_until_covered(cluster: Cluster, topic: str) -> None:
    last_offsets = dict(line.split() for line in cluster.records(topic, "%p %o"))
    newest = f"epoch_offsets WHERE topic = '{topic}' AND epoch = (SELECT max(epoch) FROM epochs)"
    passed = " OR ".join(f"log_partition = {key} AND next_offset > {last}" for key, last in last_offsets.items())
    query = f"SELECT count(*) FROM {newest} AND ({passed})"
    wait_for(f"the job to cover {topic}", lambda: cluster.sql(query) == [[str(len(last_offsets))]])
