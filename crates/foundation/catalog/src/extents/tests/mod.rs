mod backups;
mod balance;
mod fitness;
mod large;
mod plan;
mod room;
mod survival;
mod votes;

use super::*;
use crate::Query;
use crate::changes::Change;
use crate::fixture::Fixture;
use crate::sessions::Role;

impl Fixture {
    fn lose(&mut self, store: usize) {
        self.change(Change::End(self.stores[store]));
        self.execute(self.stores[0], GiveUpOnStore(StoreId(store as u32)));
    }

    /// Has each store claim and finish repairs once.
    fn repair(&mut self) {
        for store in self.stores.clone() {
            let claimed = self.execute(store, ClaimRepairs { seed: self.index.wrapping_mul(0x9e37_79b9_7f4a_7c15) });
            self.execute(store, FinishRepair(claimed.iter().map(|repair| (repair.span.extent, repair.copy)).collect()));
        }
    }

    fn finish_deferred_work(&mut self) {
        while self.catalog.has_deferred_work() {
            self.change(Change::Tick);
        }
    }

    fn missing_copies(&self) -> u64 {
        Census.answer(&self.catalog).missing_copies
    }
}

#[test]
fn an_extent_lives_while_it_is_held_or_referenced() {
    let mut fixture = Fixture::new(3, 3);
    let writer = fixture.register(0, 0, Role::Worker, 0);
    let (referenced, only_held) = (fixture.write(writer), fixture.write(writer));
    fixture.catalog.extents.retain(referenced.extent);
    fixture.execute(fixture.stores[0], DropHold(vec![only_held.extent]));
    assert_eq!(fixture.catalog.extents.check(only_held), Ok(()), "only its writer may let go of it");

    fixture.change(Change::End(writer));
    let extents = &mut fixture.catalog.extents;
    let longer = Span { length: 1001, ..referenced };
    assert_eq!(extents.check(only_held), Err(Refusal::Gone(only_held.extent)));
    assert_eq!(extents.check_confirm(referenced), Ok(()));
    assert_eq!(extents.check_confirm(longer), Err(Refusal::Unconfirmed(longer)));
    extents.release(referenced.extent);
    assert!(extents.extents.is_empty() && extents.stores.iter().all(|store| store.copies.is_empty()));
}

#[test]
fn a_writer_without_a_store_of_its_own_gets_its_first_copy_in_its_zone() {
    let mut fixture = Fixture::new(10, 5);
    let writer = fixture.register(12, 2, Role::Worker, 0);
    for _ in 0..200 {
        let extent = fixture.write(writer).extent;
        let replicas = Locate(vec![extent]).answer(&fixture.catalog).remove(0).unwrap().replicas;
        assert_eq!(replicas[0].zone, fixture.catalog.sessions.get(writer).unwrap().zone);
        assert_eq!(BTreeSet::from_iter(replicas.iter().map(|replica| &replica.zone)).len(), 3);
    }
    assert!([2, 7].iter().all(|&store| fixture.catalog.extents.stores[store].copies.len() > 70), "both take a share");
}

#[test]
fn the_extent_with_the_fewest_copies_is_repaired_first() {
    let mut fixture = Fixture::new(3, 3);
    let writer = fixture.register(0, 0, Role::Worker, 0);
    let extents = [fixture.write(writer).extent, fixture.write(writer).extent];
    for (extent, damaged) in extents.into_iter().zip([1, 2]) {
        let replicas = Locate(vec![extent]).answer(&fixture.catalog).remove(0).unwrap().replicas;
        let copies = replicas.iter().take(damaged).map(|replica| (extent, replica.copy));
        fixture.execute(writer, ReportDamage(copies.collect()));
    }
    let claimed = fixture.execute(fixture.stores[0], ClaimRepairs { seed: 0 });
    assert_eq!(claimed.iter().map(|repair| repair.span.extent).collect::<Vec<_>>(), [extents[1], extents[0]]);
    assert!(claimed.iter().all(|repair| repair.sources.replicas.len() == 3), "damaged copies are still sources");
}

#[test]
fn a_store_is_told_only_what_changed_unless_it_is_far_behind() {
    let mut fixture = Fixture::new(3, 3);
    let writer = fixture.register(0, 0, Role::Worker, 0);
    (0..2000).for_each(|_| _ = fixture.write(writer));
    let ask = |revision| DutiesSince { store: StoreId(0), revision: Some(revision) }.answer(&fixture.catalog).unwrap();
    assert_eq!((ask(1998).is_whole_list, ask(1998).changes.len()), (false, 2));
    assert_eq!((ask(5).is_whole_list, ask(5).changes.len()), (true, 2000));
}

#[test]
fn a_hundred_thousand_extents_spread_evenly_and_survive_losing_a_zone() {
    const STORES: usize = 128;
    const ZONES: usize = 8;
    let mut fixture = Fixture::new(STORES, ZONES);
    for index in 0..1000 {
        let machine = index as usize % STORES;
        let writer = fixture.register(machine, machine % ZONES, Role::Worker, index);
        (0..100).for_each(|_| _ = fixture.write(writer));
    }
    let counts = || fixture.catalog.extents.stores.iter().map(|store| store.copies.len());
    let (fewest, most) = (counts().min().unwrap(), counts().max().unwrap());
    assert!(most * 10 < fewest * 11, "stores have from {fewest} to {most} copies");
    let bytes = postcard::to_stdvec(&fixture.catalog.extents).unwrap().len();
    assert!(bytes < 8 << 20);

    (1..STORES).step_by(ZONES).for_each(|store| fixture.lose(store));
    fixture.finish_deferred_work();
    let missing = fixture.missing_copies();
    assert_eq!(Census.answer(&fixture.catalog).unavailable, 0);
    (0..20).for_each(|_| fixture.repair());
    assert_eq!(fixture.missing_copies(), 0);
    assert!(fixture.catalog.extents.stores[1].copies.is_empty());
    println!("{fewest} to {most} copies a store, {bytes} bytes, {missing} extents repaired");
}
