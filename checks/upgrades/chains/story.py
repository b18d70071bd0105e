"""One seed's chain of upgrades, with the input, the crashes and the losses between them."""

import re
from collections import Counter
from dataclasses import replace
from random import Random
from threading import Timer

from . import jobs
from .cluster import Cluster, Connection, wait_until
from .jobs import Job
from .oracle import CATCHING_UP, Release, answer, covered, judge_epochs, judge_rejects, right_answers
from .readers import Follower, read_sink
from .topics import PARTITIONS, Topic


class Story:
    def __init__(self, seed: int, cluster: Cluster, postgres: Connection, kafka: str | None) -> None:
        self.chance, self.cluster, self.postgres, self.kafka = Random(seed), cluster, postgres, kafka
        self.prefix = f"{cluster.folder.name}-" if kafka else ""
        # Apache Kafka does not know the order of two partitions.
        self.scatters_keys = not kafka and self.chance.random() < 0.5
        self.findings: list[str] = []
        self.seen: Counter[str] = Counter()

        self.write(jobs.FIRST, 0)
        options = f"--job job.sql --machines 1 --workers 2 --interval 300ms --partitions {PARTITIONS}".split()
        if kafka:
            self.topics = {name: Topic(kafka, self.prefix + name) for name in jobs.SOURCES}
            (cluster.folder / "kafka.toml").write_text(f"[kafka]\nbrokers = ['{kafka}']\n")
            cluster.start(*options, "--connections", "kafka.toml")
        else:
            cluster.start(*options)
            self.topics = {name: Topic(cluster.log, name) for name in jobs.SOURCES}
        self.releases = [Release(jobs.FIRST, {name: self.topics[name] for name in jobs.FIRST.sources}, {})]
        self.follower = Follower(cluster, self.seen)

    def write(self, job: Job, number: int) -> str:
        """A job on Apache Kafka can have no sink."""
        text = job.text(number, self.prefix, has_sink=not self.kafka)
        (self.cluster.folder / "job.sql").write_text(text)
        return text

    def run(self, steps: int) -> None:
        """A job that stalls has its epochs judged all the same."""
        try:
            self.settle()
            for _ in range(steps):
                self.step(Random(self.chance.random()))
            self.settle()
            with self.cluster.connect() as ledger:
                self.findings += judge_rejects(ledger, self.releases)
        except TimeoutError as error:
            self.findings.append(f"stall: {error}\n{self.cluster.weir('status').stdout}")
        with self.cluster.connect() as ledger:
            self.findings += judge_epochs(ledger, self.postgres, self.releases, self.seen)

    def step(self, chance: Random) -> None:
        job = self.releases[-1].job
        self.send(Random(chance.random()))
        if chance.random() < 0.6:
            self.settle()
            self.damage(chance)
        self.findings += self.follower.follow(job)

        if chance.random() < 0.3:
            job = chance.choice(self.releases[-4:-1] or self.releases).job
        else:
            for _ in range(chance.randint(1, 3)):
                job = jobs.change(job, chance)
        victim = chance.choice(["worker", "coordinator", "nobody", "nobody", "nobody"])
        crash = Timer(chance.random() * 1.5, self.cluster.kill, [victim])
        crash.start()
        self.upgrade(job, {"way back"} if chance.random() < 0.2 else set(), accepts_losses=chance.random() < 0.8)
        crash.join()
        if chance.random() < 0.1:
            print("the cluster is stopped and started")
            self.cluster.weir("down")
            self.cluster.start()
        self.findings += self.follower.follow(self.releases[-1].job)

    def send(self, chance: Random) -> None:
        for topic in self.topics.values():
            topic.send_some(chance, self.scatters_keys)

    def last_read(self, name: str) -> Topic | None:
        return next((it.topics[name] for it in reversed(self.releases) if name in it.topics), None)

    def damage(self, chance: Random) -> None:
        """A topic that the job has never read is left whole, since a new source takes that as it finds it."""
        for name, topic in self.topics.items():
            dice, is_read = chance.random(), name in self.releases[-1].topics
            if topic is not self.last_read(name):
                continue
            if dice < 0.06:
                print(f"records of {name} expire")
                topic.expire(chance.randrange(PARTITIONS))
            elif dice < (0.16 if is_read else 0.4) and self.kafka:
                print(f"{name} is compacted")
                topic.compact()
            elif dice > 0.5 and not is_read:
                print(f"{name} is made anew")
                topic.delete()
                self.topics[name] = Topic(topic.broker, topic.name)

    def upgrade(self, job: Job, drops: set[str], accepts_losses: bool) -> None:
        """Gives up what a refusal asks for, if that has really been lost."""
        number, last = len(self.releases), self.releases[-1]
        text = self.write(job, number)
        views = {f"job_{number - 1}", *last.job.views} - job.views.keys()
        done = self.cluster.weir("upgrade", "--job", "job.sql", *(f"--drop={name}" for name in drops | views))
        if done.returncode == 0:
            print(f"job {number} drops {sorted(drops)}:\n{text}")
            topics = {name: self.topics[name] for name in job.sources}
            backlogs = {name: topic.ends() for name, topic in topics.items() if name not in last.topics}
            self.releases.append(Release(job, topics, backlogs))
            self.seen["upgrades"] += 1
            return

        print(f"refused: {done.stderr}")
        self.seen["refusals"] += 1
        asked = re.search(rf"--drop '((\w+) \w+ of {self.prefix}(\w+))'", done.stderr)
        drop, kind, name = asked.groups() if asked and asked[1] not in drops else ("", "", "")
        if kind == "former" and self.last_read(name) is not self.topics[name]:
            self.upgrade(job, drops | {drop}, accepts_losses)
        elif kind in ("expired", "compacted") and self.topics[name].lost:
            if accepts_losses:
                source = replace(job.sources[name], version=number, lacks=self.topics[name].lost)
                self.upgrade(replace(job, sources=job.sources | {name: source}), drops | {drop}, accepts_losses)
                # A further upgrade that lacked the drop would stop the replay.
                self.settle()
        elif lacking := re.search(rf"needs all records of the topic '{self.prefix}(\w+)'", done.stderr):
            self.findings += [] if self.topics[lacking[1]].lost else [f"false refusal: {done.stderr}"]
        elif "still catching up" not in done.stderr:
            self.findings.append(f"false refusal: {done.stderr}")

    def settle(self) -> None:
        """Waits until the views and the sink have all records."""
        release = self.releases[-1]
        ends = {name: topic.ends() for name, topic in release.topics.items()}

        def has_all() -> bool:
            with self.cluster.connect() as ledger:
                ledger.execute(f"SELECT one FROM job_{len(self.releases) - 1}")
                (epoch,) = ledger.execute("SELECT max(epoch) FROM epochs").fetchone()
                answers = (answer(ledger, f"SELECT k FROM {name}") for name in release.job.views)
                return covered(ledger, release, epoch) == ends and CATCHING_UP not in answers

        wait_until("the views have all records", has_all)
        if self.kafka:
            return
        right = right_answers(self.postgres, release, ends)[release.job.sunk]
        with self.cluster.connect() as ledger:
            # A wrong view is reported with its epoch.
            if isinstance(right, Counter) and answer(ledger, f"SELECT k, a, b FROM {release.job.sunk}") == right:
                wait_until("the sink has the rows of its view", lambda: read_sink(self.cluster)[0] == right)
                self.seen["states of the sink"] += 1
        self.findings += [f"repeated record of the sink: {line}" for line in read_sink(self.cluster)[1]]
