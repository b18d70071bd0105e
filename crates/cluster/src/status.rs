//! How a cluster is doing. A report needs no quorum: it then says what it cannot know.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use serde::{Serialize, Serializer};
use weir_catalog::changes::Rewound;
use weir_catalog::extents::{Census, Health};
use weir_catalog::job::{Diary, ImportProgress, ImportState, ReadDiary};
use weir_catalog::ledger::Head;
use weir_catalog::log::{Layout, Survey};
use weir_catalog::plan::{Plan, ReadPlan};
use weir_catalog::sessions::{ListSessions, Session};
use weir_engine::report::{JobReport, inspect};
use weir_meta::{VoterStatus, Voters};
use weir_runtime::{Address, Host};

use crate::machine::PROCESSES_PATH;
use crate::{Config, Diagnosis, Machine, Node, Overview, Peers, Process, Role};

/// How long a process may take to say how it is.
pub(crate) const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for an election.
pub(crate) const QUORUM_PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const SLOW_CHECKPOINT: &str = "A checkpoint is slow";

/// A report on a cluster. Its `Display` is a table, and its JSON is what `weir status --json` prints.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// What all the rest comes to. The console's knows the disks too.
    pub health: Diagnosis,
    /// The log's brokers, or those of the Apache Kafka that stands in for it.
    #[serde(serialize_with = "as_one_string")]
    pub kafka: Vec<Address>,
    /// The ledger's nodes, or the PostgreSQL server that stands in for them.
    #[serde(serialize_with = "as_strings")]
    pub ledger: Vec<Address>,
    /// The status page of a running machine.
    pub console: String,
    /// How many files have too few copies. Unknown without a quorum.
    pub missing_copies: Option<u64>,
    /// How many voters may not vote yet, or do not answer.
    pub catching_up: usize,
    /// The newest epoch that readers see, or 0 before the first. Unknown without a quorum, or, with an outside
    /// sink, without a coordinator that has reached it.
    pub epoch: Option<u64>,
    /// Whether the job has not started, because it waits for `weir import`.
    pub awaits_import: bool,
    /// All that is amiss, in words.
    pub problems: Vec<String>,
    /// The processes that exist.
    pub processes: Vec<Process>,
    /// The job, as its coordinator sees it.
    pub job: Option<JobReport>,
    /// What is amiss on each machine with a process that is not doing its work.
    #[serde(skip)]
    pub(crate) ailments: BTreeMap<String, Vec<String>>,
    #[serde(skip)]
    pub(crate) stores: Option<Health>,
    #[serde(skip)]
    pub(crate) diary: Diary,
    #[serde(skip)]
    pub(crate) unready_stores: usize,
}

/// What only the voters' leader can tell.
struct Catalog {
    sessions: Vec<Session>,
    stores: Health,
    log: Layout,
    epoch: u64,
    import: ImportProgress,
    diary: Diary,
    plan: Plan,
}

impl Status {
    /// Asks the machines of `config`.
    pub fn of(config: &Config) -> Status {
        Status::with_processes(config, Vec::new())
    }

    /// Whether every file has all its copies, and every voter may vote.
    pub fn is_whole(&self) -> bool {
        self.missing_copies == Some(0) && self.catching_up == 0
    }

    /// The process that leads `role`, which is `meta` or `coordinator`. For `log`, the first that leads a partition.
    pub fn leader(&self, role: Role) -> Option<&Process> {
        self.processes.iter().find(|process| process.role == role && process.leader)
    }

    pub(crate) fn with_processes(config: &Config, known: Vec<Process>) -> Status {
        let (credentials, refusal) = match config.operator_credentials() {
            Ok(credentials) => (credentials, None),
            Err(error) => (None, Some(format!("No machine can be asked: {error:#}."))),
        };
        let gather = async |host| Status::gather(&host, config, known).await;
        let mut status = weir_runtime::real::run_as(".".as_ref(), credentials, gather);
        status.problems.splice(..0, refusal);
        status
    }

    /// Machines that have none of the `known` processes are asked for theirs.
    pub(crate) async fn gather(host: &Host, config: &Config, known: Vec<Process>) -> Status {
        let voters = Voters::new(host, config.id, &config.addresses(Role::Meta));
        let peers = Peers::new(host);
        let lists = join_all(config.machines.iter().map(|machine| processes_of(host, &peers, machine, &known)));
        let (lists, votes, job) = tokio::join!(lists, voters.status(PROBE_PATIENCE), ask_coordinators(host, config));
        let asked: BTreeMap<_, _> = config.machines.iter().map(|machine| machine.name.clone()).zip(lists).collect();
        let may_have_quorum = votes.iter().flatten().filter(|vote| !vote.is_gated).count() > votes.len() / 2;
        let answer = match may_have_quorum {
            true => host.timeout(QUORUM_PATIENCE, read_catalog(&voters)).await.ok(),
            false => None,
        };
        let (catalog, problem) = match answer {
            Some(Ok(catalog)) => (Some(catalog), None),
            Some(Err(rewound)) => (None, Some(format!("Nothing can be written or read: {rewound}."))),
            None => (None, Some(explain_no_quorum(&votes))),
        };

        let current = catalog.as_ref().map(|catalog| config.following(&catalog.plan));
        let config = current.as_ref().unwrap_or(config);
        // Only machines that were added since `config` was written have yet to be asked.
        let lists = join_all(config.machines.iter().map(async |machine| match asked.get(&machine.name) {
            Some(list) => list.clone(),
            None => processes_of(host, &peers, machine, &known).await,
        }))
        .await;
        let job = job.and_then(|(machine, report)| Some((config.machine(&machine.name).ok()?, report)));
        let job = if job.is_none() && has_new_coordinator(config, &asked) {
            ask_coordinators(host, config).await
        } else {
            job
        };

        let is_awake = |list: &Vec<Process>| list.first().is_some_and(|process| !process.paused);
        let console =
            config.machines[lists.iter().position(is_awake).unwrap_or(0)].console_url(host.credentials().is_some());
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
            problems: problem.into_iter().chain(host.credentials().and_then(|it| it.warning())).collect(),
            processes: lists.concat(),
            stores: catalog.as_ref().map(|catalog| catalog.stores.clone()),
            diary: catalog.as_ref().map(|catalog| catalog.diary.clone()).unwrap_or_default(),
            ..Status::default()
        };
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
        }
        if status.awaits_import {
            status.problems.extend(catalog.as_ref().map(|catalog| explain_waiting(&catalog.import)));
        } else if config.workers() > 0 {
            status.examine_job(job);
            if config.connections.postgres.is_some() {
                // Only a coordinator that has been through to the server knows what readers see there.
                let recovered = status.job.as_ref().filter(|job| job.generation.0 > 0);
                status.epoch = recovered.map(|job| job.committed.0);
            }
        }
        status.health = Overview::new(config, &status, &[], host.wall_clock_ms()).health;
        status
    }

    fn mark_leader(&mut self, role: Role, leader: Option<&Machine>) {
        for process in self.processes.iter_mut().filter(|process| process.role == role) {
            process.leader |= leader.is_some_and(|machine| machine.name == process.machine);
        }
    }

    fn examine_job(&mut self, job: Option<(&Machine, JobReport)>) {
        let Some((machine, report)) = job else { return self.problems.push("No coordinator leads the job.".into()) };
        self.mark_leader(Role::Coordinator, Some(machine));
        self.problems.extend(report.problem.iter().map(|problem| format!("The job is not committing: {problem}")));
        self.problems.extend(report.bucket_problem.iter().map(|problem| format!("The bucket fails: {problem}")));
        self.problems.extend(report.straggler.iter().map(|straggler| format!("{SLOW_CHECKPOINT}: {straggler}")));
        self.job = Some(report);
    }

    fn examine(&mut self, machine: &Machine, vote: Option<VoterStatus>, catalog: Option<&Catalog>) {
        let name = &machine.name;
        let own: Vec<_> = self.processes.iter().filter(|process| process.machine == *name).collect();
        let ailment = |node: Node| match own.iter().skip(1).find(|process| process.dir.ends_with(node.name())) {
            None => Some("is not running: see its log"),
            Some(process) if process.paused => Some("is paused"),
            Some(_) if node.role == Role::Meta => vote.is_none().then_some("does not answer"),
            Some(_) => (!catalog?.has_joined(machine, node)).then_some("has not joined the cluster"),
        };
        let problems = match own.first() {
            None => vec![format!("Machine {name} is down.")],
            Some(process) if process.paused => vec![format!("Machine {name} is paused.")],
            Some(_) => {
                let describe = |node: Node| Some(format!("On {name}, {} {}.", node.name(), ailment(node)?));
                machine.nodes().filter_map(describe).collect()
            }
        };
        self.ailments.extend((!problems.is_empty()).then(|| (name.clone(), problems.clone())));
        self.problems.extend(problems);
    }

    fn examine_stores(&mut self, health: &Health) {
        let stores = self.processes.iter().filter(|process| process.role == Role::Store && !process.paused);
        self.unready_stores = stores.count().saturating_sub(health.ready_stores);
        let counts = [
            (self.unready_stores, "stores have not yet checked their disks."),
            (health.full_stores, "stores are out of space: free some, or shorten `retention`."),
            (health.unavailable as usize, "files have no copy on a running machine: start the machines that are down."),
        ];
        self.problems
            .extend(counts.iter().filter(|(count, _)| *count > 0).map(|(count, text)| format!("{count} {text}")));
    }
}

impl Catalog {
    fn leading_brokers(&self) -> Vec<&Address> {
        let leaders = self.log.leaders();
        let leading = self.log.brokers.iter().filter(|broker| leaders.contains(&Some(broker.id)));
        leading.map(|broker| &broker.address).collect()
    }

    fn has_joined(&self, machine: &Machine, node: Node) -> bool {
        self.sessions.iter().filter(|session| session.is_up).any(|Session { node: joined, .. }| {
            joined.machine == machine.name
                && Some(joined.role) == node.role.in_sessions()
                && joined.index == u32::from(node.index)
        })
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
        Some((machine, inspect(host, config.id.realm(), address, PROBE_PATIENCE).await?))
    };
    let reports = join_all(config.machines_with(Role::Coordinator).map(ask)).await;
    reports.into_iter().flatten().max_by_key(|(_, report)| report.generation)
}

async fn read_catalog(voters: &Voters) -> Result<Catalog, Rewound> {
    let (sessions, stores, log, epoch, import, diary, plan) = tokio::join!(
        voters.query(ListSessions::default()),
        voters.query(Census),
        voters.query(Survey),
        voters.query(Head),
        voters.query(ImportState),
        voters.query(ReadDiary),
        voters.query(ReadPlan)
    );
    Ok(Catalog {
        sessions: sessions?,
        stores: stores?,
        log: log?.0,
        epoch: epoch?.0,
        import: import?,
        diary: diary?,
        plan: plan?,
    })
}

async fn processes_of(host: &Host, peers: &Peers, machine: &Machine, known: &[Process]) -> Vec<Process> {
    let own: Vec<_> = known.iter().filter(|process| process.machine == machine.name).cloned().collect();
    if !own.is_empty() {
        return own;
    }
    host.timeout(PROBE_PATIENCE, peers.get(machine, PROCESSES_PATH)).await.ok().flatten().unwrap_or_default()
}

fn explain_waiting(import: &ImportProgress) -> String {
    match import {
        ImportProgress::Staged(parts) if parts.is_complete() => {
            format!(
                "The job waits for a coordinator to join its import: {parts}. If this lasts, see logs/coordinator.log."
            )
        }
        ImportProgress::Staged(parts) => format!(
            "The job waits for its first state: {parts}. Run `weir import --part I/{}` for each, unless that is running.",
            parts.plan.parts
        ),
        _ => "The job waits for its first state: run `weir import`, unless that is running.".into(),
    }
}

fn explain_no_quorum(votes: &[Option<VoterStatus>]) -> String {
    let answering = votes.iter().flatten().count();
    let ready = votes.iter().flatten().filter(|vote| !vote.is_catching_up).count();
    let advice = if answering < votes.len() {
        "Start the machines that are down: a voter that has restarted waits for a majority of the others."
    } else {
        "If this lasts, the cluster was never formatted, or too many voters lost their disks: see logs/meta.log."
    };
    format!(
        "There is no quorum, so nothing can be written or read. Of {} voters, {answering} answer and {ready} may vote. {advice}",
        votes.len()
    )
}

impl fmt::Display for Status {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}", self.health.sentence)?;
        self.health.advice.iter().try_for_each(|advice| writeln!(out, "{advice}"))?;
        if !self.processes.is_empty() {
            writeln!(out, "\n{:<10} {:<12} {:>8}  {:<7} FOLDER", "MACHINE", "ROLE", "PID", "")?;
        }
        for Process { machine, role, pid, dir, leader, paused, .. } in &self.processes {
            let note = [(*paused, "paused"), (*leader, "leader")].into_iter().find(|note| note.0).unwrap_or_default().1;
            writeln!(out, "{machine:<10} {role:<12} {pid:>8}  {note:<7} {}", dir.display())?;
        }
        let known = |number: Option<u64>| number.map_or("unknown".to_owned(), |number| number.to_string());
        writeln!(out, "\nkafka           {}", joined(&self.kafka))?;
        writeln!(out, "ledger          {}", joined(&self.ledger))?;
        writeln!(out, "console         {}", self.console)?;
        writeln!(out, "epoch           {}", known(self.epoch))?;
        if let Some(watermark_ms) = self.job.as_ref().and_then(|job| job.watermark_ms) {
            writeln!(out, "watermark       {}", show_time(watermark_ms))?;
        }
        writeln!(out, "missing copies  {}", known(self.missing_copies))?;
        writeln!(out, "catching up     {}", self.catching_up)?;
        write!(out, "\nThe cluster is {}.", if self.is_whole() { "whole" } else { "not whole" })?;
        self.problems.iter().try_for_each(|problem| write!(out, "\n{problem}"))
    }
}

/// A job's times may be any number, and only some have a date.
fn show_time(time_ms: i64) -> String {
    const YEAR_10000_MS: i64 = 253_402_300_800_000;
    if !(0..YEAR_10000_MS).contains(&time_ms) {
        return format!("{time_ms} ms");
    }
    format!("{time_ms} ms, {}", humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms as u64)))
}

fn joined(addresses: &[Address]) -> String {
    addresses.iter().map(Address::to_string).collect::<Vec<_>>().join(",")
}

fn as_one_string<S: Serializer>(addresses: &[Address], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&joined(addresses))
}

fn as_strings<S: Serializer>(addresses: &[Address], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(addresses.iter().map(Address::to_string))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watermark_line(watermark_ms: Option<i64>) -> Option<String> {
        let status = Status { job: Some(JobReport { watermark_ms, ..JobReport::default() }), ..Status::default() };
        status.to_string().lines().find_map(|line| Some(line.strip_prefix("watermark")?.trim().to_owned()))
    }

    #[test]
    fn the_watermark_is_shown_if_the_job_has_one() {
        assert_eq!(watermark_line(None), None);
        assert_eq!(watermark_line(Some(86_401_500)).unwrap(), "86401500 ms, 1970-01-02T00:00:01.500Z");
        assert_eq!(watermark_line(Some(-5)).unwrap(), "-5 ms");
        assert_eq!(watermark_line(Some(1 << 60)).unwrap(), "1152921504606846976 ms");
    }
}
