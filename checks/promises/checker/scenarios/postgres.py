"""The output goes to a real PostgreSQL."""
import re
from contextlib import contextmanager, suppress

import psycopg

from .. import faults as f
from ..clients.plain import look_once
from ..history import expect, wait_until
from ..network import address
from ..servers import Postgres
from . import outside

CONNECTIONS = f'[postgres]\nhost = "{address("m31")}"\ndatabase = "weir"\nuser = "weir"\n'
UNTIL_PREPARED = ("SET statement_timeout = '20s';"
                  "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_prepared_xacts) LOOP PERFORM pg_sleep(0.001); END LOOP; END'")


def prepare(world, _):
    world.databases = [Postgres(world.cluster, "m31").place]


def strike(world):
    server = world.cluster.servers[0]

    @contextmanager
    def mid_commit(fault):
        with suppress(psycopg.Error):
            server.ask(UNTIL_PREPARED)
        with fault:
            yield

    @contextmanager
    def told(statement):
        with suppress(psycopg.Error):
            server.ask(statement)
        yield

    @contextmanager
    def everything_killed():
        world.cluster.kill(world.cluster.machines)
        with outside.killed([server]):
            for machine in world.cluster.machines:
                world.cluster.start(machine)
        yield

    ending = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'weir'"
    strikes = outside.usual_outages(world, "PostgreSQL", [server]) + [("PostgreSQL's sessions ended", 0, lambda: told(ending))]
    strikes += [("PostgreSQL killed", 1, lambda: outside.killed([server]))] * 2 + [("VACUUM FULL", 0, lambda: told("VACUUM FULL"))]
    outside.outages(world, "P85", [(f"{what}, in a commit", longest, lambda it=it: mid_commit(it())) for what, longest, it in strikes])
    for _ in range(2):
        with f.fault(world, "all killed, PostgreSQL too", world.cluster.machines, "P85", away=True), mid_commit(everything_killed()):
            pass
        outside.goes_on(world, "P85", "after all was killed")
    world.old_dump = server.client("pg_dump")
    outside.weir_fails(world, "P85", [server])


def afterwards(world):
    """Moves the database as docs/postgres.md says, but first offers copies that will not do."""
    cluster, server, other = world.cluster, world.cluster.servers[0], Postgres(world.cluster, "m32")
    cluster.must("set", "interval", "1h")
    epoch = int(re.search(r"epoch (\d+)", cluster.must("savepoint", "take", "moving"))[1])
    wait_until(lambda: look_once(world) >= epoch, 60)
    expect("P45", "prepared transactions in PostgreSQL", server.ask("SELECT gid FROM pg_prepared_xacts"), [])
    dump, host = server.client("pg_dump"), address(other.place)
    outside.is_refused(world, "an empty database", "postgres.host", host)
    for what, copy, damage in [("an old copy", world.old_dump, "SELECT"),
                               ("a copy without its indexes", server.client("pg_dump", "--section=pre-data", "--section=data"), "SELECT"),
                               ("a copy that lacks a row", dump, "DELETE FROM public_weir.bills_rows WHERE account = 5"),
                               ("an edited copy", dump, "UPDATE public_weir.bills_rows SET milli_wh = 1 WHERE account = 5")]:
        other.restore(copy)
        other.ask(f"SET session_replication_role = replica; {damage}")  # No trigger sees it, as if the dump had been so.
        outside.is_refused(world, what, "postgres.host", host)
    other.restore(dump)
    expect("P87", "`weir set` takes a whole copy", cluster.command("set", "postgres.host", host)[0], 0)
    cluster.must("set", "interval", f"{world.scenario.interval}s")
    world.databases = [other.place]
    outside.commits_again(world, "P85", "in the copy")
