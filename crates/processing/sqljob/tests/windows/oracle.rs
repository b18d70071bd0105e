//! PostgreSQL says which records are late and what each view has, given only the records and what each epoch publishes.

use std::fmt::Write;

use tokio_postgres::{NoTls, SimpleQueryMessage};
use weir_ledger::{Epoch, Scan, Snapshot, Value};
use weir_servers::postgres::Server;
use weir_sql::views::read_directory;

use crate::judge::covered;
use crate::trial::{Trial, view};

const TABLES: &str = "SET timezone = 'UTC';
    CREATE TEMP TABLE sent (topic text, p int, o int, value jsonb);
    CREATE TEMP TABLE appended (topic text, p int, o int, at timestamptz);
    CREATE TEMP TABLE covered (epoch int, topic text, p int, next int);
    CREATE TEMP TABLE watermarks (epoch int, source text, micros bigint);";
/// Both sources have a delay of 5 s.
const VIEWS: &str = "
    CREATE TEMP TABLE clocks AS SELECT epoch, source, 'epoch'::timestamptz + (micros || ' us')::interval AS w FROM watermarks;
    CREATE TEMP TABLE records AS SELECT *, least(t, greatest(at - (t - at), at - interval '10 s')) AS capped FROM (
        SELECT topic, p, o, at, (value->>'id')::int AS id, (value->>'k')::int AS k, (value->>'n')::int AS n,
            'epoch'::timestamptz + (value->>'t' || ' ms')::interval AS t,
            (SELECT min(epoch) FROM covered c WHERE (c.topic, c.p) = (sent.topic, sent.p) AND next > o) AS epoch
        FROM sent JOIN appended USING (topic, p, o)) q;
    CREATE TEMP TABLE judged AS SELECT *, coalesce(
        t < max(capped) OVER (PARTITION BY topic, p ORDER BY o ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW) - interval '5 s'
        OR t < (SELECT w FROM clocks WHERE (source, epoch) = (topic, records.epoch - 1)), false) AS is_late FROM records;
    CREATE TEMP VIEW prefix AS SELECT * FROM judged WHERE epoch <= current_setting('weir.epoch')::int;
    CREATE TEMP VIEW clicks AS SELECT id, k, n, t FROM prefix WHERE topic = 'clicks' AND NOT is_late;
    CREATE TEMP VIEW orders AS SELECT DISTINCT ON (id) id, k, n, t FROM prefix WHERE topic = 'orders' AND NOT is_late ORDER BY id, o;
    CREATE FUNCTION pg_temp.clock(name text) RETURNS timestamptz STABLE LANGUAGE sql
        AS 'SELECT w FROM clocks WHERE source = name AND epoch = current_setting(''weir.epoch'')::int';";
/// A watermark never goes back. It lies between those of the slowest partition and the fastest.
const STRAY_WATERMARKS: &str = "
    SELECT epoch, source FROM clocks c, LATERAL (
        SELECT count(*) AS partitions, min(time) - interval '5 s' AS slowest, max(time) - interval '5 s' AS fastest
        FROM (SELECT max(capped) AS time FROM judged j WHERE topic = source AND j.epoch <= c.epoch AND NOT is_late GROUP BY p) p) q
    WHERE source <> 'now()' AND (partitions = 3 AND (w >= slowest) IS NOT TRUE OR w > fastest)
        OR EXISTS (SELECT FROM clocks b WHERE (b.source, b.epoch + 1) = (c.source, c.epoch) AND b.w > coalesce(c.w, '-infinity'))";

/// Gives how many rows were compared. `query_of` has PostgreSQL's query for a view of the job with some number.
pub async fn judge(trial: &Trial, server: &Server, query_of: impl Fn(usize, &str) -> Option<String>) -> usize {
    let (last, mut script, mut questions) = (trial.settle().await, String::from(TABLES), Vec::new());
    let newest = trial.snapshot().await;
    for ((topic, partition), records) in trial.sent.borrow().iter() {
        for (offset, (_, value)) in records.iter().enumerate() {
            _ = write!(
                script,
                "INSERT INTO sent VALUES ('{topic}', {partition}, {offset}, '{}');",
                value.as_ref().unwrap()
            );
        }
    }
    for row in view(&newest, "appended").await.unwrap() {
        _ = write!(script, "INSERT INTO appended VALUES ('{}');", row.replace('|', "', '"));
    }
    for epoch in 1..=last.0 {
        let snapshot = newest.as_of(Epoch(epoch)).unwrap();
        for ((topic, partition), next) in covered(&snapshot).await {
            _ = write!(script, "INSERT INTO covered VALUES ({epoch}, '{topic}', {partition}, {next});");
        }
        for row in watermarks(&snapshot).await {
            _ = write!(script, "INSERT INTO watermarks VALUES ({epoch}, '{});", row.replace('|', "', "));
        }
        let views = read_directory(&snapshot).await.unwrap().unwrap();
        let job = views.iter().find_map(|it| it.name.strip_prefix("job_")?.parse().ok()).unwrap();
        for (name, query) in views.iter().filter_map(|it| Some((&it.name, query_of(job, &it.name)?))) {
            match view(&snapshot, name).await {
                Err(error) if job > 0 && error.message.contains("catching up") && epoch < last.0 => {}
                rows => questions.push((format!("SET weir.epoch = {epoch}; {query}"), rows.unwrap())),
            }
        }
        let late = format!("SET weir.epoch = {epoch}; SELECT topic, p, o FROM prefix WHERE is_late");
        questions.push((late, table(&snapshot, "rejects", vec![0, 1, 2]).await));
    }
    questions.splice(0..0, [(script + VIEWS, Vec::new()), (STRAY_WATERMARKS.into(), Vec::new())]);
    let answers = std::thread::scope(|scope| scope.spawn(|| ask(server.port, &questions)).join().unwrap());
    for ((question, ours), theirs) in questions.iter().zip(answers) {
        assert_eq!(*ours, theirs, "the answer is wrong: {question}");
    }
    questions.iter().map(|(_, rows)| rows.len()).sum()
}

/// Each name, and its time in microseconds.
pub async fn watermarks(snapshot: &Snapshot) -> Vec<String> {
    match read_directory(snapshot).await.unwrap().unwrap().into_iter().find(|it| it.name == "watermarks") {
        Some(view) => table(snapshot, &view.table, vec![0, 3]).await,
        None => table(snapshot, "watermarks", vec![0, 1]).await,
    }
}

/// Some columns of each row, sorted.
pub async fn table(snapshot: &Snapshot, name: &str, columns: Vec<usize>) -> Vec<String> {
    let rows = snapshot.rows(&Scan { projection: Some(columns), ..Scan::of(name) }).await.unwrap();
    let text = |value: &Value| match value {
        Value::String(text) => String::from_utf8(text.clone()).unwrap(),
        Value::Integer(number) => number.to_string(),
        _ => "NULL".into(),
    };
    let mut rows = Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.iter().map(text)).join("|")));
    rows.sort();
    rows
}

fn ask(port: u16, questions: &[(String, Vec<String>)]) -> Vec<Vec<String>> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (client, connection) =
            tokio_postgres::connect(&format!("host=127.0.0.1 port={port} user=weir"), NoTls).await.unwrap();
        let answer = async {
            let mut answers = Vec::new();
            for (question, _) in questions {
                let messages =
                    client.simple_query(question).await.unwrap_or_else(|error| panic!("{error:?}: {question:.300}"));
                let rows = messages
                    .iter()
                    .filter_map(|it| if let SimpleQueryMessage::Row(row) = it { Some(row) } else { None });
                let rows =
                    rows.map(|row| Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join("|"));
                answers.push_mut(Vec::from_iter(rows)).sort();
            }
            drop(client);
            answers
        };
        futures::future::join(answer, connection).await.0
    })
}
