//! Finds what kafkajs may have stored without knowing it, and sends back the requests that may [repeat that](crate::strays).

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, rc::Rc};

use weir_catalog::log::{Hazard, PartitionId, Ruling, StreamId, Want};
use weir_kafka::Batch;
use weir_runtime::faults::reached;

use crate::strays::{Dealt, Strays};
use crate::{broker::Broker, door::Guest, expansion::Expansion, history, sequencer, staging::ValidBatch};

/// What one connection has looked up. It holds for as long as the client has had every answer since.
#[derive(Default)]
pub(super) struct LastBatches {
    read: BTreeSet<(StreamId, PartitionId)>,
    strays: Strays,
}

impl LastBatches {
    /// Only in a topic of which a job would count each repeat. Elsewhere equal records are common, and would be slowed.
    pub async fn may_be_repeated(&mut self, broker: &Rc<Broker>, guest: &Guest, batches: &[ValidBatch]) -> bool {
        let mut by_topic = BTreeMap::<(StreamId, Vec<PartitionId>), Vec<Dealt>>::new();
        for (batch, claim) in batches.iter().filter_map(|batch| Some((batch, batch.claim?))) {
            if let Some(partitions) = guarded_partitions(broker, batch.partition) {
                let Some(keyless) = keyless_in(broker, guest, batch.storable.sent(), i64::MIN..i64::MAX).await else {
                    return true;
                };
                let dealt = Dealt { partition: batch.partition, first: claim.first, keyless };
                by_topic.entry((claim.stream, partitions)).or_default().push(dealt);
            }
        }
        let mut is_held_back = false;
        for ((stream, partitions), request) in &by_topic {
            if request.iter().any(|batch| !batch.keyless.is_empty())
                && !matches!(broker.patiently(self.read_all(broker, guest, *stream, partitions)).await, Ok(Some(())))
            {
                return true;
            }
            let is_own = |partition| partitions.binary_search(&partition).is_ok();
            is_held_back |= self.strays.holds_back(request, is_own);
        }
        is_held_back
    }

    /// What it has read stays, even if it fails or is cut short.
    async fn read_all(
        &mut self,
        broker: &Rc<Broker>,
        guest: &Guest,
        stream: StreamId,
        partitions: &[PartitionId],
    ) -> Option<()> {
        for &partition in partitions {
            if self.read.contains(&(stream, partition)) {
                continue;
            }
            let _held = guest.memory.hold(self.strays.bytes());
            let slot = guest.allowance.history_read().await;
            let (end, mut recent) = sequencer::recent_batches(broker, partition, stream).await.ok()?;
            drop(slot);
            if let Some(offsets) = recent.pop() {
                reached("log-reads-last-batch-of-kafkajs");
                let first = end.next.wrapping_sub((offsets.end - offsets.start) as u32) & i32::MAX as u32;
                // A large batch is stored as several, which are in one entry of the index.
                let want = Want { partition, offset: offsets.start, timestamp: i64::MIN, bytes: 1 };
                let (stretches, _held) = history::read(broker, guest, &[want], 1).await.ok()?;
                let mut keyless = Vec::new();
                for batch in stretches[0].batches().take_while(|batch| batch.base_offset() < offsets.end) {
                    keyless.extend(keyless_in(broker, guest, &batch, offsets.clone()).await?);
                }
                self.strays.note_last(Dealt { partition, first, keyless });
            }
            self.read.insert((stream, partition));
        }
        Some(())
    }
}

/// All partitions of the topic that has this one, if they are several and it refuses repeats.
fn guarded_partitions(broker: &Broker, partition: PartitionId) -> Option<Vec<PartitionId>> {
    let layout = &broker.view.borrow().layout;
    let (name, _) = layout.name_of(partition)?;
    let topic = &layout.topics[name];
    (topic.partitions > 1 && layout.rules.on(name, Hazard::Repeats) != Ruling::Allowed).then(|| topic.ids().collect())
}

async fn keyless_in(broker: &Broker, guest: &Guest, batch: &Batch, offsets: Range<i64>) -> Option<Vec<u64>> {
    let (mut expansion, mut found) = (Expansion::new(broker, guest, batch), Vec::new());
    expansion.reader().open(batch, i64::MIN).ok()?;
    let mut keep = |offset, fingerprint| found.extend(offsets.contains(&offset).then_some(fingerprint));
    expansion.run(|reader| reader.step_keyless(&mut keep)).await.ok()?;
    Some(found)
}
