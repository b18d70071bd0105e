//! A model check of sequencing, on the real tables, notes, runs and catalog commands.
//!
//! One broker takes each step by itself, and anything may happen between two steps: that is a pause of any length. It may
//! miss any reply, and lose its table at any time. All other brokers are one rival, whose flushes and merges take one
//! step. That is enough, since the check shows that whatever the catalog takes from a slow broker is right too.
//!
//! Any batch may be offered at any time, so retries and reordering are covered. Every broker counts as the leader, so
//! safety is shown to rest only on the partition's end and the version of its sequences.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use bytes::Bytes;
use weir_catalog::changes::{Change, Outcome, Registration};
use weir_catalog::extents::{AllocateExtent, ExtentId, JoinAsStore, Layout, Span, StoreReady};
use weir_catalog::log::{
    Append, CreateTopic, LogLimits, Merge, MergeSequences, NewProducer, PartitionId, ProducerId, Producers,
    ReadSequences, StagedPiece, StagedRange, StreamId, UserId,
};
use weir_catalog::sessions::{NodeId, Role};
use weir_catalog::{Catalog, Command, Context, Query};
use weir_runtime::{Address, faults};

use super::merger::Merging;
use super::table::{Opening, Table};
use super::{Claim, Draft, Fate, Offer, Placed, note};

const PARTITION: PartitionId = PartitionId(0);
/// Every order of so many steps is tried.
const MOST_STEPS: usize = 8;
const MOST_MERGES: u64 = 2;
const SLOT_BYTES: u64 = 4096;

/// What no step changes, and the stores, on which equal bytes get equal spans.
struct Setting {
    context: Context,
    extent: ExtentId,
    producers: Producers,
    claims: Vec<Claim>,
    stored: RefCell<Vec<Bytes>>,
}

#[derive(Clone)]
struct World {
    catalog: Rc<Catalog>,
    /// The truth: the batch at each offset. Each has one record.
    log: Vec<Claim>,
    table: Option<Table>,
    /// Each with whether the catalog took it, once it has been applied.
    flush: Option<(Claim, Draft, Option<bool>)>,
    merge: Option<(Merge, Span, Option<bool>)>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Open,
    Sweep,
    Draft(usize),
    ApplyFlush,
    HearFlush { is_heard: bool },
    BeginMerge(Into),
    ApplyMerge,
    HearMerge { is_heard: bool },
    RivalFlush(usize),
    RivalMerge(Into),
}

#[derive(Clone, Copy, Debug)]
enum Into {
    Inline,
    NewRun,
    OnlyRun,
}

/// `None` if the step cannot be taken.
type Stepped = Option<Result<(), String>>;

impl Setting {
    fn new() -> (Setting, World) {
        let mut catalog = Catalog::default();
        let mut join = |role| {
            let (node, address) =
                (NodeId { machine: "m".into(), role, index: 0, job: Default::default() }, Some(Address::new("m", 1)));
            let registration =
                Registration { node, zone: "m".into(), address, nonce: 0, replaces: None, build: Default::default() };
            let Outcome::Registered(session) = catalog.apply(1, 0, Change::Register(registration)) else { panic!() };
            Context { session, index: 2, now_ms: 0, running_ms: 0 }
        };
        let (store, context) = (join(Role::Store), join(Role::Log));
        JoinAsStore::new(Layout { machines: 1, zones: 1 }).apply(&mut catalog, &store);
        StoreReady { is_full: false }.apply(&mut catalog, &store);
        CreateTopic { name: "topic".into(), partitions: 1, ..Default::default() }
            .apply(&mut catalog, &context)
            .unwrap();
        let extent = AllocateExtent::default().apply(&mut catalog, &context).unwrap().extent;
        let [one, other] = [(); 2].map(|()| NewProducer.apply(&mut catalog, &context));
        let claim = |producer: ProducerId, first, checksum| Claim {
            stream: StreamId { user: UserId::TRUSTED, producer },
            epoch: 0,
            first,
            records: 1,
            checksum,
            former_checksum: None,
        };
        // The last is a new record under the number of another.
        let claims = vec![claim(one, 0, 0), claim(one, 1, 1), claim(other, 0, 2), claim(other, 0, 3)];
        let producers = ReadSequences(Vec::new()).answer(&catalog).0;
        let world = World { catalog: Rc::new(catalog), log: Vec::new(), table: None, flush: None, merge: None };
        (Setting { context, extent, producers, claims, stored: RefCell::default() }, world)
    }

    fn write(&self, bytes: Vec<u8>) -> Span {
        let mut stored = self.stored.borrow_mut();
        let (length, known) = (bytes.len() as u64, stored.iter().position(|it| *it == bytes));
        let slot = known.unwrap_or(stored.len());
        stored.extend(known.is_none().then(|| bytes.into()));
        Span { extent: self.extent, offset: slot as u64 * SLOT_BYTES, length }
    }

    fn read(&self, spans: &[Span]) -> Vec<Bytes> {
        let read = |span: &Span| {
            let start = (span.offset % SLOT_BYTES) as usize;
            self.stored.borrow()[(span.offset / SLOT_BYTES) as usize].slice(start..start + span.length as usize)
        };
        spans.iter().map(read).collect()
    }

    fn open(&self, catalog: &Catalog) -> Table {
        let (end, sequences) = ReadSequences(vec![PARTITION]).answer(catalog).1.remove(0);
        let bytes = self.read(&Opening::spans(&sequences));
        let mut opening = Opening::new(end, sequences, &bytes);
        let ids = opening.ids();
        opening.table.learn(&ids, &self.read(&opening.table.blocks_of(&ids)));
        opening.finish()
    }

    fn decide(&self, table: &mut Table, claim: Claim) -> (Draft, Fate) {
        let (mut draft, offer) = (table.draft(1), Offer { records: 1, claim: Some(claim), ..Offer::default() });
        let fate = table.decide(&mut draft, &offer, &self.producers, true).or_else(|| {
            let ids = BTreeSet::from([claim.stream]);
            table.learn(&ids, &self.read(&table.blocks_of(&ids)));
            table.decide(&mut draft, &offer, &self.producers, true)
        });
        (draft, fate.expect("the stream has been learnt"))
    }

    fn merge(&self, table: &Table, into: Into) -> (Merge, Span) {
        let inline_streams = if matches!(into, Into::Inline) { usize::MAX } else { 0 };
        let mut merging = Merging::begin(PARTITION, table, inline_streams, matches!(into, Into::OnlyRun).then_some(0));
        if matches!(into, Into::NewRun) {
            merging.keep_all_runs();
        }
        for run in self.read(&merging.spans()) {
            merging.absorb_next(&run).for_each(drop);
        }
        let mut bytes = Vec::new();
        (merging.finish(&mut bytes), self.write(bytes))
    }
}

impl World {
    fn step(&mut self, setting: &Setting, step: Step) -> Stepped {
        match step {
            Step::Open => self.table = Some(setting.open(&self.catalog)),
            Step::Sweep => self.table.as_mut()?.sweep(0),
            Step::Draft(number) => {
                let claim = Some(setting.claims[number]).filter(|_| self.flush.is_none())?;
                let (draft, fate) = setting.decide(self.table.as_mut()?, claim);
                if !matches!(fate, Fate::Appended(_)) {
                    // It is given out only if the catalog takes the empty range, which is the same as now or never.
                    return self.append(setting, claim, &draft, fate).map(drop).into();
                }
                self.flush = Some((claim, draft, None));
            }
            Step::ApplyFlush => {
                let (claim, draft, _) = self.flush.take_if(|(.., is_taken)| is_taken.is_none())?;
                let outcome = self.append(setting, claim, &draft, Fate::Appended(draft.base_offset));
                return Some(outcome.map(|is_taken| self.flush = Some((claim, draft, Some(is_taken)))));
            }
            Step::HearFlush { is_heard } => match (self.flush.take()?, &mut self.table) {
                ((.., None), _) => return None,
                ((_, draft, Some(true)), Some(table)) if is_heard => table.commit(draft),
                _ => self.table = self.table.take().filter(|_| !is_heard),
            },
            Step::BeginMerge(into) => {
                let table = self.table.as_ref().filter(|it| it.version < MOST_MERGES && self.merge.is_none())?;
                let (merge, span) = setting.merge(table, into);
                self.merge = Some((merge, span, None));
            }
            Step::ApplyMerge => {
                let (merge, span, _) = self.merge.take_if(|(.., is_made)| is_made.is_none())?;
                self.merge = Some((merge.clone(), span, Some(self.apply_merge(setting, merge, span))));
            }
            Step::HearMerge { is_heard } => match (self.merge.take()?, &mut self.table) {
                ((.., None), _) => return None,
                ((merge, span, Some(true)), Some(table)) if is_heard => {
                    table.note_merge(&merge, span, &setting.read(&[span])[0]);
                }
                _ => self.table = self.table.take().filter(|_| !is_heard),
            },
            Step::RivalFlush(number) => {
                let (draft, fate) = setting.decide(&mut setting.open(&self.catalog), setting.claims[number]);
                return self.append(setting, setting.claims[number], &draft, fate).map(drop).into();
            }
            Step::RivalMerge(into) => {
                let table = Some(setting.open(&self.catalog)).filter(|table| table.version < MOST_MERGES)?;
                let (merge, span) = setting.merge(&table, into);
                self.apply_merge(setting, merge, span);
            }
        }
        Some(Ok(()))
    }

    /// Gives whether the catalog took the range. Fails if it did, and `fate` is not what the whole log calls for.
    fn append(&mut self, setting: &Setting, claim: Claim, draft: &Draft, fate: Fate) -> Result<bool, String> {
        let (mut bytes, is_new) = (Vec::new(), matches!(fate, Fate::Appended(_)));
        note::write(&mut bytes, draft.base_offset, [Placed { offset: draft.base_offset, claim }]);
        let piece =
            StagedPiece { bytes: bytes.len() as u32, note_bytes: bytes.len() as u32, records: 1, max_timestamp: 0 };
        let pieces = Vec::from_iter(is_new.then_some(piece));
        let append = Append {
            chunk: setting.write(bytes),
            max_record_bytes: LogLimits::default().max_record_bytes,
            appended_ms: 0,
            era: 0,
            ranges: vec![StagedRange { partition: PARTITION, base_offset: draft.base_offset, pieces, coding: None }],
            pages: Vec::new(),
        };
        if !append.apply(Rc::make_mut(&mut self.catalog), &setting.context).unwrap().are_taken[0] {
            return Ok(false);
        }
        let own = Vec::from_iter((0..).zip(&self.log).filter(|(_, stored)| stored.stream == claim.stream));
        let right = match own.get(claim.first as usize) {
            Some(&(offset, &stored)) if stored == claim => Fate::Repeated(offset),
            Some(&(offset, _)) => Fate::Reused(Some(offset)),
            None if own.len() == claim.first as usize => Fate::Appended(self.log.len() as i64),
            None => Fate::OutOfOrder,
        };
        self.log.extend(is_new.then_some(claim));
        if fate == right { Ok(true) } else { Err(format!("{fate:?} in place of {right:?}")) }
    }

    fn apply_merge(&mut self, setting: &Setting, merge: Merge, chunk: Span) -> bool {
        let command = MergeSequences { chunk, merges: vec![merge] };
        command.apply(Rc::make_mut(&mut self.catalog), &setting.context).unwrap()[0]
    }

    fn fingerprint(&self) -> u64 {
        let (mut hasher, sequences) = (DefaultHasher::new(), ReadSequences(vec![PARTITION]).answer(&self.catalog).1);
        let merge = self.merge.as_ref().map(|merge| postcard::to_stdvec(merge).unwrap());
        (postcard::to_stdvec(&sequences).unwrap(), &self.log, &self.table, &self.flush, merge).hash(&mut hasher);
        hasher.finish()
    }
}

/// Gives the number of states, or else the shortest way to a wrong answer.
fn explore() -> Result<usize, String> {
    let (setting, start) = Setting::new();
    let mut steps = vec![Step::Open, Step::Sweep, Step::ApplyFlush, Step::ApplyMerge];
    steps.extend((0..setting.claims.len()).flat_map(|number| [Step::Draft(number), Step::RivalFlush(number)]));
    steps.extend(
        [Into::Inline, Into::NewRun, Into::OnlyRun]
            .into_iter()
            .flat_map(|it| [Step::BeginMerge(it), Step::RivalMerge(it)]),
    );
    steps.extend(
        [true, false].into_iter().flat_map(|is_heard| [Step::HearFlush { is_heard }, Step::HearMerge { is_heard }]),
    );

    let (mut seen, mut frontier) = (BTreeSet::new(), VecDeque::from([(start, Vec::new())]));
    while let Some((world, way)) = frontier.pop_front() {
        let depth = way.len() + 1;
        for &step in &steps {
            let (mut next, way) = (world.clone(), || [&way[..], &[step]].concat());
            match next.step(&setting, step) {
                Some(Err(wrong)) => return Err(format!("{wrong}, after {:?}", way())),
                Some(Ok(())) if depth < MOST_STEPS && seen.insert(next.fingerprint()) => {
                    frontier.push_back((next, way()))
                }
                _ => {}
            }
        }
    }
    Ok(seen.len())
}

#[test]
fn every_answer_is_the_one_that_the_whole_log_calls_for() {
    let states = explore().unwrap();
    println!("{states} states");
    assert!(states > 10_000);
}

struct Planted(&'static str);

impl faults::Observer for Planted {
    fn is_planted(&self, name: &'static str) -> bool {
        name == self.0
    }

    fn reached(&self, _: &'static str) {}

    fn crash_point(&self, _: &'static str) {}
}

#[test]
fn planted_bugs_give_wrong_answers() {
    for bug in [
        "log-takes-stale-range",
        "log-takes-stale-merge",
        "log-merge-drops-later-notes",
        "log-skips-notes",
        "log-skips-runs",
        "log-prefers-old-runs",
        "log-evicts-unmerged",
        "log-ignores-checksum",
        "log-skips-deduplication",
        "log-allows-sequence-gap",
    ] {
        faults::observe(Some(Rc::new(Planted(bug))));
        println!("{bug}: {}", explore().expect_err(bug));
    }
}
