//! How a cluster is doing. A report needs no quorum: it then says what it cannot know.

mod catalog;
mod files;
mod input;
pub(crate) mod jobs;
mod outlook;
mod problems;
mod show;
mod stores;
mod views;
mod whole;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::extents::Health;
use weir_catalog::health::Verdict;
use weir_catalog::job::{Diary, ImportProgress, Program};
use weir_catalog::log::{Duplicates, Refusals};
use weir_catalog::plan::{Flaw, ReadPlan, Survival};
use weir_engine::report::{JobReport, inspect};
use weir_meta::{ClockSetting, VoterStatus, Voters};
use weir_runtime::{Address, Host};

use self::catalog::read_catalog;
use self::files::{bucket_outages, stale_files, unsound_programs, warnings};
pub use self::outlook::Outlook;
use self::problems::{
    explain_no_quorum, explain_out_of_reach, explain_rejection, explain_unheard_leader, explain_waiting,
};
pub(crate) use self::views::printable;
use crate::machine::{DISK_PATH, DiskReading, FILE_PATH, PROCESSES_PATH, PROSPECTS_PATH, Prospects};
use crate::{Config, Diagnosis, Machine, Overview, Peers, Process, Role};

/// How long a process may take to say how it is.
pub(crate) const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for an election.
pub(crate) const QUORUM_PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const SLOW_CHECKPOINT: &str = "A checkpoint is slow";
/// Begins the problems of machines that cannot take part in the job, for want of the right program.
pub(crate) const UNSOUND_PROGRAM: &str = "The job's program";
/// Begins the problem of voters that have a quorum, and refuse to answer. The reason follows, and then the advice.
pub(crate) const VOTERS_REFUSE: &str = "Nothing can be written or read: ";
/// Begins the problem of a cluster that is closed. The reason follows, and then the advice.
pub(crate) const CLOSED: &str = "Nothing can be written: ";
/// Begins the problem of a report whose credentials are of no use, and which therefore knows nothing.
pub(crate) const UNASKED: &str = "No machine can be asked: ";
/// Begins the problem of a report that reaches most voters, but not their leader. The cluster may well be serving.
pub(crate) const LEADER_UNHEARD: &str = "Most voters answer, but no leader does: ";
/// Begins the problem of a report that reaches too few voters, and cannot tell whether the others run.
pub(crate) const OUT_OF_REACH: &str = "Too few voters answer here: ";

/// A report on a cluster. Its `Display` is a table, and its JSON is what `weir status --json` prints.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// What all the rest comes to.
    pub health: Diagnosis,
    /// The log's brokers, or those of the Apache Kafka that stands in for it.
    #[serde(serialize_with = "show::as_one_string")]
    pub kafka: Vec<Address>,
    /// The ledger's nodes, or the PostgreSQL server that stands in for them.
    #[serde(serialize_with = "show::as_strings")]
    pub ledger: Vec<Address>,
    /// The status page of a running machine.
    pub console: String,
    /// How many files have too few copies. Unknown without a quorum.
    pub missing_copies: Option<u64>,
    /// How many voters may not vote yet, or do not answer.
    pub catching_up: usize,
    /// What it rides out while it is whole. Unknown without a quorum.
    pub survives: Option<Survival>,
    /// The newest epoch that readers see, or 0 before the first. Unknown without a quorum, or, with an outside
    /// sink, without a coordinator that has reached it.
    pub epoch: Option<u64>,
    /// Whether the job has not started, because it waits for `weir import`.
    pub awaits_import: bool,
    /// Whether the bucket keeps a former incarnation's objects, even past their retention, until `weir take-over`.
    pub awaits_take_over: bool,
    /// The time of its newest backup, in milliseconds since 1970.
    pub backup_ms: Option<i64>,
    /// Why it takes no writes, if it is closed.
    pub closed: Option<String>,
    /// The job's program, unless it is the built-in one. Unknown without a quorum. Its plan is left out.
    pub program: Option<Program>,
    /// The machines that were found silent or slow, and have not yet passed their trials.
    pub suspects: BTreeMap<String, Verdict>,
    /// What the topics' rules have refused since the cluster was founded. Empty without a quorum.
    pub refusals: Vec<Refusals>,
    /// By topic, the batches that began a producer's new epoch with a record that it had stored. Empty without a quorum.
    #[serde(default)]
    pub duplicates: BTreeMap<String, Duplicates>,
    /// Whether input outruns the disks or the job.
    pub outlook: Outlook,
    /// All that is amiss, in words.
    pub problems: Vec<String>,
    /// The processes that exist.
    pub processes: Vec<Process>,
    /// The job, as its coordinator sees it.
    pub job: Option<JobReport>,
    /// The jobs that were added to that one. Empty without a quorum.
    pub jobs: Vec<jobs::JobStatus>,
    /// What is amiss on each machine with a process that is not doing its work.
    #[serde(skip)]
    pub(crate) ailments: BTreeMap<String, Vec<String>>,
    /// Those of the machines that said.
    #[serde(skip)]
    pub(crate) disks: BTreeMap<String, DiskReading>,
    #[serde(skip)]
    pub(crate) stores: Option<Health>,
    #[serde(skip)]
    pub(crate) flaws: Vec<Flaw>,
    /// The zones that should take new copies, and whether each has a store that does.
    #[serde(skip)]
    pub(crate) store_zones: BTreeMap<String, bool>,
    /// Whether the next loss could take the last broker, ledger node, coordinator or worker, since the others are down.
    #[serde(skip)]
    pub(crate) lacks_stand_in: bool,
    /// The added jobs of which the next loss could take the last coordinator or worker.
    #[serde(skip)]
    pub(crate) exposed_jobs: Vec<String>,
    #[serde(skip)]
    pub(crate) diary: Diary,
    /// When it was gathered, in milliseconds since 1970. Like the diary, it goes by the voters' clocks if they answer.
    #[serde(skip)]
    pub(crate) at_ms: i64,
    #[serde(skip)]
    pub(crate) unready_stores: usize,
    /// Whether a machine has yet to make its first copy of the job's program.
    #[serde(skip)]
    pub(crate) is_copying: bool,
    /// Whether any process has said that the cluster's bucket fails it.
    #[serde(skip)]
    pub(crate) is_bucket_failing: bool,
}

impl Status {
    /// Asks the machines of `config`.
    pub fn of(config: &Config) -> Status {
        Status::with_processes(config, Vec::new())
    }

    /// The process that leads `role`, which is `meta` or `coordinator`. For `log`, the first that leads a partition.
    pub fn leader(&self, role: Role) -> Option<&Process> {
        self.processes.iter().find(|process| process.role == role && process.leader && process.job.is_none())
    }

    pub(crate) fn with_processes(config: &Config, known: Vec<Process>) -> Status {
        let (credentials, refusal) = match config.operator_credentials() {
            Ok(credentials) => (credentials, None),
            Err(error) => (None, Some(format!("{UNASKED}{error:#}."))),
        };
        let gather = async |host| Status::gather(&host, config, known).await;
        let mut status = weir_runtime::real::run_as(".".as_ref(), credentials, gather);
        if let Some(refusal) = refusal {
            status.problems.insert(0, refusal);
            status.health = Overview::new(config, &status, status.at_ms).health;
        }
        status
    }

    /// Machines that have none of the `known` processes are asked for theirs.
    pub(crate) async fn gather(host: &Host, config: &Config, known: Vec<Process>) -> Status {
        let voters = Voters::of(host, &config.tool());
        let peers = Peers::new(host, config.realm());
        let lists = join_all(config.machines.iter().map(|machine| processes_of(host, &peers, machine, &known)));
        // A call that is given up ends all others on its connection.
        let clocks = Voters::of(host, &config.tool());
        let (lists, votes, job, clock) = tokio::join!(
            lists,
            voters.status(PROBE_PATIENCE),
            ask_coordinators(host, config),
            ClockSetting::own(host).checked(host, &clocks, PROBE_PATIENCE)
        );
        let (lists, rejections): (Vec<_>, Vec<_>) = lists.into_iter().unzip();
        let asked: BTreeMap<_, _> = config.machines.iter().map(|machine| machine.name.clone()).zip(lists).collect();
        let may_have_quorum = votes.iter().flatten().filter(|vote| !vote.is_gated).count() > votes.len() / 2;
        // Voters that wait for the stores tell only the plan, and only the plan may know of the machines that they lack.
        let (answer, plan) = match may_have_quorum {
            true => tokio::join!(
                host.timeout(QUORUM_PATIENCE, read_catalog(&voters)).map(Result::ok),
                host.timeout(QUORUM_PATIENCE, voters.query(ReadPlan)).map(|plan| plan.ok()?.ok())
            ),
            false => (None, None),
        };
        // The leader may have been cut off from here, or elected, since the voters were asked.
        let is_outdated = may_have_quorum && answer.is_none() && votes.iter().all(Option::is_some);
        let votes = if is_outdated { voters.status(PROBE_PATIENCE).await } else { votes };
        let (mut catalog, problem) = match answer {
            Some(Ok(catalog)) => (Some(catalog), None),
            Some(Err(rewound)) => (None, Some(format!("{VOTERS_REFUSE}{rewound}."))),
            None => {
                let (rejection, out_of_reach) = tokio::join!(
                    explain_rejection(host, &peers, config, &votes),
                    explain_out_of_reach(host, config, &votes, &asked)
                );
                let doubt = rejection.or(explain_unheard_leader(config, &votes)).or(out_of_reach);
                (None, Some(doubt.unwrap_or_else(|| explain_no_quorum(&votes))))
            }
        };

        let plan = catalog.as_ref().map(|catalog| catalog.plan.clone()).or(plan);
        let current = plan.as_ref().map(|plan| config.following(plan));
        let config = current.as_ref().unwrap_or(config);
        // Only machines that were added since `config` was written have yet to be asked.
        let lists = join_all(config.machines.iter().map(async |machine| match asked.get(&machine.name) {
            Some(list) => list.clone(),
            None => processes_of(host, &peers, machine, &known).await.0,
        }))
        .await;
        let is_awake = |list: &Vec<Process>| list.first().is_some_and(|process| !process.paused);
        let awake = Vec::from_iter(config.machines.iter().zip(&lists).filter(|(_, it)| is_awake(it)).map(|it| it.0));
        let check_census = async {
            if let Some(catalog) = &mut catalog {
                stores::check_census(host, config, &voters, catalog, &awake).await;
            }
        };
        let ((), files, disks, prospects) = tokio::join!(
            check_census,
            ask_each(host, &peers, &awake, FILE_PATH),
            ask_each(host, &peers, &awake, DISK_PATH),
            ask_each::<Prospects>(host, &peers, &awake, PROSPECTS_PATH)
        );
        let job = job.and_then(|(machine, report)| Some((config.machine(&machine.name).ok()?, report)));
        let job = if job.is_none() && has_new_coordinator(config, &asked) {
            ask_coordinators(host, config).await
        } else {
            job
        };

        let console = awake.first().copied().unwrap_or(&config.machines[0]).console_url(host.credentials().is_some());
        let mut status = Status {
            kafka: match &config.connections.kafka {
                Some(kafka) => kafka.brokers.clone(),
                None => config.addresses(Role::Log),
            },
            ledger: match &config.connections.postgres {
                Some(postgres) => vec![Address::new(&postgres.host, postgres.port)],
                None => config.addresses(Role::Ledger),
            },
            console,
            missing_copies: catalog.as_ref().map(|catalog| catalog.stores.missing_copies),
            catching_up: votes.iter().filter(|vote| vote.is_none_or(|vote| vote.is_catching_up)).count(),
            epoch: catalog.as_ref().map(|catalog| catalog.epoch),
            awaits_import: config.settings.awaits_import
                && catalog.as_ref().is_some_and(|it| it.import != ImportProgress::Over),
            awaits_take_over: config.connections.s3.is_some()
                && catalog.as_ref().is_some_and(|it| it.stores.shares_objects),
            backup_ms: catalog.as_ref().and_then(|catalog| catalog.backup_ms),
            closed: catalog.as_ref().and_then(|catalog| catalog.closure.as_ref().map(ToString::to_string)),
            program: catalog
                .as_ref()
                .and_then(|catalog| catalog.release.program.clone())
                .map(|it| Program { plan: None, ..it }),
            problems: problem.into_iter().chain(host.credentials().and_then(|it| it.warning())).collect(),
            processes: lists.concat(),
            disks,
            stores: catalog.as_ref().map(|catalog| catalog.stores.clone()),
            diary: catalog.as_ref().map(|catalog| catalog.diary.clone()).unwrap_or_default(),
            ..Status::default()
        };
        if let Some(plan) = plan.filter(|plan| plan.is_founded()) {
            status.examine_shape(&plan.wanted);
        }
        if !status.problems.iter().any(|problem| problem.starts_with(UNASKED)) {
            status
                .problems
                .extend(rejections.into_iter().flatten().map(|cause| format!("Look at the certificates: {cause}.")));
        }
        status.mark_leader(Role::Meta, leading_voter(config, &votes));
        for machine in &config.machines {
            let vote = config.voter(machine).and_then(|voter| votes[voter.slot]);
            status.examine(machine, vote, catalog.as_ref());
        }
        if let Some(catalog) = &catalog {
            let leading = catalog.leading_brokers();
            for machine in config.machines_with(Role::Log).filter(|it| leading.contains(&&it.address(Role::Log))) {
                status.mark_leader(Role::Log, Some(machine));
            }
            status.examine_stores(&catalog.stores);
            status.examine_zones(config, catalog);
            status.lacks_stand_in = whole::lacks_stand_in(config, catalog);
            status.exposed_jobs = whole::exposed_jobs(catalog);
            status.refusals = catalog.refusals.clone();
            status.duplicates = catalog.duplicates.clone();
            status.problems.extend(input::recent_refusals(&catalog.refusals));
            status.problems.extend(catalog.unheard_systems(config));
        }
        let is_told = job.as_ref().is_some_and(|(_, report)| report.bucket_problem.is_some());
        let outages = bucket_outages(&prospects).filter(|_| !is_told);
        status.problems.extend(unsound_programs(&prospects).chain(outages).chain(warnings(&prospects)));
        status.is_copying = status.program.is_some() && prospects.values().any(|it| it.is_copying);
        status.problems.extend(stale_files(&files));
        if let Some(closure) = &status.closed {
            status.problems.insert(0, format!("{CLOSED}{closure}."));
        } else if status.awaits_import {
            status.problems.extend(catalog.as_ref().map(|catalog| explain_waiting(&catalog.import)));
        } else if config.workers() > 0 {
            status.examine_job(job);
            let committed = status.job.as_ref().filter(|job| job.generation.0 > 0).map(|job| job.committed.0);
            if config.connections.postgres.is_some() {
                // Only a coordinator that has been through to the server knows what readers see there.
                status.epoch = committed;
            } else if status.epoch == Some(0) {
                // The job may write only to topics, or to sinks of its own.
                status.epoch = status.epoch.max(committed);
            }
        }
        status.is_bucket_failing = prospects.values().any(|it| it.bucket_problem.is_some())
            || status.job.as_ref().is_some_and(|job| job.bucket_problem.is_some());
        status.outlook = Outlook::new(catalog.as_ref().and_then(|catalog| catalog.room), status.job.as_ref());
        status.problems.extend(status.outlook.problems());
        status.at_ms = clock.now_ms(host);
        let listed = catalog.map(|catalog| catalog.jobs).unwrap_or_default();
        status.jobs = jobs::JobStatus::gather(host, config, listed, status.at_ms).await;
        for process in status.processes.iter_mut().filter(|process| process.role == Role::Coordinator) {
            let job = status.jobs.iter().find(|job| process.job.as_ref() == Some(&job.name));
            process.leader |= job.is_some_and(|job| job.leader.as_ref() == Some(&process.machine));
        }
        status.health = Overview::new(config, &status, status.at_ms).health;
        status
    }

    fn mark_leader(&mut self, role: Role, leader: Option<&Machine>) {
        for process in self.processes.iter_mut().filter(|process| process.role == role && process.job.is_none()) {
            process.leader |= leader.is_some_and(|machine| machine.name == process.machine);
        }
    }
}

/// One that was deposed may not know it yet, so the highest term wins.
fn leading_voter<'a>(config: &'a Config, votes: &[Option<VoterStatus>]) -> Option<&'a Machine> {
    let votes = config.machines_with(Role::Meta).zip(votes).filter_map(|(machine, vote)| Some((machine, (*vote)?)));
    Some(votes.filter(|(_, vote)| vote.is_leader).max_by_key(|(_, vote)| vote.term)?.0)
}

fn has_new_coordinator(config: &Config, asked: &BTreeMap<String, Vec<Process>>) -> bool {
    config.machines_with(Role::Coordinator).any(|machine| !asked.contains_key(&machine.name))
}

/// Likewise, the highest generation wins.
pub(crate) async fn ask_coordinators<'a>(host: &Host, config: &'a Config) -> Option<(&'a Machine, JobReport)> {
    let ask = async |machine: &'a Machine| {
        let address = machine.address(Role::Coordinator);
        Some((machine, inspect(host, config.realm(), address, PROBE_PATIENCE).await?))
    };
    let reports = join_all(config.machines_with(Role::Coordinator).map(ask)).await;
    reports.into_iter().flatten().max_by_key(|(_, report)| report.generation)
}

/// The page at `path` of each of `machines` that answers, by name.
async fn ask_each<T: DeserializeOwned>(
    host: &Host,
    peers: &Peers,
    machines: &[&Machine],
    path: &str,
) -> BTreeMap<String, T> {
    let ask = async |machine: &&Machine| {
        Some((machine.name.clone(), host.timeout(PROBE_PATIENCE, peers.get(machine, path)).await.ok()??))
    };
    join_all(machines.iter().map(ask)).await.into_iter().flatten().collect()
}

/// If it names none, the second part may say that it runs all the same, and why it cannot be asked.
async fn processes_of(
    host: &Host,
    peers: &Peers,
    machine: &Machine,
    known: &[Process],
) -> (Vec<Process>, Option<String>) {
    let own: Vec<_> = known.iter().filter(|process| process.machine == machine.name).cloned().collect();
    if !own.is_empty() {
        return (own, None);
    }
    let ask = async {
        match peers.get(machine, PROCESSES_PATH).await {
            Some(processes) => (processes, None),
            None if host.credentials().is_some() => (Vec::new(), peers.rejection(machine).await),
            None => Default::default(),
        }
    };
    host.timeout(PROBE_PATIENCE, ask).await.unwrap_or_default()
}
