//! Declaring tables, and preparing, fencing and aborting transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{File, Ledger, Refusal, Retention, Table, TableSchema, digest};
use crate::extents::{ExtentId, Extents, Span};
use crate::job::{Epoch, Generation};
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// Names what one writer wrote for one epoch. An id is never used again, since a retry has a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// The attempt at the job that wrote it.
    pub generation: Generation,
    /// The epoch that it was written for.
    pub epoch: Epoch,
    /// Which of the epoch's writers.
    pub writer: u32,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the transaction of writer {} for {} in {}", self.writer, self.epoch, self.generation)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Transaction {
    pub tables: Vec<TableFiles>,
    pub committed: bool,
    /// By [`Context::running_ms`].
    pub prepared_at_ms: u64,
}

impl Transaction {
    pub fn extents(&self) -> BTreeSet<ExtentId> {
        self.tables.iter().flat_map(TableFiles::extents).collect()
    }
}

/// What a transaction wrote to one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableFiles {
    table: String,
    schema_digest: u64,
    pub(super) files: Vec<File>,
    /// What else it takes to read them: the last such file in each extent. Earlier transactions may have written some.
    #[serde(default)]
    needed: Vec<Span>,
}

impl TableFiles {
    /// `files` hold rows of `schema`, each key once. Their epochs are filled in when they become visible.
    pub fn new(schema: &TableSchema, files: Vec<File>) -> Self {
        Self { table: schema.name.clone(), schema_digest: digest(schema), files, needed: Vec::new() }
    }

    /// The same for the files that `index` lists. `needed` has those, and all that they are linked to.
    pub fn indexed(schema: &TableSchema, index: File, needed: impl IntoIterator<Item = Span>) -> Self {
        let mut needed = Vec::from_iter(needed);
        needed.sort_by_key(|span| span.end());
        let last_of_each = BTreeMap::from_iter(needed.into_iter().map(|span| (span.extent, span)));
        Self { needed: last_of_each.into_values().collect(), ..Self::new(schema, vec![index]) }
    }

    pub(super) fn extents(&self) -> impl Iterator<Item = ExtentId> {
        let needed = self.needed.iter().filter(|_| !planted("ledger-forgets-what-files-are-linked-to"));
        self.files.iter().map(|file| &file.span).chain(needed).map(|span| span.extent)
    }

    pub(super) fn table(&self) -> &str {
        &self.table
    }
}

/// Creates a table, or adds nullable columns at its end. It may also have more such columns, and keeps them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declare(pub TableSchema);

impl JobCommand for Declare {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let question = CanDeclare(self.0);
        question.answer_for(job_id, catalog)?;
        let (schema, ledger) = (question.0, &mut catalog.jobs[job_id].ledger);
        match ledger.tables.get_mut(&schema.name) {
            Some(table) if table.schema.columns.len() >= schema.columns.len() => return Ok(()),
            Some(table) => table.schema = schema,
            None => _ = ledger.tables.insert(schema.name.clone(), Table::new(schema)),
        }
        catalog.readers.next_version();
        Ok(())
    }
}

/// Asks what [`Declare`] would reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanDeclare(pub TableSchema);

impl JobQuery for CanDeclare {
    type Reply = Result<(), Refusal>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let CanDeclare(schema) = self;
        schema.validate().map_err(|problem| Refusal::InvalidSchema { table: schema.name.clone(), problem })?;
        let extends = |wide: &TableSchema, narrow: &TableSchema| wide.narrowings().any(|it| *it == *narrow);
        match catalog.jobs[job_id].ledger.tables.get(&schema.name) {
            Some(table) if !extends(&table.schema, schema) && !extends(schema, &table.schema) => {
                Err(Refusal::WrongSchema(schema.name.clone()))
            }
            _ => Ok(()),
        }
    }
}

/// Pre-commits a transaction: from now on it stays, until it is committed or aborted.
///
/// The reply is the retention in force, by which the writer sizes its extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    /// Its name.
    pub id: TransactionId,
    /// Its files. There may be none.
    pub tables: Vec<TableFiles>,
    /// The appends that hold the files, synced on all copies. This command confirms them, which saves another.
    pub written: Vec<Span>,
}

impl JobCommand for Prepare {
    type Reply = Result<Retention, Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        catalog.jobs[job_id].ledger.check_unused(self.id)?;
        for written in &self.tables {
            let table =
                catalog.jobs[job_id].ledger.tables.get(&written.table).filter(|table| table.schema.validate().is_ok());
            let table = table.ok_or_else(|| Refusal::NoSuchTable(written.table.clone()))?;
            if table.schema.narrowings().all(|schema| digest(&schema) != written.schema_digest) {
                return Err(Refusal::WrongSchema(written.table.clone()));
            }
        }
        self.check_files(&catalog.extents)?;
        self.written.into_iter().for_each(|span| catalog.extents.confirm(span));
        let transaction = Transaction { tables: self.tables, committed: false, prepared_at_ms: context.running_ms };
        transaction.extents().into_iter().for_each(|extent| catalog.extents.retain(extent));
        catalog.jobs[job_id].ledger.transactions.insert(self.id, transaction);
        Ok(catalog.jobs[job_id].ledger.retention)
    }
}

impl Prepare {
    fn check_files(&self, extents: &Extents) -> Result<(), Refusal> {
        let is_written =
            |own: Span| self.written.iter().any(|span| span.extent == own.extent && own.end() <= span.end());
        if !self.tables.iter().flat_map(|table| &table.files).all(|file| is_written(file.span)) {
            return Err(Refusal::Files("one lies outside what was written".into()));
        }
        if extents.are_offloads_paused() && self.written.iter().any(|span| span.extent.is_object()) {
            return Err(Refusal::Files("the cluster is being led to another bucket".into()));
        }
        let mut earlier = self.tables.iter().flat_map(|table| &table.needed).filter(|span| !is_written(**span));
        let checked = self.written.iter().try_for_each(|span| extents.check_confirm(*span));
        let checked = checked.and_then(|()| earlier.try_for_each(|span| extents.check(*span)));
        checked.map_err(|cause| Refusal::Files(cause.to_string()))
    }
}

impl Ledger {
    fn check_unused(&self, id: TransactionId) -> Result<(), Refusal> {
        if id.generation < self.fence && !planted("ledger-skips-fence") {
            return Err(Refusal::Fenced { generation: id.generation, fence: self.fence });
        }
        if id.epoch <= self.head() || self.transactions.contains_key(&id) || self.aborted.contains(&id) {
            return Err(Refusal::IdUsed(id));
        }
        Ok(())
    }
}

/// Stops all older generations from preparing. What they have prepared can still be committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence(pub Generation);

impl JobCommand for Fence {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let (generation, ledger) = (self.0, &mut catalog.jobs[job_id].ledger);
        if generation < ledger.fence {
            return Err(Refusal::Fenced { generation, fence: ledger.fence });
        }
        ledger.fence = generation;
        ledger.aborted.retain(|id| id.generation >= generation);
        Ok(())
    }
}

/// Discards transactions for good. One that is aborted, unknown or visible is left as it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abort(pub Vec<TransactionId>);

impl JobCommand for Abort {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let ledger = &mut catalog.jobs[job_id].ledger;
        if let Some(&id) = self.0.iter().find(|id| ledger.is_decided(id)) {
            return Err(Refusal::Decided(id));
        }
        for id in self.0 {
            if id.generation >= ledger.fence {
                ledger.aborted.insert(id);
            }
            let extents = ledger.transactions.remove(&id).map(|transaction| transaction.extents());
            extents.into_iter().flatten().for_each(|extent| catalog.extents.release(extent));
        }
        Ok(())
    }
}

/// Asks for the transactions that are prepared, and neither committed nor aborted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPrepared;

impl JobQuery for ListPrepared {
    type Reply = Vec<TransactionId>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let transactions = catalog.jobs[job_id].ledger.transactions.iter();
        transactions.filter(|(_, transaction)| !transaction.committed).map(|(id, _)| *id).collect()
    }
}

/// Asks about the transactions that are pre-committed, and neither visible nor aborted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurveyWaiting;

/// Output that is durable, and that readers cannot see yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// How many transactions.
    pub transactions: usize,
    /// How long the oldest has waited, to within the two seconds between ticks. Zero if there is none.
    pub longest: Duration,
}

impl JobQuery for SurveyWaiting {
    type Reply = Waiting;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Waiting {
        let (now_ms, transactions) = (catalog.history.running_ms(), &catalog.jobs[job_id].ledger.transactions);
        let ages_ms = transactions.values().map(|transaction| now_ms.saturating_sub(transaction.prepared_at_ms));
        Waiting { transactions: transactions.len(), longest: Duration::from_millis(ages_ms.max().unwrap_or(0)) }
    }
}
