//! Follows a member that may commit a position long after the round in which it got it, when its topic is another.

use std::collections::BTreeMap;

use weir_catalog::log::{Layout, PartitionId};

use crate::consumer_protocol;

/// Every partition that the member has had, by its topic's name and its number.
#[derive(Default)]
pub(crate) struct Readings(BTreeMap<String, BTreeMap<i32, Reading>>);

struct Reading {
    /// The earliest of that name and number from which it may still commit.
    partition: PartitionId,
    /// Its last commit there. It commits in order, so it has no position below.
    committed: i64,
}

impl Readings {
    pub fn begin(&mut self, layout: &Layout, assignment: &[u8]) {
        for (name, numbers) in consumer_protocol::assignment(assignment).unwrap_or_default() {
            let Some(topic) = layout.topics.get(name) else { continue };
            let readings = self.0.entry(name.to_owned()).or_default();
            for (number, partition) in numbers.into_iter().filter_map(|it| Some((it, topic.partition(it)?))) {
                readings.entry(number).or_insert(Reading { partition, committed: 0 });
            }
        }
    }

    /// Notes a commit, unless it may be from a deleted topic. After one that cannot be, none of that partition is.
    pub fn admit(&mut self, layout: &Layout, name: &str, number: i32, offset: i64) -> bool {
        let reading = self.0.get_mut(name).and_then(|it| it.get_mut(&number)).filter(|_| offset > 0);
        let present = layout.topics.get(name).and_then(|it| Some((it.partition(number)?, it.former_end(number))));
        let Some((reading, (partition, former_end))) = reading.zip(present) else { return true };
        let may_be_former = reading.partition != partition && (reading.committed..=former_end).contains(&offset);
        if !may_be_former {
            *reading = Reading { partition, committed: offset };
        }
        !may_be_former
    }

    pub fn bytes(&self) -> usize {
        // A map takes room for eleven entries at once.
        self.0.iter().map(|(name, readings)| name.len() + 2 * size_of::<(i32, Reading)>() * (8 + readings.len())).sum()
    }
}
