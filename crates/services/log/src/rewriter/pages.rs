//! Stores the full pages of the index of the job's own topics, which get no flushes to carry them.

use weir_catalog::log::{Append, BrokerId, OutputPages};
use weir_runtime::faults::reached;
use weir_store::Appender;

use crate::{broker::Broker, history::encode_page};

/// This waits for no rewrite, which can take hours.
pub(super) async fn keep_storing(broker: &Broker) {
    let appender = broker.store.appender(broker.settings.extents);
    loop {
        broker.host.sleep(broker.settings.rewrite_interval).await;
        let Some(leader) = broker.view.borrow().id_if_leader() else { continue };
        store(broker, leader, &appender).await;
    }
}

/// What is refused is asked for again next time.
async fn store(Broker { meta, view, .. }: &Broker, leader: BrokerId, appender: &Appender) {
    if !view.borrow().layout.topics.values().any(|topic| topic.is_output) {
        return;
    }
    let pages = meta.query(OutputPages(leader)).await;
    let (pages, bytes): (Vec<_>, Vec<_>) = pages.iter().map(|page| encode_page(page, meta.version())).unzip();
    if !pages.is_empty() {
        reached("log-stores-pages-of-output");
        let written = appender.stage(bytes.concat()).await;
        let append =
            Append { chunk: written.span, max_record_bytes: 0, appended_ms: 0, era: 0, ranges: Vec::new(), pages };
        if meta.execute(append).await.is_err() {
            appender.abandon(written.span.extent);
        }
    }
}
