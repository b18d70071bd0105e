//! Telling from the cluster's bucket or database that whole computers were rolled back.
//!
//! Nothing on their disks shows that. So once most voters have restarted, no number is given out or shown until each
//! outside system has been heard. One that has what this catalog never gave it closes the cluster, as a copy is closed.
//!
//! A system that is away is waited for only for [`SYSTEM_TIMEOUT`], but closes the cluster if it turns out to be newer.
//! Once it has been heard, whatever appears there is the work of a copy, which must not close the original.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{EPOCHS_PER_OBJECT, STRIDE};
use crate::extents::{ExtentId, Tenancy};
use crate::job::Epoch;
use crate::jobs::JobId;
use crate::{Catalog, Command, Context, Query};

/// How long producers and readers wait for a system that does not answer. It leaves time to resume within a minute.
pub const SYSTEM_TIMEOUT: Duration = Duration::from_secs(40);
/// What the voters of 0.3.0 wait, who must reach the same state from the same log.
const TIMEOUT_OF_VERSION_2: Duration = Duration::from_secs(15);

/// What the cluster writes to, and what is not rolled back with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum System {
    /// The bucket of its log and its state.
    Bucket,
    /// The database that has the job's output. Brokers ask it, since the job's program may be too old to.
    Database,
    /// The sinks of a job that has a database, which may include some of its own.
    Sinks,
}

/// What has come of asking a [`System`], since most voters last restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Producers and readers wait for its answer.
    Awaited,
    /// It was asked in vain, and the cluster has opened without its answer.
    Away,
    /// It has answered.
    Heard,
}

/// The latest thing that a [`System`] has of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Trace {
    /// An object or a flag.
    #[error("the object {:016x} in its bucket is newer than the catalog", .0.0)]
    Object(ExtentId),
    /// An epoch that was decided.
    #[error("its database has {0}, and so is newer than this cluster")]
    Epoch(Epoch),
}

impl Trace {
    /// That of a bucket with the `listed` objects, if the catalog has named up to `last`.
    ///
    /// Those of a later incarnation are left out: it gives out other numbers, and may be only a rehearsal. The `tenancies`
    /// in the flags say where each begins. Without those, only one that is far ahead is known for another.
    /// One that has taken over does count, since it deletes whatever else could show a lost future.
    pub fn among(listed: impl Iterator<Item = ExtentId>, tenancies: &[Tenancy], last: ExtentId) -> Option<Trace> {
        let later = || tenancies.iter().filter(|tenancy| tenancy.after > last);
        let limit = Trace::Object(last).number() + STRIDE / 2;
        let is_own = |id: ExtentId| Trace::Object(id).number() < limit && later().all(|tenancy| id <= tenancy.after);
        let is_of_heir = |id: ExtentId| later().any(|tenancy| tenancy.is_sole && id > tenancy.after);
        listed.filter(|&id| id.is_object() && (is_own(id) || is_of_heir(id))).max().map(Trace::Object)
    }

    /// Whether `object` can only be of an incarnation that has jumped.
    pub fn follows_a_jump(object: ExtentId) -> bool {
        Trace::Object(object).number() >= STRIDE
    }

    /// The number of an incarnation that would begin with it.
    pub fn number(self) -> u64 {
        match self {
            Trace::Object(object) => object.count() * EPOCHS_PER_OBJECT,
            Trace::Epoch(epoch) => epoch.0,
        }
    }
}

/// It stays empty at cluster version 1.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outside {
    standings: BTreeMap<System, Standing>,
    awaited_until_ms: u64,
    /// What has shown that the cluster went back.
    pub newer: Option<Trace>,
}

impl Outside {
    pub fn is_awaited(&self) -> bool {
        self.standings.values().any(|standing| *standing == Standing::Awaited)
    }

    pub fn ask_again(&mut self, running_ms: u64, version: ClusterVersion) {
        let timeout = if version >= ClusterVersion::THIRD { SYSTEM_TIMEOUT } else { TIMEOUT_OF_VERSION_2 };
        for standing in self.standings.values_mut() {
            (*standing, self.awaited_until_ms) = (Standing::Awaited, running_ms + timeout.as_millis() as u64);
        }
    }

    /// The job may have given a system up, so one for which nobody speaks is forgotten until somebody does.
    pub fn pass_time_to(&mut self, running_ms: u64) {
        if running_ms >= self.awaited_until_ms {
            self.standings.retain(|_, standing| *standing != Standing::Awaited);
        }
    }
}

/// Says what has come of asking an outside system.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReportSystem {
    /// It has not answered so far.
    Away(System),
    /// It has answered.
    Heard(System, Option<Trace>),
}

impl Command for ReportSystem {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        // A job's program of 0.3.0 gives up after 3 s. Brokers ask too, and the voters have a timeout of their own.
        let is_hasty = catalog.plan.version >= ClusterVersion::THIRD
            && catalog.history.build_of(context.session).newest < ClusterVersion::THIRD;
        let (system, standing, trace) = match self {
            ReportSystem::Away(_) if is_hasty => return,
            ReportSystem::Away(system) => (system, Standing::Away, None),
            ReportSystem::Heard(system, trace) => (system, Standing::Heard, trace),
        };
        if IsSystemHeard(system).answer(catalog) {
            return;
        }
        // After a final backup the restored cluster goes on there, and this one still serves its readers.
        let newer = trace.filter(|&trace| catalog.lacks(trace) && catalog.backups.closing().is_none());
        let outside = &mut catalog.incarnations.outside;
        outside.standings.insert(system, standing);
        outside.newer = outside.newer.into_iter().chain(newer).max_by_key(|trace| trace.number());
    }
}

/// Asks whether a system has answered since most voters last restarted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsSystemHeard(pub System);

impl Query for IsSystemHeard {
    type Reply = bool;

    fn answer(&self, catalog: &Catalog) -> bool {
        catalog.incarnations.outside.standings.get(&self.0) == Some(&Standing::Heard)
    }
}

/// Asks whether producers and readers are held for a system.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsSystemAwaited(pub System);

impl Query for IsSystemAwaited {
    type Reply = bool;

    fn answer(&self, catalog: &Catalog) -> bool {
        catalog.incarnations.outside.standings.get(&self.0) == Some(&Standing::Awaited)
    }
}

/// Asks what has come of asking each system. One for which nobody has spoken is left out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListSystems;

impl Query for ListSystems {
    type Reply = BTreeMap<System, Standing>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        catalog.incarnations.outside.standings.clone()
    }
}

impl Catalog {
    /// Whether `trace` is of a future that was lost, and that no jump has passed over.
    fn lacks(&self, trace: Trace) -> bool {
        match trace {
            Trace::Object(object) => object.count() > self.extents.objects_named(),
            Trace::Epoch(epoch) => epoch >= self.next_epoch(JobId::FIRST),
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_runtime::version::Versions;

    use super::*;
    use crate::backups::{Closure, ReadClosure};
    use crate::changes::{Change, Outcome, Registration};
    use crate::incarnations::{Folders, Reincarnation, Succession};
    use crate::sessions::{NodeId, Role};
    use crate::timelines::VoterRuns;

    const NEWER: Trace = Trace::Epoch(Epoch(5 * STRIDE));

    fn change(catalog: &mut Catalog, change: Change) -> Outcome {
        catalog.apply(catalog.history.timelines.latest().index + 1, 0, change)
    }

    fn report(catalog: &mut Catalog, report: ReportSystem) {
        report.apply(catalog, &Context { session: Default::default(), index: 0, now_ms: 0, running_ms: 0 });
    }

    fn restarted(runs: [u64; 3]) -> Catalog {
        restarted_at(ClusterVersion::NEWEST, runs)
    }

    fn restarted_at(version: ClusterVersion, runs: [u64; 3]) -> Catalog {
        let mut catalog = Catalog::default();
        catalog.plan.version = version;
        change(&mut catalog, Change::BeginTimeline(VoterRuns(vec![1, 1, 1])));
        report(&mut catalog, ReportSystem::Heard(System::Database, None));
        change(&mut catalog, Change::BeginTimeline(VoterRuns(runs.into())));
        catalog
    }

    #[test]
    fn a_copy_that_runs_ahead_does_not_close_a_cluster_that_has_kept_running() {
        let mut catalog = restarted([2, 1, 1]);
        assert!(!catalog.incarnations.awaits_outside());
        report(&mut catalog, ReportSystem::Away(System::Database));
        report(&mut catalog, ReportSystem::Heard(System::Database, Some(NEWER)));
        assert_eq!(ReadClosure.answer(&catalog), None);
    }

    #[test]
    fn a_system_for_which_nobody_speaks_is_awaited_only_for_a_while() {
        for (version, timeout_ms) in [(ClusterVersion::SECOND, 15_000), (ClusterVersion::THIRD, 40_000)] {
            let mut catalog = restarted_at(version, [2, 2, 1]);
            let awaits = [timeout_ms - 1, timeout_ms].map(|running_ms| {
                catalog.pass_time_to(running_ms);
                change(&mut catalog, Change::Tick);
                catalog.incarnations.awaits_outside()
            });
            assert_eq!(awaits, [true, false]);
        }
    }

    #[test]
    fn only_a_process_that_waits_for_the_whole_timeout_can_say_that_a_system_is_away() {
        let mut catalog = restarted([2, 2, 2]);
        for (index, newest, awaits) in [(0, ClusterVersion::SECOND, true), (1, ClusterVersion::THIRD, false)] {
            let node = NodeId { machine: "m".into(), role: Role::Coordinator, index, job: Default::default() };
            let build = Versions { newest, ..Versions::SOURCE };
            let registration = Registration { node, zone: "m".into(), address: None, nonce: 0, replaces: None, build };
            let Outcome::Registered(session) = change(&mut catalog, Change::Register(registration)) else { panic!() };
            let context = Context { session, index: 0, now_ms: 0, running_ms: 0 };
            ReportSystem::Away(System::Database).apply(&mut catalog, &context);
            assert_eq!(catalog.incarnations.awaits_outside(), awaits);
        }
    }

    #[test]
    fn only_a_jump_over_what_a_system_has_opens_the_cluster_for_good() {
        let mut catalog = restarted([2, 2, 2]);
        for (run, succession) in [(3, Succession::NothingLost), (4, Succession::AfterLoss)] {
            report(&mut catalog, ReportSystem::Heard(System::Database, Some(NEWER)));
            assert_eq!(ReadClosure.answer(&catalog), Some(Closure::WentBack(NEWER)));
            let (runs, folders) = (VoterRuns(vec![run; 3]), Folders::default());
            change(&mut catalog, Change::Reincarnate(Reincarnation { succession, runs, folders }));
        }
        report(&mut catalog, ReportSystem::Heard(System::Database, Some(NEWER)));
        assert_eq!(ReadClosure.answer(&catalog), None);
    }
}
