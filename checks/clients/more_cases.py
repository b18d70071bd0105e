"""Further cases for the ledger: reflection with bound parameters, and arrays, JSON and cursors in binary."""

import asyncio
from decimal import Decimal

from common import URL, case, same
from ledger_cases import COLUMNS, ID, QUERY, ROWS, engine


@case
def sqlalchemy_psycopg_inspect(_):
    import sqlalchemy

    inspector = sqlalchemy.inspect(engine("psycopg"))
    same([column["name"] for column in inspector.get_columns("bills")], COLUMNS)
    same(inspector.get_pk_constraint("bills")["constrained_columns"], ["account", "month"])
    same(inspector.get_table_comment("bills"), {"text": None})
    same([inspector.get_indexes("bills"), inspector.get_enums()], [[], []])
    same(inspector.get_view_names(), ["bills_changes", "held_changes", "intervals_changes"])
    same(inspector.has_table("a name that is far longer than the 63 bytes which PostgreSQL keeps of it"), False)


@case
def asyncpg_arrays_json_and_fetch(_):
    import asyncpg

    async def main():
        db = await asyncpg.connect(URL)
        values = ('{"a": 1}', ["a b", None, '"'], [Decimal("1.50")], [])
        same(
            tuple(await db.fetchrow("SELECT $1::jsonb, $2::text[], $3::numeric[], $4::timestamptz[]", *values)), values
        )
        key = (
            "SELECT indexrelid::regclass, indkey, ARRAY[current_user] FROM pg_index WHERE indrelid = 'bills'::regclass"
        )
        same(tuple(await db.fetchrow(key)), ("bills_pkey", [1, 2], ["weir"]))
        async with db.transaction():
            await db.execute(f"DECLARE c CURSOR FOR {QUERY}")
            same([tuple(row) for _ in range(3) for row in await db.fetch("FETCH 2 FROM c")], ROWS)

    asyncio.run(main())


@case
def psycopg3_binary_cursor_and_copy(_):
    import psycopg

    db = psycopg.connect(URL)
    cursor = db.cursor("c", binary=True).execute("SELECT account, charge FROM bills WHERE account = %s", [ID + 1])
    same(list(cursor), ROWS[:1])
    with db.cursor().copy(f"COPY ({QUERY}) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int8", "numeric"])
        same(list(copy.rows()), ROWS)
