//! Lets an idempotent producer carry on in a topic that was deleted and made again, or brought back over a newer one.
//!
//! It counts on from the deleted topic, so its first batch looks like one whose forerunner is late or was refused. To store
//! that one would lose the forerunner, which librdkafka then reports as delivered. So a stream skips numbers only if
//!
//! - the deleted topic stored all its earlier numbers, and
//! - its client has [insisted](crate::doubt::Gaps::is_insisted_on). One that counts from 0 again could have a second batch
//!   that matches by chance.

use std::rc::Rc;

use weir_catalog::log::FormerPartitions;
use weir_runtime::{faults::reached, version::ClusterVersion};

use crate::sequencer::{self, Fate, Offer};
use crate::{broker::Broker, door::Guest, doubt::Sent, staging::ValidBatch};

/// Marks those of `batches` that [carry on](ValidBatch::carries_on). Each comes with its stream, if it has one.
pub(super) async fn mark(
    broker: &Rc<Broker>,
    guest: &Guest,
    batches: impl Iterator<Item = (&mut ValidBatch, &Option<Sent>)>,
) {
    let is_insisted_on =
        |stream| broker.gaps.borrow().get(&guest.allowance.user).is_some_and(|gaps| gaps.is_insisted_on(stream));
    for (batch, _) in batches.filter(|(_, sent)| sent.is_some_and(|it| is_insisted_on(it.stream))) {
        if broker.meta.version() >= ClusterVersion::SECOND {
            batch.carries_on = broker.patiently(Box::pin(follows_on(broker, guest, batch))).await.unwrap_or(false);
        }
    }
}

async fn follows_on(broker: &Broker, guest: &Guest, batch: &ValidBatch) -> bool {
    reached("log-looks-in-deleted-topics");
    let _slot = guest.allowance.history_read().await;
    let offer = Offer { records: batch.records, claim: batch.claim, ..Offer::default() };
    let former = broker.meta.query(FormerPartitions(batch.partition)).await;
    let fates = sequencer::foresee(broker, &Vec::from_iter(former.into_iter().map(|it| (it, offer)))).await;
    fates.iter().any(|fate| matches!(fate, Fate::Appended(_) | Fate::Repeated(_) | Fate::Reused(Some(_))))
}
