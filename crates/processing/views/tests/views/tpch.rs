//! TPC-H at a hundredth of scale factor 1. `checks/tpch/tpch.py` makes the changes, and asks DuckDB.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use serde::Deserialize;
use weir_views::Plan;

use crate::records::Job;

#[derive(Deserialize)]
enum Request {
    Job(String),
    Records(String, Vec<(String, Option<String>)>),
    Answers(Vec<String>),
}

#[test]
fn all_22_queries_equal_duckdb_through_inserts_deletes_and_updates() {
    let folder = tempfile::tempdir().unwrap();
    crate::tpch_files::write(0.01, folder.path()).unwrap();
    let mut script = Command::new(std::env::home_dir().unwrap().join(".cache/weir-clients/venv/bin/python"));
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/tpch/tpch.py")).arg(folder.path()).arg("--weir=-");
    let mut script =
        script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("run scripts/install-test-tools");

    let (mut job, mut accesses) = (None, Vec::new());
    for line in BufReader::new(script.stdout.take().unwrap()).lines() {
        match (serde_json::from_str(&line.unwrap()).unwrap(), &mut job) {
            (Request::Job(text), _) => job = Some(Job::new(Plan::new(&text).unwrap())),
            (Request::Records(table, records), Some(job)) => job.send(&table, records),
            (Request::Answers(names), Some(job)) => {
                let views = job.run_epoch();
                let answers =
                    serde_json::to_string(&Vec::from_iter(names.iter().map(|name| (name, views[name].rows()))));
                writeln!(script.stdin.as_mut().unwrap(), "{}", answers.unwrap()).unwrap();
                accesses.push(job.runner.accesses());
            }
            (_, None) => panic!("the job comes first"),
        }
    }
    assert!(script.wait().unwrap().success());
    // The last epoch deletes one order in 150.
    let [_, loading, before, after] = accesses[..] else { panic!("there are four epochs") };
    println!("{loading} accesses to load, and {} for the last epoch", after - before);
    assert!(after - before < loading / 30, "{accesses:?}");
}
