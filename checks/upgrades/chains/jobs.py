"""The jobs that a chain goes through, and the changes that lead from one to the next."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from random import Random

TOPICS = ("events", "payments", "plans")
# Before a topic's name, it names a second source of that.
LATER = "later_"
# After a source's name, it is the other name that the job's file may have for that source.
RENAMED = "_renamed"
VIEW_NAMES = ("north", "east", "south", "west", "middle")


@dataclass(frozen=True)
class Query:
    topics: tuple[str, ...]
    values: tuple[str, str, str]
    # All after FROM. `{base}` is another materialized view, and `totals` is the plain one.
    rest: str
    # Whether the first value is its key.
    has_key: bool = True
    # Whether it has a fourth column `w`, a time by which a watermark frees its state.
    is_timed: bool = False
    # With EMIT ON WINDOW CLOSE: how `w` compares with the watermark in the rows that it has.
    closed_if: str = ""


# A product can fail, so each reader has a copy of its own unless there is an index.
TOTALS = "SELECT k, count(*) AS c, sum(n * 2) AS t, max(id) AS m FROM {events} GROUP BY k"
QUERIES: tuple[Query, ...] = (
    Query(("events",), ("k", "sum(n)", "count(*)"), "{events} GROUP BY k"),
    Query(("events",), ("k", "min(n)", "max(id)"), "{events} GROUP BY k"),
    Query(("events",), ("k", "n", "id % 3"), "{events} WHERE n > 5", has_key=False),
    Query(("payments",), ("k", "count(DISTINCT n)", "sum(id)"), "{payments} GROUP BY k"),
    Query(("payments",), ("k", "id", "n"), "{payments} WHERE n < 4", has_key=False),
    Query(("plans",), ("k", "n", "id"), "{plans}"),
    Query(("events", "plans"), ("k", "sum(e.n * p.n)", "count(*)"), "{events} e JOIN {plans} p USING (k) GROUP BY k"),
    Query(
        ("plans", "payments"), ("k", "count(m.n)", "max(p.n)"), "{plans} p LEFT JOIN {payments} m USING (k) GROUP BY k"
    ),
    Query((), ("k", "c + t", "m"), "totals"),
    # These two have the same groups, if their sources are the same.
    Query((), ("k", "t", "m"), "totals"),
    Query(("events",), ("k", "sum(n * 2)", "max(id)"), "{events} GROUP BY k"),
    Query((), ("k", "sum(r.a)", "count(*)"), "{base} r GROUP BY k"),
    Query((), ("k", "r.b", "r.a"), "{base} r WHERE k > 2", has_key=False),
    Query((), ("k", "max(t)", "sum(m) + sum(r.a)"), "totals JOIN {base} r USING (k) GROUP BY k"),
)
UNTIMED_QUERIES = len(QUERIES)
WINDOWS = (
    "(SELECT window_end AS w, extract(epoch FROM window_end)::bigint AS k, sum(n) AS s, count(*) AS c "
    "FROM TUMBLE({%s}, t, INTERVAL '20 seconds') GROUP BY window_end) q"
)
PAIRS = (
    "(SELECT e.t AS w, e.k, e.n, m.id FROM {events} e JOIN {payments} m "
    "ON m.k = e.k AND m.t BETWEEN e.t - INTERVAL '30 seconds' AND e.t + INTERVAL '60 seconds') q"
)
QUERIES += (
    Query(("events",), ("k", "s", "c"), WINDOWS % "events", is_timed=True),
    Query(("events",), ("k", "s", "c"), WINDOWS % "events", is_timed=True, closed_if="<="),
    Query(("payments",), ("k", "c", "s"), WINDOWS % "payments", is_timed=True, closed_if="<="),
    Query(("events", "payments"), ("k", "n", "id"), PAIRS, has_key=False, is_timed=True),
    Query(("events",), ("k", "n", "id"), "(SELECT *, t AS w FROM {events}) q", False, is_timed=True, closed_if="<"),
)
DELAYS_S = (3, 10)
# The fourth and fifth differ only in their apostrophes. The last fails while there is a row with the key 0.
TERMS = ("+ 0", "+ 1", "* 2", "+ length('''')", "+ length('''''')", "+ 100 / k")


def topic_of(source: str) -> str:
    return source.removeprefix(LATER)


@dataclass(frozen=True)
class Source:
    takes_fractions: bool = False
    drops_repeats: bool = False
    # For each partition an offset, or else a time in RFC 3339.
    start: tuple[int, ...] | str | None = None
    # If it allows compaction: the numbers of the records that were gone when it was added.
    lacks: frozenset[int] | None = None
    # Names a column, so that such a source shares no state with one that lacks others.
    version: int = 0
    # That of its watermark, in seconds, if it has one.
    delay: int | None = None

    def columns(self, name: str) -> str:
        key = "PRIMARY KEY" if topic_of(name) == "plans" else "NOT NULL"
        number = "NUMERIC(10, 1)" if self.takes_fractions else "BIGINT"
        return f"k BIGINT {key}, id BIGINT, n {number}, spare_{self.version} TEXT" + ", t TIMESTAMPTZ" * bool(
            self.delay
        )

    def statement(self, name: str, written_name: str, prefix: str) -> str:
        options = [f"topic = '{prefix}{topic_of(name)}'"]
        options += ["dedup_by = 'id'", "dedup_for = '1 day'"] * self.drops_repeats
        options += ["compacted = 'allow'"] * (self.lacks is not None)
        if isinstance(self.start, str):
            options.append(f"start_at = '{self.start}'")
        elif self.start:
            options.append(f"start_offsets = '{', '.join(f'{at}:{it}' for at, it in enumerate(self.start))}'")
        options += ["timestamps = 'seconds'"] * bool(self.delay)
        watermark = f", WATERMARK FOR t AS t - INTERVAL '{self.delay} seconds'" * bool(self.delay)
        return f"CREATE SOURCE {written_name} ({self.columns(name)}{watermark}) WITH ({', '.join(options)})"


@dataclass(frozen=True)
class View:
    number: int
    term: str = TERMS[0]
    swaps_names: bool = False
    # Whether it reads the second sources of its topics.
    is_later: bool = False
    base: str | None = None

    @property
    def query(self) -> Query:
        return QUERIES[self.number]

    @property
    def reads_totals(self) -> bool:
        return self.query.rest.startswith("totals")

    @property
    def sources(self) -> tuple[str, ...]:
        return tuple(LATER * self.is_later + topic for topic in self.query.topics) + ("events",) * self.reads_totals

    def select(self, name_of: Callable[[str], str] = str) -> str:
        """Without EMIT ON WINDOW CLOSE. `name_of` gives what the query is to call a source."""
        (key, first, second), names = self.query.values, "ba" if self.swaps_names else "ab"
        rest = self.query.rest.format(base=self.base, **{it: name_of(LATER * self.is_later + it) for it in TOPICS})
        time = ", w" * self.query.is_timed
        return f"SELECT {key}, {first} {self.term} AS {names[0]}, {second} AS {names[1]}{time} FROM {rest}"


# All that decides a view's rows.
Meaning = tuple[object, ...]


@dataclass(frozen=True)
class Job:
    sources: dict[str, Source]
    views: dict[str, View]
    # The view that has the sink.
    sunk: str
    has_index: bool = False
    # The sources that the file calls by their other names.
    renamed: frozenset[str] = frozenset()
    # Whether it may have windows. All its sources without a primary key have watermarks then.
    is_timed: bool = False

    def name_of(self, source: str) -> str:
        return source + RENAMED * (source in self.renamed)

    def sources_of(self, name: str) -> set[tuple[str, Source]]:
        """All that the view reads, each with its topic."""
        view = self.views[name]
        own = {(topic_of(it), self.sources[it]) for it in view.sources}
        return own | self.sources_of(view.base) if view.base else own

    def in_order(self) -> list[tuple[str, View]]:
        return sorted(self.views.items(), key=lambda it: it[1].base is not None)

    def has_key(self, name: str) -> bool:
        """A filter keeps the key of its base, unless that is a window."""
        view = self.views[name]
        keeps_key = view.base is not None and self.has_key(view.base) and not self.views[view.base].query.is_timed
        return view.query.has_key or keeps_key

    def meaning(self, name: str) -> Meaning:
        view = self.views[name]
        base = view.base and (self.meaning(view.base), self.views[view.base].swaps_names)
        return view.number, view.term, *(self.sources[it] for it in view.sources), base

    def text(self, number: int, prefix: str, has_sink: bool) -> str:
        """The view `job_NUMBER` shows which job an epoch is of."""
        statements = [source.statement(name, self.name_of(name), prefix) for name, source in self.sources.items()]
        if "events" in self.sources:
            statements.append(f"CREATE VIEW totals AS {TOTALS.format(events=self.name_of('events'))}")
            statements += ["CREATE INDEX ON totals"] * self.has_index
        for name, view in self.in_order():
            closing = " EMIT ON WINDOW CLOSE" * bool(view.query.closed_if)
            statements.append(f"CREATE MATERIALIZED VIEW {name} AS {view.select(self.name_of)}{closing}")
        statements.append(f"CREATE MATERIALIZED VIEW job_{number} AS SELECT 1 AS one")
        statements += [f"CREATE SINK news FROM {self.sunk} WITH (topic = 'news')"] * has_sink
        return "".join(f"{statement};\n" for statement in statements)


FIRST = Job(
    {"events": Source(), "plans": Source()},
    {"north": View(0), "east": View(5), "south": View(2), "west": View(8)},
    "north",
)
FIRST_TIMED = Job(
    {"events": Source(delay=DELAYS_S[0]), "payments": Source(delay=DELAYS_S[1]), "plans": Source()},
    {name: View(UNTIMED_QUERIES + number) for name, number in zip(VIEW_NAMES, (1, 0, 3, 4), strict=False)},
    "north",
    is_timed=True,
)
# Gives some start in a topic.
Starts = Callable[[str, Random], tuple[int, ...] | str | None]
CHANGES = ["add"] * 5 + ["cut"] * 4 + ["term", "rename", "sink", "type", "ids"] * 2 + ["swap", "drop", "twin"]
TIMED_CHANGES = ["rename source"] * 6 + ["delay", "move", "reader"] * 2


def change(job: Job, chance: Random, starts: Starts | None) -> Job:
    """A job that differs in one respect, if in any. Without `starts`, it has nothing that 0.3.0 lacks."""
    sources, views, sunk, has_index = dict(job.sources), dict(job.views), job.sunk, job.has_index
    view, name, source = chance.choice(list(views)), chance.choice(VIEW_NAMES), chance.choice(list(sources))

    def put(name: str, view: View) -> None:
        views[name] = view
        for it in view.sources:
            start = starts(topic_of(it), chance) if starts and it.startswith(LATER) else None
            delay = chance.choice(DELAYS_S) if job.is_timed and topic_of(it) != "plans" else None
            sources.setdefault(it, Source(start=start, delay=delay))

    match chance.choice(CHANGES + ["start", "start", "index"] * bool(starts) + TIMED_CHANGES * job.is_timed):
        case "add":
            number, is_later = chance.randrange(UNTIMED_QUERIES), bool(starts) and chance.random() < 0.3
            if job.is_timed and chance.random() < 0.6:
                number = chance.randrange(UNTIMED_QUERIES, len(QUERIES))
            base = view if "{base}" in QUERIES[number].rest else None
            put(name, View(number, chance.choice(TERMS), is_later=is_later, base=base))
        case "reader":
            put(
                name,
                View(chance.choice([at for at, it in enumerate(QUERIES) if "{base} r " in it.rest][:2]), base=view),
            )
        case "move":
            put(view, replace(views[view], is_later=not views[view].is_later))
        case "rename source":
            job = replace(job, renamed=job.renamed ^ {source})
        case "delay" if sources[source].delay:
            sources[source] = replace(sources[source], delay=sum(DELAYS_S) - (sources[source].delay or 0))
        case "term":
            neighbour = TERMS[(TERMS.index(views[view].term) + chance.choice([-1, 1, 3])) % len(TERMS)]
            views[view] = replace(views[view], term=neighbour)
        case "swap":
            views[view] = replace(views[view], swaps_names=not views[view].swaps_names)
        case "rename":
            names: dict[str | None, str] = {view: name, name: view}
            views = {names.get(old, old): replace(it, base=names.get(it.base, it.base)) for old, it in views.items()}
            sunk = names.get(sunk, sunk)
        case "drop":
            del views[view]
        case "sink":
            sunk = view
        case "twin":
            views[name] = views[view]
        case "type":
            sources[source] = replace(sources[source], takes_fractions=not sources[source].takes_fractions)
        case "ids":
            for it in [it for it in sources if topic_of(it) == topic_of(source) != "plans"]:
                sources[it] = replace(sources[it], drops_repeats=not job.sources[source].drops_repeats)
        case "cut":
            del sources[source]
            views = {name: it for name, it in views.items() if source not in it.sources}
        case "start" if starts:
            sources[source] = replace(sources[source], start=starts(topic_of(source), chance))
        case "index":
            has_index = not has_index
    # A base has none of its own.
    views = {name: it for name, it in views.items() if not it.base or it.base in views and not views[it.base].base}
    if not views:
        return job
    return replace(
        job, sources=sources, views=views, sunk=sunk if sunk in views else next(iter(views)), has_index=has_index
    )
