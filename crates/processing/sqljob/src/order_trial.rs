//! Reads a topic before an upgrade, as a changed source with a primary key would, to see whether that can order it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::Duration;

use anyhow::Result;
use weir::log::Record;
use weir::{Environment, Partitions, Reader, Source};
use weir_catalog::log::ReadChronicles;
use weir_engine::Offsets;
use weir_views::{Changes, Failure, Plan, Position, RelationKind, Role, Rules, Runner};

use crate::order::{Order, stamped_position};
use crate::source::About;
use crate::starts::{first_offset, look_up};

const PATIENCE: Duration = Duration::from_secs(10);
/// The trial keeps its rows in memory.
const MOST_BYTES: usize = 256 << 20;
const BYTES_BESIDE_A_ROW: usize = 800;

/// Finds a key whose records the node `source` could not order, among as many as an upgrade can wait for.
///
/// Unless the log has stamps, nothing may be known of the topic's order.
pub(crate) async fn find_conflict(
    environment: &Environment,
    plan: &Plan,
    (source, mut looked_up): (usize, Offsets),
    order: Order,
    rules: Rules,
) -> Result<Option<Failure>> {
    let node = &plan.nodes[source];
    let (Role::Source(statement), Some(alone)) = (node.role(), keyed_source_alone(plan, source)) else {
        return Ok(None);
    };
    let (name, decoder) = (alone.relations[0].name.clone(), RefCell::new(statement.decoder()));
    let decode = move |Record { partition, offset, timestamp_ms, appended_ms, key, value }: Record<'_>| {
        let about = |weight| About { partition, offset, is_history: false, weight, appended_ms };
        let at = weir_views::Coordinates { partition, offset, timestamp_ms, appended_ms };
        decoder.borrow_mut().at(at).record_by(rules, key, value).ok().map(|it| (it.row.to_vec(), about(it.weight)))
    };
    let (topic, mut runner) =
        (weir::log::locate(environment, &statement.topic, decode).without_witness(), Runner::new(alone));
    let read = async {
        let mut starts = topic.would_start().await?;
        if starts.len() < 2 {
            return Ok(());
        }
        let ends = topic.ends(&starts).await?;
        look_up(environment, &topic, statement, &mut looked_up).await?;
        for (&partition, start) in &mut starts {
            *start = first_offset(&looked_up, statement, partition).min(ends[&partition]).max(*start);
        }
        let chronicles = match order {
            Order::Stamps => Some(environment.meta.query(ReadChronicles(statement.topic.clone())).await),
            _ => None,
        };
        let place = |about @ About { partition, offset, .. }: About| match &chronicles {
            Some(chronicles) => stamped_position(chronicles, about),
            None => Some(Position { partition, offset, after: i64::MIN, before: i64::MAX, stamp: None }),
        };
        let (mut reader, mut bytes) = (topic.open(starts), 0);
        while bytes < MOST_BYTES && reader.offsets(0).iter().any(|(partition, offset)| *offset < ends[partition]) {
            let mut records = Vec::new();
            poll_fn(|task| reader.poll_read(task, &mut records)).await?;
            let rows = records.into_iter().flatten().filter_map(|(row, it)| Some((row, it.weight, place(it)?)));
            let rows = Vec::from_iter(rows);
            bytes += rows.iter().map(|(row, ..)| row.len() + BYTES_BESIDE_A_ROW).sum::<usize>();
            if !rows.is_empty() {
                let changes = Changes::from_rows(rows.iter().map(|(row, weight, _)| (&row[..], *weight)), &node.types);
                runner.run_epoch(&BTreeMap::from([(node.owner.clone(), changes.at(rows.iter().map(|it| it.2)))]));
            }
        }
        anyhow::Ok(())
    };
    environment.host.timeout(PATIENCE, read).await.unwrap_or(Ok(()))?;
    Ok(runner.failure(&name))
}

/// A plan of nothing but the node `source` and that which keeps its latest rows, if it has a primary key.
fn keyed_source_alone(plan: &Plan, source: usize) -> Option<Plan> {
    let mut alone = plan.clone();
    alone
        .relations
        .retain(|it| matches!(it.kind, RelationKind::Source { .. }) && plan.nodes[it.node].inputs == [source]);
    let latest = std::mem::replace(&mut alone.relations.first_mut()?.node, 1);
    alone.nodes = vec![plan.nodes[source].clone(), plan.nodes[latest].clone()];
    alone.nodes[1].inputs = vec![0];
    alone.sinks.clear();
    Some(alone)
}
