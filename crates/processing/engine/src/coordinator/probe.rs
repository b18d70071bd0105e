//! A wait says nothing against a machine if others would wait too. So the coordinators of other machines are asked.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use weir_catalog::sessions::{ListSessions, Role};
use weir_health::timeouts::{STALL, UNANSWERED};
use weir_runtime::{faults::planted, rpc};

use crate::Environment;
use crate::dataflow::Outline;
use crate::report::{Answer, Inquiry, Inspection};

const MOST_ASKED: usize = 5;

/// What another machine must be able to do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The time for a small write to the stores, and a read from the bucket. The sources and the sinks must answer too.
    pub limit: Duration,
}

impl Probe {
    /// The first writes may wait for the stores of the machines that are at fault.
    fn patience(self) -> Duration {
        STALL.max(2 * self.limit)
    }

    /// Whether it passes on some machine apart from `suspects`. If none answers, nothing speaks for the suspects either.
    pub(super) async fn passes_elsewhere(self, environment: &Environment, suspects: &BTreeSet<String>) -> bool {
        let Environment { host, meta, .. } = environment;
        let sessions = host.timeout(UNANSWERED, meta.query(ListSessions { role: Some(Role::Coordinator) })).await;
        let sessions = sessions.unwrap_or_default();
        let others = sessions.into_iter().filter(|it| it.is_fit() && !suspects.contains(&it.node.machine));
        let ask = async |address| {
            let other = rpc::Client::<Inspection>::new(host, meta.realm(), address);
            other.call(&Inquiry::Probe(self), Vec::new(), self.patience() + UNANSWERED).await
        };
        let mut answers = FuturesUnordered::from_iter(others.filter_map(|it| it.address).take(MOST_ASKED).map(ask));
        let mut has_failed = false;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((Answer::Passes(true), _)) => return true,
                answer => has_failed |= answer.is_ok(),
            }
        }
        !has_failed
    }

    pub(super) async fn passes_here(self, environment: &Environment, job: &Outline) -> bool {
        let Environment { host, store, bucket, .. } = environment;
        let work = async {
            // No machine would fare better with a bucket that has got further than the catalog.
            environment.check_bucket().await?;
            try_join_all(job.sources.values().map(|source| source.identity())).await?;
            try_join_all(job.sinks.values().map(|sink| sink.check())).await?;
            loop {
                let began = host.now();
                store.probe().await;
                let mut took = host.now() - began;
                // The job does without a bucket that takes no writes, so that is no excuse for a wait.
                if let Some(bucket) = bucket {
                    took += bucket.probe().await;
                    if planted("probe-writes-to-the-bucket") {
                        bucket.write_parts(&[]).await;
                    }
                }
                if took <= self.limit {
                    return anyhow::Ok(());
                }
            }
        };
        matches!(host.timeout(self.patience(), work).await, Ok(Ok(())))
    }
}
