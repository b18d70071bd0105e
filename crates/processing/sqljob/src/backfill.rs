//! A second reader of a topic, which goes through its history while the job's own reader goes on.
//!
//! History ends where the upgrade found the job. New parts take all later records as they come, like the kept ones, and so
//! get them out of order. That does no harm after a source, which has already judged each record.

use std::rc::Rc;
use std::task::{Context, Poll, ready};

use anyhow::Result;
use weir::Reader;
use weir::log::{Decoder, Topic, TopicReader};

use crate::source::Read;
use crate::starts::ByPartition;

pub(crate) struct Backfill<D> {
    topic: Rc<Topic<D>>,
    /// Where it is in each partition that has history left.
    positions: ByPartition,
    ends: ByPartition,
    /// It is opened anew whenever a partition is done, so as to fetch no more of that.
    reader: Option<TopicReader<D>>,
}

impl<D: Decoder<Output = Read>> Backfill<D> {
    pub fn new(topic: Rc<Topic<D>>, mut positions: ByPartition, ends: ByPartition) -> Self {
        positions.retain(|partition, position| *position < ends[partition]);
        Backfill { topic, positions, ends, reader: None }
    }

    pub fn is_over(&self) -> bool {
        self.positions.is_empty()
    }

    /// `None` once the partition is done.
    pub fn position(&self, partition: u32) -> Option<i64> {
        self.positions.get(&partition).copied()
    }

    /// See [`Reader::owed`]. All that it has given must have been used.
    pub fn owed(&self) -> usize {
        self.reader.as_ref().map_or(0, |reader| reader.owed(0))
    }

    pub fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<Read>) -> Poll<Result<()>> {
        if self.is_over() {
            return Poll::Pending;
        }
        let reader = self.reader.get_or_insert_with(|| self.topic.open_beside(&self.positions, &self.ends));
        let mut read = Vec::new();
        ready!(reader.poll_read(task, &mut read))?;
        let history = read.into_iter().filter(|it| it.offset < self.ends[&it.partition]);
        records.extend(history.map(Read::into_history));
        if reader.owed(0) == 0 {
            let partitions = self.positions.len();
            self.positions = reader.offsets(0);
            self.positions.retain(|partition, position| *position < self.ends[partition]);
            self.reader.take_if(|_| self.positions.len() < partitions);
        }
        Poll::Ready(Ok(()))
    }
}
