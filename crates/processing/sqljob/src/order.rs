//! Gives each record of a source with a primary key its [`Position`], by which the latest of a key is found.
//!
//! Weir's own log knows the order of records in different partitions. Apache Kafka does not, so there the job goes by
//! its own [`sightings`](crate::sightings).

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use weir::{Environment, Pipeline, Stream};
use weir_catalog::log::{Chronicle, ReadChronicles};
use weir_engine::{BatchOperator, BatchOutput};
use weir_runtime::{faults::planted, version::ClusterVersion};
use weir_views::{Changes, Plan, Position, Role};

use crate::catch_up::Batch;
use crate::graph::{Graph, branch};
use crate::sightings;
use crate::source::{About, Row};

pub(crate) type Placed = Vec<(Row, Position)>;

/// How a job tells which record of a primary key is the latest.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// It takes the last to arrive. That is all that the workers and the log of cluster version 1 can do.
    Arrival,
    /// Weir's log says.
    Stamps,
    /// It remembers what it has seen.
    Sightings,
}

impl Order {
    pub(crate) fn of(pipeline: &Pipeline) -> Order {
        match pipeline.environment().connections.kafka {
            _ if pipeline.cluster_version() < ClusterVersion::SECOND => Order::Arrival,
            _ if planted("last-arrival-of-a-key-wins") => Order::Arrival,
            Some(_) => Order::Sightings,
            None => Order::Stamps,
        }
    }
}

/// The topics that `plan` reads with a primary key.
pub(crate) fn keyed_topics(plan: &Plan) -> BTreeSet<String> {
    let topics = plan.nodes.iter().filter_map(|node| match node.role() {
        Role::Source(source) if !source.key.is_empty() => Some(source.topic.clone()),
        _ => None,
    });
    topics.collect()
}

/// Takes the `rows` of the sources of `topic` that are these `parts`, and gives those of each.
pub(crate) fn place(graph: &Graph<'_>, parts: &[usize], topic: &str, rows: Stream<Row>) -> Vec<(usize, Stream<Batch>)> {
    let mut placed = Some(match graph.order {
        Order::Sightings => sightings::place(graph, parts, topic, rows),
        _ => {
            let environment = graph.pipeline.environment().clone();
            let stamps = Stamps { environment, topic: topic.to_owned(), partitions: Vec::new() };
            rows.process_batches(&graph.label(parts[0]), |_| stamps)
        }
    });
    let batches = |&part: &usize| {
        let all =
            if Some(&part) == parts.last() { placed.take().expect("it is the last") } else { branch(&mut placed) };
        let types = graph.plan.nodes[part].types.clone();
        let batches = all.flat_map(move |mut placed| {
            placed.retain(|(row, _)| row.part == part);
            let changes = Changes::from_rows(placed.iter().map(|(row, _)| (row.values(), row.about.weight)), &types);
            // Such a source reads its topic again only if all after it is new.
            let changes = changes.at(placed.iter().map(|&(_, position)| position));
            (!placed.is_empty()).then_some(Batch { changes, is_history: false })
        });
        (part, batches)
    };
    parts.iter().map(batches).collect()
}

struct Stamps {
    environment: Environment,
    topic: String,
    partitions: Vec<Chronicle>,
}

impl BatchOperator for Stamps {
    type Input = Row;
    type Output = Placed;

    fn process(&mut self, rows: Vec<Row>, output: &BatchOutput<Placed>) -> Result<()> {
        let mut placed = Vec::with_capacity(rows.len());
        for row in rows {
            let position = stamped_position(&self.partitions, row.about).or_else(|| {
                let (meta, query) = (self.environment.meta.clone(), ReadChronicles(self.topic.clone()));
                self.partitions = output.wait(async move { meta.query(query).await });
                stamped_position(&self.partitions, row.about)
            });
            placed.push((row, position.with_context(|| format!("the topic '{}' has been deleted", self.topic))?));
        }
        output.emit(placed);
        Ok(())
    }

    fn end_epoch(&mut self, _: &BatchOutput<Placed>) -> Result<()> {
        Ok(())
    }
}

/// That of a record in Weir's log, unless it came after these chronicles of its topic's `partitions`.
pub(crate) fn stamped_position(
    partitions: &[Chronicle],
    About { partition, offset, appended_ms, .. }: About,
) -> Option<Position> {
    let chronicle = partitions.get(partition as usize).filter(|it| offset < it.end)?;
    let (after, before) = chronicle.bounds_ms(offset, appended_ms?);
    let stamp = chronicle.stamp(offset, appended_ms?).map(|it| (it.era, it.appended_ms));
    Some(Position { partition, offset, after, before, stamp })
}
