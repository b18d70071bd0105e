//! Counts the batches that began a producer's new epoch with a record that the producer had already stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, Context, Query};

/// How many such batches one topic has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duplicates {
    /// Nothing of these was stored.
    pub refused: u64,
    /// These may as well have been new records, and were taken.
    pub let_through: u64,
}

/// Adds those that one broker has seen, by topic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountDuplicates(pub BTreeMap<String, Duplicates>);

impl Command for CountDuplicates {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) {
        self.0.iter().filter(|(_, seen)| seen.let_through > 0).for_each(|(topic, _)| log.allow_repeats(topic));
        for (topic, seen) in self.0.into_iter().filter(|(topic, _)| log.layout.topics.contains_key(topic)) {
            let known = log.duplicates.entry(topic).or_default();
            known.refused = known.refused.saturating_add(seen.refused);
            known.let_through = known.let_through.saturating_add(seen.let_through);
        }
    }
}

/// Asks for the counts of each topic that has any.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListDuplicates;

impl Query for ListDuplicates {
    type Reply = BTreeMap<String, Duplicates>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        catalog.log.duplicates.clone()
    }
}
