//! Changing the shape of a running cluster, and seeing how far that has got.

mod rolling;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use weir_catalog::extents::LoadOf;
use weir_catalog::intents::{Intent, LastIntent};
use weir_catalog::job::{CurrentCoordinator, ImportProgress, ImportState, JobRelease};
use weir_catalog::jobs::JobId;
use weir_catalog::log::Survey;
use weir_catalog::plan::{Change, ChangePlan, Duty, Membership, Plan, PlannedMachine, ReadPlan};
use weir_catalog::sessions::{self, ListSessions, NodeId};
use weir_catalog::versions::ListBuilds;
use weir_engine::report::JobReport;
use weir_engine::stored::Systems;
use weir_meta::Meta;
pub use weir_meta::Overtaken;
use weir_runtime::version::{ClusterVersion, Versions};

pub use self::rolling::check_rolling_upgrade;
use crate::job::{UNANSWERED, check_systems, query, refuse_if_closed};
use crate::machine::{PROSPECTS_PATH, Prospects, Site};
use crate::status::{PROBE_PATIENCE, QUORUM_PATIENCE, ask_coordinators};
use crate::{Config, Machine, Role};

/// Long enough for a new leader of the voters.
const SUBMIT_PATIENCE: Duration = Duration::from_secs(8);

/// A change that an operator asks for. Asking twice is the same as asking once.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    /// Run this many workers in all.
    Rescale(u32),
    /// Take in this machine.
    Add(Machine),
    /// Move all work and copies off the machine of this name.
    Drain(String),
    /// Let it serve again.
    Undrain(String),
    /// Forget it, once it is empty. Its vote first moves to another machine, if it has one.
    Remove(String),
    /// Restart every machine, a zone at a time.
    Restart,
    /// Restart no more.
    CancelRestart,
    /// Use all that is new in the build which every machine runs.
    RaiseVersion,
}

/// The plan, and what remains to be done of it, in words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The time between checkpoints.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    /// The cluster version.
    pub version: ClusterVersion,
    /// Whether a job in SQL may still judge records by the rules of an earlier version.
    #[serde(default)]
    pub is_job_behind_version: bool,
    /// Whether the coordinator has put all that is wanted in force.
    pub is_enacted: bool,
    /// Why the job has not yet committed on just the workers that are wanted, and can be had.
    pub job: Option<String>,
    /// Why it cannot run on all that are wanted. No change waits for that, since it may last until somebody acts.
    pub shortfall: Option<String>,
    /// Whose turn it is to restart.
    pub restart: Option<String>,
    /// Why a machine does not take its turn.
    pub restart_hindrance: Option<String>,
    /// Every machine that has not been removed.
    pub machines: Vec<MachineProgress>,
}

/// One machine of a [`Progress`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineProgress {
    /// What the plan says of it.
    pub planned: PlannedMachine,
    /// What its `weir` runs at, if it is up.
    pub build: Option<Versions>,
    /// How many copies its store holds.
    pub copies: u64,
    /// Their size.
    pub bytes: u64,
    /// What keeps it from serving, or from being empty if it is draining.
    pub remaining: Option<String>,
}

impl MachineProgress {
    /// How it was described, if it was added to the running cluster.
    pub fn description(&self) -> Option<Machine> {
        self.planned.is_added.then(|| Machine::described_in(&self.planned))
    }
}

/// What a command takes first, and sends with its change of any kind, so that this cannot undo a later one.
pub async fn begin(site: &Site) -> Result<Intent> {
    Ok(Intent { id: site.host.random(), after: Some(query(site, LastIntent).await?) })
}

/// Puts a change in the plan. The cluster then carries it out, whatever becomes of the caller.
pub async fn submit(site: &Site, intent: Option<Intent>, request: Request) -> Result<()> {
    let plan = site.host.timeout(SUBMIT_PATIENCE, site.voters.query(ReadPlan)).await;
    let plan = plan.ok().context("the voters do not answer, and nothing was changed: see `weir status`")??;
    let settings = plan.settings.as_ref().context("the cluster is only just being founded: try again")?;
    let config = site.config().following(&plan);
    refuse_if_closed(site).await?;
    if let Request::Add(machine) = &request {
        check_zone(machine, &plan).context("nothing was changed")?;
    }
    let change = match change_of(request, config.clone())? {
        Change::Remove(name) => {
            let addresses = config.machines.iter().map(|it| (it.name.clone(), it.address(Role::Meta))).collect();
            site.voters.removal_of(name, &plan, addresses).await
        }
        change => change,
    };
    let workers = match &change {
        Change::Rescale(workers) => *workers,
        Change::Add(machine) if plan.wanted.machine(&machine.name).is_none() => {
            plan.wanted.workers() + u32::from(machine.workers)
        }
        _ => 0,
    };
    // PostgreSQL has room for only so many prepared transactions, and each worker needs one.
    if config.connections.postgres.is_some() && workers > plan.wanted.workers() {
        let sinks = Systems { sinks: true, ..Systems::default() };
        check_systems(site.job(JobId::FIRST), None, settings, sinks, workers).await.context("nothing was changed")?;
    }
    let submit = async {
        let meta = Meta::join(&site.host, site.config().tool()).await;
        let outcome =
            meta.pursue(site.intent_or_new(intent), async |meta| meta.execute(ChangePlan(change)).await).await;
        site.host.spawn(meta.leave()).detach();
        outcome?.map(drop).context("nothing was changed")
    };
    let outcome = site.host.timeout(SUBMIT_PATIENCE, submit).await;
    outcome.ok().context(UNANSWERED)?
}

/// A machine that names no zone is its own. That must not give a cluster of one zone a second by oversight.
fn check_zone(new: &Machine, plan: &Plan) -> Result<()> {
    let zones = Vec::from_iter(plan.wanted.machines.iter().filter(|it| it.duty != Duty::Removed).map(|it| &it.zone));
    let [first, _, ..] = zones[..] else { return Ok(()) };
    ensure!(
        new.zone.is_some() || zones.iter().any(|zone| *zone != first),
        "All machines are in the zone `{first}`, so say with --zone where this one is, or with `zone` in the API. A \
         second zone gets a copy of every file, and cannot be drained away again"
    );
    Ok(())
}

pub(crate) fn change_of(request: Request, mut config: Config) -> Result<Change> {
    Ok(match request {
        Request::Rescale(workers) => Change::Rescale(workers),
        Request::Add(machine) => {
            let is_voter = machine.roles.contains(&Role::Meta);
            ensure!(!is_voter, weir_catalog::plan::Refusal::NewVoter);
            machine.check().context("nothing was changed")?;
            // The catalog tells a repeated request from a name that is taken.
            if config.machine(&machine.name).is_err() {
                config.machines.push(machine.clone());
                config.check().context("nothing was changed")?;
            }
            Change::Add(config.planned(&machine)?)
        }
        Request::Drain(name) => Change::Drain(name),
        Request::Undrain(name) => Change::Undrain(name),
        Request::Remove(name) => Change::Remove(name),
        Request::Restart => Change::Restart,
        Request::CancelRestart => Change::CancelRestart,
        Request::RaiseVersion => {
            // Weir 0.2.0 sent clear text without asking.
            config.check_clear_text(&Default::default())?;
            Change::RaiseVersion
        }
    })
}

/// How far the cluster is from its plan.
pub async fn progress(site: &Site) -> Result<Progress> {
    let looking = site.host.timeout(QUORUM_PATIENCE, look(site)).await;
    looking.ok().context("the voters do not answer: see `weir status`")?
}

async fn look(site: &Site) -> Result<Progress> {
    let voters = &site.voters;
    let plan = voters.query(ReadPlan).await?;
    let config = site.config().following(&plan);
    let machines: Vec<_> = plan.wanted.machines.iter().filter(|it| it.duty != Duty::Removed).cloned().collect();
    let (sessions, (log, _), coordinator, import, builds, release, loads) = tokio::try_join!(
        voters.query(ListSessions::default()),
        voters.query(Survey),
        voters.query(CurrentCoordinator),
        voters.query(ImportState),
        voters.query(ListBuilds),
        voters.query(JobRelease),
        try_join_all(machines.iter().map(|machine| voters.query(LoadOf(machine.name.clone())))),
    )?;
    let (report, restart_hindrance) =
        tokio::join!(ask_coordinators(&site.host, &config), restart_hindrance(site, &plan, &config));
    let report = report.map(|(_, report)| report);
    // While the job is being laid out again, no coordinator reports.
    let is_sql = config.workers() > 0 && release.program.is_some_and(|program| program.plan.is_some());
    let is_behind = |report: &JobReport| report.cluster_version.is_some_and(|version| version < plan.version);
    let is_job_behind_version = is_sql && report.as_ref().is_none_or(is_behind);
    let is_up = |name: &str| sessions.iter().any(|session| session.is_up && session.node.machine == name);
    let (up, down): (Vec<_>, Vec<_>) = machines.iter().filter(|it| it.workers > 0).partition(|it| is_up(&it.name));
    let suspects = sessions.iter().filter(|it| it.is_suspect && it.node.role == sessions::Role::Worker);
    let suspects = BTreeSet::from_iter(suspects.map(|session| session.node.machine.as_str()));
    let (job, shortfall) = if config.workers() == 0 {
        (None, None)
    } else if config.settings.awaits_import && import != ImportProgress::Over {
        (None, Some("the job waits for `weir import`".to_owned()))
    } else {
        let names = Vec::from_iter(down.iter().map(|machine| machine.name.as_str())).join(", ");
        let ill = Vec::from_iter(up.iter().map(|it| it.name.as_str()).filter(|it| suspects.contains(it))).join(", ");
        let lacks = [("are down", names), ("are suspects", ill)].into_iter().filter(|(_, names)| !names.is_empty());
        let lacks = Vec::from_iter(lacks.map(|(why, names)| format!("machines that {why}: {names}"))).join("; and of ");
        let shortfall = (!lacks.is_empty()).then(|| format!("the job does without the workers of {lacks}"));
        (job_remaining(&plan, &up, &suspects, report), shortfall)
    };

    let leaders = log.leaders();
    let describe = |(planned, load): (PlannedMachine, weir_catalog::extents::Load)| {
        let name = &planned.name;
        let own = || sessions.iter().filter(|session| session.is_up && session.node.machine == *name);
        let leads = own().filter_map(|it| log.broker_of(it.id)).any(|broker| leaders.contains(&Some(broker.id)));
        let remaining = if planned.duty == Duty::Serving {
            let mut roles = planned.roles.iter().chain((planned.workers > 0).then_some(&sessions::Role::Worker));
            let absent = roles.find(|&&role| own().all(|session| session.node.role != role));
            absent.map(|role| format!("the {role} of {name} has not joined"))
        } else if let Some(slot) = plan.membership.slot_leaving(name) {
            Some(vote_remaining(&plan.membership, slot, is_up))
        } else if plan.in_force.duty_of(name) == Duty::Serving {
            Some(format!("the job has not yet left {name}"))
        } else if coordinator.as_ref().is_some_and(|session| session.node.machine == *name) {
            Some(format!("{name} still coordinates the job"))
        } else if leads {
            Some(format!("{name} still leads partitions, since no other broker can"))
        } else {
            (load.copies > 0).then(|| format!("{name} still holds {} copies, {} MiB", load.copies, load.bytes >> 20))
        };
        MachineProgress {
            build: builds.machines.get(name).copied().flatten(),
            planned,
            copies: load.copies,
            bytes: load.bytes,
            remaining,
        }
    };
    Ok(Progress {
        interval: config.settings.interval,
        version: plan.version,
        is_job_behind_version,
        is_enacted: plan.is_enacted(),
        job,
        shortfall,
        restart: restart_remaining(&plan),
        restart_hindrance,
        machines: machines.into_iter().zip(loads).map(describe).collect(),
    })
}

fn vote_remaining(membership: &Membership, slot: usize, is_up: impl Fn(&str) -> bool) -> String {
    let (to, from) = (&membership.members[slot].machine, membership.predecessor(slot).expect("the vote is moving"));
    let moving = format!("the vote of {} is moving to {to}", from.machine);
    if !is_up(to) {
        format!("{moving}, which is down. Start it, or drain and remove it too")
    } else if from.address.is_some() && !is_up(&from.machine) {
        format!(
            "{moving}, but {0} is down. Start it, or if it is gone for good, run `weir remove {0}` again",
            from.machine
        )
    } else {
        moving
    }
}

/// The job may or may not run on `suspects`, and no change waits for either.
fn job_remaining(
    plan: &Plan,
    machines: &[&PlannedMachine],
    suspects: &BTreeSet<&str>,
    report: Option<JobReport>,
) -> Option<String> {
    let Some(report) = report else { return Some("no coordinator leads the job".into()) };
    if let Some(problem) = report.problem {
        return Some(format!("the job is not committing: {problem}"));
    }
    let active = machines.iter().filter(|machine| plan.wanted.resting.as_ref() != Some(&machine.zone));
    let nodes = active.flat_map(|it| {
        (0..it.workers.into()).map(|index| NodeId {
            machine: it.name.clone(),
            role: sessions::Role::Worker,
            index,
            job: JobId::FIRST,
        })
    });
    let running: BTreeSet<_> = report.workers.into_iter().map(|worker| worker.name).collect();
    let nodes = nodes.filter(|node| !suspects.contains(node.machine.as_str()) || running.contains(&node.to_string()));
    let wanted: BTreeSet<_> = nodes.map(|node| node.to_string()).collect();
    if let Some(absent) = wanted.difference(&running).next() {
        return Some(format!("the job runs on {} workers, and not yet on {absent}", running.len()));
    } else if !plan.is_enacted() || (running != wanted && !wanted.is_empty()) {
        // With none to be had, it runs on a spare worker, or on those of the zone that rests.
        return Some("the job is taking a checkpoint to switch at".into());
    }
    let began_at_ms = report.recoveries.back().map(|restart| restart.began_at_ms);
    let has_committed = report.checkpoints.back().map(|checkpoint| checkpoint.committed_at_ms) > began_at_ms;
    (!has_committed).then(|| format!("the job runs on {} workers, and has yet to commit", running.len()))
}

async fn restart_hindrance(site: &Site, plan: &Plan, config: &Config) -> Option<String> {
    let ask = async |machine: &Machine| {
        let answer = site.host.timeout(PROBE_PATIENCE, site.peers.get::<Prospects>(machine, PROSPECTS_PATH)).await;
        Some(format!("on {}, {}", machine.name, answer.ok()??.restart_hindrance?))
    };
    let due = config.machines.iter().filter(|machine| plan.restart_due(&machine.name).is_some());
    join_all(due.map(ask)).await.into_iter().flatten().next()
}

fn restart_remaining(plan: &Plan) -> Option<String> {
    let waiting = &plan.restart.as_ref()?.waiting;
    let (zone, machines) = waiting.first_key_value()?;
    let names = machines.iter().cloned().collect::<Vec<_>>().join(", ");
    Some(format!("zone {zone} restarts {names} once the cluster is whole; zones after it: {}", waiting.len() - 1))
}

#[cfg(test)]
mod tests;
