//! A machine that limps costs no more than one that dies. `weir-simulation sweep` runs many more such cases.

use std::time::Duration;

use weir_simulation::{Ailment, Case, Symptom, Victim};
use weir_simulator::check_seeds;

const SECOND: Duration = Duration::from_secs(1);

fn case(symptom: Symptom, severity: f64, victim: Victim) -> Case {
    let ailment = Ailment { symptom, severity, flapping: None };
    Case { machines: 5, interval: SECOND, victim, ailment, backlog: Duration::ZERO }
}

fn flapping(seconds: u32, case: Case) -> Case {
    Case { ailment: Ailment { flapping: Some(SECOND * seconds), ..case.ailment }, ..case }
}

/// Each case's seed is its place in the list.
fn check<const COUNT: usize>(cases: [Case; COUNT]) {
    check_seeds(0..COUNT as u64, async move |simulation| {
        let case = cases[simulation.seed() as usize];
        let cost = case.run(simulation).await;
        assert!(case.allows(&cost), "{case} costs too much: {cost:?}");
    });
}

#[test]
fn a_slow_link_costs_little() {
    check([
        Case { interval: SECOND * 10, ..case(Symptom::Bandwidth, 0.4, Victim::Broker) },
        Case { machines: 15, ..case(Symptom::Bandwidth, 0.15, Victim::Plain) },
        case(Symptom::Loss, 0.25, Victim::Coordinator),
        case(Symptom::Delay, 150.0, Victim::Voter),
    ]);
}

#[test]
fn a_slow_disk_or_processor_costs_little() {
    check([
        case(Symptom::DiskThroughput, 0.4, Victim::Plain),
        case(Symptom::DiskOperations, 20.0, Victim::Voter),
        case(Symptom::Stops, 200.0, Victim::Broker),
        case(Symptom::Throttling, 0.15, Victim::Coordinator),
    ]);
}

#[test]
fn silence_and_flapping_cost_little() {
    check([
        case(Symptom::Silence, 1.0, Victim::Coordinator),
        Case { machines: 15, ..case(Symptom::Silence, 1.0, Victim::Zone) },
        flapping(15, case(Symptom::Bandwidth, 0.15, Victim::Broker)),
        flapping(3, case(Symptom::Stops, 600.0, Victim::Voter)),
    ]);
}

#[test]
fn nobody_is_dropped_if_all_are_slow_or_behind() {
    check([
        case(Symptom::Delay, 75.0, Victim::All),
        case(Symptom::DiskOperations, 60.0, Victim::All),
        case(Symptom::Throttling, 0.4, Victim::All),
        Case { backlog: SECOND * 60, ..case(Symptom::Bandwidth, 1.5, Victim::All) },
    ]);
}
