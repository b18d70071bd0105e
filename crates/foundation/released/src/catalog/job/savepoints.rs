use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Checkpoint, Job, Program, Refusal};
use crate::catalog::extents::{ExtentId, Extents};
use crate::catalog::{Catalog, Command, Context};

pub const MOST_SAVEPOINTS: usize = 32;
const LONGEST_NAME: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Savepoint {
    pub checkpoint: Checkpoint,
    pub taken_at_ms: i64,
    pub program: Option<Program>,
}

pub type Savepoints = BTreeMap<String, Option<(Savepoint, BTreeSet<ExtentId>)>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeSavepoint(pub String);

impl Command for TakeSavepoint {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { job, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let TakeSavepoint(name) = self;
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !is_plain || !(1..=LONGEST_NAME).contains(&name.len()) {
            return Err(Refusal::SavepointName);
        }
        match job.savepoints.get(&name) {
            Some(Some(_)) => return Err(Refusal::SavepointExists(name)),
            None if job.savepoints.len() >= MOST_SAVEPOINTS => return Err(Refusal::TooManySavepoints),
            Some(None) | None => job.savepoints.insert(name, None),
        };
        job.checkpoints_asked_for += 1;
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteSavepoint(pub String);

impl Command for DeleteSavepoint {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { job, extents, .. }: &mut Catalog, _context: &Context) -> Self::Reply {
        let taken = job.savepoints.remove(&self.0).ok_or(Refusal::NoSuchSavepoint(self.0))?;
        taken.into_iter().flat_map(|(_, pinned)| pinned).for_each(|extent| extents.release(extent));
        Ok(())
    }
}

impl Job {
    pub fn pin(&mut self, savepoint: Savepoint, extents: &mut Extents) {
        for waiting in self.savepoints.values_mut().filter(|taken| taken.is_none()) {
            self.extents.iter().for_each(|&extent| extents.retain(extent));
            *waiting = Some((savepoint.clone(), self.extents.clone()));
        }
    }
}
