//! The check that every view gets all of its past. Nothing overrides it.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use weir::Partitions;
use weir::log::Record;
use weir_dialect::quote_identifier;
use weir_engine::Replays;

use super::admission::Admission;
use super::{Duties, Duty, Kind, Known, NO_PARTIAL_PAST};

impl Admission {
    /// Refuses an upgrade whose new parts could not get all of their history. Gives the topics that it will read again.
    pub async fn check_history(&self, duties: &[Duty], adds_parts: bool, read: &Replays) -> Result<BTreeSet<String>> {
        let (mut replayed, mut trials) = (BTreeSet::new(), Vec::new());
        for (place, part) in self.parts.iter().enumerate().filter(|(place, _)| duties[*place].replays) {
            let topic = part.topic().expect("only a source replays");
            let source = weir::log::locate(&self.environment, topic, |_: Record<'_>| ());
            let mut beginnings = source.would_start().await?;
            // An upgrade that adds nothing lets the reader go on where it is.
            let needed = |partition: &u32| match adds_parts {
                true => Some(0),
                false => Some(read.get(topic)?.get(partition)?.start),
            };
            let is_lacking = |(partition, offset): &(&u32, &i64)| needed(partition).is_some_and(|it| it < **offset);
            if let Some((partition, offset)) = beginnings.iter().find(is_lacking).filter(|_| !part.may_lack_expired) {
                let loss = format!("those before offset {offset} of partition {partition} have expired");
                bail!(self.lack(duties, place, &loss));
            }
            beginnings.retain(|partition, offset| needed(partition).map(|it| *offset = it.max(*offset)).is_some());
            if !part.may_lack_compacted && !beginnings.is_empty() {
                trials.push(async move {
                    let Some((partition, offset)) = source.find_gap(&beginnings).await? else { return Ok(()) };
                    let loss = format!("compaction has removed offset {offset} of partition {partition}");
                    bail!(self.lack(duties, place, &loss))
                });
            }
            replayed.insert(topic.clone());
        }
        futures::future::try_join_all(trials).await?;
        Ok(replayed)
    }

    /// Says which view suffers this `loss` of records of `source`, and what would do.
    fn lack(&self, duties: &[Duty], source: usize, loss: &str) -> String {
        let (topic, output) = (self.parts[source].topic().expect("it is a source"), self.needing(duties, source));
        let index = output.and_then(|(_, view)| self.plan.relation(view)?.free_index.as_deref());
        let advice = match index.map(quote_identifier) {
            Some(view) => format!("The job has all of the view {view}: share that with `CREATE INDEX ON {view};`"),
            None => "Leave the source as it was, and build on a view that groups or joins it".to_owned(),
        };
        let subject = output.map_or("the new job".into(), |(label, _)| format!("the {label}"));
        format!("{subject} needs all records of the topic '{topic}', and {loss}. {advice}. {NO_PARTIAL_PAST}")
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
            let Some((view, &round)) = provenance.to_prove.get(&part.identity).zip(known.added.get(&part.name)) else {
                continue;
            };
            let topics = self.topics_feeding(place).into_iter().filter(|_| round > 1 || !provenance.began_in_sql);
            for topic in topics.filter(|topic| intact.insert(*topic)) {
                ensure!(
                    weir::log::locate(&self.environment, topic, |_: Record<'_>| ()).is_intact().await?,
                    "\"{view}\" or a sink of it would use state that an upgrade under an earlier release of Weir has \
                     built, and that may lack records of the topic '{topic}'. The log no longer has them all. Leave the \
                     view and its sinks as they were. {NO_PARTIAL_PAST}"
                );
            }
        }
        Ok(())
    }

    /// The topics whose records reach `part` through no state.
    fn topics_feeding(&self, part: usize) -> BTreeSet<&String> {
        let (mut pending, mut topics) = (BTreeSet::from([part]), BTreeSet::new());
        while let Some(place) = pending.pop_last() {
            topics.extend(self.parts[place].topic());
            if place == part || self.parts[place].kind == Kind::Stateless {
                pending.extend(&self.parts[place].inputs);
            }
        }
        topics
    }

    /// The reserve may be retired between this check and the takeover, so going back must be possible without it.
    pub async fn check_way_back(&self, known: &Known, read: &Replays) -> Result<()> {
        let (Some(provenance), mut without) = (&self.plan.provenance, known.clone()) else { return Ok(()) };
        for part in self.parts.iter().filter(|part| provenance.returning.contains(&part.identity)) {
            without.added.remove(&part.name);
        }
        if without == *known {
            return Ok(());
        }
        without.behind.clear();
        let duties = Duties::new(&self.parts, without, &read.keys().cloned().collect())?;
        self.check_history(&duties.parts, true, read).await.map(drop).context("the job can no longer go back")
    }
}
