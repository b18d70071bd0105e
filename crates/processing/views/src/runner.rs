//! Runs a plan in one process, an epoch at a time.

use std::collections::{BTreeMap, BTreeSet};

use crate::changes::Changes;
use crate::entries::Entries;
use crate::failures::{Failure, Failures};
use crate::operators::{Operator, Step};
use crate::plan::{Plan, RelationKind};

/// A plan, and the state of its operators.
pub struct Runner {
    plan: Plan,
    states: Vec<(Entries, Failures)>,
    is_first_epoch: bool,
}

impl Runner {
    /// With empty sources. Views get their first rows, such as a count of 0, in the first epoch.
    pub fn new(plan: Plan) -> Self {
        Self { states: plan.nodes.iter().map(|_| Default::default()).collect(), plan, is_first_epoch: true }
    }

    /// What it runs.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Takes the records of each source that has any, and gives the net changes of each materialized view.
    ///
    /// A record has the weight 1. In a source with a primary key records count in order, and one with the weight -1
    /// deletes the row of its key.
    ///
    /// # Panics
    ///
    /// If records lack their source's types.
    pub fn run_epoch(&mut self, records: &BTreeMap<String, Changes>) -> BTreeMap<String, Changes> {
        let mut outputs: Vec<Changes> = Vec::new();
        for (node, (entries, failures)) in self.plan.nodes.iter().zip(&mut self.states) {
            let inputs = match &node.operator {
                Operator::Source(name) => Vec::from_iter(records.get(name)),
                _ => node.inputs.iter().map(|&input| &outputs[input]).collect(),
            };
            let output = match inputs.iter().all(|input| input.is_empty()) && !self.is_first_epoch {
                true => Changes::none(&node.types),
                false => node.operator.apply(&inputs, Step { entries, failures, types: &node.types }),
            };
            assert_eq!(output.types(), node.types);
            outputs.push(output);
        }
        self.is_first_epoch = false;
        let shown = self.plan.relations.iter().filter(|it| it.kind == RelationKind::MaterializedView);
        shown.map(|view| (view.name.clone(), outputs[view.node].netted())).collect()
    }

    /// Why the rows of `view` must not be shown for now, if a row makes it or one of its inputs fail.
    pub fn failure(&self, view: &str) -> Option<Failure> {
        let mut pending = BTreeSet::from([self.plan.relations.iter().find(|it| it.name == view)?.node]);
        std::iter::from_fn(|| pending.pop_last().inspect(|&node| pending.extend(&self.plan.nodes[node].inputs)))
            .find_map(|node| self.states[node].1.first())
    }

    /// How many entries the operators hold.
    pub fn entries(&self) -> usize {
        self.states.iter().map(|(entries, _)| entries.len()).sum()
    }

    /// How often the operators have read or written an entry.
    pub fn accesses(&self) -> u64 {
        self.states.iter().map(|(entries, _)| entries.accesses()).sum()
    }
}
