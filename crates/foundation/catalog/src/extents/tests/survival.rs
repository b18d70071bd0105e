//! A shape keeps what its size promises, or is refused.

use super::*;
use crate::plan::{Blueprint, Change, ChangePlan, Flaw, Plan, PlannedMachine, Refusal, Survival};
use crate::settings::Found;

const ALL_ROLES: [Role; 4] = [Role::Store, Role::Log, Role::Ledger, Role::Coordinator];

fn machine(number: usize, zone: usize) -> PlannedMachine {
    let (name, zone) = (number.to_string(), zone.to_string());
    PlannedMachine { name, zone, roles: ALL_ROLES.into(), workers: 1, most_workers: 10, ..PlannedMachine::default() }
}

/// The first machines have the voters.
fn shape(machines: usize, zones: usize, voters: usize) -> Blueprint {
    let machines = (0..machines).map(|it| PlannedMachine { is_voter: it < voters, ..machine(it, it % zones) });
    Blueprint { machines: machines.collect(), resting: None }
}

pub(super) fn founded(machines: usize, zones: usize, voters: usize) -> Fixture {
    Fixture::new(machines, zones).found(shape(machines, zones, voters))
}

impl Fixture {
    fn found(mut self, shape: Blueprint) -> Fixture {
        self.execute(self.stores[0], Found { machines: shape.machines, settings: Default::default() });
        self
    }

    pub(super) fn make(&mut self, change: Change) -> Result<Plan, Refusal> {
        let (before, outcome) = (self.catalog.plan.clone(), self.execute(self.stores[0], ChangePlan(change)));
        assert!(outcome.is_ok() || self.catalog.plan == before);
        outcome
    }

    fn set_full(&mut self, stores: &[usize], is_full: bool) {
        stores.iter().for_each(|store| self.execute(self.stores[*store], StoreReady { is_full }));
    }

    /// The numbers of the stores that have a copy of `span`.
    fn holders(&self, span: Span) -> Vec<usize> {
        self.catalog.extents.extents[&span.extent].copies.iter().map(|copy| copy.store.index()).collect()
    }
}

#[test]
fn a_shape_is_judged_by_its_voters_and_their_zones() {
    for (machines, zones, voters, promise) in [
        (1, 1, 1, Survival::Crashes),
        (2, 2, 1, Survival::Crashes),
        (5, 1, 5, Survival::Machine),
        (6, 2, 3, Survival::Machine),
        (5, 3, 3, Survival::Zone),
        (8, 4, 3, Survival::Zone),
        (7, 5, 5, Survival::ZoneAndRestarts),
    ] {
        let shape = shape(machines, zones, voters);
        assert_eq!((shape.promise(), shape.flaws()), (promise, Vec::new()));
    }
    assert!(matches!(shape(5, 5, 3).flaws()[..], [Flaw::TooFewVoters { found: 3, needed: 5, .. }]));
    assert_eq!(shape(5, 4, 5).flaws(), [Flaw::VotersShareZone("0".into())]);
    assert_eq!(shape(6, 2, 5).flaws(), [Flaw::VotersShareZone("1".into())]);
}

#[test]
fn a_cluster_grows_only_as_far_as_its_voters_protect_it() {
    let mut fixture = founded(1, 1, 1);
    fixture.make(Change::Add(machine(1, 1))).unwrap();
    for zone in [0, 2] {
        let refusal = fixture.make(Change::Add(machine(2, zone))).unwrap_err();
        assert!(matches!(refusal, Refusal::Unsafe(Flaw::TooFewVoters { found: 1, .. })), "{refusal}");
    }
    // A fifth zone for three voters, and a third for voters that share one.
    for (machines, zones) in [(4, 4), (4, 2)] {
        let mut fixture = founded(machines, zones, 3);
        let refusal = fixture.make(Change::Add(machine(9, 9))).unwrap_err().to_string();
        assert!(refusal.contains("a --zone that the cluster has"), "{refusal}");
        fixture.make(Change::Add(machine(9, 1))).unwrap();
    }
}

#[test]
fn the_only_voter_is_never_called_empty() {
    let mut shape = shape(2, 2, 1);
    shape.machines[0].roles.remove(&Role::Store);
    let mut fixture = Fixture::new(2, 2).found(shape);
    for change in [Change::Drain, Change::Remove] {
        assert_eq!(fixture.make(change("0".into())), Err(Refusal::OnlyVoter("0".into())));
    }
}

#[test]
fn a_drain_leaves_no_role_in_a_single_zone() {
    for role in [Role::Log, Role::Ledger, Role::Coordinator, Role::Worker] {
        let mut shape = shape(6, 5, 5);
        for machine in &mut shape.machines[2..5] {
            machine.roles.remove(&role);
            if role == Role::Worker {
                (machine.workers, machine.most_workers) = (0, 0);
            }
        }
        let mut fixture = Fixture::new(6, 5).found(shape);
        let flaw = Flaw::TooFewPlaces { role, promised: Survival::ZoneAndRestarts };
        assert_eq!(fixture.make(Change::Drain("1".into())), Err(Refusal::Unsafe(flaw)));
        fixture.make(Change::Drain("5".into())).unwrap();
    }
}

#[test]
fn an_added_machine_is_a_second_broker_only_once_it_has_joined() {
    let mut shape = shape(5, 5, 5);
    shape.machines[2..].iter_mut().for_each(|machine| _ = machine.roles.remove(&Role::Log));
    let mut fixture = Fixture::new(5, 5).found(shape);
    fixture.make(Change::Add(machine(9, 9))).unwrap();
    let flaw = Flaw::TooFewPlaces { role: Role::Log, promised: Survival::ZoneAndRestarts };
    assert_eq!(fixture.make(Change::Drain("1".into())), Err(Refusal::Unsafe(flaw)));
    let store = fixture.register(9, 9, Role::Store, 0);
    fixture.execute(store, JoinAsStore::new(Layout::default()));
    fixture.make(Change::Drain("1".into())).unwrap();
}

#[test]
fn workers_that_may_all_be_lost_together_have_a_spare_elsewhere() {
    let mut shape = shape(7, 5, 5);
    assert_eq!(shape.spare_worker(), None);
    shape.machines.iter_mut().filter(|it| it.zone != "0").for_each(|it| it.workers = 0);
    assert_eq!((shape.workers(), shape.spare_worker()), (2, Some("1")));
    assert_eq!(shape.places()["1"], 0);
}

#[test]
fn with_four_zones_nothing_is_written_on_two_stores() {
    for (zones, full, is_written) in [(3, &[0][..], true), (4, &[0], true), (4, &[0, 1], false), (5, &[0, 1, 2], false)]
    {
        let mut fixture = Fixture::new(zones, zones);
        fixture.set_full(full, true);
        assert_eq!(fixture.execute(fixture.stores[0], AllocateExtent::default()).is_ok(), is_written);
    }
}

#[test]
fn four_zones_of_which_one_is_drained_and_off_write_without_another() {
    let mut fixture = founded(4, 4, 3);
    fixture.make(Change::Drain("3".into())).unwrap();
    fixture.lose(3);
    fixture.lose(2);
    fixture.execute(fixture.stores[0], AllocateExtent::default()).unwrap();
}

#[test]
fn with_two_zones_an_extent_is_whole_only_in_both() {
    let mut fixture = Fixture::new(6, 2);
    let writer = fixture.register(1, 1, Role::Worker, 0);
    fixture.set_full(&[0, 2, 4], true);
    let span = fixture.write(writer);
    assert_eq!((fixture.holders(span).len(), fixture.missing_copies()), (3, 1));

    fixture.set_full(&[0, 2, 4], false);
    fixture.repair();
    let in_first_zone = |holders: Vec<usize>| (holders.len(), holders.iter().filter(|it| *it % 2 == 0).count());
    assert_eq!((in_first_zone(fixture.holders(span)), fixture.missing_copies()), ((3, 1), 0));

    let request = AllocateExtent { dislike: [0, 2, 4].map(StoreId).into(), ..Default::default() };
    let extent = fixture.execute(writer, request).unwrap().extent;
    assert_eq!(in_first_zone(fixture.holders(Span { extent, ..span })), (3, 1));
}

#[test]
fn the_ledgers_extents_have_a_copy_where_they_are_merged_unless_that_store_is_worse_and_the_turn_goes_round() {
    let mut fixture = Fixture::new(5, 5);
    fixture.catalog.plan.version = weir_runtime::version::ClusterVersion::THIRD;
    let nodes = Vec::from_iter((0..5).map(|machine| fixture.register(machine, machine, Role::Ledger, 0)));
    let mut homes = BTreeSet::new();
    for hour in 0..40 {
        fixture.catalog.pass_time_to(hour * 3_600_000);
        let home = nodes.iter().position(|&node| fixture.catalog.merging_node().unwrap().id == node).unwrap();
        homes.insert(home);
        for (writer, is_disliked) in (0..5).flat_map(|writer| [(writer, false), (writer, writer != home)]) {
            let dislike = Vec::from_iter(is_disliked.then_some(StoreId(home as u32)));
            let request = AllocateExtent { is_for_ledger: true, dislike, avoid: Vec::new() };
            let extent = fixture.execute(nodes[writer], request).unwrap().extent;
            let holders = fixture.holders(Span { extent, offset: 0, length: 0 });
            assert!(holders.len() == 3 && holders.contains(&writer), "{holders:?}");
            assert_eq!(holders.contains(&home), !is_disliked, "{holders:?}");
        }
    }
    assert_eq!(homes.len(), 5);
}

#[test]
fn a_machine_that_was_drained_before_it_joined_is_not_counted_on() {
    for machines in [1, 4] {
        let mut fixture = founded(machines, 1, machines.min(3));
        let writer = fixture.register(0, 0, Role::Worker, 0);
        fixture.write(writer);
        fixture.make(Change::Add(machine(9, 9))).unwrap();
        fixture.make(Change::Drain("9".into())).unwrap();
        let store = fixture.register(9, 9, Role::Store, 0);
        fixture.execute(store, JoinAsStore::new(Layout::default()));
        fixture.execute(store, StoreReady { is_full: false });
        fixture.write(writer);
        assert_eq!((fixture.missing_copies(), fixture.copies_on(9)), (0, 0));
        fixture.make(Change::Remove("9".into())).unwrap();
    }
}

#[test]
fn nor_does_it_get_the_only_copy_while_a_cluster_of_one_has_no_room() {
    let mut fixture = founded(1, 1, 1);
    fixture.make(Change::Add(machine(9, 9))).unwrap();
    fixture.make(Change::Drain("9".into())).unwrap();
    let store = fixture.register(9, 9, Role::Store, 0);
    fixture.execute(store, JoinAsStore::new(Layout::default()));
    fixture.execute(store, StoreReady { is_full: false });
    fixture.set_full(&[0], true);
    assert!(fixture.execute(store, AllocateExtent::default()).is_err());
}

#[test]
fn a_second_machine_that_has_joined_cannot_be_drained_though_it_has_no_copy_yet() {
    let mut fixture = founded(1, 1, 1);
    fixture.make(Change::Add(machine(9, 9))).unwrap();
    let store = fixture.register(9, 9, Role::Store, 0);
    fixture.execute(store, JoinAsStore::new(Layout::default()));
    assert!(matches!(fixture.make(Change::Drain("9".into())), Err(Refusal::TooFewStores { left: 1, needed: 2 })));
}

/// Whichever serving stores are full, down or suspected by the writer, and whether or not the drained ones have voters.
#[test]
fn serving_stores_alone_have_the_fewest_copies_of_every_write() {
    for (machines, zones, voters, drained, fewest) in [
        (5, 3, 3, &[3, 4][..], 2),
        (5, 3, 3, &[0, 1], 2),
        (4, 4, 3, &[0], 2),
        (6, 5, 5, &[4], 3),
        (5, 1, 5, &[3, 4], 2),
    ] {
        for hindered in 0..1u32 << machines {
            let hindered = Vec::from_iter((0..machines).filter(|store| hindered >> store & 1 == 1));
            let ids = || Vec::from_iter(hindered.iter().map(|&store| StoreId(store as u32)));
            let serving = |store: &usize| !drained.contains(store);
            let sound = (0..machines).filter(serving).filter(|store| !hindered.contains(store));
            let places = std::collections::BTreeSet::from_iter(sound.map(|it| if zones > 1 { it % zones } else { it }));
            for way in ["full", "avoided", "disliked"] {
                let mut fixture = founded(machines, zones, voters);
                drained.iter().for_each(|it: &usize| _ = fixture.make(Change::Drain(it.to_string())).unwrap());
                let mut request = AllocateExtent::default();
                match way {
                    "full" => fixture.set_full(&hindered, true),
                    "avoided" => request.avoid = ids(),
                    _ => request.dislike = ids(),
                }
                let case = format!("{machines} machines, {zones} zones, {drained:?} drained, {hindered:?} {way}");
                match fixture.execute(fixture.stores[drained[0]], request) {
                    Ok(Location { extent, .. }) => {
                        let holders = fixture.holders(Span { extent, offset: 0, length: 0 });
                        assert!(holders.iter().copied().filter(serving).count() >= fewest, "{case}: {holders:?}");
                    }
                    Err(_) => assert!(way != "disliked" && places.len() < 3, "{case}: refused"),
                }
            }
        }
    }
}
