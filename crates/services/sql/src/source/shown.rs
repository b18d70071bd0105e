//! Shows the hidden table of a [materialized view](crate::views) as that view.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::nullif;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use weir_ledger::{Batch, Epoch, Piece, Relation, Scan, Slices, Snapshot};

use super::{columns, read_failed};
use crate::error::{Result, SqlError, SqlState};
use crate::views::{Cell, StoredColumn, StoredView, read_directory};

/// A view, or its `_changes`.
#[derive(Clone, Debug)]
pub(super) struct ViewRelation {
    pub name: String,
    /// Its columns are named like those of the view that they hold, so that conditions on those narrow a scan.
    pub stored: Relation,
    pub shown: Shown,
    /// Which columns of the view tell its rows apart.
    pub key: Vec<usize>,
    pub key_may_be_null: bool,
    pub problem: Option<SqlError>,
    pub changed_in: Option<Epoch>,
}

/// Some columns of a [`ViewRelation`].
#[derive(Clone, Debug)]
pub(super) struct Shown {
    pub schema: SchemaRef,
    /// That of all stored columns.
    stored: SchemaRef,
    columns: Vec<ShownColumn>,
}

#[derive(Clone, Debug)]
struct ShownColumn {
    /// The stored column that has its values, and the one that says which are `NULL`.
    cells: (usize, Option<usize>),
    /// `None` for one of the ledger's own.
    column: Option<StoredColumn>,
}

impl ViewRelation {
    /// The view and its `_changes`, from among the ledger's `relations`.
    pub fn all_of<'a>(view: &'a StoredView, relations: &'a [Relation]) -> impl Iterator<Item = ViewRelation> {
        ["", "_changes"].into_iter().filter_map(|suffix| {
            let stored = relations.iter().find(|it| it.name.strip_prefix(&view.table) == Some(suffix))?;
            Some(ViewRelation::new(view, suffix, stored.clone()))
        })
    }

    fn new(view: &StoredView, suffix: &str, mut stored: Relation) -> ViewRelation {
        let (cells, stored_schema) = (view.cells(), columns::schema(&stored));
        stored.columns[..cells.len()].iter_mut().for_each(|column| column.name.clear());
        let find = |wanted| cells.iter().position(|(cell, _)| *cell == wanted);
        let own = view.columns.iter().enumerate().map(|(place, column)| {
            let values = find(Cell::Key(place)).or(find(Cell::Value(place))).expect("each column is stored");
            stored.columns[values].name.clone_from(&column.name);
            let shown = ShownColumn { cells: (values, find(Cell::IsNull(place))), column: Some(column.clone()) };
            (Field::new(&column.name, column.data_type(), true), shown)
        });
        let ledgers = stored_schema.fields().iter().enumerate().skip(cells.len());
        let ledgers = ledgers.map(|(at, field)| (Field::clone(field), ShownColumn { cells: (at, None), column: None }));
        let (fields, columns): (Vec<_>, _) = own.chain(ledgers).unzip();
        let epoch = stored.expires().then_some(view.columns.len());
        ViewRelation {
            name: format!("{}{suffix}", view.name),
            key: view.key.iter().flat_map(|key| key.iter().copied().chain(epoch)).collect(),
            key_may_be_null: view.key_may_be_null,
            shown: Shown { schema: Arc::new(Schema::new(fields)), stored: stored_schema.clone(), columns },
            stored,
            problem: view.problem.clone(),
            changed_in: view.changed_in.map(Epoch),
        }
    }
}

impl Shown {
    pub fn project(&self, projection: Option<&Vec<usize>>) -> Result<Shown> {
        let Some(projection) = projection else { return Ok(self.clone()) };
        let columns = projection.iter().map(|&place| self.columns[place].clone()).collect();
        Ok(Shown { schema: Arc::new(self.schema.project(projection)?), stored: self.stored.clone(), columns })
    }

    /// The stored column that has the values of a `column`, and the one that says which are `NULL`.
    pub fn cells_of(&self, column: usize) -> (usize, Option<usize>) {
        self.columns[column].cells
    }

    /// The stored columns that it needs, in the order in which [`Shown::batch`] takes them.
    pub fn cells(&self) -> Vec<usize> {
        self.columns.iter().flat_map(|it| [Some(it.cells.0), it.cells.1]).flatten().collect()
    }

    pub fn batch(&self, cells: Batch) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(cells.rows));
        let cells = columns::record_batch(cells, &Arc::new(self.stored.project(&self.cells())?))?;
        let mut cells = cells.columns().iter();
        let mut next = || cells.next().expect("it was asked for");
        let column = |ShownColumn { cells: (_, nulls), column }: &ShownColumn| -> Result<ArrayRef> {
            let values = next();
            let values = if nulls.is_some() { nullif(values, next().as_boolean())? } else { values.clone() };
            column.as_ref().map_or(Ok(values.clone()), |column| column.show(&values))
        };
        let columns = self.columns.iter().map(column).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

/// Some slices of a view's rows, as a query gets them.
pub struct ViewScan {
    snapshot: Snapshot,
    shown: Shown,
    piece: Piece,
}

impl ViewScan {
    /// Of the view that `is_meant`.
    pub async fn of(snapshot: &Snapshot, is_meant: impl Fn(&StoredView) -> bool, slices: Slices) -> Result<ViewScan> {
        let views = read_directory(snapshot).await.map_err(read_failed)?.unwrap_or_default();
        let view =
            views.iter().find(|it| is_meant(it)).and_then(|it| ViewRelation::all_of(it, snapshot.relations()).next());
        Self::open(snapshot, view.ok_or_else(|| SqlState::UNKNOWN_TABLE.error("the view does not exist"))?, slices)
            .await
    }

    async fn open(snapshot: &Snapshot, view: ViewRelation, slices: Slices) -> Result<ViewScan> {
        let ViewRelation { stored, shown, problem, .. } = view;
        problem.map_or(Ok(()), Err)?;
        let scan = Scan { projection: Some(shown.cells()), slices, ..Scan::of(stored.name) };
        let mut piece = snapshot.plan(&scan).await.map_err(read_failed)?;
        piece.reads.reverse();
        Ok(ViewScan { snapshot: snapshot.clone(), shown, piece })
    }

    /// A few megabytes of them, until there are no more.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let Some(spans) = self.piece.reads.pop() else { return Ok(None) };
        let files = self.snapshot.read(&spans).await.map_err(read_failed)?;
        self.shown.batch(self.piece.decoder.decode(files).map_err(read_failed)?).map(Some)
    }
}

/// All rows of the view `name`, or of its `_changes`. For tests in the simulator, where no queries run.
pub async fn read_view(snapshot: &Snapshot, name: &str) -> Result<Vec<RecordBatch>> {
    let views = read_directory(snapshot).await.map_err(read_failed)?.unwrap_or_default();
    let found = views.iter().flat_map(|it| ViewRelation::all_of(it, snapshot.relations())).find(|it| it.name == name);
    let view = found.ok_or_else(|| SqlState::UNKNOWN_TABLE.error(format!("relation \"{name}\" does not exist")))?;
    let (mut scan, mut batches) = (ViewScan::open(snapshot, view, Slices::default()).await?, Vec::new());
    while let Some(batch) = scan.next().await? {
        batches.push(batch);
    }
    Ok(batches)
}
