//! State that a clock frees stays as large as it is, and `explain` says which that is.

use weir_views::{Clock, Plan};

use crate::records::{Job, Row};

const SOURCES: &str = "
    CREATE SOURCE a (k INT, n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '5 s') WITH (topic = 'a', timestamps = 'seconds');
    CREATE SOURCE b (k INT, n INT, t TIMESTAMP, WATERMARK FOR t AS t) WITH (topic = 'b', timestamps = 'seconds');
    CREATE SOURCE c (k INT, n INT, t TIMESTAMPTZ) WITH (topic = 'c', timestamps = 'seconds');";

/// The most entries in each of ten stretches of ten minutes, each with the same records but for their times.
fn entries_over_time(plan: Plan) -> Vec<usize> {
    let (clocks, mut job) = (Vec::from_iter(plan.nodes.iter().map(|it| Clock::Watermark(it.id))), Job::new(plan));
    let epoch = |epoch: i64| {
        for source in ["a", "b", "c"] {
            job.put(source, (0..30).map(|it| format!(r#"{{"k":{},"n":{it},"t":{}}}"#, it % 7, 120 * epoch + 4 * it)));
        }
        job.runner.clocks =
            clocks.iter().chain([&Clock::Now]).map(|it| (*it, (120 * epoch + 111) * 1_000_000)).collect();
        job.run_epoch();
        job.runner.entries()
    };
    Vec::from_iter((0..50).map(epoch)).chunks(5).map(|stretch| *stretch.iter().max().unwrap()).collect()
}

#[test]
fn state_stays_flat_just_where_explain_says_so() {
    for (query, is_flat) in [
        ("SELECT k, window_start, count(DISTINCT n) FROM TUMBLE(a, t, '1 minute') GROUP BY 1, 2", true),
        ("SELECT k, window_end, max(n) FROM HOP(b, t, '1 minute', '5 minutes') GROUP BY 1, 2 EMIT ON WINDOW CLOSE", true),
        ("SELECT date_format(t, 'yyyy-MM-dd HH:mm'), sum(n) FROM a GROUP BY 1", true),
        ("SELECT TUMBLE_END(t, '5 minutes'), sum(n) FROM a GROUP BY TUMBLE(t, '5 minutes')", true),
        ("SELECT DISTINCT ON (window_start) window_start, k FROM TUMBLE(a, t, '1 minute') ORDER BY 1, n", true),
        ("SELECT a.t, b.n FROM a JOIN b ON a.k = b.k AND b.t BETWEEN a.t - INTERVAL '1 minute' AND a.t", true),
        ("SELECT a.t, b.n FROM a LEFT JOIN b ON a.t >= b.t AND a.t <= b.t + INTERVAL '9 s' EMIT ON WINDOW CLOSE", true),
        (
            "SELECT window_start, x.t, x.n FROM TUMBLE(a, t, '1 minute') x
             JOIN (SELECT window_start, max(n) AS n FROM TUMBLE(a, t, '1 minute') GROUP BY 1) y USING (window_start, n)",
            true,
        ),
        ("SELECT k, t, max(n) FROM c WHERE t > now() - INTERVAL '5 minutes' GROUP BY 1, 2", true),
        ("SELECT k, window_start, count(*) FROM TUMBLE(c, t, '1 minute') GROUP BY 1, 2", false),
        ("SELECT to_char(t, 'HH24:MI'), sum(n) FROM a GROUP BY 1", false),
        ("SELECT a.t, b.n FROM a JOIN b ON a.k = b.k AND a.n = b.n AND b.t <= a.t", false),
        ("SELECT a.t, c.n FROM a JOIN c ON a.t = c.t", false),
        ("SELECT t, count(*) FROM (SELECT t FROM a UNION ALL SELECT t FROM c) GROUP BY 1", false),
    ] {
        let plan = Plan::new(&format!("{SOURCES} CREATE MATERIALIZED VIEW v AS {query}")).unwrap();
        assert_eq!(plan.explain().ends_with("No state grows without bound.\n"), is_flat, "{}", plan.explain());
        let entries = entries_over_time(plan);
        assert_eq!(entries[9] <= entries[1] + entries[1] / 4, is_flat, "{query}: {entries:?}");
    }
}

/// A job with the view `v`, and a further source `keyed`.
fn job_of(query: &str) -> Job {
    let keyed =
        "CREATE SOURCE keyed (k INT PRIMARY KEY, n INT, t TIMESTAMPTZ) WITH (topic = 'keyed', timestamps = 'seconds');";
    Job::new(Plan::new(&format!("{SOURCES} {keyed} CREATE MATERIALIZED VIEW v AS {query}")).unwrap())
}

/// Runs an epoch that adds these `rows` of `k`, `n` and `t` to `source`, and sets all clocks. Gives the rows of `v`, or its error.
fn after(job: &mut Job, source: &str, rows: &[[i64; 3]], second: i64) -> Result<Vec<Row>, String> {
    job.put(source, rows.iter().map(|[k, n, t]| format!(r#"{{"k":{k},"n":{n},"t":{t}}}"#)));
    let clocks = job.runner.plan().nodes.iter().map(|it| Clock::Watermark(it.id)).chain([Clock::Now]);
    job.runner.clocks = clocks.map(|it| (it, second * 1_000_000)).collect();
    let rows = job.run_epoch()["v"].rows();
    job.runner.failure("v").map_or(Ok(rows), |it| Err(it.error.message))
}

#[test]
fn no_row_of_an_open_window_is_emitted() {
    for (columns, windows, closed) in [
        ("*", "TUMBLE(a, t, '1 minute')", [1, 4]),
        ("t, window_start AS w", "TUMBLE(a, t, '1 minute')", [1, 4]),
        ("date_trunc('second', t), window_end AS w", "TUMBLE(a, t, '1 minute')", [1, 4]),
        ("date_bin('1 s', t, '2000-01-01'), window_end", "TUMBLE(a, t, '1 minute')", [1, 4]),
        ("date_bin('1 day', window_start, '2000-01-01'), window_start", "TUMBLE(a, t, '1 minute')", [1, 4]),
        ("window_end AS w, date_bin('1 s', t, '2000-01-01')", "TUMBLE(a, t, '1 minute')", [1, 4]),
        ("*", "HOP(a, t, '1 minute', '2 minutes')", [1, 5]),
        ("m, window_start AS w", "TUMBLE((SELECT window_start AS m FROM TUMBLE(a, t, '10 s')), m, '1 minute')", [1, 4]),
        ("t", "a", [3, 4]),
    ] {
        let mut job = job_of(&format!("SELECT {columns} FROM {windows} EMIT ON WINDOW CLOSE"));
        let first = after(&mut job, "a", &[10, 70, 80, 90].map(|t| [1, 1, t]), 90).unwrap();
        assert_eq!([first.len(), after(&mut job, "a", &[], 120).unwrap().len()], closed, "{columns} of {windows}");
    }
}

#[test]
fn a_reader_of_closed_windows_frees_no_group_that_an_open_window_may_add_to() {
    let mut job = job_of(
        "SELECT * FROM TUMBLE(a, t, '1 minute') EMIT ON WINDOW CLOSE;
         CREATE MATERIALIZED VIEW w AS SELECT date_bin('70 s', t, '1970-01-01'), count(*) FROM v GROUP BY 1",
    );
    after(&mut job, "a", &[[1, 1, 10], [1, 1, 65]], 90).unwrap();
    after(&mut job, "a", &[], 120).unwrap();
    assert_eq!(job.run_epoch()["w"].text(), "1970-01-01 00:00:00+00 2");
}

#[test]
fn a_value_that_fails_for_an_open_window_does_not_hide_the_closed_ones() {
    let mut job = job_of("SELECT window_end, 6 / sum(n) FROM TUMBLE(a, t, '1 minute') GROUP BY 1 EMIT ON WINDOW CLOSE");
    assert_eq!(after(&mut job, "a", &[[1, 2, 10], [1, 0, 70]], 70).map(|rows| rows.len()), Ok(1));
    assert_eq!(after(&mut job, "a", &[[1, 3, 80], [1, 0, 130]], 130).map(|rows| rows.len()), Ok(2));
    assert_eq!(after(&mut job, "a", &[], 180), Err("division by zero".into()));
}

#[test]
fn a_row_that_a_join_has_freed_can_be_corrected() {
    for kind in ["", "LEFT"] {
        let on = "a.k = p.k AND a.n / p.n > 5 AND a.t < p.t + INTERVAL '1 minute'";
        let mut job = job_of(&format!("SELECT a.n FROM a {kind} JOIN keyed p ON {on} WHERE a.k = 1"));
        after(&mut job, "keyed", &[[1, 0, 0]], 100).unwrap();
        after(&mut job, "a", &[[1, 100, 110]], 110).unwrap();
        assert_eq!(after(&mut job, "keyed", &[[1, 2, 105]], 110), Ok(vec![vec![Some("100".into())]]));
    }
}

#[test]
fn a_value_of_both_sides_of_a_join_is_compared_with_now() {
    let due = "c.t + p.n * INTERVAL '1 s'";
    let mut job = job_of(&format!(
        "SELECT c.n FROM c JOIN keyed p ON c.k = p.k AND c.n > p.n WHERE {due} < now() AND {due} > now() - INTERVAL '1 minute'"
    ));
    after(&mut job, "keyed", &[[1, 10, 0]], 0).unwrap();
    assert_eq!(after(&mut job, "c", &[[1, 20, 5], [1, 5, 5]], 15).unwrap().len(), 0);
    assert_eq!([16, 74, 75].map(|second| after(&mut job, "c", &[], second).unwrap().len()), [1, 1, 0]);
}

#[test]
fn explain_says_that_a_sink_keeps_closed_windows() {
    for (query, grows) in
        [("SELECT window_end, sum(n) FROM TUMBLE(a, t, '1 h') GROUP BY 1", true), ("SELECT sum(n) FROM a", false)]
    {
        let text =
            format!("{SOURCES} CREATE MATERIALIZED VIEW v AS {query}; CREATE SINK news FROM v WITH (topic = 'news')");
        let text = Plan::new(&text).unwrap().explain();
        assert_eq!(
            text.contains("the sink news keeps each row of v, which grows with each new window_end"),
            grows,
            "{text}"
        );
        assert_eq!(text.ends_with("No state grows without bound.\n"), !grows, "{text}");
    }
}

#[test]
fn what_no_clock_can_decide_is_refused() {
    let view = |query: &str| format!("CREATE MATERIALIZED VIEW v AS {query}");
    let source = |rest: &str| format!("CREATE SOURCE s (k INT, t TIMESTAMP, {rest}) WITH (topic = 's')");
    for (statement, words) in [
        (
            view("SELECT k, count(*) FROM TUMBLE(a, t, '1 h') GROUP BY k, window_start EMIT ON WINDOW CLOSE"),
            "Select window_start",
        ),
        (view("SELECT window_start FROM TUMBLE(c, t, '1 h') EMIT ON WINDOW CLOSE"), "a WATERMARK"),
        (view("SELECT now() FROM a"), "compare a row's time"),
        (view("SELECT k FROM a WHERE t > now() OR k = 1"), "under no OR"),
        (view("SELECT k FROM a WHERE t > now() - INTERVAL '1 month'"), "Months and time zones"),
        (view("SELECT k FROM a WHERE t::time > localtime"), "compare a row's time"),
        (source("WATERMARK FOR k AS k"), "cannot read this WATERMARK"),
        (source("WATERMARK FOR t AS t + INTERVAL '1 s'"), "cannot read this WATERMARK"),
        (source("WATERMARK FOR t AS t - INTERVAL '-1 s'"), "cannot read this WATERMARK"),
        (source("WATERMARK FOR t AS t - INTERVAL '1 s' - INTERVAL '1 month'"), "cannot read this WATERMARK"),
        (source("WATERMARK FOR t AS t - INTERVAL '5 s' + INTERVAL '1 s'"), "cannot read this WATERMARK"),
        (source("WATERMARK FOR t AS t, PRIMARY KEY (k)"), "cannot have a WATERMARK"),
    ] {
        let error =
            Plan::new(&format!("{SOURCES} {statement}")).err().unwrap_or_else(|| panic!("{statement} is accepted"));
        assert!(error.message.contains(words), "{statement}: {error}");
    }
}

#[test]
fn a_view_changes_with_its_emit_clause_and_a_source_can_be_written_down_again() {
    let text = format!("{SOURCES} CREATE MATERIALIZED VIEW v AS SELECT t, count(*) FROM a GROUP BY 1");
    let plan = Plan::new(&text).unwrap();
    let closed = Plan::after(&plan, &(text + " EMIT ON WINDOW CLOSE")).unwrap();
    assert_eq!(closed.nodes.len(), plan.nodes.len() + 1);
    for (node, source) in plan.sources() {
        assert_eq!(Plan::new(&source.statement("s")).unwrap().nodes[0].id, plan.nodes[node].id);
    }
}
