//! Merges notes into runs, so that a new leader has little to read, the catalog little to list, and the broker little to
//! keep in memory. No write waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_catalog::extents::Span;
use weir_catalog::log::{DueMerges, Merge, MergeSequences, MergedInto, PartitionId, StreamId};
use weir_runtime::faults::{crash_point, reached};
use weir_store::{Appender, AppenderOptions};

use super::run::{self, Directory};
use super::{Misses, Table, stream::Stream};
use crate::broker::Broker;

/// Runs are soon replaced, so they do not share the log's extents.
const EXTENTS: AppenderOptions = AppenderOptions { roll_bytes: 16 << 20, roll_age: Duration::from_secs(600) };
/// Merges that are wanted before their time are still this far apart.
const LEAST_INTERVAL: Duration = Duration::from_millis(100);
/// No runs are merged into a larger one than this, which has 200,000 to 500,000 streams. That bounds a merge's memory.
const LARGEST_RUN_BYTES: u64 = 8 << 20;
/// About what a stream takes in a run.
const STREAM_BYTES: u64 = 48;
/// A command has runs of about this size, or so many merges.
const COMMAND_BYTES: usize = 4 << 20;
const COMMAND_MERGES: usize = 1024;
/// About a millisecond's work.
const BLOCKS_A_TURN: usize = 32;
const PARALLEL_READS: usize = 8;
/// Runs that take longer to read are left as they are for now.
const READ_PATIENCE: Duration = Duration::from_secs(10);
/// A stream stays in memory for so many merges after it was used, unless memory is short.
const IDLE_SWEEPS: u8 = 12;

/// One partition's merge, from the moment at which it was begun.
pub(super) struct Merging {
    partition: PartitionId,
    version: u64,
    end: i64,
    streams: BTreeMap<StreamId, Stream>,
    /// `None` if the streams are to stay in the catalog.
    kept_runs: Option<usize>,
    /// Those that it has yet to take in, oldest first.
    replaced: Vec<Directory>,
}

pub(crate) async fn run(broker: Rc<Broker>) {
    let Broker { host, meta, sequencer, settings, .. } = &*broker;
    let appender = broker.store.appender(EXTENTS);
    let mut last_due = BTreeSet::new();
    loop {
        host.sleep(LEAST_INTERVAL).await;
        _ = host.timeout(settings.merge_interval, sequencer.merge_wanted.notified()).await;
        sequencer.notes.set(0);
        let was_due = std::mem::take(&mut last_due);
        sequencer.tables.borrow_mut().retain(|id, _| broker.view.borrow().leads(*id) || was_due.contains(id));
        let merger = broker.view.borrow().id_if_merger();
        if let Some(merger) = merger {
            let due = meta.query(DueMerges(merger)).await;
            last_due.extend(due.iter().map(|it| it.0));
            merge_all(&broker, &appender, due).await;
        }
        sweep(&broker);
    }
}

fn sweep(Broker { sequencer, settings, staging, .. }: &Broker) {
    let (streams, loading) = (sequencer.streams(settings), sequencer.loading.borrow());
    // First those go that were not used since the last sweep, and then all that can.
    let sweeps = [IDLE_SWEEPS, 1, 0][(streams / settings.cached_streams.max(1)).min(2)];
    for (_, table) in sequencer.tables.borrow_mut().iter_mut().filter(|(id, _)| !loading.contains_key(id)) {
        table.sweep(sweeps);
    }
    staging.wake_for_leftovers();
}

async fn merge_all(broker: &Rc<Broker>, appender: &Appender, due: Vec<(PartitionId, Option<usize>)>) {
    // A partition that has had no write since this broker took it over is merged next time.
    let closed = due.iter().filter(|(partition, _)| super::table(broker, *partition).is_none());
    super::load(broker, Misses::from_iter(closed.map(|&(partition, _)| (partition, Default::default()))));

    let begin = |(partition, stranded)| {
        Some(Merging::begin(partition, &*super::table(broker, partition)?, broker.settings.inline_streams, stranded))
    };
    let reading = due.into_iter().filter_map(begin).map(|merging| read_replaced(broker, merging));
    let mut reading = stream::iter(reading).buffer_unordered(PARALLEL_READS);
    let (mut merges, mut bytes) = (Vec::new(), Vec::new());
    while let Some((mut merging, runs)) = reading.next().await {
        for run in &runs {
            for (number, ()) in merging.absorb_next(run).enumerate() {
                if number % BLOCKS_A_TURN == BLOCKS_A_TURN - 1 {
                    broker.host.yield_now().await;
                }
            }
        }
        merges.push(merging.finish(&mut bytes));
        if bytes.len() >= COMMAND_BYTES || merges.len() >= COMMAND_MERGES {
            commit(broker, appender, std::mem::take(&mut merges), std::mem::take(&mut bytes).into()).await;
        }
        broker.host.yield_now().await;
    }
    if !merges.is_empty() {
        commit(broker, appender, merges, bytes.into()).await;
    }
}

async fn read_replaced(broker: &Broker, mut merging: Merging) -> (Merging, Vec<Bytes>) {
    match broker.host.timeout(READ_PATIENCE, broker.store.read_many(&merging.spans())).await {
        Ok(Ok(runs)) => (merging, runs),
        _ => {
            merging.keep_all_runs();
            (merging, Vec::new())
        }
    }
}

/// A merge that the catalog refuses has changed nothing, and is due again.
async fn commit(broker: &Broker, appender: &Appender, merges: Vec<Merge>, bytes: Bytes) {
    let written = if bytes.is_empty() { None } else { Some(appender.stage(bytes.clone()).await) };
    let chunk = written.as_ref().map_or(Span::default(), |written| written.span);
    crash_point("log-before-merging");
    let Ok(are_made) = broker.meta.execute(MergeSequences { chunk, merges: merges.clone() }).await else {
        return appender.abandon(chunk.extent);
    };
    crash_point("log-after-merging");
    let mut start = 0;
    for (merge, is_made) in merges.iter().zip(are_made) {
        let range = start..start + merge.bytes();
        start = range.end;
        if !is_made {
            broker.sequencer.discard(merge.partition);
        } else if let Some(table) = broker.sequencer.tables.borrow_mut().get_mut(&merge.partition) {
            table.note_merge(merge, chunk.slice(range.clone()), &bytes[range.start as usize..range.end as usize]);
        }
    }
}

impl Merging {
    /// It replaces the runs from `stranded` on, and any that is not much larger than what is merged anyway. So the runs'
    /// sizes at least double from each to the one before, and a stream is written again only a few times.
    pub fn begin(partition: PartitionId, table: &Table, inline_streams: usize, stranded: Option<usize>) -> Merging {
        let (streams, mut kept_runs) = (table.unmerged(), table.runs.len());
        let is_inline = streams.len() <= inline_streams && stranded.is_none();
        let mut bytes = STREAM_BYTES * streams.len() as u64;
        while !is_inline && let Some(last) = kept_runs.checked_sub(1) {
            let more = table.runs[last].run.span.length;
            if (more > 2 * bytes || bytes + more > LARGEST_RUN_BYTES) && stranded.is_none_or(|place| place > last) {
                break;
            }
            (kept_runs, bytes) = (last, bytes + more);
        }
        let replaced = table.runs[kept_runs..].to_vec();
        let Table { version, end, .. } = *table;
        Merging { partition, version, end, streams, kept_runs: (!is_inline).then_some(kept_runs), replaced }
    }

    /// Has it replace no runs after all.
    pub fn keep_all_runs(&mut self) {
        let replaced = std::mem::take(&mut self.replaced);
        // A run of nothing would only lengthen the list.
        self.kept_runs = self.kept_runs.filter(|_| !self.streams.is_empty()).map(|kept| kept + replaced.len());
    }

    /// The runs that it replaces, newest first.
    pub fn spans(&self) -> Vec<Span> {
        self.replaced.iter().rev().map(|directory| directory.run.span).collect()
    }

    /// Takes in the bytes of the next of those [spans](Self::spans), one block for each step.
    pub fn absorb_next(&mut self, run: &[u8]) -> impl Iterator<Item = ()> {
        let blocks = Vec::from_iter(self.replaced.pop().expect("it replaces a run").split(run));
        blocks.into_iter().map(|block| {
            run::read_block(block).for_each(|(id, stream)| _ = self.streams.entry(id).or_insert(stream));
        })
    }

    /// Adds its run to `chunk`, if it has one.
    pub fn finish(self, chunk: &mut Vec<u8>) -> Merge {
        let Merging { partition, version, end, streams, kept_runs, .. } = self;
        let into = match kept_runs {
            None => MergedInto::Inline(streams.into_iter().map(|(id, stream)| (id, stream.into())).collect()),
            Some(kept_runs) => {
                reached("log-writes-run");
                let (bytes, directory_bytes) = run::write(&streams);
                chunk.extend_from_slice(&bytes);
                MergedInto::Run { kept_runs, bytes: bytes.len() as u32, directory_bytes }
            }
        };
        Merge { partition, version, end, into }
    }
}
