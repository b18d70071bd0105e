//! What `weir.epoch` says.

use weir_catalog::ledger::is_epoch_name;
use weir_ledger::{Epoch, Snapshot};

use super::read_failed;
use crate::error::Result;

/// The schema of the first job's tables.
pub(crate) const FIRST_SCHEMA: &str = "public";

/// The epoch of each job that is not to be read at its newest, as in `january, theft:812`.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct EpochChoices(Vec<(String, EpochChoice)>);

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum EpochChoice {
    Number(u64),
    Name(String),
}

impl EpochChoices {
    /// `None` unless each part is an epoch's number or name, and no two are for one job.
    pub fn parse(text: &str) -> Option<EpochChoices> {
        let mut choices = EpochChoices::default();
        for part in text.split(',').map(str::trim) {
            let (job, epoch) = part.split_once(':').unwrap_or((FIRST_SCHEMA, part));
            let named = is_epoch_name(epoch).then(|| EpochChoice::Name(epoch.into()));
            let choice = epoch.parse().ok().map(EpochChoice::Number).or(named).filter(|_| choices.of(job).is_none())?;
            choices.0.push((job.into(), choice));
        }
        Some(choices)
    }

    pub fn of(&self, job: &str) -> Option<&EpochChoice> {
        self.0.iter().find(|(name, _)| name == job).map(|(_, choice)| choice)
    }

    /// The names of the added jobs among them.
    pub(super) fn added_jobs(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(name, _)| name.as_str()).filter(|name| *name != FIRST_SCHEMA)
    }
}

impl EpochChoice {
    /// The tables of `newest` as of this epoch.
    pub(super) fn among(&self, newest: &Snapshot) -> Result<Snapshot> {
        match self {
            EpochChoice::Number(epoch) => newest.as_of(Epoch(*epoch)).map_err(read_failed),
            EpochChoice::Name(name) => newest.named(name).map_err(read_failed),
        }
    }
}
