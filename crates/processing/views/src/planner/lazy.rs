//! Keeps a materialized view from failing on what its answer does not need.
//!
//! Each is planned twice. The *eager* plan reads the nodes of plain views, and computes each value where it is written.
//! It identifies the view: stored plans of 0.2.0 are eager. The *lazy* plan, which is the one that runs, puts the queries
//! of plain views in their places, and computes values and checks subqueries only for the rows that need them.

use std::cell::Cell;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use weir_dialect::{Context, Found, Result, Type};

use super::Planner;
use crate::operators::Role;

/// Views that join views with themselves double each time. Beyond this, a plain view's own nodes are read.
const MOST_EXPANSIONS: usize = 64;

impl Planner<'_> {
    /// The node that is to run `query`, whose eager plan ends in the node `eager`.
    pub(super) fn lazily(&mut self, query: &ast::Query, eager: usize) -> usize {
        self.is_lazy = true;
        let lazy = self.expanded(query).and_then(|plan| self.query(&plan));
        self.is_lazy = false;
        // Some queries are accepted only apart, such as a `LIMIT` and the sorted view that it reads.
        let Ok(lazy) = lazy else { return eager };
        let plan = &self.graph.plan;
        let [before, after] = [eager, lazy].map(|node| plan.needed_by([node]));
        // A new view gets its past from such state, though the records may have expired.
        let loses_state = plan.nodes.iter().enumerate().any(|(at, node)| {
            before[at] && !after[at] && matches!(node.role(), Role::Keyed) && self.lasting.contains(&node.id)
        });
        if loses_state || plan.nodes[lazy].types != plan.nodes[eager].types { eager } else { lazy }
    }

    fn expanded(&self, query: &ast::Query) -> Result<LogicalPlan> {
        let left = Cell::new(MOST_EXPANSIONS);
        let views = &|name: &str| {
            let (query, columns) = self.fallible_views.get(name)?.clone();
            left.set(left.get().checked_sub(1)?);
            Some(Found::View(query, columns, Vec::new()))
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
                    None => self.fallible_views.contains_key(scan.table_name.table()),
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
