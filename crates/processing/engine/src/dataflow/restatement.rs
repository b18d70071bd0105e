//! Emits what an import has put in one state, in batches, so that the worker can wait for room between them.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::task::Poll;

use anyhow::Result;
use futures::FutureExt;
use weir_catalog::Key;
use weir_runtime::Task;

use super::revisit::Read;
use super::{Dataflow, Hot, Outlet, Spill};
use crate::pipeline::{Data, HeapSize};
use crate::protocol::Stage;

/// The state must not change until this is done, so its operator gets no records, and does not spill.
pub(crate) struct Restatement {
    pub operator: Rc<str>,
    pub stage: Stage,
    pub emit: Emit,
    /// Whether the last call of `emit` found that the stores have yet to answer. They wake the worker.
    pub is_waiting: bool,
}

impl Dataflow {
    /// How many states the operator that has `outlet` restates.
    pub fn restated_states(&self, outlet: Outlet) -> usize {
        let operator = &self.outline.chart.parts[outlet.operator].name;
        self.restatements.iter().filter(|it| *it.operator == **operator).count()
    }

    /// The tables with a key that an import may leave empty.
    ///
    /// Nothing shows where a restatement emits. So an operator needs one for each outlet that such tables rely on.
    pub fn unrestated_tables(&self) -> BTreeSet<&String> {
        let outlets = BTreeSet::from_iter(self.keyed_tables.iter().filter_map(|(_, outlet)| *outlet));
        let is_short = |outlet: Outlet| {
            outlets.iter().filter(|it| it.operator == outlet.operator).count() > self.restated_states(outlet)
        };
        self.keyed_tables.iter().filter(|(_, outlet)| outlet.is_none_or(is_short)).map(|(name, _)| name).collect()
    }
}

/// Emits at most so many more entries, and says how many it has looked at. Zero means that none are left.
pub(crate) type Emit = Box<dyn FnMut(usize) -> Result<Poll<usize>>>;

pub(crate) fn of_table<K: Key, V: Data>(hot: Rc<Hot<K, V>>, mut visit: impl FnMut(&K, &V) + 'static) -> Emit {
    let mut next = 0;
    Box::new(move |most| Ok(Poll::Ready(visit_table(&hot, &mut next, most, &mut visit))))
}

pub(crate) fn of_spill<K: Key, V: Data + HeapSize>(
    spill: Rc<Spill<K, V>>,
    mut visit: impl FnMut(&K, &V) + 'static,
) -> Emit {
    let (mut next, read, mut reading) = (0, Rc::<Read>::default(), None);
    Box::new(move |most| {
        let visited = visit_table(&spill.hot, &mut next, most, &mut visit);
        if visited > 0 {
            return Ok(Poll::Ready(visited));
        }
        let visited = read.visit(most, |key: K, value: V| {
            if spill.hot.table.borrow().get(&key).is_none() {
                visit(&key, &value);
            }
        })?;
        let is_ready = visited > 0 || reading.get_or_insert_with(|| start(&spill, &read)).now_or_never().is_some();
        Ok(if is_ready { Poll::Ready(visited) } else { Poll::Pending })
    })
}

fn visit_table<K: Key, V>(hot: &Hot<K, V>, next: &mut usize, most: usize, visit: &mut impl FnMut(&K, &V)) -> usize {
    let table = hot.table.borrow();
    let entries = &table.entries()[*next..table.len().min(*next + most)];
    entries.iter().for_each(|(key, value)| visit(key, value));
    *next += entries.len();
    entries.len()
}

/// The task ends once all that has spilled has been read and visited.
fn start<K: Key, V: Data + HeapSize>(spill: &Rc<Spill<K, V>>, read: &Rc<Read>) -> Task {
    let (spill, read, context) = (spill.clone(), read.clone(), &spill.hot.context);
    context.environment.host.spawn(async move {
        if let Some(snapshot) = spill.spilled() {
            read.fill_from(&spill, snapshot.await).await;
        }
        spill.hot.context.waker.wake();
    })
}
