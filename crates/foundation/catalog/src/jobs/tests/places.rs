//! Where an added job's processes run.

use super::added::add;
use super::*;
use crate::log::DeclareInputs;
use crate::plan::{self, ChangePlan, PlannedMachine};
use crate::settings::Found;

/// Nine machines in three zones, each with so many ports for workers.
fn cluster(most_workers: u16) -> Fixture {
    let mut fixture = Fixture::new(9, 3);
    let machine = |number: usize| PlannedMachine {
        name: number.to_string(),
        zone: (number % 3).to_string(),
        roles: [Role::Store, Role::Coordinator].into(),
        is_voter: number < 3,
        workers: 1,
        most_workers,
        ..PlannedMachine::default()
    };
    fixture.execute(fixture.stores[0], Found { machines: (0..9).map(machine).collect(), settings: Default::default() });
    fixture.catalog.plan.version = ClusterVersion::NEWEST;
    fixture
}

fn set(fixture: &mut Fixture, id: JobId, workers: u16, machines: &[usize]) {
    let settings =
        JobSettings { workers, machines: machines.iter().map(usize::to_string).collect(), ..Default::default() };
    execute(fixture, fixture.stores[0], id, ChangeJob(settings)).unwrap();
}

fn machines(fixture: &Fixture, id: JobId, role: Role) -> Vec<usize> {
    let all = fixture.catalog.plan.jobs[&id].processes();
    all.iter().filter(|it| it.role == role).map(|it| it.machine.parse().unwrap()).collect()
}

/// In how many zones its coordinators run, and its workers, apart from those on the `lost` machines.
fn zones(fixture: &Fixture, id: JobId, lost: &[usize]) -> [usize; 2] {
    [Role::Coordinator, Role::Worker].map(|role| {
        let left = machines(fixture, id, role).into_iter().filter(|it| !lost.contains(it));
        BTreeSet::from_iter(left.map(|it| it % 3)).len()
    })
}

#[test]
fn a_job_that_shrinks_or_gets_more_machines_is_in_two_zones() {
    let mut fixture = cluster(8);
    let id = add(&mut fixture, "side", DeclareInputs::default()).unwrap();
    set(&mut fixture, id, 2, &[0, 3]);
    assert_eq!(zones(&fixture, id, &[]), [1, 1]);
    assert!(!fixture.catalog.plan.jobs[&id].lacks_stand_in(&fixture.catalog.plan.wanted, |_| true), "it is told to");
    for workers in [4, 2, 1] {
        set(&mut fixture, id, workers, &[]);
        assert_eq!(zones(&fixture, id, &[]).map(|count| count.min(2)), [2, 2], "with {workers} workers");
    }
}

#[test]
fn a_process_leaves_a_machine_that_stays_down_and_no_other_moves() {
    let mut fixture = cluster(8);
    let id = add(&mut fixture, "side", DeclareInputs::default()).unwrap();
    let before = machines(&fixture, id, Role::Worker);
    let lost = [before[0], machines(&fixture, id, Role::Coordinator)[0]];
    lost.iter().for_each(|&machine| _ = fixture.change(Change::End(fixture.stores[machine])));
    let is_up = |name: &str| !lost.contains(&name.parse().unwrap());
    for (now_ms, is_exposed) in [(0, true), (10_000, true), (20_000, false)] {
        fixture.catalog.pass_time_to(now_ms);
        fixture.change(Change::Tick);
        assert_eq!(fixture.catalog.plan.jobs[&id].lacks_stand_in(&fixture.catalog.plan.wanted, is_up), is_exposed);
    }
    assert_eq!(zones(&fixture, id, &lost), [2, 2]);
    assert!(lost.contains(&before[1]) || machines(&fixture, id, Role::Worker)[0] == before[1]);
}

#[test]
fn when_ports_are_scarce_each_job_runs_before_any_has_all_of_its_workers() {
    let mut fixture = cluster(4);
    let [large, small] = ["large", "small"].map(|name| add(&mut fixture, name, DeclareInputs::default()).unwrap());
    set(&mut fixture, small, 1, &[8]);
    set(&mut fixture, large, 21, &[]);
    fixture.execute(fixture.stores[0], ChangePlan(plan::Change::Drain("8".into()))).unwrap();
    let placed = [large, small].map(|id| fixture.catalog.plan.jobs[&id].placed_workers());
    assert!(placed[0] < 21 && placed[1] == 1, "{placed:?}");
}
