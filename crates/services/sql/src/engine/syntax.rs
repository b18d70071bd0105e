//! What is done to a query's syntax tree before it is planned.

use std::ops::ControlFlow;

use sqlparser::ast::{self, BinaryOperator, Expr, Ident, SelectItem, Statement, Value};
use weir_parser::{Node, NodeMut, Syntax, edit_expressions, walk_expressions};

use crate::error::{Result, SqlError, SqlState, read_only};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Each use of a parameter copies it.
const MAX_BOUND_BYTES: usize = 4 << 20;

/// Planning cannot be cancelled, and takes time that grows with the cube of an expression's depth.
const MAX_DEPTH: usize = 100;

/// The first words of the statements that write.
const WRITING: &str = "alter analyze cluster comment copy create delete drop import insert lock merge notify \
    reassign refresh reindex security truncate update vacuum";

/// Parses one query. Refuses what writes, at any depth, and what could take more than a query's share of the node.
pub(super) fn parse(text: &str) -> Result<Statement> {
    let verb = text.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default().to_ascii_lowercase();
    let writes = WRITING.split(' ').any(|it| it == verb)
        && !["to stdout", "create temp"].iter().any(|it| text.to_ascii_lowercase().contains(it));
    if ["grant", "revoke"].contains(&verb.as_str()) {
        return Err(SqlState::READ_ONLY.error("rights are not set in SQL: use `weir user add NAME --rights`"));
    }
    let statement = match weir_dialect::parse(text).map(<[Statement; 1]>::try_from) {
        Ok(_) if writes => return Err(read_only()),
        Err(error) if writes && error.state == SqlState::NOT_SUPPORTED => return Err(read_only()),
        Ok(Ok([statement @ (Statement::Query(_) | Statement::Explain { .. })])) => statement,
        Ok(_) => return Err(weir_dialect::refusal(text, format_args!("this form of {}", verb.to_uppercase()))),
        Err(error) => return Err(error),
    };
    check(&statement).break_value().map_or(Ok(statement), Err)
}

fn check(statement: &Statement) -> ControlFlow<SqlError> {
    let (mut depth, mut parentheses) = (0, 0);
    weir_parser::walk(statement, |node| {
        let writes = match node {
            Node::Statement(statement) => !matches!(statement, Statement::Query(_) | Statement::Explain { .. }),
            Node::Query(query) => !query.locks.is_empty(),
            Node::Select(select) => select.into.is_some(),
            Node::Table(_) => false,
            Node::Expression(expression) => {
                depth += nesting(expression);
                parentheses += usize::from(matches!(expression, Expr::Nested(_)));
                false
            }
            Node::EndOfExpression(expression) => {
                depth -= nesting(expression);
                parentheses -= usize::from(matches!(expression, Expr::Nested(_)));
                false
            }
        };
        if depth.max(parentheses) > MAX_DEPTH {
            return ControlFlow::Break(
                SqlState::TOO_COMPLEX.error(format!("an expression may be {MAX_DEPTH} operators or parentheses deep")),
            );
        }
        if writes { ControlFlow::Break(read_only()) } else { ControlFlow::Continue(()) }
    })
}

/// Long chains of conditions are common, and cheaper to plan. Parentheses are counted apart.
fn nesting(expression: &Expr) -> usize {
    match expression {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } | Expr::Nested(_) | Expr::Subquery(_) => 0,
        Expr::Value(_) | Expr::Identifier(_) | Expr::CompoundIdentifier(_) => 0,
        _ => 1,
    }
}

/// The highest `n` of any `$n`.
pub(super) fn parameter_count(statement: &Statement) -> usize {
    let mut count = 0;
    let _ = walk_expressions(statement, |expression| {
        count = count.max(parameter_number(expression).unwrap_or(0));
        ControlFlow::<()>::Continue(())
    });
    count
}

/// Whether its expressions do nothing but pass values to `set_config` and `current_setting`.
pub(super) fn only_handles_settings(statement: &impl Syntax) -> bool {
    let is_about_settings = |expression: &Expr| match expression {
        Expr::Value(_) | Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Nested(_) => true,
        // A column may hold times.
        Expr::Cast { expr, .. } if !matches!(**expr, Expr::Value(_) | Expr::Function(_)) => false,
        Expr::Cast { data_type, .. } => {
            matches!(
                data_type,
                ast::DataType::Text | ast::DataType::Varchar(_) | ast::DataType::Bool | ast::DataType::Boolean
            )
        }
        other => is_call_of(other, "set_config") || is_call_of(other, "current_setting"),
    };
    let visit = |it: &Expr| if is_about_settings(it) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) };
    walk_expressions(statement, visit).is_continue()
}

/// Whether each column of its result is a call of `set_config`, and nothing is computed after one that could change it.
pub(super) fn only_gives_settings(statement: &Statement) -> bool {
    let Statement::Query(query) = statement else { return false };
    let (mut may_have_changed, mut calls) = (false, 0);
    let _ = walk_expressions(statement, |it| {
        calls += usize::from(is_call_of(it, "set_config"));
        ControlFlow::<()>::Continue(())
    });
    query.body.as_select().filter(|select| select.projection.len() == calls).is_some_and(|select| {
        select.projection.iter().all(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                let is_unaffected = !may_have_changed || only_handles_settings(expr);
                may_have_changed |= !sets_a_users_own(expr);
                is_call_of(expr, "set_config") && is_unaffected
            }
            _ => false,
        })
    })
}

/// Whether the first argument of `call` names a setting such as `my.tenant`, on which no plan depends.
fn sets_a_users_own(call: &Expr) -> bool {
    let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = call else { return false };
    let Some(ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(Expr::Value(name)))) = list.args.first() else {
        return false;
    };
    name.value.clone().into_string().is_some_and(|it| crate::variables::is_made_up(&it.to_ascii_lowercase()))
}

fn is_call_of(expression: &Expr, function: &str) -> bool {
    let Expr::Function(call) = expression else { return false };
    call.name.0.last().and_then(|part| part.as_ident()).is_some_and(|name| name.value.eq_ignore_ascii_case(function))
}

fn parameter_number(expression: &Expr) -> Option<usize> {
    let Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) = expression else { return None };
    name.strip_prefix('$')?.parse().ok().filter(|number| (1..=MAX_PARAMETERS).contains(number))
}

/// Puts `constants` in the place of the parameters that have one.
pub(super) fn bind(statement: &mut Statement, constants: &[Option<Expr>]) -> Result<()> {
    let _ = weir_parser::edit(statement, name_parameters);
    let mut budget = MAX_BOUND_BYTES;
    let outcome = edit_expressions(statement, |expression| {
        if let Some(constant) = parameter_number(expression).and_then(|number| constants.get(number - 1)?.as_ref()) {
            let Some(left) = budget.checked_sub(constant.to_string().len()) else {
                return ControlFlow::Break(SqlState::LIMIT_EXCEEDED.error("the parameters are too large"));
            };
            budget = left;
            *expression = constant.clone();
        }
        ControlFlow::Continue(())
    });
    outcome.break_value().map_or(Ok(()), Err)
}

/// Keeps the name of a column that is only a parameter. The cast in its place would give it the name of its type.
fn name_parameters(node: NodeMut) -> ControlFlow<()> {
    fn is_parameter(expression: &Expr) -> bool {
        matches!(expression, Expr::Nested(inner) if is_parameter(inner)) || parameter_number(expression).is_some()
    }
    let NodeMut::Select(select) = node else { return ControlFlow::Continue(()) };
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) = item
            && is_parameter(expr)
        {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', "?column?") };
        }
    }
    ControlFlow::Continue(())
}
