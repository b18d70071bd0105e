//! Who may join a cluster at its [version](weir_runtime::version), and when that may be raised.
//!
//! Every registration says what its build runs at, and raising is a command. So the log puts the two in an order: either
//! the raise finds an older build and is refused, or that build finds the raise and gets no session.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::{ClusterVersion, Rehearsal, Versions, WrongVersion};

use crate::plan::Duty;
use crate::sessions::{NodeId, Role};
use crate::{Catalog, Command, Context, Query};

/// Why the version stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error("a rolling restart is under way: wait until it is over")]
    Restarting,
    #[error("{0} is down, and may come back with an older build: start it, or drain and remove it")]
    Down(String),
    #[error(
        "{machine} runs a build that lacks version {wanted}: install the new release there, and run `weir restart`"
    )]
    Behind { machine: String, wanted: ClusterVersion },
    #[error("the job's program was built with Weir 0.2.0: build it again, and run `weir upgrade --job PATH`")]
    OldProgram,
    #[error("`weir backup` of an older release is running, and could not go on. Start it again with the new `weir`")]
    OldBackup,
}

/// Whether a process in this role is `weir` itself, which must know all that any other may send or write.
///
/// The rest may be the job's program, which only gets answers to what it asks.
fn is_weir(role: Role) -> bool {
    !matches!(role, Role::Coordinator | Role::Worker | Role::Tool)
}

/// Whether a job's program has been shut out by the time of version `cluster`.
fn is_outdated(program: Versions, cluster: ClusterVersion) -> bool {
    program.newest < cluster.oldest_of_programs()
}

impl Catalog {
    /// Fails unless a process with this build may have a session.
    pub(crate) fn admit(&self, node: &NodeId, build: Versions) -> Result<(), WrongVersion> {
        let cluster = self.plan.version;
        let is_older_program = !is_weir(node.role) && build.newest < cluster && !is_outdated(build, cluster);
        if is_older_program || !self.plan.is_founded() { Ok(()) } else { build.check(cluster) }
    }

    /// The newest version that any machine's build has, if all of them have it.
    pub(crate) fn version_to_raise_to(&self) -> Result<ClusterVersion, Refusal> {
        if self.plan.restart.is_some() {
            return Err(Refusal::Restarting);
        }
        let Builds { machines: builds, program, .. } = ListBuilds.answer(self);
        let wanted = builds.values().flatten().map(|build| build.newest).fold(self.plan.version, Ord::max);
        for (machine, build) in builds.into_iter().filter(|_| wanted > self.plan.version) {
            match build {
                None => return Err(Refusal::Down(machine)),
                Some(build) if build.newest < wanted => return Err(Refusal::Behind { machine, wanted }),
                Some(_) => {}
            }
        }
        let backup = self.backups.running().filter(|&session| self.sessions.is_up(session));
        // Voters of 0.3.0 have raised the version to 2 beside any backup.
        let is_checked = wanted >= ClusterVersion::THIRD && wanted > self.plan.version;
        if is_checked && backup.is_some_and(|session| self.history.build_of(session).newest < wanted) {
            return Err(Refusal::OldBackup);
        }
        if program.is_some_and(|program| is_outdated(program, wanted)) { Err(Refusal::OldProgram) } else { Ok(wanted) }
    }
}

/// Asks for the [`Builds`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListBuilds;

/// What the processes that are up were built with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Builds {
    /// The oldest `weir` on each machine of the plan, unless that is down.
    pub machines: BTreeMap<String, Option<Versions>>,
    /// The job's program.
    pub program: Option<Versions>,
    /// How many times [`Rehearse`] has been applied.
    pub rehearsals: u64,
}

impl Query for ListBuilds {
    type Reply = Builds;

    fn answer(&self, catalog: &Catalog) -> Builds {
        let oldest = |is_wanted: &dyn Fn(&NodeId) -> bool| {
            let sessions = catalog.sessions.iter().filter(|session| session.is_up && is_wanted(&session.node));
            sessions.map(|session| catalog.history.build_of(session.id)).min_by_key(|build| build.newest)
        };
        let names = catalog.plan.wanted.machines.iter().filter(|it| it.duty != Duty::Removed).map(|it| &it.name);
        let machines = names.map(|name| (name.clone(), oldest(&|node| node.machine == *name && is_weir(node.role))));
        let program = oldest(&|node| node.role == Role::Coordinator);
        Builds { machines: machines.collect(), program, rehearsals: catalog.rehearsals }
    }
}

/// The command that is new in [`ClusterVersion::REHEARSAL`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rehearse(pub Rehearsal);

impl Command for Rehearse {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        reached("newer-command-is-applied");
        catalog.rehearsals += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backups::SpareExtents;
    use crate::changes::{Change, Outcome, Registration};
    use crate::fixture::Fixture;
    use crate::plan::PlannedMachine;
    use crate::sessions::SessionId;

    /// A cluster of one machine at the second version, which runs this build.
    fn upgraded() -> Fixture {
        let mut fixture = Fixture::new(0, 1);
        let plan = &mut fixture.catalog.plan;
        plan.wanted.machines.push(PlannedMachine { name: "m".into(), ..Default::default() });
        (plan.version, plan.settings) = (ClusterVersion::SECOND, Some(Default::default()));
        join(&mut fixture, Role::Store, Versions::SOURCE).unwrap();
        fixture
    }

    fn join(fixture: &mut Fixture, role: Role, build: Versions) -> Option<SessionId> {
        let (node, zone) = (NodeId { machine: "m".into(), role, index: 0, job: Default::default() }, "m".into());
        let registration = Registration { node, zone, address: None, nonce: 0, replaces: None, build };
        if let Outcome::Registered(session) = fixture.change(Change::Register(registration)) {
            Some(session)
        } else {
            None
        }
    }

    #[test]
    fn no_version_begins_that_the_running_backup_lacks() {
        let older = [ClusterVersion::SECOND, ClusterVersion::THIRD].map(|newest| (newest, Some(Refusal::OldBackup)));
        for (newest, refusal) in older.into_iter().chain([(ClusterVersion::NEWEST, None)]) {
            let mut fixture = upgraded();
            let session = join(&mut fixture, Role::Tool, Versions { newest, ..Versions::SOURCE }).unwrap();
            let context = Context { session, index: 0, now_ms: 0, running_ms: 0 };
            SpareExtents::Nothing.apply(&mut fixture.catalog, &context).unwrap();
            assert_eq!(fixture.catalog.version_to_raise_to().err(), refusal);
            fixture.change(Change::End(session));
            assert_eq!(fixture.catalog.version_to_raise_to(), Ok(ClusterVersion::NEWEST));
        }
    }

    #[test]
    fn a_program_of_the_first_version_neither_lets_the_third_begin_nor_joins_it() {
        for (newest, is_outdated) in [(ClusterVersion::FIRST, true), (ClusterVersion::SECOND, false)] {
            let (mut fixture, program) = (upgraded(), Versions { newest, ..Versions::SOURCE });
            join(&mut fixture, Role::Coordinator, program).unwrap();
            assert_eq!(fixture.catalog.version_to_raise_to().err(), is_outdated.then_some(Refusal::OldProgram));
            fixture.catalog.plan.version = ClusterVersion::THIRD;
            assert_eq!(join(&mut fixture, Role::Worker, program).is_some(), !is_outdated);
        }
    }
}
