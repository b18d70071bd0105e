//! Keeps a job from passing records that compaction has removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use weir_catalog::incarnations::ListGaps;
use weir_catalog::log::CompactedEnds;
use weir_engine::{Partitions, Waiver};
use weir_kafka::{Consumer, Fetched};
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;

use super::Topic;
use super::census::{PARTITIONS_AT_ONCE, Recount};

/// For how long an upgrade's check reads a topic that may be set to be compacted.
const LONG_LOOK: Duration = Duration::from_secs(10);
/// And one that is not, but may once have been. Compaction begins with the oldest records.
const SHORT_LOOK: Duration = Duration::from_secs(1);

/// The first record that a reader misses.
#[derive(Debug)]
struct Compacted {
    topic: String,
    partition: u32,
    offset: i64,
}

impl fmt::Display for Compacted {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Compacted { topic, partition, offset } = self;
        write!(
            formatter,
            "compaction has removed offset {offset} of partition {partition} from the topic `{topic}`, and the job \
             needs that record. Nothing was skipped. {}",
            how_to_skip(topic)
        )
    }
}

impl std::error::Error for Compacted {}

/// Advice for an operator whose job needs records that compaction has removed from `topic`.
pub(super) fn how_to_skip(topic: &str) -> String {
    format!(
        "To carry on without all that is gone by now, run `weir skip-lost {topic}`. For a source that comes back, or \
         before cluster version 3, give `weir upgrade` the option `{}`",
        Waiver::Compacted(topic).option()
    )
}

/// The offsets of a partition that restores, or the return of its topic, have passed over, if it is in the log that has this `catalog`.
pub(super) async fn jumps(catalog: Option<&Meta>, topic: &str, partition: u32) -> Vec<Range<i64>> {
    let Some(catalog) = catalog else { return Vec::new() };
    let gaps = catalog.query(ListGaps).await;
    gaps.jumps().remove(&(topic, partition as i32)).unwrap_or_default().0
}

/// Where a search that ended with this `outcome` has found one.
fn first_gap(outcome: Result<()>) -> Result<Option<(u32, i64)>> {
    outcome
        .map(|()| None)
        .or_else(|error| error.downcast().map(|Compacted { partition, offset, .. }| Some((partition, offset))))
}

pub(super) struct Gaps {
    pub topic: String,
    /// By partition, the offsets that may lack their records.
    pub excused: BTreeMap<u32, Range<i64>>,
    /// Where to ask which offsets a restore of Weir's own log has passed over.
    pub catalog: Option<Meta>,
    /// Narrows what is excused to what was missing at an upgrade.
    pub recount: Option<Rc<Recount>>,
}

impl Gaps {
    /// `None` if `fetched` plainly has all of its records. Otherwise the future fails if it lacks any.
    pub fn check(&self, partition: u32, fetched: &Fetched) -> Option<LocalBoxFuture<'static, Result<()>>> {
        let excused = self.excused.get(&partition).cloned();
        if fetched.first_missing(excused.as_slice()).is_none() {
            return self.recount.as_ref()?.check(partition, fetched);
        }
        let (topic, catalog, fetched) = (self.topic.clone(), self.catalog.clone(), fetched.clone());
        let judge = async move {
            let excused = Vec::from_iter(jumps(catalog.as_ref(), &topic, partition).await.into_iter().chain(excused));
            let Some(offset) = fetched.first_missing(&excused) else { return Ok(()) };
            Err(Compacted { topic, partition, offset }.into())
        };
        Some(judge.boxed_local())
    }
}

impl<Decode: 'static> Topic<Decode> {
    /// The partition and the offset of a record after `offsets` that compaction has removed, if a trial finds one.
    #[doc(hidden)]
    pub async fn find_gap(&self, offsets: &BTreeMap<u32, i64>) -> Result<Option<(u32, i64)>> {
        first_gap(self.read_on_trial(offsets).await)
    }

    /// The same for a record before `ends`. This misses none, however long it takes.
    #[doc(hidden)]
    pub async fn find_gap_before(&self, ends: &BTreeMap<u32, i64>) -> Result<Option<(u32, i64)>> {
        let Some(gaps) = self.gaps(BTreeMap::new()) else { return Ok(None) };
        let compacted = match self.catalog.as_ref().filter(|it| it.version() >= ClusterVersion::THIRD) {
            Some(catalog) => catalog.query(CompactedEnds(self.name.clone())).await,
            None => Vec::new(),
        };
        let searches = stream::iter(self.earliest().await?).map(async |(partition, mut offset)| {
            let start = self.locate(&[(partition, offset)].into());
            let end =
                ends.get(&partition).map_or(0, |&end| compacted.get(partition as usize).map_or(end, |&it| it.min(end)));
            let mut consumer = Consumer::new(&self.client, self.consumer_settings(), start);
            while offset < end {
                let fetched = consumer.next().await?;
                if let Some(verdict) = gaps.check(partition, &fetched) {
                    verdict.await?;
                }
                offset = fetched.next_offset;
            }
            Ok(())
        });
        first_gap(searches.buffer_unordered(PARTITIONS_AT_ONCE).try_collect().await)
    }

    /// Whether it has every record that it ever had, however long that takes to find out. A topic that is known to be
    /// set for compaction may lose one at any time, so it never has.
    #[doc(hidden)]
    pub async fn is_intact(&self) -> Result<bool> {
        let beginnings = self.earliest().await?;
        // The search is the proof, so a user who may not see the topic's settings can do without them.
        let is_compacted = async {
            match self.client.is_compacted(&self.name).await {
                Err(weir_kafka::Error::Refused { .. }) => Ok(false),
                answer => answer,
            }
        };
        Ok(beginnings.values().all(|&offset| offset == 0)
            && !self.ask(is_compacted).await?
            && self.find_gap_before(&self.ends(&beginnings).await?).await?.is_none())
    }

    /// Reads from `offsets` to the end, or for as long as an upgrade can wait.
    pub(super) async fn read_on_trial(&self, offsets: &BTreeMap<u32, i64>) -> Result<()> {
        let Some(gaps) = self.gaps(BTreeMap::new()) else { return Ok(()) };
        let read = async {
            let mut consumer = Consumer::new(&self.client, self.consumer_settings(), self.locate(offsets));
            let partitions = Vec::from_iter(offsets.keys().copied());
            let mut unfinished = BTreeSet::from_iter(0..partitions.len());
            while !unfinished.is_empty() {
                let fetched = consumer.next().await?;
                if let Some(verdict) = gaps.check(partitions[fetched.index], &fetched) {
                    verdict.await?;
                }
                if fetched.next_offset >= fetched.high_watermark {
                    unfinished.remove(&fetched.index);
                }
            }
            Ok(())
        };
        let is_compacted = self.ask(self.client.is_compacted(&self.name)).await.unwrap_or(true);
        self.client.host().timeout(if is_compacted { LONG_LOOK } else { SHORT_LOOK }, read).await.unwrap_or(Ok(()))
    }
}
