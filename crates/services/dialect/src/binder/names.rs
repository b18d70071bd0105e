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

/// The columns that one `FROM` clause offers.
#[derive(Clone, Default)]
pub(super) struct Scope {
    /// What `*` and a name alone stand for. A column in `USING` is here once.
    pub columns: Vec<(String, Typed)>,
    /// What `table.*` and `table.name` stand for.
    pub tables: Vec<Table>,
    /// The columns of `USING` that are computed, each with its expression on the tables' own columns.
    pub merged: Vec<(Planned, Planned)>,
}

/// One item of a `FROM` clause.
#[derive(Clone)]
pub(super) struct Table {
    /// Its alias, or else its own name.
    pub name: String,
    /// Only a stored relation without an alias has one.
    pub schema: Option<String>,
    pub columns: Vec<(String, Typed)>,
    /// Its `tableoid`, for which `*` does not stand.
    pub oid: Option<Typed>,
}

impl Table {
    /// Whether one `FROM` clause cannot have both. Tables of one name may be told apart by their schemas.
    pub fn clashes_with(&self, other: &Table) -> bool {
        let differ = self.schema.as_ref().zip(other.schema.as_ref()).is_some_and(|(one, other)| one != other);
        !self.name.is_empty() && self.name == other.name && !differ
    }

    fn is_in(&self, schema: &str) -> bool {
        // `pg_temp` stands for the session's own temporary schema.
        self.schema.as_ref().is_some_and(|own| own == schema || schema == "pg_temp" && own.starts_with("pg_temp_"))
    }
}

impl Scope {
    pub fn of(table: String, relation: &Relation) -> Self {
        let columns: Vec<_> = relation.names.iter().cloned().zip(relation.values.iter().cloned()).collect();
        let table = Table { name: table, schema: None, columns: columns.clone(), oid: None };
        Self { tables: vec![table], columns, ..Self::default() }
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Typed> {
        let (own, oids): (Vec<_>, Vec<_>) = self.tables.iter_mut().map(|it| (&mut it.columns, &mut it.oid)).unzip();
        let columns = self.columns.iter_mut().chain(own.into_iter().flatten());
        columns.map(|(_, value)| value).chain(oids.into_iter().flatten())
    }

    /// `value` as PostgreSQL sees it, which puts its expression in the place of each merged column.
    pub fn unmerged(&self, value: &Typed) -> Typed {
        let replace = |part: Planned| match self.merged.iter().find(|(column, _)| *column == part) {
            Some((_, expression)) => Ok(Transformed::yes(expression.clone())),
            None => Ok(Transformed::no(part)),
        };
        Typed { expr: value.expr.clone().transform_up(replace).expect("replacing does not fail").data, ..value.clone() }
    }

    fn table(&self, schema: Option<&str>, name: &str) -> Result<Option<&Table>> {
        let mut found = self.tables.iter().filter(|it| it.name == name && schema.is_none_or(|schema| it.is_in(schema)));
        match (found.next(), found.next()) {
            (first, None) => Ok(first),
            _ => Err(SqlState::new("42P09").error(format!("table reference \"{name}\" is ambiguous"))),
        }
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
        let (name, qualifier) = parts.split_last().expect("a name has a part");
        let (column, oid) = if qualifier.is_empty() {
            let column = self.scopes.iter().rev().find_map(|scope| find(&scope.columns, name).transpose());
            let tables = self.scopes.last().into_iter().flat_map(|scope| &scope.tables);
            let oids = Vec::from_iter(tables.flat_map(|table| &table.oid));
            (column.transpose()?, oids.first().copied().filter(|_| oids.len() == 1))
        } else {
            let table = self.table_named(qualifier)?;
            (find(&table.columns, name)?, table.oid.as_ref())
        };
        let found = column.or(oid.filter(|_| name == "tableoid"));
        refuse_if(found.is_none() && self.table_named(&parts).is_ok(), "a whole row as a value")?;
        let missing = || SqlState::UNKNOWN_COLUMN.error(format!("column \"{}\" does not exist", parts.join(".")));
        found.cloned().ok_or_else(missing)
    }

    /// The innermost table that has this name, which may begin with its schema and its database.
    pub(super) fn table_named(&self, parts: &[String]) -> Result<&Table> {
        let name = parts.last().expect("a name has a part");
        let missing = || SqlState::UNKNOWN_TABLE.error(format!("missing FROM-clause entry for table \"{name}\""));
        let schema = match parts {
            [_] => None,
            [schema, _] => Some(schema.as_str()),
            [database, schema, _] if self.context.facts.contains(&("current_database", database)) => Some(&**schema),
            _ => return Err(missing()),
        };
        self.scopes.iter().rev().find_map(|scope| scope.table(schema, name).transpose()).ok_or_else(missing)?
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
