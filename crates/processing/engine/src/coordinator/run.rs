use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_catalog::job::{Epoch, Generation};
use weir_catalog::log::PlaceReaders;
use weir_catalog::sessions::SessionId;
use weir_runtime::{Moment, faults};

use super::brokers::Brokers;
use super::loads::History;
use super::machine::{Link, Setback};
use super::placement;
use super::roster::Member;
use crate::Owners;
use crate::checkpoint::{Fingerprints, FormerSources, Identities, Manifest, Offsets, WorkerSnapshot};
use crate::exchange::Routes;
use crate::protocol::{Activity, Deployment, SnapshotCost, WorkerIndex};
use crate::report::{CheckpointReport, Counts, Delay, Part, Straggler, WorkerReport};

/// A checkpoint that has taken this long is worth explaining.
const SLOW: Duration = Duration::from_secs(1);
/// With longer periods, a whole recovery fits into the lag that is promised.
const SHORT_PERIOD: Duration = Duration::from_secs(2);

/// One generation, as its coordinator sees it. The workers may take one checkpoint while it completes the one before.
#[derive(Debug)]
pub(super) struct Run {
    pub generation: Generation,
    pub members: Vec<Member>,
    /// The epoch that the workers are in, or are closing.
    pub epoch: Epoch,
    pub first_epoch: Epoch,
    pub step: Step,
    /// At most two, of which the first is being completed.
    pub prepared: VecDeque<Prepared>,
    /// What has gone wrong during that. It waits for the commit, to save the epoch.
    pub failure: Option<Setback>,
    pub catching_up: BTreeSet<WorkerIndex>,
    pub activities: Vec<Activity>,
    pub histories: Vec<History>,
    /// When each worker last answered a poll.
    answered_at: BTreeMap<WorkerIndex, Moment>,
    /// Of all epochs that have been collected.
    counts: Counts,
    places: BTreeMap<SessionId, WorkerIndex>,
    /// Of each partition, by its source.
    readers: BTreeMap<String, BTreeMap<u32, WorkerIndex>>,
    identities: Identities,
    former_sources: FormerSources,
    former_sinks: BTreeMap<String, Epoch>,
}

#[derive(Debug)]
pub(super) enum Step {
    Restoring { waiting: BTreeSet<WorkerIndex> },
    Open { barrier_at: Moment },
    Collecting(Collection),
}

/// A checkpoint of which all workers have made their parts durable.
#[derive(Debug)]
pub(super) struct Prepared {
    pub injected_at: Moment,
    pub prepared_at: Moment,
    pub report: CheckpointReport,
    /// Until its turn to be completed has come.
    pub manifest: Option<Box<Manifest>>,
    /// Of all epochs up to this one, and of this one alone.
    pub counts: Counts,
    pub latest_counts: Counts,
    pub watermark_ms: Option<i64>,
}

/// The workers' parts of a checkpoint, as they come in.
#[derive(Debug)]
pub(super) struct Collection {
    pub injected_at: Moment,
    pub is_hurried: bool,
    pub is_curtailed: bool,
    snapshots: BTreeMap<WorkerIndex, WorkerSnapshot>,
    report: Box<CheckpointReport>,
    longest_busy: Duration,
}

impl Run {
    pub fn new(generation: Generation, members: Vec<Member>, restored: &Manifest) -> Run {
        let everyone: BTreeSet<_> = (0..members.len()).map(WorkerIndex).collect();
        Run {
            generation,
            places: members.iter().map(|member| member.session).zip(everyone.iter().copied()).collect(),
            activities: vec![Activity::default(); members.len()],
            histories: vec![History::default(); members.len()],
            answered_at: BTreeMap::new(),
            readers: BTreeMap::new(),
            counts: restored.counts.clone(),
            prepared: VecDeque::new(),
            failure: None,
            members,
            epoch: restored.next_epoch(),
            first_epoch: restored.next_epoch(),
            identities: restored.identities.clone(),
            former_sources: restored.former_sources.clone(),
            former_sinks: restored.former_sinks.clone(),
            step: Step::Restoring { waiting: everyone.clone() },
            catching_up: everyone,
        }
    }

    pub fn place_of(&self, session: SessionId) -> Option<WorkerIndex> {
        self.places.get(&session).copied()
    }

    pub fn name(&self, worker: WorkerIndex) -> String {
        self.members.get(worker.0).map_or_else(|| worker.to_string(), |member| member.node.to_string())
    }

    /// The machines of two workers. The second may be named by a message, and stands for the first if there is none.
    pub fn link(&self, ends: [WorkerIndex; 2]) -> Link {
        ends.map(|end| self.members.get(end.0).unwrap_or(&self.members[ends[0].0]).node.machine.clone())
    }

    /// The workers that have yet to restore, or to finish their part of the checkpoint.
    pub fn awaited(&self) -> Vec<WorkerIndex> {
        match &self.step {
            Step::Restoring { waiting } => waiting.iter().copied().collect(),
            Step::Collecting(Collection { snapshots, .. }) => {
                (0..self.members.len()).map(WorkerIndex).filter(|it| !snapshots.contains_key(it)).collect()
            }
            Step::Open { .. } => Vec::new(),
        }
    }

    /// Each worker's share: its key groups, and some of each source's partitions.
    ///
    /// The checkpoint grows with the workers, so it is dealt out in one pass, and not searched once for each.
    pub fn deployments(
        &mut self,
        (routes, owners): (Routes, Option<Owners>),
        patience: u32,
        crowd: Option<usize>,
        checkpoint: &Manifest,
        parts: &BTreeSet<String>,
        brokers: &Brokers,
    ) -> Vec<Deployment> {
        let workers = self.members.len();
        let without_shares = |index| Deployment {
            generation: self.generation,
            index,
            routes,
            owners: owners.clone(),
            patience,
            crowd,
            peers: routes.peers(index).map(|peer| (peer, self.members[peer.0].address.clone())).collect(),
            epoch: checkpoint.epoch,
            next_epoch: checkpoint.next_epoch(),
            saved_by: checkpoint.layout.program.clone(),
            offsets: Offsets::new(),
            fingerprints: Fingerprints::new(),
            identities: self.identities.clone(),
            brokers: checkpoint.brokers.clone(),
            state: Vec::new(),
            clock: checkpoint.clock.clone(),
            parts: parts.clone(),
        };
        let mut deployments: Vec<_> = (0..workers).map(WorkerIndex).map(without_shares).collect();
        for (source, offsets) in &checkpoint.offsets {
            let mut shares = vec![BTreeMap::new(); workers];
            let zones = Vec::from_iter(offsets.keys().map(|&partition| brokers.zones_of(source, partition)));
            for (reader, (&partition, &offset)) in placement::readers(&self.members, &zones).into_iter().zip(offsets) {
                shares[reader].insert(partition, offset);
                self.readers.entry(source.clone()).or_default().insert(partition, WorkerIndex(reader));
            }
            for (deployment, share) in deployments.iter_mut().zip(shares) {
                if let Some(all) = checkpoint.fingerprints.get(source) {
                    let own = share.keys().filter_map(|partition| Some((*partition, all.get(partition)?.clone())));
                    deployment.fingerprints.insert(source.clone(), own.collect());
                }
                deployment.offsets.insert(source.clone(), share);
            }
        }
        let owners = owners.unwrap_or_else(|| Owners::equal(workers));
        for part in &checkpoint.state {
            owners.of_range(part.tokens).into_iter().for_each(|heir| deployments[heir].state.push(part.clone()));
        }
        deployments
    }

    /// The zones in which its deployments have each source read.
    pub fn readers(&self) -> PlaceReaders {
        let mut readers = PlaceReaders::default();
        for (source, partitions) in &self.readers {
            let zones = readers.0.entry(source.clone()).or_default();
            for (&partition, reader) in partitions {
                zones.entry(self.members[reader.0].zone.clone()).or_default().push(partition);
            }
        }
        readers
    }

    /// The name of the worker that reads a partition, and how many of that source's it reads.
    pub fn reader_of(&self, source: &str, partition: u32) -> Option<(String, usize)> {
        let readers = self.readers.get(source)?;
        let reader = readers.get(&partition)?;
        Some((self.name(*reader), readers.values().filter(|other| *other == reader).count()))
    }

    pub fn begin_checkpoint(&mut self, now: Moment) {
        let report = Box::new(CheckpointReport { epoch: self.epoch, ..CheckpointReport::default() });
        let snapshots = BTreeMap::new();
        self.step = Step::Collecting(Collection {
            injected_at: now,
            is_hurried: false,
            is_curtailed: false,
            snapshots,
            report,
            longest_busy: Duration::ZERO,
        });
    }

    /// Makes the next barrier come as soon as it can.
    pub fn hurry(&mut self, now: Moment) {
        match &mut self.step {
            Step::Restoring { .. } => {}
            Step::Open { barrier_at } => *barrier_at = now,
            Step::Collecting(Collection { is_hurried, .. }) => *is_hurried = true,
        }
    }

    /// Notes that `worker` has made its part durable, and once all have, sets the next barrier `period` after this one.
    pub fn collect(
        &mut self,
        now: Moment,
        period: Duration,
        worker: WorkerIndex,
        snapshot: WorkerSnapshot,
        cost: SnapshotCost,
    ) {
        let slowest = self.name(worker);
        let Step::Collecting(Collection { injected_at, is_hurried, snapshots, report, longest_busy, .. }) =
            &mut self.step
        else {
            return;
        };
        snapshots.insert(worker, snapshot);
        self.histories[worker.0].note_upload(cost.upload);
        if cost.busy >= *longest_busy {
            (*longest_busy, report.busiest) = (cost.busy, slowest.clone());
        }
        report.alignment = report.alignment.max(cost.alignment);
        report.pause = report.pause.max(cost.pause);
        report.upload = report.upload.max(cost.upload);
        report.state_bytes += cost.state_bytes;
        if snapshots.len() < self.members.len() {
            return;
        }
        snapshots.values().for_each(|snapshot| crate::resuming::raise_marks(&mut self.identities, &snapshot.marks));
        let mut manifest = Manifest::assemble(self.epoch, std::mem::take(snapshots).into_values());
        manifest.identities = self.identities.clone();
        manifest.former_sources = self.former_sources.clone();
        manifest.former_sinks = self.former_sinks.clone();
        self.counts.add(&manifest.counts);
        let latest_counts = std::mem::replace(&mut manifest.counts, self.counts.clone());
        if faults::planted("manifest-leaves-out-a-transaction") {
            manifest.transactions.values_mut().filter(|list| list.len() > 1).for_each(|list| _ = list.pop());
        }
        self.prepared.push_back(Prepared {
            injected_at: *injected_at,
            prepared_at: now,
            report: CheckpointReport { slowest, ..std::mem::take(&mut **report) },
            counts: self.counts.clone(),
            latest_counts,
            watermark_ms: manifest.clock.known_watermark(),
            manifest: Some(Box::new(manifest)),
        });
        // However long a checkpoint takes, the next epoch gets time to read something. The first has waited for pages to
        // come back and so covers little, and the lag grows until a commit has covered more.
        let least = period / if self.epoch == self.first_epoch && !self.catching_up.is_empty() { 2 } else { 10 };
        // What its sources had fetched ahead was old by its barrier, and producers send again what a lost broker held up.
        let period = if self.epoch == self.first_epoch && period <= SHORT_PERIOD { period / 2 } else { period };
        let barrier_at = if *is_hurried { now } else { (*injected_at + period).max(now + least) };
        (self.epoch, self.step) = (self.epoch.next(), Step::Open { barrier_at });
    }

    /// Whether a checkpoint's decision and commits are being made.
    pub fn is_completing(&self) -> bool {
        !self.prepared.is_empty()
    }

    pub fn note_answer(&mut self, now: Moment, worker: WorkerIndex, activity: Option<Box<Activity>>) {
        self.answered_at.insert(worker, now);
        self.activities[worker.0] = activity.map_or_else(Activity::default, |mut activity| {
            self.histories[worker.0].note_answer(now - Moment::after_start(activity.asked_at), activity.gauges.take());
            *activity
        });
    }

    /// For how long a worker that used to answer polls has not.
    pub fn silence_of(&self, now: Moment, worker: WorkerIndex) -> Duration {
        self.answered_at.get(&worker).map_or(Duration::ZERO, |at| now - *at)
    }

    pub fn workers(&self, parts: &[Part]) -> Vec<WorkerReport> {
        let report = |((member, activity), history): ((&Member, &Activity), &History)| WorkerReport {
            name: member.node.to_string(),
            records_read: activity.records_read,
            backlog: activity.backlog,
            archives: activity.archives,
            load: history.load(parts),
        };
        self.members.iter().zip(&self.activities).zip(&self.histories).map(report).collect()
    }

    /// Who holds up a slow checkpoint. That is the busiest worker with records in front of a barrier, or failing
    /// that, whoever is at the earliest stage.
    pub fn straggler(&self, now: Moment) -> Option<Straggler> {
        let Step::Collecting(collection) = &self.step else { return None };
        let waited = Some(now - collection.injected_at).filter(|waited| *waited >= SLOW)?;
        let worker = self.awaited().into_iter().max_by_key(|worker| {
            let activity = &self.activities[worker.0];
            let queue = activity.queue.as_ref().map(|queue| queue.busy);
            (queue, std::cmp::Reverse((activity.is_uploading, activity.aligning)))
        })?;
        let cause = match self.activities[worker.0].clone() {
            Activity { is_uploading: true, .. } => Delay::Upload,
            Activity { queue: Some(queue), .. } => Delay::Queue {
                operator: queue.operator,
                from: self.name(queue.from),
                bytes: queue.bytes,
                hottest_key: queue.hottest_key,
            },
            Activity { awaited: Some(peer), .. } => Delay::Barrier(self.name(peer)),
            _ => Delay::Unknown,
        };
        Some(Straggler { epoch: self.epoch, waited, worker: self.name(worker), cause })
    }
}
