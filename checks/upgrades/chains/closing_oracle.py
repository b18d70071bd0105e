"""Judges each epoch of a chain with idle partitions, by the epoch before it and by what the ledger itself publishes."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

import psycopg

from .closing_jobs import IDLE_S, WINDOW_S, Closing
from .cluster import Connection
from .oracle import CATCHING_UP, NO_SUCH_TABLE, answer

# A partition and an offset.
Place = tuple[int, int]


@dataclass(frozen=True)
class Taken:
    """A job that has taken over."""

    job: Closing
    # Whether its upgrade has dropped a source's lateness.
    is_waived: bool


@dataclass
class Epoch:
    """What the ledger has in one."""

    # That of its job.
    number: int
    # By partition.
    ends: dict[int, int]
    counted: set[Place]
    rejected: set[Place]
    # The end of each closed window, with its count.
    closed: set[tuple[int, int]]
    watermarks: dict[str, int | None]


def read(ledger: Connection, epoch: int, number: int, job: Closing) -> Epoch | None:
    """Nothing while a view is catching up."""

    def pairs(query: str, is_there: bool = True) -> set[tuple[int, int]]:
        return {(int(a), int(b)) for a, b in ledger.execute(query)} if is_there else set()

    try:
        counted = pairs("SELECT p, o FROM counted", job.is_present)
        closed = pairs("SELECT extract(epoch FROM window_end), c FROM closed", job.has_windows)
    except psycopg.Error as error:
        if error.sqlstate == CATCHING_UP:
            return None
        raise
    of_events = f"topic = '{job.prefix}events'"
    ends = pairs(f"SELECT log_partition, next_offset FROM epoch_offsets WHERE {of_events} AND epoch = {epoch}")
    rejected = pairs(f"SELECT log_partition, log_offset FROM rejects WHERE {of_events}")
    watermarks = dict(ledger.execute("SELECT source, extract(epoch FROM watermark)::bigint FROM watermarks").fetchall())
    return Epoch(number, dict(ends), counted, rejected, closed, watermarks)


def judge(ledger: Connection, releases: list[Taken], times: dict[Place, int], seen: Counter[str]) -> Iterator[str]:
    number, last = 0, None
    # The rows of `rejects` that a waiver has let count.
    excused: set[Place] = set()
    for (epoch,) in ledger.execute("SELECT epoch FROM epochs WHERE epoch > 0 ORDER BY 1").fetchall():
        ledger.execute(f"SET weir.epoch = {epoch}")
        while answer(ledger, f"SELECT one FROM job_{number}") == NO_SUCH_TABLE:
            number += 1
        job = releases[number].job
        if not (now := read(ledger, epoch, number, job)):
            continue
        between = releases[last.number + 1 : number + 1] if last else []
        if last and any(it.is_waived for it in between):
            excused, last = set(last.rejected), None
        findings = list(judge_alone(now, job, times, excused))
        if last and all(it.job.is_present for it in [releases[last.number], *between]):
            findings += judge_step(last, now, job, times)
        yield from (f"{finding}, in epoch {epoch} of job {number}" for finding in findings)
        seen["epochs"] += 1
        seen["closed windows"] += len(now.closed - last.closed) if last else 0
        last = now
    ledger.execute("RESET weir.epoch")
    for (reason,) in ledger.execute("SELECT reason FROM rejects"):
        seen["records below the watermark" if "without its partition" in reason else "other late records"] += 1


def judge_alone(now: Epoch, job: Closing, times: dict[Place, int], excused: set[Place]) -> Iterator[str]:
    if list(now.watermarks) != [job.name] * job.has_windows:
        yield f"stray watermark: the table lists {sorted(now.watermarks)}"
    if not job.is_present:
        return
    covered = {(partition, offset) for partition, end in now.ends.items() for offset in range(end)}
    if lost := covered - now.counted - now.rejected:
        yield f"lost record: {min(lost)} neither counts nor is listed"
    if both := now.counted & now.rejected - excused:
        yield f"counted reject: {min(both)} counts and is listed"
    if job.has_windows:
        watermark = now.watermarks.get(job.name) or 0
        windows = Counter(times[it] // WINDOW_S * WINDOW_S + WINDOW_S for it in now.counted)
        if wrong := now.closed ^ {it for it in windows.items() if it[0] <= watermark}:
            yield f"wrong view: the closed windows differ from the counted records in {min(wrong)}"


def judge_step(last: Epoch, now: Epoch, job: Closing, times: dict[Place, int]) -> Iterator[str]:
    """No upgrade between the two has been waived, or has done without the source."""
    if gone := last.counted - now.counted:
        yield f"uncounted record: {min(gone)} no longer counts"
    if job.has_windows and (gone := last.closed - now.closed):
        yield f"reopened window: {min(gone)} has changed or gone"
    if last.number != now.number or job.delay is None:
        return

    def time_of(partition: int, before: int) -> int:
        return max((times[p, o] for p, o in now.counted if p == partition and o < before), default=0)

    floor, watermark = (it.watermarks.get(job.name) or 0 for it in (last, now))
    for partition, offset in now.rejected - last.rejected:
        if times[partition, offset] >= max(floor, time_of(partition, offset) - job.delay):
            yield f"false reject: {(partition, offset)} was not late"
    slowest = min(time_of(partition, end) for partition, end in now.ends.items())
    if job.idle_after != IDLE_S and watermark > max(floor, slowest - job.delay):
        yield "false idleness: the watermark has passed a partition"
