//! Gives out producers' ids.
//!
//! A producer may outlive the history that gave it its id, if the cluster is restored from a backup or founded again.
//! Were the id given out once more, the two producers' sequence numbers would clash. So each timeline has a *series* of
//! ids of its own, which begins at a random place.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, Context};

/// Names an idempotent producer. None is given out twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProducerId(pub i64);

/// The ids that have been given out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Producers {
    /// By the first id of each.
    series: BTreeMap<ProducerId, Series>,
}

/// The ids that one timeline has given out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Series {
    next_id: ProducerId,
    /// No producer from this one on has been forgotten. Weir 0.1.0 forgot those that were idle for a day.
    forgotten_below: ProducerId,
}

/// How much the log knows of a producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// The log has the sequence numbers of all that it has taken from this producer.
    Known,
    /// The producer may have written to partitions that no longer know of it.
    MaybeForgotten,
    /// This history has not given out its id.
    Foreign,
}

impl Producers {
    /// How much the log knows of `id`.
    pub fn provenance(&self, id: ProducerId) -> Provenance {
        match self.series.range(..=id).next_back() {
            Some((_, series)) if id < series.forgotten_below => Provenance::MaybeForgotten,
            Some((_, series)) if id < series.next_id => Provenance::Known,
            _ => Provenance::Foreign,
        }
    }

    /// Takes in another copy, which may be older or newer.
    pub fn absorb(&mut self, other: Producers) {
        for (first, series) in other.series {
            let own = self.series.entry(first).or_insert(series);
            own.next_id = own.next_id.max(series.next_id);
            own.forgotten_below = own.forgotten_below.max(series.forgotten_below);
        }
    }
}

/// Gives out a producer id. It takes no room.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewProducer;

impl Command for NewProducer {
    type Reply = ProducerId;

    fn apply(self, Catalog { log, history, .. }: &mut Catalog, _: &Context) -> ProducerId {
        // Two bits less leave it positive, with room to count.
        let first = ProducerId((history.timelines.latest().timeline.reverse_bits() >> 2) as i64);
        let Series { next_id, .. } =
            log.producers.series.entry(first).or_insert(Series { next_id: first, forgotten_below: first });
        std::mem::replace(next_id, ProducerId(next_id.0 + 1))
    }
}
