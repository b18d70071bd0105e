//! What a coordinator leaves for its successor, and for whoever asks while there is none. Only people act on it.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ReleaseId;
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// How the job has fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Diary {
    /// All input that had arrived by then is committed. In milliseconds since 1970.
    pub covers_ms: Option<i64>,
    /// The latest restarts of the job, oldest first.
    pub recoveries: VecDeque<Recovery>,
}

/// One restart of the job from its latest checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// When it began, in milliseconds since 1970.
    pub began_at_ms: i64,
    /// Why.
    pub cause: String,
    /// Whether something went wrong, rather than changed.
    pub is_failure: bool,
    /// The release of the job, if its own code or data failed and not a machine. It is then likely to fail again.
    pub failed_release: Option<ReleaseId>,
    /// Whether a source or a sink failed, and not a machine.
    pub is_outside: bool,
    /// Whether it came right after a commit, because an operator asked for it or workers returned.
    pub is_planned: bool,
    /// How long it was until all workers ran again, if they did.
    pub took: Option<Duration>,
}

/// Brings the [`Diary`] up to date, if the sender coordinates the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteDiary {
    /// See [`Diary::covers_ms`].
    pub covers_ms: i64,
    /// All that are to be kept, if they have changed.
    pub recoveries: Option<VecDeque<Recovery>>,
}

impl JobCommand for WriteDiary {
    type Reply = ();

    fn apply_to(self, job_id: JobId, Catalog { jobs, .. }: &mut Catalog, context: &Context) {
        let job = &mut jobs[job_id].job;
        if job.coordinator != Some(context.session) {
            return;
        }
        job.diary.covers_ms = Some(self.covers_ms);
        if let Some(recoveries) = self.recoveries {
            job.diary.recoveries = recoveries;
        }
    }
}

/// Asks for the [`Diary`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDiary;

impl JobQuery for ReadDiary {
    type Reply = Diary;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Diary {
        catalog.jobs[job_id].job.diary.clone()
    }
}
