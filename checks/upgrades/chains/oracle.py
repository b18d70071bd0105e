"""Compares every epoch with what PostgreSQL makes of the records that the epoch covers."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal
from itertools import pairwise

import psycopg

from .cluster import Connection
from .jobs import TOTALS, Job, Source, View, topic_of
from .topics import PARTITIONS, Record, Topic

CATCHING_UP, NO_SUCH_TABLE = "55000", "42P01"
TUMBLED = r"(SELECT *, date_bin(\2, t, 'epoch') + \2 AS window_end FROM \1) tumbled"
Row = tuple[Decimal | None, ...]
# Rows, or the code of an error.
Answer = Counter[Row] | str
Offsets = dict[str, tuple[int, ...]]


@dataclass
class Release:
    """A job that the cluster has accepted."""

    job: Job
    # That of each source.
    topics: dict[str, Topic]
    # For each source that the job before it lacked, where the topic ended by then.
    backlogs: Offsets
    # The views that a release before 0.4.0 was told to let lack records.
    excused: frozenset[str] = frozenset()
    # Whether the job before it has served until its views were whole.
    was_staged: bool = False


def row_of(values: Iterable[object]) -> Row:
    return tuple(None if value is None else Decimal(str(value)) for value in values)


def answer(connection: Connection, query: str, prepare: bool = False) -> Answer:
    try:
        return Counter(map(row_of, connection.execute(query, prepare=prepare)))
    except psycopg.Error as error:
        if connection.broken or not error.sqlstate:
            raise
        return str(error.sqlstate)


def difference(found: Answer, right: Answer) -> str:
    def show(one: Answer, other: Answer) -> str:
        rows = one if isinstance(one, str) or isinstance(other, str) else one - other
        return rows if isinstance(rows, str) else str([" ".join(map(str, row)) for row in rows.elements()][:4])

    return f"has {show(found, right)} in place of {show(right, found)}"


def covered(ledger: Connection, release: Release, epoch: int) -> Offsets:
    rows = ledger.execute(f"SELECT topic, log_partition, next_offset FROM epoch_offsets WHERE epoch = {epoch}")
    offsets = {(topic, partition): offset for topic, partition, offset in rows}
    return {
        name: topic.places(tuple(offsets.get((topic.name, partition), 0) for partition in range(PARTITIONS)))
        for name, topic in release.topics.items()
    }


def fits(record: Record, name: str, source: Source) -> bool:
    return source.takes_fractions or record.value[1] % 1 == 0 if record.value else topic_of(name) == "plans"


def records_of(source: Source, topic: Topic, ends: tuple[int, ...]) -> Iterator[tuple[int, int, Record]]:
    """Each with its partition and its offset."""
    for partition, (first, end) in enumerate(zip(topic.places(source.start), ends, strict=True)):
        records = enumerate(topic.partitions[partition][first:end], topic.bases[partition] + first)
        yield from ((partition, offset, it) for offset, it in records if it.number not in (source.lacks or ()))


def verdicts(name: str, source: Source, topic: Topic, ends: tuple[int, ...]) -> Iterator[tuple[int, int, Record, bool]]:
    """Also whether the source accepts it. No partition is ever idle or added, so lateness goes by a record's own."""
    newest: dict[int, int] = {}
    for partition, offset, record in records_of(source, topic, ends):
        is_late = source.delay is not None and record.time < newest.get(partition, 0) - source.delay
        if is_accepted := fits(record, name, source) and not is_late:
            newest[partition] = max(record.time, newest.get(partition, 0))
        yield partition, offset, record, is_accepted


def watermark_of(name: str, source: Source, topic: Topic, ends: tuple[int, ...]) -> int:
    """It is before all records while a partition has none."""
    accepted = [(at, record.time) for at, _, record, is_accepted in verdicts(name, source, topic, ends) if is_accepted]
    newest = (max((time for at, time in accepted if at == partition), default=0) for partition in range(PARTITIONS))
    return min(newest) - (source.delay or 0)


def rows_of(name: str, source: Source, topic: Topic, ends: tuple[int, ...]) -> list[tuple[object, ...]]:
    records = [record for *_, record, is_accepted in verdicts(name, source, topic, ends) if is_accepted]
    if topic_of(name) == "plans":
        records = list({it.key: it for it in sorted(records, key=lambda it: it.number)}.values())
    rows: list[tuple[object, ...]] = [
        (it.key, *it.value, None, *[datetime.fromtimestamp(it.time, UTC)] * bool(source.delay))
        for it in records
        if it.value
    ]
    # All records of an id are alike.
    return list(set(rows)) if source.drops_repeats else rows


def create_view(postgres: Connection, name: str, view: View, release: Release, offsets: Offsets) -> Answer:
    """A view has no answer if one of its rows fails, even in a window that is still open."""
    query = re.sub(r"TUMBLE\((\w+), t, (.*?)\)", TUMBLED, view.select())
    whole = answer(postgres, f"SELECT k, a, b FROM ({query}) q")
    if view.query.closed_if:
        (source,) = view.sources
        watermark = watermark_of(source, release.job.sources[source], release.topics[source], offsets[source])
        query += f" WHERE w {view.query.closed_if} to_timestamp({watermark})"
    postgres.execute(f"CREATE TEMP VIEW {name} AS {query}")
    return (
        whole if isinstance(whole, str) or not view.query.closed_if else answer(postgres, f"SELECT k, a, b FROM {name}")
    )


def right_answers(postgres: Connection, release: Release, offsets: Offsets) -> dict[str, Answer]:
    postgres.execute("DISCARD TEMP")
    for name, source in release.job.sources.items():
        postgres.execute(f"CREATE TEMP TABLE {name} ({source.columns(name)})")
        with postgres.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            for row in rows_of(name, source, release.topics[name], offsets[name]):
                copy.write_row(row)
    if "events" in release.job.sources:
        postgres.execute(f"CREATE TEMP VIEW totals AS {TOTALS.format(events='events')}")
    answers: dict[str, Answer] = {}
    for name, view in release.job.in_order():
        if view.base and isinstance(answers[view.base], str):
            answers[name] = answers[view.base]
            continue
        answers[name] = create_view(postgres, name, view, release, offsets)
    return answers


def judge_epochs(
    ledger: Connection, postgres: Connection, releases: list[Release], seen: Counter[str]
) -> Iterator[str]:
    number, known, answered = 0, {}, set()
    for (epoch,) in ledger.execute("SELECT epoch FROM epochs WHERE epoch > 0 ORDER BY 1").fetchall():
        ledger.execute(f"SET weir.epoch = {epoch}")
        while answer(ledger, f"SELECT one FROM job_{number}") == NO_SUCH_TABLE:
            number += 1
        release = releases[number]
        offsets = covered(ledger, release, epoch)
        if (state := (number, *offsets.values())) not in known:
            known[state] = right_answers(postgres, release, offsets)
        unread = {name for name, ends in release.backlogs.items() if any(map(int.__lt__, offsets[name], ends))}
        for name, view in release.job.views.items():
            found, place = answer(ledger, f"SELECT k, a, b FROM {name}"), f"{name} of job {number}, in epoch {epoch},"
            seen["answers" if isinstance(found, Counter) else f"errors {found}"] += 1
            if found != CATCHING_UP:
                answered.add((number, name))
            elif release.was_staged or (number, name) in answered:
                yield f"interrupted view: {place} is catching up"
            if found == CATCHING_UP and number > 0 or name in release.excused:
                continue
            if found != known[state][name]:
                yield f"wrong view: {place} {difference(found, known[state][name])}"
            elif unread & set(view.sources):
                yield f"partial view: {place} lacks records from before its upgrade"
    ledger.execute("RESET weir.epoch")


def judge_rejects(ledger: Connection, served: list[Release], cancelled: list[Release]) -> Iterator[str]:
    """A record is listed if the last job rejects it, and at most once for each form of its source that does.

    A source with a watermark may list it again each time that it comes back.
    """

    def rejects(release: Release) -> set[tuple[tuple[str, int, int], Source, Topic]]:
        return {
            ((topic.name, partition, offset), source, topic)
            for name, source in release.job.sources.items()
            for topic in [release.topics[name]]
            for partition, offset, _, is_accepted in verdicts(name, source, topic, topic.ends())
            if not is_accepted
        }

    listed = Counter(ledger.execute("SELECT topic, log_partition, log_offset FROM rejects"))
    if missing := {place for place, *_ in rejects(served[-1])} - listed.keys():
        yield f"missing reject: {min(missing)}"
    allowed = Counter(place for place, *_ in set().union(*map(rejects, cancelled + served)))
    seen = set()
    for before, release in pairwise(map(rejects, served)):
        seen |= before
        allowed.update(place for place, source, _ in (release - before) & seen if source.delay)
    if surplus := listed - allowed:
        yield f"repeated reject: {min(surplus)}"
