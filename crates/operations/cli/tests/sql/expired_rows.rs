//! A query with a condition on a floor's column gets the answer from before the floor, or an error.

use super::client::Client;
use crate::command::succeed;
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

/// `@` is the column, and `?` a time of its type. Each lets nothing through that lies before that time.
const LOWER_BOUNDS: &[&str] = &[
    "@ >= ?",
    "? < @",
    "@ = ?",
    "NOT (@ < ?)",
    "(@ >= ?) IS TRUE",
    "(@ < ?) IS FALSE",
    "@ IS NOT DISTINCT FROM ?",
    "@ IN (?, ? + 1)",
    "@ = ANY (ARRAY[?, ? + 1])",
    "@ BETWEEN ? AND ? + 2",
    "@ >= ? AND 10 / wh > 0",
    "(@ >= ? AND meter = 1 OR @ > ? AND meter = 2)",
    "@ + 1 > ?",
    "@ - 1 >= ?",
    "@ >= (SELECT min(?) FROM meters)",
    "(@, meter) >= (?, 1)",
    "? - @ <= 0",
];
/// These let earlier times through, wherever `?` lies.
const OTHER_CONDITIONS: &[&str] =
    &["@ < ?", "@ <> ?", "NOT (@ >= ?)", "(@ >= ? OR meter = 1)", "@ NOT IN (?, ? + 1)", "(@ >= ?) IS NOT TRUE"];
/// `#` is a condition.
const QUERIES: &[&str] = &[
    "SELECT sum(wh) FROM $ WHERE #",
    "SELECT sum(wh) FILTER (WHERE #) FROM $",
    "SELECT sum(CASE WHEN # THEN wh END) FROM $",
    "SELECT sum(CASE WHEN # THEN wh ELSE 0 END) FROM $",
    "SELECT sum(wh) FROM (SELECT *, lag(wh) OVER (ORDER BY meter) FROM $) d WHERE #",
    "SELECT sum(n * wh) FROM (SELECT *, row_number() OVER (PARTITION BY meter ORDER BY @ DESC) n FROM $) d WHERE #",
    "SELECT sum(wh) FROM meters LEFT JOIN $ USING (meter) WHERE #",
    "SELECT sum(wh) FROM (SELECT meter AS m FROM meters) m LEFT JOIN $ ON m = meter AND #",
    "SELECT sum(wh) FROM (SELECT @, meter, sum(wh) AS wh FROM $ GROUP BY 1, 2) d WHERE #",
    "SELECT sum(wh) FROM (TABLE $ UNION ALL TABLE $) d WHERE #",
    "SELECT (SELECT sum(wh) FROM $ WHERE #) + 1",
    "WITH d AS (SELECT *, wh::float8 AS f FROM $) SELECT sum(wh) FROM (TABLE d UNION ALL TABLE d) u WHERE #",
];
/// Their bounds come from other rows, or apply to a function of the time.
const BOUNDED_OTHERWISE: &[&str] = &[
    "SELECT sum(wh) FROM $ JOIN (SELECT meter, ? AS since FROM meters) m USING (meter) WHERE @ >= since",
    "SELECT sum(wh) FROM $ JOIN (SELECT meter, ? + meter::int4 AS since FROM meters) m ON @ = since",
    "SELECT sum(wh) FROM $ WHERE @ IN (SELECT ? + meter::int4 FROM meters)",
    "SELECT sum(wh) FROM $ d WHERE EXISTS (SELECT 1 FROM meters m WHERE d.@ = ? + m.meter::int4)",
    "SELECT sum(wh) FROM $ d WHERE @ >= (SELECT max(?) FROM meters m WHERE m.meter = d.meter)",
    "SELECT count(*) FROM (SELECT meter FROM $ GROUP BY meter, @ HAVING max(@) >= ?) d",
    "SELECT sum(x) FROM meters m, LATERAL (SELECT sum(wh) AS x FROM $ d WHERE d.meter = m.meter AND @ >= ?) y",
    "SELECT sum((SELECT wh FROM $ d WHERE d.meter = m.meter AND @ >= ? ORDER BY @ LIMIT 1)) FROM meters m",
    "SELECT sum(a.wh) FROM $ a JOIN $ b USING (meter, @) WHERE @ >= ?",
    "SELECT sum(wh) FROM $ WHERE @ >= ANY (SELECT ? + meter::int4 FROM meters)",
    "SELECT sum(wh) FROM $ d WHERE @ >= ? AND @ = (SELECT max(@) FROM $ e WHERE e.meter = d.meter)",
    "SELECT sum(CASE WHEN @ < ? THEN 0.0 ELSE wh END) FROM $",
    "SELECT stddev(CASE WHEN @ >= ? THEN wh END) FROM $",
];
/// Expired rows would have changed the rows that pass.
const NEVER_WHOLE: &[&str] = &[
    "SELECT sum(total) FROM (SELECT @, sum(wh) OVER (ORDER BY @) AS total FROM $) d WHERE @ >= ?",
    "SELECT sum(CASE WHEN @ >= ? THEN 0 ELSE wh END) FROM $",
    "SELECT max(n) FROM (SELECT @ >= ?, count(*) AS n FROM $ GROUP BY 1) d",
    "SELECT count(*) FROM (SELECT meter FROM $ GROUP BY meter HAVING min(@) < ?) d",
    "SELECT sum(wh) FROM (SELECT * FROM $ ORDER BY @ LIMIT 20) d WHERE @ >= ?",
    "SELECT sum(wh) FROM $ GROUP BY meter HAVING max(@) >= ?",
    "SELECT sum(n) FROM (SELECT @, count(*) OVER (PARTITION BY @ + 1) AS n FROM $) d WHERE @ >= ?",
    "SELECT count(*) FROM meters LEFT JOIN $ USING (meter) WHERE @ IS NULL OR @ >= ?",
    "SELECT CASE WHEN @ >= ? THEN wh END FROM $",
];

#[test]
fn a_condition_on_a_floors_column_gives_the_whole_answer_or_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let job = "CREATE SOURCE r (meter BIGINT, t TIMESTAMPTZ, wh BIGINT) WITH (topic = 'r');
        CREATE MATERIALIZED VIEW daily AS SELECT meter, t::date AS day, wh FROM r;
        CREATE MATERIALIZED VIEW seconds AS SELECT meter, extract(epoch FROM t)::int8 AS at, wh FROM r;
        CREATE MATERIALIZED VIEW meters AS SELECT meter, count(*) AS readings FROM r GROUP BY meter;";
    std::fs::write(dir.path().join("job.sql"), job).unwrap();
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 500ms");
    let send = r#"today=$(date -u +%F); for meter in 1 2; do for back in $(seq 20); do
            echo "$meter|{\"meter\": $meter, \"wh\": $((back % 7 + 1)), \"t\": \"$(date -u -d "$today $back days ago" +%FT%TZ)\"}"
        done; done | send r; wait_for 40; echo $LEDGER"#;
    let url = shell.run(&format!("{HELPERS}connect; {send}\n"));
    let address = url.split(['@', '/']).nth(3).unwrap();
    succeed(&dir, "epoch keep whole --dir data");
    let (mut now, mut before) = (Client::connect(address), Client::connect(address));
    before.rows("SET weir.epoch = 'whole'");

    for (table, column, day) in [("daily", "day", 1), ("seconds", "at", 86_400)] {
        succeed(&dir, &format!("table retain {table} --by {column} --for 8days --delete --dir data"));
        let newest = now.row(&format!("SELECT max({column}) FROM {table}"));
        let newest = if day == 1 { format!("date '{newest}'") } else { format!("{newest}::int8") };
        let mut check = |query: &str, days_back: u32, is_whole: bool| {
            let time = format!("({newest} - {})", days_back * day);
            let sql = query.replace('$', table).replace('@', column).replace('?', &time);
            match is_whole {
                true => assert_eq!(now.rows(&sql), before.rows(&sql), "{sql}"),
                false => now.fails(&sql, "72000"),
            }
        };
        let bounded = QUERIES.iter().flat_map(|query| LOWER_BOUNDS.iter().map(|bound| query.replace('#', bound)));
        for query in bounded.chain(BOUNDED_OTHERWISE.iter().map(|it| it.to_string())) {
            check(&query, 4, true);
            check(&query, 15, false);
        }
        for (query, other) in QUERIES.iter().flat_map(|query| OTHER_CONDITIONS.iter().map(move |it| (query, it))) {
            check(&query.replace('#', other), 4, false);
            check(&query.replace('#', &format!("{other} AND @ > ? - 1")), 4, true);
        }
        NEVER_WHOLE.iter().for_each(|query| check(query, 4, false));
        check("SELECT sum(wh) FROM $ d WHERE @ = (SELECT max(@) FROM $ e WHERE e.meter = d.meter)", 0, true);
        check("SELECT sum(wh) FROM $ WHERE (meter, @) IN (SELECT meter, max(@) FROM $ GROUP BY meter)", 0, true);
        let functions: &[&str] = match day {
            1 => {
                &["date_trunc('day', @) >= ?", "extract(epoch FROM @) >= extract(epoch FROM ?)", "@::timestamptz >= ?"]
            }
            _ => &["to_timestamp(@) >= to_timestamp(?)", "to_timestamp(@)::date > to_timestamp(?)", "@ / 60 >= ? / 60"],
        };
        for query in functions.iter().map(|it| QUERIES[0].replace('#', it)) {
            check(&query, 4, true);
            check(&query, 15, false);
        }
        // Without a condition on the time, a query reads what is left.
        let left: u32 =
            now.row(&format!("SELECT count(*) FROM {table} JOIN meters USING (meter) WHERE wh > 0")).parse().unwrap();
        assert!((14..=16).contains(&left), "{left}");
    }
}
