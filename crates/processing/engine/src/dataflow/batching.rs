//! How many records a pipe gathers before it hands them on.
//!
//! Each pipe fills at its own pace. So records that part ways, and meet again in one table or topic, would overtake each
//! other. The pipes on those ways hand on each record at once instead.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

/// One pipe's batch size, and where its records come from.
pub(crate) struct Batching {
    records: Cell<usize>,
    /// The pipes whose records come straight here, and not by way of an operator or an exchange.
    feeders: RefCell<Vec<Rc<Batching>>>,
    /// Whether an operator emits into it.
    pub is_emitted: Cell<bool>,
}

impl Batching {
    pub fn new(records: usize) -> Rc<Batching> {
        Rc::new(Batching { records: records.into(), feeders: RefCell::default(), is_emitted: Cell::new(false) })
    }

    #[inline(always)]
    pub fn records(&self) -> usize {
        self.records.get()
    }

    pub fn follow(&self, feeder: &Rc<Batching>) {
        self.feeders.borrow_mut().push(feeder.clone());
    }
}

/// Makes the records of `ends`, which all lead to one destination, arrive in the order in which they were emitted.
pub(crate) fn keep_order(ends: &[Rc<Batching>]) {
    let (mut pipes, mut ways_out) = (Vec::new(), BTreeMap::new());
    ends.iter().for_each(|end| list_upstream(end, &mut pipes, &mut ways_out));
    let has_several_outlets = pipes.iter().filter(|pipe| pipe.is_emitted.get()).count() > 1;
    for pipe in pipes {
        let is_forked = |feeder: &Rc<Batching>| ways_out[&Rc::as_ptr(feeder)] > 1 || feeder.records() == 1;
        if has_several_outlets && pipe.is_emitted.get() || pipe.feeders.borrow().iter().any(is_forked) {
            pipe.records.set(1);
        }
    }
}

/// Lists `pipe` after its feeders, and counts by how many ways each of them was reached.
fn list_upstream(pipe: &Rc<Batching>, pipes: &mut Vec<Rc<Batching>>, ways: &mut BTreeMap<*const Batching, usize>) {
    if *ways.entry(Rc::as_ptr(pipe)).and_modify(|count| *count += 1).or_insert(1) == 1 {
        pipe.feeders.borrow().iter().for_each(|feeder| list_upstream(feeder, pipes, ways));
        pipes.push(pipe.clone());
    }
}
