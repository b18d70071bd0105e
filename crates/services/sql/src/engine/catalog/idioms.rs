//! What `psql` and drivers write in queries of the catalog, restated in the dialect.
//!
//! Each restatement has the meaning of what it replaces. What is written any other way stays, and the dialect refuses it.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, Expr, Ident, Select, SelectItem, Statement, Value, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::{Catalog, Relation};
use crate::error::{Result, SqlError};

/// If `text` is one of the statements with which `\d` asks for what no table of the ledger has, one that gives the same
/// columns, and no rows.
pub(crate) fn simpler_statement(text: &str) -> Option<&'static str> {
    // They differ only in their spaces, and in the table's number.
    let essence = |text: &str| text.replace(|it: char| it.is_ascii_whitespace() || it.is_ascii_digit(), "");
    let asked = text.contains("pg_catalog.pg_").then(|| essence(text))?;
    let pairs = include_str!("psql.sql").split("\n\n").filter_map(|pair| pair.split_once(";\n"));
    pairs.into_iter().find(|(known, _)| essence(known) == asked).map(|(_, simpler)| simpler)
}

pub(crate) fn restate(statement: &mut Statement, catalog: &Catalog) -> Result<()> {
    statement.visit(&mut Restater { catalog }).break_value().map_or(Ok(()), Err)
}

struct Restater<'a> {
    catalog: &'a Catalog,
}

impl VisitorMut for Restater<'_> {
    type Break = SqlError;

    /// A column is named after what was written.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(Ok(name)) = weir_dialect::own_name(expr)
            {
                let expr = std::mem::replace(expr, Expr::value(Value::Null));
                *item = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<SqlError> {
        match expression {
            Expr::Collate { expr, collation } if is_text(expr) && collation.to_string() == "pg_catalog.default" => {
                *expression = (**expr).clone();
            }
            Expr::CompoundFieldAccess { .. } if expression.to_string() == "(pg_catalog.current_schemas(true))[1]" => {
                *expression = parsed("'pg_catalog'::text");
            }
            Expr::Cast { expr, data_type, .. }
                if let Some(column @ (Expr::Identifier(_) | Expr::CompoundIdentifier(_))) =
                    cast_to("regtype", expr)
                    && is_named("text", data_type) =>
            {
                *expression = parsed(&format!("pg_catalog.format_type({column}, NULL)"));
            }
            Expr::BinaryOp { left, op, right } => {
                // `OPERATOR(…)` binds otherwise than the bare operator, but not between operands like these.
                if is_simple(left) && is_simple(right) {
                    match op.to_string().as_str() {
                        "OPERATOR(pg_catalog.~)" => *op = BinaryOperator::PGRegexMatch,
                        "OPERATOR(pg_catalog.!~)" => *op = BinaryOperator::PGRegexNotMatch,
                        "OPERATOR(pg_catalog.~~)" => *op = BinaryOperator::PGLikeMatch,
                        "OPERATOR(pg_catalog.=)" => *op = BinaryOperator::Eq,
                        _ => {}
                    }
                }
                // Anywhere else, a `regclass` might be shown, and that is by its name.
                if matches!(op, BinaryOperator::Eq | BinaryOperator::NotEq)
                    && let Err(error) = self.number_table(left).and(self.number_table(right))
                {
                    return ControlFlow::Break(error);
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

impl Restater<'_> {
    /// Turns `'bills'::regclass` into that table's number.
    fn number_table(&self, operand: &mut Expr) -> Result<()> {
        if let Some(Expr::Value(name)) = cast_to("regclass", operand)
            && let Value::SingleQuotedString(name) = &name.value
        {
            *operand = parsed(&Relation::named(self.catalog.relations(), name)?.oid.to_string());
        }
        Ok(())
    }
}

/// What `expression` casts to the type `kind`, if it is such a cast.
fn cast_to<'a>(kind: &str, expression: &'a Expr) -> Option<&'a Expr> {
    let Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, array: false, format: None } =
        expression
    else {
        return None;
    };
    is_named(kind, data_type).then_some(expr)
}

fn is_named(name: &str, data_type: &impl ToString) -> bool {
    data_type.to_string().to_ascii_lowercase().trim_start_matches("pg_catalog.") == name
}

fn is_text(expression: &Expr) -> bool {
    matches!(expression, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_) | Value::EscapedStringLiteral(_)))
}

fn is_simple(expression: &Expr) -> bool {
    use Expr::*;
    matches!(expression, Identifier(_) | CompoundIdentifier(_) | Value(_) | Cast { .. } | Function(_) | Nested(_))
}

fn parsed(text: &str) -> Expr {
    let expression = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).and_then(|mut parser| parser.parse_expr());
    // The dialect refuses this.
    expression.unwrap_or(Expr::Tuple(Vec::new()))
}
