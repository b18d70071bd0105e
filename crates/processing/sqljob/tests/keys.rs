//! The records of one primary key lie in several partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::plan::{Change, ChangePlan, PlannedMachine};
use weir_catalog::settings::Found;
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_sqljob::Order;

use crate::judge::covered;
use crate::trial::{Record, Trial, plan, settings};

const CUSTOMERS: u64 = 12;

fn prices(more_columns: &str) -> String {
    format!(
        "CREATE SOURCE plans (customer BIGINT PRIMARY KEY, price BIGINT {more_columns}) WITH (topic = 'plans');
        CREATE MATERIALIZED VIEW prices AS SELECT customer, price FROM plans"
    )
}

/// A deletion has to name its row. Any other record goes wherever `key` leads.
fn record(key: u64, customer: u64, price: Option<u64>) -> Record {
    match price {
        Some(price) => (key.to_string(), Some(format!(r#"{{"customer":{customer},"price":{price}}}"#))),
        None => (format!(r#"{{"customer":{customer}}}"#), None),
    }
}

struct Story {
    trial: Trial,
    latest: BTreeMap<u64, Option<u64>>,
}

impl Story {
    async fn start(simulation: &Simulation, order: Option<Order>) -> Story {
        let (statements, job) = plan(&prices(""), &[]);
        Story { trial: Trial::running(simulation, settings(), statements, job, order).await, latest: BTreeMap::new() }
    }

    /// Changes or deletes this share of the rows, and returns once that is acknowledged.
    async fn change(&mut self, share: f64) {
        let (simulation, mut records) = (self.trial.cluster.simulation(), Vec::new());
        for customer in (0..CUSTOMERS).filter(|_| simulation.chance(share)) {
            let price = simulation.chance(0.7).then(|| simulation.number(0..=999));
            self.latest.insert(customer, price);
            records.push(record(simulation.number(0..=99), customer, price));
        }
        self.trial.send("plans", records).await;
    }

    async fn check(&self) {
        let rows = self.latest.iter().filter_map(|(customer, price)| Some(format!("{customer}|{}", (*price)?)));
        let mut rows = Vec::from_iter(rows);
        rows.sort();
        assert_eq!(self.trial.view("prices").await, Ok(rows), "a row is not the latest");
    }

    async fn check_replay(&self, more_columns: &str) {
        self.trial.upgrade(&prices(more_columns)).await.unwrap();
        self.check().await;
    }
}

#[test]
fn the_later_record_counts_in_a_backlog_and_in_a_replay_whatever_the_clocks_do() {
    let story = async |simulation: Simulation| {
        let mut story = Story::start(&simulation, None).await;
        for jump_ms in [0, -900, 600_000, -3000, -1_200_000, -30_000] {
            story.trial.rescale(0);
            story.change(1.0).await;
            for machine in story.trial.cluster.machines().to_vec() {
                machine.jump_clock(jump_ms);
                story.change(0.1).await;
                story.change(0.2).await;
            }
            story.trial.rescale(simulation.number(1..=5) as usize);
            story.check().await;
        }
        story.check_replay(", note TEXT").await;
    };
    assert!(check_seeds(0..4, story).reached["log-corrects-stamp"] > 0);
    for bug in ["last-arrival-of-a-key-wins", "log-orders-by-its-clock"] {
        PlantedBug::new(bug, "a row is not the latest").assert_caught(0..4, story);
    }
}

#[test]
fn without_stamps_the_order_that_the_job_has_seen_holds_through_crashes_and_in_a_replay() {
    check_seeds(0..4, async |simulation| {
        let mut story = Story::start(&simulation, Some(Order::Sightings)).await;
        for round in 0..12 {
            story.trial.rescale(simulation.pick(&[0, 5]));
            story.change(0.5).await;
            story.trial.rescale(simulation.number(1..=5) as usize);
            story.check().await;
            if round % 5 == 4 {
                story.trial.cluster.crash_a_machine();
                story.check_replay(&format!(", note_{round} TEXT")).await;
            }
        }
    });
}

#[test]
fn a_key_whose_order_nobody_has_seen_fails_its_views_until_it_is_sent_again() {
    check_seeds(0..2, async |simulation| {
        let mut story = Story::start(&simulation, Some(Order::Sightings)).await;
        story.trial.rescale(0);
        story.change(1.0).await;
        story.change(1.0).await;
        for workers in [5, 2] {
            story.trial.rescale(workers);
            let error = story.trial.view("prices").await.unwrap_err();
            assert!(error.message.contains("\"plans\" has two records of one primary key, at offset"), "{error}");
        }
        story.change(1.0).await;
        story.check().await;

        story.trial.send("plans", (0..9).map(|key| record(key, 1, Some(5)))).await;
        story.latest.insert(1, Some(5));
        story.check().await;
        story.check_replay(", note TEXT").await;
    });
}

#[test]
fn rows_and_records_of_cluster_version_1_give_way_to_later_ones() {
    check_seeds(0..2, async |simulation| {
        let mut story = Story::start(&simulation, Some(Order::Arrival)).await;
        for _ in 0..3 {
            story.change(0.8).await;
            story.check().await;
            story.trial.cluster.machines().iter().for_each(|machine| machine.jump_clock(-60_000));
            simulation.sleep(Duration::from_secs(21)).await;
        }
        story.trial.order.set(None);
        story.check_replay("").await;
        story.change(0.3).await;
        story.change(0.3).await;
        story.check().await;
        story.check_replay(", note TEXT").await;
    });
}

#[test]
fn without_stamps_what_was_read_at_cluster_version_1_comes_before_all_that_is_sent_later() {
    let story = async |simulation: Simulation| {
        let mut story = Story::start(&simulation, Some(Order::Arrival)).await;
        story.trial.keeps_reserves.set(true);
        story.change(1.0).await;
        story.check().await;
        story.trial.order.set(Some(Order::Sightings));
        story.check_replay("").await;
        story.change(1.0).await;
        story.check().await;
        story.check_replay(", note TEXT").await;
    };
    check_seeds(0..2, story);
    PlantedBug::new("old-records-count-as-newly-read", "a row is not the latest").assert_caught(0..2, story);
}

#[test]
fn without_stamps_a_late_answer_after_a_recovery_lets_no_earlier_record_win() {
    let story = async |simulation: Simulation| {
        let trial = Story::start(&simulation, Some(Order::Sightings)).await.trial;
        let machines = trial.cluster.machines();
        let cut_from_log = async |is_cut: &dyn Fn([usize; 2]) -> bool, seconds| {
            simulation.heal();
            let pairs = (0..machines.len()).flat_map(|from| (0..machines.len()).map(move |to| [from, to]));
            for [from, to] in pairs.filter(|pair| is_cut(*pair)) {
                simulation.block_port(&machines[from], &machines[to], 9092);
            }
            simulation.sleep(Duration::from_secs(seconds)).await;
        };
        let send = async |price| trial.send("plans", [record(simulation.number(0..=99), 1, Some(price))]).await;
        let slow = simulation.number(0..=3) as usize;
        trial.rescale(4);
        cut_from_log(&|pair| pair.contains(&slow), simulation.number(1..=8)).await;
        trial.send("plans", (0..9).map(|key| record(key, 100 + key, None))).await;
        simulation.sleep(Duration::from_secs(2)).await;
        send(1).await;
        simulation.sleep(Duration::from_secs(2)).await;
        cut_from_log(&|_| true, 0).await;
        send(2).await;
        cut_from_log(&|pair| !pair.contains(&slow), 12).await;
        simulation.heal();
        match trial.view("prices").await {
            Ok(rows) => assert_eq!(rows, ["1|2"], "a row is not the latest"),
            Err(error) => assert!(error.message.contains("two records of one primary key"), "{error}"),
        }
    };
    check_seeds(0..120, story);
    PlantedBug::new("late-answer-counts-as-prompt", "a row is not the latest").assert_caught(0..120, story);
}

#[test]
fn without_stamps_a_source_that_comes_back_has_the_order_that_the_job_once_saw() {
    check_seeds(0..2, async |simulation| {
        let mut story = Story::start(&simulation, Some(Order::Sightings)).await;
        for _ in 0..2 {
            story.change(1.0).await;
            story.check().await;
        }
        let sent = story.trial.sent.take();
        for workers in [2, 3] {
            story.trial.upgrade("CREATE SOURCE others (id BIGINT) WITH (topic = 'others')").await.unwrap();
            story.trial.rescale(workers);
            story.trial.settle().await;
        }
        story.trial.sent.replace(sent);
        story.change(0.5).await;
        story.check_replay("").await;
    });
}

#[test]
fn a_changed_source_is_refused_if_nobody_has_noted_the_order_of_a_keys_records() {
    let without_key = prices("").replace("PRIMARY KEY", "");
    let cases =
        [(prices(""), Some(Order::Arrival), None), (without_key, Some(Order::Sightings), Some(Order::Sightings))];
    for (first, before, after) in cases {
        check_seeds(0..1, async move |simulation| {
            let (statements, job) = plan(&first, &[]);
            let trial = Trial::running(&simulation, settings(), statements, job, before).await;
            trial.keeps_reserves.set(true);
            let mut story = Story { trial, latest: BTreeMap::new() };
            for _ in 0..2 {
                story.change(1.0).await;
                story.trial.settle().await;
            }
            story.trial.order.set(after);
            story.trial.upgrade(&first).await.unwrap();
            story.trial.settle().await;
            let refusal = story.trial.upgrade(&prices(", note TEXT")).await.unwrap_err();
            assert!(refusal.contains("--drop 'known order of plans'"), "{refusal}");

            story.trial.upgrade_dropping(&prices(", note TEXT"), "known order of plans").await.unwrap();
            story.trial.view("prices").await.unwrap_err();
            simulation.sleep(Duration::from_secs(21)).await;
            story.change(1.0).await;
            story.check().await;
        });
    }
}

/// Records from before the raise to version 2 have no stamps, so that version could not order them.
#[test]
fn what_was_read_before_the_cluster_version_is_raised_is_not_read_again() {
    let story = async |simulation: Simulation| {
        let settings = weir::Settings { interval: Duration::from_secs(30), ..settings() };
        let trial = Trial::start(&simulation, settings.clone(), &prices("")).await;
        // Only the machines of a plan have a say in the version. A test cluster has none, so it is founded again.
        simulation.plant("stale-file-founds-again");
        let planned = |name: &str| PlannedMachine {
            name: name.into(),
            zone: name.into(),
            workers: 1,
            most_workers: 1,
            ..Default::default()
        };
        let machines = trial.cluster.machines().iter().map(|it| planned(it.name())).collect();
        trial.cluster.tool().meta.execute(Found { machines, settings: settings.to_catalog(&Default::default()) }).await;
        for machine in trial.cluster.machines() {
            machine.processes().iter().for_each(|process| process.install(Versions::NEXT));
            machine.crash();
        }
        simulation.sleep(Duration::from_secs(120)).await;
        let last = trial.settle().await;
        trial.until("an interval begins", async || trial.snapshot().await.epoch() > last).await;
        trial.send("plans", (0..9).map(|customer| record(customer, customer, Some(1)))).await;
        simulation.sleep(Duration::from_secs(2)).await;
        let (tool, generation) = (trial.cluster.tool(), trial.cluster.report().await.unwrap().generation);
        let raised = tool.meta.execute(ChangePlan(Change::RaiseVersion)).await.unwrap();
        assert_eq!(raised.version, ClusterVersion::REHEARSAL);
        trial.until("all is read", async || covered(&trial.snapshot().await).await.values().sum::<usize>() == 9).await;
        let job = weir::Job::new(crate::trial::lay_out(trial.jobs.borrow()[0].1.clone(), None));
        let fit = weir_engine::stored::check_fit(&tool, &job, &[].into()).await.unwrap();
        assert_eq!(fit.generation, Some(generation), "the records were read again");
        let is_laid_out_again = async || trial.cluster.report().await.is_some_and(|it| it.generation > generation);
        trial.until("the job is laid out again", is_laid_out_again).await;
    };
    check_seeds(0..2, story);
    PlantedBug::new("raise-takes-no-checkpoint", "the records were read again").assert_caught(0..2, story);
}
