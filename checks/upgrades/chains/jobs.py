"""The jobs that a chain goes through, and the changes that lead from one to the next."""

from dataclasses import dataclass, replace
from random import Random

SOURCES = ("events", "payments", "plans")
VIEW_NAMES = ("north", "east", "south", "west", "middle")
# The sources that a query reads, its three values, the rest of it, and whether the first value is its key.
QUERIES = (
    (("events",), ("k", "sum(n)", "count(*)"), "events GROUP BY k", True),
    (("events",), ("k", "min(n)", "max(id)"), "events GROUP BY k", True),
    (("events",), ("k", "n", "id % 3"), "events WHERE n > 5", False),
    (("payments",), ("k", "count(DISTINCT n)", "sum(id)"), "payments GROUP BY k", True),
    (("payments",), ("k", "id", "n"), "payments WHERE n < 4", False),
    (("plans",), ("k", "n", "id"), "plans", True),
    (("events", "plans"), ("k", "sum(e.n * p.n)", "count(*)"), "events e JOIN plans p USING (k) GROUP BY k", True),
    (("plans", "payments"), ("k", "count(m.n)", "max(p.n)"), "plans p LEFT JOIN payments m USING (k) GROUP BY k", True),
)
# The fourth and fifth differ only in their apostrophes. The last fails while there is a row with the key 0.
TERMS = ("+ 0", "+ 1", "* 2", "+ length('''')", "+ length('''''')", "+ 100 / k")


@dataclass(frozen=True)
class Source:
    takes_fractions: bool = False
    drops_repeats: bool = False
    # Names a column, so that a source which does without records shares no state with any other.
    version: int = 0
    # The numbers of those records.
    lacks: frozenset[int] = frozenset()

    def columns(self, name: str) -> str:
        key = "PRIMARY KEY" if name == "plans" else "NOT NULL"
        number = "NUMERIC(10, 1)" if self.takes_fractions else "BIGINT"
        return f"k BIGINT {key}, id BIGINT, n {number}, spare_{self.version} TEXT"

    def statement(self, name: str, topic: str) -> str:
        repeats = ", dedup_by = 'id', dedup_for = '1 day'" if self.drops_repeats else ""
        return f"CREATE SOURCE {name} ({self.columns(name)}) WITH (topic = '{topic}'{repeats})"


@dataclass(frozen=True)
class View:
    query: int
    term: str = TERMS[0]
    swaps_names: bool = False

    @property
    def sources(self) -> tuple[str, ...]:
        return QUERIES[self.query][0]

    @property
    def has_key(self) -> bool:
        return QUERIES[self.query][3]

    def select(self) -> str:
        _, (key, first, second), rest, _ = QUERIES[self.query]
        names = "ba" if self.swaps_names else "ab"
        return f"SELECT {key}, {first} {self.term} AS {names[0]}, {second} AS {names[1]} FROM {rest}"


@dataclass(frozen=True)
class Job:
    sources: dict[str, Source]
    views: dict[str, View]
    # The view that has the sink.
    sunk: str

    def text(self, number: int, prefix: str, has_sink: bool) -> str:
        """The view `job_NUMBER` shows which job an epoch is of."""
        statements = [source.statement(name, prefix + name) for name, source in self.sources.items()]
        statements += [f"CREATE MATERIALIZED VIEW {name} AS {view.select()}" for name, view in self.views.items()]
        statements.append(f"CREATE MATERIALIZED VIEW job_{number} AS SELECT 1 AS one")
        statements += [f"CREATE SINK news FROM {self.sunk} WITH (topic = 'news')"] * has_sink
        return "".join(f"{statement};\n" for statement in statements)


FIRST = Job({"events": Source(), "plans": Source()}, {"north": View(0), "east": View(5), "south": View(2)}, "north")


def change(job: Job, chance: Random) -> Job:
    """A job that differs in one respect, if in any."""
    sources, views, sunk = dict(job.sources), dict(job.views), job.sunk
    view, name, source = chance.choice(list(views)), chance.choice(VIEW_NAMES), chance.choice(list(sources))
    match chance.choice(["add", "add", "term", "term", "swap", "rename", "drop", "sink", "type", "ids", "cut", "cut"]):
        case "add":
            views[name] = View(chance.randrange(len(QUERIES)), chance.choice(TERMS))
            sources = {it: Source() for it in views[name].sources} | sources
        case "term":
            neighbour = TERMS[(TERMS.index(views[view].term) + chance.choice([-1, 1, 3])) % len(TERMS)]
            views[view] = replace(views[view], term=neighbour)
        case "swap":
            views[view] = replace(views[view], swaps_names=not views[view].swaps_names)
        case "rename":
            names = {view: name, name: view}
            views, sunk = {names.get(old, old): it for old, it in views.items()}, names.get(sunk, sunk)
        case "drop":
            del views[view]
        case "sink":
            sunk = view
        case "type":
            sources[source] = replace(sources[source], takes_fractions=not sources[source].takes_fractions)
        case "ids" if source != "plans":
            sources[source] = replace(sources[source], drops_repeats=not sources[source].drops_repeats)
        case "cut":
            del sources[source]
            views = {name: it for name, it in views.items() if source not in it.sources}
    return Job(sources, views, sunk if sunk in views else next(iter(views))) if views else job
