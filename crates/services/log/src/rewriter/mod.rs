//! Writes records again, in the background: it [recodes](recoding) them, or copies and compacts them into [`segments`].
//!
//! No write or read waits for it. Each step is one command, so it can be cut off anywhere, and the next leader goes on.

mod draft;
mod latest;
mod output;
mod pages;
mod payoff;
mod recoding;
mod segments;
mod source;

use std::{collections::BTreeMap, rc::Rc};

use weir_catalog::Command;
use weir_catalog::log::{DueRecodings, DueRewrites, PartitionId, Rewriting};
use weir_runtime::{Moment, faults::crash_point};

use self::draft::{Draft, Encoded};
pub(crate) use self::output::write_each;
use crate::{broker::Broker, recoded::keys::Keys};

/// One partition's turn lasts so many of the rewriter's intervals.
const TURN_INTERVALS: u32 = 3;
/// A compaction that lacks the room is tried again after so many.
const RESTING_INTERVALS: u32 = 30;

pub(crate) async fn run(broker: Rc<Broker>) {
    futures::join!(pages::keep_storing(&broker), keep_rewriting(&broker));
}

async fn keep_rewriting(broker: &Broker) {
    let (mut has_more, mut slow) = (false, BTreeMap::new());
    loop {
        // In a backlog, the next goal follows at once.
        let pause = broker.settings.rewrite_interval / if std::mem::take(&mut has_more) { 5 } else { 1 };
        broker.host.sleep(pause).await;
        broker.dictionaries.evict(broker.host.now());
        let Some(leader) = broker.view.borrow().id_if_leader() else { continue };
        let due = broker.meta.query(DueRecodings(leader)).await;
        has_more = !due.is_empty();
        recoding::recode(broker, due).await;
        let is_erasing = broker.view.borrow().layout.is_erasing;
        if is_erasing || broker.view.borrow().layout.topics.values().any(|topic| !topic.config.0.is_empty()) {
            has_more |= rewrite_some(broker, broker.meta.query(DueRewrites(leader)).await, &mut slow).await;
        }
    }
}

/// Stops after a partition that has taken long, and says so. Such ones come last, in turn, by when they were `slow`.
/// So neither a long copy nor one that waits for the bucket holds up the others, or recoding.
async fn rewrite_some(broker: &Broker, mut due: Vec<Rewriting>, slow: &mut BTreeMap<PartitionId, Moment>) -> bool {
    slow.retain(|partition, _| due.iter().any(|work| work.partition == *partition));
    due.sort_by_key(|work| slow.get(&work.partition));
    for work in due {
        if slow.get(&work.partition).is_some_and(|&until| broker.host.now() < until) {
            continue;
        }
        let break_at = end_of_turn(broker);
        if let Err(error) = segments::rewrite(broker, work, break_at).await {
            tracing::warn!("the records of {:?} stay as they are for now: {error}", work.partition);
            // Finding that out takes a reading of all its new records.
            if error.is::<segments::LacksRoom>() {
                slow.insert(work.partition, broker.host.now() + broker.settings.rewrite_interval * RESTING_INTERVALS);
                return true;
            }
        }
        if broker.host.now() >= break_at {
            slow.insert(work.partition, break_at);
            return true;
        }
    }
    false
}

fn end_of_turn(broker: &Broker) -> Moment {
    broker.host.now() + broker.settings.rewrite_interval * TURN_INTERVALS
}

async fn encode(broker: &Broker, draft: Draft, mut keys: Keys) -> anyhow::Result<(Encoded, Keys)> {
    let version = broker.meta.version();
    broker.host.compute(move || Ok((draft.encode(&mut keys, version)?, keys))).await
}

async fn commit<C: Command>(broker: &Broker, step: C) -> C::Reply {
    crash_point("log-before-rewrite");
    let reply = broker.meta.execute(step).await;
    crash_point("log-after-rewrite");
    reply
}
