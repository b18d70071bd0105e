//! A partition's dictionary in a broker's memory.

use std::sync::Arc;

use weir_catalog::log::PartitionId;
use weir_columns::Malformed;
use weir_columns::recoded::{Dictionary, Part};
use weir_runtime::faults::reached;

use crate::broker::Broker;

/// The dictionaries of one topic's partitions have this much in all: 67 million keys that are numbers.
const TOPIC_DICTIONARY_BYTES: usize = 512 << 20;
/// A dictionary with so many parts has its small ones written again as one.
const MOST_PARTS: usize = 16;

/// A dictionary, and those of its parts that have been written or are about to be.
pub(crate) struct Keys {
    pub dictionary: Dictionary,
    pub parts: Vec<Arc<Part>>,
}

impl Keys {
    pub fn new(parts: Vec<Arc<Part>>, most_bytes: usize) -> Result<Keys, Malformed> {
        Ok(Keys { dictionary: Dictionary::new(&parts, most_bytes)?, parts })
    }

    /// How many parts stay, and the one with all other keys.
    pub fn next_part(&self) -> (usize, Option<Vec<u8>>) {
        let (count, part) = (self.parts.len(), self.dictionary.write_part(&self.parts));
        if count < MOST_PARTS || part.is_none() {
            return (count, part);
        }
        reached("log-merges-dictionary");
        // Each part that stays is larger than all after it, so no key is written more than a few times.
        let bytes = |parts: &[Arc<Part>]| parts.iter().map(|part| part.memory_bytes()).sum::<usize>();
        let stays = |&place: &usize| self.parts[place].memory_bytes() > bytes(&self.parts[place + 1..]);
        let count = (0..count - 1).take_while(stays).count();
        (count, self.dictionary.write_part(&self.parts[..count]))
    }
}

/// How much memory the keys of `partition` may take.
pub(crate) fn most_bytes(broker: &Broker, partition: PartitionId) -> usize {
    let layout = &broker.view.borrow().layout;
    TOPIC_DICTIONARY_BYTES / layout.name_of(partition).map_or(1, |(topic, _)| layout.topics[topic].partitions as usize)
}
