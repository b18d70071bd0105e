"""The stored clusters. A release runs `prepare` and leaves them stopped. Any later build can run `resume`."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from . import billing, expiry, jobs, storage, successors, tenants, upgrades
from .site import Site

# Where commit 2c403a07, the first with cluster version 3, stands among the releases.
THIRD = (0, 3, 1)


@dataclass
class Case:
    ports: int
    prepare: Callable[[Site], None]
    resume: Callable[[Site], None]
    since: tuple[int, ...] = (0, 1, 0)

    def is_in(self, release: str) -> bool:
        return self.since <= (THIRD if release == "2c403a07" else tuple(map(int, release.split("."))))


def event_time(ports: int, query: str, columns: str) -> Case:
    return Case(ports, partial(jobs.prepare_event_time, query), partial(jobs.resume_event_time, query, columns))


# The ports lie below those that `weir up` chooses. The slowest to make comes first.
CASES = {
    "compacted": Case(6592, jobs.prepare_compacted, jobs.resume_compacted, since=(0, 2, 0)),
    "billing": Case(7104, billing.prepare_billing, billing.resume_billing),
    "spilled": Case(7040, billing.prepare_spilled, billing.resume_spilled),
    "export": Case(7168, billing.prepare_export, billing.resume_export),
    "secured": Case(7232, billing.prepare_secured, billing.resume_secured),
    "bucket": Case(7296, billing.prepare_bucket, billing.resume_bucket),
    "postgres": Case(7360, jobs.prepare_postgres, jobs.resume_postgres),
    "timers": event_time(7424, "q4", "category, auctions, average_price"),
    "windows": event_time(7488, "q5", "window_start, auction, bids"),
    "join": event_time(7552, "q8", "id, name, window_start"),
    "sessions": event_time(7616, "q11", "bidder, bids, session_start, session_end"),
    "upgraded": Case(7680, billing.prepare_upgraded, billing.resume_upgraded),
    "recoded": Case(6656, billing.prepare_recoded, billing.resume_recoded, since=(0, 2, 0)),
    "offloaded": Case(6720, partial(billing.prepare_bucket, moves_log=True), billing.resume_bucket, since=(0, 2, 0)),
    "maps": Case(6784, jobs.prepare_maps, jobs.resume_maps, since=(0, 2, 0)),
    "sql": Case(6848, jobs.prepare_sql, jobs.resume_sql, since=(0, 2, 0)),
    "replaying": Case(6976, jobs.prepare_replaying, jobs.resume_replaying, since=(0, 2, 0)),
    "backup": Case(
        6912, partial(jobs.prepare_sql, is_backup=True), partial(jobs.resume_sql, is_backup=True), since=(0, 2, 0)
    ),
    "idle": Case(6528, jobs.prepare_idle, jobs.resume_idle, since=(0, 3, 0)),
    "undoable": Case(6464, upgrades.prepare_undoable, upgrades.resume_undoable, since=(0, 3, 0)),
    "kafka": Case(6400, upgrades.prepare_kafka, upgrades.resume_kafka, since=(0, 3, 0)),
    "remade": Case(6336, successors.prepare_remade, successors.resume_remade, since=(0, 3, 0)),
    "restored": Case(6272, successors.prepare_restored, successors.resume_restored, since=(0, 3, 0)),
    "staged": Case(6208, upgrades.prepare_staged, upgrades.resume_staged, since=THIRD),
    "watermarks": Case(6144, expiry.prepare_watermarks, expiry.resume_watermarks, since=THIRD),
    "floors": Case(6080, expiry.prepare_floors, expiry.resume_floors, since=THIRD),
    "moments": Case(6016, expiry.prepare_moments, expiry.resume_moments, since=THIRD),
    "deleted": Case(5824, expiry.prepare_deleted, expiry.resume_deleted, since=THIRD),
    "coded": Case(5760, storage.prepare_coded, storage.resume_coded, since=THIRD),
    "objects": Case(5696, storage.prepare_objects, storage.resume_objects, since=THIRD),
    "borrowed": Case(5568, storage.prepare_borrowed, storage.resume_borrowed, since=THIRD),
    "rights": Case(5504, tenants.prepare_rights, tenants.resume_rights, since=THIRD),
    # Added jobs listen above the first job's ports, so this one has twice the room.
    "jobs": Case(5120, tenants.prepare_jobs, tenants.resume_jobs, since=THIRD),
}
