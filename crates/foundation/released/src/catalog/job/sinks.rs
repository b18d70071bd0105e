use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Generation, Job, Refusal};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sinks {
    pub open: BTreeSet<String>,
    pub opened_by: Generation,
    pub is_inherited: bool,
    pub next: BTreeSet<String>,
}

impl Job {
    pub fn sinks_to_close(&self) -> BTreeSet<String> {
        let waits = self.awaits_upgrade();
        if waits { &self.sinks.open - &self.sinks.next } else { BTreeSet::new() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSinks(pub Generation, pub BTreeSet<String>);

impl Command for OpenSinks {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { job, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let OpenSinks(generation, sinks) = self;
        if generation != job.generation {
            return Err(Refusal::Fenced(generation));
        }
        (job.sinks.open, job.sinks.opened_by, job.sinks.is_inherited) = (sinks, generation, false);
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseSinks(pub Generation);

impl Command for CloseSinks {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let (CloseSinks(generation), job) = (self, &mut catalog.job);
        if generation != job.generation {
            return Err(Refusal::Fenced(generation));
        }
        job.sinks.open = &job.sinks.open - &job.sinks_to_close();
        catalog.switch_program();
        Ok(())
    }
}
