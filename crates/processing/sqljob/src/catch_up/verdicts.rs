//! The check that no upgrade changes unasked which records have counted.
//!
//! Some verdicts depend on when a record was read: whether it was late, on Apache Kafka whether its id was remembered, and
//! whether `now()` has passed it. A source that reads the record again cannot repeat those.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use weir::{Environment, Partitions, Pipeline, Source as _};
use weir_catalog::job::RunningTime;
use weir_engine::{Offsets, Waiver};
use weir_runtime::version::ClusterVersion;
use weir_views::{Clock, Plan, Replacement, Source, Start};

use super::admission::Admission;
use super::duties::{Duties, Known};
use super::history::SEARCH_TIMEOUT;
use super::{Kind, NO_PARTIAL_PAST, name_of, name_of_id};
use crate::replacements::{self, Succession};
use crate::starts::{self, ByPartition};
use crate::{clocks, now, progress, rejects};

/// `now()` may be this far ahead of the voters' clocks, in microseconds, before it counts as wrong.
const MOST_AHEAD: i64 = 60_000_000;

/// What the checkpoint's marks say.
pub(super) struct Past {
    successions: Vec<Succession>,
    /// The sources of the plan that have listed rejects, in any job so far.
    listing: BTreeSet<usize>,
    now: Option<i64>,
}

impl Past {
    pub fn of(pipeline: &Pipeline, plan: &Plan, drops: &BTreeSet<String>) -> Past {
        let has_listed = |place: usize, topic| progress::has_listed_any(pipeline, &name_of(&plan.nodes[place]), topic);
        Past {
            successions: replacements::successions(pipeline, plan, drops).collect(),
            listing: plan.sources().filter(|(place, it)| has_listed(*place, &it.topic)).map(|it| it.0).collect(),
            now: clocks::marks_of(pipeline, Clock::Now).get(0),
        }
    }
}

/// A source that takes the place of others, or is new, and that has records which the job has read before.
struct Rereading<'a> {
    place: usize,
    source: &'a Source,
    is_new: bool,
    replaced: Vec<&'a Replacement>,
    /// Where it begins.
    firsts: ByPartition,
}

impl Admission {
    /// Refuses a source that may judge otherwise what the job has read up to these `offsets`.
    pub async fn check_verdicts(&self, duties: &Duties, known: &Known, offsets: &Offsets) -> Result<()> {
        for (place, source) in self.plan.sources().filter(|(place, _)| !self.parts[*place].is_former) {
            let is_running = |old: &&Replacement| known.added.contains_key(&name_of_id(old.id));
            let replaced = replacements::replaced_by(&self.plan, self.plan.nodes[place].id).filter(is_running);
            let (replaced, is_new) = (Vec::from_iter(replaced), duties.parts[place].is_new);
            let Some(read) = offsets.get(&source.topic).filter(|_| is_new || !replaced.is_empty()) else { continue };
            let firsts = self.firsts_of(source).await?;
            if firsts.iter().any(|(partition, first)| read.get(partition).is_some_and(|end| first < end)) {
                let rereading = Rereading { place, source, is_new, replaced, firsts };
                self.check_ids(&rereading).await?;
                self.check_lateness(&rereading, duties).await?;
            }
        }
        Ok(())
    }

    /// The first offset of each partition that `source` has, and that the topic still has.
    async fn firsts_of(&self, source: &Source) -> Result<ByPartition> {
        let (topic, mut starts) = (self.locate(&source.topic), self.starts[&source.topic].clone());
        let mut firsts = topic.would_start().await?;
        if !firsts.is_empty() {
            starts::look_up(&self.environment, &topic, source, &mut starts).await?;
        }
        firsts.iter_mut().for_each(|(partition, it)| *it = starts::first_offset(&starts, source, *partition).max(*it));
        Ok(firsts)
    }

    /// Where ids are timed by reading, a source that reads all of its past at once counts each only once, and remembers
    /// them all from then on.
    async fn check_ids(&self, Rereading { place, source, is_new, replaced, .. }: &Rereading<'_>) -> Result<()> {
        let (name, topic) = (&source.topic, self.locate(&source.topic));
        let is_added = *is_new || replaced.iter().any(|old| old.is_added);
        let Some(dedup) = source.dedup.as_ref().filter(|_| is_added && topic.is_timed_by_reading()) else {
            return Ok(());
        };
        // With a start of its own, a further source has a backlog like that of a new job.
        let has_counted = source.start.is_none() || !replaced.is_empty();
        let may_have_expired = has_counted && self.environment.meta.query(RunningTime).await > dedup.horizon;
        if !may_have_expired && replaced.iter().all(|old| old.source.dedup.is_none()) {
            return Ok(());
        }
        let start = Some(Start::Offsets(topic.ends(&BTreeMap::new()).await?));
        bail!(
            "the changed source would read the topic '{name}' again, and on Apache Kafka it would then count each id only \
             once. So it would drop ids that are used again after `dedup_for`. Leave the source as it was. For views \
             of the records from now on, add `{}`. {NO_PARTIAL_PAST}",
            self.statement(*place, &Source { start, ..(*source).clone() })
        )
    }

    async fn check_lateness(&self, rereading: &Rereading<'_>, duties: &Duties) -> Result<()> {
        let Rereading { place, source, is_new, replaced, .. } = rereading;
        let judging = Vec::from_iter(replaced.iter().filter(|old| old.source.watermark.or(source.watermark).is_some()));
        for Replacement { id, names, .. } in &judging {
            let is_meant = |it: &&Succession| it.new == *place && it.old_clock == Clock::Watermark(*id);
            let has_trial =
                self.past.successions.iter().find(is_meant).is_some_and(|it| it.is_on_trial && it.has_digests);
            let name = &names[0];
            ensure!(
                has_trial && self.parts[*place].is_staged || replacements::is_waived(names, &self.drops),
                "another source would take the place of \"{name}\" and judge its past again, and could find other records \
                 late. Totals and closed windows would then change, and `rejects` could still list records that count. Keep \
                 \"{name}\" with its views and sinks, and add a second source with new ones. Or give `{}`",
                Waiver::Lateness(name).option()
            );
        }
        let names = replacements::names_of(&self.plan, self.plan.nodes[*place].id);
        // Watermarks came with cluster version 3.
        let may_be_listed = *is_new && judging.is_empty() && self.version >= ClusterVersion::THIRD;
        ensure!(
            !may_be_listed
                || replacements::is_waived(&names, &self.drops)
                || !self.may_count_late(rereading, duties).await?,
            "the source \"{0}\" would judge records of the topic '{1}' that a former source may have found late. If it counted \
             them, `rejects` would still list them. Give it a later start, or give `{2}`",
            names[0],
            source.topic,
            Waiver::Lateness(&names[0]).option()
        );
        Ok(())
    }

    /// Whether `rejects` may have late records that the source reads again, and that are of a source which is gone.
    ///
    /// A row does not name its source. So where a running source has the same records, they count as that one's.
    async fn may_count_late(&self, rereading: &Rereading<'_>, duties: &Duties) -> Result<bool> {
        let Rereading { place, source, replaced, firsts, .. } = rereading;
        let kept = self.plan.sources().filter(|(place, it)| it.topic == source.topic && !duties.parts[*place].is_new);
        let running = kept.map(|(_, it)| it).chain(replaced.iter().map(|old| &old.source));
        let has_listed = source.watermark.is_some() && self.past.listing.contains(place);
        let others =
            Vec::from_iter(running.filter(|it| !has_listed && it.watermark.is_some() >= source.watermark.is_some()));
        let unshared = firsts.iter().map(|(&partition, &first)| {
            let starts = others.iter().map(|it| starts::first_offset(&self.starts[&source.topic], it, partition));
            (partition, first..starts.min().unwrap_or(i64::MAX))
        });
        let unshared = BTreeMap::from_iter(unshared.filter(|(_, offsets)| !offsets.is_empty()));
        if unshared.is_empty() {
            return Ok(false);
        }
        let search = rejects::lists_late(&self.environment, &source.topic, &unshared);
        self.environment.host.timeout(SEARCH_TIMEOUT, search).await.unwrap_or(Ok(true))
    }

    /// Refuses to give a new view a `now()` that a wrong clock has once put ahead.
    pub async fn check_now(&self, duties: &Duties) -> Result<()> {
        let readers = Vec::from_iter((0..self.plan.nodes.len()).filter(|&place| self.plan.nodes[place].reads_now()));
        let is_kept = self.version < ClusterVersion::FOURTH || readers.iter().any(|&it| !duties.parts[it].is_new);
        let outputs = self.parts.iter().zip(&duties.parts).filter_map(|(part, duty)| {
            let Kind::Output { view, .. } = &part.kind else { return None };
            let is_needed = self.plan.needed_by(part.inputs.iter().copied());
            readers.iter().any(|&it| is_needed[it]).then_some((view, duty.is_new))
        });
        let (new, old): (Vec<_>, Vec<_>) = outputs.partition(|(_, is_new)| *is_new);
        let Some((kept, (view, _))) = self.past.now.filter(|_| is_kept).zip(new.first()) else { return Ok(()) };
        let Environment { host, .. } = &self.environment;
        let ahead = kept.saturating_sub(now::ask(&self.environment).await.now_ms(host).saturating_mul(1000));
        let old = BTreeSet::from_iter(old.iter().map(|(view, _)| format!(" \"{view}\"")));
        ensure!(
            ahead <= MOST_AHEAD,
            "the job's now() is {} minutes ahead of the cluster's clocks, and cannot go back, so \"{view}\" would lack rows. \
             So do the views that read it already:{}. At cluster version 4, remove them all in one upgrade, and add them \
             again in the next",
            ahead / 60_000_000,
            if old.is_empty() { " none".to_owned() } else { String::from_iter(old) }
        );
        Ok(())
    }
}
