//! Other engines' spellings, each beside what it means in PostgreSQL's.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_views::{Changes, Coordinates, Plan};

use crate::pair::{Postgres, job};
use crate::records::{Job, View};

const TIMED: &str =
    "CREATE VIEW e AS SELECT id, k, t AS s, to_timestamp(f) AS at, to_timestamp(f)::timestamp AS clock FROM a;";

const VALUES: [(&str, &str); 19] = [
    ("if(k == 1, s, 'no') || ifnull(s, '-')", "CASE WHEN k = 1 THEN s ELSE 'no' END || coalesce(s, '-')"),
    ("split_index(s, '/', k)", "(string_to_array(s, '/'))[k + 1]"),
    ("regexp_extract(s, '(&|^)id=([^&]*)', 2)", "(regexp_match(s, '(&|^)id=([^&]*)'))[2]"),
    (r"regexp_extract(s, '[^\/]+')", "substring(s FROM '[^/]+')"),
    ("instr(s, '/') + 100 * locate('=', s)", "position('/' IN s) + 100 * position('=' IN s)"),
    ("date_format(at, 'yyyy-MM-dd''T''HH:mm:ss.SSS')", r#"to_char(at, 'YYYY-MM-DD"T"HH24:MI:SS.MS')"#),
    ("date_format(clock, 'yyyyMMddHH d/M')", "to_char(clock, 'YYYYMMDD') || to_char(clock, 'HH24 FMDD/FMMM')"),
    ("year(at) * 10000 + month(at) * 100 + dayofmonth(at)", "to_char(at, 'YYYYMMDD')::int"),
    ("hour(at) * 10000 + minute(at) * 100 + second(at)", "to_char(at, 'HH24MISS')::int"),
    ("dayofweek(at) * 1000 + dayofyear(at)", "(to_char(at, 'D') || to_char(at, 'DDD'))::int"),
    ("timestampdiff(HOUR, at, to_timestamp(86400))", "trunc(extract(epoch FROM to_timestamp(86400) - at) / 3600)"),
    ("timestampadd(MONTH, k, clock)", "clock + make_interval(months := k)"),
    ("from_unixtime(unix_timestamp(clock))", "date_trunc('second', clock)::text"),
    ("to_timestamp_ltz(id * 1001, 3)", "'epoch'::timestamptz + id * interval '1001 milliseconds'"),
    ("convert_tz(from_unixtime(id), 'Asia/Tokyo', 'UTC')", "(to_timestamp(id - 9 * 3600)::timestamp)::text"),
    ("CAST(CAST(`K` AS DOUBLE) AS STRING)", "k::float8::text"),
    ("CAST(at AS TIMESTAMP(3))::text || CAST(at AS TIMESTAMP_LTZ(0))", "at::timestamp(3)::text || at::timestamptz(0)"),
    ("at + INTERVAL '2' MINUTES", "at + interval '2 minutes'"),
    ("clock + make_interval(days := k)", "clock + make_interval(days := k)"),
];

const QUERIES: [(&str, &str); 7] = [
    (
        "SELECT id, n FROM (SELECT id, k FROM e), (SELECT count(*) AS n FROM e) WHERE k = 1",
        "SELECT id, (SELECT count(*) FROM e) FROM e WHERE k = 1",
    ),
    (
        "SELECT e.k, window_start, window_end, count(*) FROM TUMBLE(e, at, INTERVAL '1 day') GROUP BY 1, 2, 3",
        "SELECT k, date_trunc('day', at), date_trunc('day', at) + '1 day', count(*) FROM e WHERE at IS NOT NULL GROUP BY 1, 2",
    ),
    (
        "SELECT id, window_time FROM TABLE(TUMBLE(TABLE e, DESCRIPTOR(clock), INTERVAL '1' HOUR, INTERVAL '10' MINUTES)) w",
        "SELECT id, date_trunc('hour', clock - interval '10 minutes') + '01:09:59.999' FROM e WHERE at IS NOT NULL",
    ),
    (
        "SELECT id, window_start, window_end FROM HOP(e, at, INTERVAL '1 hour', INTERVAL '3 hours')",
        "SELECT id, w, w + '3 hours' FROM e, generate_series(date_trunc('day', at) - interval '1 day', at, '1 hour') w
         WHERE at < w + '3 hours'",
    ),
    (
        "SELECT window_start, max(n) FROM TUMBLE((SELECT window_start, count(*) AS n FROM TUMBLE(e, at, INTERVAL '1 hour')
         GROUP BY 1), window_start, INTERVAL '1 day') GROUP BY 1",
        "SELECT date_trunc('day', h), max(n) FROM (SELECT date_trunc('hour', at) AS h, count(*) AS n FROM e GROUP BY 1) q
         WHERE h IS NOT NULL GROUP BY 1",
    ),
    (
        "SELECT TUMBLE_END(clock, INTERVAL '1' HOUR), count(*) FROM e GROUP BY TUMBLE(clock, INTERVAL '1' HOUR)",
        "SELECT date_trunc('hour', clock) + '1 hour', count(*) FROM e WHERE at IS NOT NULL GROUP BY 1",
    ),
    (
        "SELECT b.id, w.id AS other FROM b JOIN TUMBLE(e, at, INTERVAL '1 day') AS w USING (k) WHERE window_start = '1970-01-01'",
        "SELECT b.id, e.id FROM b JOIN e USING (k) WHERE at::date = '1970-01-01'",
    ),
];

#[test]
fn each_spelling_means_what_postgresql_says() {
    let (postgres, select) = (Postgres::start(), |value| format!("SELECT id, {value} AS value FROM e"));
    let values = VALUES.iter().map(|(own, theirs)| (select(own), select(theirs)));
    let (own, theirs): (Vec<_>, _) = values.chain(QUERIES.map(|(own, theirs)| (own.into(), theirs.into()))).unzip();
    let (mut pair, mut chance) = (postgres.pair_with_views(TIMED, &own, 1), StdRng::seed_from_u64(1));
    pair.queries = theirs;
    let texts = ["NULL", "''", "'a//b/'", "'/x'", "'id=7&id=8'", "'xid=1&id=é/2'"];
    for _ in 0..5 {
        for _ in 0..30 {
            let (id, k, text) =
                (chance.random_range(0..60), chance.random_range(-1..5), texts.choose(&mut chance).unwrap());
            let seconds = chance.random_range(-30..80) * 3600 + chance.random_range(-1..2) * 600;
            let rest = ["", "", ".0005", ".5", ".9996", " + 1800000000.0005", " + NULL"].choose(&mut chance).unwrap();
            let source = ["a", "a", "b"].choose(&mut chance).unwrap();
            pair.put(source, &format!("{id}, {k}, 0, 0, {text}, {seconds}{rest}"));
        }
        pair.delete("a", chance.random_range(0..60));
        assert!(pair.check() > 200);
    }
}

/// What a view makes of one record with a `text`, or why it fails, and whether it needs cluster version 4.
fn value_of(expression: &str, text: &str) -> (String, bool) {
    let view = format!("CREATE MATERIALIZED VIEW v AS SELECT {expression} AS value FROM texts");
    let mut job = Job::new(Plan::new(&format!("CREATE SOURCE texts (s TEXT) WITH (topic = 's'); {view}")).unwrap());
    job.put("texts", [serde_json::json!({ "s": text }).to_string()]);
    let value = job.run_epoch()["v"].text();
    (job.runner.failure("v").map_or(value, |it| it.error.state.code().into()), job.runner.plan().needs_version_4())
}

#[test]
fn patterns_mean_what_they_do_in_java() {
    for (pattern, text, group, is_new) in [
        ("id=([^&]*)&", "id=7&ref=mail&x=1", "7", false),
        ("id=(.*?)&", "id=7&ref=mail&x=1", "7", true),
        ("(a{1,3}?)", "aaa", "a", true),
        ("error: (.*)", "error: first\nsecond", "first", true),
        ("([0-9]+)$", "1\n2", "2", true),
        ("([0-9]+)$", "1 2\r\n", "2", true),
        ("([0-9]+)$", "1\n2\n", "0A000", true),
        ("([0-9]+,?)*", "1,2", "2", false),
        ("([0-9]*,?)*", "1,2", "0A000", true),
        ("(a|b{0,2})+", "ab", "0A000", true),
        (r"\y(foo)", "a foo", "0A000", true),
        ("([[:digit:]])", "1", "0A000", true),
    ] {
        assert_eq!(value_of(&format!("regexp_extract(s, '{pattern}', 1)"), text), (group.into(), is_new), "{pattern}");
    }
    assert_eq!(value_of("regexp_extract('aaa', s)", "a+?"), ("a".into(), true));
}

#[test]
fn zones_mean_what_they_do_in_java() {
    for (zone, clock) in [
        ("GMT+08:00", "10 08:00"),
        ("GMT-0330", "09 20:30"),
        ("GMT+1", "10 01:00"),
        ("CET", "10 02:00"),
        ("PST", "09 17:00"),
        ("EST", "09 19:00"),
        ("Etc/GMT+8", "09 16:00"),
    ] {
        let (utc, local) = ("2027-07-10 00:00:00", format!("2027-07-{clock}:00"));
        assert_eq!(value_of(&format!("convert_tz(s, 'UTC', '{zone}')"), utc), (local.clone(), false), "{zone}");
        assert_eq!(value_of(&format!("convert_tz('{local}', s, 'UTC')"), zone), (utc.into(), true), "{zone}");
    }
}

#[test]
fn what_other_engines_have_and_weir_lacks_is_refused_by_its_name() {
    let nested = format!("SELECT {}t{} FROM a", "split_index(".repeat(20), ", '/', 1)".repeat(20));
    for (query, words) in [
        ("SELECT 1 FROM a JOIN b FOR SYSTEM_TIME AS OF a.id ON true", "FOR SYSTEM_TIME. A plain join"),
        ("SELECT 1 FROM a ASOF JOIN b ON true", "ASOF JOIN"),
        ("SELECT * FROM a MATCH_RECOGNIZE (PARTITION BY k)", "MATCH_RECOGNIZE"),
        ("SELECT count(*) FROM a GROUP BY SESSION(id, 1)", "session() here. Use TUMBLE"),
        ("SELECT proctime() FROM a", "AS PROCTIME()"),
        ("SELECT * FROM TUMBLE(a, id, INTERVAL '1 day')", "the time is a timestamp"),
        ("SELECT * FROM TUMBLE(a, to_timestamp(id), INTERVAL '1 month')", "must be fixed"),
        ("SELECT * FROM HOP(a, to_timestamp(id), INTERVAL '2 hours', INTERVAL '3 hours')", "times any slide"),
        ("SELECT date_format(to_timestamp(id), 'YYYYww') FROM a", "YYYY in the pattern"),
        ("SELECT convert_tz(t, 'UTC', 'UTC+8') FROM a", "such as 'GMT+08:00'"),
        ("SELECT normalize(t, NFC) FROM a", "normalize() is not supported"),
        ("SELECT left(str := t, n := 1) FROM a", "the argument str := t"),
        (&nested, "nested too deeply"),
        ("SELECT 1; INSERT INTO x SELECT 1", "Write CREATE MATERIALIZED VIEW"),
        ("SELECT 1; CREATE SOURCE s (x ARRAY<STRING>) WITH (topic = 't')", "Use JSONB"),
        ("SELECT 1; CREATE SOURCE s (x INT, y AS x + 1) WITH (topic = 't')", "Compute it in a view"),
        ("SELECT 1; CREATE SOURCE s (x INT METADATA FROM 'offset') WITH (topic = 't')", "Make it a bigint"),
        ("SELECT 1; CREATE SOURCE s (headers TEXT METADATA) WITH (topic = 't')", "There are partition"),
    ] {
        let error = Plan::new(&job(&[query.into()])).err().unwrap_or_else(|| panic!("{query} is accepted"));
        assert!(error.message.contains(words), "{query}: {error}");
    }
}

#[test]
fn a_source_has_the_columns_that_it_declares_in_another_engines_words() {
    let text =
        "CREATE SOURCE s (`Code` STRING METADATA FROM 'key' VIRTUAL, `offset` BIGINT METADATA, part INT METADATA FROM
        'partition', sent TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', came AS PROCTIME(), at TIMESTAMP(1), rate DOUBLE,
        PRIMARY KEY (code) NOT ENFORCED) WITH (topic = 's', timestamps = 'milliseconds')";
    let plan = Plan::new(text).unwrap();
    let source = plan.sources().next().unwrap().1;
    assert!(plan.needs_version_3());
    assert_eq!(Plan::new(&source.statement("s")).unwrap().nodes[0].id, plan.nodes[0].id);
    let decode = |value: Option<&str>, appended_ms| {
        let (mut decoder, at) =
            (source.decoder(), Coordinates { partition: 2, offset: 7, timestamp_ms: 1, appended_ms });
        let row = decoder.at(at).record(Some(b"EUR"), value.map(str::as_bytes))?.row;
        Ok::<_, String>(
            View::default().change(&Changes::from_rows([(row, 1)].into_iter(), &plan.nodes[0].types)).text(),
        )
    };
    let about = "EUR 7 2 1970-01-01 00:00:00.001+00 1970-01-01 00:00:02+00";
    for value in
        [r#"{"at": 1799971200150, "rate": 1.5, "code": 3}"#, r#"{"at": "2027-01-15 00:00:00.15", "rate": 1.5}"#]
    {
        assert_eq!(decode(Some(value), Some(2000)), Ok(format!("{about} 2027-01-15 00:00:00.2 1.5")));
    }
    assert_eq!(decode(None, Some(2000)).unwrap(), "EUR NULL NULL NULL NULL NULL NULL");
    assert!(decode(Some(r#"{"at": 1799971200150000}"#), Some(2000)).unwrap_err().contains("before the year 10000"));
    assert!(decode(Some("{}"), None).unwrap_err().contains("LogAppendTime"));
}
