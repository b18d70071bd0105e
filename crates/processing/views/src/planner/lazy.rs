//! Keeps a materialized view from failing on what its answer does not need.
//!
//! Each is planned twice. The *eager* plan reads the nodes of plain views, and computes each value where it is written.
//! It identifies the view: stored plans of 0.2.0 are eager. The *lazy* plan, which is the one that runs, puts the queries
//! of plain views in their places, and computes values and checks subqueries only for the rows that need them.

use std::cell::Cell;
use std::collections::BTreeSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use sqlparser::ast;
use weir_dialect::{Context, Found, Result, Type};

use super::Planner;

/// Views that join views with themselves double each time. Beyond this, a plain view's own nodes are read.
const MOST_EXPANSIONS: usize = 64;

/// A view's query.
#[derive(Clone)]
pub(super) struct View {
    pub query: Box<ast::Query>,
    pub columns: Vec<String>,
    /// The relations that it names.
    pub reads: BTreeSet<String>,
    /// Whether it is a plain view without an index that some row could fail.
    pub is_expanded: bool,
    /// Whether it has `EMIT ON WINDOW CLOSE`.
    pub is_closed: bool,
}

impl Planner<'_> {
    /// The node that is to run `view`, whose eager plan ends in the node `eager`.
    pub(super) fn lazy_plan(&mut self, view: &View, eager: usize) -> usize {
        self.is_lazy = true;
        let lazy = self.expanded(&view.query).and_then(|plan| self.query(&plan));
        let lazy = lazy.and_then(|node| if view.is_closed { self.closed(node, &view.columns) } else { Ok(node) });
        self.is_lazy = false;
        // Some queries are accepted only apart, such as a `LIMIT` and the sorted view that it reads.
        let nodes = &self.graph.plan.nodes;
        lazy.ok().filter(|&lazy| nodes[lazy].types == nodes[eager].types).unwrap_or(eager)
    }

    pub(super) fn fallible_view(&self, name: &str) -> Option<&View> {
        self.plain_views.get(name).filter(|view| view.is_expanded)
    }

    fn expanded(&self, query: &ast::Query) -> Result<LogicalPlan> {
        let left = Cell::new(MOST_EXPANSIONS);
        let views = &|name: &str| {
            let view = self.fallible_view(name)?;
            left.set(left.get().checked_sub(1)?);
            Some(Found::View(view.query.clone(), view.columns.clone(), Vec::new()))
        };
        Ok(weir_dialect::bind(query, &Context { views, ..self.context() })?.plan)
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
