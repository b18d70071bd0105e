//! What a reader of Weir's own log has heard of the jumps of its clock.

use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_catalog::log::{ClockErrors, ReadClockErrors};
use weir_meta::Meta;

pub(super) struct KnownErrors {
    meta: Meta,
    topic: String,
    /// For each partition, the offset up to which they are known.
    partitions: Vec<(i64, ClockErrors)>,
    asking: Option<LocalBoxFuture<'static, Vec<(i64, ClockErrors)>>>,
}

impl KnownErrors {
    pub fn new(meta: &Meta, topic: &str) -> KnownErrors {
        KnownErrors { meta: meta.clone(), topic: topic.to_owned(), partitions: Vec::new(), asking: None }
    }

    /// The errors of `partition`, as far as the record at `offset` at least.
    pub fn poll(&mut self, task: &mut Context<'_>, partition: u32, offset: i64) -> Poll<&ClockErrors> {
        while self.partitions.get(partition as usize).is_none_or(|&(end, _)| end <= offset) {
            let asking = self.asking.get_or_insert_with(|| {
                let (meta, query) = (self.meta.clone(), ReadClockErrors(self.topic.clone()));
                async move { meta.query(query).await }.boxed_local()
            });
            (self.partitions, self.asking) = (ready!(asking.poll_unpin(task)), None);
        }
        Poll::Ready(&self.partitions[partition as usize].1)
    }
}
