//! What is asked of a job before it may take over a checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use weir::{Environment, Partitions, Source};
use weir_catalog::job::RunningTime;
use weir_catalog::log::Survey;
use weir_engine::{Offsets, Replays, Waiver};
use weir_runtime::version::ClusterVersion;
use weir_views::{Plan, Role, Rules, Start};

use super::duties::{Duties, Known};
use super::{NO_PARTIAL_PAST, Part};
use crate::order::Order;
use crate::order_trial;

pub(super) struct Admission {
    pub environment: Environment,
    pub plan: Plan,
    pub parts: Rc<[Part]>,
    /// Some of what the upgrade gives up.
    pub drops: BTreeSet<String>,
    /// The topics that an earlier job has read with a primary key.
    pub once_keyed: BTreeSet<String>,
    /// Those that the checkpoint has, by topic.
    pub starts: BTreeMap<String, Offsets>,
    pub order: Order,
    pub version: ClusterVersion,
    pub rules: Rules,
}

impl Admission {
    /// Refuses the upgrade, or gives the topics that it will read again.
    pub async fn check(&self, known: Known, read: Replays) -> Result<BTreeSet<String>> {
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
        self.check_provenance(&known).await?;
        self.check_way_back(&known, &read).await?;
        let duties = Duties::new(&self.parts, known, &read.keys().cloned().collect(), self.version)?;
        self.check_tables(&duties).await?;
        let replayed = self.check_history(&duties, &read);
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
                partitions.all(|id| bounds[id.0 as usize].end == bounds[id.0 as usize].origin)
                    || Waiver::EarlierRecords(topic).is_in(&self.drops),
                "the topic '{topic}' has been written to, and a new sink would not delete the rows that have gone since. \
                 Use another topic, or give `{}`",
                Waiver::EarlierRecords(topic).option()
            );
        }
        Ok(())
    }

    /// A changed source reads all of its past at once. Where ids are timed by reading, it then counts each only once.
    async fn check_ids(&self, place: usize) -> Result<()> {
        let Role::Source(source @ weir_views::Source { topic: name, dedup: Some(dedup), .. }) =
            self.plan.nodes[place].role()
        else {
            return Ok(());
        };
        // With a start of its own, it is a new source with a backlog, and has counted nothing before.
        let replaces = self.plan.provenance.as_ref().is_some_and(|it| it.replacing.contains(&self.parts[place].name));
        if source.start.is_some() && !replaces {
            return Ok(());
        }
        // Ids expire by the running time, and ten minutes late, which leaves the upgrade that long to take over.
        let topic = self.locate(name);
        if !topic.is_timed_by_reading() || self.environment.meta.query(RunningTime).await <= dedup.horizon {
            return Ok(());
        }
        let start = Some(Start::Offsets(topic.ends(&BTreeMap::new()).await?));
        bail!(
            "the changed source would read the topic '{name}' again, and on Apache Kafka it would then count each id only \
             once. So totals would fall if an id was used again after `dedup_for`. Leave the source as it was. For views \
             of the records from now on, add `{}`. {NO_PARTIAL_PAST}",
            self.statement(place, &weir_views::Source { start, ..source.clone() })
        )
    }

    async fn check_order(&self, source: usize) -> Result<()> {
        let topic = self.parts[source].topic().expect("only a source replays");
        // What the job has seen of Apache Kafka's order is in a state that only its workers read.
        let may_be_known = self.order == Order::Sightings && self.once_keyed.contains(topic);
        if self.order == Order::Arrival || may_be_known || Waiver::KnownOrder(topic).is_in(&self.drops) {
            return Ok(());
        }
        let (environment, starts) = (&self.environment, self.starts[topic].clone());
        match order_trial::find_conflict(environment, &self.plan, (source, starts), self.order, self.rules).await? {
            None => Ok(()),
            Some(conflict) => bail!(
                "the views of a changed source would fail, for the key {} and perhaps for others: {}. Leave the source \
                 as it was. Or give `{}`, and send such rows again afterwards",
                conflict.row,
                conflict.error,
                Waiver::KnownOrder(topic).option()
            ),
        }
    }
}
