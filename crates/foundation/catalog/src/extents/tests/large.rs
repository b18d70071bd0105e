//! Catalogs that are too large for one batch, one page or one piece.

use weir_runtime::tagged::encode;

use super::*;
use crate::Tokenizer;
use crate::extents::passes::BATCH;
use crate::log::{Append, LogLimits, LogPolicy, PartitionId, Retention, StagedPage};
use crate::references::Miscounted;

impl Fixture {
    /// Five stores, with so many extents of the log.
    fn with_log_of(extents: usize) -> Fixture {
        let mut fixture = Fixture::new(5, 5);
        fixture.add_to_log(extents);
        fixture
    }

    fn add_to_log(&mut self, extents: usize) {
        let writer = self.register(0, 0, Role::Worker, 0);
        for _ in 0..extents {
            let chunk = self.write(writer);
            let page = StagedPage { partition: PartitionId(0), bytes: 1000, level: 0, base_offset: 0, next_offset: 0 };
            self.execute(
                writer,
                Append { chunk, max_record_bytes: 0, appended_ms: 0, era: 0, ranges: Vec::new(), pages: vec![page] },
            )
            .unwrap();
            self.execute(writer, DropHold(vec![chunk.extent]));
        }
    }

    fn restart(&mut self, store: usize) {
        self.change(Change::End(self.stores[store]));
        self.stores[store] = self.register(store, store, Role::Store, 0);
        self.execute(self.stores[store], JoinAsStore::new(Layout { machines: 5, zones: 5 }));
    }

    /// How many extents lack a copy, and how many lack all, found by looking at each.
    fn scan(&self) -> (u64, u64) {
        let Catalog { extents, sessions, .. } = &self.catalog;
        let counts =
            |copy: &&Placement| copy.state == CopyState::Sound && extents.stores[copy.store.index()].is_ready(sessions);
        let copies = extents.extents.iter().map(|(_, extent)| extent.copies.iter().filter(counts).count());
        copies.fold((0, 0), |(short, none), copies| (short + u64::from(copies < 3), none + u64::from(copies == 0)))
    }
}

#[test]
fn the_census_hides_no_missing_copy_while_stores_come_and_go_and_is_exact_afterwards() {
    for seed in 0..4_u8 {
        let mut fixture = Fixture::with_log_of(3 * BATCH);
        for step in 0..150_u8 {
            let random = Tokenizer::new(0).bytes(&[seed, step]).0;
            let store = (random >> 8) as usize % 5;
            let (id, session) = (StoreId(store as u32), fixture.stores[store]);
            match random % 16 {
                0 => _ = fixture.change(Change::MarkDown(session)),
                1..=3 => _ = fixture.change(Change::MarkUp(session)),
                4 => fixture.restart(store),
                5..=7 => fixture.execute(session, StoreReady { is_full: false }),
                8 => fixture.execute(session, GiveUpOnStore(id)),
                9 => {
                    let copies = fixture.catalog.extents.stores[store].copies.iter_from(CopyId(random >> 49));
                    let damaged = copies.take(20).map(|(copy, extent)| (*extent, *copy)).collect();
                    fixture.execute(session, ReportDamage(damaged));
                }
                10 => fixture.repair(),
                11 => _ = fixture.execute(session, ClaimRepairs { seed: random }),
                12 => fixture.finish_deferred_work(),
                _ => _ = fixture.change(Change::Tick),
            }
            let (health, (short, none)) = (Census.answer(&fixture.catalog), fixture.scan());
            assert!(health.missing_copies > 0 || short == 0, "seed {seed} seems whole at step {step}");
            assert!(
                fixture.catalog.has_deferred_work() || (health.missing_copies, health.unavailable) == (short, none)
            );
            assert_eq!(health.bytes, 1000 * health.extents);
            if step % 50 == 49 {
                let copy = Catalog::from_pieces(&Vec::from_iter(fixture.catalog.pieces())).unwrap();
                assert!(encode(&copy) == encode(&fixture.catalog), "seed {seed} reads back otherwise at step {step}");
            }
        }
        fixture.finish_deferred_work();
        let mut reviewed = fixture.catalog.extents.clone();
        fixture.catalog.extents.extents.keys().for_each(|id| reviewed.review(*id));
        assert!(encode(&reviewed) == encode(&fixture.catalog.extents), "seed {seed} has left an extent unreviewed");
    }
}

#[test]
fn a_lost_store_takes_no_more_writes_at_once_though_its_extents_are_queued_a_batch_at_a_time() {
    let mut fixture = Fixture::with_log_of(3 * BATCH);
    let writer = fixture.register(1, 1, Role::Worker, 0);
    let open = fixture.write(writer).extent;
    let store = fixture.catalog.extents.extents[&open].copies[0].store.index();
    let copies = fixture.catalog.extents.stores[store].copies.len();
    fixture.lose(store);
    assert!(!fixture.catalog.extents.is_open(open) && fixture.missing_copies() == copies as u64);
    assert!(fixture.catalog.extents.repair_queue.len() <= BATCH);
    fixture.finish_deferred_work();
    assert_eq!(fixture.catalog.extents.repair_queue.len(), copies);

    fixture.restart(store);
    fixture.execute(fixture.stores[store], StoreReady { is_full: false });
    assert!(fixture.missing_copies() == 0 && !fixture.catalog.extents.repair_queue.is_empty());
    assert!(fixture.execute(fixture.stores[(store + 1) % 5], ClaimRepairs { seed: 1 }).is_empty());
}

#[test]
fn the_pages_of_a_stores_duties_add_up_to_its_copies() {
    let fixture = Fixture::with_log_of(3 * BATCH);
    let Duties { mut changes, mut rest, .. } =
        DutiesSince { store: StoreId(2), revision: None }.answer(&fixture.catalog).unwrap();
    assert!(rest.is_some());
    while let Some(first) = rest {
        let more;
        (more, rest) = DutiesFrom(StoreId(2), first).answer(&fixture.catalog);
        changes.extend(more);
    }
    let listed = Vec::from_iter(changes.iter().map(|(copy, duty)| (*copy, duty.unwrap().extent)));
    assert_eq!(listed, ListCopies { machine: "2".to_owned() }.answer(&fixture.catalog));
}

#[test]
fn expired_extents_go_a_batch_at_a_time_and_newer_ones_stay() {
    let mut fixture = Fixture::with_log_of(1000);
    let retention = Retention { age_ms: 1000, ..Retention::default() };
    fixture.catalog.log.follow_settings(LogPolicy { retention, ..LogPolicy::default() }, LogLimits::default());
    fixture.change(Change::Tick);
    fixture.catalog.pass_time_to(1000);
    fixture.change(Change::Tick);
    assert_eq!(Census.answer(&fixture.catalog).extents, 1000 - 256);
    fixture.add_to_log(10);
    fixture.finish_deferred_work();
    assert_eq!((Census.answer(&fixture.catalog).extents, Miscounted.answer(&fixture.catalog).len()), (10, 0));
}

#[test]
fn most_pieces_stay_the_same_and_none_can_be_left_out() {
    let mut fixture = Fixture::with_log_of(40_000);
    let before = Vec::from_iter(fixture.catalog.pieces());
    fixture.add_to_log(10);
    let after = Vec::from_iter(fixture.catalog.pieces());
    assert!(after.len() > 4 && after.iter().filter(|piece| !before.contains(piece)).count() == 2);
    assert!(after.concat().len() < 40_000 * 10);
    for place in 0..after.len() {
        let (mut fewer, mut more) = (after.clone(), after.clone());
        more.insert(place, fewer.remove(place));
        assert!(Catalog::from_pieces(&fewer).is_err() && Catalog::from_pieces(&more).is_err());
    }
}
