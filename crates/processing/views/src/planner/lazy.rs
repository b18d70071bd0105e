//! Keeps a materialized view from failing on what its answer does not need.
//!
//! Each is planned twice. The *eager* plan reads the nodes of plain views, and computes each value where it is written.
//! It identifies the view: stored plans of 0.2.0 are eager. The *lazy* plan, which is the one that runs, puts the queries
//! of plain views in their places, and computes values and checks subqueries only for the rows that need them.

use std::cell::Cell;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use sqlparser::ast;
use weir_dialect::{Context, Found, Result, Type};

use super::Planner;
use super::past::Heritage;
use super::sharing::{Choice, View};

/// Views that join views with themselves double each time. Beyond this, a plain view's own nodes are read.
const MOST_EXPANSIONS: usize = 64;

impl Planner<'_> {
    /// The node that is to run `view`, whose eager plan ends in the node `eager`.
    pub(super) fn choose_plan(&mut self, view: &View, eager: usize, heritage: &Heritage<'_>) -> Choice {
        // A view of 0.2.0 that is only renamed keeps its node, and so can get the rows of its sinks.
        if !self.past.partial_topics.is_empty() && heritage.ends_in(self.graph.plan.nodes[eager].id) {
            return self.shared(view, heritage, (eager, self.wholes(view.reads.keys())));
        }
        let lazy = self.while_lazy(|planner| planner.expanded(&view.query).and_then(|plan| planner.query(&plan)));
        // Some queries are accepted only apart, such as a `LIMIT` and the sorted view that it reads.
        let nodes = &self.graph.plan.nodes;
        let lazy = lazy.ok().filter(|&lazy| lazy != eager && nodes[lazy].types == nodes[eager].types);
        let own = match lazy {
            Some(lazy) => (lazy, view.reads.clone().into_iter().collect()),
            None => (eager, self.wholes(view.reads.keys())),
        };
        self.shared(view, heritage, own)
    }

    pub(super) fn fallible_view(&self, name: &str) -> Option<&View> {
        self.plain_views.get(name).filter(|view| view.may_fail)
    }

    pub(super) fn while_lazy(&mut self, plan: impl FnOnce(&mut Self) -> Result<usize>) -> Result<usize> {
        self.is_lazy = true;
        let node = plan(self);
        self.is_lazy = false;
        node
    }

    pub(super) fn expanded(&self, query: &ast::Query) -> Result<LogicalPlan> {
        let left = Cell::new(MOST_EXPANSIONS);
        let views = &|name: &str| {
            let view = self.fallible_view(name)?;
            left.set(left.get().checked_sub(1)?);
            Some(Found::View(view.query.clone(), view.columns.clone(), Vec::new()))
        };
        Ok(weir_dialect::bind(query, &Context { views, ..Context::new(&self.tables) })?.plan)
    }

    /// False only if no row can make `plan` fail. All readers of such a plain view share its state.
    pub(super) fn may_fail(&self, plan: &LogicalPlan) -> Result<bool> {
        let visit = |node: &LogicalPlan| {
            let mut fails = false;
            if let LogicalPlan::TableScan(scan) = node {
                fails = match weir_dialect::kept_plan(&*source_as_provider(&scan.source)?) {
                    Some(plan) => self.may_fail(plan)?,
                    None => self.fallible_view(scan.table_name.table()).is_some(),
                };
            }
            for expression in node.expressions() {
                fails |= expression.exists(|part| Ok(!is_safe(part, node)))?;
            }
            Ok(if fails { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        };
        Ok(plan.apply(visit)? == TreeNodeRecursion::Stop)
    }
}

/// Whether this `part` of an expression of `node` has a value whatever its operands are.
fn is_safe(part: &Expr, node: &LogicalPlan) -> bool {
    let Expr::ScalarFunction(call) = part else { return !matches!(part, Expr::ScalarSubquery(_)) };
    let reads_jsonb =
        |input: &&LogicalPlan| call.args[0].get_type(input.schema()).is_ok_and(|kind| kind == Type::Jsonb.data_type());
    match call.name() {
        "key" | "with_own_scale" | "lower" | "upper" => true,
        "date_trunc" => call.args.len() == 2 && call.args[0].as_literal().is_some(),
        "->" | "->>" => node.inputs().iter().any(reads_jsonb),
        _ => false,
    }
}
