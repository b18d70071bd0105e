//! Neither a connection's settings nor a mention of the catalog leads to another answer than PostgreSQL's.

use std::time::Duration;

use tokio_postgres::NoTls;
use weir_servers::postgres::Server;

use super::client::Client;
use super::fixture::Fixture;

/// Late on the eve of summer time in Berlin, and the morning after.
const MOMENTS: &str =
    "(VALUES (timestamptz '2027-03-27 23:30:00+00'), (timestamptz '2027-03-28 09:00:00+00')) AS moments(t)";

const IN_EVERY_ZONE: [&str; 34] = [
    "t > '2027-03-28 01:00+01', t = '2027-03-27T23:30:00Z', t IN ('2027-03-28 11:00 Europe/Berlin', NULL)",
    "t AT TIME ZONE 'Asia/Tokyo', (t AT TIME ZONE 'UTC')::date, t AT TIME ZONE interval '2 hours'",
    "extract(epoch FROM t), date_part('epoch', t)",
    "extract(epoch FROM timestamp '2027-01-01' AT TIME ZONE 'Asia/Tokyo')",
    "t - to_timestamp(1800000000), t < now() + interval '900000 hours'",
    "(t + interval '24 hours') - t, (interval '1 hour' + t) - (t - interval '90 minutes')",
    "date_trunc('day', t, 'Asia/Tokyo') - t, date_bin('1 day', t, '2027-01-01 00:00Z') - t",
    "t - make_timestamptz(2027, 1, 1, 0, 0, 0, 'Asia/Tokyo')",
    "max(t) OVER () - coalesce(lag(t) OVER (ORDER BY t), 'epoch'), greatest(t, NULL) = t",
    "count(*) OVER (ORDER BY t RANGE '10 hours' PRECEDING)",
    "date '2027-01-01' + interval '1 day', date_trunc('day', timestamp '2027-01-01 12:00')",
    "NULL::timestamptz",
    "date_trunc('day', t) - t",
    "t::date",
    "t::time",
    "t::timestamp",
    "t::text",
    "concat(t, '')",
    "to_char(t, 'HH24')",
    "extract(hour FROM t)",
    "t > '2027-03-28'",
    "t > date '2027-03-28'",
    "t > timestamp '2027-03-28 00:00'",
    "t - (t AT TIME ZONE 'UTC')::text::timestamptz",
    "(t + interval '1 day') - t",
    "age(t, '2027-01-01 00:00Z')",
    "t - make_timestamptz(2027, 1, 1, 0, 0, 0)",
    "t - to_timestamp('2027', 'YYYY')",
    "t, t + interval '1 mon 1 day 1 hour', t - interval '7 mons', date_trunc('week', t), date_trunc('hour', t)",
    "ARRAY[t], ARRAY[t]::text, array_to_string(ARRAY[t], ','), '{2027-03-28 02:30}'::timestamptz[], to_json(t)",
    "timestamp '2027-03-28 02:30'::timestamptz, timestamptz '2027-10-31 02:30', to_timestamp(-864000) - t",
    "(SELECT string_agg(d::text, ',' ORDER BY d) FROM generate_series(date '2027-03-27', '2027-03-30', '1 day') d)",
    "(SELECT u.t::date FROM (SELECT t) u ORDER BY 1 LIMIT 1)",
    "current_date - current_date",
];

pub struct Pair {
    pub ledger: Fixture,
    pub postgres: Server,
}

impl Pair {
    pub fn start() -> Pair {
        Pair { ledger: Fixture::start(1, 0, Duration::from_secs(3600)), postgres: Server::start("timezone = 'UTC'") }
    }

    /// The ledger's client, and PostgreSQL's.
    pub fn connect(&self, settings: &str) -> [Client; 2] {
        [self.ledger.address(0), format!("127.0.0.1:{}", self.postgres.port)].map(|address| {
            let (client, answer) = Client::start(&address, &startup(settings));
            assert_eq!(answer.error, None, "{settings:?}");
            client
        })
    }
}

fn startup(settings: &str) -> String {
    format!("user\0weir\0database\0weir\0{settings}\0")
}

fn of_moments(columns: &str) -> String {
    format!("SELECT {columns} FROM {MOMENTS} ORDER BY moments.t")
}

#[track_caller]
fn assert_alike([ledger, postgres]: &mut [Client; 2], sql: &str) {
    assert_eq!(ledger.rows(sql), postgres.rows(sql), "{sql}");
}

#[track_caller]
fn assert_refused([ledger, postgres]: &mut [Client; 2], sql: &str, advice: &str) {
    let (expected, answer) = (postgres.rows(sql), ledger.query(sql));
    let is_refused = answer.error.as_ref().is_some_and(|(state, text)| state == "0A000" && text.contains(advice));
    assert!(is_refused, "{sql}: PostgreSQL gives {expected:?}, and the ledger {answer:?}");
}

#[test]
fn a_query_is_answered_in_the_time_zone_of_its_session() {
    let pair = Pair::start();
    // These also leave their answers in the cache.
    for zone in ["UTC", "Etc/UTC", "GMT", "GMT+00:00", "Zulu"] {
        let mut clients = pair.connect(&format!("TimeZone\0{zone}"));
        IN_EVERY_ZONE.iter().for_each(|columns| assert_alike(&mut clients, &of_moments(columns)));
    }
    for settings in [
        "TimeZone\0Europe/Berlin",
        "timezone\0Europe/London",
        "options\0-c TimeZone=GMT+3",
        "options\0--timezone=Asia/Tokyo",
        "options\0-c TimeZone=UTC\0TimeZone\0Europe/Berlin",
    ] {
        let mut clients = pair.connect(settings);
        IN_EVERY_ZONE.iter().for_each(|columns| assert_alike(&mut clients, &of_moments(columns)));
        for refused in
            ["count(*) OVER (ORDER BY t RANGE '1 day' PRECEDING)", "to_char(t, 'OF')", "extract(timezone FROM t)"]
        {
            assert_refused(&mut clients, &of_moments(refused), "outside UTC");
        }
        assert_alike(&mut clients, "SHOW timezone");

        let days = of_moments("t::date, t");
        for undo in ["RESET timezone", "SET TIME ZONE DEFAULT", "DISCARD ALL"] {
            assert_alike(&mut clients, &format!("SET TIME ZONE 'UTC'; {days}"));
            assert_alike(&mut clients, undo);
            assert_alike(&mut clients, &days);
        }
        assert_alike(&mut clients, &format!("BEGIN; SET LOCAL TIME ZONE 'UTC'; {days}; COMMIT; {days}"));
    }
    let mut clients = pair.connect("application_name\0test");
    for zone in ["'america/st_johns'", "CET", "-7", "5.5", "'+02'", "'+02:00'", "'utc-1'", "'Australia/Lord_Howe'"] {
        assert_alike(&mut clients, &format!("SET TIME ZONE {zone}; SHOW timezone"));
        IN_EVERY_ZONE.iter().for_each(|columns| assert_alike(&mut clients, &of_moments(columns)));
    }

    assert_alike(&mut clients, "SET TIME ZONE 'Europe/Berlin'");
    assert_refused(&mut clients, "SELECT age(timestamptz '2027-10-31 01:10Z', '2027-10-31 00:50Z')", "repeated hour");

    // A binary parameter is a moment, whatever the zone.
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let url = format!("postgresql://weir@{}/weir?options=-cTimeZone%3DAsia/Tokyo", pair.ledger.address(0));
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        tokio::spawn(connection);
        let moment = std::time::UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        let row = client.query_one("SELECT $1 = to_timestamp(1800000000), $1", &[&moment]).await.unwrap();
        assert_eq!((row.get(0), row.get(1)), (true, moment));
        let row = client.query_one("SELECT $1::timestamptz::text", &[&moment]).await.unwrap();
        assert_eq!(row.get::<_, &str>(0), "2027-01-15 17:00:00+09");
    });
}

#[test]
fn a_moment_is_written_in_the_place_that_the_client_names() {
    let pair = Pair::start();
    for zone in ["America/St_Johns", "Asia/Kolkata", "Africa/Monrovia", "Etc/GMT-10", "Etc/UTC"] {
        let mut clients = pair.connect(&format!("TimeZone\0{zone}"));
        assert_alike(&mut clients, &of_moments("t, to_timestamp(1000000.25), NULL::timestamptz"));
        match zone.starts_with("Etc") {
            true => assert_alike(&mut clients, "SELECT to_timestamp(-864000)"),
            false => assert_eq!(clients[0].row("SELECT to_timestamp(-864000)"), "1969-12-22 00:00:00+00"),
        }
    }
}

#[test]
fn a_setting_is_accepted_only_if_it_changes_no_answer() {
    const PROBE: &str = r"SELECT date '2027-01-02', interval '-1 day 2 hours', 0.1::float8 + 0.2::float8, 'a\\b',
                          'a'::bytea, current_schema, 1 = NULL";
    let pair = Pair::start();
    let usual = pair.ledger.client().rows(PROBE);
    for (name, value) in [
        ("DateStyle", "German"),
        ("IntervalStyle", "sql_standard"),
        ("extra_float_digits", "0"),
        ("standard_conforming_strings", "off"),
        ("bytea_output", "escape"),
        ("transform_null_equals", "on"),
    ] {
        let set = format!("SET {name} = '{value}'");
        let mut clients = pair.connect("application_name\0test");
        assert_refused(&mut clients, &set, name);
        assert_ne!(clients[1].rows(PROBE), usual, "{set}");
        for settings in [format!("{name}\0{value}"), format!("options\0--{}={value}", name.replace('_', "-"))] {
            assert_eq!(Client::start(&pair.ledger.address(0), &startup(&settings)).1.state(), "0A000", "{settings:?}");
        }
    }
    for settings in [
        "DateStyle\0ISO\0extra_float_digits\x003\0client_encoding\0SQL_ASCII",
        "options\0-c DateStyle=ISO,\\ DMY -c jit=off -c standard_conforming_strings=true",
        "search_path\0\"$user\", public\0IntervalStyle\0postgres",
    ] {
        assert_alike(&mut pair.connect(settings), PROBE);
    }
}

#[test]
fn a_query_of_the_catalog_computes_as_postgresql_does() {
    let pair = Pair::start();
    let mut clients = pair.connect("application_name\0test");
    for value in [
        "2.7::int",
        "'2.7'::float8::int",
        "1 / 3.0",
        "1e3",
        "avg(1)",
        "2 ^ 3",
        "round(5, -1)",
        "date '2027-01-02' - date '2027-01-01'",
        "'2027-01-01'::timestamptz",
        "interval '36 hours'",
        "current_date",
        "'abc'::varchar(2)",
        "substring('abc', -1, 3)",
        "upper('é')",
        "concat(true)",
        r"'ab' ~ '\bab'",
        "1 = ANY(ARRAY[2, NULL])",
        "(ARRAY[1, 2])[-1]",
        "1 NOT IN (SELECT NULL::int)",
        r"E'a\nb' ~ 'a.b'",
        "(1) NOT IN (SELECT NULL::int)",
        "nspname = '' OR nspname NOT IN (SELECT NULL::text)",
        r"(E'a\nb') ~ 'a.b'",
        "nspname ~ '[[:<:]]pub'",
        "ARRAY[1, 2]",
        "3 = ANY (ARRAY[1, nullif(2, 2)])",
        "'current_catalog'",
        "quote_ident('A')",
        "'pg_class'::regclass",
        "oid > -1",
        "(SELECT relkind FROM pg_class WHERE relname = 'pg_class') = 'rabbit'",
        "(SELECT coalesce(nullif(relkind, 'r'), 'rabbit') FROM pg_class WHERE relname = 'pg_class')",
        "(SELECT first_value(relkind) OVER () = 'rabbit' FROM pg_class WHERE relname = 'pg_class')",
        "CASE WHEN oid > 0 THEN repeat('é', 40) ELSE nspname END",
        "coalesce(nullif(nspname, nspname), repeat('x', 63)) = 'xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx'",
        "(SELECT x FROM (SELECT current_user x) p RIGHT JOIN (SELECT repeat('x', 70) x) q USING (x))",
        "(WITH RECURSIVE r (n) AS (SELECT current_user UNION ALL SELECT repeat(n, 70) FROM r WHERE length(n) < 63)
         SELECT max(length(n)) FROM r)",
        "(WITH RECURSIVE r (i, k) AS (SELECT 1, relkind FROM pg_class WHERE relname = 'pg_class'
         UNION ALL SELECT 2, 'rabbit' FROM r WHERE i = 1) SELECT k FROM r WHERE i = 2)",
        "(SELECT coalesce(nullif(relkind, 'r'), '1')::int FROM pg_class WHERE relname = 'pg_class')",
        "(SELECT relkind::bytea FROM pg_class WHERE relname = 'pg_class')",
        "(SELECT relkind || 'x' FROM pg_class WHERE relname = 'pg_class')",
        "(SELECT relkind IN ('rabbit', 'x') FROM pg_class WHERE relname = 'pg_class')",
        "9223372036854775807 + 1",
        "(SELECT x + 1 FROM (SELECT '9223372036854775807'::bigint AS x FROM pg_namespace LIMIT 1) s)",
        "(SELECT nspname FROM pg_namespace) IS NULL",
        "(SELECT max(x) FROM (SELECT '9' AS x UNION ALL SELECT 10) q)",
        "(SELECT count(*) FROM pg_attribute WHERE attrelid = 'nothing'::regclass)",
    ] {
        for value in [value, &format!("(SELECT {value})")] {
            let sql = format!("SELECT {value} FROM pg_namespace WHERE nspname = 'public'");
            let [ours, theirs] = clients.each_mut().map(|client| client.query(&sql));
            let is_refused = ["0A000", "42883"].contains(&ours.state());
            let is_same = (ours.state(), &ours.rows) == (theirs.state(), &theirs.rows);
            assert!(is_refused || is_same, "{sql}: PostgreSQL gives {theirs:?}, and the ledger {ours:?}");
        }
    }
    assert_alike(
        &mut clients,
        "SELECT upper(nspname) || '!', count(*), CASE WHEN nspname ~ '^pu' THEN -1 END FROM pg_namespace
         WHERE nspname = ANY(ARRAY['public', 'pg_catalog']) GROUP BY nspname ORDER BY nspname",
    );
}

/// Drivers round by a column's modifier, and remember it while the parameters change.
#[test]
fn columns_are_described_as_postgresql_describes_them() {
    let pair = Pair::start();
    let [mut ledger, mut postgres] = pair.connect("application_name\0test");
    postgres.rows("CREATE TABLE bills (readings bigint, charge numeric(38, 12), posted numeric(38, 12))");
    for sql in [
        "SELECT sum(readings * 1.5), sum(charge), max(charge), 1.50 FROM bills",
        "SELECT charge, charge + 1, charge::numeric, charge::numeric(10, 2), 1::numeric(50, -1) FROM bills ORDER BY 4",
        "SELECT DISTINCT * FROM (SELECT charge, readings * 0.5, posted::numeric(40, 2) FROM bills GROUP BY 1, 2, 3) b",
        "SELECT charge, charge, charge FROM bills UNION SELECT posted, 1.5, posted::numeric(20, 12) FROM bills",
        "SELECT * FROM (VALUES (1.5)) v",
        "SELECT * FROM (VALUES (1::numeric(5, 2), 1::numeric(5, 2), 'a'::varchar(2)), (2::numeric(5, 2), 2, 'b')) v",
        "SELECT coalesce(charge, posted), coalesce(charge, 0), nullif(charge, 0), nullif(charge, 0::float8),
         greatest(charge, posted), CASE WHEN readings > 0 THEN charge ELSE posted END,
         CASE WHEN readings > 0 THEN charge END, lag(charge) OVER (ORDER BY readings) FROM bills",
        "SELECT (SELECT charge FROM bills LIMIT 1), (SELECT posted FROM bills b WHERE b.readings = a.readings),
         (SELECT sum(b.posted)::numeric(9, 1) FROM bills b WHERE b.readings = a.readings HAVING true) FROM bills a",
        "SELECT charge, posted::numeric(20, 2), readings::varchar(3) FROM bills GROUP BY ROLLUP (1, 2, 3)",
        "SELECT coalesce(v, v), coalesce(v, 'a'), coalesce(v, t), coalesce(t, v), coalesce(v, n), coalesce(n, t),
         coalesce(t, n), nullif(v, 'a'), nullif(n, 'a'), CASE WHEN t = v THEN t ELSE v END, lag(v) OVER (ORDER BY t)
         FROM (SELECT 'a'::varchar(2) v, 'b'::text t, current_user n OFFSET 0) q",
        "SELECT current_user, current_schema, current_database(), version(), 'abc'::varchar(2), 'a'::varchar",
    ] {
        assert_eq!(ledger.query(sql).columns, postgres.query(sql).columns, "{sql}");
    }
}

#[test]
fn a_parameter_gets_the_type_that_postgresql_gives_it() {
    const ROWS: &str = "(VALUES (3::bigint, 2.5), (4, 3.5), (5, 9.5)) v (whole, exact)";
    let pair = Pair::start();
    let [mut ledger, mut postgres] = pair.connect("application_name\0test");
    for (sql, kind) in [
        (format!("SELECT sum(whole / $1) FROM {ROWS} WHERE exact > $1"), 0),
        (format!("SELECT whole FROM {ROWS} GROUP BY 1 HAVING whole / $1 = 2 ORDER BY max(exact) * $1"), 0),
        (format!("SELECT count(*) OVER (PARTITION BY whole / $1) FROM {ROWS} WHERE exact > $1"), 0),
        (format!("SELECT count(*) OVER (PARTITION BY whole / $1) FROM {ROWS} ORDER BY whole"), 0),
        (format!("SELECT sum(whole / $1 ORDER BY exact * $1) FROM {ROWS}"), 0),
        ("SELECT * FROM (SELECT $1, ($1) UNION SELECT 2, 2) q".into(), 23),
    ] {
        let [ours, theirs] = [&mut ledger, &mut postgres].map(|client| client.query_with(&sql, kind, "2"));
        assert_eq!((ours.error, ours.columns, ours.rows), (None, theirs.columns, theirs.rows), "{sql}");
    }
    assert_eq!(ledger.query_with("SELECT 'a'::text = $1", 1042, "a").rows, ["t"]);
    assert_eq!(ledger.query_with("SELECT 'a'::text = $1", 1042, "a ").state(), "0A000");
}

#[test]
fn no_setting_is_ignored_in_silence() {
    let pair = Pair::start();
    for (settings, state) in [
        ("options\0-c statement_timeout=1.5s", "22023"),
        ("options\0-c no_such_setting=1", "42704"),
        ("lc_numeric\0de_DE", "42704"),
        ("client_encoding\0LATIN1", "0A000"),
        ("client_encoding\0'utf-8'\0options\0-c work_mem=1GB -c my.own=1", "no error"),
    ] {
        assert_eq!(Client::start(&pair.ledger.address(0), &startup(settings)).1.state(), state, "{settings:?}");
    }
    let mut clients = pair.connect("TimeZone\0GMT");
    assert_refused(&mut clients, &of_moments("to_char(t, 'TZ')"), "outside UTC");
    assert_alike(&mut clients, "SHOW timezone; SET extra_float_digits = 3; SHOW extra_float_digits");
    assert_alike(&mut clients, "SET DateStyle = 'ISO, DMY'; SHOW DateStyle; SET DateStyle = iso; SHOW DateStyle");
    assert_alike(&mut clients, &format!("SET TIME ZONE 'Etc/UTC'; {}", of_moments("to_char(t, 'TZ')")));
    assert_eq!(clients[0].query_with("SELECT $1 IS NULL", 0, "1").state(), "42P18");
}

#[test]
fn a_negative_number_beside_an_oid_wraps() {
    let pair = Pair::start();
    let mut clients = pair.connect("application_name\0test");
    for sql in [
        "SELECT oid FROM pg_namespace WHERE false UNION ALL SELECT -1",
        "SELECT oid > x, greatest(oid, x), (SELECT min(oid) FROM pg_am) > x FROM pg_am, (SELECT -1 x) q WHERE oid = 2",
        "SELECT oid + 1 FROM pg_am",
    ] {
        let [ours, theirs] = clients.each_mut().map(|client| client.query(sql));
        assert_eq!((ours.state(), &ours.columns, &ours.rows), (theirs.state(), &theirs.columns, &theirs.rows), "{sql}");
    }
    for kind in [0, 26] {
        assert_eq!(
            clients[0].query_with("SELECT amname FROM pg_am WHERE oid < $1 ORDER BY 1", kind, "-1").rows,
            ["btree", "heap"]
        );
    }
}

#[test]
fn a_setting_that_a_query_makes_in_passing_is_made_or_refused() {
    let pair = Pair::start();
    let mut clients = pair.connect("TimeZone\0UTC");
    assert_alike(&mut clients, "WITH s AS (SELECT set_config('my.own', 'a', false)) SELECT 1 FROM s; SHOW my.own");
    let named =
        "WITH s AS (SELECT set_config('weir.epoch', '1', false)) SELECT count(*) FROM s LEFT JOIN epochs ON true";
    clients[0].fails(named, "0A000");
    assert_alike(&mut clients, "SELECT set_config('TimeZone', lower('Asia/Tokyo'), false); SHOW TimeZone");
    let day =
        format!("WITH s AS (SELECT set_config('TimeZone', 'Europe/Berlin', false)) SELECT t::date FROM s, {MOMENTS}");
    assert_refused(&mut clients, &day, "a statement of its own");
}

#[test]
fn a_second_setting_is_not_computed_in_the_zone_that_the_first_has_replaced() {
    let pair = Pair::start();
    let mut clients = pair.connect("TimeZone\0UTC");
    let zone = "set_config('TimeZone', 'Asia/Tokyo', true)";
    let day = "set_config('my.day', to_timestamp(1800050000)::date::text, true)";
    for query in [
        format!("SELECT {zone}, {day}"),
        format!("SELECT {zone}, set_config('my.time', t::text, true) FROM {MOMENTS}"),
        format!("WITH s AS (SELECT {zone}) SELECT {day} FROM s"),
    ] {
        assert_refused(&mut clients, &query, "a statement of its own");
    }
    assert_alike(&mut clients, &format!("SELECT {day}, {zone}, set_config('my.own', 'a'::text, true)"));
}

#[test]
fn prepared_lists_count_by_the_memory_that_they_take() {
    let pair = Pair::start();
    let [mut client, _] = pair.connect("TimeZone\0UTC");
    // Their texts have 0.4 MB in all, and their names take over 10.
    let names = vec!["a"; 2000].join(",");
    for number in 0..100 {
        client.send('P', format!("s{number}\0DROP TABLE {names}\0\0\0").as_bytes());
    }
    assert_eq!(client.pipeline(&[]).state(), "54000");
}

#[test]
fn an_array_of_times_is_the_same_in_a_temporary_table_whatever_the_zone() {
    let pair = Pair::start();
    let mut clients = pair.connect("TimeZone\0Europe/Berlin");
    assert_alike(&mut clients, &format!("CREATE TEMP TABLE peaks AS SELECT t, ARRAY[t, NULL] AS times FROM {MOMENTS}"));
    assert_alike(&mut clients, "SELECT times, times @> ARRAY[t], array_position(times, t) FROM peaks ORDER BY t");
}
