//! The partitions that an operator has told the watermark not to wait for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, Context, Query};

/// For some partitions of one source, the highest event time that each had when it was marked. A mark counts for as long
/// as its partition stays at that time, so none ever has to be taken back.
pub type IdleMarks = BTreeMap<u32, i64>;

/// Adds to the marks of a source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkIdle {
    /// The source's name.
    pub source: String,
    /// The new marks.
    pub marks: IdleMarks,
}

impl Command for MarkIdle {
    type Reply = ();

    fn apply(self, Catalog { job, .. }: &mut Catalog, _: &Context) {
        job.idle_marks.entry(self.source).or_default().extend(self.marks);
    }
}

/// Asks for the marks of the source with this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdleMarksOf(pub String);

impl Query for IdleMarksOf {
    type Reply = IdleMarks;

    fn answer(&self, Catalog { job, .. }: &Catalog) -> IdleMarks {
        job.idle_marks.get(&self.0).cloned().unwrap_or_default()
    }
}
