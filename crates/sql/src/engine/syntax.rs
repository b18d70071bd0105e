//! What is done to a query's syntax tree before it is planned.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, BinaryOperator, DataType, Expr, Ident, ObjectName, Select, SelectItem, SetExpr, Statement,
    Value, Visit, VisitMut, Visitor, VisitorMut, visit_expressions, visit_expressions_mut, visit_relations,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, Tokenizer};

use crate::error::{Result, SqlError, SqlState};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Each use of a parameter copies it.
const MAX_BOUND_BYTES: usize = 4 << 20;

/// Planning cannot be cancelled, and takes time that grows with the cube of an expression's depth.
const MAX_DEPTH: usize = 100;

/// Parses one statement, whatever it does.
pub(super) fn parse(text: &str) -> Result<Statement> {
    only(weir_dialect::parse(text)?)
}

pub(super) fn only(statements: Vec<Statement>) -> Result<Statement> {
    let [statement] = statements.try_into().map_err(|_| SqlState::SYNTAX.error("expected one statement"))?;
    Ok(statement)
}

/// Refuses what writes, at any depth, and what could take more than a query's share of the node.
pub(super) fn check(statement: &Statement) -> Result<()> {
    statement.visit(&mut Checker { depth: 0 }).break_value().map_or(Ok(()), Err)
}

struct Checker {
    depth: usize,
}

impl Visitor for Checker {
    type Break = SqlError;

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<SqlError> {
        use Statement::*;
        match statement {
            Query(_) | Explain { .. } => ControlFlow::Continue(()),
            Declare { .. } | Fetch { .. } | Close { .. } | Prepare { .. } | Execute { .. } | LISTEN { .. } => {
                let message = "this statement is not supported; prepare and fetch through the driver instead";
                ControlFlow::Break(SqlState::NOT_SUPPORTED.error(message))
            }
            Copy { to: true, target: ast::CopyTarget::Stdout, .. } => {
                ControlFlow::Break(SqlState::NOT_SUPPORTED.error("COPY is not supported; use SELECT, or psql --csv"))
            }
            _ => ControlFlow::Break(read_only()),
        }
    }

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<SqlError> {
        if query.locks.is_empty() { ControlFlow::Continue(()) } else { ControlFlow::Break(read_only()) }
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<SqlError> {
        if select.into.is_none() { ControlFlow::Continue(()) } else { ControlFlow::Break(read_only()) }
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<SqlError> {
        self.depth += nesting(expression);
        if self.depth > MAX_DEPTH {
            return ControlFlow::Break(
                SqlState::TOO_COMPLEX.error(format!("an expression may be {MAX_DEPTH} operators deep")),
            );
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &Expr) -> ControlFlow<SqlError> {
        self.depth -= nesting(expression);
        ControlFlow::Continue(())
    }
}

/// Long chains of conditions are common, and cheaper to plan.
fn nesting(expression: &Expr) -> usize {
    usize::from(!matches!(expression, Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. }))
}

pub(super) fn read_only() -> SqlError {
    SqlState::READ_ONLY.error("the ledger is read-only: only its job writes to it")
}

/// Whether the statement reads a table for which `is_wanted` holds.
pub(super) fn reads_table(statement: &Statement, is_wanted: impl Fn(&str) -> bool) -> bool {
    let check = |name: &ObjectName| match last_part(name).is_some_and(|name| is_wanted(&name)) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    visit_relations(statement, check).is_break()
}

/// The names that the statement's `WITH` clauses define, at any depth.
pub(super) fn with_names(statement: &Statement) -> HashSet<String> {
    struct Names(HashSet<String>);

    impl Visitor for Names {
        type Break = ();

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
            let tables = query.with.iter().flat_map(|with| &with.cte_tables);
            self.0.extend(tables.map(|table| normalise(&table.alias.name)));
            ControlFlow::Continue(())
        }
    }

    let mut names = Names(HashSet::new());
    let _ = statement.visit(&mut names);
    names.0
}

/// The names and keywords in `text`, which need not parse. Strings and comments have none.
pub(super) fn words(text: &str) -> Vec<String> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().unwrap_or_default();
    let words = tokens.into_iter().filter_map(|token| match token {
        Token::Word(word) => Some(normalise(&word.into_ident(Span::empty()))),
        _ => None,
    });
    words.collect()
}

/// The highest `n` of any `$n`.
pub(super) fn parameter_count(statement: &Statement) -> usize {
    let mut count = 0;
    let _ = visit_expressions(statement, |expression| {
        count = count.max(parameter_number(expression).unwrap_or(0));
        ControlFlow::<()>::Continue(())
    });
    count
}

fn parameter_number(expression: &Expr) -> Option<usize> {
    let Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) = expression else { return None };
    name.strip_prefix('$')?.parse().ok().filter(|number| (1..=MAX_PARAMETERS).contains(number))
}

/// Turns each `x = ANY($n)` or `x = ANY($n::type[])` into `x = $n` or `x = $n::type`, whose type can be inferred, and returns the numbers.
pub(super) fn unwrap_array_parameters(statement: &mut Statement) -> Vec<usize> {
    let mut numbers = Vec::new();
    let _ = visit_expressions_mut(statement, |expression| {
        if let Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } = expression {
            let mut element = right.clone();
            let number = match &mut *element {
                Expr::Cast { expr, data_type, .. }
                    if let DataType::Array(ArrayElemTypeDef::SquareBracket(kind, _)) = data_type.clone() =>
                {
                    *data_type = *kind;
                    parameter_number(expr)
                }
                other => parameter_number(other),
            };
            if let Some(number) = number {
                numbers.push(number);
                *expression = Expr::BinaryOp { left: left.clone(), op: compare_op.clone(), right: element };
            }
        }
        ControlFlow::<()>::Continue(())
    });
    numbers
}

/// Puts `constants` in the place of the parameters that have one.
pub(super) fn bind(statement: &mut Statement, constants: &[Option<Expr>]) -> Result<()> {
    let _ = VisitMut::visit(statement, &mut NameParameters);
    let mut budget = MAX_BOUND_BYTES;
    let outcome = visit_expressions_mut(statement, |expression| {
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
struct NameParameters;

impl VisitorMut for NameParameters {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        fn is_parameter(expression: &Expr) -> bool {
            matches!(expression, Expr::Nested(inner) if is_parameter(inner)) || parameter_number(expression).is_some()
        }
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && is_parameter(expr)
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', "?column?") };
            }
        }
        ControlFlow::Continue(())
    }
}

/// The names that PostgreSQL would give the columns of a query on the catalog, unless there is a `*` among them.
///
/// DataFusion names a column after its whole expression, and refuses two of one name, so repeats get an alias here.
pub(super) fn name_columns(statement: &mut Statement) -> Option<Vec<String>> {
    let Statement::Query(query) = statement else { return None };
    let mut body = &mut *query.body;
    let select = loop {
        match body {
            SetExpr::Select(select) => break select,
            SetExpr::SetOperation { left, .. } => body = left,
            SetExpr::Query(query) => body = &mut query.body,
            _ => return None,
        }
    };
    let names = select.projection.iter().map(|item| match item {
        SelectItem::UnnamedExpr(expression) => Some(column_name(expression).unwrap_or_else(|| "?column?".into())),
        SelectItem::ExprWithAlias { alias, .. } => Some(normalise(alias)),
        _ => None,
    });
    let names: Vec<String> = names.collect::<Option<_>>()?;
    let mut seen = HashSet::new();
    for (index, (item, name)) in select.projection.iter_mut().zip(&names).enumerate() {
        if let SelectItem::UnnamedExpr(expression) = item
            && !seen.insert(name)
        {
            let alias = Ident::with_quote('"', format!("{name} {index}"));
            *item = SelectItem::ExprWithAlias { expr: expression.clone(), alias };
        }
    }
    Some(names)
}

fn column_name(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Identifier(name) => Some(normalise(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(normalise),
        Expr::Function(function) => last_part(&function.name),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => column_name(inner),
        _ => None,
    }
}

pub(super) fn parts(name: &ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident().map(normalise)).collect()
}

pub(super) fn last_part(name: &ObjectName) -> Option<String> {
    name.0.last()?.as_ident().map(normalise)
}

fn normalise(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}
