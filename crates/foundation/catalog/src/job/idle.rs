//! The partitions that an operator has told the watermark not to wait for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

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

impl JobCommand for MarkIdle {
    type Reply = ();

    fn apply_to(self, job_id: JobId, Catalog { jobs, .. }: &mut Catalog, _: &Context) {
        let job = &mut jobs[job_id].job;
        job.idle_marks.entry(self.source).or_default().extend(self.marks);
    }
}

/// Asks for the marks of the source with this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdleMarksOf(pub String);

impl JobQuery for IdleMarksOf {
    type Reply = IdleMarks;

    fn answer_for(&self, job_id: JobId, Catalog { jobs, .. }: &Catalog) -> IdleMarks {
        let job = &jobs[job_id].job;
        job.idle_marks.get(&self.0).cloned().unwrap_or_default()
    }
}
