use std::time::Duration;

use super::*;
use crate::health::{Ailment, Verdict};

impl Fixture {
    fn suspect(&mut self, machine: usize) {
        let time = Duration::from_secs(1);
        let verdict = Verdict { ailment: Ailment::Disk, waited: time, usual: time, harmless: time, worker: None };
        self.change(Change::Judge(vec![(machine.to_string(), Some(verdict))]));
    }
}

#[test]
fn a_suspect_gets_a_copy_only_if_there_would_be_fewer_than_three() {
    let mut fixture = Fixture::new(4, 4);
    let writer = fixture.register(0, 0, Role::Worker, 0);
    fixture.suspect(0);
    assert_eq!(UnfitStores.answer(&fixture.catalog), [(StoreId(0), Fitness::Suspect)].into());
    (0..20).for_each(|_| _ = fixture.write(writer));
    assert_eq!(fixture.copies_on(0), 0);

    fixture.suspect(1);
    (0..20).for_each(|_| _ = fixture.write(writer));
    assert_eq!([fixture.copies_on(2), fixture.copies_on(3), fixture.copies_on(0) + fixture.copies_on(1)], [40; 3]);
    assert_eq!(fixture.missing_copies(), 0, "a suspect's copies count");
    assert!(fixture.catalog.extents.repair_queue.is_empty());
}

#[test]
fn a_suspect_gives_up_its_repairs_unless_no_other_store_can_make_them() {
    let mut fixture = Fixture::lopsided(5, 5, 10, &[3, 4]);
    fixture.lose(1);
    assert_eq!(fixture.execute(fixture.stores[3], ClaimRepairs { seed: 0 }).len(), 10);
    fixture.suspect(3);
    assert_eq!(fixture.copies_on(3), 0);
    assert!(fixture.execute(fixture.stores[3], ClaimRepairs { seed: 0 }).is_empty());

    fixture.lose(4);
    fixture.repair();
    assert_eq!((fixture.copies_on(3), fixture.missing_copies()), (10, 0));
}

#[test]
fn no_copy_is_moved_to_or_from_a_suspect() {
    let mut fixture = Fixture::lopsided(5, 5, 100, &[3, 4]);
    [0, 3].into_iter().for_each(|machine| fixture.suspect(machine));
    assert!(fixture.balance() > 0);
    assert_eq!((fixture.copies_on(0), fixture.copies_on(3)), (100, 0));
}
