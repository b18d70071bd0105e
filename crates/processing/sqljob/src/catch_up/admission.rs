//! What is asked of a job before it may take over a checkpoint.

use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use weir::log::Record;
use weir::{Environment, Partitions, Source};
use weir_catalog::job::RunningTime;
use weir_catalog::log::Survey;
use weir_engine::Replays;
use weir_views::{Plan, Role, Rules};

use super::{Duties, Duty, EXPIRED_RECORDS_OF, Kind, Known, Part, REUSED_IDS_OF};
use crate::job::EARLIER_RECORDS_OF;
use crate::order::Order;
use crate::order_trial::{self, KNOWN_ORDER_OF};

pub(super) struct Admission {
    pub environment: Environment,
    pub plan: Plan,
    pub parts: Rc<[Part]>,
    /// Views with their sinks, of which none can be copied from another.
    pub inseparable: Vec<Vec<usize>>,
    /// Some of what the upgrade gives up.
    pub drops: BTreeSet<String>,
    /// The topics that an earlier job has read with a primary key.
    pub once_keyed: BTreeSet<String>,
    pub order: Order,
    pub rules: Rules,
}

impl Admission {
    /// Refuses the upgrade, or gives the topics that it will read again.
    pub async fn check(&self, known: Known, read: Replays) -> Result<BTreeSet<String>> {
        self.inseparable.iter().try_for_each(|twins| check_one_past(&self.parts, twins, &known))?;
        if self.order == Order::Arrival {
            for topic in self.parts.iter().filter_map(Part::topic) {
                ensure!(
                    known.topics.contains(topic) || !read.contains_key(topic),
                    "the topic '{topic}' was read by a job in Rust, or before one. Run `weir raise-version` first"
                );
            }
        } else if known.round == 0 && !read.is_empty() {
            self.check_sinks_after_rust().await?;
        }
        let (last_round, duties) = (known.round, Duties::new(&self.parts, known, &read.keys().cloned().collect())?);
        if duties.round > last_round {
            self.check_doubts().await?;
        }
        let replayed = check_history(&self.environment, &self.parts, &duties.parts, duties.round > last_round, &read);
        let changed = duties.parts.iter().enumerate().filter(|(_, duty)| duty.is_new && duty.replays);
        for (source, _) in changed.clone() {
            self.check_ids(source).await?;
        }
        let orders = futures::future::try_join_all(changed.map(|(source, _)| self.check_order(source)));
        let (replayed, orders) = futures::future::join(replayed, orders).await;
        replayed.and_then(|replayed| orders.map(|_| replayed))
    }

    /// A job in Rust does not hand on what sinks have written.
    async fn check_sinks_after_rust(&self) -> Result<()> {
        let (layout, bounds) = self.environment.meta.query(Survey).await;
        for topic in self.plan.sinks.iter().map(|sink| &sink.topic) {
            let mut partitions = layout.topics.get(topic).into_iter().flat_map(|it| it.ids());
            ensure!(
                partitions.all(|id| bounds[id.0 as usize].end == 0)
                    || self.drops.contains(&format!("{EARLIER_RECORDS_OF}{topic}")),
                "the topic '{topic}' has been written to, and a new sink would not delete the rows that have gone since. \
                 Use another topic, or give `--drop '{EARLIER_RECORDS_OF}{topic}'`"
            );
        }
        Ok(())
    }

    /// 0.2.0 did not note which views it let lack records. None does if none has expired.
    async fn check_doubts(&self) -> Result<()> {
        for (topic, view) in &self.plan.doubts {
            let beginnings = weir::log::locate(&self.environment, topic, |_: Record<'_>| ()).would_start().await?;
            ensure!(
                beginnings.values().all(|&offset| offset == 0),
                "\"{view}\" would use the state of another view, which lacks records if it was added or changed with a \
                 `--drop` of those. Leave the view as it was. Or, if it was not or this view can do without them, give \
                 `--drop '{EXPIRED_RECORDS_OF}{topic}'`"
            );
        }
        Ok(())
    }

    /// A changed source reads all of its past at once. Where ids are timed by reading, it then counts each only once.
    async fn check_ids(&self, source: usize) -> Result<()> {
        let Role::Source(weir_views::Source { topic, dedup: Some(dedup), .. }) = self.plan.nodes[source].role() else {
            return Ok(());
        };
        // Ids expire by the running time, and ten minutes late, which leaves the upgrade that long to take over.
        ensure!(
            !weir::log::locate(&self.environment, topic, |_: Record<'_>| ()).is_timed_by_reading()
                || self.drops.contains(&format!("{REUSED_IDS_OF}{topic}"))
                || self.environment.meta.query(RunningTime).await <= dedup.horizon,
            "the changed source would read the topic '{topic}' again, and on Apache Kafka it would then count each id \
             only once. So totals would fall if an id was used again after `dedup_for`. Leave the source as it was. Or, \
             if no id was or the views can do without those records, give `--drop '{REUSED_IDS_OF}{topic}'`"
        );
        Ok(())
    }

    async fn check_order(&self, source: usize) -> Result<()> {
        let topic = self.parts[source].topic().expect("only a source replays");
        // What the job has seen of Apache Kafka's order is in a state that only its workers read.
        let may_be_known = self.order == Order::Sightings && self.once_keyed.contains(topic);
        if self.order == Order::Arrival || may_be_known || self.drops.contains(&format!("{KNOWN_ORDER_OF}{topic}")) {
            return Ok(());
        }
        match order_trial::find_conflict(&self.environment, &self.plan, source, self.order, self.rules).await? {
            None => Ok(()),
            Some(conflict) => bail!(
                "the views of a changed source would fail, for the key {} and perhaps for others: {}. Leave the source \
                 as it was. Or give `--drop '{KNOWN_ORDER_OF}{topic}'`, and send such rows again afterwards",
                conflict.row,
                conflict.error
            ),
        }
    }
}

/// Refuses to keep only some of a view and its sinks, which are these `twins`.
fn check_one_past(parts: &[Part], twins: &[usize], known: &Known) -> Result<()> {
    let (kept, new): (Vec<_>, Vec<_>) =
        twins.iter().map(|&it| &parts[it]).partition(|it| known.added.contains_key(&it.name));
    if let [Some(Kind::Output { label: kept, .. }), Some(Kind::Output { label: new, .. })] =
        [kept, new].map(|parts| parts.first().map(|it| &it.kind))
    {
        bail!(
            "the {new} would lack rows that the {kept} has. Run `weir raise-version` first, and it gets them from there"
        );
    }
    Ok(())
}

/// Refuses an upgrade whose new parts could not get all of their history. Gives the topics that it will read again.
async fn check_history(
    environment: &Environment,
    parts: &[Part],
    duties: &[Duty],
    adds_parts: bool,
    read: &Replays,
) -> Result<BTreeSet<String>> {
    let (mut replayed, mut trials) = (BTreeSet::new(), Vec::new());
    for (place, part) in parts.iter().enumerate() {
        let Kind::Source { topic } = &part.kind else { continue };
        if duties[place].replays {
            let source = weir::log::locate(environment, topic, |_: Record<'_>| ());
            let mut beginnings = source.would_start().await?;
            // An upgrade that adds nothing lets the reader go on where it is.
            let needed = |partition: &u32| match adds_parts {
                true => Some(0),
                false => Some(read.get(topic)?.get(partition)?.start),
            };
            if let Some((partition, offset)) = beginnings
                .iter()
                .find(|&(partition, &offset)| needed(partition).is_some_and(|it| it < offset) && !part.may_lack_expired)
            {
                bail!(
                    "{} needs all records of the topic '{topic}', and those before offset {offset} of partition \
                     {partition} have expired. Leave the source as it was, and build on a view that groups or joins it. \
                     Or let new and changed views lack those records, with `--drop '{EXPIRED_RECORDS_OF}{topic}'`",
                    needing(parts, duties, place).map_or("the new job".into(), |label| format!("the {label}"))
                );
            }
            beginnings.retain(|partition, offset| needed(partition).map(|it| *offset = it.max(*offset)).is_some());
            if !part.may_lack_compacted && !beginnings.is_empty() {
                trials.push(async move { source.look_for_gaps(&beginnings).await });
            }
            replayed.insert(topic.clone());
        }
    }
    futures::future::try_join_all(trials).await?;
    Ok(replayed)
}

/// An output that the history of `source` has to reach.
fn needing<'a>(parts: &'a [Part], duties: &[Duty], source: usize) -> Option<&'a String> {
    let mut reached = BTreeSet::from([source]);
    parts.iter().zip(duties).enumerate().find_map(|(place, (part, duty))| {
        let takes_history = duty.is_behind || duty.gives_history && part.kind == Kind::Stateless;
        (takes_history && part.inputs.iter().any(|input| reached.contains(input))).then(|| reached.insert(place))?;
        if let Kind::Output { label, .. } = &part.kind { Some(label) } else { None }
    })
}
