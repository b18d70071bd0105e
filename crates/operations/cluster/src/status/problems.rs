//! What is amiss, in words.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::IpAddr;

use futures::future::join_all;
use tokio::net::TcpStream;
use weir_catalog::extents::Health;
use weir_catalog::health::{Ailment, Verdict};
use weir_catalog::job::ImportProgress;
use weir_catalog::plan::Blueprint;
use weir_engine::report::JobReport;
use weir_meta::VoterStatus;
use weir_runtime::Host;

use super::catalog::Catalog;
use super::{LEADER_UNHEARD, OUT_OF_REACH, PROBE_PATIENCE, SLOW_CHECKPOINT, Status, UNASKED, VOTERS_REFUSE};
use crate::{Config, Machine, Node, Peers, Process, Role};

const MOST_NAMED_OBJECTS: usize = 5;

impl Status {
    pub(super) fn examine_shape(&mut self, shape: &Blueprint) {
        self.flaws = shape.flaws();
        self.survives = self.flaws.is_empty().then(|| shape.promise());
        self.problems.extend(self.flaws.iter().map(|flaw| format!("The cluster's shape is unsafe: {flaw}.")));
    }

    pub(super) fn examine_job(&mut self, job: Option<(&Machine, JobReport)>) {
        let Some((machine, report)) = job else { return self.problems.push("No coordinator leads the job.".into()) };
        self.mark_leader(Role::Coordinator, Some(machine));
        self.problems.extend(report.problem.iter().map(|problem| format!("The job is not committing: {problem}")));
        self.problems.extend(report.bucket_problem.iter().map(|problem| format!("The bucket fails: {problem}")));
        self.problems.extend(report.straggler.iter().map(|straggler| format!("{SLOW_CHECKPOINT}: {straggler}")));
        self.problems.extend(super::input::held_watermark(&report.holdups));
        self.problems.extend(super::views::stopped_views(&report.stopped_views));
        self.job = Some(report);
    }

    pub(super) fn examine(&mut self, machine: &Machine, vote: Option<VoterStatus>, catalog: Option<&Catalog>) {
        let name = &machine.name;
        let own: Vec<_> = self.processes.iter().filter(|process| process.machine == *name).collect();
        let ailment = |node: Node| match own.iter().skip(1).find(|process| process.dir.ends_with(node.name())) {
            None => Some("is not running: see its log"),
            Some(process) if process.paused => Some("is paused"),
            Some(_) if node.role == Role::Meta => vote.is_none().then_some("does not answer"),
            Some(_) if node.role == Role::Store && catalog?.silent_stores.contains(name) => Some("does not answer"),
            Some(_) => (!catalog?.has_joined(machine, node)).then_some("is not in touch with the voters"),
        };
        let problems = match own.first() {
            None => vec![match catalog.and_then(|catalog| catalog.other_host_of(machine)) {
                Some(host) => format!(
                    "Machine {name} is down at {}, and a machine of that name runs at {host}. If it has moved, edit \
                     cluster.toml.",
                    machine.host
                ),
                None => format!("Machine {name} is down."),
            }],
            Some(process) if process.paused => vec![format!("Machine {name} is paused.")],
            Some(_) => {
                let describe = |node: Node| Some(format!("On {name}, {} {}.", node.name(), ailment(node)?));
                let failure = self.disks.get(name).and_then(|disk| disk.failure());
                let failure = failure.map(|error| format!("The disk of {name} fails: {error}."));
                failure.into_iter().chain(machine.nodes().filter_map(describe)).collect()
            }
        };
        self.ailments.extend((!problems.is_empty()).then(|| (name.clone(), problems)));
        self.suspects.extend(catalog.and_then(|catalog| Some((name.clone(), catalog.suspects.get(name)?.verdict))));
        self.problems.extend(self.problems_of(name));
    }

    /// What is amiss with the processes of `machine`, and what it was found to be.
    pub(crate) fn problems_of(&self, machine: &str) -> Vec<String> {
        let ailments = self.ailments.get(machine).cloned().unwrap_or_default();
        // An ailment says why it is silent.
        let verdict = self.suspects.get(machine).filter(|it| it.ailment != Ailment::Silent || ailments.is_empty());
        let verdict = verdict.map(|verdict| format!("Machine {machine} {verdict}. {}", consequence(*verdict)));
        verdict.into_iter().chain(ailments).collect()
    }

    /// Leaves out that `machines` fell silent, which is no news to whoever has just brought them back.
    pub(crate) fn excuse_silence_of(&mut self, machines: &[Machine]) {
        for Machine { name, .. } in machines {
            if self.suspects.get(name).is_some_and(|verdict| verdict.ailment == Ailment::Silent) {
                let told = self.problems_of(name);
                self.problems.retain(|problem| !told.contains(problem));
            }
        }
    }

    /// Its store decides, since it keeps a reserve that depends on the disk. Without a quorum, only the free bytes are known.
    pub(crate) fn is_disk_full(&self, machine: &str) -> bool {
        let is_said = self.stores.iter().flat_map(|stores| &stores.full_machines).any(|it| it == machine);
        self.disks.get(machine).is_some_and(|disk| {
            // A store says the same if its folder is gone.
            let most_free = weir_store::Settings::new(1, 1).full_at(disk.used_bytes + disk.free_bytes);
            is_said && disk.free_bytes <= most_free || disk.is_exhausted()
        })
    }

    pub(super) fn examine_stores(&mut self, health: &Health) {
        let stores = self.processes.iter().filter(|process| process.role == Role::Store && !process.paused);
        self.unready_stores = stores.count().saturating_sub(health.ready_stores);
        let full = self.disks.keys().filter(|name| self.is_disk_full(name));
        self.problems.extend(Vec::from_iter(full.map(|name| format!("The disk of {name} is full."))));
        let counts = [
            (self.unready_stores, "stores have not yet checked their disks."),
            (health.full_stores, "stores are out of space: free some, or shorten `retention`."),
            (health.unavailable as usize, "files have no copy on a running machine: start the machines that are down."),
        ];
        self.problems
            .extend(counts.iter().filter(|(count, _)| *count > 0).map(|(count, text)| format!("{count} {text}")));
        if health.stuck_copy_bytes > 0 {
            self.problems.push(format!(
                "Retention frees no room, because {} MiB of the topics that keep their records longer must be copied first. \
                 Make twice as much room, or shorten their `retention.ms`.",
                health.stuck_copy_bytes.div_ceil(1 << 20)
            ));
        }
        let lost = &health.lost_objects;
        if !lost.is_empty() {
            self.problems.push(format!(
                "The bucket has lost or damaged {} objects, whose records or state cannot be read. Put back {}.",
                lost.len(),
                lost[..lost.len().min(MOST_NAMED_OBJECTS)].join(", ")
            ));
        }
    }
}

fn consequence(verdict: Verdict) -> &'static str {
    match verdict.ailment {
        Ailment::Disk => "It gets no new copies until it has kept up with trial writes.",
        Ailment::Stalls => "Others do its work. It is tried again, less and less often.",
        _ => "Others do its work until it has kept up with trial traffic.",
    }
}

pub(super) fn explain_waiting(import: &ImportProgress) -> String {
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

/// Machines that refuse this computer's certificate or deployment, or whose own it refuses, are not down.
pub(super) async fn explain_rejection(
    host: &Host,
    peers: &Peers,
    config: &Config,
    votes: &[Option<VoterStatus>],
) -> Option<String> {
    if votes.iter().any(Option::is_some) {
        return None;
    }
    let ask = async |machine: &Machine| {
        let cause = host.timeout(PROBE_PATIENCE, peers.rejection(machine)).await.ok()??;
        Some(format!("{UNASKED}{cause}."))
    };
    join_all(config.machines_with(Role::Meta).map(ask)).await.into_iter().flatten().next()
}

/// The voters that answer are enough to have a leader, and it may be one that only this computer does not reach.
pub(super) fn explain_unheard_leader(config: &Config, votes: &[Option<VoterStatus>]) -> Option<String> {
    let voters = config.machines_with(Role::Meta).zip(votes);
    let silent = Vec::from_iter(voters.filter(|(_, vote)| vote.is_none()).map(|(machine, _)| machine.name.as_str()));
    let ready = votes.iter().flatten().filter(|vote| !vote.is_catching_up).count();
    let is_waiting = votes.iter().flatten().any(|vote| vote.awaits_stores);
    (ready > votes.len() / 2 && !is_waiting).then_some(())?;
    if silent.is_empty() {
        let leader = &super::leading_voter(config, votes)?.name;
        return Some(format!("{LEADER_UNHEARD}the voter of {leader} leads, but is slow, or hard to reach from here."));
    }
    Some(format!("{LEADER_UNHEARD}the voter of {} is down, or out of reach from here.", silent.join(" and ")))
}

/// The voters that are silent may be cut off only from here, and have a quorum. `asked` has each machine's processes.
pub(super) async fn explain_out_of_reach(
    host: &Host,
    config: &Config,
    votes: &[Option<VoterStatus>],
    asked: &BTreeMap<String, Vec<Process>>,
) -> Option<String> {
    let may_run = async |machine: &Machine| match &asked[&machine.name][..] {
        [] => !is_closed_on_this_computer(host, machine).await,
        processes => processes.iter().any(|process| process.role == Role::Meta && !process.paused),
    };
    let silent = config.machines_with(Role::Meta).zip(votes).filter(|(_, vote)| vote.is_none()).map(|it| it.0);
    let silent = join_all(silent.map(async |machine| (machine.name.as_str(), may_run(machine).await))).await;
    let unheard = silent.iter().filter(|(_, may_run)| *may_run).count();
    let ready = votes.iter().flatten().filter(|vote| !vote.is_gated).count();
    let is_waiting = votes.iter().flatten().any(|vote| vote.awaits_stores);
    let names = Vec::from_iter(silent.iter().map(|(name, _)| *name)).join(", ");
    (unheard > 0 && ready + unheard > votes.len() / 2 && !is_waiting)
        .then(|| format!("{OUT_OF_REACH}{names} may be down, and then there is no quorum, or only out of reach."))
}

/// On another computer, a firewall may refuse a connection to a voter that runs.
async fn is_closed_on_this_computer(host: &Host, machine: &Machine) -> bool {
    let Ok(address) = machine.host.parse::<IpAddr>() else { return false };
    let connect = TcpStream::connect((address, machine.address(Role::Meta).port));
    address.is_loopback()
        && matches!(host.timeout(PROBE_PATIENCE, connect).await, Ok(Err(it)) if it.kind() == ErrorKind::ConnectionRefused)
}

pub(super) fn explain_no_quorum(votes: &[Option<VoterStatus>]) -> String {
    if votes.iter().flatten().any(|vote| vote.awaits_stores) {
        return format!(
            "{VOTERS_REFUSE}the voters have restarted, and wait for the stores of all zones but one to confirm that \
             nothing was lost. Start the machines that are down, with empty disks if theirs are gone."
        );
    }
    if votes.iter().flatten().filter(|vote| vote.has_gone_back && vote.is_gated).count() > 1 {
        return format!(
            "{VOTERS_REFUSE}the cluster's metadata has gone backwards on several voters at once. They have returned with \
             old or empty disks, and wait for enough voters that kept theirs. Start the machines that are down, or put \
             back the voters' newest folders."
        );
    }
    let answering = votes.iter().flatten().count();
    let ready = votes.iter().flatten().filter(|vote| !vote.is_catching_up).count();
    let is_new = answering > 0 && votes.iter().flatten().all(|vote| vote.term == 0);
    let advice = if answering < votes.len() && is_new {
        "Start the machines that are down: voters that were formatted, or have empty disks, wait for all the others."
    } else if answering < votes.len() {
        "Start the machines that are down: a voter that has restarted waits for a majority of the others."
    } else {
        "If this lasts, the cluster was never formatted, or too many voters lost their disks: see logs/meta.log."
    };
    format!(
        "There is no quorum, so nothing can be written or read. Of {} voters, {answering} answer and {ready} may vote. {advice}",
        votes.len()
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::DiskReading;
    use crate::{Diagnosis, Level, Overview};

    /// That of one running machine without a job, with so many MiB free.
    fn diagnosis(free_mib: u64, stores: Health) -> Diagnosis {
        let config = Config::spread(&["a".into()], 0, Default::default(), Default::default()).unwrap();
        let machine = config.machines[0].name.clone();
        let disk = DiskReading {
            used_bytes: if stores.full_stores > 0 { 100 << 30 } else { 1 << 20 },
            free_bytes: free_mib << 20,
            sync_time: None,
            write_error: None,
        };
        let process = serde_json::json!({"machine": machine, "role": "machine", "pid": 1, "dir": "", "leader": false, "paused": false});
        let mut status = Status {
            missing_copies: Some(0),
            processes: vec![serde_json::from_value(process).unwrap()],
            disks: [(machine, disk)].into(),
            stores: Some(stores.clone()),
            ..Status::default()
        };
        status.examine_stores(&stores);
        Overview::new(&config, &status, 0).health
    }

    #[test]
    fn a_disk_is_full_if_its_store_says_so_or_nothing_is_free() {
        assert_eq!(diagnosis(200, Health::default()).level, Level::Well);
        let said = Health { full_stores: 1, full_machines: vec!["m1".into()], ..Health::default() };
        for Diagnosis { sentence, .. } in [diagnosis(0, Health::default()), diagnosis(1400, said)] {
            assert!(sentence.contains("the disk is full on m1"), "{sentence}");
        }
    }

    #[test]
    fn a_disk_with_room_is_not_called_full_for_a_store_that_has_lost_its_folder() {
        let said = Health { full_stores: 1, full_machines: vec!["m1".into()], ..Health::default() };
        let sentence = diagnosis(9000, said).sentence;
        assert!(sentence.contains("their folders"), "{sentence}");
    }

    #[test]
    fn all_is_not_well_beside_a_stuck_copy_or_a_lost_object() {
        let stuck = diagnosis(9000, Health { stuck_copy_bytes: 1, ..Health::default() });
        assert!(stuck.level > Level::Well && stuck.sentence.contains("retention frees no room"), "{stuck:?}");
        let lost = diagnosis(9000, Health { lost_objects: vec!["80ab".into()], ..Health::default() });
        assert!(lost.level > Level::Well && lost.sentence.contains("Put back 80ab"), "{lost:?}");
    }
}
