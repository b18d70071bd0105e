//! Takes a broker's partitions to the catalog's [goal](weir_catalog::log::Recode). Small ones share their writes and their command.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_catalog::log::{PartitionId, Recode, RecodedRange, Recoding, Rewriting, StoredDictionary};
use weir_runtime::faults::reached;
use weir_store::{Appender, AppenderOptions, Hold};

use super::draft::{Draft, Encoded};
use super::output::{self, Output, Stored};
use super::{payoff, source::Source};
use crate::broker::Broker;
use crate::recoded::{self, keys, keys::Keys};

/// A step's page takes no more entries once it has so many.
const FULL_PAGE: usize = 256;
/// So many steps may wait for each other, to fill an object.
const MOST_STEPS: usize = 64;

/// Steps that have yet to be written.
struct Steps<'a> {
    broker: &'a Broker,
    /// A dictionary outlasts the records that it was written with, so it has other extents. Dropping these seals all.
    appenders: [Appender; 2],
    steps: Vec<(Rewriting, StoredDictionary)>,
    outputs: Vec<Output>,
    bytes: u64,
    full_bytes: u64,
    /// Whether the bucket takes what is recoded. After one failure it is not tried until the next round.
    offloads: bool,
    versions: BTreeMap<PartitionId, u64>,
}

/// Gives the [versions](Rewriting::version) that its steps have left.
pub(super) async fn recode(broker: &Broker, mut due: Vec<Recoding>) -> BTreeMap<PartitionId, u64> {
    let (appenders, full_bytes) = (
        [(); 2].map(|()| broker.store.appender(AppenderOptions::default()).yielding()),
        broker.settings.segment_bytes / 4,
    );
    let mut steps = Steps {
        broker,
        appenders,
        steps: Vec::new(),
        outputs: Vec::new(),
        bytes: 0,
        full_bytes,
        offloads: !due.is_empty() && broker.store.would_offload(u64::MAX).await,
        versions: BTreeMap::new(),
    };
    let mut source = Source::new(broker);
    source.staying = payoff::staying_extents(broker, &mut due, full_bytes).await.unwrap_or_default();
    for recoding in due {
        let partition = recoding.work.partition;
        if let Err(error) = steps.add(&mut source, recoding).await {
            tracing::warn!("the records of {partition:?} are not recoded for now: {error}");
        }
    }
    steps.commit().await;
    steps.versions
}

/// Adds some pieces from `offset` on, and gives the offset after them.
async fn fill(draft: &mut Draft, source: &mut Source<'_>, work: &mut Rewriting, offset: i64) -> Result<i64> {
    let (found, next) = source.read(work, offset, work.to).await?;
    for (entry, piece) in found {
        match piece {
            Ok(piece) => draft.add(piece.batches().collect(), entry.max_timestamp, piece.claims()),
            Err(extent) => draft.add_unmoved(entry, extent),
        }
    }
    Ok(next)
}

pub(super) async fn load_keys(
    broker: &Broker,
    Recoding { work, bytes, dictionary, .. }: &mut Recoding,
) -> Result<Keys> {
    let (spans, mut parts, mut most_bytes) = (&mut dictionary.parts, Vec::new(), 0);
    // A few records are not worth indexing many keys for.
    if 64 * *bytes >= spans.iter().map(|span| span.length).sum() {
        // One that cannot be read is begun again.
        parts = recoded::load(broker, spans).await.unwrap_or_default();
        most_bytes = keys::most_bytes(broker, work.partition);
    }
    spans.truncate(parts.len());
    Ok(broker.host.compute(move || Keys::new(parts, most_bytes)).await?)
}

impl Steps<'_> {
    async fn add(&mut self, source: &mut Source<'_>, mut recoding: Recoding) -> Result<()> {
        let mut keys = load_keys(self.broker, &mut recoding).await?;
        let Recoding { mut work, mut dictionary, mut pages, .. } = recoding;
        while work.from < work.to {
            let (mut draft, mut offset, mut is_full) = (Draft::default(), work.from, false);
            while offset < work.to && !is_full {
                offset = fill(&mut draft, source, &mut work, offset).await?;
                is_full = self.bytes + draft.bytes >= self.full_bytes || draft.pieces() >= FULL_PAGE;
            }
            if draft.pieces() == 0 {
                // Retention has taken them meanwhile.
                break;
            }
            self.bytes += draft.bytes;
            let encoded;
            (encoded, keys) = super::encode(self.broker, draft, keys).await?;
            let (parts, pages) = (dictionary.parts.clone(), std::mem::take(&mut pages));
            self.outputs.push(Output { partition: work.partition, encoded, parts, pages });
            self.steps.push((Rewriting { to: offset, ..work }, dictionary.clone()));
            if is_full && self.may_wait() {
                self.bytes = 0;
            } else if is_full {
                let Some(last) = self.commit().await else { break };
                dictionary = last.dictionary.unwrap_or(dictionary);
            }
            (work.from, work.version) = (offset, work.version + 1);
        }
        Ok(())
    }

    /// Each object is an entry of the catalog, so steps gather for a large one. But the next must know where new keys lie.
    fn may_wait(&self) -> bool {
        let has_new_keys =
            self.outputs.last().is_some_and(|last| matches!(last.encoded.dictionary, Some((_, Some(_)))));
        let bytes: u64 = self.outputs.iter().map(|output| output.encoded.bytes()).sum();
        self.offloads && !has_new_keys && bytes < self.broker.settings.segment_bytes && self.outputs.len() < MOST_STEPS
    }

    async fn write(&mut self, outputs: &[Output]) -> (Vec<Stored>, Vec<Hold>) {
        let bytes = outputs.iter().map(|output| output.encoded.bytes()).sum();
        if self.offloads && self.broker.store.would_offload(bytes).await {
            match output::offload(self.broker, outputs, Some(&self.appenders[0])).await {
                Some(written) => return written,
                None => self.offloads = false,
            }
        }
        output::write(self.broker, outputs, self.appenders.each_ref()).await
    }

    /// Gives the last range, if the catalog has taken it. Others are asked for again.
    async fn commit(&mut self) -> Option<RecodedRange> {
        let outputs = Some(std::mem::take(&mut self.outputs)).filter(|outputs| !outputs.is_empty())?;
        self.bytes = 0;
        let (stored, _holds) = self.write(&outputs).await;
        let ranges = self.steps.drain(..).zip(outputs).zip(stored);
        let ranges = Vec::from_iter(ranges.map(
            |(((step, mut dictionary), output), Stored { entry, last_piece, parts, pages })| {
                dictionary.parts = parts;
                let dictionary = Some(dictionary).filter(|it| !it.parts.is_empty());
                let Encoded { dictionary: growth, unmoved, .. } = output.encoded;
                let has_no_new_keys = matches!(growth, Some((_, None)));
                RecodedRange { step, entry, last_piece, dictionary, has_no_new_keys, unmoved, pages }
            },
        ));
        let (last, steps) = (ranges.last().cloned(), Vec::from_iter(ranges.iter().map(|it| it.step)));
        let are_taken = super::commit(self.broker, Recode(ranges)).await;
        let taken = steps.iter().zip(&are_taken).filter(|(_, is_taken)| **is_taken);
        self.versions.extend(taken.map(|(step, _)| (step.partition, step.version + 1)));
        last.filter(|_| are_taken.ends_with(&[true])).inspect(|_| reached("log-recodes"))
    }
}
