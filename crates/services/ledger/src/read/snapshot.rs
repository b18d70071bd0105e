//! The ledger at one epoch.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::incarnations::{EpochGap, LogGap};
use weir_catalog::job::Epoch;
use weir_catalog::jobs::Schema;
use weir_catalog::ledger::{Bounds, EPOCH_OFFSETS, EPOCHS, EpochRecord, File, Floor, LOG_GAPS, Run, TableSchema};
use weir_runtime::Backoff;
use weir_store::Store;

use super::layers::{Layer, all_rows, first_rows, newest_rows};
use super::view::gap_columns;
use super::{Piece, Reader, Relation, Selection, Slices, Stream, TableView, View, plan_piece, record_columns};
use crate::DIRECTORY;
use crate::column::Value;
use crate::error::ReadError;
use crate::file::Listed;
use crate::order::{ranks_of, token};

/// After a loss, a reader that is this far ahead has its epoch from another incarnation, and is not just waiting for it.
const FURTHEST_AHEAD: u64 = 1000;
/// A merge then leaves its work to another node, which may have a better way to the bucket.
const BACKGROUND_PATIENCE: Duration = Duration::from_secs(30);
const RETRIES: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

/// All tables as of one epoch. Its files stay for as long as it is held, whatever maintenance does. Clones are cheap.
#[derive(Clone)]
pub struct Snapshot {
    reader: Reader,
    store: Rc<Store>,
    /// For how long a read is tried again while the bucket fails.
    patience: Duration,
    view: Rc<View>,
    epoch: Epoch,
    is_chosen: bool,
    /// If it is of an added job: the snapshot of the first job that keeps its files.
    _anchor: Option<Rc<Snapshot>>,
}

/// Which rows and columns to read. Only `ranges` is not exact.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scan {
    /// The name of a [`Relation`].
    pub relation: String,
    /// Which of its columns, in which order; all if `None`.
    pub projection: Option<Vec<usize>>,
    /// A condition on the column `epoch`.
    pub epochs: EpochFilter,
    /// The values that [`Relation::lookup_column`] may have.
    pub keys: Option<Vec<Value>>,
    /// Integers and times among its columns, with the values that are wanted. Rows with others may be left out, or be out
    /// of date, so the caller must drop them. A range with an end below the table's floor is an error.
    pub ranges: Vec<(usize, Bounds<i64>)>,
    /// Gives only as many rows as the lower end of [`Snapshot::count`] lacks. Which rows those are is left open.
    pub only_uncounted: bool,
    /// Which share of the rows.
    pub slices: Slices,
}

/// A range of epochs, ends included. In a `_changes`, one that starts at or before an expired epoch is an error.
///
/// So is one with no start, once any epoch has expired, and one that names an epoch which was lost in a restore.
/// The last is an error in an append-only table too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochFilter {
    /// The lowest epoch, if there is one.
    pub from: Option<Epoch>,
    /// The highest epoch, if there is one.
    pub through: Option<Epoch>,
}

impl Scan {
    /// A scan of everything in `relation`, in one slice.
    pub fn of(relation: impl Into<String>) -> Self {
        Self { relation: relation.into(), ..Self::default() }
    }
}

/// The parts of the metadata that a scan reads.
struct Target<'a> {
    relation: &'a Relation,
    table: &'a TableView,
    epochs: Bounds<Epoch>,
    runs: Vec<&'a Run>,
    records: &'a [Arc<EpochRecord>],
    /// The table's floor, unless it leaves all rows of `runs`.
    floor: Option<Floor>,
}

impl Target<'_> {
    /// How many keys the run at `index` has added to the table, if that is known.
    fn added(&self, index: usize) -> Option<u64> {
        let run = self.runs[index];
        let is_cut = self.floor.is_some_and(|floor| floor.may_cut(&self.table.schema, run));
        run.added.or((index == 0 && !run.overlapping).then_some(run.rows)).filter(|_| !is_cut)
    }
}

impl Snapshot {
    pub(super) fn at_head(reader: Reader, view: Rc<View>) -> Self {
        Self {
            store: Rc::clone(&reader.0.store),
            patience: Duration::MAX,
            reader,
            epoch: view.head,
            view,
            is_chosen: false,
            _anchor: None,
        }
    }

    /// The same, for work in the background. Its files soon leave the cache, and it gives up on a bucket that fails.
    pub(crate) fn for_background(self) -> Self {
        Self { store: Rc::new(self.store.reading_once()), patience: BACKGROUND_PATIENCE, ..self }
    }

    /// The handle for its job.
    pub(crate) fn meta(&self) -> &weir_meta::Meta {
        &self.reader.0.meta
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    /// The epoch that it shows, which is `max(epoch)` of `epochs`. It is 0 before the first commit.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether that was the newest when it was taken.
    pub fn is_newest(&self) -> bool {
        self.epoch == self.view.head
    }

    /// Whether the reader has asked for this epoch, and not for the newest.
    pub fn is_chosen(&self) -> bool {
        self.is_chosen
    }

    /// Two snapshots with the same version and epoch give the same answers, if both are chosen or neither is.
    pub fn version(&self) -> u64 {
        self.view.version.0
    }

    /// The oldest epoch whose changes are kept, or 0 before the first commit.
    pub fn oldest_kept(&self) -> Epoch {
        self.view.kept.first().copied().unwrap_or_default()
    }

    /// The latest epoch whose changes are gone, or 0 if none has expired.
    pub fn latest_expired(&self) -> Epoch {
        self.view.expired
    }

    /// The epochs that were passed over after losses, oldest first.
    pub fn epoch_gaps(&self) -> &[EpochGap] {
        &self.view.gaps.epochs
    }

    /// The tables as of another epoch that was kept, or had a name, when this snapshot was taken.
    pub fn as_of(&self, epoch: Epoch) -> Result<Snapshot, ReadError> {
        if !self.view.names.values().any(|&named| named == epoch) {
            self.check_not_lost(EpochFilter { from: Some(epoch), through: Some(epoch) })?;
            self.check_not_expired(epoch)?;
            self.view.kept.binary_search(&epoch).map_err(|_| ReadError::NoSuchEpoch(epoch))?;
        }
        Ok(Self { epoch, is_chosen: true, ..self.clone() })
    }

    /// The jobs that had been added to the first when it was taken.
    pub fn schemas(&self) -> &Arc<[Schema]> {
        &self.view.schemas
    }

    /// The tables of one of [those](Snapshot::schemas), as of the epoch that was its newest at that same moment.
    ///
    /// That is `None` if the job has been removed since, unless it was asked for before.
    pub async fn of_job(&self, &Schema { id, head, .. }: &Schema) -> Result<Option<Snapshot>, ReadError> {
        let Ok((reader, view)) = self.reader.0.view_of(id, &self.view).await else { return Ok(None) };
        let newest = Snapshot { _anchor: Some(Rc::new(self.clone())), ..Snapshot::at_head(reader, view) };
        if head != newest.epoch && head > Epoch(0) {
            newest.as_of(head)?;
        }
        Ok(Some(Snapshot { epoch: head, ..newest }))
    }

    /// The tables as of the epoch that had this name when this snapshot was taken.
    pub fn named(&self, name: &str) -> Result<Snapshot, ReadError> {
        self.as_of(*self.view.names.get(name).ok_or_else(|| ReadError::NoSuchName(name.into()))?)
    }

    /// Everything that can be scanned.
    pub fn relations(&self) -> &Arc<[Relation]> {
        &self.view.relations
    }

    /// The names of the log's topics.
    pub fn topics(&self) -> &Arc<[String]> {
        &self.view.topics
    }

    /// Grows whenever those change.
    pub fn topics_version(&self) -> usize {
        self.view.topics_version
    }

    /// The relation with this name.
    pub fn relation(&self, name: &str) -> Result<&Relation, ReadError> {
        self.relations()
            .iter()
            .find(|relation| relation.name == name)
            .ok_or_else(|| ReadError::NoSuchTable(name.into()))
    }

    /// Each table that has a floor as of its epoch.
    pub fn floors(&self) -> impl Iterator<Item = (&String, Floor)> {
        let kept = self.view.tables.iter().filter(|(name, _)| self.has_kept(name));
        kept.filter_map(|(name, table)| Some((name, table.floor_at(self.epoch)?)))
    }

    /// The floor below which `scan` must leave rows out. It fails if the scan asks for rows that are gone.
    pub(super) fn floor_for(&self, relation: &Relation, scan: &Scan) -> Result<Option<Floor>, ReadError> {
        if relation.is_changes {
            return Ok(None);
        } else if !self.has_kept(&relation.table) {
            return Err(ReadError::NotKept(self.epoch));
        }
        let Some(floor) = self.view.tables[&relation.table].floor_at(self.epoch) else { return Ok(None) };
        let reaches_below = |&(column, Bounds { first, last }): &(usize, Bounds<i64>)| {
            column == floor.column.position && first <= last && first < floor.lowest()
        };
        if scan.ranges.iter().any(reaches_below) { Err(ReadError::BelowFloor(floor)) } else { Ok(Some(floor)) }
    }

    fn has_kept(&self, table: &str) -> bool {
        // An added job may have had no epoch yet at the moment that is read.
        self.is_newest() || self.epoch == Epoch(0) || self.view.readable.first_from(table, self.epoch) == self.epoch
    }

    /// How many rows a scan gives in all slices, as far as the metadata tells. If the ends are equal, the count is exact.
    pub fn count(&self, scan: &Scan) -> Result<Bounds<u64>, ReadError> {
        let target = self.target(scan)?;
        let Target { relation, table, epochs, ref runs, records, floor } = target;
        let recorded: usize = match relation.name.as_str() {
            EPOCHS => records.len(),
            EPOCH_OFFSETS => records.iter().map(|record| record.offsets.len()).sum(),
            LOG_GAPS => self.log_gaps(scan).len(),
            _ => 0,
        };
        let most = runs.iter().map(|run| run.rows).sum::<u64>() + recorded as u64;
        let is_whole =
            runs.iter().all(|run| epochs.contains(run.id.epochs)) && scan.keys.is_none() && scan.ranges.is_empty();
        let shadows = table.schema.is_keyed() && !relation.is_changes;
        // A row that has expired takes its key along, and the key may come back if its time is not part of it.
        let keys_may_leave =
            table.schema.deletes || table.floor_at(self.epoch).is_some_and(|it| !it.column.is_fixed(&table.schema));
        if !is_whole || shadows && (keys_may_leave || scan.epochs.from.is_some()) {
            return Ok(Bounds { first: 0, last: most });
        }
        if !shadows {
            return Ok(Bounds {
                first: if floor.is_some() || runs.iter().any(|run| run.overlapping) { 0 } else { most },
                last: most,
            });
        }
        let counted = || (0..runs.len()).map(|index| target.added(index));
        let last = counted().zip(runs).map(|(added, run)| added.unwrap_or(run.rows)).sum();
        Ok(Bounds { first: counted().flatten().sum(), last })
    }

    /// The size of one copy of the files that hold the rows of `relation`, or its changes that are kept.
    pub async fn bytes(&self, relation: &str) -> Result<u64, ReadError> {
        let from = self.relation(relation)?.is_changes.then(|| self.oldest_kept());
        let scan = Scan { epochs: EpochFilter { from, through: None }, ..Scan::of(relation) };
        let Target { table, runs, .. } = self.target(&scan)?;
        let mut bytes = 0;
        for run in runs {
            let files = self.files(&table.schema, &[run], |_| true).await?;
            bytes += files.iter().flatten().map(|listed| listed.file.span.length).sum::<u64>();
        }
        Ok(bytes)
    }

    /// Plans a scan. Its rows come slice by slice, and otherwise in no promised order.
    pub async fn plan(&self, scan: &Scan) -> Result<Piece, ReadError> {
        let target = self.target(scan)?;
        let Target { relation, table, epochs, ref runs, records, floor } = target;
        let shadows = table.schema.is_keyed() && !relation.is_changes;
        let tokenizer = self.reader.0.meta.tokenizer();
        let tokens = if table.schema.is_keyed() { scan.slices.tokens() } else { Slices::all(1).tokens() };
        let keys = scan.keys.as_ref().map(|keys| {
            let mut keys = Vec::from_iter(keys.iter().map(|key| (token(key, &tokenizer), key.clone())));
            keys.retain(|(token, _)| tokens.contains(Bounds::only(*token)));
            keys.sort_by_key(|(token, _)| *token);
            keys
        });
        let selection = Selection {
            schema: Arc::clone(&table.schema),
            tokenizer,
            columns: project(relation, scan)?,
            epochs: (!runs.iter().all(|run| epochs.contains(run.id.epochs))).then_some(epochs),
            keys,
            hides_deleted: shadows,
            floor,
        };
        // A row from after the range still hides the older versions of its key.
        let needed = Bounds { last: if shadows { self.epoch } else { epochs.last }, ..epochs };
        let has_keys = |file: &File| selection.keys_in(file.tokens).is_none_or(|keys| !keys.is_empty());
        let ranks = wanted_ranks(&table.schema, scan);
        let is_wanted = |file: &File| {
            file.tokens.overlaps(tokens)
                && file.epochs.overlaps(needed)
                && has_keys(file)
                && has_ranks(file.ranks, ranks)
                && !floor.is_some_and(|floor| floor.is_above_file(&table.schema, file))
        };
        let count = if scan.only_uncounted { self.count(scan)? } else { Bounds { first: 0, last: u64::MAX } };
        if count.first == count.last {
            return Ok(plan_piece(selection, &[], None, &scan.slices));
        }
        let files = self.files(&table.schema, runs, is_wanted).await?;
        self.note_interest(&table.schema, files.iter().flatten());
        let layers = runs.iter().zip(files).map(|(run, files)| Layer::of(run, files));
        let has_values = |listed: &Listed| {
            let values = |column: usize| listed.chunks.get(*relation.stored.get(column)?)?.values;
            scan.ranges.iter().all(|&(column, wanted)| values(column).is_none_or(|values| values.overlaps(wanted)))
        };
        let streams = if count.first > 0 {
            vec![Stream::from(first_rows(layers.enumerate().map(|(index, it)| (it, target.added(index).is_some()))))]
        } else if shadows {
            vec![Stream::from(newest_rows(layers.collect(), has_values).concat())]
        } else {
            all_rows(layers, has_values)
        };
        let recorded = match relation.table.as_str() {
            LOG_GAPS => Some(gap_columns(&self.log_gaps(scan))),
            table => record_columns(table, records),
        };
        Ok(plan_piece(selection, &streams, recorded, &scan.slices))
    }

    /// Fetches one of a piece's [reads](Piece::reads). It waits for a bucket that is failing, as for stores that are away.
    pub async fn read(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        if spans.is_empty() {
            return Ok(Vec::new());
        }
        let (host, mut retries) = (&self.reader.0.host, RETRIES);
        let began = host.now();
        loop {
            match self.store.read_many(spans).await {
                Err(weir_store::ReadError::Offloaded { .. }) if host.now() - began < self.patience => {
                    host.sleep(retries.next_pause()).await
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Runs a whole scan on this thread, and returns its rows. For tests and small tables.
    pub async fn rows(&self, scan: &Scan) -> Result<Vec<Vec<Value>>, ReadError> {
        let (Piece { reads, mut decoder }, mut rows) = (self.plan(scan).await?, Vec::new());
        for spans in reads {
            rows.extend(decoder.decode(self.read(&spans).await?)?.to_rows());
        }
        Ok(rows)
    }

    pub(super) fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Notes that a query needs these `files`, so that their table is kept warm if it lies in a bucket.
    pub(super) fn note_interest<'a>(&self, schema: &TableSchema, files: impl IntoIterator<Item = &'a Listed>) {
        if schema.name != DIRECTORY && files.into_iter().any(|it| it.file.span.extent.is_object()) {
            self.reader.0.interests.note(&schema.name, self.reader.0.host.now());
        }
    }

    pub(crate) fn view(&self) -> &View {
        &self.view
    }

    /// For each run, those of its files that are `wanted`, in order.
    pub(crate) async fn files(
        &self,
        schema: &TableSchema,
        runs: &[&Run],
        wanted: impl Fn(&File) -> bool,
    ) -> Result<Vec<Vec<Listed>>, ReadError> {
        let mut files = self.reader.0.indexes.files(self, runs, wanted).await?;
        files.iter_mut().flatten().try_for_each(|listed| listed.fill(schema))?;
        Ok(files)
    }

    fn target(&self, scan: &Scan) -> Result<Target<'_>, ReadError> {
        let relation = self.relation(&scan.relation)?;
        if !scan.slices.is_valid() {
            return Err(ReadError::InvalidScan("there are no such slices"));
        }
        if scan.keys.is_some() && relation.lookup_column.is_none() {
            return Err(ReadError::InvalidScan("only a keyed table can be looked up by key"));
        }
        let table = &self.view.tables[&relation.table];
        let EpochFilter { from, through } = scan.epochs;
        let mut epochs =
            Bounds { first: from.unwrap_or_default(), last: through.unwrap_or(self.epoch).min(self.epoch) };
        let runs: Vec<&Arc<Run>> = if relation.is_changes {
            self.check_not_lost(scan.epochs)?;
            self.check_not_expired(epochs.first)?;
            epochs.first = epochs.first.max(self.oldest_kept());
            table.runs.changes(epochs).collect()
        } else if !table.schema.is_keyed() {
            if relation.lists_changes() {
                self.check_not_lost(scan.epochs)?;
            }
            table.current().iter().filter(|run| run.id.epochs.overlaps(epochs)).collect()
        } else {
            table.runs.cover(self.epoch).filter(|run| run.id.epochs.last >= epochs.first).collect()
        };
        let ranks = wanted_ranks(&table.schema, scan);
        let mut runs: Vec<&Run> =
            runs.into_iter().map(Arc::as_ref).filter(|run| ranks.is_none() || has_ranks(run.ranks(), ranks)).collect();
        let floor = self.floor_for(relation, scan)?;
        if let Some(floor) = floor.filter(|floor| floor.column.is_fixed(&table.schema)) {
            runs.retain(|run| !floor.is_above(&table.schema, run));
        }
        let floor = floor.filter(|floor| runs.iter().any(|run| floor.may_cut(&table.schema, run)));
        let records =
            &self.view.unarchived[..self.view.unarchived.partition_point(|record| record.epoch <= epochs.last)];
        let records = &records[records.partition_point(|record| record.epoch < epochs.first)..];
        Ok(Target { relation, table, epochs, runs, records, floor })
    }

    /// They are facts about the log, so they show before their epoch does, and in a cluster that runs no job.
    /// A chosen epoch must read the same whatever restores and topics come later.
    fn log_gaps(&self, scan: &Scan) -> Vec<LogGap> {
        let wanted = scan.epochs.from.unwrap_or_default()..=scan.epochs.through.unwrap_or(Epoch(u64::MAX));
        let shown = if self.is_chosen { self.view.gaps.as_of(self.epoch) } else { self.view.gaps.newest() };
        shown.into_iter().filter(|gap| wanted.contains(&gap.epoch)).collect()
    }

    fn check_not_lost(&self, EpochFilter { from, through }: EpochFilter) -> Result<(), ReadError> {
        let (Some(from), Some(&latest)) = (from, self.epoch_gaps().last()) else { return Ok(()) };
        let lies_in = |gap: &EpochGap| gap.contains(from) && through.is_some_and(|through| gap.contains(through));
        let named = self.epoch_gaps().iter().rfind(|gap| gap.has_misled(from) || lies_in(gap)).copied();
        let is_far_ahead = from.0 > self.view.head.max(latest.next).0 + FURTHEST_AHEAD;
        named.or(is_far_ahead.then_some(latest)).map_or(Ok(()), |gap| Err(ReadError::Lost(gap)))
    }

    fn check_not_expired(&self, epoch: Epoch) -> Result<(), ReadError> {
        if self.view.expired > Epoch(0) && epoch <= self.view.expired {
            return Err(ReadError::Expired { epoch, oldest_kept: self.oldest_kept() });
        }
        Ok(())
    }
}

/// The ranks outside which a scan wants no row, if ranks are the values of a column that it limits.
pub(super) fn wanted_ranks(schema: &TableSchema, scan: &Scan) -> Option<Bounds<u64>> {
    scan.ranges.iter().find(|(column, _)| *column == 1 && schema.key_columns == 2).map(|(_, values)| ranks_of(*values))
}

fn has_ranks(own: Option<Bounds<u64>>, wanted: Option<Bounds<u64>>) -> bool {
    own.zip(wanted).is_none_or(|(own, wanted)| own.overlaps(wanted))
}

/// The stored columns that a scan asks for.
pub(super) fn project(relation: &Relation, scan: &Scan) -> Result<Vec<usize>, ReadError> {
    let Some(projection) = &scan.projection else { return Ok(relation.stored.clone()) };
    let stored = projection.iter().map(|&column| relation.stored.get(column).copied());
    stored.collect::<Option<_>>().ok_or(ReadError::InvalidScan("the projection names a column that does not exist"))
}
