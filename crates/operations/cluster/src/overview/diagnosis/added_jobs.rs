//! An added job cannot hold the first one up, but all is not well while it is in trouble.

use super::{Finding, Overview, list};
use crate::added_jobs::{JobState, JobStatus};
use crate::status::jobs::ON_TIME;

pub(super) fn in_trouble(overview: &Overview) -> Option<Finding> {
    let troubled = Vec::from_iter(overview.jobs.iter().filter_map(|job| Some((job.name.as_str(), trouble_of(job)?))));
    let clause = match troubled[..] {
        [] => return None,
        [(name, trouble)] => format!("the added job {name} {trouble}"),
        _ => format!("the added jobs {} need a look", list(&Vec::from_iter(troubled.iter().map(|(name, _)| *name)))),
    };
    Finding::new(clause, "`weir job list` says what is wrong, and what to do.")
}

fn trouble_of(job: &JobStatus) -> Option<&'static str> {
    match job.state {
        JobState::Stopped => Some("has stopped"),
        JobState::Failing => Some("fails"),
        JobState::Running if job.sentence != ON_TIME => Some("needs a look"),
        JobState::Running | JobState::Removing => None,
    }
}
