//! Watermarks, windows that are freed, interval joins and `now()`, through crashes, rescales and upgrades.

mod idleness;
mod oracle;
mod upgrades;
mod wrong_clocks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use weir::Settings;
use weir_catalog::ledger::{Retain, TimeColumn, TimeUnit};
use weir_servers::postgres::Server;
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_sql::views::read_directory;

use crate::starts::expire_all;
use crate::trial::{Record, Trial, settings};

const SOURCES: &str = "
    CREATE SOURCE clicks (id INT, k INT, n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '5 seconds')
        WITH (topic = 'clicks', timestamps = 'milliseconds', idle_after = '4 seconds');
    CREATE SOURCE orders (id INT, k INT, n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '5' SECOND)
        WITH (topic = 'orders', timestamps = 'milliseconds', dedup_by = 'id', dedup_for = '1 day');
    CREATE SOURCE all_clicks (p INT METADATA FROM 'partition', o BIGINT METADATA FROM 'offset', at AS PROCTIME()) WITH (topic = 'clicks');
    CREATE SOURCE all_orders (p INT METADATA FROM 'partition', o BIGINT METADATA FROM 'offset', at AS PROCTIME()) WITH (topic = 'orders');
    CREATE MATERIALIZED VIEW appended AS SELECT 'clicks' AS topic, * FROM all_clicks UNION ALL SELECT 'orders', * FROM all_orders;";

/// Each has its query, and PostgreSQL's unless that is the same. An upgrade changes `?`, and leaves some of those after the
/// third out. In PostgreSQL's, `TUMBLED(source)` has windows of 4 s.
const VIEWS: [(&str, &str, &str); 15] = [
    (
        "tumbled",
        "SELECT k, window_start, count(*) AS c, count(DISTINCT n) AS d, max(n) AS m FROM TUMBLED(clicks) GROUP BY 1, 2",
        "",
    ),
    (
        "closed",
        "SELECT window_start, window_end, sum(n) AS s FROM TUMBLED(orders) GROUP BY 1, 2 EMIT ON WINDOW CLOSE",
        "SELECT window_start, window_end, sum(n) AS s FROM TUMBLED(orders) WHERE window_end <= pg_temp.clock('orders') GROUP BY 1, 2",
    ),
    (
        "paired",
        "SELECT c.k, o.t FROM clicks c JOIN orders o ON c.k = o.k AND o.t BETWEEN c.t AND c.t + INTERVAL '3 seconds'",
        "",
    ),
    ("busiest", "SELECT window_start, max(c) + ? AS c, min(m) AS m FROM tumbled GROUP BY 1", ""),
    (
        "regrouped",
        "SELECT sum(c) + ? AS c FROM (SELECT k, window_start, count(*) AS c FROM TUMBLED(orders) GROUP BY 1, 2) q",
        "",
    ),
    ("overall", "SELECT count(*) AS windows, sum(s + ?) AS s FROM closed", ""),
    ("pairs", "SELECT k, date_trunc('minute', t) AS minute, count(*) + ? AS c FROM paired GROUP BY 1, 2", ""),
    (
        "hopped",
        "SELECT window_end, sum(n + ?) AS s FROM HOP(clicks, t, INTERVAL '2 seconds', INTERVAL '6 seconds') GROUP BY 1
         EMIT ON WINDOW CLOSE",
        "SELECT w, sum(n + ?) FROM clicks, generate_series(date_bin('2 s', t, 'epoch') + '2 s', t + '6 s', '2 s') w
         WHERE w <= pg_temp.clock('clicks') GROUP BY 1",
    ),
    (
        "top",
        "SELECT * FROM (SELECT k, window_start, rank() OVER (PARTITION BY window_start ORDER BY c DESC) AS r FROM tumbled) q
         WHERE r <= 1 + ?",
        "",
    ),
    (
        "unordered",
        "SELECT c.id, c.t, o.id AS ordered FROM clicks c LEFT JOIN orders o
         ON c.k = o.k AND o.t > c.t - INTERVAL '? seconds' AND o.t < c.t + INTERVAL '2 seconds'",
        "",
    ),
    (
        "beside",
        "SELECT a.k, a.c, b.k AS other, b.s, b.window_start FROM tumbled a
         FULL JOIN (SELECT k, window_start, sum(n) AS s FROM TUMBLED(orders) GROUP BY 1, 2) b
         ON (a.k, a.window_start) = (b.k, b.window_start) AND a.c + ? < b.s",
        "",
    ),
    (
        "together",
        "SELECT date_trunc('second', t) AS t, count(*) AS c FROM (SELECT t FROM clicks WHERE n > ? UNION ALL SELECT t FROM orders) q
         GROUP BY 1",
        "",
    ),
    ("recent", "SELECT k, max(n) AS m, count(*) AS c FROM clicks WHERE n > ? AND t > now() - INTERVAL '7 seconds' GROUP BY k", ""),
    ("ripe", "SELECT k, count(*) + ? AS c FROM orders WHERE t + INTERVAL '1 second' <= now() GROUP BY k", ""),
    (
        "current",
        "SELECT k, c + ? AS c FROM tumbled WHERE window_start = date_bin('4 seconds', now() - INTERVAL '3 seconds', '1970-01-01')",
        "",
    ),
];

type Choices = [u64; VIEWS.len()];

fn statements(choices: &Choices) -> String {
    let views = VIEWS.iter().zip(choices).enumerate().filter(|(place, (_, choice))| *place < 3 || **choice <= 2);
    let views = views.map(|(_, ((name, query, _), choice))| {
        format!("CREATE MATERIALIZED VIEW {name} AS {};", query.replace('?', &choice.to_string()))
    });
    let sink = "CREATE SINK totals FROM closed WITH (topic = 'totals')";
    let text = format!("{SOURCES} {} {sink}", String::from_iter(views));
    tumbled(text, |source| format!("TUMBLE({source}, t, INTERVAL '4 seconds')"))
}

fn postgresqls(choices: &Choices, name: &str) -> Option<String> {
    let query = |place: usize| {
        let (_, own, theirs) = VIEWS[place];
        if theirs.is_empty() { own } else { theirs }.replace('?', &choices[place].to_string())
    };
    let read = Vec::from_iter((0..3).map(|place| format!("{} AS ({})", VIEWS[place].0, query(place)))).join(", ");
    let text = format!("WITH {read} {}", query(VIEWS.iter().position(|it| it.0 == name)?));
    Some(tumbled(text.replace("now()", "pg_temp.clock('now()')"), |source| {
        format!("(SELECT *, w AS window_start, w + '4 s' AS window_end FROM {source}, date_bin('4 s', t, 'epoch') w) q")
    }))
}

fn tumbled(text: String, windows_of: impl Fn(&str) -> String) -> String {
    ["clicks", "orders"].iter().fold(text, |text, it| text.replace(&format!("TUMBLED({it})"), &windows_of(it)))
}

/// Its time is on a grid, so that many lie on the edges of windows. A few producers' clocks are far off.
fn record(simulation: &Simulation, ids: impl Fn(u64) -> bool) -> Option<Record> {
    let (id, k, n) =
        (simulation.number(0..=900), simulation.pick(&["null", "1", "1", "2", "3"]), simulation.number(0..=4));
    let behind_ms = simulation.pick(&[0, 0, 0, 500, 1000, 2000, 4000, 5000, 6000, 9000, 20_000]);
    let ahead_ms = if simulation.chance(0.02) { simulation.pick(&[3000, 30_000, 1_000_000_000]) } else { 0 };
    let t = simulation.host().wall_clock_ms() / 500 * 500 - behind_ms + ahead_ms;
    ids(id).then(|| (id.to_string(), Some(format!(r#"{{"id":{id},"k":{k},"n":{n},"t":{t}}}"#))))
}

async fn storm(simulation: Simulation, server: Arc<Server>) {
    let (memory_budget, batch_records) = (simulation.pick(&[256 << 10, 1 << 30]), simulation.pick(&[1, 5, 512]));
    let mut choices: Choices = std::array::from_fn(|_| simulation.number(0..=4));
    let trial =
        Trial::start(&simulation, Settings { memory_budget, batch_records, ..settings() }, &statements(&choices)).await;
    let mut by_job = BTreeMap::from([(statements(&choices), choices)]);
    for _ in 0..8 {
        let quiet = simulation.number(0..=5) as i32;
        for _ in 0..4 {
            let is_sent = |id: u64| weir_kafka::partition_for_key(id.to_string().as_bytes(), 3) != quiet;
            trial.send("clicks", (0..simulation.number(0..=20)).filter_map(|_| record(&simulation, is_sent))).await;
            trial.send("orders", (0..simulation.number(0..=10)).filter_map(|_| record(&simulation, |_| true))).await;
            simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_secs(4))).await;
        }
        match simulation.number(0..=7) {
            0 => trial.cluster.crash_a_machine(),
            1 => trial.rescale(simulation.number(1..=5) as usize),
            2 => simulation.crash_at(simulation.pick(&["worker-after-snapshot", "sink-between-commits"])),
            3 => _ = trial.cancel().await,
            dice => {
                choices.iter_mut().filter(|_| simulation.chance(0.3)).for_each(|it| *it = simulation.number(0..=3));
                by_job.insert(statements(&choices), choices);
                let dropped = if dice == 7 { "way back" } else { "nothing" };
                let refusal = trial.upgrade_dropping(&statements(&choices), dropped).await.err();
                let is_just = |it: &String| it.contains("still catching up") || it.contains("being planned");
                assert!(refusal.as_ref().is_none_or(is_just), "{refusal:?}");
                if simulation.chance(0.3) {
                    simulation.crash_at("worker-after-snapshot");
                }
            }
        }
    }
    let query_of = |job: usize, name: &str| {
        let jobs = trial.jobs.borrow();
        postgresqls(&by_job[jobs[job].0.rsplit_once("; CREATE MATERIALIZED VIEW job_").unwrap().0], name)
    };
    assert!(oracle::judge(&trial, &server, query_of).await > 5000);
    let sunk = trial.records("totals").await;
    assert_eq!(sunk.len(), BTreeMap::from_iter(sunk.clone()).len(), "the sink is wrong: a closed window has changed");
}

fn start_postgres() -> Arc<Server> {
    Arc::new(Server::start("fsync = off\njit = off"))
}

#[test]
fn every_epoch_is_what_postgresql_answers_through_crashes_rescales_and_upgrades() {
    let server = start_postgres();
    let reached = check_seeds(0..8, async move |simulation| storm(simulation, server.clone()).await).reached;
    assert!(reached["staged-upgrade-switches"] > 0);
    assert!(reached["table-gives-its-rows"] > 0 && reached["freed-rows-are-computed-again"] > 0);
}

/// The storm meets a record below the watermark only by chance. Here each partition wakes with one, and with one at it.
async fn wake_each_partition(simulation: Simulation, server: Arc<Server>) {
    let choices = [0; VIEWS.len()];
    let trial = Trial::start(&simulation, settings(), &statements(&choices)).await;
    let click = |partition, t: i64| (key_in(partition), Some(format!(r#"{{"id":1,"k":1,"n":1,"t":{t}}}"#)));
    for woken in 0..3 {
        let t = simulation.host().wall_clock_ms() + 15_000;
        pass(&trial, 16).await;
        trial.send("clicks", [click((woken + 1) % 3, t)]).await;
        pass(&trial, 5).await;
        trial.send("clicks", [click(woken, t - 5001), click(woken, t - 5000)]).await;
        trial.rescale(2 + woken as usize);
    }
    oracle::judge(&trial, &server, |_, name| postgresqls(&choices, name)).await;
    assert_eq!(crate::rejects::listed(&trial).await, 3);
}

#[test]
fn a_partition_that_wakes_takes_no_record_below_the_watermark() {
    let server = start_postgres();
    let story = async move |simulation| wake_each_partition(simulation, server.clone()).await;
    assert!(check_seeds(0..2, story.clone()).reached["record-is-below-the-floor"] > 0);
    PlantedBug::new("woken-partition-has-no-floor", "is wrong").assert_caught(0..1, story);
}

#[test]
fn planted_bugs_are_caught() {
    let server = start_postgres();
    for bug in [
        "partitions-time-is-forgotten",
        "history-keeps-its-late-records",
        "state-is-freed-during-a-backfill",
        "views-row-falls-due-twice",
    ] {
        let server = server.clone();
        PlantedBug::new(bug, "is wrong")
            .assert_caught(0..8, async move |simulation| storm(simulation, server.clone()).await);
    }
}

fn key_in(partition: i32) -> String {
    let is_in = |key: &String| weir_kafka::partition_for_key(key.as_bytes(), 3) == partition;
    (0..).map(|it: u32| it.to_string()).find(is_in).unwrap()
}

/// The savepoint brings a barrier long before it is expected.
async fn wake_a_partition_just_before_a_savepoint(simulation: Simulation) {
    let job = "CREATE SOURCE events (n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t)
            WITH (topic = 'events', timestamps = 'milliseconds', idle_after = '2 seconds');
        CREATE MATERIALIZED VIEW woken AS SELECT n FROM events WHERE n > 0";
    let trial =
        Trial::start(&simulation, Settings { workers: 1, interval: Duration::from_secs(10), ..settings() }, job).await;
    let send = async |partition, behind_ms| {
        let t = simulation.host().wall_clock_ms() - behind_ms;
        trial.send("events", [(key_in(partition), Some(format!(r#"{{"n":{partition},"t":{t}}}"#)))]).await;
    };
    let is_over = std::cell::Cell::new(false);
    let keep_busy = async {
        while !is_over.get() {
            send(0, 0).await;
            simulation.sleep(Duration::from_millis(100)).await;
        }
    };
    let wake = async {
        simulation.sleep(Duration::from_secs(25)).await;
        let epoch = trial.cluster.epoch().await;
        trial.until("the next epoch", async || trial.cluster.epoch().await > epoch).await;
        simulation.sleep(simulation.duration(Duration::from_secs(4)..Duration::from_secs(6))).await;
        send(1, 3000).await;
        simulation.sleep(Duration::from_millis(100)).await;
        trial.cluster.take_savepoint("early").await.unwrap();
        is_over.set(true);
    };
    futures::join!(keep_busy, wake);
    assert_eq!(trial.view("woken").await, Ok(vec!["1".into()]), "the record was taken for late");
}

#[test]
fn an_early_barrier_takes_no_partition_for_idle_that_has_a_record() {
    check_seeds(0..6, wake_a_partition_just_before_a_savepoint);
    PlantedBug::new("records-of-idle-partitions-gather", "taken for late")
        .assert_caught(0..6, wake_a_partition_just_before_a_savepoint);
}

const EVENTS: &str = "CREATE SOURCE events (n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 'events', timestamps = 'seconds');";

fn windows(source: &str) -> String {
    format!("SELECT window_start, count(*) AS c, 6 / sum(n) AS share FROM TUMBLE({source}, t, '10 s') GROUP BY 1")
}

/// A source of the topic `events` with a watermark, and `more` columns.
fn timed_source(name: &str, more: &str) -> String {
    format!(
        "CREATE SOURCE {name} (n INT, {more} t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 'events', timestamps = 'seconds');"
    )
}

/// Gives the sources of `statements` one more `option`.
fn with(statements: &str, option: &str) -> String {
    statements.replace("timestamps = 'seconds'", &format!("timestamps = 'seconds', {option}"))
}

fn closed_windows(name: &str, source: &str) -> String {
    format!(
        "CREATE MATERIALIZED VIEW {name} AS SELECT sum(n) AS s, window_end FROM TUMBLE({source}, t, '10 s') GROUP BY 2
         EMIT ON WINDOW CLOSE;"
    )
}

/// The sum of each window in the newest epoch, sorted as text.
async fn sums(trial: &Trial, name: &str) -> Vec<String> {
    let rows = crate::trial::view(&trial.snapshot().await, name).await.unwrap();
    rows.iter().map(|row| row.split('|').next().unwrap().to_owned()).collect()
}

/// Sends pairs of `n` and `t`.
async fn send_to(trial: &Trial, partition: i32, records: &[(i64, i64)]) {
    trial
        .send("events", records.iter().map(|(n, t)| (key_in(partition), Some(format!(r#"{{"n":{n},"t":{t}}}"#)))))
        .await;
}

async fn pass(trial: &Trial, seconds: u64) {
    trial.cluster.simulation().sleep(Duration::from_secs(seconds)).await;
}

async fn send(trial: &Trial, n: i64, times: std::ops::Range<u64>) {
    trial.send("events", times.map(|t| (t.to_string(), Some(format!(r#"{{"n":{n},"t":{t}}}"#))))).await;
    trial.settle().await;
}

#[test]
fn closed_windows_outlast_a_change_of_idle_after_and_any_other_that_would_alter_them_is_refused() {
    check_seeds(0..2, async |simulation| {
        let job = |delay: u32, idle_after: u32, more: &str| {
            format!(
                "CREATE SOURCE events (n INT, {more} t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '{delay} seconds')
                 WITH (topic = 'events', timestamps = 'seconds', idle_after = '{idle_after} seconds');
                 CREATE MATERIALIZED VIEW closed AS
                 SELECT window_start, sum(n) AS s FROM TUMBLE(events, t, '10 s') GROUP BY 1 EMIT ON WINDOW CLOSE;
                 CREATE MATERIALIZED VIEW total AS SELECT sum(s) FROM closed"
            )
        };
        let trial = Trial::start(&simulation, settings(), &job(1, 2, "")).await;
        let total_after = async |partition, n: u32, t: u32| {
            trial.send("events", [(key_in(partition), Some(format!(r#"{{"n":{n},"t":{t}}}"#)))]).await;
            simulation.sleep(Duration::from_secs(15)).await;
            trial.view("total").await.unwrap().remove(0)
        };
        total_after(0, 1, 5).await;
        assert_eq!(total_after(0, 10, 25).await, "1");
        assert_eq!(total_after(1, 1000, 6).await, "1");
        trial.upgrade(&job(1, 3600, "")).await.unwrap();
        // The other partitions now hold the watermark back.
        assert_eq!(total_after(0, 100, 45).await, "1");
        trial.upgrade(&job(1, 3, "")).await.unwrap();
        assert_eq!(total_after(0, 0, 46).await, "11");

        for changed in [job(2, 3, ""), job(1, 3, "more INT,")] {
            let refusal = trial.upgrade(&changed).await.unwrap_err();
            assert!(refusal.contains("--drop 'lateness of events'"), "{refusal}");
        }
        trial.upgrade_dropping(&job(2, 3, ""), "lateness of events").await.unwrap();
        assert_eq!(total_after(0, 0, 47).await, "1011");

        let twin = job(1, 4, "").split(';').next().unwrap().replace("SOURCE events", "SOURCE twin");
        let refusal = weir_sqljob::SqlJob::plan(&format!("{}; {twin}", job(1, 3, "")), None, 1).err().unwrap();
        assert!(refusal.to_string().contains("differs only in the length"), "{refusal}");
    });
}

#[test]
fn a_time_that_stands_for_none_is_rejected_and_fails_no_window() {
    check_seeds(0..1, async |simulation| {
        let job = "CREATE SOURCE events (t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 'events');
            CREATE MATERIALIZED VIEW v AS SELECT count(*), max(window_end) > min(window_start) AS any FROM HOP(events, t, '7 days', '14 days')";
        let trial = Trial::start(&simulation, settings(), job).await;
        let days = ["0001-01-01", "0999-12-31", "1000-01-01", "9999-12-31", "9000-01-01", "8999-12-31"];
        trial.send("events", days.map(|day| ("key".into(), Some(format!(r#"{{"t":"{day}T00:00:00Z"}}"#))))).await;
        assert!(trial.view("v").await.unwrap()[0].starts_with("4|"));
    });
}

#[test]
fn once_records_have_expired_freed_windows_come_from_their_views_table_or_are_refused() {
    check_seeds(0..2, async |simulation| {
        let job = |name: &str| format!("{EVENTS} CREATE MATERIALIZED VIEW {name} AS {}", windows("events"));
        let trial = Trial::start(&simulation, settings(), &job("v")).await;
        send(&trial, 1, 0..1000).await;
        expire_all(&trial).await;
        send(&trial, 1, 1000..1015).await;
        let total = "CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(c) FROM w";
        let renamed = format!("{}; {total}; CREATE SINK out FROM w WITH (topic = 'out')", job("w"));
        trial.upgrade_dropping(&renamed, "v").await.unwrap();
        send(&trial, 1, 1015..1020).await;
        assert_eq!(trial.view("total").await, Ok(vec!["102|1020".into()]));
        assert_eq!(trial.view("w").await.unwrap().len(), 102);
        simulation.sleep(Duration::from_secs(2)).await;
        assert_eq!(BTreeMap::from_iter(trial.records("out").await).len(), 102);

        let other = |source| format!("CREATE MATERIALIZED VIEW other AS SELECT sum(c) FROM ({})", windows(source));
        let refusal = trial.upgrade(&format!("{renamed}; {}", other("events"))).await.unwrap_err();
        let recent = refusal.split('`').nth(1).unwrap_or_else(|| panic!("{refusal}"));
        trial.upgrade(&format!("{renamed}; {recent} {}", other("recent_events"))).await.unwrap();
        assert_eq!(trial.view("other").await, Ok(vec!["20".into()]));
    });
}

#[test]
fn a_table_with_a_floor_never_passes_for_a_whole_past() {
    check_seeds(0..2, async |simulation| {
        let job = format!("{EVENTS} CREATE MATERIALIZED VIEW v AS {}", windows("events"));
        let trial = Trial::start(&simulation, settings(), &job).await;
        send(&trial, 1, 0..100).await;
        let table = read_directory(&trial.snapshot().await).await.unwrap().unwrap().remove(0).table;
        let column = TimeColumn { position: 0, null_flag: Some(1), unit: TimeUnit::Microseconds };
        let retain = Retain { table, column, keep: Duration::from_secs(86_400), floor_ms: 50_000 };
        let meta = trial.cluster.tool().meta.clone();
        let revision = meta.query(weir_catalog::job::ReadStaging).await.revision;
        meta.execute(retain).await.unwrap();
        assert!(meta.query(weir_catalog::job::ReadStaging).await.revision > revision, "an earlier plan would pass");
        let total = "CREATE MATERIALIZED VIEW total AS SELECT sum(c) FROM";
        assert!(trial.upgrade(&format!("{job}; {total} v")).await.unwrap_err().contains("has a floor"));
        send(&trial, 1, 100..110).await;
        assert!(trial.view("v").await.unwrap().len() < 11);
        let refusal = trial.upgrade(&format!("{job}; {total} v")).await.unwrap_err();
        assert!(refusal.contains("the view total needs all rows of a view whose table has a floor"), "{refusal}");
        let recent = refusal.split('`').nth(1).unwrap();
        trial.upgrade(&format!("{job}; {recent} {total} ({})", windows("recent_events"))).await.unwrap();
        assert_eq!(trial.view("total").await, Ok(vec!["110".into()]));
    });
}

/// Its table is then behind its node.
async fn read_a_view_that_has_no_answer(simulation: Simulation) {
    let job = format!("{EVENTS} CREATE MATERIALIZED VIEW v AS {}", windows("events"));
    let trial = Trial::start(&simulation, settings(), &job).await;
    send(&trial, 1, 0..50).await;
    send(&trial, 0, 100..101).await;
    trial.upgrade(&format!("{job}; CREATE MATERIALIZED VIEW total AS SELECT sum(c) FROM v")).await.unwrap();
    send(&trial, 1, 101..102).await;
    assert_eq!(trial.view("total").await, Ok(vec!["52".into()]));
}

#[test]
fn a_view_without_an_answer_gives_its_past_from_the_log() {
    check_seeds(0..2, read_a_view_that_has_no_answer);
}
