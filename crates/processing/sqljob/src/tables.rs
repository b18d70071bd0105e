//! Reads the past of a node that has freed state from the table of its view.
//!
//! A generation begins with its checkpoint committed, and commits nothing until its first epoch is over. So if the view had
//! an answer at that checkpoint, its table has just what the node has given.

use anyhow::{Context, Result, ensure};
use datafusion::arrow::datatypes::DataType;
use weir::{Environment, Pipeline};
use weir_engine::BatchOutput;
use weir_ledger::{Epoch, Reader, Slices, Snapshot};
use weir_sql::views::ViewScan;
use weir_views::Changes;

const HAS_FLOOR: &str = "a new view or sink needs all rows of a view that has since been given a floor. Cancel the upgrade, \
    or upgrade to the old file";

/// One worker's way to the ledger.
pub(crate) struct Tables {
    environment: Environment,
    first_epoch: Epoch,
    slices: Slices,
}

impl Tables {
    pub fn new(pipeline: &Pipeline) -> Tables {
        let (here, workers) = pipeline.share();
        let slices = Slices { wanted: here as u32..here as u32 + 1, count: workers as u32 };
        Tables { environment: pipeline.environment().clone(), first_epoch: pipeline.first_epoch(), slices }
    }

    /// Gives `each` this worker's share of the rows of a view's hidden `table`, whose columns have these `types`.
    pub fn read<T>(
        &self,
        table: &str,
        types: &[DataType],
        output: &BatchOutput<T>,
        mut each: impl FnMut(Changes),
    ) -> Result<()> {
        let (environment, table, first_epoch, slices) =
            (self.environment.clone(), table.to_owned(), self.first_epoch, self.slices.clone());
        let mut scan = output.wait(async move {
            let snapshot = snapshot_of(&environment, &table).await.context(HAS_FLOOR)?;
            let last = snapshot.epoch();
            let next = snapshot.epoch_gaps().last().map_or(last.next(), |gap| gap.next.max(last.next()));
            ensure!(next == first_epoch, "the ledger is at {last}, and the job goes on with {first_epoch}");
            Ok(ViewScan::of(&snapshot, |view| view.table == table, slices).await?)
        })?;
        loop {
            let batch;
            (batch, scan) = output.wait(async move { (scan.next().await, scan) });
            let Some(batch) = batch? else { return Ok(()) };
            each(Changes { columns: batch.columns()[..types.len()].into(), weights: vec![1; batch.num_rows()] });
        }
    }
}

/// The newest epoch. `None` if `table` has a floor there, and so lacks some of its view's rows.
async fn snapshot_of(Environment { host, meta, store, .. }: &Environment, table: &str) -> Option<Snapshot> {
    let snapshot = Reader::new(host.clone(), meta.clone(), store.clone()).snapshot().await;
    let is_whole = snapshot.floors().all(|(name, _)| name != table);
    is_whole.then_some(snapshot)
}
