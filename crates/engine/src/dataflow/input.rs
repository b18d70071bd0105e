use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};

use super::Pipe;
use crate::pipeline::{Reader, Source};

/// A source of any type, as a worker reads it.
pub(crate) trait Input {
    fn open(&mut self, offsets: BTreeMap<u32, i64>);

    /// Hands on one batch, and says how many records that was. Reads more only if `may_read`.
    fn poll_feed(
        &mut self,
        task: &mut Context<'_>,
        batch_records: usize,
        may_read: bool,
    ) -> Poll<anyhow::Result<usize>>;

    /// Whether all that the offsets cover has been handed on.
    fn is_settled(&self) -> bool;

    fn offsets(&self) -> BTreeMap<u32, i64>;

    fn backlog(&self) -> Option<u64>;
}

pub(crate) struct SourceInput<S: Source> {
    source: Rc<S>,
    reader: Option<S::Reader>,
    /// Read, but not handed on. A slow operator gets a large read in small helpings, so heartbeats go on.
    unfed: std::collections::VecDeque<S::Record>,
    output: Rc<Pipe<S::Record>>,
}

impl<S: Source> SourceInput<S> {
    pub fn new(source: Rc<S>, output: Rc<Pipe<S::Record>>) -> SourceInput<S> {
        SourceInput { source, reader: None, unfed: Default::default(), output }
    }
}

impl<S: Source> Input for SourceInput<S> {
    fn open(&mut self, offsets: BTreeMap<u32, i64>) {
        self.reader = (!offsets.is_empty()).then(|| self.source.open(offsets));
    }

    fn poll_feed(
        &mut self,
        task: &mut Context<'_>,
        batch_records: usize,
        may_read: bool,
    ) -> Poll<anyhow::Result<usize>> {
        if self.unfed.is_empty() {
            let Some(reader) = self.reader.as_mut().filter(|_| may_read) else { return Poll::Pending };
            let mut records = Vec::from(std::mem::take(&mut self.unfed));
            let outcome = reader.poll_read(task, &mut records);
            self.unfed = records.into();
            std::task::ready!(outcome)?;
        }
        let count = self.unfed.len().min(batch_records);
        self.output.extend(self.unfed.drain(..count));
        Poll::Ready(Ok(count))
    }

    fn is_settled(&self) -> bool {
        self.unfed.is_empty()
    }

    fn offsets(&self) -> BTreeMap<u32, i64> {
        self.reader.as_ref().map(Reader::offsets).unwrap_or_default()
    }

    fn backlog(&self) -> Option<u64> {
        self.reader.as_ref().map_or(Some(0), Reader::backlog)
    }
}
