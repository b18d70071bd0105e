//! The catalog's side of compaction and expiry.
//!
//! Claims only spare nodes from doing the same work. Safety rests on the check made when a result is installed.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{
    Bounds, EPOCH_OFFSETS, EPOCHS, File, Refusal, Run, RunId, Version, check_files, extents_of, release_retired,
};
use crate::extents::{ExtentId, Extents, Span};
use crate::job::Epoch;
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// How long the changes of an epoch are kept, and the tables can be read as of it. The head is always kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// An epoch expires when one commits this much later.
    pub duration: Duration,
    /// If set, no more than this many epochs are kept.
    pub epochs: Option<u32>,
}

impl Default for Retention {
    fn default() -> Self {
        Self { duration: Duration::from_secs(2 * 60 * 60), epochs: None }
    }
}

/// Tells other nodes to leave some epochs of a table alone while the sender is up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The table.
    pub table: String,
    /// The epochs being rewritten.
    pub epochs: Bounds<Epoch>,
}

impl JobCommand for Claim {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let table = catalog.jobs[job_id]
            .ledger
            .tables
            .get(&self.table)
            .ok_or_else(|| Refusal::NoSuchTable(self.table.clone()))?;
        let is_done = |run: &Run| run.id.epochs.contains(Bounds::only(self.epochs.last));
        let outdated = table
            .runs()
            .merged_cover(Epoch(u64::MAX))
            .any(|run| is_done(run) && run.id.epochs.first <= self.epochs.first);
        self.take_unless(outdated, job_id, catalog, context)
    }
}

/// A [`Claim`] on one merged run, in order to leave out its expired rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimRun {
    /// It has the run's epochs.
    pub claim: Claim,
    /// The run's [`Run::changed`].
    pub changed: Version,
}

impl JobCommand for ClaimRun {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let table = catalog.jobs[job_id].ledger.tables.get(&self.claim.table);
        let is_meant = |run: &Run| (run.id.epochs, run.changed) == (self.claim.epochs, self.changed);
        let is_current = table.is_some_and(|table| table.runs().merged_cover(Epoch(u64::MAX)).any(|run| is_meant(run)));
        self.claim.take_unless(!is_current, job_id, catalog, context)
    }
}

impl Claim {
    fn take_unless(
        self,
        outdated: bool,
        job_id: JobId,
        catalog: &mut Catalog,
        context: &Context,
    ) -> Result<(), Refusal> {
        let rival = |claim: &Claim| claim.table == self.table && claim.epochs.overlaps(self.epochs);
        if outdated || Claims.answer_for(job_id, catalog).iter().any(rival) {
            return Err(Refusal::Overtaken);
        }
        catalog.jobs[job_id]
            .ledger
            .claims
            .retain(|(session, claim)| !catalog.sessions.has_ended(*session) && !rival(claim));
        catalog.jobs[job_id].ledger.claims.push((context.session, self));
        Ok(())
    }
}

/// Withdraws a [`Claim`] whose work failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon(pub Claim);

impl JobCommand for Abandon {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) {
        catalog.jobs[job_id].ledger.claims.retain(|(session, claim)| (*session, claim) != (context.session, &self.0));
    }
}

/// Asks for the claims of the nodes that are up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claims;

impl JobQuery for Claims {
    type Reply = Vec<Claim>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Vec<Claim> {
        let claims = catalog.jobs[job_id].ledger.claims.iter();
        claims.filter(|(session, _)| catalog.sessions.is_up(*session)).map(|(_, claim)| claim.clone()).collect()
    }
}

/// Adds a run that stands for several others, and ends the claim on them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallMerge {
    /// The table.
    pub table: String,
    /// The runs that were merged. They must still be neighbours in the cover of the head.
    pub inputs: Vec<RunId>,
    /// The new run's files.
    pub files: Vec<File>,
    /// See [`Run::added`].
    pub added: Option<u64>,
    /// Indexes that replace the lists of files of some inputs, which stay as the table's changes.
    pub indexes: Vec<(RunId, File)>,
    /// Everything written for the new run, including the files that only its indexes name.
    pub written: Vec<Span>,
}

impl JobCommand for InstallMerge {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        InstallTrimmed { merge: self, floor: None, quartiles: None, replaces: None }.apply_to(job_id, catalog, context)
    }
}

/// An [`InstallMerge`] in a table whose rows expire.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallTrimmed {
    /// The new run. It may have no files.
    pub merge: InstallMerge,
    /// It lacks the rows below this floor, in seconds since 1970. No epoch that can be read may need those.
    pub floor: Option<i64>,
    /// See [`Run::quartiles`].
    pub quartiles: Option<[i64; 5]>,
    /// If its only input is a merged run, whose place it takes: the [`Run::changed`] of that.
    pub replaces: Option<Version>,
}

impl JobCommand for InstallTrimmed {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let InstallTrimmed { merge, floor, quartiles, replaces } = self;
        let Catalog { jobs, readers, extents, .. } = catalog;
        let ledger = &mut jobs[job_id].ledger;
        let table = ledger.tables.get(&merge.table).ok_or_else(|| Refusal::NoSuchTable(merge.table.clone()))?;
        let epochs = Bounds::around(merge.inputs.iter().map(|input| input.epochs)).ok_or(Refusal::Overtaken)?;
        let id = RunId { epochs, merged: true };
        let current = table.runs().cover(ledger.head()).map(|run| run.id);
        let unchanged = current.filter(|run| run.epochs.overlaps(epochs)).eq(merge.inputs.iter().copied());
        let droppable = || {
            let cover = table.runs().cover(ledger.head()).map(|run| &**run);
            table.floors()?.droppable(&table.schema, epochs, cover, &ledger.readable()).map(|floor| floor.seconds)
        };
        let is_stale = !(unchanged || planted("ledger-installs-stale-merge"));
        if is_stale || table.runs().get(id).map(|run| run.changed) != replaces || floor.is_some() && floor > droppable()
        {
            return Err(Refusal::Overtaken);
        }
        check_files(extents, merge.indexes.iter().map(|(_, index)| index))?;
        let used = check_written(extents, &merge.files, &merge.written)?;

        let changed = readers.next_version();
        let table = ledger.tables.get_mut(&merge.table).expect("it was found above");
        for (input, index) in merge.indexes.into_iter().filter(|(input, _)| !input.merged) {
            if let Some(run) = table.runs().get(input) {
                table.put_epoch(Run { files: vec![index], changed, ..**run }, [index.span.extent], extents);
            }
        }
        table.add_merged(
            Run { added: merge.added, quartiles, ..Run::merged(epochs, merge.files, changed) },
            used,
            extents,
            readers,
        );
        finish(job_id, catalog, context, Claim { table: merge.table, epochs });
        Ok(())
    }
}

/// Moves the oldest rows of `epochs` and `epoch_offsets` from the catalog to files, and ends the claim on `epochs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstallArchive {
    /// The epochs whose rows were written.
    pub epochs: Bounds<Epoch>,
    /// The files of `epochs`, then those of `epoch_offsets`, each with all that was written for them.
    pub tables: [(Vec<File>, Vec<Span>); 2],
}

impl JobCommand for InstallArchive {
    type Reply = Result<(), Refusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let Catalog { jobs, readers, extents, .. } = catalog;
        let ledger = &mut jobs[job_id].ledger;
        let starts_right = ledger.unarchived.front().is_some_and(|oldest| oldest.epoch == self.epochs.first);
        if !starts_right || !(self.epochs.first..=ledger.head()).contains(&self.epochs.last) {
            return Err(Refusal::Overtaken);
        }
        let used = self.tables.iter().map(|(files, written)| check_written(extents, files, written));
        let used = used.collect::<Result<Vec<_>, _>>()?;

        let changed = readers.next_version();
        for ((name, (files, _)), used) in [EPOCHS, EPOCH_OFFSETS].into_iter().zip(self.tables).zip(used) {
            let table = ledger.tables.get_mut(name).expect("the ledger's own tables always exist");
            table.add_merged(Run::merged(self.epochs, files, changed), used, extents, readers);
        }
        ledger.unarchived.retain(|record| record.epoch > self.epochs.last);
        finish(job_id, catalog, context, Claim { table: EPOCHS.into(), epochs: self.epochs });
        Ok(())
    }
}

impl Run {
    fn merged(epochs: Bounds<Epoch>, files: Vec<File>, changed: Version) -> Self {
        let rows = files.iter().fold(0, |rows, file| file.rows.saturating_add(rows));
        Self {
            id: RunId { epochs, merged: true },
            rows,
            overlapping: false,
            files,
            changed,
            added: None,
            quartiles: None,
        }
    }
}

/// Checks the bytes of a new run, and returns their extents.
fn check_written(extents: &Extents, files: &[File], written: &[Span]) -> Result<BTreeSet<ExtentId>, Refusal> {
    check_files(extents, files)?;
    written.iter().try_for_each(|span| extents.check(*span)).map_err(|cause| Refusal::Files(cause.to_string()))?;
    let used = BTreeSet::from_iter(extents_of(files).into_iter().chain(written.iter().map(|span| span.extent)));
    match used.iter().all(|&extent| extents.is_read_back(extent)) {
        true => Ok(used),
        false => Err(Refusal::Files("the cluster's settings are changing, and may name another bucket".into())),
    }
}

fn finish(job_id: JobId, catalog: &mut Catalog, context: &Context, claim: Claim) {
    Abandon(claim).apply_to(job_id, catalog, context);
    catalog.jobs[job_id].ledger.retire_runs(&mut catalog.readers);
    release_retired(catalog);
}
