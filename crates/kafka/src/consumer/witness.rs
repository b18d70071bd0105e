//! Tells a log that was put back from a backup from one that has only deleted what was read.
//!
//! Once compaction or retention has taken the last batch that was read, the two partitions look alike. So a reader
//! commits its offsets to a group, which a restore takes back too, and remembers what Kafka has acknowledged.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use weir_runtime::{Backoff, Moment};

use super::ConsumerSettings;
use crate::{Client, Error, ErrorCode, TopicPartition};

const PERIOD: Duration = Duration::from_secs(3);
/// An offset is committed soon after it was seen or not at all, lest it reach a Kafka that was restored meanwhile.
const FRESHNESS: Duration = Duration::from_secs(5);
const COMMIT_PATIENCE: Duration = Duration::from_secs(3);
/// Kafka forgets offsets that are not committed again.
const RENEWAL: Duration = Duration::from_secs(60);

/// Says that Kafka has acknowledged `offset` of some partition, or a later one, for `group`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Testimony {
    pub group: String,
    pub offset: i64,
}

pub(super) struct Witness {
    client: Client,
    group: Option<String>,
    partitions: Vec<Watched>,
}

struct Watched {
    name: TopicPartition,
    testimony: RefCell<Option<Testimony>>,
    committed_at: Cell<Option<Moment>>,
    /// How far a log that is known to be the right one was read, and when.
    seen: Cell<Option<(i64, Moment)>>,
}

impl Witness {
    pub fn new(client: &Client, settings: &ConsumerSettings, assignment: &[(TopicPartition, i64)]) -> Witness {
        let watch = |(name, _): &(TopicPartition, i64)| Watched {
            name: name.clone(),
            testimony: settings.testimonies.get(name).cloned().into(),
            committed_at: Cell::new(None),
            seen: Cell::new(None),
        };
        let partitions = assignment.iter().map(watch).collect();
        Witness { client: client.clone(), group: settings.witness_group.clone(), partitions }
    }

    pub fn testimony(&self, index: usize) -> Option<Testimony> {
        self.partitions[index].testimony.borrow().clone()
    }

    pub fn see(&self, index: usize, offset: i64, at: Moment) {
        self.partitions[index].seen.set(Some((offset, at)));
    }

    /// The next connection may lead to another log.
    pub fn lose_sight(&self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.partitions[index].seen.set(None));
    }

    /// Fails if Kafka has forgotten what it acknowledged of any of these partitions.
    pub async fn check(&self, indexes: &[usize]) -> Result<(), Error> {
        let mut by_group: BTreeMap<String, (Vec<_>, Vec<_>)> = BTreeMap::new();
        for &index in indexes {
            let Some(Testimony { group, offset }) = self.testimony(index) else { continue };
            by_group.entry(group).or_default().extend([(self.partitions[index].name.clone(), offset)]);
        }
        for (group, (partitions, offsets)) in by_group {
            let found = self.client.unless_silent(self.client.fetch_offsets(&group, &partitions)).await;
            let found = found.map_err(|cause| Error::Unwitnessed { group: group.clone(), cause: cause.into() })?;
            if let Some(place) = found.iter().zip(offsets).position(|(&found, offset)| found < Some(offset)) {
                return Err(Error::Restored { partition: partitions[place].clone(), group });
            }
        }
        Ok(())
    }

    /// Ends only if the group is forbidden. That would last, and leave every restore without a witness.
    pub async fn keep_committing(&self) -> Error {
        let Some(group) = &self.group else { return std::future::pending().await };
        // The first commit may be far off, and the refusal should come before any checkpoint.
        let names = Vec::from_iter(self.partitions.iter().map(|it| it.name.clone()));
        if let Err(error) = self.client.at_most(COMMIT_PATIENCE, self.client.fetch_offsets(group, &names)).await
            && is_forbidden(&error)
        {
            return error;
        }
        let (host, mut pauses) = (&self.client.host, Backoff::new(PERIOD, RENEWAL));
        loop {
            host.sleep(pauses.next_pause()).await;
            let now = host.now();
            let due = Vec::from_iter(self.partitions.iter().filter_map(|it| Some((it, it.due(now)?))));
            let offsets = Vec::from_iter(due.iter().map(|(watched, offset)| (watched.name.clone(), *offset)));
            if !offsets.is_empty()
                && let Err(error) =
                    self.client.at_most(COMMIT_PATIENCE, self.client.commit_offsets(group, &offsets)).await
            {
                if is_forbidden(&error) {
                    return error;
                }
                tracing::warn!("without the group `{group}`, a restore of Kafka may go unnoticed: {error}");
                continue;
            }
            for (watched, offset) in due {
                watched.testimony.replace(Some(Testimony { group: group.clone(), offset }));
                watched.committed_at.set(Some(now));
            }
            pauses.reset();
        }
    }
}

fn is_forbidden(error: &Error) -> bool {
    matches!(error, Error::Refused { code: ErrorCode::GroupAuthorizationFailed, .. })
}

impl Watched {
    fn due(&self, now: Moment) -> Option<i64> {
        let (offset, _) = self.seen.get().filter(|&(offset, at)| offset > 0 && now - at < FRESHNESS)?;
        let is_known = self.testimony.borrow().as_ref().is_some_and(|it| it.offset == offset);
        (!is_known || self.committed_at.get().is_none_or(|at| now - at >= RENEWAL)).then_some(offset)
    }
}
