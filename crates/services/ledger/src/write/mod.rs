//! The side of the ledger that sinks and their coordinator use.

mod buffer;
mod cells;
mod chains;
mod early;
mod extents;
mod parked;
mod sort;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

pub use buffer::{Row, RowBuffer};
use cells::Cells;
use chains::{ChainEnds, MOST_OVERSIZE};
use early::early_appends;
pub(crate) use extents::EXTENTS;
use extents::Extents;
pub use parked::park;
use weir_catalog::job::{Epoch, Generation};
use weir_catalog::ledger::{
    Abort, CanDeclare, Commit, CommitMore, Declare, EpochDescription, Fence, Head, ListPrepared, Prepare, Progress,
    Refusal, SkipEpochs, TableFiles, TableSchema, TransactionId,
};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::faults::{crash_point, reached};
use weir_store::{Carried, Carrier, Haste, Store};

use crate::ReadError;
use crate::file::{Contents, FILE_ROWS, FileSink, Listed};

/// A process's handle for writing to the ledger. Clones are cheap.
///
/// After a failure, the coordinator [fences](Self::fence) the old generation, [commits](Self::commit) every epoch
/// that was decided, and then [aborts](Self::abort) what is [still prepared](Self::list_prepared).
#[derive(Clone)]
pub struct Ledger {
    host: Host,
    meta: Meta,
    store: Store,
    extents: Rc<Extents>,
    /// Of the last transaction that it has prepared.
    chains: Rc<RefCell<Chains>>,
}

/// By table.
type Chains = BTreeMap<String, ChainEnds>;

impl Ledger {
    /// The ledger of the cluster that `meta` belongs to.
    pub fn new(host: Host, meta: Meta, store: Store) -> Self {
        let extents = Rc::new(Extents::new(store.appender(EXTENTS).for_ledger()));
        Self { host, meta, extents, store, chains: Rc::default() }
    }

    /// Has its files go to [the bucket first](weir_store::Appender::bucket_first).
    pub fn bucket_first(self) -> Self {
        let appender = self.store.appender(EXTENTS).bucket_first(Haste::Epoch).for_ledger();
        Self { extents: Rc::new(Extents::new(appender)), ..self }
    }

    /// Creates a table, unless the same one exists.
    pub async fn declare(&self, schema: &TableSchema) -> Result<(), Refusal> {
        self.meta.execute(Declare(schema.clone())).await
    }

    /// Fails if [`declare`](Self::declare) would, and changes nothing.
    pub async fn check_table(&self, schema: &TableSchema) -> Result<(), Refusal> {
        self.meta.query(CanDeclare(schema.clone())).await
    }

    /// Pre-commits the rows of `buffers`, of which there may be none.
    ///
    /// On success the transaction is durable, and stays until it is committed or aborted. If two buffers write the
    /// same key of a table, the later wins.
    pub async fn prepare(&self, id: TransactionId, buffers: &[RowBuffer]) -> Result<(), Refusal> {
        self.prepare_carrying(id, buffers, None).await
    }

    /// The same, in one write with the bytes of the rider of `carrier`.
    pub async fn prepare_carrying(
        &self,
        id: TransactionId,
        buffers: &[RowBuffer],
        mut carrier: Option<Carrier>,
    ) -> Result<(), Refusal> {
        let buffers: Vec<_> = buffers.iter().filter(|buffer| buffer.rows() > 0).collect();
        for schema in buffers.iter().map(|buffer| buffer.schema()) {
            schema.validate().map_err(|problem| Refusal::InvalidSchema { table: schema.name.clone(), problem })?;
        }
        let early = early_appends(&buffers);
        let mut on_stores = None;
        loop {
            let appender = on_stores.take();
            let mut sink = FileSink::new(appender.as_ref().unwrap_or(&self.extents.appender));
            let staged = self.stage(&buffers, &mut sink, carrier.take()).await;
            let (tables, chains, carried) =
                staged.map_err(|error| Refusal::Files(format!("parked rows cannot be read: {error}")))?;
            self.find_early(&early).await?;
            let written = [early.clone(), sink.written()].concat();
            let last_extent = written.last().map(|span| span.extent).filter(|extent| !extent.is_object());
            let needs_stores = appender.is_some() || written.iter().any(|span| span.extent.is_object());

            crash_point("ledger-before-prepare");
            match self.meta.execute(Prepare { id, tables, written }).await {
                Ok(retention) => {
                    crash_point("ledger-after-prepare");
                    carried.into_iter().for_each(Carried::confirm);
                    self.extents.roll_if_due(last_extent, retention, self.host.now());
                    self.chains.replace(chains);
                    return Ok(());
                }
                // The extent was sealed under this writer, as when one of its stores has gone. Or a file was linked
                // to one that has been deleted. The next attempt links to none. Or the catalog takes no object just now.
                Err(Refusal::Files(_)) => {
                    reached("ledger-prepare-rewritten");
                    self.check_early(&early).await?;
                    last_extent.into_iter().for_each(|extent| self.extents.appender.abandon(extent));
                    on_stores = needs_stores.then(|| self.store.appender(EXTENTS));
                }
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// Commits `transactions`, which are some or all of an epoch's. Repeating this is harmless.
    ///
    /// The epoch becomes visible once all of its transactions are committed and the previous epoch is visible.
    /// A refusal, above all [`Refusal::NotPrepared`], means that decided output cannot appear: stop, and report it.
    pub async fn commit(
        &self,
        description: &EpochDescription,
        transactions: &[TransactionId],
    ) -> Result<Progress, Refusal> {
        crash_point("ledger-before-commit");
        let commit = Commit { description: description.clone(), transactions: transactions.to_vec() };
        let progress = self.meta.execute(commit).await?;
        crash_point("ledger-after-commit");
        Ok(progress)
    }

    /// Like [`Ledger::commit`], after that has accepted the description of `epoch`. It does not send that again.
    pub async fn commit_more(&self, epoch: Epoch, transactions: &[TransactionId]) -> Result<Progress, Refusal> {
        crash_point("ledger-before-commit");
        let progress = self.meta.execute(CommitMore { epoch, transactions: transactions.to_vec() }).await?;
        crash_point("ledger-after-commit");
        Ok(progress)
    }

    /// Lets the epoch that follows `through` be committed, though none `after` the head has been.
    pub async fn skip(&self, generation: Generation, after: Epoch, through: Epoch) -> Result<(), Refusal> {
        self.meta.execute(SkipEpochs { generation, after, through }).await
    }

    /// Stops all generations before this one from preparing. Refused if a later one has fenced already.
    pub async fn fence(&self, generation: Generation) -> Result<(), Refusal> {
        crash_point("ledger-before-fence");
        self.meta.execute(Fence(generation)).await?;
        crash_point("ledger-after-fence");
        Ok(())
    }

    /// The transactions that are prepared, and neither committed nor aborted.
    pub async fn list_prepared(&self) -> Vec<TransactionId> {
        self.meta.query(ListPrepared).await
    }

    /// Discards transactions for good. Repeating this is harmless, and it never affects a visible epoch.
    pub async fn abort(&self, transactions: &[TransactionId]) -> Result<(), Refusal> {
        crash_point("ledger-before-abort");
        self.meta.execute(Abort(transactions.to_vec())).await?;
        crash_point("ledger-after-abort");
        Ok(())
    }

    /// The latest visible epoch, or 0 before the first.
    pub async fn head(&self) -> Epoch {
        self.meta.query(Head).await
    }

    /// Writes all buffers' files, as a rule in one append.
    async fn stage(
        &self,
        buffers: &[&RowBuffer],
        sink: &mut FileSink<'_>,
        carrier: Option<Carrier>,
    ) -> Result<(Vec<TableFiles>, Chains, Option<Carried>), ReadError> {
        let (mut earlier, mut parts) = (self.chains.take(), Vec::new());
        for buffer in buffers {
            let parts = parts.push_mut(Vec::new());
            for part in 0..buffer.parts() {
                let (schema, cells) = (buffer.schema(), buffer.part(part).await?);
                if cells.rows() > 0 {
                    // Rows that did not fit in memory at once are not kept there for the next epoch.
                    let ends = earlier.remove(&schema.name).unwrap_or_default();
                    let (unlinked_epochs, ends) =
                        (ends.unlinked_epochs, (cells.rows() == buffer.rows()).then_some(ends));
                    parts.push((self.encode(schema, &cells, ends, sink).await, unlinked_epochs));
                }
            }
        }
        let (staged, carried) = sink.stage(carrier).await;
        let mut staged = staged.into_iter().peekable();
        let (mut tables, mut chains) = (Vec::new(), Chains::new());
        for (buffer, parts) in buffers.iter().zip(parts) {
            let schema = buffer.schema();
            tables.extend(buffer.early.iter().map(|part| TableFiles::new(schema, part.files.clone())));
            for (contents, unlinked_epochs) in parts {
                let files = Vec::from_iter(staged.by_ref().take(contents.len()));
                tables.push(match staged.next_if(|next| next.file.is_index) {
                    Some(index) => TableFiles::indexed(schema, index.file, files.iter().flat_map(Listed::chain)),
                    None => TableFiles::new(schema, files.iter().map(|listed| listed.file).collect()),
                });
                if schema.is_keyed() {
                    chains.insert(schema.name.clone(), ChainEnds::new(&files, contents, unlinked_epochs));
                }
            }
        }
        Ok((tables, chains, carried))
    }

    /// Sorts and encodes one part of a buffer. If it links any file to one of `ends`, an index follows the files.
    ///
    /// For each file, it gives what is needed to link another to it, if that may be done.
    async fn encode(
        &self,
        schema: &TableSchema,
        cells: &Cells,
        ends: Option<ChainEnds>,
        sink: &mut FileSink<'_>,
    ) -> Vec<Option<Contents>> {
        let (tokenizer, may_link, mut ends) = (self.meta.tokenizer(), ends.is_some(), ends.unwrap_or_default());
        let mut sorted = sort::in_order(&self.host, cells, schema.key_columns, tokenizer).await;
        let (mut rows, mut done, mut files, mut has_linked) = (Vec::new(), 0, Vec::new(), false);
        loop {
            // A file takes under a millisecond, and this thread also runs the job and sends the process's heartbeats.
            self.host.yield_now().await;
            while rows.len() - done <= MOST_OVERSIZE * FILE_ROWS
                && let Some(more) = sorted.next()
            {
                rows.drain(..std::mem::take(&mut done));
                rows.extend(more);
            }
            if done == rows.len() {
                break;
            }
            let (file, contents) = ends.next_file(schema, cells, &rows[done..], &tokenizer);
            done += file.listed.file.rows as usize;
            has_linked |= !file.listed.earlier.is_empty();
            files.push(contents.filter(|_| may_link && (has_linked || ends.is_worth_keeping(files.len()))));
            sink.push(file).await;
        }
        if has_linked {
            sink.push_index_of_last(files.len()).await;
        }
        files
    }
}
