//! What a query of the catalog may say.
//!
//! DataFusion gives such a query its meaning, and differs from PostgreSQL on fractions, times and many functions. Drivers
//! need only names, oids, integers, booleans, text and arrays, so all else is refused.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, DataType, Expr, Statement, UnaryOperator, Value, visit_expressions,
};

use super::syntax;
use crate::error::{Result, SqlState};

/// Besides those whose names begin with `pg_`. The library writes `array_contains` for `= ANY`, and
/// `parse_ident` and `array_length` for `::regclass`.
const FUNCTIONS: &str = "array array_agg array_contains array_length array_lower array_to_string array_upper bool_and \
    bool_or coalesce count current_database current_schema current_schemas current_user format_type \
    has_any_column_privilege has_database_privilege has_schema_privilege has_table_privilege length lower max min \
    nullif parse_ident quote_ident replace row_number session_user string_agg unnest upper version";

/// Those that the parser has no word for.
const TYPES: &str = "bool char int2 int4 int8 name oid regclass regnamespace regproc regtype text varchar";

pub(super) fn check(statement: &Statement) -> Result<()> {
    let refused = visit_expressions(statement, |expression| match is_allowed(expression) {
        true => ControlFlow::Continue(()),
        false => ControlFlow::Break(expression.to_string()),
    });
    refused.break_value().map_or(Ok(()), |expression| {
        Err(SqlState::NOT_SUPPORTED.error(format!(
            "{expression:.100} is not supported in a query that reads the catalog or calls one of its functions; \
             compute it in a query of its own"
        )))
    })
}

/// Its operands are looked at on their own.
fn is_allowed(expression: &Expr) -> bool {
    use BinaryOperator::*;
    match expression {
        Expr::Value(constant) => match &constant.value {
            // No oid is larger.
            Value::Number(digits, _) => digits.parse::<u32>().is_ok(),
            // All names are in ASCII. Beyond it, the two disagree on what is a letter.
            other => other.to_string().is_ascii(),
        },
        Expr::Cast { data_type, .. } => is_allowed_type(data_type),
        Expr::Function(call) => {
            syntax::last_part(&call.name).is_some_and(|name| name.starts_with("pg_") || is_among(FUNCTIONS, &name))
        }
        // DataFusion's integers wrap around. A position, or a type's modifier, is far from that.
        Expr::BinaryOp { left, op: Plus | Minus | BitwiseAnd, right } => {
            matches!(**left, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
                && matches!(&**right, Expr::Value(constant) if constant.to_string().parse::<u16>().is_ok())
        }
        // Escapes such as `\b` mean other things, and `.` matches no line break, of which names have none.
        Expr::BinaryOp { left, op: PGRegexMatch | PGRegexNotMatch | PGRegexIMatch | PGRegexNotIMatch, right } => {
            !matches!(**left, Expr::Value(_))
                && !right.to_string().split('\\').skip(1).any(|rest| rest.starts_with(char::is_alphanumeric))
        }
        // The library's `= ANY` is never unknown.
        Expr::Array(array) => !array.elem.iter().any(|element| element.to_string().contains("NULL")),
        // DataFusion counts a negative subscript from the end.
        Expr::CompoundFieldAccess { access_chain, .. } => {
            !access_chain.iter().any(|it| it.to_string().starts_with("[-"))
        }
        Expr::BinaryOp { op, .. } => {
            matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or | StringConcat)
                || matches!(op, PGLikeMatch | PGNotLikeMatch)
        }
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => matches!(**expr, Expr::Value(_)),
        Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        Expr::Between { .. } | Expr::InList { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. } => true,
        Expr::Like { .. } | Expr::ILike { .. } | Expr::Case { .. } | Expr::Nested(_) => true,
        // For a constant, DataFusion overlooks the subquery's NULLs.
        Expr::InSubquery { expr, .. } => !matches!(**expr, Expr::Value(_)),
        Expr::Subquery(_) | Expr::Exists { .. } => true,
        _ => false,
    }
}

fn is_allowed_type(kind: &DataType) -> bool {
    use DataType::*;
    match kind {
        Array(ArrayElemTypeDef::SquareBracket(element, _)) => is_allowed_type(element),
        Custom(name, modifiers) => {
            modifiers.is_empty() && syntax::last_part(name).is_some_and(|name| is_among(TYPES, &name))
        }
        Bool | Boolean | Text | Varchar(None) | CharacterVarying(None) | Regclass => true,
        SmallInt(_) | Int(_) | Integer(_) | BigInt(_) | Int2(_) | Int4(_) | Int8(_) => true,
        _ => false,
    }
}

fn is_among(names: &str, name: &str) -> bool {
    names.split(' ').any(|known| known == name)
}
