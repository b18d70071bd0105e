//! Tells the catalog what the topics' rules have refused, for the status.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::Notify;
use weir_catalog::log::{CountRefusals, Hazard};
use weir_meta::Meta;
use weir_runtime::Host;

/// However many batches are refused, the voters get one command in this time.
const REPORT_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Refusals {
    unreported: RefCell<BTreeMap<(String, Hazard), u64>>,
    news: Notify,
}

impl Refusals {
    pub fn count(&self, topic: &str, hazard: Hazard) {
        *self.unreported.borrow_mut().entry((topic.to_owned(), hazard)).or_default() += 1;
        self.news.notify_one();
    }

    pub async fn keep_reporting(&self, host: &Host, meta: &Meta) {
        loop {
            self.news.notified().await;
            meta.execute(CountRefusals(self.unreported.take())).await;
            host.sleep(REPORT_PERIOD).await;
        }
    }
}
