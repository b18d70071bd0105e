//! Savepoints and upgrades wait in the catalog for a checkpoint. This brings that checkpoint forward.

use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::mpsc;
use weir_catalog::job::{BeginGeneration, CheckpointWanted, JobRelease, ListSavepoints, SinksToClose};
use weir_runtime::faults::planted;

use super::commit::Committer;
use super::inputs::Inputs;
use super::machine::{Event, Wish};
use crate::Environment;

/// A program that completes no checkpoint in this time is replaced without one. It may be stuck for good.
pub(super) const UPGRADE_PATIENCE: Duration = Duration::from_secs(10);
const ASKING_PAUSE: Duration = Duration::from_secs(1);

type Events = mpsc::Sender<Event>;

pub(super) async fn follow(environment: Environment, committer: Rc<Committer>, events: Events) -> Infallible {
    let mut wanted = None;
    loop {
        let pursue = async {
            if let Some(request) = wanted {
                let savepoints = pursue_savepoints(&environment, &committer.inputs, request, &events);
                futures::join!(pursue_upgrade(&environment, &events), savepoints);
            }
            pending().await
        };
        wanted = tokio::select! {
            biased;
            changed = environment.meta.watch(CheckpointWanted, &wanted) => changed,
            never = pursue => return never,
        };
        _ = events.send(Event::SavepointWanted(None)).await;
    }
}

/// A job is laid out again for a higher cluster version after its next checkpoint.
pub(super) async fn pursue_raise(environment: Environment, committer: Rc<Committer>, events: Events) {
    super::raise_beyond(&environment, committer.job.cluster_version).await;
    while !planted("raise-takes-no-checkpoint") && events.send(Event::CheckpointWanted).await.is_ok() {
        environment.host.sleep(super::VERSION_PAUSE).await;
    }
}

async fn pursue_upgrade(Environment { host, meta, .. }: &Environment, events: &Events) {
    let is_waiting = async || meta.query(JobRelease).await.next.is_some();
    while is_waiting().await {
        _ = events.send(Event::CheckpointWanted).await;
        host.sleep(UPGRADE_PATIENCE).await;
        // Closing sinks may take any time, and another generation would only have to begin it again.
        if is_waiting().await && meta.query(SinksToClose).await.is_empty() {
            _ = meta.execute(BeginGeneration).await;
        }
    }
}

/// The sources are asked after the `request` was made, so their ends lie beyond all that was acknowledged before it.
async fn pursue_savepoints(
    Environment { host, meta, .. }: &Environment,
    inputs: &Inputs,
    request: u64,
    events: &Events,
) {
    while meta.query(ListSavepoints).await.values().any(Option::is_none) {
        match inputs.all_ends().await {
            Ok(ends) => return drop(events.send(Event::SavepointWanted(Some(Wish { request, ends }))).await),
            Err(error) => tracing::warn!("a savepoint waits until the sources say where they end: {error:#}"),
        }
        host.sleep(ASKING_PAUSE).await;
    }
}
