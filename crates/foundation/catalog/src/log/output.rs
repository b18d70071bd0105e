//! Topics that the job writes, with two-phase commit.
//!
//! A worker puts its records on the stores without offsets, and *prepares* them. Once their epoch is decided, one command
//! gives them their offsets, in all partitions at once. No producer can write to such a topic.
//!
//! A topic says whose output it is, and a job says which topics it still writes. A topic that has no record goes back to
//! the producers once its job has done with it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use super::{BrokerId, CreateTopic, Log, NAME_WAS_USED, Page, PartitionId, StagedPiece, Topic, TopicRefusal};
use crate::extents::{self, ExtentId, Span};
use crate::job::{Epoch, Generation};
use crate::jobs::{JobId, JobSlot};
use crate::ledger::TransactionId;
use crate::{Catalog, Command, Context, JobCommand, JobQuery, Query};

/// The name that the job has for this sink.
pub const OUTPUT_SINK: &str = "topics";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Output {
    /// No earlier one may prepare.
    generation: Generation,
    /// Those that it writes.
    topics: BTreeSet<String>,
    committed: Epoch,
    prepared: BTreeMap<TransactionId, Vec<OutputChunk>>,
}

/// One write of a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputChunk {
    /// All of `pieces`, back to back. It must be confirmed.
    pub span: Span,
    /// Those of one partition are in order.
    pub pieces: Vec<(PartitionId, StagedPiece)>,
}

/// Why the job cannot write to its topics.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum OutputRefusal {
    #[error("{0} is over")]
    Fenced(Generation),
    #[error("cannot make the topic `{0}`: {reason}", reason = why_not_made(*.1))]
    Topic(String, TopicRefusal),
    #[error("producers have written to the topic `{0}`, so it cannot be the job's; delete it, or choose another name")]
    Foreign(String),
    #[error("{0} is not prepared in the log")]
    Missing(TransactionId),
    #[error(transparent)]
    Extent(#[from] extents::Refusal),
    #[error(
        "another job writes the topic `{0}`, or reads it from producers; choose another name. If one job is to build on \
         another, the one that writes comes first"
    )]
    Taken(String),
    #[error(
        "the topic `{0}` has the output of another job, which this one would repeat or contradict; delete it, or choose \
         another name"
    )]
    Inherited(String),
}

/// See [`CanOutput`].
fn why_not_made(refusal: TopicRefusal) -> String {
    if refusal == TopicRefusal::Exists { NAME_WAS_USED.to_owned() } else { refusal.to_string() }
}

impl Output {
    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.prepared_spans().map(|span| span.extent)
    }

    pub fn prepared_spans(&self) -> impl Iterator<Item = Span> {
        self.prepared.values().flatten().map(|chunk| chunk.span)
    }

    /// Before cluster version 4, a job without any sink may still list those that it once had.
    pub fn topics(&self) -> impl Iterator<Item = &String> {
        self.topics.iter()
    }

    /// Whether any records of that epoch or an earlier one have yet to be committed or aborted.
    pub fn has_prepared_through(&self, epoch: Epoch) -> bool {
        self.committed < epoch && self.prepared.keys().any(|id| id.epoch <= epoch)
    }

    fn check_current(&self, generation: Generation) -> Result<(), OutputRefusal> {
        if generation < self.generation { Err(OutputRefusal::Fenced(generation)) } else { Ok(()) }
    }
}

impl Catalog {
    /// Whether a job writes to `topic` now.
    pub(super) fn is_written_by_job(&self, topic: &str) -> bool {
        self.writer_of(topic).is_some()
    }

    /// An added job keeps its topics while it is stopped, and before it first opens its sinks.
    pub(crate) fn writer_of(&self, topic: &str) -> Option<JobId> {
        let writes = |&id: &JobId| {
            let JobSlot { job, output, .. } = &self.jobs[id];
            let is_between_runs = id != JobId::FIRST && !job.is_established();
            output.topics.contains(topic) && (job.open_sinks().contains(OUTPUT_SINK) || is_between_runs)
        };
        if self.plan.version < ClusterVersion::FOURTH {
            return self.jobs.ids().into_iter().find(writes);
        }
        self.log.layout.topics.get(topic)?.owner().filter(|&id| self.jobs.check(id).is_ok()).filter(writes)
    }

    /// Ends the claims of the sinks that their jobs can no longer go back to.
    ///
    /// A topic with records stays output for good. So does one that another job reads, since that job builds on it.
    pub(crate) fn release_unwritten_topics(&mut self) {
        if self.plan.version < ClusterVersion::FOURTH {
            return;
        }
        let Catalog { jobs, log, .. } = self;
        for JobSlot { job, output, .. } in jobs.slots_mut() {
            if job.is_established() && !job.open_sinks().contains(OUTPUT_SINK) {
                output.topics.clear();
            }
        }
        let is_free = |(name, topic): &(&String, &Topic)| {
            let Some(id) = topic.owner() else { return false };
            let is_dropped = |slot: &JobSlot| slot.job.is_established() && !slot.output.topics.contains(*name);
            (jobs.check(id).is_err() || is_dropped(&jobs[id])) && log.is_unused(topic) && !log.feeds_other_job(name, id)
        };
        for name in Vec::from_iter(log.layout.topics.iter().filter(is_free).map(|(name, _)| name.clone())) {
            let topic = log.layout.topics.get_mut(&name).expect("it was just found");
            (topic.is_output, topic.writer) = (false, JobId::FIRST);
            topic.ids().for_each(|id| log.partitions[id.0 as usize].is_output = false);
            log.layout_changed();
        }
    }
}

impl Topic {
    /// The job whose output it is, even if that is gone.
    fn owner(&self) -> Option<JobId> {
        self.is_output.then_some(self.writer)
    }
}

impl Log {
    /// Whether `topic` has never had a record.
    pub(super) fn is_unused(&self, topic: &Topic) -> bool {
        topic.ids().all(|id| self.partitions[id.0 as usize].end_of_records() == 0)
    }

    /// Whether producers may write to the topic called `name`, now or once it is made.
    pub(super) fn takes_producers(&self, name: &str) -> bool {
        self.layout.topics.get(name).is_none_or(|topic| !topic.is_output)
    }
}

/// Asks whether the job could have these topics, each of which would be made with so many partitions.
///
/// Before cluster version 3, a deleted topic's name counts as one that [exists](TopicRefusal::Exists). Brokers ask for that too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanOutput(pub BTreeMap<String, u32>);

impl JobQuery for CanOutput {
    type Reply = Result<(), OutputRefusal>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let Catalog { log, plan, .. } = catalog;
        let mut new = self.0.keys().filter(|name| !log.layout.topics.contains_key(*name));
        if let Some(name) = new.find(|name| plan.version < ClusterVersion::THIRD && log.may_have_used(name)) {
            return Err(OutputRefusal::Topic(name.clone(), TopicRefusal::Exists));
        }
        // `FenceOutput` does not ask this: a reader that comes after the program was admitted must not stop it.
        let is_input = |name: &&String| log.takes_producers(name) && log.feeds_other_job(name, job_id);
        match self.0.keys().find(is_input) {
            Some(name) => Err(OutputRefusal::Taken(name.clone())),
            None => self.check(job_id, catalog),
        }
    }
}

impl CanOutput {
    fn check(&self, job_id: JobId, catalog: &Catalog) -> Result<(), OutputRefusal> {
        let log = &catalog.log;
        let is_taken = |name: &&String| {
            let starves_first = job_id != JobId::FIRST && log.takes_producers(name) && log.layout.rules.is_input(name);
            starves_first || catalog.writer_of(name).is_some_and(|writer| writer != job_id)
        };
        if let Some(taken) = self.0.keys().find(is_taken) {
            return Err(OutputRefusal::Taken(taken.clone()));
        }
        self.0.iter().try_for_each(|(name, &partitions)| match log.layout.topics.get(name) {
            None => log.check_new_topic(name, partitions).map_err(|it| OutputRefusal::Topic(name.clone(), it)),
            Some(topic) => match topic.owner() {
                _ if log.is_unused(topic) => Ok(()),
                Some(owner) if owner == job_id => Ok(()),
                Some(_) => Err(OutputRefusal::Inherited(name.clone())),
                None => Err(OutputRefusal::Foreign(name.clone())),
            },
        })
    }
}

/// Refuses what earlier generations prepare from now on, and makes the topics the job's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceOutput(pub Generation, pub CanOutput);

impl JobCommand for FenceOutput {
    type Reply = Result<(), OutputRefusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let FenceOutput(generation, topics) = self;
        catalog.jobs[job_id].output.check_current(generation)?;
        topics.check(job_id, catalog)?;
        for (name, &partitions) in &topics.0 {
            let made = CreateTopic { name: name.clone(), partitions, ..Default::default() }.apply(catalog, context);
            if let Some(refusal) = made.err().filter(|&refusal| refusal != TopicRefusal::Exists) {
                return Err(OutputRefusal::Topic(name.clone(), refusal));
            }
            let topic = catalog.log.layout.topics.get_mut(name).expect("it exists by now");
            if (topic.is_output, topic.writer) != (true, job_id) {
                (topic.is_output, topic.writer) = (true, job_id);
                catalog.log.layout_changed();
            }
        }
        let output = &mut catalog.jobs[job_id].output;
        (output.generation, output.topics) = (generation, topics.0.into_keys().collect());
        Ok(())
    }
}

/// Keeps one worker's records of one epoch, unseen, until they are committed or aborted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareOutput(pub TransactionId, pub Vec<OutputChunk>);

impl JobCommand for PrepareOutput {
    type Reply = Result<(), OutputRefusal>;

    fn apply_to(self, job_id: JobId, Catalog { jobs, extents, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let (PrepareOutput(id, mut chunks), output) = (self, &mut jobs[job_id].output);
        output.check_current(id.generation)?;
        for chunk in &mut chunks {
            chunk.span.length = chunk.pieces.iter().map(|(_, piece)| u64::from(piece.bytes)).sum();
            extents.check(chunk.span)?;
        }
        if id.epoch > output.committed && !output.prepared.contains_key(&id) {
            chunks.iter().for_each(|chunk| extents.retain(chunk.span.extent));
            output.prepared.insert(id, chunks);
        }
        Ok(())
    }
}

/// Appends all transactions of a decided epoch, unless that has been done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOutput(pub Epoch, pub BTreeSet<TransactionId>);

impl JobCommand for CommitOutput {
    type Reply = Result<(), OutputRefusal>;

    fn apply_to(
        self,
        job_id: JobId,
        Catalog { jobs, log, extents, plan, .. }: &mut Catalog,
        context: &Context,
    ) -> Self::Reply {
        let (CommitOutput(epoch, transactions), Log { partitions, history, layout, .. }) = (self, log);
        let output = &mut jobs[job_id].output;
        if epoch <= output.committed {
            return Ok(());
        }
        let missing = transactions.iter().find(|id| !output.prepared.contains_key(id));
        if let Some(&missing) = missing.filter(|_| !planted("output-commits-part-of-epoch")) {
            return Err(OutputRefusal::Missing(missing));
        }
        output.committed = epoch;
        for OutputChunk { mut span, pieces } in
            transactions.iter().filter_map(|id| output.prepared.remove(id)).flatten()
        {
            history.note_write(extents, span.extent, span.length, context.index);
            extents.release(span.extent);
            for (id, piece) in pieces {
                let span = span.split_off_front(piece.bytes.into());
                if let Some(partition) = partitions.get_mut(id.0 as usize) {
                    let offset = partition.push(span, span.length, piece.records, piece.max_timestamp);
                    if plan.version >= ClusterVersion::THIRD {
                        partition.note_peak(offset, piece.max_timestamp);
                    }
                }
            }
            // A leader takes it that its partitions' ends move without it only when the layout does.
            layout.version += 1;
        }
        Ok(())
    }
}

/// Drops what the generations before this one have prepared.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AbortOutput(pub Generation);

impl JobCommand for AbortOutput {
    type Reply = ();

    fn apply_to(self, job_id: JobId, Catalog { jobs, extents, .. }: &mut Catalog, _: &Context) {
        let aborted = jobs[job_id].output.prepared.extract_if(.., |id, _| id.generation < self.0);
        aborted.flat_map(|(_, chunks)| chunks).for_each(|chunk| extents.release(chunk.span.extent));
    }
}

/// Asks how many transactions are prepared.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PendingOutput;

impl JobQuery for PendingOutput {
    type Reply = usize;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> usize {
        catalog.jobs[job_id].output.prepared.len()
    }
}

/// Asks for the pages that can be filled in those of the job's partitions that a broker leads. No flush would store them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OutputPages(pub BrokerId);

impl Query for OutputPages {
    type Reply = Vec<Page>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<Page> {
        let ids = log.layout.topics.values().filter(|topic| topic.is_output).flat_map(|topic| topic.ids());
        let led = ids.filter(|id| log.partitions[id.0 as usize].leader == Some(self.0));
        led.flat_map(|id| log.full_pages(id)).collect()
    }
}
