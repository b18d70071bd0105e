//! The time of a source whose own clock cannot be believed.
//!
//! A record was appended before it was read, and after its partition was last seen to have no more. Both moments are
//! taken by the cluster's running time, which nobody can set.

use std::collections::BTreeMap;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use weir_catalog::job::{FoundedAt, RunningTime};
use weir_runtime::{Host, Moment, Task};

use super::{AppendTimes, milliseconds};
use crate::{Environment, Reader};

const LOOK_EVERY_MS: i64 = 1000;

/// One for each worker's share of such a source.
pub(crate) struct ReadingClock {
    host: Host,
    asking: Task<(Moment, i64)>,
    /// A moment, and the cluster's time then.
    origin: Option<(Moment, i64)>,
    /// When each partition last had nothing more to read.
    caught_up_ms: BTreeMap<u32, i64>,
    next_look_ms: i64,
}

impl ReadingClock {
    /// A generation must just have begun, since the catalog knows only the time of its latest change.
    pub fn start(Environment { host, meta, .. }: &Environment) -> ReadingClock {
        let (meta, timer) = (meta.clone(), host.clone());
        let asking = host.spawn(async move {
            let now_ms = ReadingClock::ask(&meta).await;
            (timer.now(), now_ms)
        });
        ReadingClock { host: host.clone(), asking, origin: None, caught_up_ms: BTreeMap::new(), next_look_ms: i64::MIN }
    }

    /// The time as of the catalog's latest change.
    pub async fn ask(meta: &weir_meta::Meta) -> i64 {
        meta.query(FoundedAt).await + milliseconds(meta.query(RunningTime).await)
    }

    pub fn poll_now_ms(&mut self, task: &mut Context<'_>) -> Poll<i64> {
        if self.origin.is_none() {
            self.origin = Some(ready!(self.asking.poll_unpin(task)));
        }
        self.now_ms().map_or(Poll::Pending, Poll::Ready)
    }

    /// Call this when `reader` has nothing to give. A busy partition is seldom at its end just when a barrier comes.
    pub fn note_ends<T>(&mut self, reader: &impl Reader<T>) {
        if let Some(now_ms) = self.now_ms().filter(|&now_ms| now_ms >= self.next_look_ms) {
            self.next_look_ms = now_ms + LOOK_EVERY_MS;
            let ended =
                reader.offsets(0).into_iter().filter(|&(partition, offset)| reader.is_at_end(partition, offset));
            self.caught_up_ms.extend(ended.map(|(partition, _)| (partition, now_ms)));
        }
    }

    pub fn append_times(&self, partition: u32, is_at_end: bool) -> AppendTimes {
        let caught_up_ms = self.now_ms().filter(|_| is_at_end).or(self.caught_up_ms.get(&partition).copied());
        AppendTimes::of_partition(caught_up_ms, false)
    }

    fn now_ms(&self) -> Option<i64> {
        self.origin.map(|(moment, then_ms)| then_ms + milliseconds(self.host.now() - moment))
    }
}
