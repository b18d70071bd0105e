//! Has partitions led in the zones where a job reads them, so that fetches do not cross between zones.
//!
//! Readers move only with a generation, which costs a recovery. A leader moves at any time, and fails no request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Broker, BrokerId, Layout, Topic};
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand};

/// The numbers of a topic's partitions, by the zone in which each is read.
pub type Readers = BTreeMap<String, Vec<u32>>;

/// A coordinator says where its generation reads each of these topics. Only the first job moves leaders.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlaceReaders(pub BTreeMap<String, Readers>);

impl JobCommand for PlaceReaders {
    type Reply = ();

    fn apply_to(self, job_id: JobId, Catalog { log, .. }: &mut Catalog, _: &Context) {
        let mut has_changed = false;
        for (name, readers) in self.0.into_iter().filter(|_| job_id == JobId::FIRST) {
            if let Some(topic) = log.layout.topics.get_mut(&name).filter(|topic| topic.readers != readers) {
                (topic.readers, has_changed) = (readers, true);
            }
        }
        if has_changed {
            log.layout_changed();
        }
    }
}

impl Topic {
    /// Each partition that a job reads, by its number, with the zone of its reader.
    fn read_in(&self) -> impl Iterator<Item = (usize, Option<&str>)> {
        let all = self.readers.iter().flat_map(|(zone, numbers)| numbers.iter().map(move |number| (zone, *number)));
        all.filter(|(_, number)| *number < self.partitions).map(|(zone, number)| (number as usize, Some(zone.as_str())))
    }

    /// Moves those of its `leaders` that are not in their readers' zones there, to any of the `candidates`, if they `may_move`.
    ///
    /// No broker gets more of its partitions than the busiest has had.
    pub(super) fn move_to_readers<'a>(
        &self,
        leaders: &mut [&'a Broker],
        candidates: &[&'a Broker],
        may_move: impl Fn(usize) -> bool,
    ) {
        let astray = Vec::from_iter(
            self.read_in().filter(|&(number, zone)| may_move(number) && leaders[number].zone.as_deref() != zone),
        );
        if astray.is_empty() {
            return;
        }
        let mut counts = BTreeMap::<BrokerId, usize>::new();
        leaders.iter().for_each(|leader| *counts.entry(leader.id).or_default() += 1);
        let most = counts.values().copied().max().unwrap_or(0);
        astray
            .iter()
            .for_each(|&(number, _)| _ = counts.entry(leaders[number].id).and_modify(|it| *it = it.saturating_sub(1)));
        let mut give_to = |broker: &Broker| {
            let count = counts.entry(broker.id).or_default();
            (*count < most).then(|| *count += 1).is_some()
        };
        // The last of each list is filled first, and is dropped once it is full.
        let mut by_zone = BTreeMap::<Option<&str>, Vec<&Broker>>::new();
        candidates.iter().rev().for_each(|&it| by_zone.entry(it.zone.as_deref()).or_default().push(it));
        let mut left = Vec::new();
        for (number, zone) in astray {
            match by_zone.get_mut(&zone).and_then(|near| give_to_last(near, &mut give_to)) {
                Some(near) => leaders[number] = near,
                None => left.push(number),
            }
        }
        left.retain(|&number| !give_to(leaders[number]));
        let mut all = candidates.to_vec();
        for number in left {
            leaders[number] = give_to_last(&mut all, &mut give_to).unwrap_or(leaders[number]);
        }
    }
}

fn give_to_last<'a>(brokers: &mut Vec<&'a Broker>, mut give_to: impl FnMut(&Broker) -> bool) -> Option<&'a Broker> {
    while !give_to(brokers.last()?) {
        brokers.pop();
    }
    brokers.last().copied()
}

impl Layout {
    /// The share of the partitions that jobs read which are led in other zones, and how many brokers lead any of them.
    pub fn crossings(&self) -> (f64, usize) {
        let zones = BTreeMap::from_iter(self.brokers.iter().map(|it| (Some(it.id), it.zone.as_deref())));
        let (leaders, mut leading) = (self.leaders(), std::collections::BTreeSet::new());
        let (mut crossing, mut all) = (0.0, 0.0);
        for topic in self.topics.values() {
            for (number, zone) in topic.read_in() {
                let leader = leaders[topic.id(number as u32).0 as usize];
                leading.extend(leader);
                crossing += f64::from(zones.get(&leader) != Some(&zone));
                all += 1.0;
            }
        }
        (crossing / f64::max(all, 1.0), leading.len())
    }
}
