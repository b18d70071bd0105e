//! Lets an idempotent producer carry on in a topic that was deleted and made again, or brought back over a newer one.
//!
//! It counts on from the deleted topic, so its first batch looks like one whose forerunner is late or was refused. To store
//! that one would lose the forerunner, which librdkafka then reports as delivered. So a stream skips numbers only if
//!
//! - the deleted topic stored all its earlier numbers, and
//! - its client has [insisted](crate::doubt::Gaps::is_insisted_on). One that counts from 0 again could have a second batch
//!   that matches by chance.
//!
//! A record that failed while there was no topic has used up a number too, and aiokafka never begins a new epoch. So a stream
//! of that client may also begin at any number, if it has insisted on that one batch and has shown no other. It has then
//! given up all before it.

use std::rc::Rc;

use weir_catalog::log::FormerPartitions;
use weir_runtime::{faults::reached, version::ClusterVersion};

use crate::sequencer::{self, Claim, Fate, Offer};
use crate::{broker::Broker, door::Guest, doubt::Sent, staging::ValidBatch};

/// Marks those of `batches` that [carry on](ValidBatch::carries_on). Each comes with its stream, if it has one.
pub(super) async fn mark(
    broker: &Rc<Broker>,
    guest: &Guest,
    batches: impl Iterator<Item = (&mut ValidBatch, &Option<Sent>)>,
) {
    let insistence = |sent: &Sent| {
        let gaps = broker.gaps.borrow();
        gaps.get(&guest.allowance.user).filter(|gaps| gaps.is_insisted_on(sent.stream)).map(|gaps| gaps.is_alone(*sent))
    };
    for (batch, is_alone) in batches.filter_map(|(batch, sent)| Some((batch, insistence(sent.as_ref()?)?))) {
        if broker.meta.version() >= ClusterVersion::SECOND {
            let looking = Box::pin(follows_on(broker, guest, batch, is_alone && guest.habits.skips_failed_batches()));
            batch.carries_on = broker.patiently(looking).await.unwrap_or(false);
        }
    }
}

async fn follows_on(broker: &Broker, guest: &Guest, batch: &ValidBatch, may_begin: bool) -> bool {
    reached("log-looks-in-deleted-topics");
    let _slot = guest.allowance.history_read().await;
    let offer = Offer { records: batch.records, claim: batch.claim, ..Offer::default() };
    let former = broker.meta.query(FormerPartitions(batch.partition)).await;
    let offers = Vec::from_iter(former.into_iter().map(|partition| (partition, offer)));
    // With the number 0, a batch of the first epoch passes only if the stream has none here.
    if let Some(claim) = batch.claim.filter(|claim| may_begin && claim.epoch == 0 && !offers.is_empty()) {
        let beginning = Offer { claim: Some(Claim { first: 0, ..claim }), ..offer };
        if let [Fate::Appended(_)] = sequencer::foresee(broker, &[(batch.partition, beginning)]).await[..] {
            return true;
        }
    }
    let fates = sequencer::foresee(broker, &offers).await;
    fates.iter().any(|fate| matches!(fate, Fate::Appended(_) | Fate::Repeated(_) | Fate::Reused(Some(_))))
}
