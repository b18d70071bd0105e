//! From a statement's text and parameters to its logical plan.

use std::time::UNIX_EPOCH;

use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::Statement;
use pgwire::api::Type;
use weir_dialect::{Bound, Context, TimestampTz};

use super::catalog::{self, Catalog};
use super::{Description, Request, Tables, syntax};
use crate::error::{Result, SqlState};
use crate::values::{Column, Parameter, array_type, postgres_type};
use crate::variables::{DATABASE, SERVER_VERSION, USER, is_utc, is_written_as_utc};

/// PostgreSQL's own limit.
const MAX_COLUMNS: usize = 1664;

/// A statement, and what it reads.
pub(super) struct Parsed<'a> {
    request: &'a Request,
    statement: Statement,
    tables: Tables,
    catalog: Catalog,
}

impl<'a> Parsed<'a> {
    pub fn new(request: &'a Request, tables: Tables) -> Result<Self> {
        let (text, user) = (&*request.text, request.user.as_deref().unwrap_or(USER));
        let mut statement = syntax::parse(catalog::simpler_statement(text).unwrap_or(text))?;
        let catalog = Catalog::of(tables.schema.clone(), user);
        catalog::restate(&mut statement, &catalog)?;
        Ok(Self { request, statement, tables, catalog })
    }

    pub fn describe(&self) -> Result<Description> {
        let types = self.parameter_types(&self.request.types)?;
        let bound = self.bind_with(&types, &vec![Parameter::NULL; types.len()], !types.is_empty())?;
        Ok(Description { parameters: types.iter().map(Type::oid).collect(), columns: columns(&bound)? })
    }

    /// The plan, its columns, and whether it would always give the same answer from the same tables.
    pub fn plan(&self) -> Result<(LogicalPlan, Vec<Column>, bool)> {
        let request = self.request;
        let types = self.parameter_types(&request.types)?;
        if types.len() != request.parameters.len() {
            let message = format!("the statement has {} parameters, but got {}", types.len(), request.parameters.len());
            return Err(SqlState::UNKNOWN_PARAMETER.error(message));
        }
        let bound = self.bind_with(&types, &request.parameters, false)?;
        let columns = columns(&bound)?;
        let Bound { plan, repeatable, zone_use, names_zone, .. } = bound;
        let matters = |zone: &&String| !is_utc(zone) || names_zone && !is_written_as_utc(zone);
        if let (Some(what), Some(zone)) = (zone_use, request.zone.as_ref().filter(matters)) {
            return Err(SqlState::NOT_SUPPORTED.error(format!(
                "{what} depends on the session's time zone, which is {zone}, and only UTC is supported; \
                 run SET TIME ZONE 'UTC' first, or use AT TIME ZONE and write times with their offsets"
            )));
        }
        Ok((plan, columns, repeatable))
    }

    /// A parameter has the type that the client declared, or else the one that its place gives it, or else text.
    fn parameter_types(&self, declared: &[u32]) -> Result<Vec<Type>> {
        let count = syntax::parameter_count(&self.statement).max(declared.len());
        let declared = |index: usize| Type::from_oid(*declared.get(index)?).filter(|kind| *kind != Type::UNKNOWN);
        if let Some(types) = (0..count).map(declared).collect() {
            return Ok(types);
        }
        let nulls = (0..count).map(|index| declared(index).map(|kind| Parameter::NULL.to_constant(&kind)).transpose());
        let mut statement = self.statement.clone();
        syntax::bind(&mut statement, &nulls.collect::<Result<Vec<_>>>()?)?;
        let arrays = syntax::unwrap_array_parameters(&mut statement);
        let inferred = self.bind(&statement, true)?.parameters;
        let inferred = |index: usize| {
            let kind = inferred.get(index).copied().flatten().map_or(Type::TEXT, |it| postgres_type(&it.data_type()));
            if arrays.contains(&(index + 1)) { array_type(&kind) } else { kind }
        };
        Ok((0..count).map(|index| declared(index).unwrap_or_else(|| inferred(index))).collect())
    }

    fn bind_with(&self, types: &[Type], parameters: &[Parameter], lacks_parameters: bool) -> Result<Bound> {
        let constants = parameters.iter().zip(types).map(|(parameter, kind)| parameter.to_constant(kind).map(Some));
        let mut statement = self.statement.clone();
        syntax::bind(&mut statement, &constants.collect::<Result<Vec<_>>>()?)?;
        self.bind(&statement, lacks_parameters)
    }

    fn bind(&self, statement: &Statement, lacks_parameters: bool) -> Result<Bound> {
        let Self { tables, catalog, .. } = self;
        match statement {
            Statement::Query(query) => {
                let version = format!("PostgreSQL {SERVER_VERSION}");
                let facts = [
                    ("version", version.as_str()),
                    ("current_user", &catalog.user),
                    ("session_user", &catalog.user),
                    ("current_database", DATABASE),
                    ("current_catalog", DATABASE),
                    ("current_schema", "public"),
                ];
                let now = TimestampTz(tables.now.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64);
                weir_dialect::bind(
                    query,
                    &Context { tables: &*tables.schema, catalog: Some(catalog), now, facts: &facts, lacks_parameters },
                )
            }
            Statement::Explain { analyze, verbose, statement, options: None, format: None, .. } => {
                let bound = self.bind(statement, lacks_parameters)?;
                let plan = LogicalPlanBuilder::from(bound.plan).explain(*verbose, *analyze)?.build()?;
                Ok(Bound { plan, names: Vec::new(), declared: Vec::new(), repeatable: false, ..bound })
            }
            _ => Err(SqlState::NOT_SUPPORTED.error("EXPLAIN takes only ANALYZE and VERBOSE, without parentheses")),
        }
    }
}

/// A plan without names has its own.
fn columns(Bound { plan, names, declared, .. }: &Bound) -> Result<Vec<Column>> {
    if plan.schema().fields().len() > MAX_COLUMNS {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a result may have {MAX_COLUMNS} columns")));
    }
    let columns = plan.schema().fields().iter().enumerate().map(|(index, field)| {
        Column::new(names.get(index).unwrap_or(field.name()), field.data_type())
            .declared_as(declared.get(index).copied().flatten())
    });
    Ok(columns.collect())
}
