//! The keys by which a partition's records are coded.
//!
//! A coded piece names the parts of the dictionary that it needs. The command that adds the piece to the log counts as a
//! write to their extents, and is refused unless the log still has those. So they expire with the last such piece, and
//! the catalog need know only each partition's newest dictionary, from which the next leader goes on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Log, PartitionId};
use crate::extents::{ExtentId, Extents, Span};
use crate::{Catalog, Command, Context, Query};

/// A dictionary serves for so long. Keys that no longer come then make room, and the others get their present order.
const DICTIONARY_MS: u64 = 86_400_000;

/// Where a partition's keys lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredDictionary {
    first_offset: i64,
    began_ms: u64,
    /// Oldest first.
    pub parts: Vec<Span>,
}

impl Log {
    /// The partition's dictionary, or else an empty one for the records from `offset` on.
    pub(super) fn dictionary_of(&self, extents: &Extents, id: PartitionId, offset: i64) -> StoredDictionary {
        let partition = &self.partitions[id.0 as usize];
        // So the keys of deleted records go too, in the end.
        let is_young = |it: &StoredDictionary| {
            partition.bounds.start <= it.first_offset && self.clock_ms - it.began_ms < DICTIONARY_MS
        };
        let is_there = |it: &StoredDictionary| it.parts.iter().all(|part| self.has_keys_in(extents, part.extent));
        let new = StoredDictionary { first_offset: offset, began_ms: self.clock_ms, parts: Vec::new() };
        partition.recoded.dictionary.clone().filter(|it| is_young(it) && is_there(it)).unwrap_or(new)
    }

    /// A broker has its own copy in memory, and would not notice that the stores have lost theirs.
    fn has_keys_in(&self, extents: &Extents, extent: ExtentId) -> bool {
        self.last_writes().contains_key(&extent)
            && (extents.is_available(extent) || planted("log-offloads-dictionaries"))
    }

    /// Keeps the `needed` extents for as long as what the present command appends. Says whether the log has them all.
    pub(super) fn keep_keys(&mut self, extents: &mut Extents, needed: &BTreeSet<ExtentId>, context: &Context) -> bool {
        if !needed.iter().all(|&extent| self.has_keys_in(extents, extent)) {
            reached("log-refuses-dead-dictionary");
            return planted("log-takes-flush-without-dictionary");
        }
        for &extent in needed.iter().filter(|_| !planted("log-frees-dictionary-of-flush")) {
            self.history.note_keys(extents, extent, context.index);
        }
        true
    }
}

/// Asks for the dictionary with which to code the next records of each partition, if it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDictionaries(pub Vec<PartitionId>);

impl Query for ReadDictionaries {
    type Reply = Vec<Option<StoredDictionary>>;

    fn answer(&self, Catalog { log, extents, .. }: &Catalog) -> Self::Reply {
        let end_of = |id: PartitionId| Some(log.partitions.get(id.0 as usize)?.bounds.end);
        self.0.iter().map(|&id| Some(log.dictionary_of(extents, id, end_of(id)?))).collect()
    }
}

/// Gives partitions dictionaries with more keys. Their new parts must be confirmed.
///
/// It passes over a partition that the sender does not lead, or one of whose parts is gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrowDictionaries(pub Vec<(PartitionId, StoredDictionary)>);

impl Command for GrowDictionaries {
    type Reply = ();

    fn apply(self, Catalog { log, extents, .. }: &mut Catalog, context: &Context) {
        let Some(broker) = log.layout.broker_of(context.session).map(|broker| broker.id) else { return };
        for (id, dictionary) in self.0 {
            let partition = log.partitions.get_mut(id.0 as usize).filter(|it| it.leader == Some(broker));
            let is_whole = dictionary.parts.iter().all(|&part| extents.check(part).is_ok());
            if let Some(partition) = partition.filter(|_| is_whole && dictionary.began_ms <= log.clock_ms) {
                dictionary.parts.iter().for_each(|part| log.history.note_keys(extents, part.extent, context.index));
                // Or their extents would never expire, if no record came to use them.
                log.history.demand_mark();
                partition.recoded.dictionary = Some(dictionary);
            }
        }
    }
}
