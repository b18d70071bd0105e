//! The job's graph as people see it, and the counts that they see on it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use crate::protocol::Stage;
use crate::report::{Counts, Part, PartKind, StoppedView};

/// The named parts of a job, each after all of its inputs.
#[derive(Default)]
pub(crate) struct Chart {
    pub parts: Vec<Part>,
    /// In a worker, as of its last barrier. In a coordinator, as of the last checkpoint that it has completed.
    pub stopped_views: Rc<RefCell<Vec<StoppedView>>>,
    /// Those that a worker has raised in the open epoch.
    pub marks: Rc<RefCell<crate::Offsets>>,
    /// For each part, how many records have entered it.
    records: Vec<Rc<Cell<u64>>>,
    /// By name, how many records of the open epoch had each label.
    counters: BTreeMap<String, Rc<RefCell<BTreeMap<String, u64>>>>,
}

/// Where records leave an operator: its output, or one of its side outputs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Outlet {
    /// The operator's place in the [`Chart`].
    pub operator: usize,
    /// Only tells an operator's outlets apart.
    pipe: *const Trace,
}

/// What a pipe knows of its place in the [`Chart`].
#[derive(Default)]
pub(crate) struct Trace {
    /// The places of the nearest parts upstream.
    pub origins: RefCell<BTreeSet<usize>>,
    /// All that lead here.
    pub outlets: RefCell<BTreeSet<Outlet>>,
    /// Those of them after which no operator has state. Only they can restate what flows here.
    pub nearest: RefCell<BTreeSet<Outlet>>,
    /// How many records the pipe has handed on.
    pub records: Rc<Cell<u64>>,
    /// The lists, for places upstream, of the parts that come after them.
    successors: RefCell<Vec<Rc<RefCell<BTreeSet<String>>>>>,
}

impl Chart {
    /// Adds the part that a pipe's records enter. All that is laid out after that pipe comes from the new part.
    pub fn add(&mut self, name: &str, kind: PartKind, stage: Stage, trace: &Trace) {
        let inputs: Vec<_> = trace.origins.replace([self.parts.len()].into()).into_iter().collect();
        for &input in &inputs {
            if self.parts[input].kind == PartKind::Exchange {
                name.clone_into(&mut self.parts[input].name);
            }
        }
        self.parts.push(Part { name: name.to_owned(), kind, stage: stage.0, inputs, records_per_second: 0.0 });
        self.records.push(trace.records.clone());
        trace.successors.borrow().iter().for_each(|list| _ = list.borrow_mut().insert(name.to_owned()));
    }

    /// The place of the part that was added last.
    pub fn newest(&self) -> usize {
        self.parts.len() - 1
    }

    /// The names of all sources and operators whose records lead to the part at `place`.
    pub fn upstream(&self, place: usize) -> BTreeSet<String> {
        let mut reached = BTreeSet::from([place]);
        for (later, part) in self.parts[..=place].iter().enumerate().rev() {
            if reached.contains(&later) {
                reached.extend(&part.inputs);
            }
        }
        let parts = reached.range(..place).map(|&earlier| &self.parts[earlier]);
        parts.filter(|part| part.kind != PartKind::Exchange).map(|part| part.name.clone()).collect()
    }

    pub fn records(&self) -> Vec<u64> {
        self.records.iter().map(|records| records.get()).collect()
    }

    pub fn counter(&mut self, name: &str) -> Rc<RefCell<BTreeMap<String, u64>>> {
        self.counters.entry(name.to_owned()).or_default().clone()
    }

    /// What was counted since the last call.
    pub fn take_counts(&self) -> Counts {
        Counts(self.counters.iter().map(|(name, labels)| (name.clone(), labels.take())).collect())
    }
}

impl Trace {
    /// Notes that the records of `other` flow here too.
    pub fn follow(&self, other: &Trace) {
        self.origins.borrow_mut().extend(other.origins.borrow().iter());
        self.outlets.borrow_mut().extend(other.outlets.borrow().iter());
        self.nearest.borrow_mut().extend(other.nearest.borrow().iter());
        other.successors.borrow().iter().for_each(|list| self.list_successors(list.clone()));
    }

    /// Notes that the operator at the place `operator` emits straight into this pipe.
    pub fn leave(&self, operator: usize) {
        self.origins.borrow_mut().insert(operator);
        self.outlets.borrow_mut().insert(Outlet { operator, pipe: self });
        self.nearest.borrow_mut().insert(Outlet { operator, pipe: self });
    }

    /// Has the name of every part that these records will lead to put in `list`.
    pub fn list_successors(&self, list: Rc<RefCell<BTreeSet<String>>>) {
        let mut lists = self.successors.borrow_mut();
        if !lists.iter().any(|known| Rc::ptr_eq(known, &list)) {
            lists.push(list);
        }
    }
}
