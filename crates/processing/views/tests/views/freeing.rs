//! State that a clock frees stays as large as it is, and `explain` says which that is.

use weir_views::{Clock, Plan};

use crate::records::Job;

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
