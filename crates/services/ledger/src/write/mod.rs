//! The side of the ledger that sinks and their coordinator use.

mod buffer;
mod cells;
mod extents;
mod parked;
mod sort;

use std::rc::Rc;
use std::sync::Arc;

pub use buffer::{Row, RowBuffer};
use cells::Cells;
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
use weir_store::Store;

use crate::ReadError;
use crate::file::{FILE_ROWS, FileSink, encode};

/// A process's handle for writing to the ledger. Clones are cheap.
///
/// After a failure, the coordinator [fences](Self::fence) the old generation, [commits](Self::commit) every epoch
/// that was decided, and then [aborts](Self::abort) what is [still prepared](Self::list_prepared).
#[derive(Clone)]
pub struct Ledger {
    host: Host,
    meta: Meta,
    extents: Rc<Extents>,
}

impl Ledger {
    /// The ledger of the cluster that `meta` belongs to.
    pub fn new(host: Host, meta: Meta, store: Store) -> Self {
        Self { host, meta, extents: Rc::new(Extents::new(&store)) }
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
        let buffers: Vec<_> = buffers.iter().filter(|buffer| buffer.rows() > 0).collect();
        for schema in buffers.iter().map(|buffer| buffer.schema()) {
            schema.validate().map_err(|problem| Refusal::InvalidSchema { table: schema.name.clone(), problem })?;
        }
        loop {
            let mut sink = FileSink::new(&self.extents.appender);
            let tables = self.stage(&buffers, &mut sink).await;
            let tables = tables.map_err(|error| Refusal::Files(format!("parked rows cannot be read: {error}")))?;
            let written = sink.written();
            let last_extent = written.last().map(|span| span.extent);

            crash_point("ledger-before-prepare");
            match self.meta.execute(Prepare { id, tables, written }).await {
                Ok(retention) => {
                    crash_point("ledger-after-prepare");
                    self.extents.roll_if_due(last_extent, retention, self.host.now());
                    return Ok(());
                }
                // The extent was sealed under this writer, as when one of its stores has gone.
                Err(Refusal::Files(_)) => {
                    reached("ledger-prepare-rewritten");
                    last_extent.into_iter().for_each(|extent| self.extents.appender.abandon(extent));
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
    async fn stage(&self, buffers: &[&RowBuffer], sink: &mut FileSink<'_>) -> Result<Vec<TableFiles>, ReadError> {
        let mut counts = Vec::new();
        for buffer in buffers {
            for part in 0..buffer.parts() {
                let cells = buffer.part(part).await?;
                if cells.rows() > 0 {
                    counts.push((buffer.schema(), self.encode(buffer.schema(), &cells, sink).await));
                }
            }
        }
        let mut files = sink.stage().await.into_iter();
        let table =
            |(schema, count): (&Arc<TableSchema>, _)| TableFiles::new(schema, files.by_ref().take(count).collect());
        Ok(counts.into_iter().map(table).collect())
    }

    /// Sorts and encodes one part of a buffer, and returns how many files that made.
    async fn encode(&self, schema: &Arc<TableSchema>, cells: &Cells, sink: &mut FileSink<'_>) -> usize {
        let tokenizer = self.meta.tokenizer();
        let mut sorted = sort::in_order(&self.host, cells, schema.key_columns, tokenizer).await;
        let (mut rows, mut done, mut files) = (Vec::new(), 0, 0);
        loop {
            // A file takes under a millisecond, and this thread also runs the job and sends the process's heartbeats.
            self.host.yield_now().await;
            while rows.len() - done < FILE_ROWS
                && let Some(more) = sorted.next()
            {
                rows.drain(..std::mem::take(&mut done));
                rows.extend(more);
            }
            if done == rows.len() {
                return files;
            }
            let file = encode(schema, cells.next_file(&rows[done..], schema.key_columns), &tokenizer);
            (done, files) = (done + file.rows, files + 1);
            sink.push(file).await;
        }
    }
}
