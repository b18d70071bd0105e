//! The console's page, in a real browser, on a secured cluster under load.

mod browser;
mod currency;
mod outside;
mod sql_job;

use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Process, Role, Settings};

use self::browser::Browser;
use crate::command::WEIR;

const SLOWED: &str = "worker 0 of m3";

#[test]
fn the_page_shows_a_cluster_runs_sql_and_names_the_worker_that_is_slowed() {
    let settings = Settings { interval: Duration::from_secs(2), partitions: 6, ..Settings::default() };
    let layout = Layout { machines: 3, workers: 3, is_secure: true, settings, ..Layout::default() };
    let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();
    let _load = Load::start(&cluster);
    let (browser, console) = (Browser::start(), cluster.config().machines[0].address(Role::Machine).to_string());
    browser.open(&format!("https://reader:{}@{console}/", crate::operate::password(&cluster, "reader")));

    every_section_is_filled(&browser);
    sql_is_answered_exactly_and_escaped(&browser);
    records_are_shown_of_a_topic_and_of_a_reject(&browser);
    a_slow_worker_is_named_on_the_first_screen(&browser, &cluster.process("m3", Role::Worker).unwrap());
    assert_eq!(browser.complaints(), Vec::<String>::new());
    sql_is_limited_and_its_errors_are_shown(&browser);
    recoveries_and_counts_outlive_their_coordinator(&browser, &cluster);

    cluster.machines().skip(1).for_each(|machine| cluster.kill(machine).unwrap());
    browser.wait_for("h1", "no quorum: m2 and m3 are down");
    cluster.kill("m1").unwrap();
    browser.wait_for("h1", &format!("{console}, does not answer"));

    let requests: Vec<_> = browser.requests().into_iter().filter(|url| url.starts_with("http")).collect();
    assert!(requests.iter().any(|url| url.ends_with("/api/overview")), "{requests:#?}");
    assert!(requests.iter().all(|url| url.contains(&format!("{console}/"))), "{requests:#?}");
}

fn every_section_is_filled(browser: &Browser) {
    browser.wait_for("#counts tbody", "rejectsduplicate");
    browser.wait_for("#keys tbody", "aggregate");
    let graph = browser.wait_until("#graph .source", |text| !text.lines().next().unwrap().contains("readings0/s"));
    assert!(graph.starts_with("readings"), "{graph}");
    assert_eq!(browser.text("#graph .operator .name"), "accept prices\nprice list\naggregate\ntariff join\naccumulate");
    assert_eq!(browser.text("#graph .sink .name"), "table bills\ntable intervals\ntable held\ntable rejects");
    browser.wait_for("#graph .diamond", "The exchange into accumulate");
    browser.wait_for("#lag svg", "promised: 4 s");
    browser.wait_for("#checkpoints tbody", "worker 0 of m");
    browser.wait_for("#workers tbody", SLOWED);
    browser.wait_for("#recoveries tbody", "the job is starting");
    browser.wait_until("#machines tbody tr", |text| text.lines().filter(|row| row.contains("iB")).count() == 3);
    // The workload is skewed, and that is no fault of any worker's.
    browser.wait_until("h1", |text| !text.contains("worker"));
}

fn run(browser: &Browser, sql: &str) -> String {
    browser.replace_text("#sql textarea", sql);
    browser.click("#sql button");
    browser.wait_until("#sql-outcome", |text| text != "Running…")
}

fn sql_is_answered_exactly_and_escaped(browser: &Browser) {
    let markup = "<img src=x onerror=alert(1)>";
    let outcome = run(browser, &format!("SELECT 9007199254740993, '{markup}', count(*) > 0, NULL FROM bills"));
    assert!(outcome.starts_with("1 row"), "{outcome}");
    assert_eq!(browser.text("#rows td"), format!("9007199254740993\n{markup}\nt\nnull"));
}

fn records_are_shown_of_a_topic_and_of_a_reject(browser: &Browser) {
    browser.wait_for("#groups tbody", "hold:jobreadings");
    browser.wait_for("#topics tbody", "retention.ms=-1");
    browser.choose("#topics", "contracts");
    browser.wait_for("#rows tbody", r#""account":"#);
    browser.choose("#counts", "duplicate");
    browser.wait_for("#rows tbody", "duplicate");
    browser.choose("#rows", "record");
    assert_eq!(browser.wait_for("#rows tbody tr", r#""milli_wh":"#).lines().count(), 1);
}

fn sql_is_limited_and_its_errors_are_shown(browser: &Browser) {
    assert!(run(browser, "SELECT * FROM bills").starts_with("Only the first 1,000 rows"));
    assert!(run(browser, "SELECT * FROM nowhere").contains("nowhere"));
    assert_eq!(browser.text("#rows"), "");
}

/// It is frozen for most of the time, but never for so long that it is taken for dead.
fn a_slow_worker_is_named_on_the_first_screen(browser: &Browser, worker: &Process) {
    browser.evaluate("scrollTo(0, 0)");
    let (slowing, is_over) = mpsc::channel::<()>();
    thread::scope(|scope| {
        let _slowing = slowing;
        scope.spawn(move || {
            while is_over.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
                worker.pause();
                thread::sleep(Duration::from_millis(800));
                worker.resume();
            }
        });
        let sentence = browser.wait_for("h1", &format!("{SLOWED} is slow"));
        assert_eq!(sentence.matches("worker").count(), 1, "{sentence}");
        let is_in_view = "((box) => box.top >= 0 && box.height > 0 && box.bottom <= innerHeight)";
        assert_eq!(
            browser.evaluate(&format!("{is_in_view}(document.querySelector('h1').getBoundingClientRect())")),
            true
        );
    });
}

fn recoveries_and_counts_outlive_their_coordinator(browser: &Browser, cluster: &LocalCluster) {
    let status = cluster.wait_until("led", Duration::from_secs(120), |status| status.job.is_some()).unwrap();
    cluster.process(&status.leader(Role::Coordinator).unwrap().machine, Role::Coordinator).unwrap().kill();
    let recoveries = browser.wait_for("#recoveries tbody", "a new coordinator has taken over");
    assert!(recoveries.contains("the job is starting"), "{recoveries}");

    let before = status.job.unwrap().committed;
    let has_gone_on =
        |status: &weir_cluster::Status| status.job.as_ref().is_some_and(|job| job.committed.0 > before.0 + 1);
    let job = cluster.wait_until("committing", Duration::from_secs(120), has_gone_on).unwrap().job.unwrap();
    run(
        browser,
        &format!("SELECT reason, count(*) FROM rejects WHERE epoch <= {} GROUP BY 1 ORDER BY 1", job.committed.0),
    );
    let counted: Vec<_> = job.counts.0["rejects"].iter().map(|(reason, count)| format!("{reason}{count}")).collect();
    assert_eq!(browser.text("#rows tbody tr"), counted.join("\n"));

    // The chart has two points for each commit, and more commits than this coordinator has made.
    let drawn = || browser.evaluate("document.querySelector('#lag .curve').points.length").as_u64().unwrap() / 2;
    let reaches_back = |status: &weir_cluster::Status| {
        status.job.as_ref().is_some_and(|job| drawn() > job.checkpoints.len() as u64 + 4)
    };
    cluster.wait_until("charted", Duration::from_secs(120), reaches_back).unwrap();
}

/// A skewed workload, for longer than the test lasts.
struct Load(Child);

impl Load {
    fn start(cluster: &LocalCluster) -> Load {
        let workload = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../../checks/workloads/run skew --meters 20000 --seconds 900 --seed 1"
        );
        let mut command = Command::new(WEIR);
        command.args(["load", "--workload", workload, "--dir"]).arg(cluster.dir());
        Load(command.stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
