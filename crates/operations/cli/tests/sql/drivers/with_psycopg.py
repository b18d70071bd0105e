"""Reads the tables of fixture.rs through psycopg 3."""

import sys
import threading
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import psycopg
from psycopg import errors

MOMENT = datetime(2027, 1, 1, 0, 0, 0, 123456, timezone.utc)
FULL = ("fülle", -(2**63), Decimal("-99999999999999999999999999.999999999999"), 0.25, True, MOMENT, b"\x00\xff", 2)
COLUMNS = ["name", "whole", "exact", "real", "flag", "moment", "blob", "epoch"]


def check(cursor, sql, parameters, expected, **options):
    rows = cursor.execute(sql, parameters, **options).fetchall()
    assert rows == expected, (sql, parameters, options, rows)


def fails(connection, sql, error):
    try:
        connection.execute(sql)
    except error:
        return
    raise AssertionError(f"{sql} did not raise {error}")


def values(cursor, mark, prepare):
    check(cursor, "SELECT * FROM kinds ORDER BY name", None, [("empty", *[None] * 6, 2), FULL], prepare=prepare)
    assert [column.name for column in cursor.description] == COLUMNS
    assert (cursor.description[2].precision, cursor.description[2].scale) == (38, 12)
    for column, value in zip(COLUMNS[:-1], FULL):
        check(cursor, f'SELECT * FROM kinds WHERE "{column}" = {mark}', [value], [FULL], prepare=prepare)
    for value in [Decimal("0.000000000001"), Decimal(10000), Decimal("-1.50"), "it's; --", None, timedelta(1, 2, 3)]:
        check(cursor, f"SELECT {mark}", [value], [(value,)], prepare=prepare)
    check(cursor, f"SELECT epoch FROM epochs ORDER BY 1 LIMIT {mark}", [1], [(1,)], prepare=prepare)
    check(cursor, f"SELECT count(*) FROM epochs WHERE epoch = ANY({mark})", [[2, 7]], [(1,)], prepare=prepare)


with psycopg.connect(sys.argv[1]) as connection:
    for binary in (False, True):
        for mark in ("%t", "%b"):
            for prepare in (False, True):
                values(connection.cursor(binary=binary), mark, prepare)
    check(connection, "SELECT epoch FROM epochs WHERE epoch = %s", ["2"], [(2,)])
    check(connection, "SELECT epoch FROM kinds WHERE name = ANY(%s)", [["empty", "no such"]], [(2,)])
    check(connection, "SELECT count(*) FROM epochs WHERE epoch = ANY(%s)", [[]], [(0,)])

    (before,) = connection.execute("SHOW weir.lookups").fetchall()[0]
    for mark in ("%t", "%b"):
        for prepare in (False, True):
            sql = f"SELECT * FROM kinds WHERE name = {mark} AND moment <= {mark} AND epoch = ANY({mark})"
            check(connection, sql, ["fülle", MOMENT, [1, 2]], [FULL], prepare=prepare, binary=prepare)
    check(connection, "SHOW weir.lookups", None, [(str(int(before) + 4),)])
    check(connection, "SELECT weir.wait_for(%s, %s, %s)", ["readings", 1, 199], [(2,)])

    fails(connection, "DELETE FROM bills", errors.ReadOnlySqlTransaction)
    fails(connection, "SELECT 1", errors.InFailedSqlTransaction)
    connection.rollback()
    with connection.transaction():
        connection.execute("SET LOCAL weir.epoch = 1")
        with connection.transaction():
            check(connection, "SELECT max(epoch) FROM bills", None, [(1,)])

    connection.autocommit = True
    with connection.pipeline():
        cursors = [connection.execute("SELECT %s + max(epoch) FROM epochs", [number]) for number in range(20)]
    assert [cursor.fetchone()[0] for cursor in cursors] == list(range(2, 22))
    # A pipeline straight after a stream fails in the client, against PostgreSQL too.
    assert sum(1 for _ in connection.cursor().stream("SELECT * FROM bills_changes")) == 1667
    threading.Timer(1, connection.cancel).start()
    fails(connection, "SELECT sum(value) FROM range(9000000000000)", errors.QueryCanceled)
