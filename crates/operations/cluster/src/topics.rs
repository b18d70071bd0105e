//! The log's topics, those that were deleted, and how far behind each group of consumers is.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use weir_catalog::incarnations::ListGaps;
use weir_catalog::intents::Intent;
use weir_catalog::log::{CommittedOffsets, ListGroups, ListTrash, PartitionSizes, PurgeTopic, Survey, UndeleteTopic};
pub use weir_catalog::log::{DeletedTopic, PartitionId};
use weir_catalog::plan::ReadPlan;
use weir_runtime::version::ClusterVersion;

use crate::job::query;
use crate::machine::Site;

const MOST_GROUPS: usize = 100;
/// A group whose offsets take more is listed without them.
const MOST_GROUP_BYTES: usize = 1 << 20;

/// The topics, and the first groups by id.
#[derive(Debug, Serialize)]
pub struct Listing {
    topics: Vec<Topic>,
    groups: Vec<Group>,
    has_more_groups: bool,
    /// Whether the log is being written again, to be rid of a purged topic's records.
    is_erasing: bool,
}

impl Listing {
    /// Each listed group and topic, with how many records follow the group's offsets.
    pub fn lags(&self) -> impl Iterator<Item = (&str, &str, i64)> {
        self.groups.iter().flat_map(|group| group.lag.iter().map(|(topic, &lag)| (&*group.id, &**topic, lag)))
    }

    /// Each topic, with the bytes of one copy.
    pub fn sizes(&self) -> impl Iterator<Item = (&str, u64)> {
        self.topics.iter().map(|topic| (&*topic.name, topic.bytes))
    }
}

#[derive(Debug, Serialize)]
struct Topic {
    name: String,
    settings: BTreeMap<String, String>,
    records: i64,
    /// Of one copy.
    bytes: u64,
    /// Each partition's next offset. It is text, since JSON's readers round large numbers.
    ends: Vec<String>,
    /// The same, but where the last record ends, if offsets have jumped since.
    record_ends: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Group {
    id: String,
    /// By topic, how many records follow its offsets. In a partition for which it has none, that is all.
    lag: BTreeMap<String, i64>,
}

/// Asks the voters.
pub async fn list(site: &Site) -> Result<Listing> {
    let mut ids = query(site, ListGroups { from: String::new(), most: MOST_GROUPS + 1 }).await?;
    let has_more_groups = ids.len() > MOST_GROUPS;
    ids.truncate(MOST_GROUPS);
    let ask = |id: &String| query(site, CommittedOffsets { group: id.clone(), most_bytes: MOST_GROUP_BYTES });
    let offsets = try_join_all(ids.iter().map(ask)).await?;
    let (layout, bounds) = query(site, Survey).await?;
    let (sizes, gaps) = (query(site, PartitionSizes).await?, query(site, ListGaps).await?);
    let numbered = layout.topics.iter().flat_map(|(name, topic)| topic.ids().zip(0..).map(move |it| (name, it)));
    let mut by_name = gaps.jumps();
    let jumps = BTreeMap::from_iter(
        numbered.map(|(name, (id, number))| (id, by_name.remove(&(name.as_str(), number)).unwrap_or_default())),
    );
    let records_from = |id: PartitionId, offset: i64| {
        let held = bounds[id.0 as usize];
        jumps[&id].records_within(held.earliest().max(offset)..held.end) as i64
    };
    let record_end = |id: PartitionId| jumps[&id].end_of_records(bounds[id.0 as usize].end);

    let topics = layout.topics.iter().map(|(name, topic)| {
        let ids = (0..).map_while(|number| topic.partition(number));
        Topic {
            name: name.clone(),
            settings: topic.config.0.clone(),
            records: ids.clone().map(|id| records_from(id, 0)).sum(),
            bytes: ids.clone().map(|id| sizes[id.0 as usize]).sum(),
            record_ends: ids.clone().map(|id| record_end(id).to_string()).collect(),
            ends: ids.map(|id| bounds[id.0 as usize].end.to_string()).collect(),
        }
    });
    let groups = ids.into_iter().zip(offsets).map(|(id, offsets)| {
        let offsets = BTreeMap::from_iter(offsets.unwrap_or_default().into_iter().map(|(id, it)| (id, it.offset)));
        let names = BTreeSet::from_iter(offsets.keys().filter_map(|&id| Some(layout.name_of(id)?.0)));
        let lag_in = |name: &str| {
            let ids = (0..).map_while(|number| layout.topics.get(name)?.partition(number));
            (name.to_owned(), ids.map(|id| records_from(id, offsets.get(&id).copied().unwrap_or(0))).sum())
        };
        Group { id, lag: names.into_iter().map(lag_in).collect() }
    });
    Ok(Listing { topics: topics.collect(), groups: groups.collect(), has_more_groups, is_erasing: layout.is_erasing })
}

/// The deleted topics that can be brought back, in the order of their deletion.
pub async fn list_deleted(site: &Site) -> Result<Vec<DeletedTopic>> {
    check_keeps_deleted(site).await?;
    query(site, ListTrash).await
}

/// Brings back the one with this [number](DeletedTopic::number).
pub async fn undelete(site: &Site, intent: Option<Intent>, number: PartitionId) -> Result<()> {
    check_keeps_deleted(site).await?;
    site.for_operator(intent, async |meta| Ok(meta.execute(UndeleteTopic(number)).await?)).await
}

/// Lets go of it for good.
pub async fn purge(site: &Site, intent: Option<Intent>, number: PartitionId) -> Result<()> {
    check_keeps_deleted(site).await?;
    site.for_operator(intent, async |meta| Ok(meta.execute(PurgeTopic(number)).await?)).await
}

async fn check_keeps_deleted(site: &Site) -> Result<()> {
    let version = query(site, ReadPlan).await?.version;
    ensure!(version >= ClusterVersion::THIRD, "deleted topics are kept only after `weir raise-version`");
    Ok(())
}
