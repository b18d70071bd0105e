"""Billing beside three jobs that backfill, hang, fail for good, and are removed and added again."""

import itertools
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from random import Random
from typing import Any

import psycopg

from .. import faults as f
from ..clients import jobs, plain, topics
from ..cluster import send
from ..history import expect, note, now, wait_until
from . import outside
from .changes import restart
from .failures import any_fault
from .within import COMMIT_GAP, freeze_at

OPTIONS = {"tally": ("--workers", 3, "--interval", "1s"), "stuck": ("--interval", "2s"), "doomed": ("--interval", "3s")}
Disturbance = Callable[[Any], None]


def processes(world: Any, name: str, role: str = "") -> list[int]:
    return [pid for it in world.cluster.machines for pid in world.cluster.processes(it, f"job.{name}.{role}")]


def listing(world: Any) -> str:
    return str(world.cluster.ask("job", "list", seconds=20)[1])


def alongside(world: Any, disturb: Disturbance, *words: object) -> None:
    """Runs `weir job WORDS`, and again if the disturbance has made it fail."""
    running = threading.Thread(target=world.cluster.command, args=("job", *words))
    running.start()
    disturb(world)
    running.join()
    is_done = {"add": lambda: str(words[1]) in listing(world), "remove": lambda: str(words[1]) not in listing(world)}
    world.await_whole()
    if disturb is not nothing and not is_done[str(words[0])]():
        world.cluster.command("job", *words)
    expect("P57", f"`weir job {words[0]} {words[1]}` is done", is_done[str(words[0])](), True)


def add(world: Any, name: str, disturb: Disturbance) -> None:
    (world.cluster.folder / f"{name}.sql").write_text(jobs.PROGRAMS[name])
    note("job-adding", name=name)
    alongside(world, disturb, "add", name, "--job", f"{name}.sql", *OPTIONS[name])
    world.jobs[name] = {}


def remove(world: Any, name: str, disturb: Disturbance) -> None:
    note("job-removing", name=name)
    alongside(world, disturb, "remove", name, "--delete")
    del world.jobs[name]
    expect("P163", f"the processes of {name} end", wait_until(lambda: not processes(world, name), 60), True)
    expect("P163", f"a query of {name}, which was removed", failure(world, f"SELECT * FROM {name}.totals"), "42P01")


def failure(world: Any, query: str) -> str | None:
    """The SQLSTATE with which a node refuses the query. One that is in doubt is asked again."""
    deadline = now() + 60
    while True:
        try:
            with plain.connect(world) as link:
                link.execute(query)
            return None
        except psycopg.Error as error:
            if error.sqlstate not in (None, "57P03") or now() > deadline:
                return str(error.sqlstate)
            time.sleep(0.5)


def goes_on(world: Any, names: list[str], when: str, promise: str = "P159", seconds: int = 60) -> None:
    """Each job commits what is sent from now on, in every partition."""
    ends = {place: end for place, end in dict(world.ends).items() if place.startswith(("readings/", "uses/"))}

    def behind() -> list[str]:
        return [name for name in names if any(world.jobs[name].get(place, 0) <= end for place, end in ends.items())]

    start = now()
    wait_until(lambda: not behind(), seconds)
    note("jobs-waited", start=start, when=when)
    expect(promise, f"the jobs that commit no new record in {seconds} s, {when}", behind(), [])


@contextmanager
def repeatedly(world: Any, name: str, number: int) -> Iterator[None]:
    """Signals the job's workers, and those that take their places."""

    def repeat() -> None:
        while not mended.wait(0.3):
            send(processes(world, name, "worker"), number)

    mended = threading.Event()
    (thread := threading.Thread(target=repeat, daemon=True)).start()
    yield
    mended.set()
    thread.join()
    send(processes(world, name), signal.SIGCONT)


def produce(world: Any, chance: Random, stop: threading.Event) -> None:
    link, source = plain.producer(world), jobs.uses(chance)
    while not stop.wait(0.1) and not world.stop_writing.is_set():
        plain.send(link, "uses", itertools.islice(source, 20), world.ends)
    link.flush(80)


def outgrow_the_budget(world: Any, disturb: Disturbance) -> None:
    """A budget below what the job keeps already is refused, and the refusal says how much that is."""
    world.await_whole()
    kept = re.findall(r"already keeps (\d+) MiB", world.cluster.command("job", "set", "doomed", "--disk-mib", 1)[1])
    for mib in kept:
        world.cluster.must("job", "set", "doomed", "--disk-mib", int(mib) + 2)
    has_stopped = wait_until(lambda: "It has stopped, since" in listing(world), 90, 2)
    expect("P162", "a job beyond its budget stops, and says why", has_stopped, True)
    disturb(world)
    expect("P162", "a query of a job that has stopped", failure(world, "SELECT * FROM doomed.totals"), None)
    goes_on(world, ["tally", "stuck"], "beside a job that has stopped", "P160")
    world.await_whole()
    world.cluster.must("job", "set", "doomed", "--disk-mib", 10240)
    goes_on(world, ["doomed"], "once its budget is raised", "P162", 120)


def add_again(world: Any, name: str, disturb: Disturbance) -> None:
    with plain.connect(world) as link:
        (former,) = link.execute(f"SELECT max(epoch) FROM {name}.epochs").fetchone()
    remove(world, name, disturb)
    add(world, name, disturb)
    goes_on(world, [name], "after it was added again", "P163", 180)
    query = f"SELECT * FROM {name}.totals_changes WHERE epoch > {former}"
    expect("P163", "the changes since an epoch of its namesake", failure(world, query), "72000")


def course(world: Any, disturb: Disturbance, meanwhile: Disturbance) -> None:
    """`disturb` runs beside each step, and `meanwhile` once all three jobs have caught up."""
    for topic in ("uses", "tallied"):
        topics.create(world, topic, {}, plain.PARTITIONS)
    world.spawn(world.writers, produce, stop := threading.Event())
    producer = world.writers[-1]
    jobs.start(world)
    time.sleep(20)  # What they must backfill.
    note("jobs-began")
    for name in jobs.PROGRAMS:
        add(world, name, disturb)
    goes_on(world, list(jobs.PROGRAMS), "after a backfill", seconds=120)
    meanwhile(world)
    with repeatedly(world, "stuck", signal.SIGSTOP), repeatedly(world, "doomed", signal.SIGKILL):
        time.sleep(15)
        disturb(world)
        goes_on(world, ["tally"], "beside a job that hangs and one that keeps dying", "P160")
        time.sleep(15)
    goes_on(world, list(jobs.PROGRAMS), "once their workers are left alone", seconds=120)
    outgrow_the_budget(world, disturb)
    add_again(world, "stuck", disturb)
    with repeatedly(world, "doomed", signal.SIGKILL):
        remove(world, "doomed", disturb)

    stop.set()
    producer.join()
    ends = {place: end for place, end in dict(world.ends).items() if place.startswith("uses/")}
    is_drained = wait_until(lambda: all(world.jobs["tally"].get(it, 0) >= end for it, end in ends.items()), 60)
    expect("P159", "an epoch of `tally` covers all its input in the end", is_drained, True)
    time.sleep(5)  # A job's topics and its tables appear separately.
    jobs.note_output(world)
    for name in list(world.jobs):
        remove(world, name, nothing)
    note("jobs-ended")


def nothing(world: Any) -> None:
    pass


def calm(world: Any) -> None:
    course(world, nothing, nothing)


def blow(world: Any) -> None:
    """Kills some of the cluster, or the processes of an added job."""
    time.sleep(world.random.uniform(0.05, 2))
    with f.fault(world, "an added job's processes are killed", [], "P34"):
        name, role = world.random.choice(["tally", "stuck"]), world.random.choice(["worker", "coordinator"])
        send(processes(world, name, role), signal.SIGKILL)
    outside.blow(world)


def faults(world: Any) -> None:
    """Each lasts until every job has gone on."""
    names = list(jobs.PROGRAMS)
    strikes: tuple[Callable[[], Any], ...] = (
        lambda: f.down(world, [world.victim()], silently=True),
        lambda: f.paused(world, [world.victim()]),
        lambda: f.cut(world, [world.victim()], world.random.choice(["both ways", "deaf", "unheard"])),
        lambda: f.disks_lost(world, [world.victim()]),
    )
    for strike in strikes:
        world.await_whole()
        with strike():
            time.sleep(2)
            goes_on(world, names, "while a machine is away")
    for point in world.random.sample(COMMIT_GAP[:4], 2):
        freeze_at(world, point)
    for _ in range(3):
        with any_fault(world):
            blow(world)
            time.sleep(world.random.uniform(1, 6))
    goes_on(world, names, "after faults that overlap")
    with repeatedly(world, "stuck", signal.SIGSTOP):
        restart(world)
    goes_on(world, names, "after a restart")


def struck(world: Any) -> None:
    course(world, blow, faults)
