//! The nodes of a plan that is being made. Equal nodes are one, and neighbouring projections are merged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use weir_dialect::{Formula, Result, SqlState, Type};

use super::facts::Facts;
use super::frontiers::{Frontiers, deadlines_of};
use super::refuse;
use crate::clocks::Deadline;
use crate::expressions::types_of;
use crate::operators::Operator;
use crate::plan::{Node, Plan, Relation, fingerprint};

const MOST_NODES: usize = 20_000;

pub(super) struct Graph {
    pub plan: Plan,
    /// For each node.
    pub facts: Vec<Facts>,
    pub frontiers: Vec<Frontiers>,
    /// That of new nodes.
    pub owner: String,
    /// The nodes of the views that the statement reads, and whose rows nothing before them keeps. Its own stay after these.
    pub fences: BTreeSet<usize>,
    by_id: BTreeMap<u128, usize>,
}

impl Graph {
    pub fn new() -> Self {
        Self {
            plan: Plan::empty(),
            facts: Vec::new(),
            frontiers: Vec::new(),
            owner: String::new(),
            fences: BTreeSet::new(),
            by_id: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, operator: Operator, inputs: &[usize], types: Vec<DataType>) -> Result<usize> {
        if let Some(kind) = types.iter().find(|kind| Type::of(kind).is_none()) {
            return Err(refuse(&format!("a value of the type {kind}"), "Cast it to text"));
        }
        let deadlines = deadlines_of(&operator, &types, &self.frontiers_of(inputs));
        self.add_with(operator, inputs, types, deadlines)
    }

    pub fn add_with(
        &mut self,
        operator: Operator,
        inputs: &[usize],
        types: Vec<DataType>,
        deadlines: Vec<Deadline>,
    ) -> Result<usize> {
        let input_ids = Vec::from_iter(inputs.iter().map(|&input| self.plan.nodes[input].id));
        let identity =
            if let Operator::Source(source) = &operator { Some(Operator::Source(source.identity())) } else { None };
        let id = fingerprint(&(
            identity.as_ref().unwrap_or(&operator),
            input_ids,
            Vec::from_iter(types.iter().cloned().map(weir_dialect::StoredType)),
        ));
        let id = if deadlines.is_empty() { id } else { fingerprint(&(id, &deadlines)) };
        let (owner, operator) = (self.owner.clone(), Arc::new(operator));
        self.insert(Node { id, owner, inputs: inputs.into(), types, operator, deadlines })
    }

    pub fn frontiers_of(&self, nodes: &[usize]) -> Vec<&Frontiers> {
        nodes.iter().map(|&node| &self.frontiers[node]).collect()
    }

    pub fn project(&mut self, input: usize, values: Vec<Formula>) -> Result<usize> {
        let (below, only_copy) =
            (&self.plan.nodes[input], |all: &[Formula]| all.iter().all(|it| it.as_column().is_some()));
        if values.iter().map(Formula::as_column).eq((0..below.types.len()).map(Some)) {
            return Ok(input);
        }
        if let Operator::Project(inner) = &*below.operator
            && !self.fences.contains(&input)
            && (only_copy(inner) || only_copy(&values) && self.plan.relations.iter().all(|view| view.node != input))
        {
            return self.project(below.inputs[0], values.iter().map(|it| it.over(inner)).collect::<Result<_>>()?);
        }
        let types = types_of(&values);
        self.add(Operator::Project(values), &[input], types)
    }

    /// Adds a node of another plan as it is, with all that it reads.
    pub fn import(&mut self, other: &Plan, node: usize) -> Result<usize> {
        let mut positions = Vec::new();
        for (node, is_needed) in other.nodes.iter().zip(other.needed_by([node])) {
            let inputs = node.inputs.iter().map(|&input| positions[input]).collect();
            let copy = Node { inputs, owner: self.owner.clone(), ..node.clone() };
            positions.push(if is_needed { self.insert(copy)? } else { usize::MAX });
        }
        Ok(positions[node])
    }

    fn insert(&mut self, node: Node) -> Result<usize> {
        let position = *self.by_id.entry(node.id).or_insert(self.plan.nodes.len());
        if position == MOST_NODES {
            return Err(
                SqlState::TOO_COMPLEX.error(format!("a job may have {MOST_NODES} operators. Leave some views out"))
            );
        } else if position == self.plan.nodes.len() {
            self.facts.push(Facts::of(&node, &self.facts));
            self.frontiers.push(Frontiers::of(&node, &self.frontiers_of(&node.inputs)));
            self.plan.nodes.push(node);
        }
        Ok(position)
    }

    /// Without the nodes that no source, materialized view or index needs.
    pub fn finish(self) -> Plan {
        let mut plan = self.plan;
        let is_needed = plan.needed_by(plan.relations.iter().filter(|it| it.is_kept()).map(Relation::node_for_readers));
        let mut positions = Vec::new();
        for (mut node, is_needed) in std::mem::take(&mut plan.nodes).into_iter().zip(&is_needed) {
            positions.push(plan.nodes.len());
            node.inputs.iter_mut().for_each(|input| *input = positions[*input]);
            plan.nodes.extend(is_needed.then_some(node));
        }
        plan.relations.retain(|relation| is_needed[relation.node]);
        for Relation { node, inherited, .. } in &mut plan.relations {
            [node].into_iter().chain(inherited).for_each(|node| *node = positions[*node]);
        }
        plan.choose_format();
        plan
    }
}
