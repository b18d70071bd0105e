//! Sets of runs and pages of changes, against plain lists that are gone through from end to end.

use std::time::Duration;

use weir_runtime::tagged::encode;
use weir_runtime::version::ClusterVersion;

use super::*;
use crate::jobs::JobId;
use crate::{Catalog, Tokenizer};

/// The cover as 0.3.0 works it out.
fn plain_cover(runs: &BTreeSet<RunId>, epoch: Epoch) -> Vec<RunId> {
    let mut chosen: Vec<RunId> = Vec::new();
    for &run in runs {
        if chosen.last().is_none_or(|last| run.epochs.first > last.epochs.last) && run.epochs.last <= epoch {
            chosen.push(run);
        }
    }
    chosen
}

/// Retires runs as 0.3.0 does. Its voters and today's apply the same commands, and must be left with the same runs.
fn plain_retire(runs: &mut BTreeSet<RunId>, is_keyed: bool, Readable { oldest_kept, named, .. }: &Readable) {
    let oldest_kept = if is_keyed { *oldest_kept } else { Epoch(u64::MAX) };
    let mut around: Vec<Epoch> = Vec::new();
    runs.retain(|&RunId { epochs, merged }| {
        around.retain(|&last| last >= epochs.last);
        let needed = around.last().is_none_or(|&until| {
            let is_named = is_keyed && named.range(epochs.last..until).next().is_some();
            is_named || until > oldest_kept || (!merged && epochs.last >= oldest_kept)
        });
        around.extend((merged && needed).then_some(epochs.last));
        needed
    });
}

fn ids<'a>(runs: impl IntoIterator<Item = &'a Arc<Run>>) -> Vec<RunId> {
    runs.into_iter().map(|run| run.id).collect()
}

impl Books {
    fn ledger(&self) -> &Ledger {
        &self.fixture.catalog.jobs.first().ledger
    }

    fn keep_epochs(&mut self, retention: Retention) {
        self.fixture.catalog.jobs[JobId::FIRST].ledger.retention = retention;
    }

    /// Commits an epoch that has `files` files in each of `tables`, all in one extent, and as many offsets.
    fn write_epoch(&mut self, tables: &[TableSchema], files: usize) {
        let (previous, Books { fixture, writer }) = (self.query(Head).0, self);
        let (span, id) = (fixture.write(*writer), id(1, previous + 1, 0));
        let tables = tables.iter().map(|schema| TableFiles::new(schema, vec![file(span); files])).collect();
        fixture.execute(*writer, Prepare { id, tables, written: vec![span] }).unwrap();
        let offset = |partition| Offset { topic: "input".into(), partition, next_offset: 0 };
        let offsets = (0..files as i32).map(offset).collect();
        let description = EpochDescription { offsets, ..describe(previous + 1, previous, &[id]) };
        assert_eq!(fixture.execute(*writer, Commit { description, transactions: vec![id] }), Ok(Progress::Visible));
    }

    /// Merges `inputs`, and gives the first of them an index.
    fn merge(&mut self, table: &str, inputs: &[RunId]) -> RunId {
        let span = self.fixture.write(self.writer);
        let (files, indexes, written) = (vec![file(span)], vec![(inputs[0], file(span))], vec![span]);
        let merge = InstallMerge { table: table.into(), inputs: inputs.to_vec(), files, added: None, indexes, written };
        self.fixture.execute(self.writer, merge).unwrap();
        RunId { epochs: Bounds::around(inputs.iter().map(|run| run.epochs)).unwrap(), merged: true }
    }
}

fn file(span: Span) -> File {
    let (tokens, epochs, ranks) = Default::default();
    let (first_rank, last_rank, string_bytes, linked_rows) = Default::default();
    File { span, rows: 1, tokens, first_rank, last_rank, string_bytes, epochs, is_index: false, ranks, linked_rows }
}

/// Keeps what the pages say, as a ledger node does.
struct Follower {
    question: ReadView,
    tables: BTreeMap<String, (TableSchema, RunSet)>,
    kept: Vec<Epoch>,
    records: Vec<Epoch>,
}

impl Follower {
    fn new() -> Follower {
        let (tables, kept, records) = Default::default();
        Follower { question: ReadView { is_paged: true, ..ReadView::default() }, tables, kept, records }
    }

    /// Takes one page. It gives the page, and whether it was the last.
    fn ask(&mut self, catalog: &Catalog) -> (Option<ViewUpdate>, bool) {
        let Some(update) = self.question.answer(catalog) else { return (None, true) };
        let (page, is_last) = (Some(update.clone()), update.next.is_none());
        self.kept.retain(|&epoch| epoch > update.expired);
        self.kept.extend(update.new_epochs);
        self.records.extend(update.new_records.iter().map(|record| record.epoch));
        for TableUpdate { schema, changed, .. } in update.tables {
            let (_, runs) = self.tables.entry(schema.name.clone()).or_insert((schema, RunSet::default()));
            changed.into_iter().for_each(|run| _ = runs.insert(run));
        }
        let columns = self.tables.values().map(|(schema, _)| schema.columns.len()).sum();
        let ViewUpdate { version, head, topics_version, .. } = update;
        self.question = update.next.unwrap_or(ReadView { version, head, topics_version, is_paged: true, columns });
        if is_last {
            let oldest_kept = self.kept.first().copied().unwrap_or_default();
            let readable = Readable { oldest_kept, named: update.names.into_values().collect(), ..Readable::default() };
            self.tables.values_mut().for_each(|(schema, runs)| _ = runs.retire(schema, &readable));
        }
        (page, is_last)
    }

    #[track_caller]
    fn assert_has(&self, ledger: &Ledger) {
        let places = |runs: &RunSet| Vec::from_iter(runs.all().iter().map(|run| (run.id, run.files[0].span)));
        let own = self.tables.values().map(|(_, runs)| places(runs));
        assert!(own.eq(ledger.tables.values().map(|table| places(table.runs()))), "the runs differ");
        let visible = ledger.visible.iter().map(|visible| visible.epoch);
        assert_eq!(self.kept, Vec::from_iter(visible.filter(|&epoch| epoch > ledger.expired)));
        assert_eq!(self.records, Vec::from_iter(ledger.unarchived.iter().map(|record| record.epoch)));
    }
}

#[test]
fn the_catalog_keeps_the_runs_that_a_full_scan_keeps_and_so_does_a_reader_that_takes_pages_among_changes() {
    let (mut earlier_pages, mut last_pages) = (0, 0);
    for seed in 0..8 {
        let mut draws = (0_u64..).map(|draw| Tokenizer::new(seed).bytes(&draw.to_le_bytes()).0 as usize);
        let mut below = |limit: usize| draws.next().unwrap() % limit;
        let tables = [schema("totals"), TableSchema { key_columns: 0, ..schema("history") }];
        let (mut books, mut models) = (Books::new(), [BTreeSet::new(), BTreeSet::new()]);
        books.execute(Declare(tables[1].clone())).unwrap();
        let mut followers = [1, 7, 40].map(|period| (period, Follower::new()));
        for step in 0..900 {
            let (table, head, name) = (below(2), books.query(Head), format!("name{}", below(4)));
            match below(20) {
                0 => books.keep_epochs(Retention { epochs: Some(1 + below(200) as u32), ..Retention::default() }),
                1 => _ = books.execute(KeepEpoch(name)),
                2 => _ = books.execute(DropEpoch(name)),
                3..7 => {
                    let cover = plain_cover(&models[table], head);
                    let from = below(cover.len().max(1));
                    let inputs = &cover[from..cover.len().min(from + 1 + below(12))];
                    if inputs.len() > 1 || inputs.first().is_some_and(|run| !run.merged) {
                        models[table].insert(books.merge(&tables[table].name, inputs));
                    }
                }
                _ => {
                    let written = table * below(2)..1 + table;
                    books.write_epoch(&tables[written.clone()], 1 + below(200));
                    let run = RunId { epochs: Bounds::only(head.next()), merged: false };
                    models[written].iter_mut().for_each(|model| _ = model.insert(run));
                }
            }
            if below(300) == 0 {
                books.fixture.catalog = Catalog::from_pieces(&Vec::from_iter(books.fixture.catalog.pieces())).unwrap();
            }
            let ledger = books.ledger();
            let oldest_kept = ledger.visible.iter().map(|visible| visible.epoch).find(|&epoch| epoch > ledger.expired);
            let named = ledger.names.values().map(|named| named.epoch).collect();
            let readable = Readable { oldest_kept: oldest_kept.unwrap_or_default(), named, ..Readable::default() };
            for (schema, model) in tables.iter().zip(&mut models) {
                plain_retire(model, schema.is_keyed(), &readable);
                let (runs, epoch) = (ledger.tables[&schema.name].runs(), Epoch(below(head.0 as usize + 2) as u64));
                assert_eq!(ids(runs.all()), Vec::from_iter(model.iter().copied()), "seed {seed}, step {step}");
                assert_eq!(ids(runs.cover(epoch)), plain_cover(model, epoch), "seed {seed}, step {step}");
            }
            for (period, follower) in &mut followers {
                // One that has been away asks for its pages one step apart.
                if step % *period == 0 || step % 40 < 6 && *period == 40 {
                    let (_, is_last) = follower.ask(&books.fixture.catalog);
                    *if is_last { &mut last_pages } else { &mut earlier_pages } += 1;
                    is_last.then(|| follower.assert_has(ledger));
                }
            }
        }
        assert_eq!(books.query(Miscounted), BTreeMap::new());
    }
    assert!(earlier_pages > 100 && last_pages > 100, "{earlier_pages} and {last_pages} pages");
}

/// Two tables with a run for each of so many epochs. No ledger node has merged any, or archived their records.
fn unmerged(epochs: usize) -> (Books, [TableSchema; 2]) {
    let (mut books, tables) = (Books::new(), [schema("totals"), schema("others")]);
    books.fixture.catalog.plan.version = ClusterVersion::THIRD;
    books.execute(Declare(tables[1].clone())).unwrap();
    (0..epochs).for_each(|_| books.write_epoch(&tables, 1));
    (books, tables)
}

#[test]
fn no_answer_grows_with_the_kept_epochs() {
    let [few, two_hours] = [3600, 28_800].map(|epochs| {
        let ((mut books, tables), mut follower, mut largest) = (unmerged(epochs), Follower::new(), 0);
        while let (page, false) = follower.ask(&books.fixture.catalog) {
            largest = largest.max(encode(&page).len());
        }
        follower.assert_has(books.ledger());
        books.write_epoch(&tables, 1);
        [largest, encode(&follower.ask(&books.fixture.catalog).0).len()]
    });
    assert!(few[0] > 0 && two_hours[0] < few[0] * 5 / 4, "the largest pages: {few:?} {two_hours:?}");
    assert!(two_hours[1] < few[1] * 5 / 4 && two_hours[1] < 1000, "the next updates: {few:?} {two_hours:?}");
}

#[test]
fn a_reader_catches_up_though_each_commit_fills_a_page_and_several_come_between_its_questions() {
    let ((mut books, tables), mut follower) = (unmerged(0), Follower::new());
    (0..20).for_each(|_| books.write_epoch(&tables, 3000));
    let is_done = |_| {
        (0..4).for_each(|_| books.write_epoch(&tables, 3000));
        follower.ask(&books.fixture.catalog).1
    };
    assert_eq!((0..10).position(is_done), Some(4));
    follower.assert_has(books.ledger());
}

#[test]
fn hours_of_epochs_that_are_due_at_once_expire_over_several_commits_from_the_third_version_on() {
    for (version, expected) in
        [(ClusterVersion::SECOND, [10_000, 10_001, 10_002]), (ClusterVersion::THIRD, [4096, 8192, 10_002])]
    {
        let (mut books, tables) = unmerged(10_000);
        books.fixture.catalog.plan.version = version;
        books.keep_epochs(Retention { duration: Duration::ZERO, epochs: Some(1) });
        let expired = [(); 3].map(|()| {
            books.write_epoch(&tables, 1);
            books.ledger().expired.0
        });
        assert_eq!(expired, expected);
    }
}

#[test]
fn runs_have_pieces_of_their_own_from_the_third_version_on_and_none_can_be_left_out() {
    let (mut books, tables) = unmerged(3000);
    let second = books.fixture.catalog.jobs.add(Default::default());
    books.fixture.catalog.jobs[second].ledger = books.ledger().clone();
    books.write_epoch(&tables, 1);
    let catalog = &mut books.fixture.catalog;
    let pieces = Vec::from_iter(catalog.pieces());
    let restored = Catalog::from_pieces(&pieces).unwrap();
    assert!(restored.jobs.slots().map(encode).eq(catalog.jobs.slots().map(encode)));
    for place in 0..pieces.len() {
        let (mut fewer, mut more) = (pieces.clone(), pieces.clone());
        more.insert(place, fewer.remove(place));
        assert!(Catalog::from_pieces(&fewer).is_err() && Catalog::from_pieces(&more).is_err());
    }
    catalog.plan.version = ClusterVersion::SECOND;
    assert_eq!(pieces.len(), catalog.pieces().count() + 6);
    assert_eq!(
        Catalog::from_pieces(&Vec::from_iter(catalog.pieces())).unwrap().jobs[second].ledger.count_all_runs(),
        6000
    );
}
