//! Views with every kind of operator, through crashes, rescales and upgrades.

use std::collections::BTreeMap;
use std::time::Duration;

use weir::Settings;
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::trial::{Record, Trial, settings};

const SOURCES: &str = "
    CREATE SOURCE events (id TEXT, customer INT, units BIGINT NOT NULL, day DATE, share FLOAT8 MORE)
        WITH (topic = 'events', dedup_by = 'id', dedup_for = '35 days');
    CREATE SOURCE plans (customer INT PRIMARY KEY, region TEXT, price NUMERIC(18, 2) NOT NULL, seats BIGINT)
        WITH (topic = 'plans')";
/// An upgrade changes `?`, and leaves some of those after the second out.
const VIEWS: [(&str, &str); 14] = [
    ("usage", "SELECT day, sum(units) AS units, customer FROM events GROUP BY customer, day"),
    ("bills", "SELECT customer, sum(units * price) + ? AS owed FROM usage JOIN plans USING (customer) GROUP BY 1"),
    ("large", "SELECT customer, share, units > 8 AS is_largest FROM events WHERE units > 5 + ?"),
    ("totals", "SELECT count(*) AS n, count(DISTINCT region) AS regions, avg(price) FROM plans WHERE seats >= ?"),
    ("extremes", "SELECT region, min(price), max(price + ?) FROM plans GROUP BY region"),
    (
        "per_seat",
        "SELECT customer, sum(units + ?) / seats AS each FROM usage JOIN plans USING (customer) GROUP BY 1, seats",
    ),
    (
        "padded",
        "SELECT u.customer, region FROM usage u FULL JOIN plans p ON p.customer = u.customer AND units > seats + ?",
    ),
    ("pairs", "SELECT a.region, b.seats FROM plans a JOIN plans b ON a.region = b.region AND b.seats > ?"),
    ("unplanned", "SELECT DISTINCT customer FROM usage WHERE customer NOT IN (SELECT seats + ? FROM plans)"),
    ("active", "SELECT region FROM plans p WHERE EXISTS (SELECT FROM plans q WHERE q.seats + ? = p.customer)"),
    (
        "dearest",
        "SELECT * FROM (SELECT region, rank() OVER (ORDER BY seats DESC) AS place FROM plans) r WHERE place <= 3 + ?",
    ),
    ("busiest", "SELECT units FROM usage ORDER BY units DESC LIMIT 2 + ?"),
    (
        "listed",
        "SELECT customer FROM plans UNION ALL SELECT customer FROM events WHERE units = ? UNION ALL VALUES (7), (7)",
    ),
    (
        "shares",
        "SELECT share, max(share)::real, count(*) * interval '1 day' AS days FROM events WHERE units > ? GROUP BY 1",
    ),
];

/// For each of the views, what stands for its `?`. Beyond 2 it is left out.
fn statements(has_note: bool, choices: &[u64; VIEWS.len()]) -> String {
    let views = VIEWS.iter().zip(choices).enumerate().filter(|(place, (_, choice))| *place < 2 || **choice <= 2);
    let views = views.map(|(_, ((name, query), choice))| {
        format!("CREATE MATERIALIZED VIEW {name} AS {};", query.replace('?', &choice.to_string()))
    });
    let sources = SOURCES.replace("MORE", if has_note { ", note TEXT" } else { "" });
    format!("{sources}; {} CREATE SINK owed FROM bills WITH (topic = 'owed')", String::from_iter(views))
}

fn event(simulation: &Simulation) -> Record {
    let (id, units, day) = (simulation.number(0..=600), simulation.number(0..=9), simulation.number(1..=3));
    let customer = simulation.pick(&["null", "0", "1", "1", "1", "1", "2", "3", "4", "5", "6", "7", "\"8\""]);
    let share = simulation.pick(&["null", "0", "0.5", "1e-7"]);
    let id = if id < 20 { "null".into() } else { format!("\"é{id}\"") };
    let value =
        format!(r#"{{"id":{id},"customer":{customer},"units":{units},"day":"2027-01-0{day}","share":{share}}}"#);
    (id, Some(value))
}

fn plan(simulation: &Simulation) -> Record {
    let (customer, price) = (simulation.number(0..=8), simulation.number(1..=5));
    let region = simulation.pick(&["null", "\"\"", "\"north\"", "\"north\"", "\"south\""]);
    let seats = simulation.pick(&["null", "0", "1", "1", "2", "2", "2", "3", "3", "4", "5", "6"]);
    let value = format!(r#"{{"customer":{customer},"region":{region},"price":{price}.25,"seats":{seats}}}"#);
    (format!(r#"{{"customer":{customer}}}"#), simulation.chance(0.8).then_some(value))
}

#[derive(Clone, Copy, PartialEq)]
enum Upgrades {
    None,
    WithReserves,
    Staged,
}

async fn storm(simulation: Simulation, upgrades: Upgrades) {
    let (memory_budget, batch_records) = (simulation.pick(&[64 << 10, 1 << 30]), simulation.pick(&[1, 5, 512]));
    let (mut has_note, mut choices) = (false, [0; VIEWS.len()]);
    let trial = Trial::start(
        &simulation,
        Settings { memory_budget, batch_records, ..settings() },
        &statements(has_note, &choices),
    )
    .await;
    trial.keeps_reserves.set(upgrades == Upgrades::WithReserves);
    // A staged upgrade never switches while one of its views fails.
    let settle = async || {
        if upgrades == Upgrades::Staged {
            simulation.sleep(Duration::from_secs(20)).await;
            trial.cancel().await;
        }
        trial.settle().await
    };
    for _ in 0..10 {
        for _ in 0..3 {
            trial.send("events", (0..simulation.number(0..=30)).map(|_| event(&simulation))).await;
            trial.send("plans", (0..simulation.number(0..=5)).map(|_| plan(&simulation))).await;
            simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_secs(3))).await;
        }
        match simulation.number(0..=[3, 7, 9][upgrades as usize]) {
            0 => trial.cluster.crash_a_machine(),
            1 => trial.rescale(simulation.number(1..=5) as usize),
            2 => simulation.crash_at(simulation.pick(&["worker-after-snapshot", "sink-between-commits"])),
            3 => _ = settle().await,
            8 => _ = trial.cancel().await,
            dice => {
                has_note ^= simulation.chance(0.15);
                choices.iter_mut().filter(|_| simulation.chance(0.3)).for_each(|it| *it = simulation.number(0..=3));
                let dropped = if dice == 9 { "way back" } else { "nothing" };
                let refusal = trial.upgrade_dropping(&statements(has_note, &choices), dropped).await.err();
                let is_just = |it: &String| {
                    it.contains("still catching up") || upgrades == Upgrades::Staged && it.contains("being planned")
                };
                assert!(refusal.as_ref().is_none_or(is_just), "{refusal:?}");
            }
        }
    }
    if upgrades == Upgrades::Staged {
        settle().await;
    }
    assert!(trial.judge().await.answers > 100);

    let mut said = BTreeMap::new();
    for (key, value) in trial.records("owed").await {
        assert_ne!(said.insert(key, value.clone()).flatten(), value, "the sink is wrong: it repeats itself");
    }
    let row = |json: String| json.replace(r#"{"customer":"#, "").replace(r#","owed":"#, "|").replace('}', "");
    assert_eq!(Ok(said.into_values().flatten().map(row).collect()), trial.view("bills").await, "the sink is wrong");
}

#[test]
fn every_epoch_is_the_batch_answer_through_crashes_and_rescales() {
    let reached = check_seeds(0..8, async |simulation| storm(simulation, Upgrades::None).await).reached;
    assert!(reached["operator-gets-an-epoch-in-pieces"] > 0 && reached["view-holds-changes-back"] > 0);
}

/// These clusters have no plan, so no worker would otherwise own keys in two places.
#[test]
fn every_epoch_is_the_batch_answer_while_workers_borrow_keys() {
    let story = async |simulation: Simulation| {
        simulation.plant("a-worker-is-always-away");
        let upgrades = if simulation.seed().is_multiple_of(2) { Upgrades::None } else { Upgrades::Staged };
        storm(simulation, upgrades).await
    };
    assert!(check_seeds(300..306, story).reached.contains_key("workers-borrow-keys"));
}

#[test]
fn every_epoch_is_the_batch_answer_through_upgrades_too() {
    check_seeds(100..108, async |simulation| storm(simulation, Upgrades::WithReserves).await);
}

#[test]
fn every_epoch_is_the_batch_answer_through_staged_upgrades_and_their_cancellations() {
    let reached = check_seeds(200..208, async |simulation| storm(simulation, Upgrades::Staged).await).reached;
    assert!(reached["staged-upgrade-switches"] > 0);
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [
        "views-partial-sums-miss-the-barrier",
        "views-first-record-of-a-key-wins",
        "views-deleted-extreme-stays",
        "views-join-ignores-copies",
        "views-padded-row-stays",
        "views-rank-forgets-runners-up",
    ] {
        PlantedBug::new(bug, "is wrong")
            .assert_caught(0..8, async |simulation| storm(simulation, Upgrades::None).await);
    }
    for bug in [
        "kept-part-takes-history",
        "history-is-taken-for-repeats",
        "history-keeps-its-repeats",
        "state-gives-no-history",
    ] {
        PlantedBug::new(bug, "is wrong")
            .assert_caught(100..108, async |simulation| storm(simulation, Upgrades::WithReserves).await);
    }
}
