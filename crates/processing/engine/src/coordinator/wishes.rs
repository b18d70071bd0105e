//! Savepoints and upgrades wait in the catalog for a checkpoint. This brings that checkpoint forward.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::mpsc;
use weir_catalog::job::{BeginGeneration, CheckpointWanted, JobRelease, SinksToClose};

use super::machine::Event;
use crate::Environment;

/// A program that completes no checkpoint in this time is replaced without one. It may be stuck for good.
const UPGRADE_PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn follow(Environment { host, meta, .. }: Environment, events: mpsc::Sender<Event>) -> Infallible {
    let mut wanted = None;
    loop {
        if wanted.is_none() {
            wanted = meta.watch(CheckpointWanted, &None).await;
        }
        _ = events.send(Event::CheckpointWanted).await;
        match host.timeout(UPGRADE_PATIENCE, meta.watch(CheckpointWanted, &wanted)).await {
            Ok(changed) => wanted = changed,
            // Closing sinks may take any time, and another generation would only have to begin it again.
            Err(_) if meta.query(JobRelease).await.next.is_some() && meta.query(SinksToClose).await.is_empty() => {
                _ = meta.execute(BeginGeneration).await
            }
            Err(_) => {}
        }
    }
}
