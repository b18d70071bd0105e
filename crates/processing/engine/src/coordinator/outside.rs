//! Tells the catalog what the job's bucket and database have, which may show that the cluster was rolled back.
//!
//! Producers and readers wait for that. So every process that stands ready to coordinate asks, before any leads.

use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{OptionFuture, try_join_all};
use weir_catalog::incarnations::{System, Trace};
use weir_runtime::Backoff;

use super::commit::Committer;
use crate::Environment;

const RETRIES: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(2));

pub(super) async fn speak_for_systems(environment: Environment, committer: Rc<Committer>) -> Infallible {
    let Environment { host, meta, bucket, connections, .. } = &environment;
    let last_epoch = async || {
        let mut retries = RETRIES;
        loop {
            match try_join_all(committer.job.sinks.values().map(|sink| sink.last_epoch())).await {
                Ok(epochs) => return epochs.into_iter().flatten().max().map(Trace::Epoch),
                // The job's recovery reports the cause.
                Err(_) => host.sleep(retries.next_pause()).await,
            }
        }
    };
    let database = connections.postgres.as_ref().map(|_| meta.speak_for(host, System::Database, last_epoch));
    let bucket = bucket.clone().map(|bucket| bucket.keep_witnessing());
    futures::join!(OptionFuture::from(database), OptionFuture::from(bucket));
    pending().await
}
