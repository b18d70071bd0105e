"""A chain of upgrades of one source whose partitions go idle, wake and are added. What has counted must go on counting."""

import json
import re
import time
from collections import Counter
from dataclasses import replace
from random import Random

from checker.kafka import CREATE_PARTITIONS, array, pack, text

from .closing_jobs import IDLE_S, Closing, change
from .closing_oracle import Place, Taken, judge
from .cluster import Cluster, wait_until
from .oracle import CATCHING_UP, answer
from .topics import PARTITIONS, consume, kcat, start

MOST_PARTITIONS = 4


class ClosingStory:
    def __init__(self, seed: int, cluster: Cluster, kafka: str | None) -> None:
        self.chance, self.cluster = Random(seed), cluster
        self.findings: list[str] = []
        self.seen: Counter[str] = Counter()
        self.releases = [Taken(Closing(prefix=f"{cluster.folder.name}-" if kafka else ""), is_waived=False)]
        # The time of each record, and how many each partition has.
        self.times: dict[Place, int] = {}
        self.ends = [0] * PARTITIONS
        self.clock = 1000
        (cluster.folder / "job.sql").write_text(self.job.text(0))
        self.topic, *_ = start(cluster, kafka, self.job.prefix, ("events", "other", "alerts")).values()
        # A view that divides by this fails.
        self.send("other", 0, [{"n": 0}])

    @property
    def job(self) -> Closing:
        return self.releases[-1].job

    def run(self, steps: int) -> None:
        try:
            for _ in range(steps):
                self.step(Random(self.chance.random()))
            if not self.job.prefix:
                self.offer_the_input_to_a_sink()
            self.settle()
        except TimeoutError as error:
            self.findings.append(f"stall: {error}\n{self.cluster.weir('status').stdout}")
        with self.cluster.connect() as ledger:
            self.findings += judge(ledger, self.releases, self.times, self.seen)
        if not self.job.prefix:
            self.judge_sinks()

    def step(self, chance: Random) -> None:
        self.send_some(chance)
        self.settle()
        if chance.random() < 0.3 and len(self.ends) < MOST_PARTITIONS:
            self.add_a_partition()
        if chance.random() < 0.2:
            self.cluster.kill(chance.choice(["worker", "coordinator"]))
        job = change(self.job, chance)
        if job.is_present and not self.job.is_present and chance.random() < 0.5:
            job = next(it.job for it in reversed(self.releases) if it.job.is_present)
        if job.has_windows and not self.job.has_windows:
            job = replace(job, sink=len(self.releases))
        self.upgrade(job, chance, is_doomed=chance.random() < 0.3, waivers=[])

    def send(self, topic: str, partition: int, values: list[dict[str, int]], is_idempotent: bool = True) -> bool:
        options = ["-P", f"-p{partition}", "-X", f"enable.idempotence={str(is_idempotent).lower()}"]
        try:
            kcat(
                self.topic.broker,
                self.job.prefix + topic,
                *options,
                lines="".join(json.dumps(it) + "\n" for it in values),
            )
        except OSError as error:
            self.findings.append(f"refused producer: {error}")
            return False
        return True

    def send_some(self, chance: Random) -> None:
        """The first partition runs ahead. The others may stay quiet, and come back with old times."""
        for partition in range(len(self.ends)):
            if partition == 0 or chance.random() < 0.3:
                first = self.clock - (25 if partition and chance.random() < 0.5 else 0)
                times = [first + 3 * at - chance.choice([0, 0, 0, 1, 12]) for at in range(6)]
                if self.send("events", partition, [{"t": it} for it in times], not self.job.takes_any_producer):
                    self.times |= {(partition, self.ends[partition] + at): it for at, it in enumerate(times)}
                    self.ends[partition] += len(times)
        self.clock += 18
        time.sleep(chance.choice([0, IDLE_S + 1, IDLE_S + 1]))

    def add_a_partition(self) -> None:
        """Weir's log refuses that while the job reads the topic."""
        request = array([text(self.topic.name) + pack("ii", len(self.ends) + 1, -1)]) + pack("ib", 30_000, 0)
        if self.topic.manage(CREATE_PARTITIONS, 0, request) == 0:
            print("the topic gains a partition")
            self.ends.append(0)
            self.seen["added partitions"] += 1
            self.settle()

    def weir_upgrade(self, statements: str, drops: list[str]) -> str | None:
        """Gives what it says, unless it succeeds."""
        (self.cluster.folder / "job.sql").write_text(statements)
        views = [f"job_{len(self.releases) - 1}", "counted", "closed"]
        done = self.cluster.weir("upgrade", "--job", "job.sql", *(f"--drop={it}" for it in views + drops))
        return done.stderr if done.returncode else None

    def upgrade(self, job: Closing, chance: Random, is_doomed: bool, waivers: list[str]) -> None:
        """One that `is_doomed` stays staged while more records come, and is then cancelled."""
        statements = job.text(len(self.releases), is_doomed)
        refusal = self.weir_upgrade(statements, waivers)
        if refusal is None:
            print(f"job {len(self.releases)} drops {waivers}:\n{statements}")
            self.releases.append(Taken(job, bool(waivers)))
            self.seen["upgrades"] += 1
            return
        print(f"refused: {refusal}")
        if "The old views still serve" in refusal:
            print(f"staged, and then cancelled:\n{statements}")
            self.send_some(chance)
            self.send_some(chance)
            self.cancel()
        asked = re.search(r"--drop '(lateness of \w+)'", refusal)
        if asked and not waivers and self.may_change_verdicts(job):
            self.seen["refusals for lateness"] += 1
            if chance.random() < 0.6:
                self.upgrade(job, chance, is_doomed, [asked[1]])
        elif not (is_doomed and "division by zero" in refusal):
            self.findings.append(f"false refusal: {refusal}")

    def cancel(self) -> None:
        wait_until("the upgrade is cancelled", lambda: self.cluster.weir("upgrade", "--cancel").returncode == 0)
        self.seen["cancellations"] += 1

    def may_change_verdicts(self, job: Closing) -> bool:
        with self.cluster.connect() as ledger:
            reasons = [reason for (reason,) in ledger.execute("SELECT reason FROM rejects")]
        if not self.job.is_present:
            return bool(reasons)
        is_changed = (job.has_spare, bool(job.idle_after)) != (self.job.has_spare, bool(self.job.idle_after))
        return job.delay != self.job.delay or is_changed and any("without its partition" in it for it in reasons)

    def offer_the_input_to_a_sink(self) -> None:
        """The job's source of `alerts` has had no record yet, so nothing else keeps a sink from that topic."""
        statements = self.job.text(len(self.releases), is_doomed=True, sinks_alerts=True)
        if "The old views still serve" in (self.weir_upgrade(statements, []) or ""):
            self.cancel()
        self.send("alerts", 0, [{"n": 1}])

    def settle(self) -> None:
        def has_all() -> bool:
            with self.cluster.connect() as ledger:
                ledger.execute(f"SELECT one FROM job_{len(self.releases) - 1}")
                newest = "epoch = (SELECT max(epoch) FROM epochs)"
                offsets = f"SELECT next_offset FROM epoch_offsets WHERE topic = '{self.topic.name}' AND {newest}"
                ends = [end for (end,) in ledger.execute(f"{offsets} ORDER BY log_partition")]
                has_answer = answer(ledger, "SELECT count(*) FROM counted") != CATCHING_UP
                return not self.job.is_present or ends == self.ends and has_answer

        wait_until("the views have all records", has_all)

    def judge_sinks(self) -> None:
        """A sink of closed windows says each once, unless an upgrade has waived that."""
        for sink in {it.job.sink for it in self.releases if it.job.has_windows}:
            own = [it for it in self.releases if it.job.has_windows and it.job.sink == sink]
            said = Counter(consume(self.cluster.log, f"closed-{sink}", "%k"))
            self.seen["records of sinks"] += said.total()
            if not any(it.is_waived for it in own[1:]):
                self.findings += [f"corrected sink: it has said {key} again" for key in said if said[key] > 1]
