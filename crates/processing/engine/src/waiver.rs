//! What `weir upgrade --drop` can give up, besides the parts of a job by their names.
//!
//! The catalog keeps each as the operator has typed it, since programs of earlier releases read it too.

use std::collections::BTreeSet;
use std::fmt;

use crate::layout::drop_option;

/// A check that an upgrade does without. Most name a source or a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiver<'a> {
    /// The records that expired while the job did without this source.
    Expired(&'a str),
    /// Those that compaction has removed.
    Compacted(&'a str),
    /// The proof that this returning source is the one that the job has read.
    Identity(&'a str),
    /// The input that this source had, when another has taken its place.
    FormerInput(&'a str),
    /// The proof that a partition still has what was read before an offset. It excuses nothing once the job has read on.
    Fingerprint(&'a str, u32, i64),
    /// The undecided transactions that this sink may have when it is dropped.
    Transactions(&'a str),
    /// What came before the job's watermark, for this source or operator.
    Past(&'a str),
    /// What a removed sink in SQL has written to this topic.
    EarlierRecords(&'a str),
    /// The proof that the order of each key's records in this topic is known.
    KnownOrder(&'a str),
    /// What 0.3.0 let a changed source on Apache Kafka count only once.
    ReusedIds(&'a str),
    /// What this source in SQL has judged to be late.
    Lateness(&'a str),
    /// The old views of a job in SQL, while the changed ones have no answer.
    WayBack,
}

impl<'a> Waiver<'a> {
    /// The one that `drop` stands for, if that is of a source's or a topic's records.
    pub fn of_records(drop: &'a str) -> Option<Waiver<'a>> {
        let kinds =
            [Self::Expired, Self::Compacted, Self::EarlierRecords, Self::KnownOrder, Self::ReusedIds, Self::Lateness];
        kinds.into_iter().find_map(|kind| drop.strip_prefix(&kind("").to_string()).map(kind))
    }

    /// Whether an upgrade with these `drops` has it.
    pub fn is_in(self, drops: &BTreeSet<String>) -> bool {
        drops.contains(&self.to_string())
    }

    /// As an operator gives it.
    pub fn option(self) -> String {
        drop_option(&self.to_string())
    }
}

impl fmt::Display for Waiver<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Waiver::Expired(name) => write!(formatter, "expired records of {name}"),
            Waiver::Compacted(name) => write!(formatter, "compacted records of {name}"),
            Waiver::Identity(name) => write!(formatter, "identity of {name}"),
            Waiver::FormerInput(name) => write!(formatter, "former input of {name}"),
            Waiver::Fingerprint(name, partition, offset) => {
                write!(formatter, "fingerprint of {name}, partition {partition}, offset {offset}")
            }
            Waiver::Transactions(name) => write!(formatter, "transactions of {name}"),
            Waiver::Past(name) => write!(formatter, "past of {name}"),
            Waiver::EarlierRecords(name) => write!(formatter, "earlier records of {name}"),
            Waiver::KnownOrder(name) => write!(formatter, "known order of {name}"),
            Waiver::ReusedIds(name) => write!(formatter, "reused ids of {name}"),
            Waiver::Lateness(name) => write!(formatter, "lateness of {name}"),
            Waiver::WayBack => formatter.write_str("way back"),
        }
    }
}
