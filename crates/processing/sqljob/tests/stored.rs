//! What a job in SQL keeps lasts from release to release.
//!
//! `format-1.job` is what the catalog has of [`TEXT`], and `format-1.state` is what that job keeps at cluster version 1:
//! its checkpoint, the
//! ledger's row of views, and their hidden tables. They are released, and never change: raise the job's heading, and go on
//! reading these. `WEIR_RENEW_SAMPLES=1` writes the files that a new format lacks.
//!
//! The files of format 2 have what cluster version 2 adds: a reserve, records' positions, sightings and lineage.
//! They are released too.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use weir::Job;
use weir::ask::Changes;
use weir_engine::stored::Export;
use weir_ledger::Scan;
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulator::{Simulation, simulate};
use weir_sql::views::{DIRECTORY, read_directory};
use weir_sqljob::{Order, SqlJob};

use crate::trial::{Trial, lay_out, plan, settings};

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

#[test]
fn a_stored_job_of_cluster_version_2_keeps_the_same_state() {
    let old = "CREATE SOURCE plans (id BIGINT PRIMARY KEY, price INT) WITH (topic = 'plans');
        CREATE MATERIALIZED VIEW prices AS SELECT price / 1 AS price FROM plans";
    let first = plan(old, &[]);
    let (statements, second) =
        plan(&old.replace(" INT", " BIGINT").replace("/ 1", "/ 0"), std::slice::from_ref(&first));
    let renewed =
        || [first.1.store(), second.inheriting(&first.1, None, &[].into()).unwrap().store()].join("\n") + "\n";
    let jobs = Vec::from_iter(sample("format-2.job", renewed).lines().map(|job| SqlJob::load(job).unwrap()));
    let keep = |seed, order| {
        let (jobs, statements) = (jobs.clone(), statements.clone());
        let story = async move |simulation: Simulation| {
            let trial = Trial::running(&simulation, settings(), old.into(), jobs[0].clone(), Some(order)).await;
            let send = async |key: &str, value: Option<&str>| {
                trial.send("plans", [(key.to_owned(), value.map(String::from))]).await;
                trial.settle().await;
            };
            send("1", Some(r#"{"id":1,"price":5}"#)).await;
            send(r#"{"id":2}"#, None).await;
            trial.cluster.upgrade(lay_out(jobs[1].clone(), Some(order)), &[Changes::ANY_PART]).await.unwrap();
            trial.jobs.borrow_mut().push((statements, jobs[1].clone()));
            trial.settle().await;
            send("3", Some(r#"{"id":3,"price":5000000000}"#)).await;
            String::from_iter(checkpoint(&trial, jobs[1].clone()).await.into_iter().map(|line| line + "\n"))
        };
        simulate(seed, story).value
    };
    let kept = [0, 1].map(|seed| [Order::Stamps, Order::Sightings].map(|order| keep(seed, order)).join("\n"));
    let stored = sample("format-2.state", || kept[0].clone());
    kept.iter().for_each(|kept| assert_eq!(*kept, stored));
}

/// Reads the beginning of `bytes` as a `T`, and has `blank` take out its epochs and times, which differ from run to run.
fn blank<T: Serialize + DeserializeOwned>(bytes: &mut Vec<u8>, blank: impl FnOnce(&mut T)) {
    let (mut value, rest) = postcard::take_from_bytes(bytes).unwrap();
    blank(&mut value);
    *bytes = [&postcard::to_stdvec(&value).unwrap(), rest].concat();
}

/// Does that to an entry of cluster version 2.
fn blank_entry(state: &str, key: &mut &[u8], value: &mut Vec<u8>) {
    type Placed = (u8, u32, i64, (i64, i64), Option<(u32, i64)>);
    let inner = |value: &[u8]| weir_state::decode::<Vec<u8>>(&mut { value }).unwrap();
    if state == "the views' tables" {
        let views: BTreeMap<String, (String, Vec<String>, Option<u64>)> = weir_state::decode(&mut &value[..]).unwrap();
        let views = Vec::from_iter(views.into_iter().map(|(name, it)| (name, it.0, it.1, it.2.is_some())));
        *value = postcard::to_stdvec(&views).unwrap();
    } else if state == "unlisted rejects" {
        weir_state::decode::<u32>(key).unwrap();
    } else if state.starts_with("order of ") {
        *value = inner(value);
        match value.len() > 16 {
            true => blank(value, |identity: &mut Option<String>| identity.iter_mut().for_each(String::clear)),
            false => blank(value, |(_, epoch): &mut (i64, i64)| *epoch = 0),
        }
    } else if state.starts_with("node ") && inner(value).first() == Some(&0xff) {
        *value = inner(value);
        blank(value, |(.., ticks, stamp): &mut Placed| (*ticks, *stamp) = ((0, 0), stamp.and(Some((0, 0)))));
    }
}

async fn checkpoint(trial: &Trial, job: SqlJob) -> BTreeSet<String> {
    trial.cluster.take_savepoint("sample").await.unwrap();
    let (tool, job) = (trial.cluster.tool(), Job::new(lay_out(job, trial.order.get())));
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
            } else if trial.order.get() != Some(Order::Arrival) {
                blank_entry(state, &mut key, &mut value);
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

#[test]
fn a_plan_of_an_earlier_release_lets_no_view_pass_for_unread() {
    let text = "CREATE SOURCE s (t TIMESTAMPTZ) WITH (topic = 's');
        CREATE MATERIALIZED VIEW unread AS SELECT t, count(*) AS n FROM s GROUP BY t;
        CREATE MATERIALIZED VIEW events AS SELECT * FROM s;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM events";
    let earlier = crate::trial::as_of_0_3_0(&SqlJob::plan(text, None, 1).unwrap(), &[]);
    let readers = |job: &SqlJob| Vec::from_iter(job.readers().unwrap().into_values());
    let doubts = readers(&earlier);
    assert!(doubts.len() == 2 && doubts.iter().all(|it| it.contains("weir upgrade")), "{doubts:?}");
    assert_eq!(readers(&SqlJob::plan(text, Some(&earlier), 2).unwrap()), ["the view `total` reads it"]);
}

#[test]
fn cluster_version_3_has_the_facts_that_its_release_reads() {
    let text = "CREATE SOURCE s (n INT) WITH (topic = 's');
        CREATE MATERIALIZED VIEW doubled AS SELECT 2 * n AS n FROM s;
        CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM doubled";
    for (newest, read_by) in [(ClusterVersion::THIRD, Some("the view `total`")), (ClusterVersion::FOURTH, None)] {
        simulate(0, async move |simulation: Simulation| {
            simulation.install(Versions { newest, ..Versions::SOURCE });
            let trial = Trial::start(&simulation, settings(), text).await;
            let views = read_directory(&trial.snapshot().await).await.unwrap().unwrap();
            assert_eq!(views[0].read_by.as_deref(), read_by);
            let parts = trial.look_up("the job's parts", "0").await.unwrap();
            assert_eq!(parts.contains("Complete: "), newest == ClusterVersion::FOURTH, "{parts}");

            // At either version, a checkpoint without a flaw lets the view give its rows.
            trial.send("s", [("1".into(), Some(r#"{"n":1}"#.into()))]).await;
            trial
                .upgrade(&format!("{text}; CREATE MATERIALIZED VIEW most AS SELECT max(n) FROM doubled"))
                .await
                .unwrap();
            assert_eq!(trial.view("most").await.unwrap(), ["2"]);
            assert!(trial.look_up("the job's parts", "0").await.unwrap().contains("Lent: "));
        });
    }
}
