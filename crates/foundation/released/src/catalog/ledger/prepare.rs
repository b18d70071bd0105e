use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{File, Ledger, Refusal, Retention, Table, TableSchema, digest, extents_of};
use crate::catalog::extents::{ExtentId, Extents, Span};
use crate::catalog::job::{Epoch, Generation};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub generation: Generation,
    pub epoch: Epoch,
    pub writer: u32,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the transaction of writer {} for {} in {}", self.writer, self.epoch, self.generation)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub tables: Vec<TableFiles>,
    pub committed: bool,
    pub prepared_at_ms: u64,
}

impl Transaction {
    pub fn extents(&self) -> BTreeSet<ExtentId> {
        extents_of(self.tables.iter().flat_map(|table| &table.files))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableFiles {
    pub table: String,
    pub schema_digest: u64,
    pub files: Vec<File>,
}

impl TableFiles {
    pub fn table(&self) -> &str {
        &self.table
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declare(pub TableSchema);

impl Command for Declare {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let (schema, ledger) = (self.0, &mut catalog.ledger);
        schema.validate().map_err(|problem| Refusal::InvalidSchema { table: schema.name.clone(), problem })?;
        if ledger.tables.get(&schema.name).is_some_and(|table| table.schema != schema) {
            return Err(Refusal::WrongSchema(schema.name));
        }
        if !ledger.tables.contains_key(&schema.name) {
            ledger.next_version();
            ledger.tables.insert(schema.name.clone(), Table::new(schema));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub id: TransactionId,
    pub tables: Vec<TableFiles>,
    pub written: Vec<Span>,
}

impl Command for Prepare {
    type Reply = Result<Retention, Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        catalog.ledger.check_unused(self.id)?;
        for written in &self.tables {
            let table = catalog.ledger.tables.get(&written.table).filter(|table| table.schema.validate().is_ok());
            let table = table.ok_or_else(|| Refusal::NoSuchTable(written.table.clone()))?;
            if digest(&table.schema) != written.schema_digest {
                return Err(Refusal::WrongSchema(written.table.clone()));
            }
        }
        self.check_files(&catalog.extents)?;
        self.written.into_iter().for_each(|span| catalog.extents.confirm(span));
        let transaction = Transaction { tables: self.tables, committed: false, prepared_at_ms: context.running_ms };
        transaction.extents().into_iter().for_each(|extent| catalog.extents.retain(extent));
        catalog.ledger.transactions.insert(self.id, transaction);
        Ok(catalog.ledger.retention)
    }
}

impl Prepare {
    fn check_files(&self, extents: &Extents) -> Result<(), Refusal> {
        let is_written = |file: &File| {
            self.written.iter().any(|span| span.extent == file.span.extent && file.span.end() <= span.end())
        };
        if !self.tables.iter().flat_map(|table| &table.files).all(is_written) {
            return Err(Refusal::Files("one lies outside what was written".into()));
        }
        let checked = self.written.iter().try_for_each(|span| extents.check_confirm(*span));
        checked.map_err(|cause| Refusal::Files(cause.to_string()))
    }
}

impl Ledger {
    fn check_unused(&self, id: TransactionId) -> Result<(), Refusal> {
        if id.generation < self.fence {
            return Err(Refusal::Fenced { generation: id.generation, fence: self.fence });
        }
        if id.epoch <= self.head() || self.transactions.contains_key(&id) || self.aborted.contains(&id) {
            return Err(Refusal::IdUsed(id));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence(pub Generation);

impl Command for Fence {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let (generation, ledger) = (self.0, &mut catalog.ledger);
        if generation < ledger.fence {
            return Err(Refusal::Fenced { generation, fence: ledger.fence });
        }
        ledger.fence = generation;
        ledger.aborted.retain(|id| id.generation >= generation);
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abort(pub Vec<TransactionId>);

impl Command for Abort {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> Self::Reply {
        let ledger = &mut catalog.ledger;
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
