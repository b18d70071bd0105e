"""One seed's chain of upgrades, with the input, the crashes and the losses between them."""

import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random
from subprocess import CompletedProcess
from threading import Event, Timer

from . import jobs
from .cluster import Cluster, Connection, wait_until
from .jobs import Job, Meaning, Source, topic_of
from .oracle import CATCHING_UP, Release, answer, covered, judge_epochs, judge_rejects
from .readers import Follower, read_sink
from .refusals import (
    changes_the_rule,
    counts_others,
    follow_advice,
    has_late_records,
    has_lost,
    judged_again,
    needs_the_log,
    rereads_ids,
)
from .topics import PARTITIONS, Topic, start


class Story:
    def __init__(self, seed: int, cluster: Cluster, postgres: Connection, kafka: str | None, first: Job) -> None:
        self.chance, self.cluster, self.postgres, self.kafka = Random(seed), cluster, postgres, kafka
        self.prefix = f"{cluster.folder.name}-" if kafka else ""
        # Apache Kafka does not know the order of two partitions.
        self.scatters_keys = not kafka and self.chance.random() < 0.5
        # It decides on cancellations, so that a seed's other steps are the same with every release.
        self.staging = Random(f"staging {seed}")
        self.findings: list[str] = []
        self.seen: Counter[str] = Counter()
        self.is_strict = cluster.has_starts()
        # What an earlier release has been told to let lack records: sources, and views by their meaning.
        self.partial: set[object] = set()
        # The views that it has left to this one with other rows than they should have.
        self.spoilt: set[tuple[str, Meaning]] = set()
        self.has_inherited = self.awaits_successor = False
        # The staged upgrades that were cancelled.
        self.cancelled: list[Release] = []
        # How far the job is known to have read.
        self.read: dict[Topic, tuple[int, ...]] = {}

        self.write(first, 0)
        self.topics = start(cluster, kafka, self.prefix, jobs.TOPICS)
        self.releases = [Release(first, {name: self.topics[name] for name in first.sources}, {})]
        self.follower = Follower(cluster, self.seen)

    def write(self, job: Job, number: int) -> str:
        """A job on Apache Kafka can have no sink."""
        text = job.text(number, self.prefix, has_sink=not self.kafka)
        (self.cluster.folder / "job.sql").write_text(text)
        return text

    def run(self, steps: int, successor: Path | None) -> None:
        """A job that stalls has its epochs judged all the same."""
        self.awaits_successor = bool(successor)
        try:
            self.settle()
            for number in range(steps * (2 if successor else 1)):
                if successor and number == steps:
                    self.hand_over(successor)
                self.step(Random(self.chance.random()))
            self.settle()
            with self.cluster.connect() as ledger:
                self.findings += judge_rejects(ledger, self.releases, self.cancelled) if not self.partial else []
        except TimeoutError as error:
            self.findings.append(f"stall: {error}\n{self.cluster.weir('status').stdout}")
        with self.cluster.connect() as ledger:
            self.findings += judge_epochs(ledger, self.postgres, self.releases, self.seen)

    def hand_over(self, program: Path) -> None:
        """What the earlier release has done is not judged, but no wrong row may spread from there."""
        self.settle()
        for release in self.releases:
            release.excused = frozenset(release.job.views)
        self.spoilt = {(name, it.job.meaning(name)) for it in self.releases for name in it.job.views if self.partial}
        self.cluster.weir("down")
        self.cluster.program, self.is_strict, self.has_inherited, self.findings = program, True, True, []
        self.cluster.start()
        wait_until("the version is raised", lambda: self.cluster.weir("raise-version").returncode == 0)
        print("the next release takes over")

    def step(self, chance: Random) -> None:
        job = self.releases[-1].job
        self.send(Random(chance.random()))
        if chance.random() < 0.6:
            self.settle()
            self.damage(chance)
        self.findings += self.follower.follow(job, len(self.releases) - 1)

        if chance.random() < 0.3:
            job = chance.choice(self.releases[-4:-1] or self.releases).job
        else:
            for _ in range(chance.randint(1, 3)):
                job = jobs.change(job, chance, self.some_start if self.is_strict else None)
        victim = chance.choice(["worker", "coordinator", "nobody", "nobody", "nobody"])
        crash = Timer(chance.random() * 1.5, self.cluster.kill, [victim])
        crash.start()
        self.upgrade(job, {"way back"} if chance.random() < 0.2 else set(), accepts_losses=chance.random() < 0.8)
        crash.join()
        if chance.random() < 0.1:
            print("the cluster is stopped and started")
            self.cluster.weir("down")
            self.cluster.start()
        self.findings += self.follower.follow(self.releases[-1].job, len(self.releases) - 1)

    def send(self, chance: Random) -> None:
        for topic in self.topics.values():
            topic.send_some(chance, self.scatters_keys)
            topic.pause()

    def some_start(self, topic: str, chance: Random) -> tuple[int, ...] | str | None:
        return self.topics[topic].some_start(chance)

    def last_read(self, name: str) -> Topic | None:
        read = (it for release in reversed(self.releases) for it in release.topics.values())
        return next((it for it in read if it.name == self.topics[name].name), None)

    def damage(self, chance: Random) -> None:
        """A topic that the job has never read is left whole, since a new source takes that as it finds it."""
        for name, topic in self.topics.items():
            dice, is_read = chance.random(), topic in self.releases[-1].topics.values()
            if topic is not self.last_read(name):
                continue
            if chance.random() < 0.25:
                print(f"records of {name} expire")
                topic.expire(chance.randrange(PARTITIONS))
            if dice < (0.1 if is_read else 0.34) and self.kafka:
                print(f"{name} is compacted")
                topic.compact()
            elif dice > 0.5 and not is_read:
                print(f"{name} is made anew")
                topic.delete()
                self.topics[name] = Topic(topic.broker, topic.name)

    def upgrade(self, job: Job, drops: set[str], accepts_losses: bool) -> None:
        """Does what a refusal advises, if records have really been lost."""
        number, last = len(self.releases), self.releases[-1]
        topics = {name: self.topics[topic_of(name)] for name in job.sources}
        for name, source in job.sources.items():
            if source.lacks is not None and source != last.job.sources.get(name):
                renewed = replace(source, lacks=topics[name].lost, version=number)
                job = replace(job, sources=job.sources | {name: renewed})
        text = self.write(job, number)
        views = {f"job_{number - 1}", *last.job.views} - job.views.keys()
        command = ["upgrade", "--job", "job.sql", *(f"--drop={name}" for name in drops | views)]
        done, is_cancelled = self.run_and_perhaps_cancel(command)
        fails = "The old views still serve" in done.stderr
        replaced = judged_again(job, last.job, not self.kafka)
        rejudged = {f"lateness of {last.job.name_of(it)}" for it, _ in replaced}
        if done.returncode == 0 or is_cancelled or fails:
            print(f"job {number} drops {sorted(drops)}:\n{text}")
            if done.returncode == 0 and not rejudged & drops:
                self.judge_replacements(replaced)
            backlogs = {name: topic.ends() for name, topic in topics.items() if name not in last.topics}
            is_staged = "The old views serve" in done.stdout and not fails
            release = Release(job, topics, backlogs, self.excuse(job, drops), is_staged)
            if is_cancelled or fails and self.cancel_or_force(command + [f"--drop={it}" for it in rejudged]):
                print("it is cancelled")
                self.cancelled.append(release)
                self.seen["cancellations"] += 1
                return
            self.releases.append(release)
            self.seen["switches"] += is_staged
            self.seen["upgrades"] += 1
            self.seen["upgrades after a loss"] += any(topic.lost for topic in topics.values())
            return

        print(f"refused: {done.stderr}")
        self.seen["refusals"] += 1
        asked = re.search(rf"--drop '((\w+) (?:\w+ )?of (?:{self.prefix})?(\w+))'", done.stderr)
        drop, kind, name = asked.groups() if asked and asked[1] not in drops else ("", "", "")
        if kind == "former" and self.last_read(name) is not self.topics[name]:
            self.upgrade(job, drops | {drop}, accepts_losses)
        elif drop in rejudged or kind == "lateness" and "a former source" in done.stderr and self.was_late(job, name):
            self.seen["refusals for lateness"] += 1
            if accepts_losses:
                self.upgrade(job, drops | {drop}, accepts_losses)
        elif self.is_strict and self.may_be_refused(job, done.stderr):
            advised = follow_advice(job, done.stderr, self.topics, number)
            if advised == job:
                self.findings.append(f"useless advice: {done.stderr}")
            elif advised and accepts_losses:
                self.seen["advice"] += 1
                self.upgrade(advised, drops, accepts_losses)
        elif not self.is_strict and (kind == "past" or kind in ("expired", "compacted") and self.topics[name].lost):
            if accepts_losses:
                self.upgrade(job, drops | {drop}, accepts_losses)
                # A further upgrade that lacked the drop would stop the replay.
                self.settle()
        elif "still catching up" not in done.stderr:
            self.findings.append(f"false refusal: {done.stderr}")

    def was_late(self, job: Job, written_name: str) -> bool:
        """Whether `rejects` may list late records of the topic of that source of `job`."""
        topics = (topic_of(name) for name in job.sources if job.name_of(name) == written_name)
        return any(has_late_records(topic, self.cancelled + self.releases) for topic in topics)

    def judge_replacements(self, replaced: set[tuple[str, Source]]) -> None:
        """Without a waiver, a source must count just those of the records that the job had read which the old one has.

        Only its columns may differ, unless it starts after all those records.
        """
        last = self.releases[-1]
        for name, new in replaced:
            old, topic = last.job.sources[name], last.topics[name]
            read = self.read.get(topic, (0,) * PARTITIONS)
            is_after = all(map(int.__ge__, topic.places(new.start), read))
            if changes_the_rule(old, new) and not is_after or counts_others(name, old, new, topic, read):
                self.findings.append(f"unasked change: another source has taken the place of {name}")
            self.seen["replacements without a waiver"] += 1

    def run_and_perhaps_cancel(self, command: list[str]) -> tuple[CompletedProcess[str], bool]:
        """Also says whether a cancellation has come before the switch."""
        is_over, delay, is_wanted = Event(), self.staging.random() * 1.5, self.staging.random() < 0.3

        def cancel() -> bool:
            is_over.wait(delay)
            while is_wanted and not is_over.wait(0.05):
                if self.cancel():
                    return True
            return False

        with ThreadPoolExecutor() as threads:
            cancelling, done = threads.submit(cancel), self.cluster.weir(*command)
            is_over.set()
            return done, cancelling.result()

    def cancel(self) -> bool:
        return self.cluster.weir("upgrade", "--cancel").returncode == 0

    def cancel_or_force(self, command: list[str]) -> bool:
        """Ends a staged upgrade whose view fails, after more records, which may mend it. True if it was cancelled."""
        self.seen["failing staged views"] += 1
        self.send(self.staging)
        self.findings += self.follower.follow(self.releases[-1].job, len(self.releases) - 1)
        if self.staging.random() < 0.5 and self.cancel():
            return True
        wait_until("the way back is dropped", lambda: self.cluster.weir(*command, "--drop=way back").returncode == 0)
        return False

    def may_be_refused(self, job: Job, refusal: str) -> bool:
        named = re.search(rf"the topic '{self.prefix}(\w+)'", refusal)
        if not named:
            return False
        name, topic = named[1], self.topics[named[1]]
        if "does not exist yet" in refusal:
            starts = (topic.places(it.start) for source, it in job.sources.items() if topic_of(source) == name)
            return any(any(map(int.__gt__, start, topic.ends())) for start in starts)
        if "count each id only once" in refusal:
            return bool(self.kafka) and rereads_ids(job, self.releases[-1].job, name)
        if "earlier release" in refusal:
            return self.has_inherited and bool(topic.lost)
        # Neither Apache Kafka nor an earlier release keeps the times of records that are gone.
        knows_times = not self.kafka and not self.has_inherited
        needs_it = self.has_inherited or needs_the_log(job, self.releases[-1].job)
        return needs_it and has_lost(job, name, topic, knows_times)

    def excuse(self, job: Job, drops: set[str]) -> frozenset[str]:
        """The views of the next `job` that may lack records. From 0.4.0 on, only those that it has found so do."""
        if self.is_strict:
            return frozenset(name for name in job.views if (name, job.meaning(name)) in self.spoilt)
        last = self.releases[-1].job
        if any(drop.startswith(("expired", "compacted")) for drop in drops):
            self.partial |= job.sources.items() - last.sources.items()
            self.partial |= {job.meaning(name) for name, view in job.views.items() if last.views.get(name) != view}
            self.partial.add("some rejects")

        def is_excused(name: str) -> bool:
            view = job.views[name]
            is_partial = {job.meaning(name), *((it, job.sources[it]) for it in view.sources)} & self.partial
            return bool(is_partial or view.base and is_excused(view.base))

        return frozenset(filter(is_excused, job.views))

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
        self.read |= {topic: ends[name] for name, topic in release.topics.items()}
        if self.kafka:
            return
        with self.cluster.connect() as ledger:
            rows = answer(ledger, f"SELECT k, a, b FROM {release.job.sunk}")
        # A wrong view is reported with its epoch.
        is_spoilt = self.has_inherited and release.job.sunk in release.excused
        if isinstance(rows, Counter) and not is_spoilt and (self.is_strict or not self.awaits_successor):
            wait_until("the sink has the rows of its view", lambda: read_sink(self.cluster)[0] == rows)
            self.seen["states of the sink"] += 1
        self.findings += [f"repeated record of the sink: {line}" for line in read_sink(self.cluster)[1]]
