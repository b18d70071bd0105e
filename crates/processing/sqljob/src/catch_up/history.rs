//! The check that every view gets all of its past. Nothing overrides it.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use weir::Partitions;
use weir::log::{Record, Topic};
use weir_catalog::ledger::ListFloors;
use weir_dialect::quote_identifier;
use weir_engine::{Offsets, Replays};
use weir_runtime::version::ClusterVersion;
use weir_views::{Relation, RelationKind, Role, Source, Start};

use super::admission::Admission;
use super::duties::{Duties, Duty, Known};
use super::{Kind, NO_PARTIAL_PAST, topics_feeding};
use crate::starts::{self, ByPartition};

/// For how long the check looks for compacted records before a `start_at`. An upgrade waits a minute for all of it.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

/// With a partition, and an offset in it.
enum Loss {
    Expired(u32, i64),
    Compacted(u32, i64),
    /// Not all that lies before a `start_at` has been searched.
    Unknown,
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Loss::Expired(partition, offset) => {
                write!(formatter, "those before offset {offset} of partition {partition} have expired")
            }
            Loss::Compacted(partition, offset) => {
                write!(formatter, "compaction has removed offset {offset} of partition {partition}")
            }
            Loss::Unknown => write!(
                formatter,
                "too many lie before the \"start_at\" to check that compaction has removed none of a later time"
            ),
        }
    }
}

impl Admission {
    /// Refuses an upgrade whose new parts could not get all of their history. Gives the topics that it will read again.
    pub async fn check_history(&self, duties: &Duties, read: &Replays) -> Result<BTreeSet<String>> {
        let sources = duties.parts.iter().zip(&self.plan.nodes).enumerate().filter_map(|(place, (duty, node))| {
            let Role::Source(source) = node.role() else { return None };
            (duty.replays || duty.is_new && source.start.is_some()).then_some((place, source))
        });
        let checks = sources.map(async |(place, source)| {
            self.check_source(duties, (place, source), read).await.map(|()| source.topic.clone())
        });
        Ok(futures::future::try_join_all(checks).await?.into_iter().collect())
    }

    async fn check_source(&self, duties: &Duties, (place, source): (usize, &Source), read: &Replays) -> Result<()> {
        let (part, topic) = (&self.parts[place], self.locate(&source.topic));
        let (earliest, mut starts) = (topic.would_start().await?, self.starts[&source.topic].clone());
        if !read.contains_key(&source.topic) {
            starts = Offsets::new();
            starts::note_partitions(&mut starts, &earliest, true);
        }
        let ends = if earliest.is_empty() { ByPartition::new() } else { topic.ends(&earliest).await? };
        let found = match earliest.is_empty() {
            true => None,
            false => starts::look_up(&self.environment, &topic, source, &mut starts).await?,
        };
        if let (Some(Start::Offsets(listed)), true) = (&source.start, duties.parts[place].is_new) {
            for (partition, offset) in listed {
                ensure!(
                    ends.get(partition).map_or(*offset == 0, |end| offset <= end),
                    "the source \"{}\" would start at offset {offset} of partition {partition} of the topic '{}', which \
                     does not exist yet",
                    self.plan.nodes[place].owner,
                    source.topic
                );
            }
        }
        // An upgrade that adds nothing lets the reader go on where it is.
        let position = |partition: &u32| match duties.opens_round {
            true => Some(0),
            false => Some(read.get(&source.topic)?.get(partition)?.start),
        };
        let (mut beginnings, mut loss) = (ByPartition::new(), None);
        for (&partition, &earliest) in &earliest {
            let Some(position) = position(&partition) else { continue };
            let needed = position.max(starts::first_offset(&starts, source, partition));
            loss = loss.or((needed < earliest && !part.may_lack_expired).then_some(Loss::Expired(partition, earliest)));
            beginnings.insert(partition, needed.max(earliest).min(ends[&partition]));
        }
        // Only a source that is being filled takes the topic as it finds it. A later reader would get other rows.
        let may_lack = part.may_lack_compacted || source.allows_compaction && duties.parts[place].is_behind;
        let compacted = |(partition, offset)| Loss::Compacted(partition, offset);
        if let (None, Some(found)) = (&loss, &found) {
            loss = match self.environment.host.timeout(SEARCH_TIMEOUT, starts::find_gap(&topic, source, found)).await {
                Ok(gap) => gap?.map(compacted),
                Err(_) => Some(Loss::Unknown),
            };
        }
        if loss.is_none() && !may_lack && !beginnings.is_empty() {
            loss = topic.find_gap(&beginnings).await?.map(compacted);
        }
        let Some(loss) = loss else { return Ok(()) };
        let other = match loss {
            Loss::Expired(..) | Loss::Unknown => {
                Source { start: Some(Start::Offsets(found.unwrap_or(beginnings))), ..source.clone() }
            }
            Loss::Compacted(..) if !source.allows_compaction => Source { allows_compaction: true, ..source.clone() },
            Loss::Compacted(..) => Source { start: Some(Start::Offsets(ends)), ..source.clone() },
        };
        bail!(self.refusal(&duties.parts, place, &loss, &other))
    }

    /// Refuses to take a node's history from a table whose old rows have expired.
    pub async fn check_tables(&self, duties: &Duties) -> Result<()> {
        for (&node, table) in &duties.tables {
            // A rule that no epoch has followed yet takes effect with the old program's last.
            if !self.environment.meta.query(ListFloors).await.contains_key(table) {
                continue;
            }
            let is_read = self.plan.needed_by([node]);
            let (place, source) =
                self.plan.sources().find(|(place, _)| is_read[*place]).expect("its rows come from the log");
            let start = Some(Start::Offsets(self.locate(&source.topic).earliest().await?));
            bail!(
                "the {} needs all rows of a view whose table has a floor, and the job's state has freed them. For a view of \
                 what the log has, keep the job's views and sources as they were, and read `{}`. {NO_PARTIAL_PAST}",
                self.needing(&duties.parts, node).map_or("new job", |(label, _)| label),
                self.statement(place, &Source { start, ..source.clone() })
            );
        }
        Ok(())
    }

    /// Says which view suffers this `loss` of records of the source at `place`, and what would do.
    fn refusal(&self, duties: &[Duty], place: usize, loss: &Loss, other: &Source) -> String {
        let output = self.needing(duties, place);
        let index = output.and_then(|(_, view)| self.plan.relation(view)?.free_index.as_deref());
        let advice = match index.map(quote_identifier) {
            Some(view) => format!("The job has all of the view {view}: share that with `CREATE INDEX ON {view};`"),
            None => format!(
                "Build on a materialized view that the job has. Or, for a view of just what the log has left, keep the \
                 job's sources as they were, and read `{}`",
                self.statement(place, other)
            ),
        };
        let can_follow = index.is_some() || self.environment.meta.version() >= ClusterVersion::THIRD;
        let first = if can_follow { "" } else { " Run `weir raise-version` first." };
        let subject = output.map_or("the new job".into(), |(label, _)| format!("the {label}"));
        format!(
            "{subject} needs all records of the topic '{}', and {loss}. {advice}.{first} {NO_PARTIAL_PAST}",
            other.topic
        )
    }

    /// That of `source`, under a name that the one at `place` leaves free.
    pub fn statement(&self, place: usize, source: &Source) -> String {
        source.statement(&format!("recent_{}", self.plan.nodes[place].owner))
    }

    pub fn locate(&self, topic: &str) -> Topic<fn(Record<'_>)> {
        weir::log::locate(&self.environment, topic, |_| ())
    }

    /// The label and the view of an output that the history of `source` has to reach.
    fn needing(&self, duties: &[Duty], source: usize) -> Option<(&String, &String)> {
        let mut reached = BTreeSet::from([source]);
        self.parts.iter().zip(duties).enumerate().find_map(|(place, (part, duty))| {
            let takes_history = duty.is_behind || duty.gives_history && part.kind == Kind::Stateless;
            (takes_history && part.inputs.iter().any(|input| reached.contains(input)))
                .then(|| reached.insert(place))?;
            if let Kind::Output { label, view, .. } = &part.kind { Some((label, view)) } else { None }
        })
    }

    /// Refuses to put a new or changed view on state that an earlier release may have built from only some records.
    ///
    /// A part has all that it took from other parts, and those are judged too. What it took from a topic is whole if the
    /// cluster began with that part, or if the topic has lost nothing even now.
    pub async fn check_provenance(&self, known: &Known) -> Result<()> {
        let Some(provenance) = &self.plan.provenance else { return Ok(()) };
        let mut intact = BTreeSet::new();
        for (place, part) in self.parts.iter().enumerate() {
            let Some((view, &round)) = provenance.to_prove.get(&part.name).zip(known.added.get(&part.name)) else {
                continue;
            };
            let topics =
                topics_feeding(&self.parts, place).into_iter().filter(|_| round > 1 || !provenance.began_in_sql);
            for topic in topics.filter(|topic| intact.insert(*topic)) {
                let why = match self.environment.host.timeout(SEARCH_TIMEOUT, self.locate(topic).is_intact()).await {
                    Ok(Ok(true)) => continue,
                    Ok(searched) => searched.map(|_| "The log no longer has them all")?,
                    Err(_) => "It has too many to check that none is gone",
                };
                bail!(
                    "\"{view}\" or a sink of it would use state that an upgrade under an earlier release of Weir has \
                     built, and that may lack records of the topic '{topic}'. {why}. Leave the \
                     view and its sinks as they were.{} {NO_PARTIAL_PAST}",
                    self.holder_of(place).map_or(String::new(), |it| format!(
                        " To give \"{}\" new readers or sinks, whatever it may lack, add `{}`.",
                        it.name,
                        it.inheriting_statement()
                    ))
                );
            }
        }
        Ok(())
    }

    /// The first source or materialized view that `part` belongs to, unless that is marked already.
    fn holder_of(&self, part: usize) -> Option<&Relation> {
        let holder = match &self.parts[part].kind {
            Kind::Output { view, .. } => self.plan.relation(view),
            _ => {
                let mut relations = self.plan.relations.iter().filter(|it| it.kind != RelationKind::View);
                relations.find(|it| self.plan.needed_by([it.node])[part])
            }
        };
        holder.filter(|it| it.inherited.is_none())
    }

    /// Before cluster version 3, the reserve may be retired between this check and the takeover. So going back must be
    /// possible without it.
    pub async fn check_way_back(&self, known: &Known, read: &Replays) -> Result<()> {
        let (Some(provenance), mut without) = (&self.plan.provenance, known.clone()) else { return Ok(()) };
        for part in self.parts.iter().filter(|part| provenance.returning.contains(&part.name)) {
            without.added.remove(&part.name);
        }
        // Only a generation of that version notes starts.
        if without == *known || self.starts.values().any(|starts| !starts.is_empty()) {
            return Ok(());
        }
        without.behind.clear();
        let duties = Duties::new(&self.parts, without, &read.keys().cloned().collect(), self.version)?;
        self.check_history(&duties, read).await.map(drop).context("to go back now, run `weir raise-version` first")
    }
}
