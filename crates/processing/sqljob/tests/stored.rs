//! What a job in SQL keeps lasts from release to release.
//!
//! `format-1.job` is what the catalog has of [`TEXT`], and `format-1.state` is what that job keeps at cluster version 1:
//! its checkpoint, the
//! ledger's row of views, and their hidden tables. They are released, and never change: raise the job's heading, and go on
//! reading these. `WEIR_RENEW_SAMPLES=1` writes the files that a new format lacks.

use std::collections::BTreeSet;
use std::path::Path;

use serde_json::Value;
use weir::Job;
use weir_engine::stored::Export;
use weir_ledger::Scan;
use weir_simulator::{Simulation, simulate};
use weir_sql::views::{DIRECTORY, read_directory};
use weir_sqljob::{Order, SqlJob};

use crate::trial::{Trial, plan, settings};

/// It has each kind of operator, views with and without keys, one with most types, one that fails, and a sink.
const TEXT: &str = concat!(
    include_str!("../../views/tests/views/stored.sql"),
    "CREATE MATERIALIZED VIEW typed AS SELECT *, used_at::date AS day, units * interval '1 day' AS age,
        units::float8 / 4 AS share, units > 8 AS is_large, 1.5 * units AS cost FROM events WHERE units = 9;
    CREATE MATERIALIZED VIEW failing AS SELECT customer, 6 / customer AS share FROM plans"
);

fn sample(name: &str, renewed: impl FnOnce() -> String) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name);
    if std::env::var_os("WEIR_RENEW_SAMPLES").is_some() && !path.exists() {
        std::fs::write(&path, renewed()).unwrap();
    }
    std::fs::read_to_string(path).unwrap()
}

#[test]
fn the_stored_job_keeps_the_same_state_and_tables_and_an_upgrade_to_itself_changes_neither() {
    let (statements, planned) = plan(TEXT, &[]);
    let job = SqlJob::load(sample("format-1.job", || planned.store() + "\n").trim_end()).unwrap();
    let story = async move |simulation: Simulation| {
        let trial = Trial::running(&simulation, settings(), statements, job.clone(), Some(Order::Arrival)).await;
        let event = |it: u64| {
            let fields = format!(r#""customer":{},"units":{it},"used_at":"2027-01-01T{it:02}:30:00Z""#, it / 22);
            (it.to_string(), Some(format!(r#"{{"id":"é{it}",{fields},"tags":{{"kind":"paid"}}}}"#)))
        };
        trial.send("events", (0..24).chain([3]).map(event)).await;
        let plans = [
            r#"{"customer":0,"price":0.5,"credit":100,"name":"Ada","risk":0.25}"#,
            r#"{"customer":1,"price":0.125,"credit":"20.5","name":"Brook","risk":0.75}"#,
        ];
        // The second comes while the first fails, so it is held back.
        for plan in plans {
            trial.send("plans", [(plan.to_owned(), Some(plan.to_owned()))]).await;
            trial.settle().await;
        }
        assert_eq!(trial.view("rich").await.unwrap(), ["1|14.88"]);
        let (state, tables) = (checkpoint(&trial, job).await, ledger(&trial).await);
        trial.upgrade(TEXT).await.unwrap();
        trial.settle().await;
        let later = ledger(&trial).await;
        assert_eq!(later[1..], tables[1..]);
        String::from_iter(state.into_iter().chain(tables).map(|line| line + "\n"))
    };
    let kept = [0, 1, 2].map(|seed| simulate(seed, story.clone()).value);
    let stored = sample("format-1.state", || kept[0].clone());
    kept.iter().for_each(|kept| assert_eq!(*kept, stored));
}

async fn checkpoint(trial: &Trial, job: SqlJob) -> BTreeSet<String> {
    trial.cluster.take_savepoint("sample").await.unwrap();
    let (tool, job) = (trial.cluster.tool(), Job::new(move |pipeline| job.lay_out(pipeline)));
    let export = Export::open(&tool, &job, "sample").await.unwrap();
    let fingerprints = &serde_json::to_value(export.origin()).unwrap()["fingerprints"];
    let mut lines = BTreeSet::from([format!("fingerprints: {fingerprints}")]);
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    for state in export.states() {
        let visiting = export.for_each(state, |entry| {
            let entry = serde_json::to_value(entry)?;
            let bytes = |part: &Value| serde_json::from_value::<Vec<u8>>(part.clone()).unwrap();
            let (key, mut value) = (bytes(&entry["key"]), bytes(&entry["value"]));
            let mut key = &key[..];
            if state.starts_with("weir_sql_") || state.starts_with("records of") {
                // A bucket differs from cluster to cluster.
                let bucket: u16 = weir_state::decode(&mut key)?;
                if key.starts_with(b"\0{") {
                    assert_eq!(u64::from(bucket), tool.meta.tokenizer().bytes(&key[1..]).0 % 1024);
                }
            } else if state.ends_with("/ids") {
                // So does the time with which an id's value begins.
                let mut rest = &value[..];
                weir_state::decode::<i64>(&mut rest)?;
                value = rest.to_vec();
            }
            lines.insert(format!("{state}: {} {}", hex(key), hex(&value)));
            Ok(())
        });
        visiting.await.unwrap();
    }
    lines
}

/// The row of views, and then the rows of each but the trial's own.
async fn ledger(trial: &Trial) -> Vec<String> {
    let (snapshot, mut lines) = (trial.snapshot().await, Vec::new());
    let views = read_directory(&snapshot).await.unwrap().unwrap();
    let tables = views.iter().filter(|view| !view.name.starts_with("job_")).map(|view| &*view.table);
    for table in [DIRECTORY].into_iter().chain(tables) {
        let projection = Some(Vec::from_iter(0..snapshot.relation(table).unwrap().epoch_column));
        let show = |value: &weir_ledger::Value| match value {
            weir_ledger::Value::String(text) => String::from_utf8_lossy(text).into_owned(),
            other => format!("{other:?}"),
        };
        let line = |row: &Vec<_>| format!("table {table}: {}", Vec::from_iter(row.iter().map(show)).join("|"));
        let rows = snapshot.rows(&Scan { projection, ..Scan::of(table) }).await.unwrap();
        lines.extend(BTreeSet::from_iter(rows.iter().map(line)));
    }
    lines
}
