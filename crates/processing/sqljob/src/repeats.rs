//! Remembers which records a source has dropped as repeats or as late, so that its history lacks just those.
//!
//! Which copy of an id counts depends on which partition was read first. Deciding that again for a new view could
//! choose another copy than the older views have. Which records of an idle partition are late depends on where epochs ended.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use weir::log::Record;
use weir::{Environment, Stream};
use weir_engine::{BatchOperator, BatchOutput, Maps};
use weir_runtime::Task;
use weir_runtime::faults::planted;

use crate::catch_up::CatchUp;
use crate::graph::Graph;
use crate::source::Row;

const OFFSETS_IN_AN_ENTRY: usize = 256;
const ENTRIES_AT_ONCE: usize = 256;
const ASK_FOR_EXPIRY_EVERY: Duration = Duration::from_secs(300);

/// Takes repeats and history, each on the worker that owns its partition's number. Gives the history that has counted.
pub(crate) fn sift(graph: &Graph<'_>, part: usize, topic: &str, rows: Stream<Row>) -> Stream<Row> {
    let is_first = graph.plan.sources().find(|(_, it)| it.topic == topic).is_some_and(|(first, _)| first == part);
    let source = if is_first { topic.to_owned() } else { graph.label(part) };
    rows.process_batches(&format!("repeats of {source}"), |setup| Repeats {
        offsets: setup.minor_maps(&format!("repeats of {}", graph.catch_up.parts[part].name)),
        recent: BTreeMap::new(),
        in_hand: BTreeMap::new(),
        part,
        catch_up: graph.catch_up.clone(),
        topic: (graph.pipeline.environment().clone(), topic.to_owned()),
        earliest: Rc::default(),
        _asking: None,
    })
}

struct Repeats {
    /// By partition. An entry is named by the last of its offsets, and has how far each is from the one before, or from 0.
    offsets: Maps<u32>,
    /// Those of this epoch, which come in any order, and are above all earlier ones.
    recent: BTreeMap<u32, Vec<i64>>,
    /// For each partition, the stretch in which history was last, and its repeats.
    in_hand: BTreeMap<u32, (RangeInclusive<i64>, Vec<i64>)>,
    part: usize,
    catch_up: Rc<CatchUp>,
    topic: (Environment, String),
    /// Where partitions have lately been heard to begin.
    earliest: Rc<RefCell<BTreeMap<u32, i64>>>,
    _asking: Option<Task>,
}

impl BatchOperator for Repeats {
    type Input = Row;
    type Output = Row;

    fn start(&mut self, _: &BatchOutput<Row>) -> Result<()> {
        if self.catch_up.duty(self.part).is_new {
            self.offsets.clear();
        }
        let ((environment, name), earliest) = (&self.topic, self.earliest.clone());
        let (topic, host) = (weir::log::locate(environment, name, |_: Record<'_>| ()), environment.host.clone());
        self._asking = Some(environment.host.spawn(async move {
            loop {
                host.sleep(ASK_FOR_EXPIRY_EVERY).await;
                // Its reader reports a topic that cannot be reached.
                earliest.replace(topic.earliest().await.unwrap_or_default());
            }
        }));
        Ok(())
    }

    fn process(&mut self, rows: Vec<Row>, output: &BatchOutput<Row>) -> Result<()> {
        for row in rows {
            let (partition, offset) = (row.about.partition, row.about.offset);
            if !row.about.is_history || planted("history-is-taken-for-repeats") {
                self.recent.entry(partition).or_default().push(offset);
            } else if !self.was_dropped(partition, offset)? || planted("history-keeps-its-repeats") {
                output.emit(row);
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, _: &BatchOutput<Row>) -> Result<()> {
        if self.catch_up.is_retired(self.part) {
            self.recent.clear();
            self.offsets.clear();
        }
        for (partition, mut offsets) in std::mem::take(&mut self.recent) {
            offsets.sort_unstable();
            for some in offsets.chunks(OFFSETS_IN_AN_ENTRY) {
                let mut last = 0;
                let steps = Vec::from_iter(some.iter().map(|&offset| offset - std::mem::replace(&mut last, offset)));
                self.offsets.set(&partition, &last.to_be_bytes(), Some(&postcard::to_stdvec(&steps)?));
            }
        }
        // History that is on its way may have expired since it was read.
        if self.catch_up.is_over() {
            self.earliest.take().into_iter().for_each(|(partition, offset)| self.forget_before(partition, offset));
        }
        Ok(())
    }
}

impl Repeats {
    fn was_dropped(&mut self, partition: u32, offset: i64) -> Result<bool> {
        if !self.in_hand.get(&partition).is_some_and(|(stretch, _)| stretch.contains(&offset)) {
            let entry = self.offsets.scan(&partition, (Included(&offset.to_be_bytes()), Unbounded), false, 1).pop();
            let mut offsets: Vec<i64> = entry.map_or(Ok(Vec::new()), |(_, steps)| postcard::from_bytes(&steps))?;
            (1..offsets.len()).for_each(|place| offsets[place] += offsets[place - 1]);
            self.in_hand.insert(partition, (offset..=offsets.last().copied().unwrap_or(i64::MAX), offsets));
        }
        Ok(self.in_hand[&partition].1.binary_search(&offset).is_ok())
    }

    fn forget_before(&mut self, partition: u32, offset: i64) {
        let mut may_have_more = self.offsets.owns(&partition);
        while may_have_more {
            let expired =
                self.offsets.scan(&partition, (Unbounded, Excluded(&offset.to_be_bytes())), false, ENTRIES_AT_ONCE);
            expired.iter().for_each(|(name, _)| self.offsets.set(&partition, name, None));
            may_have_more = expired.len() == ENTRIES_AT_ONCE;
        }
    }
}
