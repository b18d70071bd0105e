//! The catalog describes the ledger's tables as PostgreSQL describes the same tables.

use std::process::Command;

use super::client::Client;
use super::sessions::Pair;
use super::statements::assert_same_messages;
use crate::jars::run;

const TABLES: &str = "
    CREATE TABLE kinds (name text PRIMARY KEY, whole bigint, exact numeric(38, 12), real float8, flag boolean,
        moment timestamptz, blob bytea, epoch bigint NOT NULL);
    CREATE TABLE intervals (meter bigint, start bigint, readings bigint NOT NULL, milli_wh bigint NOT NULL,
        epoch bigint NOT NULL, PRIMARY KEY (meter, start))";

fn start() -> (Pair, [Client; 2]) {
    let pair = Pair::start();
    let mut clients = pair.connect("application_name\0test");
    clients[1].rows(TABLES);
    (pair, clients)
}

#[test]
fn its_rows_are_those_of_postgresql() {
    let (_pair, mut clients) = start();
    let known_types = clients[0].row("SELECT string_agg(oid::text, ', ') FROM pg_type");
    // All columns are compared, but for numbers of each server's own choice, and for who may write.
    for (table, condition, left_out) in [
        (
            "pg_class",
            "relname IN ('kinds', 'intervals_pkey')",
            "oid relowner reltoastrelid reltype relfilenode relpages relfrozenxid relminmxid",
        ),
        ("pg_attribute", "attrelid IN ('kinds'::regclass, 'intervals_pkey'::regclass) AND attnum > 0", "attrelid"),
        ("pg_index", "indrelid IN ('kinds'::regclass, 'intervals'::regclass)", "indexrelid indrelid"),
        ("pg_constraint", "conname IN ('kinds_pkey', 'intervals_pkey')", "oid conrelid conindid"),
        ("pg_type", &format!("oid IN ({known_types})"), ""),
        ("pg_namespace", "nspname = 'pg_catalog'", "nspacl"),
        ("pg_collation", "collname IN ('C', 'default')", ""),
        ("pg_tables", "tablename = 'kinds'", ""),
        ("pg_indexes", "tablename IN ('kinds', 'intervals')", ""),
        ("information_schema.tables", "table_name = 'kinds'", "is_insertable_into"),
        ("information_schema.columns", "table_name = 'kinds'", "is_updatable"),
        ("information_schema.table_constraints", "constraint_name = 'kinds_pkey'", ""),
        ("information_schema.key_column_usage", "table_name = 'intervals'", ""),
        ("information_schema.constraint_column_usage", "table_name = 'intervals'", ""),
    ] {
        let all = clients[0].query(&format!("SELECT * FROM {table}")).columns;
        let names = all.iter().filter_map(|column| column.split(' ').next());
        let names: Vec<_> = names.filter(|name| !left_out.split(' ').any(|other| other == *name)).collect();
        let sql = format!("SELECT {} FROM {table} WHERE {condition}", names.join(", "));
        let [mut ours, mut theirs] = clients.each_mut().map(|client| client.query(&sql));
        [&mut ours, &mut theirs].into_iter().for_each(|answer| answer.rows.sort());
        assert_eq!((ours.error, ours.columns, ours.rows), (None, theirs.columns, theirs.rows), "{sql}");
    }
    for table in clients[0].rows("SELECT oid::regclass FROM pg_class WHERE oid < 16384") {
        clients[0].rows(&format!("SELECT * FROM {table}"));
    }
    for sql in [
        "SELECT format_type(atttypid, atttypmod), atttypid::regtype::text, format_type(atttypid, NULL)
         FROM pg_attribute WHERE attrelid = 'public.\"kinds\"'::regclass AND attnum > 0 ORDER BY attnum",
        &format!("SELECT format_type(oid, NULL), format_type(oid, -1) FROM pg_type WHERE oid IN ({known_types}) ORDER BY oid"),
        "SELECT (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = c.oid AND attnum > 0), pg_table_is_visible(oid),
         pg_get_userbyid(relowner), has_table_privilege('kinds', 'SELECT') FROM pg_class c WHERE relname = 'kinds'",
        "SELECT indrelid::regclass, indexrelid::regclass || '!', ARRAY[indrelid::regclass], indkey, indkey[0], indkey::int2[],
         indkey::text, pg_get_indexdef(indexrelid, 2, true), tableoid::regclass FROM pg_index WHERE indrelid = 'intervals'::regclass",
        "SELECT 'information_schema.tables'::regclass, to_regclass('tables'), 'int4[]'::regtype, to_regtype('nothing'), 0::regclass,
         'character varying'::regtype::oid, pg_typeof(1.5), pg_typeof(ARRAY[current_user]), 11::regnamespace, 12345::regclass",
        "SELECT 'nothing'::regclass",
        "SELECT nullif('pg_class'::regclass, 0), relid::regclass FROM pg_statio_all_tables WHERE relname = 'kinds'",
        &format!("SELECT n = '{0}y', n IN ('a', '{0}y'), n = '{0}y'::varchar FROM (SELECT '{0}z'::name AS n) q", "x".repeat(63)),
        "SELECT 'one '\n  'string', count(*), min(word) FROM pg_get_keywords()",
        "SELECT pg_partition_ancestors('kinds') UNION ALL VALUES ('kinds'::regclass)",
        "SELECT * FROM pg_available_extensions() AS known (name, version, comment) WHERE name = 'none'",
        "SELECT 'abc'::\"char\", repeat('é', 40)::name, current_schemas(true), (current_user::name)[0], acldefault('c', 10)",
        "SELECT has_column_privilege('kinds', 'flag', 'select'), has_schema_privilege(current_user, 'public', 'usage'),
         has_database_privilege('weir', 'connect'), has_table_privilege(12345, 'select'), pg_has_role('weir', 'member')",
    ] {
        assert_same_messages(&mut clients, sql);
    }
}

#[test]
fn psql_and_pg_dump_describe_a_table_alike() {
    let (pair, _) = start();
    let urls = [pair.ledger.address(0), format!("127.0.0.1:{}", pair.postgres.port)]
        .map(|it| format!("postgresql://weir@{it}/weir"));
    let with_pattern =
        "d d+ dt dv di dp".split(' ').flat_map(|it| [format!("\\{it} kinds"), format!("\\{it} intervals_pkey")]);
    let of_nothing = "dm ds dE df da dT dD do dO dd ddp des det deu dew dRp dRs dX dy dP drds dl".split(' ');
    for command in with_pattern.chain(of_nothing.map(|it| format!("\\{it}"))) {
        let [ours, theirs] = urls.each_ref().map(|url| run(Command::new("psql").args([url, "-X", "-c", &command])));
        assert_eq!(ours, theirs, "{command}");
    }
    let [ours, theirs] = urls.each_ref().map(|url| {
        let dump = run(Command::new("pg_dump").args([url, "--schema-only", "-t", "kinds", "-t", "intervals"]));
        // These lines have the server's version, and a random key.
        dump.lines().filter(|it| !it.starts_with("-- Dumped") && !it.starts_with('\\')).collect::<Vec<_>>().join("\n")
    });
    assert_eq!(ours, theirs);
}

#[test]
fn settings_and_temporary_relations_behave_alike() {
    let (_pair, mut clients) = start();
    for sql in [
        "SHOW search_path; SELECT current_schema, current_setting('TIMEZONE'), current_setting('my.own', true)",
        "SELECT set_config('search_path', '', false)",
        "SELECT current_schema, current_schemas(false), 'public.kinds'::regclass",
        "SELECT name FROM kinds",
        "SET search_path = nowhere, \"Odd name\", information_schema, public; SHOW search_path; SELECT 'tables'::regclass",
        "RESET ALL; SELECT set_config('my.own', 'a', false), current_setting('my.own'); SHOW my.own",
        "SELECT set_config('my.own', 'b', false) WHERE false; SELECT set_config('my.own', 'c', true); SHOW my.own",
        "SHOW my.own; BEGIN; SELECT set_config('timezone', 'asia/tokyo', false); ROLLBACK; SHOW timezone",
        "SELECT set_config('my.own', 'd', false); SELECT 1 / 0",
        "SHOW my.own; RESET my.own; SHOW my.own",
        // It is a client's own setting, and never reaches the engine.
        "SET datafusion.execution.batch_size = 0; SELECT n FROM generate_series(1, 3) n ORDER BY -n",
        "SET application_name = 'other'",
        "LISTEN a; LISTEN \"B\"",
        "BEGIN; UNLISTEN a; ROLLBACK; RESET ALL; SELECT * FROM pg_listening_channels()",
        "CREATE TEMP TABLE t (n) AS SELECT n, n * 1.50 AS exact, n::numeric(5, 1) AS short, ARRAY[n], to_jsonb(n), NULL::date
         FROM generate_series(1, 3) n",
        "CREATE TEMPORARY VIEW v AS SELECT *, n + 1 AS next FROM t WHERE n > 1; SELECT * FROM v JOIN pg_temp.t USING (n) ORDER BY n",
        "SELECT relname, relkind, relpersistence FROM pg_class WHERE oid IN ('t'::regclass, 'v'::regclass) ORDER BY 1",
        "CREATE TEMP TABLE t AS SELECT 1",
        "CREATE TEMP TABLE IF NOT EXISTS t AS SELECT 1",
        "CREATE TEMP TABLE u AS SELECT 1 AS a, 2 AS a",
        "DROP TABLE t",
        "DROP TABLE v",
        "BEGIN; DROP VIEW v; DROP TABLE t; CREATE TEMP TABLE kinds AS SELECT 7 AS n; TABLE kinds; ROLLBACK; SELECT count(*) FROM v",
        "DROP TABLE IF EXISTS nothing; DROP VIEW nothing",
        "SET TIME ZONE INTERVAL '-00:30' HOUR TO MINUTE; SHOW timezone",
        "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; SELECT pg_advisory_unlock_all(); DISCARD SEQUENCES; DISCARD TEMP",
        "TABLE v",
        "CREATE TEMP TABLE t AS SELECT 1",
        "DISCARD ALL",
        "TABLE t",
    ] {
        assert_same_messages(&mut clients, sql);
    }
    let ledger = &mut clients[0];
    ledger.fails("DROP TABLE IF EXISTS kinds", "25006");
    ledger.fails("CREATE TEMP TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)", "54000");
    ledger.fails("CREATE TEMP VIEW kinds AS SELECT * FROM kinds", "0A000");
    ledger.fails("CREATE TEMP VIEW v AS SELECT timestamptz '2027-01-01'; SET TIME ZONE 'Asia/Tokyo'; TABLE v", "0A000");
}

#[test]
fn sizes_are_numbers_where_postgresql_has_them() {
    let (mut pair, mut clients) = start();
    pair.ledger.commit();
    clients[1].rows("INSERT INTO kinds (name, epoch) VALUES ('a', 1)");
    for sql in [
        "SELECT pg_relation_size('kinds') > 0, pg_table_size('kinds') >= pg_relation_size('kinds', 'main'),
         pg_total_relation_size('kinds') - pg_table_size('kinds') - pg_indexes_size('kinds')",
        "SELECT pg_database_size('weir') > pg_table_size('kinds'), pg_tablespace_size('pg_default') > 0",
        "SELECT pg_database_size(oid) > 0 FROM pg_database WHERE datname = 'weir'",
        "SELECT count(*) - count(pg_total_relation_size(oid)) FROM pg_class WHERE pg_table_is_visible(oid)",
        "SELECT pg_relation_size(7), pg_relation_size('pg_tables'), pg_relation_size('kinds', 'init')",
    ] {
        assert_same_messages(&mut clients, sql);
    }
    clients.iter_mut().for_each(|client| client.fails("SELECT pg_database_size('nothing')", "3D000"));
    assert_eq!(clients[0].pipeline(&["SELECT pg_relation_size('kinds_changes') > 0"]).rows, ["t"]);
}

#[test]
fn a_cursor_gives_the_catalogs_types_in_binary() {
    let (_pair, clients) = start();
    let [ours, theirs] = clients.map(|mut client| {
        client.rows(
            "BEGIN; DECLARE c CURSOR FOR SELECT 'pg_index'::regclass, 0::regclass, 12345::regclass, 'int4'::regtype,
             11::regnamespace, ARRAY['int4in'::regproc], indkey FROM pg_index WHERE indrelid = 'intervals'::regclass",
        );
        client.send('P', b"\0FETCH 1 FROM c\0\0\0");
        client.send('B', &[0, 0, 0, 0, 0, 0, 0, 1, 0, 1]);
        client.send('E', &[0; 5]);
        client.pipeline(&[])
    });
    assert_eq!((ours.error, ours.rows), (None, theirs.rows));
}
