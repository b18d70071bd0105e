//! Scans of the ledger's relations, as DataFusion runs them.

use std::fmt;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{SchemaProvider, Session, TableProvider};
use datafusion::common::Result;
use datafusion::datasource::TableType;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::future::{ready, try_join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use weir_ledger::{Epoch, EpochFilter, Piece, Relation, Scan};

use super::{Contents, Lender, Loan, columns, expiry, filters, read_failed};
use crate::error::{SqlError, SqlState};

/// One read is decoded while the next is under way.
const READS_AHEAD: usize = 2;

#[derive(Debug)]
pub(crate) struct LedgerTables {
    contents: Arc<Contents>,
    loan: Loan,
}

impl LedgerTables {
    pub fn new(contents: Contents, lender: Arc<dyn Lender>) -> Self {
        Self { contents: Arc::new(contents), loan: Loan(lender) }
    }

    fn relation(&self, name: &str) -> Option<&Relation> {
        self.contents.relations.iter().find(|relation| relation.name == name)
    }
}

#[async_trait]
impl SchemaProvider for LedgerTables {
    fn table_names(&self) -> Vec<String> {
        self.contents.relations.iter().map(|relation| relation.name.clone()).collect()
    }

    fn table_exist(&self, name: &str) -> bool {
        self.relation(name).is_some()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let Some(relation) = self.relation(name).cloned() else { return Ok(None) };
        Ok(Some(Arc::new(Table {
            schema: columns::schema(&relation),
            relation,
            contents: self.contents.clone(),
            loan: self.loan.clone(),
        })))
    }
}

#[derive(Debug)]
struct Table {
    relation: Relation,
    contents: Arc<Contents>,
    schema: SchemaRef,
    loan: Loan,
}

impl Table {
    /// One scan for each key that is wanted, or else one of all keys.
    fn scans(&self, projection: Option<&Vec<usize>>, conditions: &[Expr], session: &dyn Session) -> Vec<Scan> {
        let (relation, pieces) = (&self.relation, session.config().target_partitions());
        let condition = conjunction(conditions.iter().cloned()).unwrap_or_else(|| lit(true));
        let epochs = self.epochs(&condition, session);
        let scan = Scan { projection: projection.cloned(), epochs, pieces, ..Scan::of(&relation.name) };
        match relation.lookup_column.and_then(|column| filters::keys(&condition, &relation.columns[column])) {
            Some(keys) => keys.into_iter().map(|key| Scan { key: Some(key), ..scan.clone() }).collect(),
            None => vec![scan],
        }
    }

    /// The ledger refuses a range of changes that includes an expired epoch. This leaves them out only where it may.
    fn epochs(&self, condition: &Expr, session: &dyn Session) -> EpochFilter {
        let (bounds, Contents { expired, skips_expired, .. }) = (filters::epochs(condition), &*self.contents);
        let includes_expired = self.relation.expires() && *expired > Epoch(0) && bounds.from <= Some(*expired);
        match includes_expired && (*skips_expired || expiry::rules_out(condition, *expired, session)) {
            true => EpochFilter { from: Some(Epoch(expired.0 + 1)), ..bounds },
            false => bounds,
        }
    }
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, conditions: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; conditions.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        conditions: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let threads = session.config().target_partitions();
        let scans = self.scans(projection, conditions, session);
        let pieces = try_join_all(scans.into_iter().map(|scan| self.loan.plan(scan))).await?;
        let pieces: Vec<Piece> = pieces.into_iter().flatten().collect();

        let mut shares: Vec<Vec<Piece>> = (0..pieces.len().clamp(1, threads)).map(|_| Vec::new()).collect();
        for (index, piece) in pieces.into_iter().enumerate() {
            shares[index % threads].push(piece);
        }
        let schema = datafusion::common::project_schema(&self.schema, projection)?;
        let partitions = shares.into_iter().map(|share| {
            let pieces = Mutex::new(Some(share));
            Arc::new(Partition { schema: schema.clone(), pieces, loan: self.loan.clone() }) as _
        });
        Ok(Arc::new(StreamingTableExec::try_new(schema.clone(), partitions.collect(), None, [], false, limit)?))
    }
}

/// The pieces that one thread reads.
struct Partition {
    schema: SchemaRef,
    /// Reading uses them up.
    pieces: Mutex<Option<Vec<Piece>>>,
    loan: Loan,
}

impl PartitionStream for Partition {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (schema, loan) = (self.schema.clone(), self.loan.clone());
        let batches = match self.pieces.lock().expect("nothing panics under this lock").take() {
            Some(pieces) => {
                stream::iter(pieces).flat_map(move |piece| read(piece, schema.clone(), loan.clone())).boxed()
            }
            None => stream::once(ready(Err(read_again().into()))).boxed(),
        };
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

fn read_again() -> SqlError {
    SqlState::NOT_SUPPORTED.error("the recursive part of a query cannot read the ledger's tables")
}

fn read(piece: Piece, schema: SchemaRef, loan: Loan) -> impl Stream<Item = Result<RecordBatch>> {
    let Piece { reads, mut decoder } = piece;
    let files = stream::iter(reads).map(move |spans| loan.clone().read(spans)).buffered(READS_AHEAD);
    let batches = files.map(move |files| {
        let batch = decoder.decode(files?).map_err(read_failed)?;
        Ok(columns::record_batch(batch, &schema)?)
    });
    batches.try_filter(|batch| ready(batch.num_rows() > 0))
}

impl fmt::Debug for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Partition").finish_non_exhaustive()
    }
}
