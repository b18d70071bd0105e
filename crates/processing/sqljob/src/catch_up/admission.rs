//! What is asked of a job before it may take over a checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use weir::Environment;
use weir_catalog::log::Survey;
use weir_engine::{Offsets, Replays, Waiver};
use weir_runtime::version::ClusterVersion;
use weir_views::{Plan, Rules};

use super::Part;
use super::duties::{Duties, Known};
use super::verdicts::Past;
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
    pub past: Past,
    pub order: Order,
    pub version: ClusterVersion,
    pub rules: Rules,
}

impl Admission {
    /// Refuses the upgrade, or gives the topics that it will read again.
    pub async fn check(&self, known: Known, read: Replays, offsets: Offsets) -> Result<BTreeSet<String>> {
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
        let duties = Duties::new(&self.parts, known.clone(), &read.keys().cloned().collect(), self.version)?;
        self.check_tables(&duties).await?;
        self.check_now(&duties).await?;
        let replayed = self.check_history(&duties, &read);
        let changed = duties.parts.iter().enumerate().filter(|(_, duty)| duty.is_new && duty.replays);
        let orders = futures::future::try_join_all(changed.map(|(source, _)| self.check_order(source)));
        let verdicts = self.check_verdicts(&duties, &known, &offsets);
        let (replayed, orders, verdicts) = futures::future::join3(replayed, orders, verdicts).await;
        // No waiver brings records back, so that refusal comes first.
        replayed.and_then(|replayed| orders.and(verdicts).map(|()| replayed))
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
