//! Tells the catalog what the topics' rules have refused, and of [duplicates](crate::duplicates), for the status.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::Notify;
use weir_catalog::log::{CountDuplicates, CountRefusals, Duplicates, Hazard};
use weir_meta::Meta;
use weir_runtime::{Host, version::ClusterVersion};

/// However many batches are refused, the voters get one command of each kind in this time.
const REPORT_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Refusals {
    unreported: RefCell<BTreeMap<(String, Hazard), u64>>,
    duplicates: RefCell<BTreeMap<String, Duplicates>>,
    news: Notify,
}

impl Refusals {
    pub fn count(&self, topic: &str, hazard: Hazard) {
        *self.unreported.borrow_mut().entry((topic.to_owned(), hazard)).or_default() += 1;
        self.news.notify_one();
    }

    pub fn count_duplicate(&self, topic: &str, is_refused: bool) {
        let mut duplicates = self.duplicates.borrow_mut();
        let Duplicates { refused, let_through } = duplicates.entry(topic.to_owned()).or_default();
        *(if is_refused { refused } else { let_through }) += 1;
        self.news.notify_one();
    }

    pub async fn keep_reporting(&self, host: &Host, meta: &Meta) {
        loop {
            self.news.notified().await;
            let (refusals, duplicates) = (self.unreported.take(), self.duplicates.take());
            if !refusals.is_empty() {
                meta.execute(CountRefusals(refusals)).await;
            }
            if !duplicates.is_empty() {
                tracing::warn!(?duplicates, "producers have begun new epochs with records equal to stored ones");
                if meta.version() >= ClusterVersion::THIRD {
                    meta.execute(CountDuplicates(duplicates)).await;
                }
            }
            host.sleep(REPORT_PERIOD).await;
        }
    }
}
