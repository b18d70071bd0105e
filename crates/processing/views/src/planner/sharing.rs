//! Lets a new or changed view get its past from state that the job has, since the records may have expired.
//!
//! A [lazy](super::lazy) plan computes a plain view for one reader, so the next reader's plan has other nodes. That reader
//! can use the first one's instead, if they have all the columns that it reads.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast;
use weir_dialect::{Result, SqlState};

use super::Planner;
use crate::operators::Role;
use crate::plan::{Excerpt, Node, Plan, Relation, RelationKind};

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

/// What a job has as it is upgraded.
#[derive(Default)]
pub struct Past {
    /// Its own plan, and then those that it keeps in reserve.
    pub plans: Vec<Plan>,
    /// The ids of their nodes that have caught up.
    pub whole: BTreeSet<u128>,
    /// The topics of which new views may lack some records.
    pub partial_topics: BTreeSet<String>,
    /// Whether new views build on any state that will do, though they may then fail on rows that they do not need.
    /// Otherwise they share only a whole plain view that the job keeps anyway.
    pub spares_the_log: bool,
}

impl Past {
    /// That of a job whose `plans` have all caught up.
    pub fn of(plans: Vec<Plan>) -> Past {
        Past {
            whole: plans.iter().flat_map(|plan| &plan.nodes).map(|node| node.id).collect(),
            plans,
            ..Past::default()
        }
    }

    pub(super) fn partial_nodes(&self) -> BTreeSet<u128> {
        &self.nodes_read_by(|view| view.is_partial) - &self.nodes_read_by(|view| !view.is_partial)
    }

    fn nodes_read_by(&self, is_meant: impl Fn(&Relation) -> bool) -> BTreeSet<u128> {
        BTreeSet::from_iter(self.plans.iter().flat_map(|plan| {
            let views = plan.relations.iter().filter(|it| it.kind != RelationKind::View && is_meant(it));
            with_inputs(plan, views.map(|it| it.node)).map(|(_, node)| node.id)
        }))
    }
}

impl Planner<'_> {
    /// The ids of the nodes that earlier views of the current one's name read.
    fn forerunners_nodes(&self) -> BTreeSet<u128> {
        self.past.nodes_read_by(|view| view.name == self.graph.owner)
    }

    /// Refuses to move a view onto state that lacks records, unless the upgrade gives those up.
    pub(super) fn check_past(&self, node: usize) -> Result<()> {
        let (plan, own) = (&self.graph.plan, self.forerunners_nodes());
        let is_foreign = |id| !own.is_empty() && !own.contains(id) && self.partial.contains(id);
        let owner = &self.graph.owner;
        for (at, _) in
            with_inputs(plan, [node]).filter(|(_, it)| matches!(it.role(), Role::Keyed) && is_foreign(&it.id))
        {
            let topics = || with_inputs(plan, [at]).filter_map(|(_, it)| topic_of(it));
            if let Some(topic) = topics().next()
                && !topics().any(|it| self.past.partial_topics.contains(it))
            {
                return Err(SqlState::NOT_SUPPORTED.error(format!(
                    "\"{owner}\" would use state that lacks records since an earlier upgrade. Leave the view as it was, or \
                     give those up with `--drop 'expired records of {topic}'`"
                )));
            }
        }
        Ok(())
    }

    /// A plan for `view` that needs fewer topics than its `own`. Only a new view gets others' state that lacks records.
    pub(super) fn shared(&mut self, view: &View, own: usize) -> Option<Choice> {
        let (former, is_sparing) = (self.forerunners_nodes(), self.past.spares_the_log);
        let offers = [
            is_sparing.then(|| &self.offered & &former),
            Some(&self.offered - &(&self.partial - &former)),
            (is_sparing && former.is_empty()).then(|| self.offered.clone()),
        ];
        offers.into_iter().flatten().filter(|offer| !offer.is_empty()).find_map(|offer| {
            self.usable = offer;
            self.found_stand_ins.clear();
            if self.needs(own).is_empty() { None } else { self.on_existing_state(view, own) }
        })
    }

    pub(super) fn will_be_partial(&mut self, node: usize) -> bool {
        self.usable = self.past.whole.clone();
        let plan = &self.graph.plan;
        let mut topics = self.needs(node).into_iter().filter_map(|at| topic_of(&plan.nodes[at]));
        topics.any(|it| self.past.partial_topics.contains(it))
            || with_inputs(plan, [node]).any(|(_, it)| self.partial.contains(&it.id))
    }

    /// The sources from whose topics `node` would have to read its past, for want of sound state.
    fn needs(&self, node: usize) -> BTreeSet<usize> {
        let (mut pending, mut sources) = (BTreeSet::from([node]), BTreeSet::new());
        while let Some(position) = pending.pop_last() {
            let node = &self.graph.plan.nodes[position];
            match node.role() {
                Role::Source(_) => sources.extend([position]),
                Role::Keyed if self.usable.contains(&node.id) => {}
                _ => pending.extend(&node.inputs),
            }
        }
        sources
    }

    /// The eager plan on top of existing nodes of the plain views that it reads, if that needs fewer topics than `own`.
    fn on_existing_state(&mut self, View { eager, reads, .. }: &View, own: usize) -> Option<Choice> {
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
        if self.needs(own).is_empty() || !self.past.spares_the_log {
            return None;
        }
        let whole = (name.clone(), view.columns.iter().cloned().collect());
        let earlier =
            self.past.plans.iter().flat_map(|plan| &plan.relations).flat_map(|it| &it.excerpts).chain([&whole]);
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

/// `nodes` and all that they read, each with its position.
fn with_inputs(plan: &Plan, nodes: impl IntoIterator<Item = usize>) -> impl Iterator<Item = (usize, &Node)> {
    let is_needed = plan.needed_by(nodes);
    plan.nodes.iter().enumerate().filter(move |(at, _)| is_needed[*at])
}

fn topic_of(node: &Node) -> Option<&String> {
    if let Role::Source(source) = node.role() { Some(&source.topic) } else { None }
}
