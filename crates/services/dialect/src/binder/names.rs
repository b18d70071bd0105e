//! What names refer to, and what a result's columns are called.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr as Planned;
use sqlparser::ast::{self, Expr, Ident, ObjectName, SelectItem, SetExpr, TrimWhereField};

use super::{Binder, Relation, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::type_name::TypeName;
use crate::typed::Typed;

/// PostgreSQL cuts longer names.
const MAX_NAME_BYTES: usize = 63;

/// Those whose name may stand before a table's in the name of a column.
pub(super) const SCHEMAS: [&str; 5] = ["public", "pg_catalog", "information_schema", "pg_temp", "log"];

/// The columns that one `FROM` clause offers.
#[derive(Clone, Default)]
pub(super) struct Scope {
    /// What `*` and a name alone stand for. A column in `USING` is here once.
    pub columns: Vec<(String, Typed)>,
    /// What `table.*` and `table.name` stand for.
    pub tables: Vec<(String, Vec<(String, Typed)>)>,
    /// The columns of `USING` that are computed, each with its expression on the tables' own columns.
    pub merged: Vec<(Planned, Planned)>,
    /// By each table's name, its `tableoid`, for which `*` does not stand.
    pub hidden: Vec<(String, Typed)>,
}

impl Scope {
    pub fn of(table: String, relation: &Relation) -> Self {
        let columns: Vec<_> = relation.names.iter().cloned().zip(relation.values.iter().cloned()).collect();
        Self { tables: vec![(table, columns.clone())], columns, ..Self::default() }
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Typed> {
        let own = self.tables.iter_mut().flat_map(|(_, columns)| columns);
        self.columns.iter_mut().chain(own).chain(&mut self.hidden).map(|(_, value)| value)
    }

    /// `value` as PostgreSQL sees it, which puts its expression in the place of each merged column.
    pub fn unmerged(&self, value: &Typed) -> Typed {
        let replace = |part: Planned| match self.merged.iter().find(|(column, _)| *column == part) {
            Some((_, expression)) => Ok(Transformed::yes(expression.clone())),
            None => Ok(Transformed::no(part)),
        };
        Typed { expr: value.expr.clone().transform_up(replace).expect("replacing does not fail").data, ..value.clone() }
    }

    pub fn table(&self, name: &str) -> Option<&[(String, Typed)]> {
        self.tables.iter().find(|(table, _)| table == name).map(|(_, columns)| &columns[..])
    }
}

/// The one of `columns` that is called `name`, if any.
pub(super) fn find<'a>(columns: &'a [(String, Typed)], name: &str) -> Result<Option<&'a Typed>> {
    let mut found = columns.iter().filter(|(column, _)| column == name).map(|(_, value)| value);
    match (found.next(), found.next()) {
        (first, None) => Ok(first),
        _ => Err(SqlState::AMBIGUOUS_COLUMN.error(format!("column reference \"{name}\" is ambiguous"))),
    }
}

impl Binder<'_> {
    pub(super) fn column(&self, parts: &[Ident]) -> Result<Typed> {
        let parts = parts.iter().map(identifier).collect::<Result<Vec<_>>>()?;
        let found = match &parts[..] {
            [name] => self.scopes.iter().rev().find_map(|scope| find(&scope.columns, name).transpose()).transpose()?,
            [table, name] => find(self.table_columns(table)?, name)?,
            [schema, table, name] if SCHEMAS.contains(&schema.as_str()) => find(self.table_columns(table)?, name)?,
            _ => None,
        };
        let found = found.or_else(|| match (&parts[..], &self.scopes.last()?.hidden[..]) {
            ([name], [(_, only)]) if name == "tableoid" => Some(only),
            ([.., table, name], all) if name == "tableoid" => {
                all.iter().find(|(own, _)| own == table).map(|(_, it)| it)
            }
            _ => None,
        });
        refuse_if(found.is_none() && self.table_columns(&parts.join(".")).is_ok(), "a whole row as a value")?;
        let missing = || SqlState::UNKNOWN_COLUMN.error(format!("column \"{}\" does not exist", parts.join(".")));
        found.cloned().ok_or_else(missing)
    }

    pub(super) fn table_columns(&self, table: &str) -> Result<&[(String, Typed)]> {
        let missing = || SqlState::UNKNOWN_TABLE.error(format!("missing FROM-clause entry for table \"{table}\""));
        self.scopes.iter().rev().find_map(|scope| scope.table(table)).ok_or_else(missing)
    }
}

pub(super) fn identifier(name: &Ident) -> Result<String> {
    let mut text = whole_identifier(name)?;
    text.truncate(text.floor_char_boundary(MAX_NAME_BYTES));
    Ok(text)
}

/// The same, however long it is.
pub(super) fn whole_identifier(name: &Ident) -> Result<String> {
    let text = name.value.as_str();
    match name.quote_style {
        Some('"') => Ok(text.into()),
        // The parser would take this operator for an alias.
        None if text.eq_ignore_ascii_case("isnull") => Err(unsupported("ISNULL (write IS NULL)")),
        None => Ok(text.to_ascii_lowercase()),
        Some(_) => Err(SqlState::SYNTAX.error(format!("syntax error at {name}: a name is quoted with \""))),
    }
}

/// The name of something in `schema`, which need not be spelt out.
pub(crate) fn name_in(schema: &str, name: &ObjectName) -> Result<String> {
    let parts = name.0.iter().map(|part| identifier(part.as_ident().ok_or_else(|| unsupported(name))?));
    let parts = parts.collect::<Result<Vec<_>>>()?;
    Ok(match &parts[..] {
        [given, last] if given == schema => last.clone(),
        _ => parts.join("."),
    })
}

/// What PostgreSQL calls the column of an expression without an alias.
pub(super) fn column_name(expression: &Expr) -> Result<String> {
    own_name(expression).unwrap_or_else(|| Ok(fallback_name(expression)))
}

/// The name that an expression gives its column even through a cast, if it has one.
fn own_name(expression: &Expr) -> Option<Result<String>> {
    let word = match expression {
        Expr::Identifier(name) => return Some(identifier(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(identifier),
        Expr::Function(function) => return function.name.0.last()?.as_ident().map(identifier),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } | Expr::Collate { expr: inner, .. } => {
            return own_name(inner);
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain
                .iter()
                .rev()
                .find_map(|it| if let ast::AccessExpr::Dot(it) = it { Some(it) } else { None });
            return own_name(field.unwrap_or(root));
        }
        Expr::Array(_) => "array",
        Expr::Case { else_result, .. } => return own_name(else_result.as_ref()?),
        Expr::Subquery(query) => return first_column_name(&query.body),
        Expr::Exists { negated: false, .. } => "exists",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Extract { .. } => "extract",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::Position { .. } => "position",
        Expr::Overlay { .. } => "overlay",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where, .. } => trim_function(trim_where.as_ref()),
        _ => return None,
    };
    Some(Ok(word.into()))
}

fn fallback_name(expression: &Expr) -> String {
    match expression {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => fallback_name(inner),
        Expr::CompoundFieldAccess { root, .. } => fallback_name(root),
        Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
            let name = TypeName::of(data_type).map_or("?column?".into(), TypeName::name);
            name.trim_start_matches(|it| it == '_' && matches!(data_type, ast::DataType::Array(_))).into()
        }
        Expr::Case { .. } => "case".into(),
        Expr::Interval(_) => "interval".into(),
        _ => "?column?".into(),
    }
}

fn first_column_name(body: &SetExpr) -> Option<Result<String>> {
    match body {
        SetExpr::Select(select) => match select.projection.first()? {
            SelectItem::UnnamedExpr(expression) => Some(column_name(expression)),
            SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias)),
            // `ORDER BY` would take a made-up name for another column's.
            _ => Some(Err(unsupported("(SELECT * …) as a column without a name (give it one with AS)"))),
        },
        SetExpr::Query(query) => first_column_name(&query.body),
        SetExpr::SetOperation { left, .. } => first_column_name(left),
        _ => Some(Ok("column1".into())),
    }
}

pub(super) fn trim_function(side: Option<&TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}
