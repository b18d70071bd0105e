//! The part of a report that needs a quorum.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::backups::{Closure, NewestBackup, ReadClosure};
use weir_catalog::changes::Rewound;
use weir_catalog::extents::{Census, Health, InputRoom, ReadRoom};
use weir_catalog::health::{ListSuspects, Suspect};
use weir_catalog::incarnations::{ListSystems, SYSTEM_TIMEOUT, Standing, System};
use weir_catalog::job::{Diary, ImportProgress, ImportState, JobRelease, ReadDiary, Release};
use weir_catalog::jobs::{ListJobs, ListedJob};
use weir_catalog::ledger::Head;
use weir_catalog::log::{Duplicates, Layout, ListDuplicates, ListRefusals, Refusals, Survey};
use weir_catalog::plan::{Plan, ReadPlan};
use weir_catalog::sessions::{ListSessions, Session};
use weir_meta::Voters;
use weir_runtime::Address;
use weir_runtime::version::ClusterVersion;

use crate::{Config, Machine, Node};

/// What only the voters' leader can tell, and what was found on checking it.
pub(super) struct Catalog {
    pub(super) sessions: Vec<Session>,
    pub(super) stores: Health,
    /// The machines whose stores the voters believe in, and that did not answer.
    pub(super) silent_stores: BTreeSet<String>,
    pub(super) room: Option<InputRoom>,
    pub(super) log: Layout,
    pub(super) refusals: Vec<Refusals>,
    pub(super) duplicates: BTreeMap<String, Duplicates>,
    pub(super) epoch: u64,
    pub(super) import: ImportProgress,
    pub(super) diary: Diary,
    pub(super) plan: Plan,
    pub(super) release: Release,
    pub(super) suspects: BTreeMap<String, Suspect>,
    pub(super) closure: Option<Closure>,
    pub(super) backup_ms: Option<i64>,
    pub(super) systems: BTreeMap<System, Standing>,
    pub(super) jobs: Vec<ListedJob>,
}

impl Catalog {
    pub(super) fn leading_brokers(&self) -> Vec<&Address> {
        let leaders = self.log.leaders();
        let leading = self.log.brokers.iter().filter(|broker| leaders.contains(&Some(broker.id)));
        leading.map(|broker| &broker.address).collect()
    }

    /// Names the outside systems that have yet to say whether the cluster was rolled back.
    pub(super) fn unheard_systems(&self, config: &Config) -> impl Iterator<Item = String> {
        let bucket = config.connections.s3.as_ref().map(|_| ("bucket", &[System::Bucket][..]));
        let database =
            config.connections.postgres.as_ref().map(|_| ("database", &[System::Database, System::Sinks][..]));
        bucket.into_iter().chain(database).filter_map(|(name, systems)| {
            let is = |standing| systems.iter().any(|system| self.systems.get(system) == Some(&standing));
            if is(Standing::Awaited) {
                let seconds = SYSTEM_TIMEOUT.as_secs();
                return Some(format!(
                    "Producers and readers wait up to {seconds} s for the {name}, which shows whether the cluster's \
                     computers were rolled back."
                ));
            }
            is(Standing::Away).then(|| {
                format!(
                    "The cluster has opened without an answer from the {name}, so a rollback of its computers would \
                     not have shown. If they were restored from snapshots, stop them and run `weir reincarnate`. The \
                     cluster closes if the {name} turns out to be newer."
                )
            })
        })
    }

    /// Where the name of `machine` is in use, if that is not on its own host.
    pub(super) fn other_host_of(&self, machine: &Machine) -> Option<&str> {
        let own = self.sessions.iter().filter(|session| session.is_up && session.node.machine == machine.name);
        own.filter_map(|session| Some(session.address.as_ref()?.host.as_str())).find(|host| *host != machine.host)
    }

    pub(super) fn has_joined(&self, machine: &Machine, node: Node) -> bool {
        self.sessions.iter().filter(|session| session.is_up).any(|Session { node: joined, .. }| {
            joined.machine == machine.name
                && Some(joined.role) == node.role.in_sessions()
                && joined.index == u32::from(node.index)
        })
    }
}

pub(super) async fn read_catalog(voters: &Voters) -> Result<Catalog, Rewound> {
    let (sessions, stores, log, refusals, epoch, import, diary, plan, release, suspects, closure, backup_ms, room) = tokio::join!(
        voters.query(ListSessions::default()),
        voters.query(Census),
        voters.query(Survey),
        voters.query(ListRefusals),
        voters.query(Head),
        voters.query(ImportState),
        voters.query(ReadDiary),
        voters.query(ReadPlan),
        voters.query(JobRelease),
        voters.query(ListSuspects),
        voters.query(ReadClosure),
        voters.query(NewestBackup),
        voters.query(ReadRoom)
    );
    let plan = plan?;
    let (systems, duplicates) = match plan.version >= ClusterVersion::THIRD {
        true => tokio::try_join!(voters.query(ListSystems), voters.query(ListDuplicates))?,
        false => Default::default(),
    };
    Ok(Catalog {
        jobs: if plan.jobs.is_empty() { Vec::new() } else { voters.query(ListJobs).await? },
        systems,
        sessions: sessions?,
        stores: stores?,
        silent_stores: BTreeSet::new(),
        room: room?,
        log: log?.0,
        refusals: refusals?,
        duplicates,
        epoch: epoch?.0,
        import: import?,
        diary: diary?,
        plan,
        release: release?,
        suspects: suspects?,
        closure: closure?,
        backup_ms: backup_ms?,
    })
}
