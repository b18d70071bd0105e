//! PostgreSQL knows a key of `GROUP BY` by how it is written, and the binder by its plan.
//!
//! With one grouping set that changes no value. With several, an expression is blank in other rows if it is taken for a
//! key than if it is computed from another key. So a query is refused wherever the two ways might part.
//!
//! PostgreSQL rewrites expressions in many ways before it looks for keys, as `round(x)` into `round(x, 0)`. No rewriting
//! changes a value, though. So an expression is surely not taken for a key if the two differ in some made-up row.

use std::ops::ControlFlow;
use std::rc::Rc;

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr as Planned, LogicalPlan};
use sqlparser::ast::{Expr, GroupByExpr, Ident};

use super::Binder;
use super::group::Grouping;
use super::samples::Samples;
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

    /// Binds `WHERE` or an aggregate. They see the rows before these are grouped, so nobody looks for keys in them.
    pub(super) fn before_grouping<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let first = self.written.as_ref().map_or(0, Vec::len);
        let outcome = bind(self);
        self.level.ungrouped.push(first..self.written.as_ref().map_or(0, Vec::len));
        outcome
    }

    /// Call it once all of the `SELECT` is bound.
    pub(super) fn check_spelling(
        &self,
        Grouping { keys, sets, has_two_spellings }: &Grouping,
        input: &LogicalPlan,
        having: Option<&Planned>,
    ) -> Result<()> {
        // The values of parameters decide what differs, so a statement that has some is checked each time that it runs.
        if sets.len() <= 1 || self.context.lacks_parameters {
            return Ok(());
        }
        if *has_two_spellings {
            return Err(ambiguous("must be written the same way each time"));
        }
        let is_grouped = |at: &usize| !self.level.ungrouped.iter().any(|range| range.contains(at));
        let written = self.written.iter().flatten().enumerate().filter(|(at, _)| is_grouped(at));
        let written: Vec<_> = written.map(|(_, entry)| entry).collect();
        let values = || written.iter().map(|(value, _)| value).chain(keys);
        let samples = Samples::new(input, values().chain(self.level.windows.iter().map(|call| &call.output)));
        let may_be = |one: &Typed, other: &Typed| {
            one == other || one.kind() == other.kind() && self.overlap(one, other) && !samples.tell_apart(one, other)
        };

        self.check_merged_columns(keys, &written, &samples)?;
        for key in keys {
            self.check_kept_whole(key, &values().collect::<Vec<_>>(), having, &samples)?;
            let others = || keys.iter().filter(|other| *other != key && self.overlap(other, key));
            if others().next().is_none() {
                continue;
            }
            // Two subqueries never have the same plan, however they are written.
            if self.has_subquery(key) {
                return Err(ambiguous("cannot have a subquery and a column of another key"));
            }
            if key.expr.try_as_col().is_some() {
                continue;
            }
            let mut parts = values().filter(|value| *value != key && has_part(key, |part| *part == value.expr));
            if is_part_of_a_form(key) && parts.any(|part| others().any(|other| may_be(part, other))) {
                return Err(ambiguous("cannot be a condition, a choice or a cast of another key"));
            }
            if values().any(|value| value != key && may_be(value, key)) {
                return Err(ambiguous("cannot stand beside a value that may be the same, but is written otherwise"));
            }
            let mut uses = written.iter().filter(|(value, _)| value == key);
            if uses.any(|(value, depth)| value.spelling != key.spelling || *depth != self.scopes.len()) {
                return Err(ambiguous("must be written the same way each time, and not in a subquery"));
            }
        }
        Ok(())
    }

    /// To PostgreSQL, the column that `FULL JOIN … USING` merges is a `coalesce` of the two sides. Others may be a cast.
    fn check_merged_columns(&self, keys: &[Typed], written: &[&(Typed, usize)], samples: &Samples) -> Result<()> {
        let Some(scope) = self.scopes.last().filter(|scope| !scope.merged.is_empty()) else { return Ok(()) };
        let reads_through = |one: &Typed, other: &Typed| {
            let read = |expression| self.columns_read([expression]);
            let meets = |one, other| !read(one).is_disjoint(&read(other));
            scope.merged.iter().any(|(column, sides)| meets(&one.expr, column) && meets(&other.expr, sides))
        };
        let may_be = |value: &Typed, key: &Typed| {
            value != key
                && (reads_through(value, key) || reads_through(key, value))
                && (value.kind() == key.kind() || keys.contains(value))
                && !samples.tell_apart(&scope.unmerged(value), &scope.unmerged(key))
        };
        for key in keys {
            let is_in_subquery =
                |(value, depth): &&(Typed, usize)| *depth > self.scopes.len() && reads_through(value, key);
            let mut values = written.iter().map(|(value, _)| value).chain(keys);
            if written.iter().any(is_in_subquery) || values.any(|value| may_be(value, key)) {
                return Err(ambiguous("cannot be written both with a column of USING and with those that it merges"));
            }
        }
        Ok(())
    }

    /// PostgreSQL may merge a key with what is around it. It then computes that anew, even in rows that lack the key.
    fn check_kept_whole(
        &self,
        key: &Typed,
        values: &[&Typed],
        having: Option<&Planned>,
        samples: &Samples,
    ) -> Result<()> {
        let Some(spelling) = key.spelling.as_deref() else { return Ok(()) };
        let has_key = |value: &Typed| has_part(value, |part| *part == key.expr);
        let is_around = |value: &&Typed| match *value == key {
            true => value.spelling.as_deref().is_some_and(|it| it != spelling && it.contains(spelling)),
            false => has_key(value) || self.has_subquery(value) && self.overlap(value, key),
        };
        let mut arguments = self.level.windows.iter().flat_map(|call| &call.arguments);
        let is_having = having == Some(&key.expr);
        if !is_having && !values.iter().any(is_around) && !arguments.any(has_key) {
            return Ok(());
        }
        let is_relabelled = |part: &&Typed| {
            (part.kind() == key.kind() && part.declared != key.declared)
                && has_part(key, |it| *it == part.expr)
                && !samples.tell_apart(part, key)
        };
        // PostgreSQL first reduces a choice such as `CASE WHEN true THEN key END` to the key.
        let is_reduced = |value: &&Typed| {
            (key.kind() == Some(Type::Boolean) && value.kind() == key.kind() && matches!(value.expr, Planned::Case(_)))
                && (has_key(value) && has_part(value, is_foregone))
                && !samples.tell_apart(value, key)
        };
        let is_merged = |form: &Typed| {
            having == Some(&form.expr) && is_chain(&key.expr)
                || values.iter().any(|it| has_part(it, |it| dissolves(form, it)))
        };
        let what = if is_merged(key) || values.iter().copied().filter(is_reduced).any(is_merged) {
            "a condition"
        } else if has_part(key, is_foregone) && !samples.show_to_vary(key) {
            "decided by constants"
        } else if (spelling.contains("::") || spelling.contains("cast(")) && values.iter().any(is_relabelled) {
            "a cast which changes nothing"
        } else {
            return Ok(());
        };
        Err(ambiguous(&format!("that is {what} cannot be used within this expression")))
    }

    fn overlap(&self, one: &Typed, other: &Typed) -> bool {
        !self.columns_read([&one.expr]).is_disjoint(&self.columns_read([&other.expr]))
    }

    fn has_subquery(&self, value: &Typed) -> bool {
        has_part(value, |part| {
            matches!(part, Planned::ScalarSubquery(_))
                || part.try_as_col().is_some_and(|column| self.dependent_of(column).is_some())
        })
    }
}

/// Without case, and without the names of columns, which the plan tells apart.
fn spelling(expression: &Expr) -> Rc<str> {
    let mut expression = expression.clone();
    let _ = weir_parser::edit_expressions(&mut expression, |part| {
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

/// Whether PostgreSQL may merge the condition `key` into `outer`, as it makes `id <= 3` of `NOT id > 3`.
fn dissolves(key: &Typed, outer: &Planned) -> bool {
    key.kind() == Some(Type::Boolean)
        && match outer {
            Planned::Not(operand) => **operand == key.expr,
            Planned::BinaryExpr(both) => *both.left == key.expr || *both.right == key.expr,
            Planned::InList(list) => *list.expr == key.expr,
            _ => false,
        }
}

/// PostgreSQL may hold it as a list of `AND`s or `OR`s, which it takes apart in `HAVING`.
fn is_chain(condition: &Planned) -> bool {
    matches!(condition, Planned::Not(_) | Planned::InList(_))
        || matches!(condition, Planned::BinaryExpr(both) if both.op.is_logic_operator())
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
