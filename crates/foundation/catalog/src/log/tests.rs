mod raising;
mod recreated;
mod sequencer;
mod trash;
mod users;

use weir_runtime::Address;

use super::*;
use crate::Command;
use crate::Query;
use crate::changes::{Change, Outcome, Registration};
use crate::extents::{self, AllocateExtent, DropHold, ExtentId, JoinAsStore, Span, StoreReady};
use crate::sessions::SessionId;
use crate::settings::{Found, Settings};

const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 3_600_000;
const PIECE: StagedPiece = StagedPiece { bytes: 100, note_bytes: 0, records: 10, max_timestamp: 0 };

/// A catalog with one store, one broker and one topic. No bytes exist: spans are made up.
struct Fixture {
    catalog: Catalog,
    context: Context,
    next_byte: (ExtentId, u64),
    pages: Vec<Page>,
}

impl Fixture {
    fn new(partitions: u32) -> Fixture {
        let context = Context { session: SessionId::default(), index: 0, now_ms: 0, running_ms: 0 };
        let mut fixture =
            Fixture { catalog: Catalog::default(), context, next_byte: (ExtentId(0), 0), pages: Vec::new() };
        fixture.context.session = fixture.join("m1", Role::Store);
        fixture.apply(JoinAsStore::new(extents::Layout { machines: 1, zones: 1 }));
        fixture.apply(StoreReady { is_full: false });
        fixture.context.session = fixture.join("m1", Role::Log);
        fixture.apply(CreateTopic { name: "topic".into(), partitions, ..Default::default() }).unwrap();
        fixture.roll();
        fixture
    }

    fn change(&mut self, change: Change) -> Outcome {
        self.context.index += 1;
        self.catalog.apply(self.context.index, self.context.now_ms, change)
    }

    fn join(&mut self, machine: &str, role: Role) -> SessionId {
        let (node, address) = (
            NodeId { machine: machine.into(), role, index: 0, job: Default::default() },
            Some(Address::new(machine, 1)),
        );
        match self.change(Change::Register(Registration {
            node,
            zone: machine.into(),
            address,
            nonce: 0,
            replaces: None,
            build: Default::default(),
        })) {
            Outcome::Registered(session) => session,
            outcome => panic!("{outcome:?}"),
        }
    }

    fn apply<C: Command>(&mut self, command: C) -> C::Reply {
        self.context.index += 1;
        command.apply(&mut self.catalog, &self.context)
    }

    fn pass(&mut self, duration_ms: i64) {
        for _ in 0..duration_ms / MINUTE_MS {
            self.tick_after(MINUTE_MS);
        }
    }

    fn tick_after(&mut self, duration_ms: i64) {
        self.context.now_ms += duration_ms;
        self.catalog.pass_time_to(self.catalog.history.running_ms() + duration_ms as u64);
        self.change(Change::Tick);
    }

    fn roll(&mut self) {
        self.apply(DropHold(vec![self.next_byte.0]));
        self.next_byte = (self.apply(AllocateExtent::default()).unwrap().extent, 0);
    }

    /// Flushes as a broker does, with the pages that the last flush asked for.
    fn append(&mut self, partitions: impl IntoIterator<Item = u32>) -> Vec<bool> {
        let ranges = Vec::from_iter(partitions.into_iter().map(|partition| self.range(partition)));
        self.append_ranges(ranges)
    }

    fn append_ranges(&mut self, ranges: Vec<StagedRange>) -> Vec<bool> {
        let stage = |Page { partition, entries }: &Page| {
            let (Entry { level, base_offset, .. }, next_offset) = (entries[0], entries[entries.len() - 1].next_offset);
            StagedPage { partition: *partition, bytes: 100, level, base_offset, next_offset }
        };
        let pages: Vec<_> = self.pages.iter().map(stage).collect();
        let chunk = self.stage(100 * (ranges.iter().map(|range| range.pieces.len()).sum::<usize>() + pages.len()));
        let max_record_bytes = LogLimits::default().max_record_bytes;
        let Appended { are_taken, pages, .. } =
            self.apply(Append { chunk, max_record_bytes, appended_ms: 0, era: 0, ranges, pages }).unwrap();
        self.pages = pages;
        are_taken
    }

    fn stage(&mut self, bytes: usize) -> Span {
        let chunk = Span { extent: self.next_byte.0, offset: self.next_byte.1, length: bytes as u64 };
        self.next_byte.1 = chunk.end() + 1;
        chunk
    }

    /// One piece, at the partition's end.
    fn range(&self, partition: u32) -> StagedRange {
        let base_offset = self.catalog.log.partitions[partition as usize].bounds.end;
        StagedRange { partition: PartitionId(partition), base_offset, pieces: vec![PIECE], coding: None }
    }

    fn hold(&mut self, offset: i64) {
        let partitions = (0..self.catalog.log.partitions.len() as u32).map(PartitionId);
        let offsets = partitions.map(|partition| (partition, Committed { offset, note: String::new() })).collect();
        self.apply(CommitOffsets { origin: Origin::default(), group: "hold:job".into(), offsets }).unwrap();
    }

    fn bounds(&self) -> Bounds {
        Survey.answer(&self.catalog).1[0]
    }

    fn size(&self) -> usize {
        postcard::to_stdvec(&self.catalog).unwrap().len()
    }
}

#[test]
fn a_failure_spreads_one_brokers_partitions_and_moves_no_others() {
    let mut log = Fixture::new(100);
    ["m2", "m3", "m4", "m5"].into_iter().for_each(|machine| _ = log.join(machine, Role::Log));
    log.apply(SpreadLeaders);
    let leaders = |log: &Fixture| Vec::from_iter(log.catalog.log.layout.leaders().iter().map(|id| id.unwrap().0));
    let runs = |log: &Fixture| Vec::from_iter(leaders(log).chunk_by(|a, b| a == b).map(|run| (run[0], run.len())));
    let at_home = [(1, 20), (2, 20), (3, 20), (4, 20), (5, 20)];
    assert_eq!(runs(&log), at_home);

    log.change(Change::MarkDown(log.context.session));
    assert_eq!(runs(&log), [&[(2, 5), (3, 5), (4, 5), (5, 5)], &at_home[1..]].concat());
    assert_eq!(log.append([0]), [false]);
    log.change(Change::MarkUp(log.context.session));
    assert_eq!(runs(&log), at_home);
    assert_eq!(log.append([0, 20]), [true, false]);
}

#[test]
fn partitions_are_led_where_they_are_read_as_far_as_balance_allows() {
    let mut log = Fixture::new(16);
    ["m2", "m3", "m4", "m5"].into_iter().for_each(|machine| _ = log.join(machine, Role::Log));
    log.catalog.log.layout.brokers.iter_mut().for_each(|it| it.zone = Some(it.id.0.to_string()));
    let place = |log: &mut Fixture, zone_of: fn(u32) -> u32| {
        let mut readers = Readers::new();
        (0..16).for_each(|number| readers.entry(zone_of(number).to_string()).or_default().push(number));
        log.apply(PlaceReaders([("topic".into(), readers), ("unknown".into(), Readers::new())].into()));
        let (layout, leaders) = (&log.catalog.log.layout, log.catalog.log.layout.leaders());
        let most = leaders.iter().map(|one| leaders.iter().filter(|it| *it == one).count()).max().unwrap();
        (layout.crossings().0 * 16.0, most)
    };
    assert_eq!(place(&mut log, |number| number % 2 + 1), (0.0, 8));
    assert_eq!(place(&mut log, |number| 5 - number % 5), (10.0, 8));
    let mut layout = log.catalog.log.layout.clone();
    let before = layout.leaders();
    layout.brokers[0].is_up = false;
    let mut pairs = before.iter().zip(layout.leaders());
    assert!(pairs.all(|(before, after)| (*before == after) != (*before == Some(BrokerId(1)))), "only its own move");
    log.apply(SpreadLeaders);
    assert_eq!(place(&mut log, |number| 5 - number % 5), (0.0, 4));
    assert_eq!(place(&mut log, |_| 3), (12.0, 4));
    assert_eq!(place(&mut log, |_| 9), (16.0, 4));
    log.change(Change::MarkDown(log.context.session));
    assert_eq!(place(&mut log, |number| number % 4 + 2), (0.0, 4));
}

#[test]
fn two_brokers_lead_while_the_load_is_light() {
    let mut log = Fixture::new(10);
    ["m2", "m3"].into_iter().for_each(|machine| _ = log.join(machine, Role::Log));
    let leaders = |log: &Fixture| {
        let leaders = log.catalog.log.layout.leaders();
        Vec::from_iter(leaders.chunk_by(|a, b| a == b).map(|run| run[0].unwrap().0))
    };
    assert_eq!(leaders(&log), [1, 2]);
    log.change(Change::MarkDown(log.context.session));
    assert_eq!(leaders(&log), [2, 3, 2]);
    log.change(Change::MarkUp(log.context.session));
    assert_eq!(leaders(&log), [1, 2]);

    // The second burst follows the first so soon that the brokers wait longer before they believe in the calm.
    for calm_seconds in [6, 24] {
        log.apply(SpreadLeaders);
        for _ in 0..=calm_seconds {
            assert_eq!(leaders(&log), [1, 2, 3]);
            log.tick_after(1000);
        }
        assert_eq!(leaders(&log), [1, 2]);
    }
}

#[test]
fn retention_by_size_keeps_the_newest_bytes() {
    let mut log = Fixture::new(1);
    let policy = LogPolicy { retention: Retention { bytes: 1_000, ..Retention::default() }, ..LogPolicy::default() };
    log.apply(Found { machines: Vec::new(), settings: Settings { log: policy, ..Settings::default() } });
    for _ in 0..50 {
        log.append([0]);
        log.pass(MINUTE_MS);
    }
    assert_eq!(log.bounds(), Bounds { start: 400, origin: 0, end: 500 });
}

#[test]
fn refused_and_repeated_batches_push_no_records_out() {
    let mut log = Fixture::new(1);
    let policy = LogPolicy { retention: Retention { bytes: 1_000, ..Retention::default() }, ..LogPolicy::default() };
    log.apply(Found { machines: Vec::new(), settings: Settings { log: policy, ..Settings::default() } });
    let stale = log.range(0);
    log.append([0]);
    for _ in 0..50 {
        log.pass(MINUTE_MS);
        assert_eq!(log.append_ranges(vec![stale.clone()]), [false]);
        assert_eq!(log.append_ranges(vec![StagedRange { pieces: Vec::new(), ..log.range(0) }]), [true]);
    }
    assert_eq!(log.bounds(), Bounds { start: 0, origin: 0, end: 10 });

    log.catalog.log.policy.retention.age_ms = 1000;
    log.pass(2 * MINUTE_MS);
    assert_eq!(log.catalog.log.references().count(), 0, "their bytes expire, though no record follows them");
}

#[test]
fn nothing_expires_while_a_job_has_yet_to_run() {
    let mut log = Fixture::new(1);
    let policy = LogPolicy { retention: Retention { bytes: 1_000, age_ms: 1_000 }, ..LogPolicy::default() };
    let machines = vec![crate::plan::PlannedMachine { workers: 1, ..Default::default() }];
    log.apply(Found { machines, settings: Settings { log: policy, ..Settings::default() } });
    for _ in 0..50 {
        log.append([0]);
        log.pass(MINUTE_MS);
    }
    assert_eq!(log.bounds(), Bounds { start: 0, origin: 0, end: 500 });
}

/// Flushes are a minute apart, to save time. The index of a real week has two more levels.
#[test]
fn the_catalog_levels_off_over_weeks_of_1024_partitions() {
    let (mut log, mut largest) = (Fixture::new(1024), [0; 3]);
    for hour in 0..3 * 7 * 24 {
        for _ in 0..60 {
            log.append(0..1024);
            log.pass(MINUTE_MS);
        }
        log.roll();
        log.hold(log.bounds().end);
        largest[hour / (7 * 24)] = largest[hour / (7 * 24)].max(log.size());
    }
    println!("the catalog's largest encoded size in each week: {largest:?}");
    assert!(largest[2] < largest[1] + largest[1] / 10 && largest[2] < 10 << 20, "{largest:?}");
    let Bounds { start, end, .. } = log.bounds();
    assert!((7 * 24..7 * 24 + 2).contains(&((end - start) / 600)), "a week is kept");

    log.hold(end - 1);
    log.pass(8 * 24 * HOUR_MS);
    assert!((start + 1..end).contains(&log.bounds().start), "retention stops at the hold");
}

#[test]
fn consumers_cannot_fill_the_catalog_with_notes() {
    let mut fixture = Fixture::new(16);
    let commit = |group: String, offset| {
        let offsets = (0..16).map(|number| (PartitionId(number), Committed { offset, note: "x".repeat(4096) }));
        CommitOffsets { origin: Origin::default(), group, offsets: offsets.collect() }
    };
    let refused = (0..1000).filter(|number| fixture.apply(commit(number.to_string(), 0)).is_err()).count();
    assert!(refused > 0 && fixture.size() < 17 << 20);
    assert_eq!(fixture.apply(commit("0".into(), 1)), Ok(()), "a group that has its room carries on");
    assert_eq!(fixture.apply(commit("hold:job".into(), 0)), Ok(()));
}

#[test]
fn a_shorter_retention_frees_what_a_stuck_job_has_committed() {
    let mut log = Fixture::new(1);
    for _ in 0..20 {
        log.append([0]);
        log.hold(log.bounds().end);
        log.pass(MINUTE_MS);
    }
    for _ in 0..200 {
        log.append([0]);
        log.pass(MINUTE_MS);
    }
    log.catalog.log.policy.retention.age_ms = 1000;
    log.pass(MINUTE_MS);
    assert_eq!(log.bounds(), Bounds { start: 200, origin: 0, end: 2200 });
}

#[test]
fn a_shorter_retention_deletes_no_more_than_was_foreseen_and_little_less() {
    for (minutes, jumps) in [(3, false), (300, false), (590, true), (700, false)] {
        let mut log = Fixture::new(1);
        let mut settings = crate::settings::Settings::default();
        log.catalog.plan.settings = Some(settings.clone());
        if jumps {
            log.restore(crate::incarnations::Succession::AfterLoss, 1);
        }
        for _ in 0..600 {
            log.append([0]);
            log.pass(MINUTE_MS);
        }
        settings.log.retention.age_ms = (minutes * MINUTE_MS) as u64;
        let foreseen = log.catalog.deletions_by(&settings).records.get("topic").copied().unwrap_or(0) as i64;
        let (each, too_old) = (i64::from(PIECE.records), (600 - minutes).max(0));
        // Marks are a 128th of a week apart.
        let most = if too_old == 0 { 0 } else { too_old + 80 };
        assert!((too_old * each..=most * each).contains(&foreseen), "{foreseen} records for {minutes} minutes");
    }
}
