//! Writes records again, in the background: it [recodes](recoding) them, or copies and compacts them into [`segments`].
//!
//! No write or read waits for it. Each step is one command, so it can be cut off anywhere, and the next leader goes on.

mod draft;
mod latest;
mod output;
mod pages;
mod recoding;
mod segments;
mod source;

use std::rc::Rc;

use weir_catalog::Command;
use weir_catalog::log::{DueRecodings, DueRewrites};
use weir_runtime::faults::crash_point;

use self::draft::{Draft, Encoded, Keys};
use crate::broker::Broker;

pub(crate) async fn run(broker: Rc<Broker>) {
    futures::join!(pages::keep_storing(&broker), keep_rewriting(&broker));
}

async fn keep_rewriting(broker: &Broker) {
    let mut has_recoded = false;
    loop {
        // In a backlog, the next goal follows at once.
        let pause = broker.settings.rewrite_interval / if std::mem::take(&mut has_recoded) { 5 } else { 1 };
        broker.host.sleep(pause).await;
        broker.dictionaries.evict(broker.host.now());
        let Some(leader) = broker.view.borrow().id_if_leader() else { continue };
        let due = broker.meta.query(DueRecodings(leader)).await;
        has_recoded = !due.is_empty();
        recoding::recode(broker, due).await;
        if broker.view.borrow().layout.topics.values().all(|topic| topic.config.0.is_empty()) {
            continue;
        }
        for work in broker.meta.query(DueRewrites(leader)).await {
            if let Err(error) = segments::rewrite(broker, work).await {
                tracing::warn!("the records of {:?} stay as they are for now: {error}", work.partition);
            }
        }
    }
}

async fn encode(broker: &Broker, draft: Draft, mut keys: Keys) -> anyhow::Result<(Encoded, Keys)> {
    broker.host.compute(move || Ok((draft.encode(&mut keys)?, keys))).await
}

async fn commit<C: Command>(broker: &Broker, step: C) -> C::Reply {
    crash_point("log-before-rewrite");
    let reply = broker.meta.execute(step).await;
    crash_point("log-after-rewrite");
    reply
}
