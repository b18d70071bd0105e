//! What a worker tells of its progress, so that the coordinator can tell slow from stuck.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use weir_health::timeouts::UNANSWERED;
use weir_store::{AppenderOptions, PROBE};

use super::Share;
use crate::Environment;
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
    /// Whether a slow restore has yet to show that the worker can write.
    is_in_doubt: Cell<bool>,
    /// As it last told them.
    steps: Cell<u64>,
}

impl Waits {
    /// Awaits `work`, without which the worker can do nothing.
    pub async fn on_storage<T>(&self, work: impl Future<Output = T>) -> T {
        self.is_on_storage.set(true);
        let outcome = work.await;
        self.is_on_storage.set(false);
        outcome
    }

    /// Awaits a `restore`. A worker that reaches too few stores for a write may still read from those, a piece now and
    /// then. So if this takes long, it makes a small write, and nothing counts as a step until that has succeeded.
    pub async fn on_restore<E>(
        &self,
        environment: &Environment,
        restore: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let (mut restore, due) = (pin!(restore), environment.host.now() + UNANSWERED);
        // It needs no timer, since each step wakes it.
        let is_slow = poll_fn(|_| if environment.host.now() < due { Poll::Pending } else { Poll::Ready(()) });
        tokio::select! {
            biased;
            () = is_slow => {}
            outcome = &mut restore => return outcome,
        }
        let write = async {
            self.is_in_doubt.set(true);
            environment.depot().appender(AppenderOptions::default()).write_parts(&[PROBE.into()]).await;
            self.is_in_doubt.set(false);
            Ok(())
        };
        futures::try_join!(restore, write).map(|_| ())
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
        if !waits.is_in_doubt.get() {
            waits.steps.set(waits.closing_rounds.get() + reads + self.snapshots.writes());
        }
        Headway {
            steps: waits.steps.get(),
            waits_for_storage: waits.is_on_storage.get()
                || self.snapshots.is_uploading()
                || dataflow.nodes.iter().any(|placed| !placed.node.is_settled()),
            silent_peers,
            unanswered: unanswered.collect(),
        }
    }
}
