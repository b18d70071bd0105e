//! Epochs that are kept under a name, for example to close a month.
//!
//! A name keeps the runs that make up each keyed table as of its epoch. An append-only table needs nothing kept, since
//! its past is a filter on its present. A name also keeps the rows that a [floor](super::Floors) has passed since.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Ledger, Refusal, release_retired};
use crate::job::Epoch;
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// Every reader is told all of them.
pub(super) const MOST_NAMES: usize = 1000;
const LONGEST_NAME: usize = 63;

/// The names that keep only some tables, each with the stored names of those.
pub type NameLimits = BTreeMap<String, BTreeSet<String>>;

/// An epoch that has a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedEpoch {
    /// Which.
    pub epoch: Epoch,
    /// When it was given the name, in milliseconds since 1970.
    pub named_at_ms: i64,
}

/// Whether an epoch may be called `name`. Nobody can take such a name for a number, or for the newest epoch.
pub fn is_epoch_name(name: &str) -> bool {
    (1..=LONGEST_NAME).contains(&name.len())
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        && !name.bytes().all(|byte| byte.is_ascii_digit())
        && !["newest", "default"].iter().any(|word| word.eq_ignore_ascii_case(name))
}

impl Ledger {
    pub(crate) fn epoch_names(&self) -> impl Iterator<Item = &String> {
        self.names.keys()
    }

    /// Whether a reader may still be able to choose one of these epochs.
    pub(crate) fn may_choose_among(&self, epochs: RangeInclusive<Epoch>) -> bool {
        !epochs.is_empty() && *epochs.end() >= self.expired || self.names.values().any(|it| epochs.contains(&it.epoch))
    }
}

/// Keeps the newest epoch readable under this name, until it is [dropped](DropEpoch).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepEpoch(pub String);

impl JobCommand for KeepEpoch {
    type Reply = Result<NamedEpoch, Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, readers, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let ledger = &mut jobs[job_id].ledger;
        let (KeepEpoch(name), epoch) = (self, ledger.head());
        match ledger.names.get(&name) {
            _ if !is_epoch_name(&name) => return Err(Refusal::InvalidEpochName),
            Some(named) => return Err(Refusal::EpochNameTaken(name, named.epoch)),
            None if epoch == Epoch(0) => return Err(Refusal::NoEpochYet),
            None if ledger.names.len() >= MOST_NAMES => return Err(Refusal::TooManyEpochNames),
            None => {}
        }
        let named = NamedEpoch { epoch, named_at_ms: context.now_ms };
        ledger.names.insert(name, named);
        readers.next_version();
        Ok(named)
    }
}

/// As [`KeepEpoch`], but only for some tables and the ledger's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepTables {
    /// What to call the epoch.
    pub name: String,
    /// By their stored names.
    pub tables: BTreeSet<String>,
}

impl JobCommand for KeepTables {
    type Reply = Result<NamedEpoch, Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let KeepTables { name, mut tables } = self;
        tables.remove(super::LOG_GAPS);
        if let Some(unknown) = tables.iter().find(|&table| !catalog.jobs[job_id].ledger.tables.contains_key(table)) {
            return Err(Refusal::NoSuchTable(unknown.clone()));
        }
        let named = KeepEpoch(name.clone()).apply_to(job_id, catalog, context)?;
        catalog.jobs[job_id].ledger.name_limits.insert(name, tables);
        Ok(named)
    }
}

/// Takes a name away, and lets go of what only it needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropEpoch(pub String);

impl JobCommand for DropEpoch {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        catalog.jobs[job_id].ledger.name_limits.remove(&self.0);
        catalog.jobs[job_id].ledger.names.remove(&self.0).ok_or(Refusal::NoSuchEpochName(self.0))?;
        catalog.readers.next_version();
        catalog.jobs[job_id].ledger.retire_runs(&mut catalog.readers);
        release_retired(catalog);
        Ok(())
    }
}

/// Asks for the named epochs, and what room they hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNamedEpochs;

/// A named epoch, and the room that it holds. That is counted for one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRoom {
    /// Which.
    pub epoch: Epoch,
    /// When it was given the name, in milliseconds since 1970.
    pub named_at_ms: i64,
    /// The bytes that it needs and the newest epoch does not.
    pub extra_bytes: u64,
    /// Those of them that no other name needs.
    pub own_bytes: u64,
}

impl JobQuery for ListNamedEpochs {
    type Reply = BTreeMap<String, EpochRoom>;

    fn answer_for(&self, job_id: JobId, Catalog { jobs, extents, .. }: &Catalog) -> Self::Reply {
        let ledger = &jobs[job_id].ledger;
        let needed_by = |epoch, limit: Option<&BTreeSet<String>>| -> BTreeSet<_> {
            let tables = ledger.tables.values().filter(|table| table.schema.is_keyed() || table.expiry.is_some());
            let kept = tables.filter(|table| limit.is_none_or(|limit| limit.contains(&table.schema.name)));
            kept.flat_map(|table| table.merged_extents_at(epoch)).collect()
        };
        let current = needed_by(ledger.head(), None);
        let extra_of =
            |(name, named): (_, &NamedEpoch)| &needed_by(named.epoch, ledger.name_limits.get(name)) - &current;
        let extra = Vec::from_iter(ledger.names.iter().map(extra_of));
        let mut users = BTreeMap::<_, usize>::new();
        extra.iter().flatten().for_each(|&extent| *users.entry(extent).or_default() += 1);
        let room = |((name, named), extra): ((&String, &NamedEpoch), &BTreeSet<_>)| {
            let bytes = |most_users| {
                let counted = extra.iter().filter(|&extent| users[extent] <= most_users);
                counted.map(|&extent| extents.confirmed_bytes(extent)).fold(0, u64::saturating_add)
            };
            let NamedEpoch { epoch, named_at_ms } = *named;
            (name.clone(), EpochRoom { epoch, named_at_ms, extra_bytes: bytes(usize::MAX), own_bytes: bytes(1) })
        };
        ledger.names.iter().zip(&extra).map(room).collect()
    }

    fn is_long(&self, _: &Catalog) -> bool {
        true
    }
}
