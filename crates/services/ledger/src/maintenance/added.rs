//! Counts the keys that a merged run adds to its table.
//!
//! With that, `count(*)` need not read the run. And if all of its keys are new, no query need merge it with older runs.

use std::sync::Arc;

use futures::StreamExt;
use weir_catalog::ledger::{Bounds, File, Run};

use super::Maintainer;
use super::bounds::Watch;
use crate::error::ReadError;
use crate::file::Listed;
use crate::read::{Layer, Piece, Selection, Slices, Snapshot, Stream, TableView, first_rows, plan_piece};

/// It reads the keys of at most this many older rows for each new one.
const MOST_OLDER_ROWS: u64 = 16;

impl Maintainer {
    /// For the `files` that were made of `inputs`. `None` if it is not worth finding out.
    ///
    /// The merge `is_trimmed` if it may have left out expired rows.
    pub(super) async fn count_added(
        &self,
        snapshot: &Snapshot,
        table: &TableView,
        inputs: &[&Run],
        files: &[Listed],
        is_trimmed: bool,
        watch: &Watch<'_>,
    ) -> Result<Option<u64>, ReadError> {
        let older = Vec::from_iter(table.current().iter().map(Arc::as_ref).take_while(|run| run.id != inputs[0].id));
        let rows = |files: &[Listed]| files.iter().map(|listed| listed.file.rows).sum::<u64>();
        if table.schema.deletes || !table.schema.is_keyed() {
            return Ok(None);
        } else if older.iter().all(|run| run.rows == 0) || files.is_empty() {
            return Ok(Some(rows(files)));
        } else if let Some(added) = inputs.iter().map(|run| run.added.filter(|_| !is_trimmed)).sum() {
            return Ok(Some(added));
        }
        // A run that has hidden much of its inputs will soon be hidden itself.
        let has_shrunk = !is_trimmed && 10 * rows(files) < 9 * inputs.iter().map(|run| run.rows).sum::<u64>();
        let ranks = files.iter().map(|listed| listed.file.ranks).collect::<Option<Vec<_>>>().and_then(Bounds::around);
        let Some(ranks) = ranks.filter(|_| !has_shrunk) else { return Ok(None) };
        let may_share = |file: &File| file.ranks.is_none_or(|own| own.overlaps(ranks));
        let older_rows: u64 =
            older.iter().flat_map(|run| &run.files).filter(|it| may_share(it)).map(|it| it.rows).sum();
        if older_rows > MOST_OLDER_ROWS * rows(files) {
            return Ok(None);
        }

        let layers = older
            .iter()
            .zip(snapshot.files(&table.schema, &older, may_share).await?)
            .map(|(run, it)| (Layer::of(run, it), true));
        let own = Layer { files: files.to_vec(), overlapping: false, may_replace: true };
        let selection = Selection {
            schema: Arc::clone(&table.schema),
            tokenizer: self.meta.tokenizer(),
            columns: Vec::new(),
            epochs: None,
            keys: None,
            hides_deleted: false,
            floor: None,
        };
        let stream = Stream::from(first_rows(layers.chain([(own, false)])));
        let Piece { reads, mut decoder } = plan_piece(selection, &[stream], None, &Slices::all(1));
        let (mut fetched, mut added) = (self.fetch(snapshot, reads), 0);
        while let Some(bytes) = fetched.next().await.transpose()? {
            let batch;
            (batch, decoder) = self.compute(move || (decoder.decode(bytes), decoder)).await;
            watch.note_step();
            added += batch?.rows as u64;
        }
        Ok(Some(added))
    }
}
