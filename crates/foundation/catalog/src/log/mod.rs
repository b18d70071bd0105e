//! The input log's topics, offsets and producers.
//!
//! A partition's leader ([`Layout`]) checks the producers' sequence numbers, puts the records in an extent, and commits
//! them with one [`Append`] for a whole flush. The catalog keeps where each partition ends, the edge of its index, and
//! where its [`Sequences`] lie. None of that grows with the number of producers or batches.

mod advertised;
mod aging;
mod append;
mod clock_errors;
mod config;
mod coverage;
mod deleted_topics;
mod detours;
mod dictionaries;
mod duplicates;
mod erasure;
mod gaps;
mod groups;
mod holds;
mod index;
mod job_bytes;
mod job_hold;
mod lateness;
mod layout;
mod leeway;
mod lineage;
mod order;
mod output;
mod peaks;
mod producers;
mod readers;
mod recoding;
mod retention;
mod rosters;
mod rules;
mod segments;
mod sequences;
mod spread;
#[cfg(test)]
mod tests;
mod topic_requests;
mod topics;
mod trash;
mod user;
mod vouched_time;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use crate::jobs::JobId;
use crate::sessions::{NodeId, Role};
use crate::{Catalog, Context, Event};
pub use advertised::{Advertise, Advertised, IsServing};
pub use append::{Append, Appended, Coding, StagedPage, StagedPiece, StagedRange};
pub use clock_errors::{ClockErrors, ReadClockErrors, TakeLogTime};
pub use config::{LEAST_COMPACTION_LAG_MS, TopicConfig};
pub use coverage::Coverage;
pub use deleted_topics::FormerPartitions;
pub use dictionaries::{GrowDictionaries, ReadDictionaries, StoredDictionary};
pub use duplicates::{CountDuplicates, Duplicates, ListDuplicates};
pub use groups::{
    AskOfHold, AwaitsMembers, CommitOffsets, Committed, CommittedOffsets, DeleteGroup, GroupRefusal, GroupTooLarge,
    HOLD_PREFIX, IsCommitted, ListGroups, Origin, Sender, SubscribeHold,
};
pub use index::{Bounds, Entry, FindRecords, Page, Want};
pub use job_hold::{HeldPartition, JOB_HOLD, NarrowJobHold, ReadHeldInputs, is_job_hold};
pub use lateness::{Late, Write};
pub use layout::{Broker, BrokerId, Glance, Layout, LayoutVersion, PartitionId, Survey, Topic};
pub use order::{Chronicle, KeepOrder, LatestStamp, ReadChronicles, Stamp};
pub(crate) use output::Output;
pub use output::{
    AbortOutput, CanOutput, CommitOutput, FenceOutput, OUTPUT_SINK, OutputChunk, OutputPages, OutputRefusal,
    PendingOutput, PrepareOutput,
};
pub use peaks::ExpiredPeaks;
pub use producers::{NewProducer, ProducerId, Producers, Provenance};
pub use readers::{PlaceReaders, Readers};
pub use recoding::{DueRecodings, LogSize, MeasureLog, Recode, RecodedRange, Recoding, Unmoved};
pub(crate) use retention::LastWrite;
pub use retention::Retention;
pub use rosters::{Applicant, ListRosters, ReadRosters, Roster, RosterMember, RosterOutcome, RosterPhase, StoreRoster};
pub use rules::{
    AllowRepeats, CountRefusals, DeclareInputs, Hazard, InputRefusal, ListRefusals, Refusals, Rules, Ruling,
    TIMESTAMP_AFTER_MAX_MS,
};
pub use segments::{
    CompactedEnds, Compaction, CountCompactions, DueCopies, DueRewrites, FULL_SEGMENT_BYTES, LEAST_SETTLED_BYTES,
    Rewrite, Rewriting,
};
pub use sequences::{
    DueMerges, MOST_INLINE_STREAMS, Merge, MergeSequences, MergedInto, ReadSequences, RecentBatch, Run, Sequences,
    Stream, StreamId,
};
pub use spread::SpreadLeaders;
pub use topic_requests::{ChangeTopic, CheckTopicChanges, TopicChange};
pub use topics::{
    AddPartitions, ConfigureTopic, CreateTopic, DeleteRecords, DeleteTopic, MOST_TOPIC_PARTITIONS, NAME_WAS_USED,
    PartitionSizes, ReadLogPolicy, TopicRefusal, check_topic_name,
};
pub use trash::{DeletedTopic, ListTrash, PurgeTopic, TrashRefusal, TrashedOffsets, UndeleteTopic};
pub use user::{Sharers, UserId};
pub use vouched_time::{ReadVouchedTime, VouchForTime, VouchedTime};
pub use zones::{PauseRelaying, Subnet};

/// Everything about the log but its records and the older pages of its index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    policy: LogPolicy,
    layout: Layout,
    broker_ids: BTreeMap<NodeId, BrokerId>,
    /// Indexed by [`PartitionId`].
    partitions: Vec<index::Partition>,
    producers: Producers,
    #[serde(default)]
    deleted_topics: deleted_topics::DeletedTopics,
    /// It is new in cluster version 3.
    #[serde(default)]
    trash: trash::Trash,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    erasure: Option<erasure::Erasure>,
    groups: groups::Groups,
    /// The topics that an upgrade adds to the job. They are kept whole until the new program has a checkpoint.
    promised_topics: BTreeSet<String>,
    /// The same for each added job.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    promised_to_added: BTreeMap<JobId, BTreeSet<String>>,
    /// The added jobs that keep no record from going, though their topics stay theirs.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    lifted: BTreeSet<JobId>,
    /// What those jobs' topics had lost by then. It is kept until the job has resumed and completed a checkpoint.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    held_inputs: BTreeMap<JobId, BTreeMap<String, Vec<job_hold::Losses>>>,
    history: retention::History,
    spreading: spread::Spreading,
    /// How long the cluster has run. Things expire by this, so that a wall clock that leaps ahead deletes nothing.
    clock_ms: u64,
    /// The time of day at which that was 0, as the first append had it. [`ClockErrors`] count from this.
    #[serde(default)]
    clock_origin_ms: Option<i64>,
    #[serde(default)]
    vouching: vouched_time::Vouching,
    #[serde(default)]
    latest_stamp: Stamp,
    /// Where a new partition's records begin. Readers may remember one of its name from before a loss.
    #[serde(default)]
    first_offset: i64,
    #[serde(default)]
    refusals: rules::RefusalCounts,
    /// By topic.
    #[serde(default)]
    duplicates: BTreeMap<String, Duplicates>,
    /// For each topic with settings of its own.
    #[serde(default)]
    aging: BTreeMap<String, aging::Aging>,
    /// The first job's output while the catalog is being [stored](crate::stored). At all other times it is empty.
    #[serde(default, rename = "output")]
    pub(crate) stored_output: Output,
    /// What clients have last done to topics.
    #[serde(default)]
    topic_writes: lateness::LastWrites,
}

/// The settings by which the catalog keeps the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPolicy {
    /// How much is kept.
    pub retention: Retention,
    /// How many entries make a page of the index.
    pub page_entries: usize,
    /// How long after the last [`SpreadLeaders`] two brokers lead all partitions again.
    pub calm_ms: u64,
    /// How long a group's offsets are kept once it has neither members nor commits.
    pub group_idle_ms: u64,
    /// How often the newest records are [recoded](Recode).
    #[serde(default = "usual_recode_ms")]
    pub recode_ms: u64,
}

fn usual_recode_ms() -> u64 {
    300_000
}

impl Default for LogPolicy {
    fn default() -> LogPolicy {
        LogPolicy {
            retention: Retention::default(),
            page_entries: 128,
            calm_ms: 6_000,
            group_idle_ms: 7 * 86_400_000,
            recode_ms: usual_recode_ms(),
        }
    }
}

/// The settings that brokers act on. They get them with the [`Layout`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLimits {
    /// The largest key and value, together, of one record.
    pub max_record_bytes: usize,
    /// The bytes of records a second, in and out of the whole log, above which all brokers lead. Below it two do.
    pub busy_bytes: u64,
}

impl Default for LogLimits {
    fn default() -> LogLimits {
        LogLimits { max_record_bytes: 1 << 20, busy_bytes: 96 << 20 }
    }
}

impl Log {
    pub(crate) fn topic_names(&self) -> impl Iterator<Item = &String> {
        self.layout.topics.keys()
    }

    /// Grows whenever a topic is made, deleted or brought back.
    pub(crate) fn topics_version(&self) -> usize {
        self.layout.topics.len()
            + 2 * (self.layout.deleted_partitions as usize + self.trash.undeleted_partitions as usize)
    }

    pub(crate) fn follow_settings(&mut self, policy: LogPolicy, limits: LogLimits) {
        self.policy = LogPolicy { page_entries: policy.page_entries.max(2), ..policy };
        let former = std::mem::replace(&mut self.layout.limits, limits);
        if former != limits {
            self.layout.former_max_record_bytes = self.layout.former_max_record_bytes.max(former.max_record_bytes);
            self.layout_changed();
        }
    }
}

pub(crate) fn handle_event(catalog: &mut Catalog, event: Event, context: &Context) {
    let Catalog { log, sessions, plan, .. } = catalog;
    log.expect_job(plan.wanted.workers() > 0);
    match event {
        Event::Tick => {
            log.clock_ms = context.running_ms;
            log.groups.expire(log.clock_ms, log.policy.group_idle_ms);
            log.gather_leaders_if_calm();
            log.end_detours();
            log.review_relays(sessions, plan.version);
            let held = catalog.held_offsets();
            catalog.log.empty_trash(&mut catalog.extents);
            catalog.log.age_topics(&mut catalog.extents, &held, catalog.plan.version);
            catalog.log.advance_erasure(context.index);
            catalog.log.apply_retention(&mut catalog.extents, context.index, &held, catalog.plan.version);
        }
        Event::SessionStarted(id)
        | Event::SessionDown(id)
        | Event::SessionUp(id)
        | Event::SessionJudged(id)
        | Event::SessionEnded(id) => {
            if let Some(session) = sessions.get(id).filter(|session| session.node.role == Role::Log) {
                let serving = |log: &Log| Vec::from_iter(log.layout.serving().map(|broker| broker.session));
                let before = serving(log);
                let returns = matches!(event, Event::SessionUp(_)) && plan.version >= ClusterVersion::SECOND;
                log.update_broker(session, event, returns.then_some(context.index), plan.version);
                if serving(log) != before {
                    let layout_version = (plan.version >= ClusterVersion::SECOND).then_some(log.layout.version);
                    log.groups.note_brokers_changed(log.clock_ms, layout_version);
                    log.layout.handovers += u64::from(plan.version >= ClusterVersion::THIRD);
                }
            }
        }
    }
}
