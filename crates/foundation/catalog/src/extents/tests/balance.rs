use super::*;

impl Fixture {
    /// A cluster whose stores numbered `empty` were away while `extents` extents were written.
    pub(super) fn lopsided(machines: usize, zones: usize, extents: usize, empty: &[usize]) -> Fixture {
        let mut fixture = Fixture::new(machines, zones);
        let writer = fixture.register(machines, 0, Role::Worker, 0);
        empty.iter().for_each(|store| fixture.execute(fixture.stores[*store], StoreReady { is_full: true }));
        for _ in 0..extents {
            let extent = fixture.write(writer).extent;
            fixture.catalog.extents.retain(extent);
            fixture.execute(writer, DropHold(vec![extent]));
        }
        empty.iter().for_each(|store| fixture.execute(fixture.stores[*store], StoreReady { is_full: false }));
        fixture
    }

    /// Has all stores claim moves at once and then finish them, until none finds any. Returns how many were made.
    pub(super) fn balance(&mut self) -> usize {
        let (mut is_filling, mut moved) = (vec![false; self.stores.len()], 0);
        loop {
            let mut claims = Vec::new();
            for (store, session) in self.stores.clone().into_iter().enumerate() {
                let appetite = self.appetite(is_filling[store]);
                let prospect = CanMove(StoreId(store as u32), appetite).answer(&self.catalog);
                let claimed = self.execute(session, ClaimMoves(appetite));
                assert_eq!(prospect.has_moves, !claimed.is_empty());
                is_filling[store] = prospect.is_short;
                claims.push((session, names(&claimed)));
            }
            if claims.iter().all(|(_, names)| names.is_empty()) {
                return moved;
            }
            for (session, names) in claims {
                moved += names.len();
                self.execute(session, FinishRepair(names));
            }
            assert!(self.catalog.extents.moves.is_empty() && self.catalog.extents.repair_queue.is_empty());
        }
    }

    fn claim(&mut self, store: usize) -> Vec<Repair> {
        self.execute(self.stores[store], ClaimMoves(self.appetite(false)))
    }

    fn appetite(&self, is_filling: bool) -> Appetite {
        Appetite { slack_bytes: 0, is_filling, seed: self.index.wrapping_mul(0x9e37_79b9_7f4a_7c15) }
    }

    fn loads(&self) -> Vec<usize> {
        self.catalog.extents.stores.iter().map(|store| store.copies.len()).collect()
    }

    fn replicas(&self, extent: ExtentId) -> Vec<Replica> {
        Locate(vec![extent]).answer(&self.catalog).remove(0).unwrap().replicas
    }

    fn assert_three_copies_in(&self, zones: usize) {
        let extents = &self.catalog.extents;
        for (_, extent) in extents.extents.iter() {
            let stores: BTreeSet<_> = extent.copies.iter().map(|copy| copy.store).collect();
            let spread: BTreeSet<_> = stores.iter().map(|store| &extents.stores[store.index()].zone).collect();
            assert_eq!((extent.copies.len(), stores.len(), spread.len()), (3, 3, zones));
        }
    }
}

fn names(repairs: &[Repair]) -> Vec<(ExtentId, CopyId)> {
    repairs.iter().map(|repair| (repair.span.extent, repair.copy)).collect()
}

fn giver(repair: &Repair) -> &Replica {
    repair.sources.replicas.iter().find(|replica| !replica.is_doubtful).unwrap()
}

#[test]
fn the_old_copy_stays_until_the_new_one_is_finished() {
    let mut fixture = Fixture::lopsided(5, 5, 100, &[4]);
    let claimed = fixture.claim(4);
    let (extent, old) = (claimed[0].span.extent, giver(&claimed[0]).copy);
    let copies = |fixture: &Fixture| BTreeSet::from_iter(fixture.replicas(extent).iter().map(|replica| replica.copy));
    let mut expected = copies(&fixture);
    assert!(expected.len() == 3 && expected.remove(&old) && expected.insert(claimed[0].copy));
    assert_eq!(fixture.missing_copies(), 0);

    for _ in 0..2 {
        fixture.execute(fixture.stores[4], FinishRepair(names(&claimed)));
        assert_eq!(copies(&fixture), expected);
        fixture.assert_three_copies_in(3);
    }
}

#[test]
fn an_empty_zone_among_125_stores_fills_and_no_copy_moves_twice() {
    let empty = Vec::from_iter((0..125).step_by(5));
    let mut fixture = Fixture::lopsided(125, 5, 100_000, &empty);
    let moved = fixture.balance();
    let loads = fixture.loads();
    let (fewest, most) = (*loads.iter().min().unwrap(), *loads.iter().max().unwrap());
    assert!(fewest >= 2400 * 15 / 16 && most < 2400 * 17 / 16, "stores have from {fewest} to {most} copies");
    assert_eq!(moved, empty.iter().map(|store| loads[*store]).sum());
    assert_eq!(fixture.balance(), 0);
    fixture.assert_three_copies_in(3);
    println!("{moved} moves left {fewest} to {most} copies a store");
}

#[test]
fn a_store_fills_in_any_layout_and_no_extent_loses_a_zone() {
    for (machines, zones) in [(4, 1), (4, 4), (6, 2), (7, 3), (9, 4), (45, 5)] {
        let mut fixture = Fixture::lopsided(machines, zones, 200 * machines, &[1]);
        assert!(fixture.balance() > 0);
        assert!(fixture.loads()[1] >= 600 * 15 / 16, "{:?} in {zones} zones", fixture.loads());
        fixture.assert_three_copies_in(zones.min(3));
    }
}

#[test]
fn nothing_moves_in_a_cluster_that_is_even_or_young() {
    assert_eq!(Fixture::lopsided(45, 5, 5000, &[]).balance(), 0);
    assert_eq!(Fixture::lopsided(7, 3, 5000, &[]).balance(), 0);

    let mut fixture = Fixture::lopsided(5, 5, 100, &[4]);
    let appetite = Appetite { slack_bytes: 60_000, ..fixture.appetite(false) };
    assert!(fixture.execute(fixture.stores[4], ClaimMoves(appetite)).is_empty());
}

#[test]
fn a_store_fills_from_held_extents_and_only_those_that_move_are_sealed() {
    let mut fixture = Fixture::new(5, 5);
    let writer = fixture.register(5, 0, Role::Worker, 0);
    fixture.execute(fixture.stores[4], StoreReady { is_full: true });
    let spans = Vec::from_iter((0..100).map(|_| fixture.write(writer)));
    let empty = Vec::from_iter((0..20).map(|_| fixture.execute(writer, AllocateExtent::default()).unwrap().extent));
    fixture.execute(fixture.stores[4], StoreReady { is_full: false });

    assert!(fixture.balance() >= 60 * 15 / 16, "{:?}", fixture.loads());
    fixture.assert_three_copies_in(3);
    for span in spans {
        let has_moved = fixture.catalog.extents.stores[4].copies.iter().any(|(_, extent)| *extent == span.extent);
        let longer = Span { length: span.length + 1, ..span };
        assert_eq!(fixture.execute(writer, ConfirmSpan(span)), Ok(()), "the hold should keep it alive");
        assert_eq!(fixture.execute(writer, ConfirmSpan(longer)).is_err(), has_moved);
    }
    assert!(empty.iter().all(|extent| fixture.catalog.extents.is_open(*extent)));
}

#[test]
fn an_open_extent_is_sealed_before_it_is_fetched_and_only_if_no_sealed_one_fits() {
    let mut fixture = Fixture::lopsided(5, 5, 100, &[4]);
    let open = Vec::from_iter(fixture.catalog.extents.extents.keys().copied().step_by(10));
    open.iter().for_each(|id| fixture.catalog.extents.extent_mut(*id).is_open = true);
    assert!(fixture.balance() >= 60 * 15 / 16);
    assert!(open.iter().all(|id| fixture.catalog.extents.is_open(*id)));

    let mut fixture = Fixture::lopsided(5, 5, 100, &[4]);
    let all = Vec::from_iter(fixture.catalog.extents.extents.keys().copied());
    all.iter().for_each(|id| fixture.catalog.extents.extent_mut(*id).is_open = true);
    let claimed = fixture.claim(4);
    assert!(!claimed.is_empty() && claimed.iter().all(|repair| repair.sources.sealed_bytes == Some(1000)));
}

#[test]
fn a_store_that_is_a_little_short_goes_on_filling_but_does_not_start() {
    let mut fixture = Fixture::lopsided(5, 5, 1000, &[4]);
    while let claimed @ [_, ..] = &fixture.claim(4)[..] {
        fixture.execute(fixture.stores[4], FinishRepair(names(claimed)));
    }
    assert!((450..500).contains(&fixture.loads()[4]), "{:?}", fixture.loads());
    assert!(CanMove(StoreId(4), fixture.appetite(true)).answer(&fixture.catalog).has_moves);
}

#[test]
fn a_giver_has_one_taker_at_a_time() {
    let mut fixture = Fixture::lopsided(8, 8, 1000, &[3, 4, 5, 6, 7]);
    let claims: Vec<_> = (3..8).map(|store| fixture.claim(store)).collect();
    let givers: Vec<_> = claims.iter().filter_map(|claimed| Some(giver(claimed.first()?).store.0)).collect();
    assert_eq!(givers, [0, 1, 2]);
}

#[test]
fn nothing_moves_while_a_store_is_away_or_a_repair_is_due() {
    let mut fixture = Fixture::lopsided(7, 7, 200, &[6]);
    fixture.change(Change::End(fixture.stores[1]));
    assert!(fixture.claim(6).is_empty());
    fixture.execute(fixture.stores[0], GiveUpOnStore(StoreId(1)));
    assert!(fixture.claim(6).is_empty());
    fixture.execute(fixture.stores[6], StoreReady { is_full: true });
    (0..5).for_each(|_| fixture.repair());
    assert!(fixture.claim(6).is_empty(), "a full store takes nothing");
    fixture.execute(fixture.stores[6], StoreReady { is_full: false });
    assert!(!fixture.claim(6).is_empty());
}

#[test]
fn trouble_with_any_copy_calls_a_move_off_and_a_late_finish_drops_nothing() {
    for (place, is_damaged) in [0, 1, 2].into_iter().flat_map(|place| [(place, true), (place, false)]) {
        let mut fixture = Fixture::lopsided(5, 5, 100, &[4]);
        let claimed = fixture.claim(4);
        let extent = claimed[0].span.extent;
        let victim = fixture.replicas(extent).remove(place);
        match is_damaged {
            true => fixture.execute(victim.session, ReportDamage(vec![(extent, victim.copy)])),
            false => _ = fixture.change(Change::End(victim.session)),
        }
        let before = fixture.replicas(extent);
        fixture.execute(fixture.stores[4], FinishRepair(names(&claimed)));
        assert_eq!(fixture.replicas(extent), before);
        assert_eq!(fixture.catalog.extents.repair_queue.len(), usize::from(is_damaged));
    }
}

#[test]
fn a_move_that_fails_or_loses_its_taker_or_its_extent_leaves_no_trace() {
    let mut fixture = Fixture::lopsided(5, 5, 100, &[4]);
    let claimed = fixture.claim(4);
    fixture.catalog.extents.release(claimed[0].span.extent);
    fixture.execute(fixture.stores[4], AbandonRepair(names(&claimed[..3])));
    fixture.change(Change::End(fixture.stores[4]));
    fixture.execute(fixture.stores[4], AbandonRepair(names(&claimed)));
    let extents = &fixture.catalog.extents;
    assert!(extents.moves.is_empty() && extents.extents.iter().all(|(_, extent)| extent.failed_repairs == 0));
    assert_eq!(fixture.loads()[4], 0);
    fixture.assert_three_copies_in(3);
}
