//! The ledger as a sink: tables that any PostgreSQL client can read, a whole epoch at a time.

use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::ensure;
use async_trait::async_trait;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_catalog::incarnations::ListGaps;
use weir_catalog::job::RunningTime;
use weir_catalog::ledger::CountRuns;
use weir_engine::{CarrierSlot, Commit, Destination, Environment, Pipeline, Sink, Skip, Transaction};
pub use weir_ledger::{ColumnType, Row as Cells, TableSchema};
use weir_ledger::{DIRECTORY, NO_VIEWS, Reader, directory_row, directory_schema};
use weir_ledger::{Epoch, EpochDescription, Generation, Offset, Progress, RowBuffer, TransactionId};
use weir_meta::Meta;
use weir_postgres::PostgresSink;
use weir_runtime::faults;

/// A record that is a row of a table.
///
/// ```
/// use weir::ledger::{Cells, ColumnType, Row, TableSchema};
///
/// struct Debt {
///     account: i64,
///     cents: i128,
/// }
///
/// impl Row for Debt {
///     fn schema() -> TableSchema {
///         let table = TableSchema::new("debts").key("account", ColumnType::BigInt);
///         table.column("owed", ColumnType::Numeric { scale: 2 }).with_deletes()
///     }
///
///     fn write(&self, cells: &mut Cells<'_>) {
///         cells.integer(self.account);
///         if !self.is_deletion() {
///             cells.numeric(self.cents);
///         }
///     }
///
///     fn is_deletion(&self) -> bool {
///         self.cents == 0
///     }
/// }
/// # assert_eq!(Debt::schema().validate(), Ok(()));
/// ```
pub trait Row: 'static {
    /// The table. If it has a key, a row replaces the one with the same key, and the last in an epoch wins.
    fn schema() -> TableSchema;

    /// Gives a value for each column, in order. For a deletion, only for those of the key.
    fn write(&self, cells: &mut Cells<'_>);

    /// Whether this removes the row with its key. The table must be declared [`TableSchema::with_deletes`].
    fn is_deletion(&self) -> bool {
        false
    }
}

/// The cluster's ledger, or the PostgreSQL server that stands in for it if the cluster has the setting `postgres`.
///
/// All of a job's tables change together, when an epoch commits.
///
/// ```
/// use weir::ledger::{Ledger, Row};
/// use weir::{Pipeline, Stream};
///
/// fn write_both(pipeline: &Pipeline, bills: Stream<impl Row>, rejects: Stream<impl Row>) {
///     let ledger = Ledger::new(pipeline);
///     bills.write_to(ledger.table());
///     rejects.write_to(ledger.table());
/// }
/// ```
pub struct Ledger {
    sink: Rc<dyn Sink>,
    buffers: Buffers,
    /// A table in PostgreSQL keeps the columns that it was made with.
    can_add_columns: bool,
}

/// One for each table.
type Buffers = Rc<RefCell<Vec<RowBuffer>>>;

impl Ledger {
    /// Makes the ledger a sink of `pipeline`. Call it once, and take every table from the result.
    pub fn new(pipeline: &Pipeline) -> Ledger {
        let ledger = Ledger::detached(pipeline.environment());
        pipeline.sink(weir_catalog::jobs::LEDGER_SINK, ledger.sink());
        ledger
    }

    /// A ledger that belongs to no pipeline, for a test that calls its [sink](Ledger::sink) itself.
    pub fn detached(environment: &Environment) -> Ledger {
        let Environment { host, meta, store, settings, connections, .. } = environment;
        let buffers = Buffers::default();
        let ledger = || weir_ledger::Ledger::new(host.clone(), meta.clone(), store.clone());
        let sink: Rc<dyn Sink> = match &connections.postgres {
            Some(postgres) => {
                let (realm, meta, catalog) = (meta.realm(), meta.clone(), meta.clone());
                let skipped = move || {
                    let catalog = catalog.clone();
                    async move { catalog.query(ListGaps).await.skipped }.boxed_local()
                };
                let running_time = move || {
                    let meta = meta.clone();
                    async move { meta.query(RunningTime).await }.boxed_local()
                };
                let sink = PostgresSink::new(host, realm, postgres, settings, buffers.clone(), running_time);
                Rc::new(sink.parking_in(store).listing(skipped))
            }
            None => Rc::new(Tables {
                ledger: if environment.has_rows_in_bucket() { ledger().bucket_first() } else { ledger() },
                carrier: environment.carrier.clone(),
                buffers: buffers.clone(),
                spares: Rc::default(),
                catalog: Some((meta.clone(), Reader::new(host.clone(), meta.clone(), store.clone()))).into(),
                batch_transactions: settings.batch_transactions.max(1),
            }),
        };
        Ledger { sink, buffers, can_add_columns: connections.postgres.is_none() }
    }

    /// What commits its tables.
    pub fn sink(&self) -> Rc<dyn Sink> {
        self.sink.clone()
    }

    /// The table of `T`, which is created if it does not exist. Pass it to [`weir_engine::Stream::write_to`].
    pub fn table<T: Row>(&self) -> Table<T> {
        self.table_of(T::schema())
    }

    /// A table whose columns are known only when the job runs. Write to its [buffer](Table::buffer).
    #[doc(hidden)]
    pub fn table_of<T>(&self, schema: TableSchema) -> Table<T> {
        let mut buffers = self.buffers.borrow_mut();
        let index = buffers.iter().position(|buffer| **buffer.schema() == schema).unwrap_or(buffers.len());
        if index == buffers.len() {
            buffers.push(RowBuffer::new(schema));
        }
        Table {
            buffers: self.buffers.clone(),
            index,
            can_add_columns: self.can_add_columns,
            rows: std::marker::PhantomData,
        }
    }
}

/// One table of the [`Ledger`].
pub struct Table<T> {
    buffers: Buffers,
    index: usize,
    can_add_columns: bool,
    rows: std::marker::PhantomData<fn(T)>,
}

impl<T> Table<T> {
    /// The rows of the open transaction.
    #[doc(hidden)]
    pub fn buffer(&self) -> RefMut<'_, RowBuffer> {
        RefMut::map(self.buffers.borrow_mut(), |buffers| &mut buffers[self.index])
    }
}

impl<T: Row> Destination<T> for Table<T> {
    fn name(&self) -> String {
        format!("table {}", T::schema().name)
    }

    fn columns(&self) -> Option<String> {
        let TableSchema { columns, key_columns, deletes, .. } = T::schema();
        let described = columns.iter().enumerate().map(|(place, column)| {
            let remark = if place < key_columns {
                " key"
            } else if column.nullable {
                " nullable"
            } else {
                ""
            };
            format!("{} {:?}{remark}", column.name, column.kind)
        });
        Some(described.chain(deletes.then(|| "deletes".to_owned())).collect::<Vec<_>>().join(", "))
    }

    fn can_add_columns(&self) -> bool {
        self.can_add_columns
    }

    fn has_key(&self) -> bool {
        T::schema().key_columns > 0
    }

    fn write(&mut self, rows: &[T]) -> anyhow::Result<()> {
        let buffer = &mut *self.buffer();
        for row in rows {
            let mut cells = if row.is_deletion() { buffer.delete() } else { buffer.upsert() };
            row.write(&mut cells);
            cells.finish()?;
        }
        Ok(())
    }
}

struct Tables {
    ledger: weir_ledger::Ledger,
    carrier: CarrierSlot,
    buffers: Buffers,
    /// The last epoch's buffers, emptied. Growing new ones costs more than filling them does.
    spares: Buffers,
    batch_transactions: usize,
    /// Until its first transaction.
    catalog: Cell<Option<(Meta, Reader)>>,
}

impl Tables {
    fn schemas(&self) -> Vec<Arc<TableSchema>> {
        self.buffers.borrow().iter().map(|table| table.schema().clone()).collect()
    }
}

#[async_trait(?Send)]
impl Sink for Tables {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, anyhow::Result<()>> {
        let mut written = self.spares.take();
        let mut buffers = self.buffers.borrow_mut();
        if written.is_empty() {
            written.extend(buffers.iter().map(|buffer| RowBuffer::new(buffer.schema().clone())));
        }
        std::mem::swap(&mut *buffers, &mut written);
        let (ledger, buffers, spares) = (self.ledger.clone(), self.buffers.clone(), self.spares.clone());
        let has_views = written.iter().any(|table| table.schema().name == DIRECTORY);
        let catalog = self.catalog.take().filter(|_| transaction.writer == 0 && !has_views);
        let carrier = self.carrier.take();
        Box::pin(async move {
            let own_tables = written.len();
            if let Some((catalog, reader)) = catalog {
                written.extend(drop_former_views(&catalog, &reader).await?);
            }
            ledger.prepare_carrying(identify(&transaction), &written, carrier).await?;
            written.truncate(own_tables);
            for (written, open) in written.iter_mut().zip(buffers.borrow_mut().iter_mut()) {
                written.recycle();
                // A table whose rows all come at the barrier then needs only one large buffer.
                if open.rows() == 0 {
                    open.recycle();
                    std::mem::swap(written, open);
                }
            }
            spares.replace(written);
            Ok(())
        })
    }

    fn can_overlap(&self) -> bool {
        true
    }

    fn commits_in_catalog(&self) -> bool {
        true
    }

    fn buffered_bytes(&self) -> u64 {
        self.buffers.borrow().iter().map(|table| table.bytes() as u64).sum()
    }

    fn make_room(&self) -> Option<LocalBoxFuture<'static, ()>> {
        let (buffers, ledger) = (self.buffers.clone(), self.ledger.clone());
        Some(Box::pin(async move { ledger.write_early(&buffers).await }))
    }

    async fn check(&self) -> anyhow::Result<()> {
        for schema in self.schemas() {
            self.ledger.check_table(&schema).await?;
        }
        Ok(())
    }

    fn identity(&self) -> Option<String> {
        Some("the cluster's own ledger".to_owned())
    }

    async fn fence(&self, generation: Generation) -> anyhow::Result<()> {
        let schemas = self.schemas();
        let declared = futures::future::try_join_all(schemas.iter().map(|schema| self.ledger.declare(schema)));
        futures::try_join!(self.ledger.fence(generation), declared)?;
        Ok(())
    }

    async fn commit(&self, Commit { epoch, transactions, offsets }: Commit<'_>) -> anyhow::Result<()> {
        let offsets = offsets.iter().flat_map(|(topic, partitions)| {
            (partitions.iter()).map(|(&number, &next_offset)| Offset {
                topic: topic.clone(),
                partition: number as i32,
                next_offset,
            })
        });
        let transactions = transactions.iter().map(identify).collect();
        let description =
            EpochDescription { epoch, previous: Epoch(epoch.0 - 1), transactions, offsets: offsets.collect() };
        let mut progress = Progress::Pending;
        for (batch, some) in description.transactions.chunks(self.batch_transactions).enumerate() {
            progress = match batch {
                0 => self.ledger.commit(&description, some).await?,
                _ => self.ledger.commit_more(epoch, some).await?,
            };
            faults::crash_point("sink-between-commits");
            // A recovery usually repeats a commit that was finished.
            if progress == Progress::Visible {
                break;
            }
        }
        ensure!(progress == Progress::Visible, "the ledger lacks the epoch before it; is this another job's ledger?");
        Ok(())
    }

    async fn abort_before(&self, generation: Generation) -> anyhow::Result<()> {
        let mut leftovers = self.ledger.list_prepared().await;
        leftovers.retain(|transaction| transaction.generation < generation);
        if !leftovers.is_empty() {
            self.ledger.abort(&leftovers).await?;
        }
        Ok(())
    }

    async fn skip(&self, Skip { generation, after, through }: Skip) -> anyhow::Result<()> {
        Ok(self.ledger.skip(generation, after, through).await?)
    }
}

/// The row that takes away the views of an earlier job in SQL, if there was one. They would hide tables of their names.
///
/// It is written only once, since its epoch tells readers of `_changes` from where they can go on.
async fn drop_former_views(catalog: &Meta, reader: &Reader) -> anyhow::Result<Option<RowBuffer>> {
    if !catalog.query(CountRuns).await.contains_key(DIRECTORY)
        || directory_row(&reader.snapshot().await).await?.is_none_or(|(views, _)| views == NO_VIEWS.as_bytes())
    {
        return Ok(None);
    }
    let mut directory = RowBuffer::new(directory_schema());
    directory.upsert().integer(0).text(NO_VIEWS).finish()?;
    Ok(Some(directory))
}

pub(crate) fn identify(&Transaction { generation, epoch, writer }: &Transaction) -> TransactionId {
    TransactionId { generation, epoch, writer }
}
