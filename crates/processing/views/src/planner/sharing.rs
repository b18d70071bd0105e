//! Lets a new or changed view get its past from state that the job has, since the records may have expired.
//!
//! A [lazy](super::lazy) plan computes a plain view for one reader, so the next reader's plan has other nodes. That reader
//! can use the first one's instead, if they have all the columns that it reads.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast;
use weir_dialect::Result;

use super::Planner;
use crate::operators::Role;
use crate::plan::Excerpt;

/// The columns that a query reads, by relation.
pub(super) type Reads = BTreeMap<String, BTreeSet<String>>;

/// A view's query, and what its eager plan reads.
#[derive(Clone)]
pub(super) struct View {
    pub query: Box<ast::Query>,
    pub columns: Vec<String>,
    pub eager: LogicalPlan,
    pub reads: Reads,
}

/// A node, and what it has computed of plain views for itself.
pub(super) type Choice = (usize, BTreeSet<Excerpt>);

impl Planner<'_> {
    /// The sources from whose topics `node` would have to read its past, for want of sound state.
    pub(super) fn needs(&self, node: usize) -> BTreeSet<usize> {
        let (mut pending, mut sources) = (BTreeSet::from([node]), BTreeSet::new());
        while let Some(position) = pending.pop_last() {
            let node = &self.graph.plan.nodes[position];
            match node.role() {
                Role::Source(_) => sources.extend([position]),
                Role::Keyed if self.sound.contains(&node.id) => {}
                _ => pending.extend(&node.inputs),
            }
        }
        sources
    }

    /// The eager plan on top of existing nodes of the plain views that it reads, if that needs fewer topics than `own`.
    pub(super) fn on_existing_state(&mut self, View { eager, reads, .. }: &View, own: usize) -> Option<Choice> {
        let (mut stand_ins, mut excerpts) = (BTreeMap::new(), BTreeSet::new());
        for (view, columns) in reads {
            let needed = (view.clone(), columns.clone());
            let found = self.found_stand_ins.get(&needed).cloned().unwrap_or_else(|| self.find_stand_in(&needed));
            self.found_stand_ins.insert(needed, found.clone());
            if let Some((node, used)) = found {
                stand_ins.insert(view.clone(), node);
                excerpts.extend(used);
            }
        }
        self.stand_ins = stand_ins;
        self.kept.clear();
        let node = self.query(eager);
        self.stand_ins.clear();
        Some((node.ok().filter(|&node| self.needs(node).len() < self.needs(own).len())?, excerpts))
    }

    fn find_stand_in(&mut self, (name, needed): &Excerpt) -> Option<Choice> {
        let (view, own) = (self.fallible_views.get(name)?.clone(), self.graph.plan.relation(name)?.node);
        if self.needs(own).is_empty() {
            return None;
        }
        let whole = (name.clone(), view.columns.iter().cloned().collect());
        let earlier = self.earlier.iter().flat_map(|plan| &plan.relations).flat_map(|it| &it.excerpts).chain([&whole]);
        let candidates = BTreeSet::from_iter(earlier.filter(|it| it.0 == *name).map(|it| &it.1 | needed));
        let found = candidates.into_iter().find_map(|columns| {
            let node = self.while_lazy(|planner| planner.excerpt(&view, &columns)).ok()?;
            self.needs(node).is_empty().then(|| (node, [(name.clone(), columns)].into()))
        });
        let found = found.or_else(|| self.on_existing_state(&view, own))?;
        (self.graph.plan.nodes[found.0].types == self.graph.plan.nodes[own].types).then_some(found)
    }

    /// The rows of `view`, with `NULL` in all but these `columns`.
    fn excerpt(&mut self, view: &View, columns: &BTreeSet<String>) -> Result<usize> {
        let (plan, mut values) = (self.expanded(&view.query)?, Vec::new());
        for (name, field) in view.columns.iter().zip(plan.schema().iter()) {
            values.push(match columns.contains(name) {
                true => Expr::Column(field.into()),
                false => lit(ScalarValue::try_from(field.1.data_type())?).alias(format!("no {}", field.1.name())),
            });
        }
        self.query(&LogicalPlanBuilder::from(plan).project(values)?.build()?)
    }
}
