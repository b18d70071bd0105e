//! Committing transactions, and making their epochs visible.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::{Bounds, File, Ledger, Readers, Refusal, Run, RunId, TableFiles, TransactionId, digest, release_retired};
use crate::extents::Extents;
use crate::job::{Epoch, Generation};
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// A repeated commit is recognised for this many epochs, however briefly changes are kept.
const FEWEST_REMEMBERED: usize = 256;
/// One commit lets about this many runs expire at most. Hours of epochs are due at once when a job has stood still or
/// the retention is shortened, and dropping them all would hold every voter up.
const MOST_EXPIRING_RUNS: usize = 16 * 1024;

/// Commits some of an epoch's transactions. Repeating it is harmless.
///
/// It is not fenced: what was decided may be finished by anyone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The whole epoch, the same every time.
    pub description: EpochDescription,
    /// Those of its transactions to commit now.
    pub transactions: Vec<TransactionId>,
}

/// Commits more transactions of an epoch whose description a [`Commit`] has had accepted. Repeating it is harmless.
///
/// That description can never change, so it need not be sent again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitMore {
    /// The epoch.
    pub epoch: Epoch,
    /// Those of its transactions to commit now.
    pub transactions: Vec<TransactionId>,
}

/// Says that the job did without the ledger for some epochs, so that the next may follow the head. Repeating it is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipEpochs {
    /// The generation that says so.
    pub generation: Generation,
    /// The last epoch that the job has committed here.
    pub after: Epoch,
    /// The last that it never will.
    pub through: Epoch,
}

/// All that an epoch consists of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochDescription {
    /// Its number.
    pub epoch: Epoch,
    /// The epoch that must be visible or [skipped](SkipEpochs) before it, or 0 for the first.
    pub previous: Epoch,
    /// All of its transactions, in any order. Where two write the same key, the higher id wins.
    pub transactions: Vec<TransactionId>,
    /// Its rows in `epoch_offsets`, in any order.
    pub offsets: Vec<Offset>,
}

/// How far an epoch has read one partition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offset {
    /// The topic.
    pub topic: String,
    /// The partition.
    pub partition: i32,
    /// The first offset that the epoch does not cover.
    pub next_offset: i64,
}

/// How far an epoch has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// Some of its transactions are not committed, or the epoch before it is not visible.
    Pending,
    /// Readers see it.
    Visible,
}

/// An epoch's rows in `epochs` and `epoch_offsets`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochRecord {
    /// Its number.
    pub epoch: Epoch,
    /// When its checkpoint was completed, or else when it became visible. In milliseconds since 1970.
    pub committed_at_ms: i64,
    /// What it covers.
    pub offsets: Vec<Offset>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct VisibleEpoch {
    pub epoch: Epoch,
    /// When it became visible, by [`Context::running_ms`].
    shown_at_ms: u64,
    description_digest: u64,
}

impl JobCommand for Commit {
    type Reply = Result<Progress, Refusal>;

    fn apply_to(mut self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        self.description.transactions.sort_unstable();
        self.description.transactions.dedup();
        self.description.offsets.sort_unstable();
        let (epoch, ledger) = (self.description.epoch, &mut catalog.jobs[job_id].ledger);
        if self.description.previous == ledger.skipped.1 {
            self.description.previous = ledger.skipped.0;
        } else if epoch == ledger.skipped.0 && epoch == ledger.head() && self.description.previous.next() == epoch {
            // It is committed again, and may have followed an earlier skip.
            self.description.previous = ledger.visible.iter().nth_back(1).map_or(Epoch(0), |before| before.epoch);
        }
        if ledger.check_commit(&self)? == Progress::Visible {
            reached("ledger-commit-repeated");
            return Ok(Progress::Visible);
        }
        ledger.committing.insert(epoch, self.description);
        Ok(commit(job_id, catalog, epoch, &self.transactions, context))
    }
}

impl JobCommand for CommitMore {
    type Reply = Result<Progress, Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let (CommitMore { epoch, transactions }, ledger) = (self, &catalog.jobs[job_id].ledger);
        let conflict = |problem: &str| Err(Refusal::Conflict { epoch, problem: problem.into() });
        match ledger.committing.get(&epoch) {
            Some(begun) if begun.has_all(&transactions) => Ok(commit(job_id, catalog, epoch, &transactions, context)),
            Some(_) => conflict("a transaction to commit is not in its description"),
            None if ledger.visible.iter().rev().any(|visible| visible.epoch == epoch) => Ok(Progress::Visible),
            None => conflict("its commit has not begun, or it is too old to tell"),
        }
    }
}

impl JobCommand for SkipEpochs {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let ledger = &mut jobs[job_id].ledger;
        let (SkipEpochs { generation, after, through }, head) = (self, ledger.head());
        if generation < ledger.fence {
            return Err(Refusal::Fenced { generation, fence: ledger.fence });
        }
        if !(after..=through).contains(&head) || !ledger.committing.is_empty() {
            let problem = format!("the job left the ledger at {after}, and it is at {head}; is it another job's?");
            return Err(Refusal::Conflict { epoch: through.next(), problem });
        }
        ledger.skipped = (head, through);
        Ok(())
    }
}

/// Commits transactions that have been checked, and shows every epoch that is then ready.
fn commit(
    job_id: JobId,
    catalog: &mut Catalog,
    epoch: Epoch,
    transactions: &[TransactionId],
    context: &Context,
) -> Progress {
    let ledger = &mut catalog.jobs[job_id].ledger;
    for id in transactions {
        ledger.transactions.entry(*id).and_modify(|transaction| transaction.committed = true);
    }
    while let Some(description) = catalog.jobs[job_id].ledger.take_ready_epoch() {
        if job_id == JobId::FIRST {
            catalog.note_topics_read(&description);
        } else if catalog.plan.version >= weir_runtime::version::ClusterVersion::FOURTH {
            catalog.jobs[job_id].added.committed.clone_from(&description.offsets);
        }
        let ledger = &mut catalog.jobs[job_id].ledger;
        ledger.show(description, context, &mut catalog.readers, &mut catalog.extents);
        ledger.expire(context.running_ms, catalog.plan.version);
        ledger.retire_runs(&mut catalog.readers);
    }
    let progress = if catalog.jobs[job_id].ledger.head() >= epoch { Progress::Visible } else { Progress::Pending };
    release_retired(catalog);
    progress
}

impl EpochDescription {
    /// Its own transactions must be sorted.
    fn has_all(&self, transactions: &[TransactionId]) -> bool {
        transactions.iter().all(|id| self.transactions.binary_search(id).is_ok())
    }
}

impl Ledger {
    pub(super) fn is_decided(&self, id: &TransactionId) -> bool {
        self.committing.range(id.epoch..).any(|(_, epoch)| epoch.transactions.binary_search(id).is_ok())
    }

    /// Checks a commit, and says how far its epoch had come before it.
    fn check_commit(&self, Commit { description, transactions }: &Commit) -> Result<Progress, Refusal> {
        let conflict = |problem: &str| Err(Refusal::Conflict { epoch: description.epoch, problem: problem.into() });
        if !description.has_all(transactions) {
            return conflict("a transaction to commit is not in its description");
        }
        if description.epoch <= self.head() {
            return match self.visible.iter().rfind(|visible| visible.epoch == description.epoch) {
                Some(visible) if visible.description_digest == digest(description) => Ok(Progress::Visible),
                Some(_) => conflict("it is visible with other contents"),
                None => conflict("it was skipped, or is too old to compare; later epochs are visible"),
            };
        }
        match self.committing.get(&description.epoch) {
            Some(begun) if begun == description => return Ok(Progress::Pending),
            Some(_) => return conflict("its commit began with other contents"),
            None => {}
        }
        // All are checked at the start, and cannot be aborted afterwards. So a commit that begins can finish.
        if let Some(&id) = description.transactions.iter().find(|id| !self.transactions.contains_key(id)) {
            return Err(Refusal::NotPrepared(id));
        }
        if description.transactions.iter().any(|id| id.epoch > description.epoch || self.is_decided(id)) {
            return conflict("one of its transactions belongs to another epoch");
        }
        let forks = |other: &EpochDescription| other.previous < description.epoch && description.previous < other.epoch;
        if !(self.head()..description.epoch).contains(&description.previous) || self.committing.values().any(forks) {
            return conflict("it does not follow the epochs committed so far");
        }
        Ok(Progress::Pending)
    }

    fn take_ready_epoch(&mut self) -> Option<EpochDescription> {
        let (&epoch, next) = self.committing.first_key_value()?;
        // They are committed in order as a rule, so from the back the search ends at once.
        let whole = next.transactions.iter().rev().all(|id| self.transactions[id].committed);
        let in_order = next.previous == self.head() || planted("ledger-shows-epochs-out-of-order");
        (in_order && (whole || planted("ledger-shows-partial-epoch"))).then(|| self.committing.remove(&epoch))?
    }

    /// Makes an epoch visible in all tables.
    fn show(&mut self, description: EpochDescription, context: &Context, readers: &mut Readers, extents: &mut Extents) {
        let (epoch, changed) = (description.epoch, readers.next_version());
        self.fix_floors(epoch, context.running_ms);
        let transactions = description.transactions.iter().filter_map(|id| self.transactions.remove(id));
        let transactions: Vec<_> = transactions.filter(|transaction| transaction.committed).collect();
        let mut written = BTreeMap::<&str, Vec<&TableFiles>>::new();
        for table in transactions.iter().flat_map(|transaction| &transaction.tables) {
            if !table.files.is_empty() {
                written.entry(table.table()).or_default().push(table);
            }
        }
        for (name, writes) in written {
            let table = self.tables.get_mut(name).expect("tables are checked on prepare, and never dropped");
            let epochs = Bounds::only(epoch);
            let files: Vec<_> = writes.iter().flat_map(|it| &it.files).map(|file| File { epochs, ..*file }).collect();
            let rows = files.iter().fold(0, |rows, file| file.rows.saturating_add(rows));
            let overlapping = table.schema.is_keyed() && tokens_overlap(&writes);
            table.put_epoch(
                Run {
                    id: RunId { epochs, merged: false },
                    rows,
                    overlapping,
                    files,
                    changed,
                    added: None,
                    quartiles: None,
                },
                writes.iter().flat_map(|it| it.extents()),
                extents,
            );
        }
        transactions.iter().flat_map(|transaction| transaction.extents()).for_each(|extent| extents.release(extent));

        let decided_at_ms = self.decided.filter(|(decided, _)| *decided == epoch).map(|(_, at_ms)| at_ms);
        let (committed_at_ms, shown_at_ms) = (decided_at_ms.unwrap_or(context.now_ms), context.running_ms);
        self.visible.push_back(VisibleEpoch { epoch, shown_at_ms, description_digest: digest(&description) });
        self.unarchived.push_back(Arc::new(EpochRecord { epoch, committed_at_ms, offsets: description.offsets }));
    }

    /// How many of the epochs whose changes are kept are older than `duration`.
    pub(crate) fn kept_beyond(&self, duration: std::time::Duration, running_ms: u64) -> usize {
        self.visible.range(..self.older_than(duration, running_ms)).filter(|it| it.epoch > self.expired).count()
    }

    fn older_than(&self, duration: std::time::Duration, running_ms: u64) -> usize {
        let oldest_ms = running_ms.saturating_sub(duration.as_millis().try_into().unwrap_or(u64::MAX));
        self.visible.partition_point(|visible| visible.shown_at_ms < oldest_ms)
    }

    fn expire(&mut self, running_ms: u64, version: ClusterVersion) {
        let too_old = self.older_than(self.retention.duration, running_ms);
        let too_many = self.retention.epochs.map_or(0, |kept| self.visible.len().saturating_sub(kept.max(1) as usize));
        let mut gone = too_old.max(too_many);
        if version >= ClusterVersion::THIRD {
            let gone_before = self.visible.partition_point(|visible| visible.epoch <= self.expired);
            // More than one, so that it catches up however many tables there are.
            gone = gone.min(gone_before + (MOST_EXPIRING_RUNS / self.tables.len()).max(2));
        }
        if let Some(latest_gone) = gone.checked_sub(1) {
            self.expired = self.expired.max(self.visible[latest_gone].epoch);
        }
        self.visible.drain(..gone.min(self.visible.len().saturating_sub(FEWEST_REMEMBERED)));
    }
}

/// Whether two writers may have written the same key.
fn tokens_overlap(writes: &[&TableFiles]) -> bool {
    let ranges = writes.iter().filter_map(|it| Bounds::around(it.files.iter().map(|file| file.tokens)));
    let mut ranges: Vec<_> = ranges.collect();
    ranges.sort_unstable_by_key(|range| range.first);
    ranges.windows(2).any(|pair| pair[0].overlaps(pair[1]))
}

/// Asks for the latest visible epoch, which is 0 before the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head;

impl JobQuery for Head {
    type Reply = Epoch;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Epoch {
        catalog.jobs[job_id].ledger.head()
    }
}
