use super::*;
use crate::backups::{AnnouncePoint, Refusal, SpareExtents};
use crate::plan::PlannedMachine;
use crate::references::Miscounted;
use crate::settings::Found;

#[test]
fn a_backup_keeps_only_what_it_has_yet_to_copy_and_only_while_its_session_lasts() {
    let mut fixture = Fixture::new(3, 3);
    let [writer, backup] = [Role::Worker, Role::Tool].map(|role| fixture.register(0, 0, role, 0));
    let copied = fixture.write(writer).extent;
    fixture.execute(backup, SpareExtents::All).unwrap();
    let uncopied = Vec::from_iter((0..1500).map(|_| fixture.write(writer).extent));
    fixture.execute(backup, SpareExtents::From(ExtentId(0))).unwrap();
    let later = fixture.write(writer).extent;
    fixture.change(Change::End(writer));
    assert_eq!([copied, uncopied[0], later].map(|it| fixture.catalog.extents.contains(it)), [true, true, false]);

    fixture.execute(backup, SpareExtents::From(uncopied[0])).unwrap();
    assert_eq!(Vec::from_iter(fixture.catalog.contents().map(|span| span.extent)), uncopied);
    fixture.change(Change::End(backup));
    assert!(Miscounted.answer(&fixture.catalog).is_empty() && fixture.catalog.contents().count() > 0);
    (0..3).for_each(|_| _ = fixture.change(Change::Tick));
    assert_eq!(fixture.catalog.contents().count(), 0);
}

#[test]
fn a_second_backup_is_refused_until_the_first_has_fallen_silent() {
    let mut fixture = Fixture::new(1, 1);
    let [first, second] = [0, 1].map(|index| fixture.register(0, 0, Role::Tool, index));
    fixture.execute(first, SpareExtents::All).unwrap();
    assert_eq!(fixture.execute(second, SpareExtents::All), Err(Refusal::Busy));
    fixture.change(Change::MarkDown(first));
    fixture.execute(second, SpareExtents::All).unwrap();
    fixture.change(Change::MarkUp(first));
    assert_eq!(fixture.execute(first, SpareExtents::Nothing), Err(Refusal::Busy));
}

#[test]
fn a_backup_may_make_room_only_if_no_earlier_one_can_still_write_its_point() {
    for has_announced in [false, true] {
        let mut fixture = Fixture::new(1, 1);
        let [first, second] = [0, 1].map(|index| fixture.register(0, 0, Role::Tool, index));
        fixture.execute(first, SpareExtents::All).unwrap();
        let point = fixture.index;
        if has_announced {
            fixture.execute(first, AnnouncePoint(point)).unwrap();
        }
        fixture.change(Change::MarkDown(first));
        fixture.execute(second, SpareExtents::All).unwrap();
        assert_eq!(fixture.catalog.rules_out_points_after(0, second), !has_announced);
        assert_eq!([first, second].map(|it| fixture.catalog.rules_out_points_after(point, it)), [false, true]);

        fixture.change(Change::End(second));
        fixture.change(Change::MarkUp(first));
        fixture.execute(first, SpareExtents::Nothing).unwrap();
        assert_eq!(fixture.execute(first, AnnouncePoint(point)), Err(Refusal::Busy));
    }
}

#[test]
fn a_restore_deals_whole_sets_of_copies_evenly_and_two_that_differ_share_no_history() {
    let mut fixture = Fixture::new(1, 1);
    let writer = fixture.register(0, 0, Role::Worker, 0);
    for _ in 0..60 {
        let extent = fixture.write(writer).extent;
        fixture.catalog.extents.retain(extent);
    }
    let restore = |machines: usize, zones: usize| {
        let machine = |number: usize| PlannedMachine {
            name: format!("m{number}"),
            zone: (number % zones).to_string(),
            roles: [Role::Store].into(),
            ..PlannedMachine::default()
        };
        let machines = Vec::from_iter((0..machines).map(machine));
        let stores = machines.iter().map(|it| (it.name.clone(), weir_runtime::Address::new(&it.name, 1))).collect();
        let mut catalog = fixture.catalog.clone();
        catalog.move_to(Found { machines, settings: Default::default() }, &stores, Default::default(), false);
        catalog
    };
    for (machines, zones) in [(1, 1), (2, 2), (4, 2), (5, 5), (6, 3), (10, 5)] {
        let catalog = restore(machines, zones);
        for number in 0..machines {
            assert_eq!(LoadOf(format!("m{number}")).answer(&catalog).copies as usize, 60 * machines.min(3) / machines);
        }
        for location in Locate(catalog.contents().map(|span| span.extent).collect()).answer(&catalog) {
            let used = BTreeSet::from_iter(location.unwrap().replicas.iter().map(|it| it.store.index() % zones));
            assert_eq!(used.len(), zones.min(3));
        }
    }
    let [one, same, other] = [5, 5, 1].map(|zones| restore(5, zones).history.timelines);
    assert!(one.check(same.latest()).is_ok() && one.check(other.latest()).is_err());
    for history in [&one, &fixture.catalog.history.timelines] {
        assert!(history.check(other.latest()).is_err_and(|it| it.is_given_up), "one machine would stop the cluster");
    }
}
