//! Changes of shape, and what they do to copies.

use std::collections::BTreeSet;

use super::*;
use crate::job::{BeginGeneration, ClaimJob};
use crate::plan::{self, ChangePlan, Duty, Enact, Plan, PlannedMachine, Refusal, Restarted};
use crate::settings::Found;

impl Fixture {
    /// Asks of a cluster that was founded with one worker on each machine, and three voters. Founding again does nothing.
    fn ask(&mut self, change: plan::Change) -> Result<Plan, Refusal> {
        let founded = |(_, store): (StoreId, &Store)| PlannedMachine {
            name: store.machine.clone(),
            zone: store.zone.clone(),
            roles: [Role::Store, Role::Coordinator].into(),
            is_voter: store.machine.as_str() < "3",
            workers: 1,
            most_workers: 10,
            ..PlannedMachine::default()
        };
        let machines = self.catalog.extents.each_store().map(founded).collect();
        self.execute(self.stores[0], Found { machines, settings: Default::default() });
        self.execute(self.stores[0], ChangePlan(change))
    }

    /// Adds a machine in a zone of its own, which has not started yet.
    fn add(&mut self, machine: usize) -> PlannedMachine {
        let (name, zone) = (machine.to_string(), machine.to_string());
        let roles = [Role::Store, Role::Coordinator].into();
        let new = PlannedMachine { name, zone, roles, ..PlannedMachine::default() };
        self.ask(plan::Change::Add(new.clone())).unwrap();
        new
    }

    fn drain(&mut self, machine: usize) -> Result<Plan, Refusal> {
        self.ask(plan::Change::Drain(machine.to_string()))
    }

    fn remove(&mut self, machine: usize) -> Result<Plan, Refusal> {
        self.ask(plan::Change::Remove(machine.to_string()))
    }

    pub(super) fn copies_on(&self, machine: usize) -> u64 {
        LoadOf(machine.to_string()).answer(&self.catalog).copies
    }

    /// Writes extents that all have a copy on `machine`.
    fn fill(&mut self, machine: usize) -> SessionId {
        let writer = self.register(machine, machine, Role::Worker, 0);
        (0..20).for_each(|_| _ = self.write(writer));
        writer
    }

    fn coordinator(&mut self, machine: usize) -> (SessionId, bool) {
        let session = self.register(machine, machine, Role::Coordinator, 0);
        (session, self.claims(session))
    }

    fn claims(&mut self, session: SessionId) -> bool {
        self.execute(session, ClaimJob(Default::default())).is_ok()
    }
}

fn workers(plan: &Plan) -> Vec<u16> {
    plan.wanted.machines.iter().map(|machine| machine.workers).collect()
}

#[test]
fn a_store_that_was_drained_is_not_waited_for_after_a_restart() {
    let mut fixture = Fixture::new(5, 5);
    fixture.drain(4).unwrap();
    let has_vouched = |machine: &str| ["0", "1", "2"].contains(&machine);
    assert_eq!(fixture.catalog.extents.stores_other_than(has_vouched), (vec!["3"], true));
}

#[test]
fn a_drained_store_is_emptied_without_a_copy_ever_missing_and_only_then_removed() {
    let mut fixture = Fixture::new(5, 5);
    let writer = fixture.fill(4);
    assert_eq!(fixture.remove(4), Err(Refusal::NotDrained("4".into())));
    fixture.drain(4).unwrap();
    fixture.write(writer);
    assert_eq!(fixture.remove(4), Err(Refusal::NotEmpty { machine: "4".into(), copies: 20 }));

    let claimed = fixture.execute(fixture.stores[0], ClaimRepairs { seed: 0 });
    assert_eq!((fixture.copies_on(4), fixture.missing_copies()), (20, 0), "a claim is not yet a copy");
    fixture.execute(fixture.stores[0], AbandonRepair(claimed.iter().map(|it| (it.span.extent, it.copy)).collect()));
    fixture.repair();
    assert_eq!((fixture.copies_on(4), fixture.missing_copies()), (0, 0));

    let removed = fixture.remove(4).unwrap();
    assert_eq!(fixture.remove(4), Ok(removed), "it may be repeated, and an old roster does not bring it back");
    assert_eq!(fixture.ask(plan::Change::Undrain("4".into())), Err(Refusal::NoSuchMachine("4".into())));
    fixture.execute(fixture.stores[4], JoinAsStore::new(Layout { machines: 1, zones: 1 }));
    assert_eq!(fixture.catalog.extents.layout, Layout { machines: 4, zones: 4 });
}

#[test]
fn a_lost_copy_is_replaced_before_any_is_moved_off() {
    let mut fixture = Fixture::new(4, 4);
    let writer = fixture.fill(3);
    fixture.drain(3).unwrap();
    let extent = fixture.write(writer).extent;
    let replica = Locate(vec![extent]).answer(&fixture.catalog).remove(0).unwrap().replicas.remove(0);
    fixture.execute(writer, ReportDamage(vec![(extent, replica.copy)]));
    let claimed = fixture.execute(fixture.stores[replica.store.index()], ClaimRepairs { seed: 0 });
    assert_eq!(claimed[0].span.extent, extent);
}

#[test]
fn a_draining_store_takes_a_copy_rather_than_leave_it_unmade_and_keeps_all_if_undrained() {
    let mut fixture = Fixture::new(4, 4);
    let writer = fixture.fill(3);
    fixture.drain(3).unwrap();
    fixture.execute(fixture.stores[0], StoreReady { is_full: true });
    fixture.write(writer);
    assert_eq!(fixture.copies_on(3), 21);
    fixture.ask(plan::Change::Undrain("3".into())).unwrap();
    assert!(fixture.catalog.extents.repair_queue.is_empty());
}

#[test]
fn a_drain_that_would_leave_too_little_changes_nothing() {
    assert_eq!(Fixture::new(3, 3).drain(0), Err(Refusal::TooFewStores { left: 2, needed: 3 }));
    let mut fixture = Fixture::new(4, 3);
    let founded = fixture.ask(plan::Change::CancelRestart).unwrap();
    assert_eq!(fixture.drain(1), Err(Refusal::TooFewZones { left: 2, needed: 3 }));
    assert_eq!(fixture.catalog.plan, founded);
    fixture.drain(0).unwrap();
    assert_eq!(fixture.drain(3), Err(Refusal::TooFewStores { left: 2, needed: 3 }));
    assert_eq!(fixture.remove(0), Err(Refusal::VotersChanged), "its vote has to move");
}

#[test]
fn workers_are_dealt_evenly_over_zones_and_the_same_request_moves_none() {
    let mut fixture = Fixture::new(6, 3);
    let plan = fixture.ask(plan::Change::Rescale(3)).unwrap();
    let hosts = plan.wanted.machines.iter().filter(|machine| machine.workers > 0);
    assert_eq!(hosts.map(|machine| &machine.zone).collect::<BTreeSet<_>>().len(), 3);
    let plan = fixture.ask(plan::Change::Rescale(20)).unwrap();
    assert!(workers(&plan).iter().all(|count| (3..=4).contains(count)) && plan.wanted.workers() == 20);
    assert_eq!(fixture.ask(plan::Change::Rescale(20)), Ok(plan));
    assert_eq!(workers(&fixture.drain(5).unwrap()), [4, 4, 4, 4, 4, 0]);
    assert_eq!(fixture.ask(plan::Change::Rescale(51)), Err(Refusal::NoRoom { wanted: 51, most: 50 }));
    assert_eq!(fixture.ask(plan::Change::Rescale(0)), Err(Refusal::BadWorkerCount));
}

#[test]
fn old_workers_stay_until_the_coordinator_enacts_the_latest_plan() {
    let mut fixture = Fixture::new(4, 4);
    let (leader, _) = fixture.coordinator(3);
    let (other, _) = fixture.coordinator(0);
    let stale = fixture.ask(plan::Change::Rescale(8)).unwrap().revision;
    let revision = fixture.drain(3).unwrap().revision;
    fixture.execute(leader, Enact { revision: stale, hands_over: false });
    fixture.execute(other, Enact { revision, hands_over: false });
    assert_eq!(fixture.catalog.plan.workers_of("3"), Some(1));

    fixture.execute(leader, Enact { revision, hands_over: true });
    assert_eq!(fixture.catalog.plan.workers_of("3"), Some(0));
    assert!(fixture.execute(leader, BeginGeneration).is_err() && !fixture.claims(leader));
    fixture.change(Change::End(other));
    assert!(fixture.claims(leader), "a draining coordinator is better than none");
}

#[test]
fn a_restart_gives_each_zone_its_turn_and_ignores_those_who_speak_out_of_turn() {
    let mut fixture = Fixture::new(4, 3);
    let plan = fixture.ask(plan::Change::Restart).unwrap();
    let restart = plan.restart_due("0").unwrap();
    assert_eq!(fixture.ask(plan::Change::Restart), Ok(plan));
    for (machine, due) in [("1", "03"), ("0", "3"), ("0", "3"), ("3", "1"), ("1", "2"), ("2", "")] {
        fixture.execute(fixture.stores[0], Restarted { machine: machine.into(), restart });
        let is_due = |name: &&str| fixture.catalog.plan.restart_due(name).is_some();
        assert_eq!(["0", "1", "2", "3"].into_iter().filter(is_due).collect::<String>(), due);
    }
    assert_eq!((&fixture.catalog.plan.restart, &fixture.catalog.plan.in_force.resting), (&None, &None));
}

#[test]
fn an_added_machine_counts_for_copies_only_once_its_store_has_joined() {
    let mut fixture = Fixture::new(1, 1);
    let new = fixture.add(1);
    let plan = fixture.ask(plan::Change::Add(new.clone())).unwrap();
    assert_eq!((plan.wanted.duty_of("1"), fixture.catalog.extents.layout.copies()), (Duty::Serving, 1));
    let twin = PlannedMachine { description: "other".into(), ..new };
    assert_eq!(fixture.ask(plan::Change::Add(twin)), Err(Refusal::NameTaken("1".into())));

    let store = fixture.register(1, 1, Role::Store, 0);
    fixture.execute(store, JoinAsStore::new(Layout::default()));
    assert_eq!(fixture.catalog.extents.layout.copies(), 2);
}

#[test]
fn an_added_machine_that_never_came_replaces_none_and_can_be_taken_out_again() {
    let mut fixture = Fixture::new(3, 3);
    fixture.add(3);
    assert_eq!(fixture.drain(2), Err(Refusal::TooFewStores { left: 2, needed: 3 }));

    for (machines, zones) in [(1, 1), (3, 1), (4, 1)] {
        let mut fixture = Fixture::new(machines, zones);
        fixture.add(9);
        fixture.drain(9).unwrap();
        fixture.remove(9).unwrap();
    }

    // Two zones can take a machine only into one of them.
    let mut fixture = Fixture::new(4, 2);
    let new = PlannedMachine { name: "9".into(), zone: "1".into(), roles: [Role::Store].into(), ..Default::default() };
    fixture.ask(plan::Change::Add(new)).unwrap();
    fixture.drain(9).unwrap();
    fixture.remove(9).unwrap();
}

#[test]
fn a_change_does_not_move_the_only_worker_to_a_machine_that_is_down() {
    let mut fixture = Fixture::new(5, 5);
    fixture.lose(3);
    fixture.lose(4);
    assert_eq!(workers(&fixture.ask(plan::Change::Rescale(1)).unwrap()), [1, 0, 0, 0, 0]);
    assert_eq!(workers(&fixture.drain(0).unwrap()), [0, 1, 0, 0, 0]);
}

#[test]
fn a_drained_machine_is_not_removed_while_no_other_can_do_its_work() {
    let mut fixture = Fixture::new(4, 4);
    fixture.drain(3).unwrap();
    assert!(fixture.coordinator(3).1);
    assert_eq!(fixture.remove(3), Err(Refusal::StandsIn { machine: "3".into(), role: Role::Coordinator }));
    fixture.coordinator(0);
    fixture.remove(3).unwrap();
}

/// It stopped leading when it was taken for dead, and so will never resign.
#[test]
fn a_drained_coordinator_whose_claim_is_refused_does_not_keep_the_job_from_others() {
    let mut fixture = Fixture::new(5, 5);
    let (drained, _) = fixture.coordinator(4);
    let (other, has_claimed) = fixture.coordinator(0);
    assert!(!has_claimed);
    fixture.drain(4).unwrap();
    assert!(!fixture.claims(drained));
    assert!(fixture.claims(other));
}

#[test]
fn an_empty_extent_of_an_idle_writer_does_not_hold_up_a_drain() {
    let mut fixture = Fixture::new(4, 4);
    fixture.drain(3).unwrap();
    let writer = fixture.register(0, 0, Role::Worker, 0);
    fixture.execute(writer, AllocateExtent { avoid: vec![StoreId(2)], ..Default::default() }).unwrap();
    assert_eq!(fixture.copies_on(3), 1);
    assert!(fixture.execute(fixture.stores[2], ClaimRepairs { seed: 0 }).is_empty());
    assert_eq!((fixture.copies_on(3), fixture.missing_copies()), (0, 0));
}
