//! What a worker tells of its progress, so that the coordinator can tell slow from stuck.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use weir_health::timeouts::UNANSWERED;
use weir_runtime::{Moment, Task};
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
    /// Whether a slow restore or checkpoint has yet to show that the worker can write.
    is_in_doubt: Rc<Cell<bool>>,
    /// The write that shows it, for the epoch that began to close then.
    trial: RefCell<Option<(Moment, Task)>>,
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
            self.try_to_write(environment).await;
            Ok(())
        };
        futures::try_join!(restore, write).map(|_| ())
    }

    fn try_to_write(&self, environment: &Environment) -> impl Future<Output = ()> + use<> {
        let (is_in_doubt, environment) = (self.is_in_doubt.clone(), environment.clone());
        async move {
            is_in_doubt.set(true);
            let (appender, parts) = (environment.store.appender(AppenderOptions::default()), [PROBE.into()]);
            let (mut write, writes) = (pin!(appender.write_parts(&parts)), &environment.store.tally().writes);
            // It is no step itself.
            poll_fn(|task| {
                let before = writes.get();
                let outcome = write.as_mut().poll(task);
                writes.set(before);
                outcome
            })
            .await;
            is_in_doubt.set(false);
        }
    }
}

impl Share {
    pub(super) fn headway(&self, dataflow: &Dataflow) -> Headway {
        let (tally, waits) = (self.context.environment.store.tally(), &self.waits);
        // Records may also wait for another worker's barrier, or for room there.
        let waits_for_state = tally.is_waiting() && dataflow.nodes.iter().any(|placed| !placed.node.is_settled());
        // Pages are read after the restore, when they are needed. So an epoch that waits long for them raises the same doubt.
        if let Some(since) = self.closing.get().map(|it| it.since).filter(|&since| self.now() - since >= UNANSWERED)
            && waits_for_state
            && waits.trial.borrow().as_ref().is_none_or(|(tried, _)| *tried != since)
        {
            let environment = &self.context.environment;
            waits.trial.replace(Some((since, environment.host.spawn(waits.try_to_write(environment)))));
        }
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
                || waits.is_in_doubt.get()
                || self.snapshots.is_uploading()
                || waits_for_state,
            silent_peers,
            unanswered: unanswered.collect(),
        }
    }
}
