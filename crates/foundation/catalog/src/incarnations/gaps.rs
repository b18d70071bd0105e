//! The numbers that losses have passed over, as readers are told of them.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::jumps::Jump;
use crate::job::Epoch;
use crate::jobs::{JobId, JobSlot};
use crate::ledger::Ledger;
use crate::{Catalog, JobQuery};

impl Catalog {
    pub(crate) fn gaps_of(&self, job_id: JobId) -> Gaps {
        let (first, slot) = (self.gaps(), &self.jobs[job_id]);
        if job_id == JobId::FIRST {
            return first;
        }
        let (first_epoch, Gaps { mut offsets, undeleted, .. }) = (slot.added.first_epoch, first);
        let start = (first_epoch > Epoch(1)).then_some(EpochGap { after: Epoch(0), next: first_epoch });
        if start.is_some() && offsets.iter().all(|gap| gap.epoch != first_epoch) {
            offsets.push(LogGap { epoch: first_epoch, ..LogGap::default() });
        }
        let losses = slot.added.kept_at_losses.iter().map(|(&next, &after)| EpochGap { after, next });
        let (growths, former) = slot.added.dates.clone();
        let skipped = slot.job.lost_records.skipped.clone();
        Gaps {
            epochs: start.into_iter().chain(losses).collect(),
            offsets,
            made_after: [].into(),
            former,
            growths,
            skipped,
            undeleted,
        }
    }

    pub(super) fn gaps(&self) -> Gaps {
        let mut by_loss = BTreeMap::<Option<Epoch>, Vec<LogGap>>::new();
        for (id, topic, partition) in self.log.partition_names() {
            for Jump { offsets: Range { start: first_offset, end: next_offset }, loss } in self.jumps(id) {
                let (topic, epoch) = (topic.to_owned(), loss.unwrap_or_default());
                by_loss.entry(loss).or_default().push(LogGap { topic, partition, first_offset, next_offset, epoch });
            }
        }
        let (losses, undeleted) = (&self.incarnations.losses, by_loss.remove(&None).unwrap_or_default());
        let offsets = Vec::from_iter(losses.iter().map(|loss| loss.epochs.next).flat_map(|epoch| {
            // Readers look here for the epoch, also where the input is in Apache Kafka.
            by_loss.remove(&Some(epoch)).unwrap_or_else(|| vec![LogGap { epoch, ..LogGap::default() }])
        }));
        let topics = offsets.chunk_by(|one, other| one.topic == other.topic).map(|rows| &rows[0].topic);
        let made_after = topics.filter_map(|topic| Some((topic.clone(), self.log.made_after(topic)?))).collect();
        let epochs = losses.iter().map(|loss| loss.epochs).collect();
        let (former, growths) = (self.incarnations.former_gaps.clone(), self.incarnations.growths.clone());
        let skipped = self.jobs.first().job.lost_records.skipped.clone();
        Gaps { epochs, offsets, made_after, former, growths, skipped, undeleted }
    }

    /// The jobs by whose epochs topics are dated. Before any loss, no epoch has rows to gain or to lose.
    fn dated_jobs(&self) -> Vec<JobId> {
        let since = |id: &JobId| if id.is_first() { ClusterVersion::SECOND } else { ClusterVersion::FOURTH };
        let ids = self.jobs.ids().into_iter().filter(|_| !self.incarnations.losses.is_empty());
        ids.filter(|id| self.plan.version >= since(id)).collect()
    }

    fn dates_of(&mut self, job_id: JobId) -> (&mut Growths, &mut Vec<FormerGaps>, &Ledger) {
        let JobSlot { ledger, added, .. } = &mut self.jobs[job_id];
        match job_id {
            JobId::FIRST => (&mut self.incarnations.growths, &mut self.incarnations.former_gaps, ledger),
            _ => (&mut added.dates.0, &mut added.dates.1, ledger),
        }
    }

    /// Notes that a topic has just got the partitions from `first` on, or has been made if that is 0.
    pub(crate) fn date_growth(&mut self, topic: &str, first: u32) {
        // A topic itself says after which of the first job's epochs it was made.
        for job_id in self.dated_jobs().into_iter().filter(|id| first > 0 || !id.is_first()) {
            let (growths, _, ledger) = self.dates_of(job_id);
            growths.entry(topic.to_owned()).or_default().push((first as i32, ledger.head()));
        }
    }

    /// Keeps the rows of a topic that is about to be deleted, for as long as an epoch that has shown them can be chosen.
    pub(crate) fn keep_gaps_of(&mut self, topic: &str) {
        for job_id in self.dated_jobs() {
            let gaps = self.gaps_of(job_id);
            let mut rows = BTreeMap::<Epoch, Vec<LogGap>>::new();
            for gap in gaps.offsets.iter().filter(|gap| gap.topic == topic) {
                rows.entry(gaps.partition_made_after(gap).unwrap_or_default()).or_default().push(gap.clone());
            }
            let (growths, former, ledger) = self.dates_of(job_id);
            growths.remove(topic);
            if !rows.is_empty() {
                former.extend(rows.into_iter().map(|(made_after, rows)| FormerGaps {
                    rows,
                    made_after,
                    last: ledger.head(),
                }));
                former.retain(|former| ledger.may_choose_among(former.epochs()));
            }
        }
    }
}

/// Asks for the [`Gaps`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListGaps;

impl JobQuery for ListGaps {
    type Reply = Gaps;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Gaps {
        catalog.gaps_of(job_id)
    }
}

/// The numbers that were passed over because a former incarnation may have used them, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    /// One for each loss. If no checkpoint came between two, the later includes the earlier.
    pub epochs: Vec<EpochGap>,
    /// Their rows of `log_gaps`.
    pub offsets: Vec<LogGap>,
    /// The newest epoch when each of their topics was made. Cluster version 1 does not note that.
    #[serde(default)]
    pub made_after: BTreeMap<String, Epoch>,
    /// Those of deleted topics, which cluster version 1 does not keep.
    #[serde(default)]
    pub former: Vec<FormerGaps>,
    /// When their topics got more partitions, which cluster version 1 does not note.
    #[serde(default)]
    pub growths: Growths,
    /// Its other rows, for records that the job has [skipped](crate::job::SkipLost). No other reader may pass those unasked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped: Vec<LogGap>,
    /// Offsets that never had records, since their topic was brought back over a later one of its name. They are no rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undeleted: Vec<LogGap>,
}

/// For each time that a topic has grown since the first loss, its first new partition and the newest epoch then.
pub type Growths = BTreeMap<String, Vec<(i32, Epoch)>>;

/// When topics came, grew and went, by the epochs of an added job.
pub(crate) type Dates = (Growths, Vec<FormerGaps>);

/// The rows that `log_gaps` had for partitions that were made together, until their topic was deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerGaps {
    rows: Vec<LogGap>,
    made_after: Epoch,
    last: Epoch,
}

impl FormerGaps {
    fn epochs(&self) -> RangeInclusive<Epoch> {
        self.made_after.next()..=self.last
    }
}

impl Gaps {
    fn partition_made_after(&self, gap: &LogGap) -> Option<Epoch> {
        let growth =
            self.growths.get(&gap.topic).and_then(|all| all.iter().rfind(|(first, _)| *first <= gap.partition));
        growth.map(|(_, epoch)| epoch).or(self.made_after.get(&gap.topic)).copied()
    }

    /// The rows that `log_gaps` has now.
    pub fn newest(&self) -> Vec<LogGap> {
        [&self.offsets[..], &self.skipped].concat()
    }

    /// The rows that `log_gaps` had when `epoch` was committed.
    pub fn as_of(&self, epoch: Epoch) -> Vec<LogGap> {
        let existed = |gap: &&LogGap| !gap.topic.is_empty() && self.partition_made_after(gap) < Some(epoch);
        let former = self.former.iter().filter(|it| it.epochs().contains(&epoch)).flat_map(|it| &it.rows);
        let mut rows = Vec::from_iter(self.offsets.iter().filter(existed).chain(former).cloned());
        for loss in &self.epochs {
            if rows.iter().all(|gap| gap.epoch != loss.next) {
                rows.push(LogGap { epoch: loss.next, ..LogGap::default() });
            }
        }
        rows.extend_from_slice(&self.skipped);
        rows.retain(|gap| gap.epoch <= epoch);
        rows.sort_by(|a, b| (a.epoch, &a.topic, a.partition).cmp(&(b.epoch, &b.topic, b.partition)));
        rows
    }
}

/// The epochs between these two were lost, or never existed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochGap {
    /// The last that was kept.
    pub after: Epoch,
    /// The first of the new incarnation.
    pub next: Epoch,
}

/// Offsets of one partition that hold no record. A loss that concerns no partition has one without topic or offsets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogGap {
    /// The topic.
    pub topic: String,
    /// The partition.
    pub partition: i32,
    /// The first of them.
    pub first_offset: i64,
    /// The offset after the last.
    pub next_offset: i64,
    /// The first epoch of the incarnation that passed over them.
    pub epoch: Epoch,
}

impl EpochGap {
    /// Whether `epoch` lies in it.
    pub fn contains(self, epoch: Epoch) -> bool {
        self.after < epoch && epoch < self.next
    }

    /// Whether a reader that goes on `from` there has seen a lost epoch.
    pub fn has_misled(self, from: Epoch) -> bool {
        self.contains(from) && from > self.after.next()
    }

    /// The epochs from 1 to `last` that lie in none of `gaps`.
    pub fn outside(gaps: &[EpochGap], last: Epoch) -> Vec<RangeInclusive<u64>> {
        let firsts = std::iter::once(1).chain(gaps.iter().map(|gap| gap.next.0));
        let lasts = gaps.iter().map(|gap| gap.after.min(last).0).chain([last.0]);
        firsts.zip(lasts).map(|(first, last)| first..=last).filter(|range| !range.is_empty()).collect()
    }
}
