//! What each topic takes, and a count of what it has refused.
//!
//! Three things that Kafka's protocol allows can make a job's results wrong with no sign of it: see [`Hazard`]. The log
//! refuses each, unless every job that reads the topic has said that it copes. But no added job makes a topic refuse a
//! producer that it has taken so far: the job is refused instead. Nor may one make a topic refuse what the first job has
//! just been told to take: that upgrade is refused.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{Log, TopicConfig};
use crate::job::{JobRelease, ReleaseId};
use crate::jobs::JobId;
use crate::{Catalog, Command, Context, JobCommand, Query};

/// How far a record's timestamp may be ahead of the log's time. It is Apache Kafka's default.
pub const TIMESTAMP_AFTER_MAX_MS: i64 = 3_600_000;

/// Something that the log keeps from a job, unless the job tolerates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hazard {
    /// Producers that are not idempotent, and batches that an idempotent one sends again in a new epoch. Both may store a
    /// record again.
    Repeats,
    /// Adding partitions. A key then moves to another partition, and its newer records may be read before older ones.
    Reordering,
    /// Timestamps that are over an hour ahead of the log's time. Topics that no job reads refuse these too.
    FutureTimestamps,
}

/// The rules of all topics. Brokers get them with the [`Layout`](super::Layout).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// A topic need not exist yet. One that is not listed has the default.
    by_topic: BTreeMap<String, TopicRules>,
    /// Whether the cluster has workers.
    has_job: bool,
    /// Whether a job has said which topics it reads.
    knows_inputs: bool,
    /// Whether flushes get [stamps](super::Stamp).
    #[serde(default)]
    pub keeps_order: bool,
}

/// What sets one topic apart from the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TopicRules {
    /// If the first job reads it, what that job tolerates there.
    job_tolerates: Option<BTreeSet<Hazard>>,
    /// The same for each added job that reads it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    added_tolerate: BTreeMap<JobId, BTreeSet<Hazard>>,
    /// Whether a job has asked that it be kept for ever.
    #[serde(default)]
    is_lasting: bool,
    /// Whether it has taken no repeat since its last job left, which tolerated none. It is new in cluster version 4.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_still_strict: bool,
}

impl TopicRules {
    /// What each job that reads it tolerates.
    fn readers(&self) -> impl Iterator<Item = &BTreeSet<Hazard>> {
        self.job_tolerates.iter().chain(self.added_tolerate.values())
    }
}

/// What a topic does about a [`Hazard`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// It lets it happen.
    Allowed,
    /// It refuses it.
    Refused,
    /// The job has yet to start, so the client must try again.
    Undecided,
}

/// Why a job cannot read a topic beside the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum InputRefusal {
    #[error(
        "the topic `{0}` takes producers that may store a record twice, and the job does not say that it copes with \
         that. In SQL, give its source `dedup_by`, or else `repeats = 'allow'`. In Rust, tolerate `Hazard::Repeats`"
    )]
    Repeats(String),
    #[error("the topic `{0}` takes timestamps far in the future, and the job does not tolerate those")]
    FutureTimestamps(String),
    #[error("the job would have the topic `{0}` kept for ever, which is for the first job or an administrator to say")]
    Lasting(String),
    #[error(
        "the topic `{topic}` would go on refusing what this program tolerates, since the job `{job}` reads it too. \
         First upgrade that job so that it copes with {}, or remove it",
        if *hazard == Hazard::Repeats { "repeated records" } else { "timestamps far in the future" }
    )]
    Guarded { topic: String, job: String, hazard: Hazard },
}

impl Rules {
    /// The topics that a job reads, and what it tolerates in each.
    pub(super) fn inputs_of(&self, job_id: JobId) -> impl Iterator<Item = (&String, &BTreeSet<Hazard>)> {
        self.by_topic.iter().filter_map(move |(name, rules)| match job_id {
            JobId::FIRST => Some((name, rules.job_tolerates.as_ref()?)),
            _ => Some((name, rules.added_tolerate.get(&job_id)?)),
        })
    }

    pub(super) fn replace_inputs(
        &mut self,
        job_id: JobId,
        mut inputs: BTreeMap<String, BTreeSet<Hazard>>,
        version: ClusterVersion,
    ) {
        inputs.keys().for_each(|name| _ = self.by_topic.entry(name.clone()).or_default());
        for (name, topic) in &mut self.by_topic {
            let was_strict = topic.is_still_strict || topic.readers().any(|it| !it.contains(&Hazard::Repeats));
            match (job_id, inputs.remove(name)) {
                (JobId::FIRST, tolerated) => topic.job_tolerates = tolerated,
                (_, Some(tolerated)) => _ = topic.added_tolerate.insert(job_id, tolerated),
                (_, None) => _ = topic.added_tolerate.remove(&job_id),
            }
            topic.is_still_strict = was_strict && topic.readers().next().is_none() && version >= ClusterVersion::FOURTH;
        }
        self.by_topic.retain(|_, topic| *topic != TopicRules::default());
    }

    pub(super) fn added_readers(&self, topic: &str) -> impl Iterator<Item = JobId> + use<'_> {
        self.by_topic.get(topic).into_iter().flat_map(|rules| rules.added_tolerate.keys().copied())
    }

    /// Whether a job that tolerates no repeats can still be added to `topic`. A broker [ends](AllowRepeats) that
    /// before it stores what may be one.
    pub fn is_still_strict(&self, topic: &str) -> bool {
        self.by_topic.get(topic).is_some_and(|rules| rules.is_still_strict)
    }

    /// Whether the first job reads `topic`.
    pub(super) fn is_input(&self, topic: &str) -> bool {
        self.by_topic.get(topic).is_some_and(|rules| rules.job_tolerates.is_some())
    }

    pub(super) fn knows_inputs(&self) -> bool {
        self.knows_inputs
    }

    /// Whether the job reads any topic of this log.
    pub(super) fn has_inputs(&self) -> bool {
        self.by_topic.values().any(|rules| rules.job_tolerates.is_some())
    }

    /// Adds what a job has asked for to the `config` of `topic`, unless that says otherwise.
    pub(super) fn add_defaults(&self, topic: &str, config: &mut TopicConfig) {
        if self.by_topic.get(topic).is_some_and(|rules| rules.is_lasting) {
            config.0.entry("retention.ms".to_owned()).or_insert_with(|| "-1".to_owned());
        }
    }

    /// Has each setting that `changes` take from the `present` ones of `topic` return to what a job has asked for.
    pub fn keep_defaults(&self, topic: &str, present: &TopicConfig, changes: &mut BTreeMap<String, Option<String>>) {
        let mut jobs = TopicConfig::default();
        self.add_defaults(topic, &mut jobs);
        for (name, value) in changes.iter_mut().filter(|(name, value)| value.is_none() && present.0.contains_key(*name))
        {
            *value = jobs.0.remove(name);
        }
    }

    /// Whether the first job reads `topic`, and all that do have said that they cope with `hazard` there.
    pub fn is_tolerated(&self, topic: &str, hazard: Hazard) -> bool {
        self.is_input(topic) && self.on(topic, hazard) == Ruling::Allowed
    }

    /// What `topic` does about `hazard`.
    pub fn on(&self, topic: &str, hazard: Hazard) -> Ruling {
        let rules = self.by_topic.get(topic);
        let added = || rules.into_iter().flat_map(|rules| rules.added_tolerate.values());
        match rules.and_then(|rules| rules.job_tolerates.as_ref()) {
            _ if added().any(|tolerated| !tolerated.contains(&hazard)) => Ruling::Refused,
            Some(tolerated) if tolerated.contains(&hazard) => Ruling::Allowed,
            Some(_) => Ruling::Refused,
            None if self.has_job && !self.knows_inputs => Ruling::Undecided,
            None if hazard == Hazard::FutureTimestamps && added().next().is_none() => Ruling::Refused,
            None => Ruling::Allowed,
        }
    }
}

/// For each topic, how often it has refused each hazard.
pub type RefusalCounts = BTreeMap<(String, Hazard), RefusalCount>;

/// How often one topic has refused one hazard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalCount {
    /// How many batches, or requests for more partitions.
    pub count: u64,
    /// For how long the cluster had run at the last.
    last_running_ms: u64,
}

impl Log {
    pub(super) fn expect_job(&mut self, has_job: bool) {
        if self.layout.rules.has_job != has_job {
            self.change_rules(|rules| rules.has_job = has_job);
        }
    }

    /// Fails if a topic would refuse a producer that it takes now, once it follows what an added job needs.
    fn check_added_reader(&self, inputs: &DeclareInputs) -> Result<(), InputRefusal> {
        let rules = &self.layout.rules;
        for (name, tolerated) in &inputs.topics {
            let is_in_use = self.feeds_job(name) || self.layout.topics.get(name).is_some_and(|it| !self.is_unused(it));
            let has_producers = is_in_use && self.takes_producers(name);
            let tightens =
                |hazard| has_producers && !tolerated.contains(&hazard) && rules.on(name, hazard) != Ruling::Refused;
            let is_lasting = rules.by_topic.get(name).is_some_and(|it| it.is_lasting);
            if tightens(Hazard::Repeats) && !rules.is_still_strict(name) {
                return Err(InputRefusal::Repeats(name.clone()));
            } else if tightens(Hazard::FutureTimestamps) {
                return Err(InputRefusal::FutureTimestamps(name.clone()));
            } else if inputs.lasting.contains(name) && rules.is_input(name) && !is_lasting {
                return Err(InputRefusal::Lasting(name.clone()));
            }
        }
        Ok(())
    }

    /// Has the topics follow what an added job's next program needs.
    pub(crate) fn add_reader(&mut self, job_id: JobId, inputs: &DeclareInputs, version: ClusterVersion) {
        let guarded = inputs.keeping_guards_of(job_id, &self.layout.rules);
        self.change_rules(|rules| rules.replace_inputs(job_id, guarded.topics, version));
    }

    pub(super) fn allow_repeats(&mut self, topic: &str) {
        if self.layout.rules.is_still_strict(topic) {
            self.change_rules(|rules| {
                rules.by_topic.entry(topic.to_owned()).or_default().is_still_strict = false;
                rules.by_topic.retain(|_, topic| *topic != TopicRules::default());
            });
        }
    }

    pub(super) fn count_refusals(&mut self, topic: String, hazard: Hazard, count: u64) {
        if self.layout.topics.contains_key(&topic) {
            let known = self.refusals.entry((topic, hazard)).or_default();
            *known = RefusalCount { count: known.count.saturating_add(count), last_running_ms: self.clock_ms };
        }
    }

    fn make_lasting(&mut self, name: &str) {
        if !std::mem::replace(&mut self.layout.rules.by_topic.entry(name.to_owned()).or_default().is_lasting, true) {
            if let Some(topic) = self.layout.topics.get_mut(name) {
                self.layout.rules.add_defaults(name, &mut topic.config);
            }
            self.layout_changed();
        }
    }

    pub(super) fn change_rules(&mut self, change: impl FnOnce(&mut Rules)) {
        let before = self.layout.rules.clone();
        change(&mut self.layout.rules);
        if self.layout.rules != before {
            self.layout_changed();
        }
    }
}

impl Catalog {
    /// Fails if a program with these `inputs` would have a producer refused for an added job's sake.
    pub(crate) fn check_inputs(&self, job_id: JobId, inputs: &DeclareInputs) -> Result<(), InputRefusal> {
        if job_id != JobId::FIRST {
            return self.log.check_added_reader(inputs);
        }
        for (name, tolerated) in inputs.topics.iter().filter(|(name, _)| self.log.takes_producers(name)) {
            let Some(rules) = self.log.layout.rules.by_topic.get(name) else { continue };
            let is_new = |hazard: &&Hazard| rules.job_tolerates.as_ref().is_none_or(|old| !old.contains(hazard));
            // No producer is refused for want of more partitions.
            for &hazard in tolerated.iter().filter(is_new).filter(|&&hazard| hazard != Hazard::Reordering) {
                let mut strict = rules.added_tolerate.iter().filter(|(_, tolerated)| !tolerated.contains(&hazard));
                if let Some(job) = strict.find_map(|(id, _)| self.plan.jobs.get(id)) {
                    return Err(InputRefusal::Guarded { topic: name.clone(), job: job.name.clone(), hazard });
                }
            }
        }
        Ok(())
    }
}

/// Says which topics the job reads, before it creates any. It changes nothing if its program has been replaced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeclareInputs {
    /// The release of the program that says so.
    pub release: ReleaseId,
    /// Each topic, and what the program tolerates there.
    pub topics: BTreeMap<String, BTreeSet<Hazard>>,
    /// Those to keep for ever. It is set only the first time, so that an administrator can change it.
    #[serde(default)]
    pub lasting: BTreeSet<String>,
}

impl DeclareInputs {
    /// What a program may declare before its first checkpoint: this, but with all that `rules` refuse for the job's sake.
    /// Until then the job can go back to the program that needed those refusals.
    pub fn keeping_guards_of(&self, job_id: JobId, rules: &Rules) -> DeclareInputs {
        let mut guarded = self.clone();
        for (name, before) in rules.inputs_of(job_id) {
            guarded.topics.entry(name.clone()).or_insert_with(|| before.clone()).retain(|it| before.contains(it));
        }
        guarded
    }
}

impl JobCommand for DeclareInputs {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) {
        let (release, is_first) = (JobRelease.answer_in(job_id, catalog), job_id == JobId::FIRST);
        // The rules of an added job already have what its next program needs.
        if self.release == release.id && (is_first || release.next.is_none()) {
            catalog.log.change_rules(|rules| {
                rules.replace_inputs(job_id, self.topics, catalog.plan.version);
                rules.knows_inputs |= is_first;
            });
            self.lasting.iter().for_each(|name| catalog.log.make_lasting(name));
        }
    }
}

/// The sender, a broker, is about to store a batch without sequence numbers in a topic that [is still strict](Rules::is_still_strict).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllowRepeats(pub String);

impl Command for AllowRepeats {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) {
        log.allow_repeats(&self.0);
    }
}

/// Adds the batches that one broker has refused, by topic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountRefusals(pub BTreeMap<(String, Hazard), u64>);

impl Command for CountRefusals {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) {
        self.0.into_iter().for_each(|((topic, hazard), count)| log.count_refusals(topic, hazard, count));
    }
}

/// Asks what the topics have refused since the cluster was founded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListRefusals;

/// How often one topic has refused one hazard, as the status shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals {
    /// The topic.
    pub topic: String,
    /// What it refused.
    pub hazard: Hazard,
    /// How many batches, or requests for more partitions.
    pub count: u64,
    /// For how long the cluster has run since the last.
    pub last_ago_ms: u64,
}

impl Query for ListRefusals {
    type Reply = Vec<Refusals>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<Refusals> {
        let list = log.refusals.iter().map(|((topic, hazard), refused)| Refusals {
            topic: topic.clone(),
            hazard: *hazard,
            count: refused.count,
            last_ago_ms: log.clock_ms.saturating_sub(refused.last_running_ms),
        });
        list.collect()
    }
}
