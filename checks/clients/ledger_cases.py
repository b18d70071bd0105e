import asyncio
import glob
import json
import os
import re
import shutil
import subprocess
import sys
import time
from decimal import Decimal
from pathlib import Path

from common import CASES, GO, JAVA, KAFKA, LEDGER, NODE, URL, case, has, same, sh

# Three accounts of our own, so that the right answers are known whatever else the cluster bills.
ID, START = 9_000_000_000_000, 1798761600
OURS = f"account IN ({ID + 1}, {ID + 2}, {ID + 3})"
QUERY = f"SELECT account, charge FROM bills WHERE {OURS} ORDER BY account"
ROWS = [(ID + i, Decimal("0.024500000000") * i) for i in (1, 2, 3)]
TEXT = [f"{account}|{charge}" for account, charge in ROWS]
COLUMNS = ["account", "month", "readings", "milli_wh", "charge", "posted", "epoch"]
HOST, PORT = LEDGER.rsplit(":", 1)


def psql(*commands, url=URL):
    return sh(
        "psql", url, "-XqAt", "-v", "ON_ERROR_STOP=1", *(part for command in commands for part in ("-c", command))
    )


def seed():
    import confluent_kafka

    if psql(QUERY).split() == TEXT:
        return
    producer = confluent_kafka.Producer({"bootstrap.servers": KAFKA, "enable.idempotence": True})

    def send(topic, key, value):
        producer.produce(topic, json.dumps(value), str(key), timestamp=(START + 1000) * 1000)

    day = {"from": START, "until": START + 86400}
    send("prices", ID, {"tariff": ID, "price": 245000, **day})
    for i in 1, 2, 3:
        send("contracts", ID + i, {"meter": ID + i, "account": ID + i, "tariff": ID, **day})
        for k in range(100):
            send("readings", ID + i, {"meter": ID + i, "at": START + 10 * k, "milli_wh": 1000 * i})
    producer.flush(30)
    for _ in range(90):
        if psql(QUERY).split() == TEXT:
            return
        time.sleep(1)
    sys.exit("FAIL seed the three trial bills did not appear\n0 passed, 1 failed")


# Cases that are one psql session: its commands, and what the output must match.
BILL = re.escape(TEXT[1])
SESSIONS = {
    "psql-dt": ([r"\dt"], r"public\|bills\|table"),
    "psql-dt-plus": ([r"\dt+"], r"public\|bills\|table"),
    "psql-d": ([r"\d"], r"public\|bills\|table"),
    "psql-d-streams": ([r"\d", r"\dv log.*"], r"(?s)public\|bills_changes\|view.*log\|readings\|view"),
    "psql-d-plus-streams": ([r"\d+ bills_changes"], r"charge\|numeric\(38,12\)"),
    "psql-d-table": ([r"\d bills"], r"charge\|numeric\(38,12\)"),
    "psql-d-plus-table": ([r"\d+ bills"], r"charge\|numeric\(38,12\)"),
    "psql-list-databases": ([r"\l"], r"^weir\|"),
    "psql-list-schemas": ([r"\dn"], r"^public\|"),
    "psql-list-users": ([r"\du"], r"^weir\|"),
    "psql-copy": ([rf"\copy ({QUERY}) to stdout with (format csv, delimiter '|')"], BILL),
    "psql-explain": ([f"EXPLAIN {QUERY}"], "(?i)scan"),
    "psql-explain-analyze": ([f"EXPLAIN ANALYZE {QUERY}"], "rows=3"),
    "sql-prepare": (
        ["PREPARE p(bigint) AS SELECT account, charge FROM bills WHERE account = $1", f"EXECUTE p({ID + 2})"],
        BILL,
    ),
    "sql-cursor": (["BEGIN", f"DECLARE c CURSOR FOR {QUERY}", "FETCH 2 FROM c"], BILL),
    "sql-listen": (["LISTEN trial", "SELECT pg_listening_channels()"], "^trial$"),
    "sql-temp-view": ([f"CREATE TEMP VIEW v AS {QUERY}", "SELECT * FROM v"], BILL),
    "sql-temp-table": ([f"CREATE TEMP TABLE t AS {QUERY}", "SELECT * FROM t"], BILL),
    "sql-join-group": (
        [
            f"SELECT b.month, sum(i.milli_wh) FROM bills b JOIN intervals i ON i.meter = b.account WHERE {OURS} GROUP BY 1"
        ],
        r"^202701\|540000$",
    ),
    "sql-window-cte": (
        [
            f"WITH r AS (SELECT account, charge, rank() OVER (ORDER BY charge DESC) n FROM bills WHERE {OURS}) SELECT account, charge FROM r WHERE n = 2"
        ],
        BILL,
    ),
    "sql-distinct-on": (
        [f"SELECT DISTINCT ON (month) account FROM bills WHERE {OURS} ORDER BY month, charge DESC"],
        f"^{ID + 3}$",
    ),
    "sql-percentile": (
        [f"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY milli_wh) FROM bills WHERE {OURS}"],
        "^200000$",
    ),
    "sql-lateral-top-n": (
        [
            f"SELECT i.milli_wh FROM bills b, LATERAL (SELECT milli_wh FROM intervals WHERE meter = b.account ORDER BY start DESC LIMIT 1) i WHERE account = {ID + 2}"
        ],
        "^180000$",
    ),
    "sql-round": ([f"SELECT round(sum(charge), 2) FROM bills WHERE {OURS}"], r"^0\.15$"),
    "sql-cast-rounds": ([f"SELECT (charge * 100)::bigint FROM bills WHERE account = {ID + 2}"], "^5$"),
    "sql-divide-by-1e3": ([f"SELECT milli_wh / 1e3 FROM bills WHERE account = {ID + 2}"], r"^200(\.0*)?$"),
    "sql-fetch-first": ([f"{QUERY} OFFSET 1 FETCH FIRST 1 ROWS ONLY"], BILL),
    "sql-to-char": (
        [f"SELECT to_char(to_timestamp(start) AT TIME ZONE 'UTC', 'YYYY-MM-DD') FROM intervals WHERE meter = {ID + 1}"],
        "^2027-01-01$",
    ),
    "sql-to-date": ([f"SELECT to_date(month::text, 'YYYYMM') FROM bills WHERE account = {ID + 1}"], "^2027-01-01$"),
    "sql-at-time-zone": (
        [f"SELECT to_timestamp(start) AT TIME ZONE 'America/New_York' FROM intervals WHERE meter = {ID + 1}"],
        "^2026-12-31 19:00:00$",
    ),
    "sql-set-time-zone": (
        ["SET TIME ZONE 'America/New_York'", f"SELECT to_timestamp(start)::date FROM intervals WHERE meter = {ID + 1}"],
        "^2026-12-31$",
    ),
    "sql-json": ([f"SELECT json_build_object('a', account) FROM bills WHERE account = {ID + 1}"], f'"a" ?: ?{ID + 1}'),
    "sql-information-schema-columns": (
        [
            "SELECT data_type FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 'bills' AND column_name = 'account'"
        ],
        "^bigint$",
    ),
    # What Grafana's and Metabase's PostgreSQL drivers send, written out by hand.
    "grafana-version": (["SELECT current_setting('server_version_num')::int/100 as version"], r"^\d{4}$"),
    "grafana-list-tables": (
        [
            """SELECT quote_ident(table_name) AS "table" FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
        AND table_schema IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END FROM generate_series(array_lower(string_to_array(current_setting('search_path'),','),1),
        array_upper(string_to_array(current_setting('search_path'),','),1)) AS i, string_to_array(current_setting('search_path'),',') s)"""
        ],
        "^bills$",
    ),
    "grafana-time-group": (
        [
            """SELECT floor(extract(epoch from committed_at)/60)*60 AS "time", count(*) FROM epochs WHERE committed_at BETWEEN '2020-01-01T00:00:00.123Z' AND '2100-01-01T00:00:00Z' GROUP BY 1 ORDER BY 1"""
        ],
        r"^\d{9}0\|[1-9]",
    ),
    "grafana-unix-epoch-group": (
        [
            f"""SELECT floor((start)/3600)*3600 AS "time", sum(milli_wh) FROM intervals WHERE start >= {START} AND start <= {START + 900} AND meter = {ID + 2} GROUP BY 1 ORDER BY 1"""
        ],
        rf"^{START}\|180000$",
    ),
    "metabase-question": (
        [
            f"""-- Metabase\nSELECT CAST(DATE_TRUNC('month', TO_TIMESTAMP("public"."intervals"."start")) AS date) AS "start", SUM("public"."intervals"."milli_wh") AS "sum" FROM "public"."intervals"
        WHERE "public"."intervals"."meter" = {ID + 2} GROUP BY CAST(DATE_TRUNC('month', TO_TIMESTAMP("public"."intervals"."start")) AS date) ORDER BY 1 ASC"""
        ],
        r"^2027-01-01\|180000$",
    ),
    "metabase-privileges": (
        [
            """SELECT t.tablename FROM pg_catalog.pg_tables t WHERE t.schemaname !~ '^pg_' AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage')
        AND pg_catalog.has_table_privilege(current_user, '"' || t.schemaname || '"."' || t.tablename || '"', 'select')"""
        ],
        "^bills$",
    ),
}
for name, (commands, pattern) in SESSIONS.items():
    CASES[name] = lambda _, commands=commands, pattern=pattern: has(psql(*commands), pattern)


@case
def psql_watch(_):
    out = subprocess.run(
        ["timeout", "-s", "INT", "4", "psql", URL, "-XAt"],
        input=QUERY + " \\watch 1\n",
        capture_output=True,
        check=False,
        text=True,
    )
    assert out.stdout.count(TEXT[0]) >= 3, out.stderr


@case
def pg_dump(_):
    has(sh("pg_dump", URL, "-t", "bills"), "CREATE TABLE public.bills", f"^{ID + 2}\t202701\t100\t")


def foreign(definition):
    programs = max(glob.glob("/usr/lib/postgresql/*/bin"))
    user = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] if os.getuid() == 0 else []
    if user:
        shutil.chown(".", "nobody")
    sh(*user, f"{programs}/initdb", "-N", "-U", "trial", "pg")
    server = subprocess.Popen([*user, f"{programs}/postgres", "-D", "pg", "-h", "", "-k", os.getcwd()])
    time.sleep(3)
    try:
        same(
            psql(
                "CREATE EXTENSION postgres_fdw",
                f"CREATE SERVER w FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{HOST}', port '{PORT}', dbname 'weir')",
                "CREATE USER MAPPING FOR trial SERVER w OPTIONS (user 'weir')",
                definition,
                QUERY,
                url=f"host={os.getcwd()} user=trial dbname=postgres",
            ).split(),
            TEXT,
        )
    finally:
        server.terminate()
        server.wait()


@case
def postgres_fdw_import_schema(_):
    foreign("IMPORT FOREIGN SCHEMA public FROM SERVER w INTO public")


@case
def postgres_fdw_select(_):
    foreign("CREATE FOREIGN TABLE bills (account bigint, charge numeric(38,12)) SERVER w")


@case
def psycopg3_parameters_binary_pipeline(_):
    import psycopg

    with psycopg.connect(URL) as db, db.pipeline():
        for binary in [False, True] * 7:
            same(
                db.execute(
                    "SELECT account, charge FROM bills WHERE account = ANY(%s) ORDER BY 1",
                    [[row[0] for row in ROWS]],
                    binary=binary,
                ).fetchall(),
                ROWS,
            )


@case
def psycopg3_named_cursor(_):
    import psycopg

    same(list(psycopg.connect(URL).cursor("c").execute(QUERY)), ROWS)


@case
def psycopg2_query(_):
    import psycopg2

    cursor = psycopg2.connect(URL).cursor()
    cursor.execute(QUERY)
    same(cursor.fetchall(), ROWS)


@case
def asyncpg_query(_):
    import asyncpg

    async def main():
        same(
            await (await asyncpg.connect(URL)).fetchval("SELECT charge FROM bills WHERE account = $1", ID + 2),
            ROWS[1][1],
        )

    asyncio.run(main())


@case
def asyncpg_array_parameter(_):
    import asyncpg

    async def main():
        rows = await (await asyncpg.connect(URL)).fetch(
            "SELECT account, charge FROM bills WHERE account = ANY($1::bigint[]) ORDER BY 1", [row[0] for row in ROWS]
        )
        same([tuple(row) for row in rows], ROWS)

    asyncio.run(main())


@case
def asyncpg_pool(_):
    import asyncpg

    async def main():
        pool = await asyncpg.create_pool(URL)
        same([tuple(row) for row in await pool.fetch(QUERY)], ROWS)

    asyncio.run(main())


def engine(driver="psycopg"):
    import sqlalchemy

    return sqlalchemy.create_engine(URL.replace("postgresql", f"postgresql+{driver}"))


for driver in "psycopg", "psycopg2":
    CASES[f"sqlalchemy-{driver}-query"] = lambda _, driver=driver: same(
        [tuple(row) for row in engine(driver).connect().exec_driver_sql(QUERY)], ROWS
    )


@case
def sqlalchemy_reflect(_):
    import sqlalchemy

    tables = sqlalchemy.MetaData()
    tables.reflect(engine("psycopg2"))
    same(tables.tables["bills"].columns.keys(), COLUMNS)


@case
def sqlalchemy_reflect_streams(_):
    import sqlalchemy

    tables = sqlalchemy.MetaData()
    tables.reflect(engine("psycopg2"), views=True)
    same(tables.tables["bills_changes"].columns.keys(), COLUMNS)
    assert "value" in sqlalchemy.Table("readings", tables, schema="log", autoload_with=engine("psycopg2")).columns


@case
def pandas_read_sql_sqlalchemy(_):
    import pandas

    same(list(pandas.read_sql(QUERY, engine("psycopg2")).charge.round(6)), [0.0245, 0.049, 0.0735])


@case
def pandas_read_sql_raw_connection(_):
    import pandas
    import psycopg

    same(list(pandas.read_sql(QUERY, psycopg.connect(URL)).charge.round(6)), [0.0245, 0.049, 0.0735])


@case
def polars_connectorx(_):
    import polars

    same(polars.read_database_uri(QUERY, URL).rows(), ROWS)


@case
def adbc(_):
    import adbc_driver_postgresql.dbapi as adbc

    cursor = adbc.connect(URL).cursor()
    cursor.execute(QUERY)
    same([(account, Decimal(charge)) for account, charge in cursor.fetchall()], ROWS)


def attached():
    import duckdb
    import duckdb_extension_postgres_scanner as package

    db = duckdb.connect(config={"autoinstall_known_extensions": False})
    db.load_extension(str(next(Path(package.__file__).parent.rglob("*.duckdb_extension"))))
    db.execute(f"ATTACH '{URL}' AS w (TYPE postgres, READ_ONLY); USE w.public")
    return db


@case
def duckdb_attach(_):
    same(attached().execute(QUERY).fetchall(), ROWS)


@case
def duckdb_streams(_):
    db = attached()
    assert ("bills_changes",) in db.execute("SHOW TABLES").fetchall()
    same(db.execute("SELECT count(*) > 0 FROM w.log.prices").fetchall(), [(True,)])


for name, program in ("node-pg", NODE), ("pgx", GO), ("jdbc-query", [*JAVA, "Cases"]):
    CASES[name] = lambda _, name=name, program=program: same(sh(*program, name, LEDGER, str(ID)).split(), TEXT)

for name in ["tables-columns", "primary-keys", "indexes-foreign-keys", "type-info", "result-metadata"]:
    CASES[f"jdbc-{name}"] = lambda _, name=name: sh(*JAVA, "Cases", f"jdbc-{name}", LEDGER, str(ID))
