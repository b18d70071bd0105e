//! The job's hold on the log, which follows its sources through upgrades.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::job::Generation;
use crate::{Catalog, Command, Context};

/// The group whose offsets keep retention from passing what the job may still read.
pub const JOB_HOLD: &str = "hold:job";

/// Lets go of every topic but those `kept`. A dropped source cannot do that itself: its code is gone.
///
/// Only a generation that has completed a checkpoint may, since until then the job can go back to a program that
/// reads other topics. One that is over may not, since its successor may hold new ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NarrowJobHold {
    /// The generation that asks.
    pub generation: Generation,
    /// The topics that it reads.
    pub kept: BTreeSet<String>,
}

impl Command for NarrowJobHold {
    type Reply = ();

    fn apply(self, Catalog { job, log, .. }: &mut Catalog, _: &Context) {
        if job.generation == self.generation && job.is_established() {
            let kept = self.kept.iter().filter_map(|name| log.layout.topics.get(name));
            let kept = kept.flat_map(|topic| (0..).map_while(|number| topic.partition(number)));
            log.groups.keep_only(JOB_HOLD, &kept.collect());
        }
    }
}
