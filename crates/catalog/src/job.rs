//! The job's generation and its latest checkpoint.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, Context, Query};

/// What the catalog knows of the job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Job {
    /// Only this generation may complete a checkpoint.
    pub generation: Generation,
}

/// One attempt at running the job, from a restore until a failure. It only grows, and fences all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// The number of a checkpoint, and of the output that it commits. Epoch 0 is the empty start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

impl std::fmt::Display for Generation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "generation {}", self.0)
    }
}

impl std::fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "epoch {}", self.0)
    }
}

/// Fences the running generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginGeneration;

impl Command for BeginGeneration {
    type Reply = Job;

    fn apply(self, catalog: &mut Catalog, _context: &Context) -> Job {
        catalog.job.generation.0 += 1;
        catalog.job.clone()
    }
}

/// Asks for the [`Job`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobState;

impl Query for JobState {
    type Reply = Job;

    fn answer(&self, catalog: &Catalog) -> Job {
        catalog.job.clone()
    }
}
