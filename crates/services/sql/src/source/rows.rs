//! Reads the rows of a scan.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use weir_dialect::{Part, Source};
use weir_ledger::{ColumnType, Piece, Relation, Scan, Slices, Value};

use super::shown::Shown;
use super::{Loan, columns, read_failed};

/// One read is decoded while the next is under way.
const READS_AHEAD: usize = 2;
/// Neighbouring threads both read the files on their border, so a thread should have many files in each run.
const FEWEST_ROWS_OF_A_THREAD: u64 = 256 * 1024;
/// A guess. The ledger does not know how many rows share the first column of their key.
const ROWS_OF_A_KEY: u64 = 10;
/// The node lists the files of this many slices at a time, so that no list is as long as the table.
const SLICES_AT_ONCE: u32 = 256;

#[derive(Clone, Debug)]
pub(super) struct Rows {
    scan: Scan,
    relation: Relation,
    schema: SchemaRef,
    shown: Option<Shown>,
    /// Those of all keys.
    most_rows: u64,
    /// How many of its rows the ledger knows of without reading any.
    counted_rows: u64,
    loan: Loan,
}

impl Rows {
    /// Fails if reading would, for example because changes have expired.
    pub async fn survey(
        scan: Scan,
        relation: Relation,
        schema: SchemaRef,
        shown: Option<Shown>,
        loan: Loan,
    ) -> Result<Self> {
        let count = loan.count(Scan { keys: None, ..scan.clone() }).await?;
        let counted_rows = if scan.keys.is_none() { count.first } else { 0 };
        Ok(Self { scan, relation, schema, shown, most_rows: count.last, counted_rows, loan })
    }

    pub fn threads_worth_having(&self) -> usize {
        let keys = self.scan.keys.as_ref().map_or(usize::MAX, Vec::len);
        ((self.most_rows / FEWEST_ROWS_OF_A_THREAD) as usize).min(keys).max(1)
    }

    /// `None` if one of them is of another type.
    fn key_values(&self, keys: &ArrayRef) -> Option<Vec<Value>> {
        let kind = self.relation.columns[self.relation.lookup_column?].kind;
        let value = |row| columns::key_value(&ScalarValue::try_from_array(keys, row).ok()?, kind);
        (0..keys.len()).filter(|&row| keys.is_valid(row)).map(value).collect()
    }
}

impl Source for Rows {
    fn describe(&self) -> String {
        let keys = self.scan.keys.as_ref().map(|keys| format!(" by {} keys", keys.len()));
        self.relation.name.clone() + &keys.unwrap_or_default()
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> u64 {
        self.scan.keys.as_ref().map_or(self.most_rows, |keys| self.most_rows.min(keys.len() as u64 * ROWS_OF_A_KEY))
    }

    fn count(&self) -> Option<(u64, Arc<dyn Source>)> {
        let (scan, most_rows) =
            (Scan { only_uncounted: true, ..self.scan.clone() }, self.most_rows - self.counted_rows);
        let rest = || Arc::new(Self { scan, most_rows, counted_rows: 0, ..self.clone() }) as _;
        (self.counted_rows > 0).then(|| (self.counted_rows, rest()))
    }

    fn key(&self) -> Option<usize> {
        let stored = &self.relation.columns[self.relation.lookup_column?];
        let (place, field) = self.schema.fields().find(&stored.name)?;
        // A view keeps some keys as text, such as `1.0` and `1.00`, which are equal and yet lie apart.
        (stored.kind != ColumnType::Text || field.data_type().is_string()).then_some(place)
    }

    /// Each epoch's changes are in an order of their own, so every slice would read the borders of them all again.
    fn has_slices(&self) -> bool {
        !self.relation.expires()
    }

    fn read(&self, Part { slices, slice_count: count, keys }: Part) -> BoxStream<'static, Result<(u32, RecordBatch)>> {
        let keys = self.scan.keys.clone().or_else(|| self.key_values(&keys?));
        let (scan, schema, loan) = (Scan { keys, ..self.scan.clone() }, self.schema.clone(), self.loan.clone());
        let shown = self.shown.clone();
        let part = move |first: u32| {
            let wanted = first..slices.end.min(first + SLICES_AT_ONCE);
            let piece = loan.clone().plan(Scan { slices: Slices { wanted, count }, ..scan.clone() });
            let (schema, shown, loan) = (schema.clone(), shown.clone(), loan.clone());
            async move { Result::<_>::Ok(read(piece.await?, schema, shown, loan)) }
        };
        stream::iter((slices.start..slices.end).step_by(SLICES_AT_ONCE as usize)).then(part).try_flatten().boxed()
    }
}

fn read(
    piece: Piece,
    schema: SchemaRef,
    shown: Option<Shown>,
    loan: Loan,
) -> impl Stream<Item = Result<(u32, RecordBatch)>> {
    let Piece { reads, mut decoder } = piece;
    let files = stream::iter(reads).map(move |spans| loan.clone().read(spans)).buffered(READS_AHEAD);
    let batches = files.map(move |files| {
        let slice = decoder.next_slice().expect("each read has its step");
        let batch = decoder.decode(files?).map_err(read_failed)?;
        match &shown {
            Some(shown) => Ok((slice, shown.batch(batch)?)),
            None => Ok((slice, columns::record_batch(batch, &schema)?)),
        }
    });
    batches.try_filter(|(_, batch)| ready(batch.num_rows() > 0))
}
