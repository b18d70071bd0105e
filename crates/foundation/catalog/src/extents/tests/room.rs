use super::*;

/// The fixture's stores are on one host, so each is taken to have its share of what it reports.
fn room_with(zones: usize, rooms: &[u64]) -> Option<u64> {
    let mut fixture = Fixture::new(rooms.len(), zones);
    for (store, room) in fixture.stores.clone().into_iter().zip(rooms) {
        assert_eq!(ReadRoom.answer(&fixture.catalog), None, "a store has yet to report");
        fixture.execute(store, ReportRoom(room.saturating_mul(rooms.len() as u64)));
    }
    ReadRoom.answer(&fixture.catalog).map(|room| room.bytes)
}

#[test]
fn there_is_only_as_much_room_as_copies_in_different_zones_can_use() {
    assert_eq!(room_with(5, &[600; 5]), Some(1000));
    assert_eq!(room_with(5, &[600, 600, 600, 0, 0]), Some(600));
    assert_eq!(room_with(5, &[600, 600, 10, 20, 0]), Some(30));
    assert_eq!(room_with(5, &[600, 600, 0, 0, 0, 600, 600]), Some(0));
    assert_eq!(room_with(3, &[600, 600, 0]), Some(400), "two copies will do in three zones");
    assert_eq!(room_with(1, &[600, 0, 0]), Some(0));
    assert_eq!(room_with(1, &[u64::MAX]), Some(u64::MAX));
}

#[test]
fn stores_that_are_gone_are_not_taken_for_full_ones() {
    let mut fixture = Fixture::new(5, 5);
    fixture.stores.clone().into_iter().for_each(|store| fixture.execute(store, ReportRoom(1 << 30)));
    (2..5).for_each(|store| fixture.lose(store));
    fixture.change(Change::Tick);
    assert_eq!(InputLimit.answer(&fixture.catalog), None);
}

#[test]
fn a_store_that_never_reported_its_room_lifts_the_limit_only_until_it_is_given_up() {
    let mut fixture = Fixture::new(5, 5);
    fixture.stores.clone().into_iter().take(4).for_each(|store| fixture.execute(store, ReportRoom(0)));
    fixture.lose(4);
    fixture.change(Change::Tick);
    assert_eq!(InputLimit.answer(&fixture.catalog), Some(0));
}

#[test]
fn a_store_keeps_the_room_that_it_has_set_aside_while_others_have_more() {
    let mut fixture = Fixture::new(5, 5);
    let writer = fixture.register(0, 0, Role::Worker, 0);
    fixture.execute(fixture.stores[0], ReportRoom(0));
    (0..20).for_each(|_| _ = fixture.write(writer));
    assert!(fixture.catalog.extents.stores[0].copies.is_empty());

    fixture.stores.clone().into_iter().for_each(|store| fixture.execute(store, ReportRoom(0)));
    fixture.write(writer);
    assert_eq!(fixture.catalog.extents.stores[0].copies.len(), 1);
}
