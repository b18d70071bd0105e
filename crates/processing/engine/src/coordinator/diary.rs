//! What a leading coordinator does only so that people can see how the job fares. No decision depends on it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::job::{Epoch, WriteDiary};

use super::Leading;
use super::commit::Committer;
use super::machine::Coordinator;
use crate::Environment;

const SHORTEST_PERIOD: Duration = Duration::from_millis(500);
const LONGEST_PERIOD: Duration = Duration::from_secs(5);
/// A crash loses the news since the last entry.
const DIARY_PERIOD: Duration = Duration::from_secs(1);

/// Keeps the catalog's diary, and asks the sources where they end.
pub(super) async fn keep(environment: Environment, committer: Rc<Committer>, leading: Leading) -> Infallible {
    tokio::select! {
        biased;
        never = keep_writing(&environment, &leading) => never,
        never = keep_marking(&environment, &committer, &leading) => never,
    }
}

async fn keep_writing(Environment { host, meta, .. }: &Environment, leading: &Leading) -> Infallible {
    let (mut written_epoch, mut written_recoveries) = (Epoch(0), VecDeque::new());
    loop {
        let (epoch, covers_ms, recoveries) = with(leading, |machine| {
            let (report, covers_ms) = (machine.history(), machine.freshness.covers_ms());
            (report.committed, covers_ms, (report.recoveries != written_recoveries).then(|| report.recoveries.clone()))
        });
        if std::mem::replace(&mut written_epoch, epoch) != epoch || recoveries.is_some() {
            meta.execute(WriteDiary { covers_ms, recoveries: recoveries.clone() }).await;
            written_recoveries = recoveries.unwrap_or(written_recoveries);
        }
        if with(leading, |machine| machine.freshness.is_falling_behind()) {
            meta.vitals().note_hurry();
        }
        host.tick(DIARY_PERIOD).await;
    }
}

async fn keep_marking(Environment { host, .. }: &Environment, committer: &Committer, leading: &Leading) -> Infallible {
    loop {
        let (known, interval) = with(leading, |machine| (machine.freshness.committed().clone(), machine.interval()));
        let (asked_at, period) = (host.now(), (interval / 2).clamp(SHORTEST_PERIOD, LONGEST_PERIOD));
        if known.is_empty() {
            host.sleep(SHORTEST_PERIOD).await;
            continue;
        }
        match committer.inputs.ends(&known).await {
            Ok(ends) => with(leading, |machine| machine.mark(asked_at, ends, period)),
            Err(error) => tracing::debug!("the sources do not say where they end: {error:#}"),
        }
        host.sleep_until(asked_at + period).await;
    }
}

fn with<T>(leading: &Leading, act: impl FnOnce(&mut Coordinator) -> T) -> T {
    act(leading.borrow_mut().as_mut().expect("this process leads"))
}
