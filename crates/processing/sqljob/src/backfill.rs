//! A second reader of a topic, which goes through its past while the job's own reader goes on.
//!
//! A source that is kept gives history up to where the upgrade found the job. Its new parts take all later records as they
//! come, and so get them out of order. That does no harm after a source, which has already judged each record.
//!
//! A new source needs its records in order. So it takes none from the job's own reader until this one has caught up with
//! that in their partition.

use std::rc::Rc;
use std::task::{Context, Poll, ready};

use anyhow::Result;
use weir::log::{Decoder, Topic, TopicReader};
use weir::{Appended, Reader};

use crate::replay::Excused;
use crate::source::{Audience, Read};
use crate::starts::ByPartition;

pub(crate) struct Backfill<D> {
    topic: Rc<Topic<D>>,
    /// Where it is in each partition that it has yet to finish.
    positions: ByPartition,
    ends_of_history: ByPartition,
    excused: Excused,
    reader: Option<TopicReader<D>>,
    /// The reader has a partition that is done, and must be opened anew so as to fetch no more of that.
    is_stale: bool,
    /// How many records it has left out at the end of its latest read.
    surplus: usize,
    /// The append time of the latest record of each partition.
    appended_ms: ByPartition,
}

impl<D: Decoder<Output = Read>> Backfill<D> {
    /// It finishes each partition at the ends that it is given with each read.
    pub fn new(topic: Rc<Topic<D>>, positions: ByPartition, ends_of_history: ByPartition, excused: Excused) -> Self {
        let (reader, is_stale, surplus, appended_ms) = Default::default();
        Backfill { topic, positions, ends_of_history, excused, reader, is_stale, surplus, appended_ms }
    }

    pub fn is_over(&self) -> bool {
        self.positions.is_empty()
    }

    /// `None` once the partition is done.
    pub fn position(&self, partition: u32) -> Option<i64> {
        self.positions.get(&partition).copied()
    }

    /// See [`Reader::lags_at_ms`].
    pub fn lags_at_ms(&self, partition: u32) -> Option<i64> {
        self.position(partition).map(|_| self.appended_ms.get(&partition).copied().unwrap_or(i64::MIN))
    }

    /// See [`Reader::owed`]. All that it has given must have been used.
    pub fn owed(&self) -> usize {
        self.reader.as_ref().map_or(0, |reader| reader.owed(0))
    }

    /// It stops at the `ends`, or else at those of history.
    pub fn poll_read(
        &mut self,
        task: &mut Context<'_>,
        records: &mut Vec<Read>,
        ends: Option<&ByPartition>,
    ) -> Poll<Result<()>> {
        self.let_go();
        let ends = ends.unwrap_or(&self.ends_of_history);
        let reader = self.reader.get_or_insert_with(|| self.topic.open_beside(&self.positions, self.excused.clone()));
        let mut read = Vec::new();
        ready!(reader.poll_read(task, &mut read))?;
        self.surplus = read.len() - read.partition_point(|it| it.offset < ends[&it.partition]);
        read.truncate(read.len() - self.surplus);
        for record in &mut read {
            let is_history = record.offset < self.ends_of_history[&record.partition];
            record.audience = if is_history { Audience::Replaying } else { Audience::New };
        }
        records.append(&mut read);
        if reader.owed(0) == 0 {
            let partitions = self.positions.len();
            self.positions = reader.offsets(0);
            self.positions.retain(|partition, position| *position < ends[partition]);
            self.is_stale = self.positions.len() < partitions;
        }
        Poll::Ready(Ok(()))
    }

    /// Closes a reader that has done a partition. All that it has given must have been used.
    pub fn let_go(&mut self) {
        self.reader.take_if(|_| std::mem::take(&mut self.is_stale));
    }

    pub fn poll_appended(&mut self, task: &mut Context<'_>, unused: usize) -> Poll<Option<Appended>> {
        let reader = self.reader.as_mut().expect("it has given records");
        let appended = ready!(reader.poll_appended(task, unused + self.surplus));
        self.appended_ms.extend(appended.map(|it| (it.partition, it.at_ms)));
        Poll::Ready(appended)
    }
}
