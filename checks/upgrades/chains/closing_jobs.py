"""The jobs of a chain with idle partitions, and the changes that lead from one to the next."""

from dataclasses import dataclass, replace
from random import Random

WINDOW_S = 10
IDLE_S = 2
PATIENT_S = 3600


@dataclass(frozen=True)
class Closing:
    """One source of the topic `events`, a view of the records that it counts, and a sink of its closed windows."""

    is_present: bool = True
    name: str = "events"
    has_spare: bool = False
    # In seconds. Without a delay, it has no watermark.
    delay: int | None = 2
    idle_after: int | None = IDLE_S
    allows_repeats: bool = True
    # Each sink that is added has a topic of its own.
    sink: int = 0
    # On Apache Kafka, it comes before each topic's name. A job has no sinks there.
    prefix: str = ""

    @property
    def has_windows(self) -> bool:
        return self.is_present and self.delay is not None

    @property
    def takes_any_producer(self) -> bool:
        return self.is_present and self.allows_repeats

    def source(self) -> str:
        columns = ["p INT METADATA FROM 'partition'", "o BIGINT METADATA FROM 'offset'", "t TIMESTAMPTZ"]
        columns += ["spare TEXT"] * self.has_spare
        columns += [f"WATERMARK FOR t AS t - INTERVAL '{self.delay} seconds'"] * self.has_windows
        options = [f"topic = '{self.prefix}events'", "timestamps = 'seconds'"] + [
            "repeats = 'allow'"
        ] * self.allows_repeats
        options += [f"idle_after = '{self.idle_after} seconds'"] * bool(self.has_windows and self.idle_after)
        return f"CREATE SOURCE {self.name} ({', '.join(columns)}) WITH ({', '.join(options)})"

    def text(self, number: int, is_doomed: bool = False, sinks_alerts: bool = False) -> str:
        """The view `job_NUMBER` shows which job an epoch is of. The view `share` fails if the job `is_doomed`."""
        statements = [
            f"CREATE SOURCE other (n INT) WITH (topic = '{self.prefix}other')",
            f"CREATE MATERIALIZED VIEW share AS SELECT {'1 / n' if is_doomed else 'n'} AS n FROM other",
            "CREATE SINK alerts FROM share WITH (topic = 'alerts')"
            if sinks_alerts
            else f"CREATE SOURCE alerts (n INT) WITH (topic = '{self.prefix}alerts')",
            f"CREATE MATERIALIZED VIEW job_{number} AS SELECT 1 AS one",
        ]
        if self.is_present:
            statements += [self.source(), f"CREATE MATERIALIZED VIEW counted AS SELECT p, o FROM {self.name}"]
        if self.has_windows:
            windows = f"TUMBLE({self.name}, t, INTERVAL '{WINDOW_S} seconds')"
            query = f"SELECT window_end, count(*) AS c FROM {windows} GROUP BY window_end"
            statements.append(f"CREATE MATERIALIZED VIEW closed AS {query} EMIT ON WINDOW CLOSE")
            statements += [f"CREATE SINK news FROM closed WITH (topic = 'closed-{self.sink}')"] * (not self.prefix)
        return "".join(f"{statement};\n" for statement in statements)


CHANGES = ["column"] * 4 + ["rename", "idle", "remove"] * 2 + ["delay", "watermark", "repeats"]


def change(job: Closing, chance: Random) -> Closing:
    """A job that differs in one or two respects. A source that is gone comes back."""
    kinds = chance.sample(CHANGES, chance.randint(1, 2))
    if "remove" in kinds and job.is_present:
        return replace(job, is_present=False)
    job = replace(job, is_present=True)
    for kind in kinds:
        match kind:
            case "column":
                job = replace(job, has_spare=not job.has_spare)
            case "rename":
                job = replace(job, name="clicks" if job.name == "events" else "events")
            case "idle":
                lengths = [it for it in (IDLE_S, IDLE_S, PATIENT_S, PATIENT_S, None) if it != job.idle_after]
                job = replace(job, idle_after=chance.choice(lengths))
            case "delay":
                job = replace(job, delay=15 if job.delay == 2 else 2)
            case "watermark":
                job = replace(job, delay=None if job.delay else 2)
            case "repeats":
                job = replace(job, allows_repeats=not job.allows_repeats)
    return job
