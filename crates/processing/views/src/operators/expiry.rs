//! What each operator does about its deadlines.
//!
//! A group, a partition or a join's row that is due can meet no later change. It leaves the state, and its output stays.
//! A [`Gate`] has nothing but timers, and its output changes as they fall due.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::timers::{Bucketed, Timers};
use super::{Operator, Output};
use crate::bag::{Bag, Held};
use crate::clocks::Clocks;
use crate::entries::Entries;
use crate::expressions::types_of;
use crate::net::{Change, Net};
use crate::plan::Node;

/// A filter by a clock.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Gate {
    /// A row passes once any of its deadlines has.
    Opens,
    /// It passes until then.
    Closes,
}

pub(super) struct Expiry {
    node: Node,
    timers: Vec<Timers>,
}

impl Node {
    /// Whether its state lacks some of its output. Its past then has to come from that of its inputs.
    pub fn forgets(&self) -> bool {
        !self.deadlines.is_empty() && !matches!(*self.operator, Operator::Gate(Gate::Closes))
    }

    /// If it frees state: the node that gives the same and keeps all. It must be given no clocks while it gets old rows.
    pub fn without_deadlines(&self) -> Option<Node> {
        let frees = !self.deadlines.is_empty() && !matches!(*self.operator, Operator::Gate(_));
        frees.then(|| Node { deadlines: Vec::new(), ..self.clone() })
    }
}

impl Expiry {
    pub fn of(node: &Node) -> Option<Expiry> {
        let timers = Vec::from_iter(node.deadlines.iter().enumerate().map(Timers::new));
        (!timers.is_empty()).then(|| Expiry { node: node.clone(), timers })
    }

    /// Sets the timers for each input's changes, or for the keys of an aggregate's `groups`.
    pub fn note<'a>(&mut self, nets: &'a [Net; 2], groups: impl Iterator<Item = &'a [u8]>, entries: &mut dyn Entries) {
        let mut keys = Vec::from_iter(groups);
        if let Operator::Rank(_) = *self.node.operator {
            keys.extend(nets[0].sorted().chunk_by(|a, b| a.key == b.key).map(|changes| changes[0].key));
        }
        let keys = Vec::from_iter(keys.into_iter().map(|key| Change { key, item: &[], weight: 1 }));
        for timers in &mut self.timers {
            match &*self.node.operator {
                Operator::Aggregate(aggregate) => timers.set(&keys, false, &types_of(aggregate.keys()), entries),
                Operator::Rank(rank) => timers.set(&keys, false, &types_of(rank.partition()), entries),
                _ => set_for_rows(&self.node, timers, nets[timers.deadline().input].iter(), entries),
            }
        }
    }

    pub fn advance(&mut self, clocks: &Clocks, entries: &mut dyn Entries, output: &mut Output) {
        for number in 0..self.timers.len() {
            let deadline = self.timers[number].deadline();
            let (input, Some(cut)) = (deadline.input, deadline.cut(clocks)) else { continue };
            while let due = self.timers[number].take_due(&cut, entries)
                && due.bytes() > 0
            {
                self.act_on(&due, input, entries, output);
                let are_rows = matches!(*self.node.operator, Operator::Join(_) | Operator::Gate(_));
                for (other, timers) in self.timers.iter_mut().enumerate().filter(|_| are_rows) {
                    if other != number && timers.deadline().input == input && !planted("views-row-falls-due-twice") {
                        set_for_rows(
                            &self.node,
                            timers,
                            due.iter().map(|it| Change { weight: -it.weight, ..it }),
                            entries,
                        );
                    }
                }
            }
        }
    }

    /// Emits what a gate's output has in these `buckets`. For one that opens, that is what it lacks of its input.
    pub fn restate(&self, buckets: &[Vec<u8>], entries: &mut dyn Entries, output: &mut Output) {
        let Operator::Gate(gate) = *self.node.operator else { return };
        let sign = if gate == Gate::Opens { -1 } else { 1 };
        buckets
            .iter()
            .for_each(|it| self.timers[0].visit(it, entries, |row| output.push(&[row.item], sign * row.weight)));
    }

    fn act_on(&self, due: &Net, input: usize, buckets: &mut dyn Entries, output: &mut Output) {
        let entries = &mut Bucketed { buckets };
        match &*self.node.operator {
            Operator::Gate(Gate::Opens) => due.iter().for_each(|row| output.push(&[row.item], row.weight)),
            Operator::Gate(Gate::Closes) => due.iter().for_each(|row| output.push(&[row.item], -row.weight)),
            Operator::Aggregate(aggregate) if aggregate.calls.iter().all(|call| !call.keeps_values) => {
                due.iter().for_each(|group| entries.set(group.key, &[], None));
            }
            Operator::Join(_) => {
                let sorted = due.sorted();
                let by_key = Vec::from_iter(sorted.chunk_by(|a, b| a.key == b.key));
                let mut bags = Bag::load::<2>(by_key.iter().map(|rows| rows[0].key), entries);
                for (rows, bags) in by_key.iter().zip(&bags) {
                    rows.iter().for_each(|row| bags[input].will_update(row.item, entries));
                }
                for (rows, bags) in by_key.iter().zip(&mut bags) {
                    rows.iter().for_each(|row| _ = bags[input].update(row.item, |_| Held::default(), entries));
                    bags[input].save(entries);
                }
            }
            _ => entries.remove(&Vec::from_iter(due.iter().map(|it| it.key))),
        }
    }
}

fn set_for_rows<'a>(
    node: &Node,
    timers: &mut Timers,
    rows: impl Iterator<Item = Change<'a>>,
    entries: &mut dyn Entries,
) {
    let types = match (&*node.operator, timers.deadline().input) {
        (Operator::Join(join), 0) => &node.types[..join.widths[0]],
        (Operator::Join(join), _) => &node.types[join.widths[0]..],
        _ => &node.types,
    };
    timers.set(&Vec::from_iter(rows), true, types, entries);
}
