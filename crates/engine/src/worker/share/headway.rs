//! What a worker tells of its progress, so that the coordinator can tell slow from stuck.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use super::Share;
use crate::dataflow::Dataflow;
use crate::protocol::{Headway, WorkerIndex};
use crate::worker::peers::Peers;

/// For each source. The rest are found once these are served.
const MOST_UNANSWERED: usize = 64;

#[derive(Default)]
pub(super) struct Waits {
    /// The peers that have yet to answer its call.
    pub dialling: RefCell<BTreeSet<WorkerIndex>>,
    /// How many rounds have done anything while an epoch was closing.
    pub closing_rounds: Cell<u64>,
    is_on_storage: Cell<bool>,
}

impl Waits {
    /// Awaits `work`, without which the worker can do nothing.
    pub async fn on_storage<T>(&self, work: impl Future<Output = T>) -> T {
        self.is_on_storage.set(true);
        let outcome = work.await;
        self.is_on_storage.set(false);
        outcome
    }
}

impl Share {
    pub(super) fn headway(&self, dataflow: &Dataflow) -> Headway {
        let (tally, waits) = (self.context.environment.store.tally(), &self.waits);
        // While it uploads it goes on with the next epoch, and what it reads for that does not help the checkpoint.
        let reads = if self.snapshots.is_uploading() { 0 } else { tally.reads.get() };
        let unanswered = dataflow.inputs.iter().flat_map(|(name, input)| {
            let partitions = input.unanswered().into_iter().take(MOST_UNANSWERED);
            partitions.map(move |(partition, offset)| (name.to_string(), partition, offset))
        });
        let mut silent_peers = waits.dialling.borrow().clone();
        silent_peers.extend(self.peers.get().into_iter().flat_map(Peers::silent));
        Headway {
            steps: waits.closing_rounds.get() + reads + self.snapshots.writes(),
            waits_for_storage: waits.is_on_storage.get()
                || self.snapshots.is_uploading()
                || dataflow.restatements.last().is_some_and(|restatement| restatement.is_waiting)
                || dataflow.nodes.iter().any(|placed| !placed.node.is_settled()),
            silent_peers,
            unanswered: unanswered.collect(),
        }
    }
}
