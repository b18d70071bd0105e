//! Lets a new or changed view get its past from state that the job has, since the records may have expired.
//!
//! A [lazy](super::lazy) plan computes a plain view for one reader, so the next reader's plan has other nodes. That reader
//! can use the first one's instead, if they have all the columns that it reads, and all rows that meet its conditions.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use sqlparser::ast;
use weir_dialect::Result;

use super::Planner;
use super::conditions::{Conditions, restricted, selections};
use super::past::{Heritage, Offer};
use crate::plan::Excerpt;

/// Not every plan says which columns a plain view had. So it is also tried without up to so many of its last.
const MOST_NEW_COLUMNS: usize = 3;

/// The columns that a query reads, by relation.
pub(super) type Reads = BTreeMap<String, BTreeSet<String>>;

/// A view's query, and what its eager plan reads.
#[derive(Clone)]
pub(super) struct View {
    pub query: Box<ast::Query>,
    pub columns: Vec<String>,
    pub eager: LogicalPlan,
    pub reads: Reads,
    pub conditions: Conditions,
    /// Whether it is a plain view that some row could fail.
    pub may_fail: bool,
}

/// A node, and what it computes of plain views.
pub(super) type Choice = (usize, BTreeSet<Excerpt>);

/// The search for one view's state.
struct Search<'a> {
    offer: Offer<'a>,
    /// The view's, if it may read other nodes in place of a plain view's own.
    forerunners: Option<&'a BTreeSet<&'a str>>,
}

impl Planner<'_> {
    /// The plan for `view` that has most of its past. Its `own` stays unless another has more.
    pub(super) fn shared(&mut self, view: &View, heritage: &Heritage<'_>, mut own: Choice) -> Choice {
        if !self.past.spares_the_log {
            let search = Search { offer: heritage.offer_of(&self.offered), forerunners: None };
            own = self.on_existing_state(view, own.0, &search).unwrap_or(own);
            if !heritage.is_in_doubt(&self.graph.plan, own.0) {
                return own;
            }
        }
        let best = self.best_on(heritage.whole_offer(), view, heritage, own);
        match heritage.last_offer(&self.graph.plan, best.0) {
            Some(offer) => self.best_on(offer, view, heritage, best),
            None => best,
        }
    }

    fn best_on(&mut self, offer: Offer<'_>, view: &View, heritage: &Heritage<'_>, own: Choice) -> Choice {
        self.found_stand_ins.clear();
        let search = Search { offer, forerunners: Some(&heritage.forerunners) };
        self.on_existing_state(view, own.0, &search).unwrap_or(own)
    }

    /// What the own nodes of these relations compute of plain views that could fail.
    pub(super) fn wholes<'a>(&'a self, relations: impl IntoIterator<Item = &'a String>) -> BTreeSet<Excerpt> {
        let (mut pending, mut wholes) = (Vec::from_iter(relations), BTreeSet::new());
        while let Some(name) = pending.pop() {
            if let Some(view) = self.fallible_view(name)
                && wholes.insert((name.clone(), view.columns.iter().cloned().collect()))
            {
                pending.extend(view.reads.keys());
            }
        }
        wholes
    }

    /// The eager plan on top of existing nodes of the plain views that it reads, if that lacks less than `own`.
    fn on_existing_state(&mut self, view: &View, own: usize, search: &Search<'_>) -> Option<Choice> {
        let (offer, lack) = (&search.offer, search.offer.lack_of(&self.graph.plan, own));
        if offer.is_empty() || lack.is_none() {
            return None;
        }
        let (mut stand_ins, mut excerpts) = (BTreeMap::new(), BTreeSet::new());
        for (name, columns) in &view.reads {
            match self.stand_in(((name.clone(), columns.clone()), view.conditions[name].clone()), search) {
                Some((node, used)) => {
                    stand_ins.insert(name.clone(), node);
                    excerpts.extend(used);
                }
                None => excerpts.extend(self.wholes([name])),
            }
        }
        self.stand_ins = stand_ins;
        let [early, late] = [true, false].map(|tests_early| {
            self.tests_early = tests_early;
            self.kept.clear();
            self.query(&view.eager).ok()
        });
        self.stand_ins.clear();
        // Testing early gives the reader's own groups and joins other ids, which must cost it none of its past.
        let plan = &self.graph.plan;
        let nodes = early.filter(|&node| offer.suffices_for(plan, node)).into_iter().chain(late);
        let node = nodes.min_by_key(|&node| offer.lack_of(plan, node))?;
        (offer.lack_of(plan, node) < lack).then_some((node, excerpts))
    }

    fn stand_in(&mut self, needed: (Excerpt, Vec<Expr>), search: &Search<'_>) -> Option<Choice> {
        search.forerunners?;
        let known = self.found_stand_ins.get(&needed).cloned();
        let found = known.unwrap_or_else(|| self.find_stand_in(&needed.0, &needed.1, search));
        self.found_stand_ins.insert(needed, found.clone());
        found
    }

    /// Nodes with the `needed` columns of the plain view `name`, in all rows that meet `conditions`, that lack less than its own.
    fn find_stand_in(&mut self, (name, needed): &Excerpt, conditions: &[Expr], search: &Search<'_>) -> Option<Choice> {
        let (view, own) = (self.plain_views.get(name)?.clone(), self.graph.plan.relation(name)?.node);
        let (offer, forerunners) = (&search.offer, search.forerunners?);
        let readers = || self.past.plans.iter().flat_map(|plan| &plan.relations);
        let widened = |(view, columns): &Excerpt| (view == name).then(|| columns | needed);
        let first = (0..=view.columns.len()).rev().take(MOST_NEW_COLUMNS + 1).map(|count| &view.columns[..count]);
        let mut of_any = BTreeSet::from_iter(first.map(|columns| columns.iter().chain(needed).cloned().collect()));
        of_any.extend(readers().flat_map(|it| &it.excerpts).filter_map(widened));
        let forerunners = readers().filter(|it| forerunners.contains(&*it.name));
        let of_forerunners = BTreeSet::from_iter(forerunners.flat_map(|it| &it.excerpts).filter_map(widened));
        let narrower = selections(conditions).flat_map(|some| of_forerunners.iter().map(move |it| (it, some)));

        let (mut best, mut lack) = ((own, BTreeSet::new()), offer.lack_of(&self.graph.plan, own));
        let is_worth_trying = offer.may_suffice_for(&self.graph.plan, own);
        for (columns, conditions) in of_any.iter().map(|it| (it, &[][..])).chain(narrower) {
            if lack.is_none() || !is_worth_trying {
                break;
            }
            let Ok(node) = self.while_lazy(|planner| planner.excerpt(&view, columns, conditions)) else { continue };
            let plan = &self.graph.plan;
            if offer.suffices_for(plan, node) && offer.lack_of(plan, node) < lack {
                (best, lack) = ((node, [(name.clone(), columns.clone())].into()), offer.lack_of(plan, node));
            }
        }
        let best = self.on_existing_state(&view, best.0, search).unwrap_or(best);
        (best.0 != own && self.graph.plan.nodes[best.0].types == self.graph.plan.nodes[own].types).then_some(best)
    }

    /// The rows of `view` that meet `conditions`, with `NULL` in all but these `columns`.
    fn excerpt(&mut self, view: &View, columns: &BTreeSet<String>, conditions: &[Expr]) -> Result<usize> {
        let (plan, mut values) = (restricted(self.expanded(&view.query)?, &view.columns, conditions)?, Vec::new());
        for (name, field) in view.columns.iter().zip(plan.schema().iter()) {
            values.push(match columns.contains(name) {
                true => Expr::Column(field.into()),
                false => lit(ScalarValue::try_from(field.1.data_type())?).alias(format!("no {}", field.1.name())),
            });
        }
        self.query(&LogicalPlanBuilder::from(plan).project(values)?.build()?)
    }
}
