//! What a backup needs of the catalog: a copy of it, time to copy the extents that it names, and a way to stop all change.
//!
//! A *closed* cluster applies no command that anybody outside could see the effect of. Their senders wait, as they do
//! without a quorum. So a backup that is taken then stays all that the cluster ever had, and its restore need not jump.
//! A copy of a cluster's folders is closed too, until the operator begins an [incarnation](crate::incarnations).

use std::collections::BTreeMap;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_runtime::Address;
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use crate::changes::{Change, Outcome, Registration};
use crate::extents::{ExtentId, JoinAsStore, Layout, Ownership, Span};
use crate::incarnations::Trace;
use crate::job::Epoch;
use crate::plan::{Blueprint, Member};
use crate::sessions::{NodeId, Role, SessionId};
use crate::settings::Found;
use crate::timelines::VoterRuns;
use crate::{AnyCommand, Catalog, Command, Context, Event, Query};

/// What the catalog knows of backups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backups {
    /// The session of the one that is running.
    running: Option<SessionId>,
    closing: Option<Closing>,
    #[serde(default)]
    newest_ms: Option<i64>,
    /// The index since which no other backup has been the running one.
    #[serde(default)]
    running_since: u64,
    /// The index of the last point that was [announced](AnnouncePoint), or 0.
    #[serde(default)]
    announced: u64,
}

/// A final backup has closed the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Tells it from the cluster's other closings.
    pub number: u64,
    /// The id of the one place whose backup is final. It records whether that has been restored.
    pub place: u64,
    /// Where that is, for people.
    pub location: String,
    /// Tells the place from its copies. It is new in cluster version 2.
    #[serde(default)]
    pub identity: Option<PlaceIdentity>,
}

/// What a backup's place keeps when it is renamed or mounted elsewhere, and no copy of it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceIdentity {
    /// Made of times of birth, if the file system shows those.
    pub birth: Option<u64>,
    /// Made of inodes, or of a bucket's address.
    pub address: u64,
}

impl PlaceIdentity {
    /// Whether both are of one place. Some file systems number their inodes afresh at each mount.
    pub fn matches(self, other: PlaceIdentity) -> bool {
        self.birth.zip(other.birth).map_or(self.address == other.address, |(one, other)| one == other)
    }
}

/// Why a cluster is closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Closure {
    /// A final backup has closed it.
    #[error(
        "the cluster was closed for a final backup to {location}. Restore that backup, or open this \
         cluster again with `weir backup --reopen --to {location}`",
        location = .0.location
    )]
    Final(Closing),
    /// The original may have gone on, and then this would give out its offsets and epochs again.
    #[error(
        "the cluster runs from a copy of its folders, or from folders of 0.1.0, which cannot be told from one. Stop it, \
         and run `weir reincarnate`. Add --nothing-lost only if this is the original, or that has not run since it was \
         copied, and never will"
    )]
    Copy,
    /// An outside system has what the catalog lacks, with the same danger. It is new in cluster version 2.
    #[error(
        "the cluster was rolled back, or a copy has gone on in its place: {0}. Stop it, and put the newest disks back. \
         If those are gone for good, run `weir reincarnate`"
    )]
    WentBack(Trace),
}

/// Why a backup's command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Another session is backing the cluster up.
    #[error("another backup of this cluster is running. Stop that one, or wait until it has finished")]
    Busy,
    /// The cluster is closed already, for another reason.
    #[error(transparent)]
    Closed(Closure),
}

/// Which extents are not to be deleted, even if nothing else needs them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SpareExtents {
    /// All, even those that are yet to be made.
    All,
    /// Of those that are spared and exist now, this one and the higher ones.
    From(ExtentId),
    /// None.
    Nothing,
}

impl Command for SpareExtents {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        catalog.admit_backup(context)?;
        catalog.extents.spare(self);
        Ok(())
    }
}

/// The sender is about to write the catalog as of this index to its place. That is refused if another backup has run
/// since, which may have deleted what this point needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AnnouncePoint(pub u64);

impl Command for AnnouncePoint {
    type Reply = Result<(), Refusal>;

    fn apply(self, Catalog { backups, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        if backups.running != Some(context.session) || backups.running_since > self.0 {
            return Err(Refusal::Busy);
        }
        backups.announced = backups.announced.max(self.0);
        Ok(())
    }
}

/// A backup has all that was acknowledged before this time, in milliseconds since 1970. It is only for people to read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteBackup(pub i64);

impl Command for NoteBackup {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        catalog.backups.note(self.0);
    }
}

/// Asks for the time that was last [noted](NoteBackup).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewestBackup;

impl Query for NewestBackup {
    type Reply = Option<i64>;

    fn answer(&self, catalog: &Catalog) -> Option<i64> {
        catalog.backups.newest_ms
    }
}

/// Closes the cluster, for a final backup to one place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseCluster {
    /// As in [`Closing`].
    pub place: u64,
    /// As in [`Closing`].
    pub location: String,
    /// As in [`Closing`].
    #[serde(default)]
    pub identity: Option<PlaceIdentity>,
}

impl Command for CloseCluster {
    type Reply = Result<(), Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        catalog.admit_backup(context)?;
        let CloseCluster { place, location, identity } = self;
        let identity = identity.filter(|_| catalog.plan.version >= ClusterVersion::SECOND);
        match catalog.closure() {
            Some(Closure::Final(closing)) if closing.place == place => Ok(()),
            Some(closure) => Err(Refusal::Closed(closure)),
            None => {
                catalog.backups.closing = Some(Closing { number: context.index, place, location, identity });
                // Its processes then let go of outside systems, and wait to claim the job.
                for job_id in catalog.jobs.ids() {
                    catalog.restart_job(job_id, "the cluster was closed for a final backup".to_owned());
                }
                Ok(())
            }
        }
    }
}

/// Ends the closing with this number. The sender has made sure that its backup will not be restored as a final one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReopenCluster(pub u64);

impl Command for ReopenCluster {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        catalog.backups.closing.take_if(|closing| closing.number == self.0);
    }
}

/// Asks why the cluster is closed, if it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadClosure;

impl Query for ReadClosure {
    type Reply = Option<Closure>;

    fn answer(&self, catalog: &Catalog) -> Option<Closure> {
        catalog.closure()
    }
}

pub(crate) fn handle_event(Catalog { backups, extents, .. }: &mut Catalog, event: Event, _: &Context) {
    if backups.running.take_if(|running| event == Event::SessionEnded(*running)).is_some() {
        extents.spare(SpareExtents::Nothing);
    } else if event == Event::Tick {
        extents.release_spared();
    }
}

impl Backups {
    /// The final backup that has closed the cluster, or the one that this is a copy of.
    pub fn closing(&self) -> Option<&Closing> {
        self.closing.as_ref()
    }

    /// As [`NoteBackup`] does.
    pub fn note(&mut self, taken_at_ms: i64) {
        self.newest_ms = Some(taken_at_ms);
    }

    /// The session of the backup that is running, or following the cluster.
    pub(crate) fn running(&self) -> Option<SessionId> {
        self.running
    }

    pub(crate) fn reopen(&mut self) {
        self.closing = None;
    }
}

impl Catalog {
    fn admit_backup(&mut self, &Context { session, index, .. }: &Context) -> Result<(), Refusal> {
        if self.backups.running.is_some_and(|running| running != session && self.sessions.is_up(running)) {
            return Err(Refusal::Busy);
        }
        if self.backups.running.replace(session) != Some(session) {
            self.backups.running_since = index;
        }
        Ok(())
    }

    /// Whether no backup but that of `session` can ever write a point that is later than `point`, and older than this catalog.
    pub fn rules_out_points_after(&self, point: u64, session: SessionId) -> bool {
        self.backups.running == Some(session) && self.backups.announced <= point
    }

    fn closure(&self) -> Option<Closure> {
        let went_back = self.incarnations.outside.newer.map(Closure::WentBack);
        self.incarnations
            .is_copy
            .then_some(Closure::Copy)
            .or(went_back)
            .or_else(|| self.backups.closing.clone().map(Closure::Final))
    }

    /// Whether `command` must wait. A closed cluster still repairs its extents, and serves its readers.
    pub(crate) fn is_closed_to(&self, command: &AnyCommand) -> bool {
        use AnyCommand::*;
        match command {
            Doubt(_) | AllocateExtent(_) | ConfirmSpan(_) | DropHold(_) | JoinAsStore(_) | StoreReady(_) => false,
            GiveUpOnStore(_) | ReportDamage(_) | ClaimRepairs(_) | FinishRepair(_) | AbandonRepair(_) => false,
            VerifyCopies(_) | ClaimRepairsWithin(_) => false,
            ClaimMoves(_) | Unpin(_) | SpareExtents(_) | CloseCluster(_) | ReopenCluster(_) => false,
            NoteBackup(_) | AnnouncePoint(_) | ReportRoom(_) | ReportObject(_) | ReportSystem(_) => false,
            // A copy's newest epoch may be older than one that its readers have seen.
            Pin(_) => self.incarnations.may_be_behind() || self.incarnations.awaits_outside(),
            // A new object would hide the sign that is being looked for.
            Append(_) | NewProducer(_) | AllocateObject(_) | NameObject(_) if self.incarnations.awaits_outside() => {
                true
            }
            Append(_) if planted("closed-cluster-takes-records") => false,
            _ => self.closure().is_some(),
        }
    }

    /// Leaves what a restore keeps: no session, and so no extent that only its writer or a backup needed.
    pub fn end_sessions(&mut self) {
        for session in Vec::from_iter(self.sessions.iter().map(|session| session.id)) {
            self.apply_in_place(Change::End(session));
        }
        while self.extents.release_spared() {}
    }

    /// The confirmed bytes of each extent on the stores, and each object, in order. Only the log's objects have a length.
    pub fn contents(&self) -> impl Iterator<Item = Span> {
        self.extents.contents()
    }

    /// The first job's newest epoch, once the latest checkpoint's output has been committed.
    pub fn decided_epoch(&self) -> Epoch {
        self.jobs.first().decided_epoch()
    }

    /// Makes this the first catalog of the cluster that `founding` describes, whose stores listen on `stores`, and deals the extents to those.
    ///
    /// Each machine works it out for itself. It begins a timeline that is named after the outcome, so machines
    /// that were given different backups or descriptions find that they do not share a history. Nor does
    /// the restore of a final backup share one with that which `is_rehearsal`, whose voter could otherwise be elected.
    pub fn move_to(
        &mut self,
        founding: Found,
        stores: &BTreeMap<String, Address>,
        bucket: Ownership,
        is_rehearsal: bool,
    ) {
        let latest = self.history.timelines.latest();
        self.end_sessions();
        // Its backup goes on ageing, and so raises an alert if nobody starts another.
        self.backups = Backups { newest_ms: self.backups.newest_ms, ..Backups::default() };
        self.health = Default::default();
        self.incarnations.forget_folders();
        self.extents.forget_stores();
        self.extents.set_ownership(bucket);
        let stays = founding.machines == self.plan.wanted.machines;
        self.plan.wanted = Blueprint { machines: founding.machines, resting: None };
        self.plan.settings = Some(founding.settings);
        (self.plan.in_force, self.plan.restart) = (self.plan.wanted.clone(), None);
        let members = std::mem::take(&mut self.plan.membership).members;
        if stays {
            self.plan.membership.members = members.into_iter().map(|it| Member { predecessor: None, ..it }).collect();
        }
        self.plan.membership.version.incarnation = latest.incarnation + 1;
        self.revise_plan();

        for machine in self.plan.wanted.machines.clone() {
            let Some(address) = stores.get(&machine.name).cloned() else { continue };
            let node = NodeId { machine: machine.name, role: Role::Store, index: 0, job: Default::default() };
            let build = weir_runtime::version::Versions { oldest: self.plan.version, newest: self.plan.version };
            let store =
                Registration { node, zone: machine.zone, address: Some(address), nonce: 0, replaces: None, build };
            if let Outcome::Registered(session) = self.apply_in_place(Change::Register(store)) {
                let running_ms = self.history.running_ms();
                let context = Context { session, index: latest.index, now_ms: 0, running_ms };
                JoinAsStore::new(Layout::default()).apply(self, &context);
            }
        }
        self.end_sessions();
        self.extents.deal_copies();

        let mut outcome = SipHasher13::new();
        outcome.write_u8(is_rehearsal.into());
        self.pieces().for_each(|piece| outcome.write(&piece));
        self.apply(latest.index + 1, 0, Change::BeginTimeline(VoterRuns(vec![outcome.finish()])));
        // Even a closed cluster counts on. Its processes must be turned away, and not pass for proof of a loss.
        self.history.timelines.mark_as_restored();
    }

    fn apply_in_place(&mut self, change: Change) -> Outcome {
        self.apply(self.history.timelines.latest().index, 0, change)
    }
}
