//! PostgreSQL knows a key of `GROUP BY` by how it is written, and the binder by its plan.
//!
//! With one grouping set that changes no value. With several, an expression is blank in other rows if it is taken for a
//! key than if it is computed from another key. So a query is refused wherever the two ways might part.

use std::ops::ControlFlow;
use std::rc::Rc;

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr as Planned;
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Ident, visit_expressions_mut};

use super::Binder;
use super::group::Grouping;
use crate::error::{Result, SqlError, SqlState};
use crate::numeric::fixed;
use crate::typed::Typed;
use crate::types::Type;

/// The expressions of a `SELECT` that may have several grouping sets, each with how many scopes it is in.
pub(super) type Written = Vec<(Typed, usize)>;

impl Binder<'_> {
    /// From here on, notes how expressions are written, if `clause` may have several grouping sets.
    pub(super) fn watch_spelling(&mut self, clause: &GroupByExpr) {
        let has_sets = |item: &Expr| matches!(item, Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_));
        if matches!(clause, GroupByExpr::Expressions(items, _) if items.iter().any(has_sets)) {
            self.written.get_or_insert_default();
        }
    }

    pub(super) fn spelled(&mut self, value: Typed, expression: &Expr) -> Typed {
        let Some(written) = &mut self.written else { return value };
        let spelling = match expression {
            Expr::Nested(_) => return value,
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => None,
            _ => Some(spelling(expression)),
        };
        written.push_mut((Typed { spelling, ..value }, self.scopes.len())).0.clone()
    }

    /// Call it once all of the `SELECT` is bound.
    pub(super) fn check_spelling(&self, Grouping { keys, sets, has_two_spellings }: &Grouping) -> Result<()> {
        if sets.len() <= 1 {
            return Ok(());
        }
        if *has_two_spellings {
            return Err(ambiguous("must be written the same way each time"));
        }
        for key in keys {
            let others = || keys.iter().filter(|other| *other != key);
            let read = self.columns_read([&key.expr]);
            let overlaps = others().any(|other| !self.columns_read([&other.expr]).is_disjoint(&read));
            // Two subqueries never have the same plan, however they are written.
            let is_subquery = |part: &Planned| {
                matches!(part, Planned::ScalarSubquery(_))
                    || part.try_as_col().is_some_and(|column| self.dependent_of(column).is_some())
            };
            if overlaps && has_part(key, is_subquery) {
                return Err(ambiguous("cannot have a subquery and a column of another key"));
            }
            if !overlaps || key.expr.try_as_col().is_some() {
                continue;
            }
            if is_part_of_a_form(key) && has_part(key, |part| others().any(|other| other.expr == *part)) {
                return Err(ambiguous("cannot be a condition, a choice or a cast of another key"));
            }
            let written = || self.written.iter().flatten().map(|(value, _)| value).filter(|value| *value != key);
            let is_condition =
                |part: &Planned| written().any(|it| it.kind() == Some(Type::Boolean) && it.expr == *part);
            let is_rival = |it: &&Typed| it.kind() == key.kind() && !self.columns_read([&it.expr]).is_disjoint(&read);
            // PostgreSQL has many ways to rewrite those.
            if has_part(key, is_condition) {
                return Err(ambiguous("cannot have both a condition and a column of another key"));
            }
            if written().filter(is_rival).chain([key]).any(|value| has_part(value, is_foregone)) {
                return Err(ambiguous("cannot share a column with a condition or a choice that constants decide"));
            }
            let is_within = |one: &Typed, other: &Typed| has_part(other, |part| *part == one.expr);
            let is_apart = |it: &&Typed| !is_within(it, key) && !is_within(key, it) && !keys.contains(it);
            // A choice, such as the label of a subtotal, stays one unless constants decide it.
            let is_computed = |it: &Typed| !matches!(it.expr, Planned::Column(_) | Planned::Case(_));
            if others().any(|other| is_within(other, key))
                && written().filter(is_rival).filter(is_apart).any(is_computed)
            {
                return Err(ambiguous("that is computed from another cannot stand beside a second value like it"));
            }
            let mut uses = self.written.iter().flatten().filter(|(value, _)| value == key);
            if uses.any(|(value, depth)| value.spelling != key.spelling || *depth != self.scopes.len()) {
                return Err(ambiguous("must be written the same way each time, and not in a subquery"));
            }
        }
        Ok(())
    }
}

/// Without case, and without the names of columns, which the plan tells apart.
fn spelling(expression: &Expr) -> Rc<str> {
    let mut expression = expression.clone();
    let _ = visit_expressions_mut(&mut expression, |part| {
        if matches!(part, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) {
            *part = Expr::Identifier(Ident::new("_"));
        }
        ControlFlow::<()>::Continue(())
    });
    expression.to_string().to_lowercase().into()
}

/// `coalesce`, `concat` and the like are planned as conditions, choices and casts that the query never wrote.
fn is_part_of_a_form(key: &Typed) -> bool {
    let is_cast = |name| name == fixed::FROM_BIGINT || Type::ALL.iter().any(|kind| kind.short_name() == name);
    match &key.expr {
        Planned::ScalarFunction(call) if is_cast(call.name()) => true,
        other => matches!(other, Planned::Case(_)) || key.kind() == Some(Type::Boolean),
    }
}

/// Whether PostgreSQL would put something simpler in its place before it looks for keys. The binder folds only calls.
fn is_foregone(part: &Planned) -> bool {
    let is_constant = |part: &Planned| !part.any_column_refs();
    let is_null = |part: &Planned| part.as_literal().is_some_and(|value| value.is_null());
    match part {
        Planned::Case(choice) => choice.when_then_expr.iter().any(|(condition, _)| is_constant(condition)),
        Planned::BinaryExpr(both) if both.op.is_logic_operator() => is_constant(&both.left) || is_constant(&both.right),
        Planned::BinaryExpr(both) if is_null(&both.left) || is_null(&both.right) => true,
        Planned::ScalarFunction(call) if call.args.iter().any(is_null) => true,
        _ => is_constant(part) && part.as_literal().is_none(),
    }
}

fn has_part(key: &Typed, is_wanted: impl Fn(&Planned) -> bool) -> bool {
    key.expr.exists(|part| Ok(is_wanted(part))).expect("looking does not fail")
}

fn ambiguous(rule: &str) -> SqlError {
    SqlState::NOT_SUPPORTED
        .error(format!("a key of ROLLUP, CUBE or GROUPING SETS {rule}; compute it in a subquery in FROM"))
}
