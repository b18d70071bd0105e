"""Upgrades a cluster of the last release under load, as docs/changing.md says, and restores its backups."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

from .jobs import Billing, Job, Usage
from .readers import Epochs, Group
from .retries import Retries
from .site import Cluster, Failure, Process, Site, demand, kill, wait_for

# How long the cluster runs under load after each step.
DWELL_S = 8


class Upgrade:
    def __init__(self, options: argparse.Namespace, site: Site) -> None:
        self.options, self.site = options, site
        self.job: Job = Usage(site, options.rate) if options.sql else Billing(site, options.rate, options.seconds)
        self.endpoint = site.start_s3() if options.bucket else None
        self.live = Cluster(site, "live")

    def run(self) -> None:
        site, live, job = self.site, self.live, self.job
        site.install(self.options.old)
        shape = ["--machines", self.options.machines, "--workers", self.options.workers]
        shape += ["--partitions", 4, "--interval", "1s"]
        live.begin("up", *shape, *job.options(), *self.connections(live))
        self.retries = Retries(live)
        job.start_load(live)
        readers = Group(live, job.topic), Epochs(live, job.condition)

        self.take_steps()
        demand(job.is_loaded(), "the load has ended before the last step: give more --seconds")
        site.say(job.finish_load(live))
        for reader in readers:
            site.say(reader.finish())
        site.say(f"{self.retries.count} retries were answered, and none was stored")
        site.say(job.verify(live))
        wait_for("the cluster to be well", lambda: not live.status()["problems"])
        self.restore_backups()

    def take_steps(self) -> None:
        live, job, old, new = self.live, self.job, self.options.old, self.options.new
        live.weir("set", "recode_interval", "10s")
        self.step("The old release runs")
        live.weir("savepoint", "take", "old")
        self.step("It has taken a savepoint")
        live.weir("backup", "--to", "old-backup")
        self.follower = self.follow(old)
        refusal = self.site.attempt(new, "set", "retention", "1s", "--dir", live.name)
        demand("Nothing was changed" in refusal.stderr, f"an old machine has deleted without asking: {refusal}")
        self.restart(new, "The new release runs")
        if self.options.job_first:
            job.upgrade(live)
            self.step("The job is upgraded")
            if not self.options.sql:
                live.weir("upgrade", "--job", old)
                self.step("The job has its old program again")
        self.restart(old, "The old release runs again")
        self.restart(new, "The new release runs again")

        refusal = live.attempt("raise-version")
        demand("Start it again with the new `weir`" in refusal.stderr, f"beside the old backup: {refusal}")
        demand(self.follower.poll() is None, f"the old backup has ended: {self.site.read('passes.log')}")
        kill(self.follower)
        self.follower = self.follow(new, "--keep", "10s:1h")
        self.step("The new release continues the backup")
        self.before_raise = datetime.now(UTC).isoformat()
        self.site.say(live.weir("raise-version").strip())
        self.step("The version is raised")
        if self.endpoint:
            live.weir("set", "ledger_files", "all")
        self.crash("m2")
        job.upgrade(live)
        self.step("The job is upgraded at the new version")
        self.crash("m1")

    def step(self, name: str) -> None:
        self.site.say(name)
        self.retries.step()
        time.sleep(DWELL_S)

    def restart(self, release: Path, name: str) -> None:
        self.site.install(release)
        self.live.weir("restart")
        for process in self.live.status()["processes"]:
            if process["role"] == "store":
                is_installed = self.site.installed.samefile(f"/proc/{process['pid']}/exe")
                demand(is_installed, f"{process['machine']} has not taken up {release}")
        self.step(name)

    def crash(self, machine: str) -> None:
        for process in self.live.status()["processes"]:
            if (process["machine"], process["role"]) == (machine, "machine"):
                os.kill(process["pid"], signal.SIGKILL)
        time.sleep(DWELL_S / 2)
        self.live.weir("up")
        self.step(f"{machine} has crashed and returned")

    def follow(self, release: Path, *options: str) -> Process:
        """Waits for its first pass."""
        words = ["backup", "--dir", "live", "--to", "backup", "--follow", "--json", *options]
        follower = self.site.start("passes", release, *words)
        wait_for("a backup", lambda: self.site.read("passes") or follower.poll() is not None)
        demand(follower.poll() is None, f"the backup has ended: {self.site.read('passes.log')}")
        return follower

    def restore_backups(self) -> None:
        site, live, now_ms = self.site, self.live, time.time() * 1000
        wait_for("the last backup", lambda: json.loads(site.read("passes").splitlines()[-1])["taken_at_ms"] > now_ms)
        demand(self.follower.poll() is None, f"the backup has ended: {site.read('passes.log')}")
        kill(self.follower)
        count = len(live.records(self.job.topic, "%o"))
        if not self.options.sql:
            live.weir("savepoint", "export", "old", "export")
        live.weir("down")

        demand(self.restore("newest", "backup") == count, "the following backup lacks records")
        self.restore("moment", "backup", "--at", self.before_raise)
        self.restore("old", "old-backup")

    def restore(self, name: str, backup: str, *options: object) -> int:
        """Gives the number of records that the restored cluster has of the main topic."""
        cluster = Cluster(self.site, name)
        cluster.begin("restore", "--from", backup, "--machines", 3, "--drill", *options, *self.connections(cluster))
        cluster.weir("raise-version")
        self.site.say(f"Restored as `{name}`: {self.job.verify(cluster)}")
        count = len(cluster.records(self.job.topic, "%o"))
        demand(count > 0, f"`{name}` has no records")
        cluster.weir("down")
        shutil.rmtree(self.site.folder / name)
        return count

    def connections(self, cluster: Cluster) -> list[object]:
        if not self.endpoint:
            return []
        file = self.site.folder / f"{cluster.name}.toml"
        file.write_text(f'[s3]\nbucket = "weir"\nprefix = "{cluster.name}"\nendpoint = "{self.endpoint}"\n')
        return ["--connections", file]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    for release in "old", "new":
        parser.add_argument(
            release, type=lambda path: Path(path).resolve(), help=f"the `weir` of the {release} release"
        )
    parser.add_argument("--sql", action="store_true", help="run a job in SQL, in place of billing")
    parser.add_argument("--bucket", action="store_true", help="give the cluster an S3 server")
    parser.add_argument("--job-first", action="store_true", help="also upgrade the job before the version is raised")
    parser.add_argument("--machines", type=int, default=3, help="each is a zone")
    parser.add_argument("--workers", type=int, default=3, help="in all")
    parser.add_argument("--rate", type=int, default=5000, help="records a second")
    parser.add_argument("--seconds", type=int, default=420, help="of billing's load, which must outlast the steps")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix="weir-rolling-"))
    try:
        with ExitStack() as cleanup:
            Upgrade(options, Site(folder, cleanup)).run()
    except Failure as failure:
        sys.exit(f"The upgrade has failed, and its files are in {folder}: {failure}")
    shutil.rmtree(folder)
    print("The upgrade has passed.")
