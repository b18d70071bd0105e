//! Tells the catalog what the job's bucket and sinks have, which may show that the cluster was rolled back.
//!
//! Producers and readers wait for that. So every process that stands ready to coordinate asks, before any leads.

use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;

use futures::future::{OptionFuture, try_join_all};
use weir_catalog::incarnations::System;

use super::commit::Committer;
use crate::Environment;

pub(super) async fn speak_for_systems(environment: Environment, committer: Rc<Committer>) -> Infallible {
    let Environment { host, meta, bucket, connections, .. } = &environment;
    let last_epoch = async || {
        let epochs = try_join_all(committer.job.sinks.values().map(|sink| sink.last_epoch())).await?;
        anyhow::Ok(epochs.into_iter().flatten().max())
    };
    let sinks = connections.postgres.as_ref().map(|_| meta.speak_for_output(host, System::Sinks, last_epoch));
    let bucket = bucket.clone().map(|bucket| bucket.keep_witnessing());
    futures::join!(OptionFuture::from(sinks), OptionFuture::from(bucket));
    pending().await
}
