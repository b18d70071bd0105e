//! Keeps a batch that a deleted topic has stored out of the next topic of its name, if it was only held up on its way.
//!
//! The new topic has no sequence numbers, so it would take a stream's first batch again. Later ones lie behind a gap there.
//! A client that really sends it again must be taken, since it may count from 0 in the new topic. So only such a client is
//! made to show that it is still there, as with other [delayed requests](weir_catalog::log::Late).

use std::{collections::BTreeSet, rc::Rc};

use futures::future::join_all;
use weir_catalog::log::{FormerPartitions, Late, PartitionId};
use weir_runtime::faults::reached;

use super::Line;
use crate::sequencer::{self, Fate, Offer};
use crate::{broker::Broker, door::Guest, staging::ValidBatch};

/// Says why none of a client's `batches` may be stored, if one of them may be such a batch.
pub(super) async fn check(broker: &Rc<Broker>, guest: &Guest, line: Line, batches: &[ValidBatch]) -> Result<(), Late> {
    let has_deletions = broker.view.borrow().layout.deleted_partitions > 0;
    let Some(late) = line.may_precede_layout(broker).filter(|_| has_deletions) else { return Ok(()) };
    let first = Vec::from_iter(batches.iter().filter(|batch| batch.claim.is_some_and(|claim| claim.first == 0)));
    if first.is_empty() {
        return Ok(());
    }
    if broker.patiently(Box::pin(has_any_begun_before(broker, guest, first))).await.unwrap_or(true) {
        reached("log-refuses-late-batch-of-deleted-topic");
        return Err(late);
    }
    Ok(())
}

/// Whether a deleted topic of its name has, or may have, the stream of any of `batches`.
async fn has_any_begun_before(broker: &Broker, guest: &Guest, mut batches: Vec<&ValidBatch>) -> bool {
    let formers = async |partition| broker.meta.query(FormerPartitions(partition)).await;
    // Most names have had one topic, which its first partition shows.
    for topic in BTreeSet::from_iter(batches.iter().filter_map(|batch| first_of_topic(broker, batch.partition))) {
        if formers(topic).await.is_empty() {
            batches.retain(|batch| first_of_topic(broker, batch.partition) != Some(topic));
        }
    }
    if batches.is_empty() {
        return false;
    }
    let _slot = guest.allowance.history_read().await;
    let offers = join_all(batches.into_iter().map(async |batch| {
        let offer = Offer { records: batch.records, claim: batch.claim, ..Offer::default() };
        formers(batch.partition).await.into_iter().map(move |former| (former, offer))
    }));
    let fates = sequencer::foresee(broker, &Vec::from_iter(offers.await.into_iter().flatten())).await;
    fates.iter().any(|fate| !matches!(fate, Fate::Appended(_) | Fate::UnknownProducer))
}

fn first_of_topic(broker: &Broker, partition: PartitionId) -> Option<PartitionId> {
    let layout = &broker.view.borrow().layout;
    Some(layout.topics[layout.name_of(partition)?.0].first())
}
