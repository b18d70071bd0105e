//! A crash, a power cut, and a power cut everywhere, at every named crash point in the source.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::{log::ConfigureTopic, plan::Change};
use weir_meta::Meta;
use weir_simulation::{Operator, Shape, Trial};
use weir_simulator::{Machine, Process, Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);
const SEEDS_PER_POINT: u64 = 6;
/// A drawn workload may be too thin ever to reach a point: it may close no interval. After this, a sure one joins it.
const DRAWN_WORKLOAD_ALONE: Duration = Duration::from_secs(60);
/// The crates that the simulation runs.
const CRATES: &[&str] = &[
    "foundation/catalog",
    "foundation/consensus",
    "processing/engine",
    "services/kafka",
    "services/ledger",
    "services/log",
    "foundation/meta",
    "processing/state",
    "foundation/store",
    "weir",
];

#[test]
fn the_system_survives_a_crash_at_every_crash_point() {
    let mut names = BTreeSet::new();
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    CRATES.iter().for_each(|name| find_crash_points(&crates.join(name).join("src"), &mut names));
    assert!(names.contains("coordinator-after-decision"), "the search is broken: it found {names:?}");
    let names = Vec::from_iter(names);
    check_seeds(0..names.len() as u64 * SEEDS_PER_POINT, async move |simulation| {
        crash_at(&simulation, &names[(simulation.seed() / SEEDS_PER_POINT) as usize]).await;
    });
}

fn find_crash_points(path: &Path, names: &mut BTreeSet<String>) {
    if let Ok(entries) = path.read_dir() {
        entries.for_each(|entry| find_crash_points(&entry.unwrap().path(), names));
    } else {
        let source = std::fs::read_to_string(path).unwrap();
        names.extend(source.split("crash_point(\"").skip(1).map(|rest| rest.split('"').next().unwrap().to_owned()));
    }
}

async fn crash_at(simulation: &Simulation, name: &str) {
    // An import comes before the first epoch, or not at all.
    let (mut shape, is_of_import) = (Shape::restless(), name.starts_with("import-"));
    shape.job.awaits_import = is_of_import;
    shape.import_parts = name.starts_with("import-part").then_some(3);
    shape.has_bucket = name.starts_with("bucket-");
    if name.starts_with("offload-") {
        shape = shape.offloading_log();
    }
    shape.has_moving_votes = name.ends_with("-handover");
    if shape.has_moving_votes {
        // The last machine shares the first one's zone, and has no vote.
        (shape.machines, shape.zones, shape.store) = (6, 5, weir_store::Settings::new(6, 5));
    }
    shape.is_changeable = name.starts_with("plan-") || shape.has_moving_votes;
    shape.has_upgrades = name.starts_with("upgrade-");
    let is_of_rewrite = name.ends_with("-rewrite");
    if is_of_rewrite {
        shape.log_policy.retention.age_ms = 1000;
    }
    let trial = Trial::start(simulation, shape).await;
    if !is_of_import {
        trial.expect_progress().await;
    }
    if is_of_rewrite {
        let tool = Meta::join(&simulation.host(), trial.cluster.tool()).await;
        let changes = [("retention.ms".into(), Some("-1".into()))].into();
        tool.execute(ConfigureTopic { name: "readings".into(), changes, is_trial: false }).await.unwrap();
        tool.leave().await;
    }

    let (machines, has_struck) = (trial.cluster.machines.clone(), Rc::new(Cell::new(false)));
    let (way, struck) = (simulation.seed() % 3, has_struck.clone());
    simulation.at_crash_point(name, move |process: &Process| {
        struck.set(true);
        match way {
            0 => process.crash(),
            1 => process.machine().cut_power(),
            _ => machines.iter().for_each(Machine::cut_power),
        }
    });
    if trial.cluster.shape.has_moving_votes {
        let operator = Operator::new(simulation, &trial.cluster);
        operator.ask(Change::Drain("m1".into())).await.unwrap();
        operator.expect_done().await;
        let removal = operator.removal_of(&trial.cluster.machines[0]).await;
        _ = simulation.host().timeout(SECOND, operator.ask(removal)).await;
    } else if trial.cluster.shape.is_changeable {
        let operator = Operator::new(simulation, &trial.cluster);
        _ = simulation.host().timeout(SECOND, operator.ask(Change::Drain("m2".into()))).await;
    }
    // Some points lie on the paths of recovery and repair, so one machine keeps losing its disks.
    let provoke = async {
        let began = simulation.elapsed();
        while !has_struck.get() {
            let _ =
                simulation.host().timeout(SECOND * 10, simulation.until(Duration::MAX, "", || has_struck.get())).await;
            if !has_struck.get() {
                trial.cluster.machines[0].wipe();
                trial.cluster.machines[0].start();
                simulation.crash_at("coordinator-before-decision");
                if simulation.elapsed() - began >= DRAWN_WORKLOAD_ALONE {
                    trial.input.quicken();
                }
            }
        }
    };
    simulation.within(SECOND * 300, &format!("a process to reach {name}"), provoke).await;

    simulation.sleep(SECOND).await;
    trial.stop_upgrading();
    trial.cluster.machines.iter().for_each(Machine::start);
    trial.expect_progress().await;
    trial.finish().await;
}
