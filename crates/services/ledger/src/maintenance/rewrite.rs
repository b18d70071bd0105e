//! Writing merged runs, and archives of epochs.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;
use weir_catalog::extents::Span;
use weir_catalog::ledger::{
    EPOCH_OFFSETS, EPOCHS, File, InstallArchive, InstallMerge, InstallTrimmed, Refusal, Run, TableSchema,
};
use weir_runtime::faults::{crash_point, planted, reached};

use super::Maintainer;
use super::bounds::Watch;
use super::cutter::Cutter;
use super::expiry::{Sample, extent_age};
use super::policy::Work;
use crate::column::Batch;
use crate::error::ReadError;
use crate::file::{FileSink, Listed, stored_columns};
use crate::read::{Input, Piece, Role, Selection, Slices, Snapshot, Stream, plan_piece, record_columns};
use crate::write::EXTENTS;

/// A run with more files than this lists them in indexes, to keep the catalog small.
const MOST_UNINDEXED_FILES: usize = 2;
const FILES_PER_INDEX: usize = 2048;
const READS_AHEAD: usize = 3;

/// Why some work was given up.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("it would take {0} bytes or more, which the disks cannot spare")]
    NoRoom(u64),
    #[error("it got nowhere with its reads or writes")]
    Stalled,
}

impl Maintainer {
    pub(super) async fn merge(&self, snapshot: &Snapshot, work: &Work, watch: &Watch<'_>) -> Result<(), Failure> {
        let table = &snapshot.view().tables[&work.claim.table];
        let inputs: Vec<&Run> = work.inputs.iter().map(Arc::as_ref).collect();
        let floor = snapshot.view().droppable(table, work.claim.epochs);
        let floor = floor.filter(|floor| inputs.iter().any(|run| floor.may_cut(&table.schema, run)));
        let selection = Selection {
            schema: Arc::clone(&table.schema),
            tokenizer: self.meta.tokenizer(),
            columns: (0..stored_columns(&table.schema).count()).collect(),
            epochs: None,
            keys: None,
            // A delete must stay for as long as an older run may have its key.
            hides_deleted: inputs[0].id == table.current()[0].id || planted("ledger-forgets-deletes"),
            floor,
        };
        let role = if table.schema.is_keyed() { Role::Merged } else { Role::Alone };
        let is_gone = floor.is_some_and(|floor| inputs.iter().all(|run| floor.is_above(&table.schema, run)));
        let is_wanted = |file: &File| !is_gone && !floor.is_some_and(|floor| floor.is_above_file(&table.schema, file));
        let files = snapshot.files(&table.schema, &inputs, is_wanted).await?;
        watch.note_step();
        let stream = Stream::from(Vec::from_iter(files.into_iter().flatten().map(|listed| Input { listed, role })));
        // What stays for long must not keep an extent of files that are about to go.
        let appender = self.appender(&work.claim.table, (!work.is_for_floor).then(|| extent_age(table))).await;
        if work.replaces().is_some() {
            reached(if is_gone { "ledger-drops-an-expired-run" } else { "ledger-trims-a-run" });
        }
        let mut sink = FileSink::new(&appender);
        let sample = table.floors.as_ref().map(|it| Sample::new(it.column, inputs.iter().map(|run| run.rows).sum()));
        let piece = plan_piece(selection, &[stream], None, &Slices::all(1));
        let sample = self.rewrite(snapshot, piece, &table.schema, sample, &mut sink, watch).await?;

        let mut files = sink.finish().await;
        watch.note_step();
        let added = self.count_added(snapshot, table, &inputs, &files, floor.is_some(), watch).await?;
        let stays_as_changes = |run: &&Run| table.schema.is_keyed() && !run.id.merged;
        let indexed = inputs.iter().copied().filter(stays_as_changes);
        let indexed: Vec<_> = indexed.filter(|run| run.files.len() > MOST_UNINDEXED_FILES).collect();
        for run in &indexed {
            sink.push_index(&Vec::from_iter(run.files.iter().copied().map(Listed::from))).await;
        }
        if files.len() > MOST_UNINDEXED_FILES {
            for files in std::mem::take(&mut files).chunks(FILES_PER_INDEX) {
                sink.push_index(files).await;
            }
        }
        let mut indexes = sink.finish().await.into_iter().map(|index| index.file);
        let merge = InstallMerge {
            table: work.claim.table.clone(),
            inputs: inputs.iter().map(|run| run.id).collect(),
            indexes: indexed.iter().map(|run| run.id).zip(indexes.by_ref()).collect(),
            files: files.into_iter().map(|listed| listed.file).chain(indexes).collect::<Vec<File>>(),
            added,
            written: sink.written(),
        };
        watch.note_last_step();
        crash_point("ledger-before-install-merge");
        match sample.map(Sample::quartiles) {
            None => self.meta.execute(merge).await?,
            Some(quartiles) => {
                let floor = floor.map(|floor| floor.seconds);
                self.meta.execute(InstallTrimmed { merge, floor, quartiles, replaces: work.replaces() }).await?
            }
        }
        crash_point("ledger-after-install-merge");
        Ok(())
    }

    pub(super) async fn archive(&self, snapshot: &Snapshot, work: &Work, watch: &Watch<'_>) -> Result<(), Failure> {
        let (view, appender) = (snapshot.view(), self.appender(EPOCHS, Some(EXTENTS.roll_age)).await);
        let mut sink = FileSink::new(&appender);
        let [epochs, offsets] = [EPOCHS, EPOCH_OFFSETS].map(|name| {
            let columns = record_columns(name, &view.unarchived).expect("this table is made of records");
            Cutter::new(&view.tables[name].schema, self.meta.tokenizer()).cut(Batch::of(columns), true)
        });
        // Both go in one append, since each append takes whole blocks of the disks, and these files are far smaller.
        let count = epochs.len();
        for file in epochs.into_iter().chain(offsets) {
            sink.push(file).await;
        }
        let files = Vec::from_iter(sink.finish().await.into_iter().map(|listed| listed.file));
        let tables = [&files[..count], &files[count..]].map(|files| (files.to_vec(), Vec::new()));
        watch.note_last_step();
        crash_point("ledger-before-install-archive");
        self.meta.execute(InstallArchive { epochs: work.claim.epochs, tables }).await?;
        crash_point("ledger-after-install-archive");
        Ok(())
    }

    async fn rewrite(
        &self,
        snapshot: &Snapshot,
        Piece { reads, decoder }: Piece,
        schema: &Arc<TableSchema>,
        sample: Option<Sample>,
        sink: &mut FileSink<'_>,
        watch: &Watch<'_>,
    ) -> Result<Option<Sample>, Failure> {
        let mut state = (decoder, Cutter::new(schema, self.meta.tokenizer()), sample);
        let mut fetched = self.fetch(snapshot, reads);
        while let Some(bytes) = fetched.next().await.transpose()? {
            // A file's rows are in order, so none goes on into the next pass.
            let ends_file = state.0.is_ending_pass();
            let cut = move || {
                let batch = state.0.decode(bytes).inspect(|batch| state.2.iter_mut().for_each(|it| it.add(batch)));
                (batch.map(|batch| state.1.cut(batch, ends_file)), state)
            };
            let files;
            (files, state) = self.compute(cut).await;
            watch.note_step();
            for file in files? {
                let (written, wanted) = sink.bytes_on_stores(file.bytes.len());
                watch.check_room(written, wanted).await?;
                sink.push(file).await;
                watch.note_step();
            }
        }
        Ok(state.2)
    }

    pub(super) fn fetch(
        &self,
        snapshot: &Snapshot,
        reads: Vec<Vec<Span>>,
    ) -> impl futures::Stream<Item = Result<Vec<Bytes>, ReadError>> {
        let fetch = |spans: Vec<_>| {
            let snapshot = snapshot.clone();
            self.host.spawn(async move { snapshot.read(&spans).await })
        };
        stream::iter(reads).map(fetch).buffered(READS_AHEAD)
    }

    /// Runs a few milliseconds of work, without keeping the process's other tasks waiting for longer.
    pub(super) async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(offload) = &self.settings.offload else {
            self.host.yield_now().await;
            return work();
        };
        let (sender, result) = oneshot::channel();
        offload(Box::new(move || drop(sender.send(work()))));
        result.await.expect("offloaded work must be run, and must not panic")
    }
}
