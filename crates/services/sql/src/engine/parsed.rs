//! From a statement's text and parameters to its logical plan.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use pgwire::api::Type;
use sqlparser::ast::Statement;
use weir_dialect::{Bound, Context, TimestampTz};

use super::catalog::Catalog;
use super::{Description, Request, Tables, syntax};
use crate::error::{Result, SqlState};
use crate::values::{Column, Format, Parameter, postgres_type};
use crate::variables::{DATABASE, SERVER_VERSION};

/// PostgreSQL's own limit.
const MAX_COLUMNS: usize = 1664;

/// A statement, and what it reads.
pub(super) struct Parsed<'a> {
    request: &'a Request,
    statement: Statement,
    pub catalog: Arc<Catalog>,
}

impl<'a> Parsed<'a> {
    pub fn new(request: &'a Request, tables: Tables) -> Result<Self> {
        let catalog = Arc::new(Catalog::new(tables, request.profile.clone()));
        let statement = syntax::parse(&request.text)?;
        catalog.effects().only_sets = syntax::only_handles_settings(&statement);
        catalog.effects().only_gives_settings = syntax::only_gives_settings(&statement);
        Ok(Self { request, statement, catalog })
    }

    pub fn describe(&self) -> Result<Description> {
        let types = self.parameter_types(&self.request.types)?;
        let bound = self.bind_with(&types, &vec![Parameter::NULL; types.len()], !types.is_empty())?;
        let mut reads = std::mem::take(&mut self.catalog.effects().reads);
        reads.sort();
        reads.dedup();
        Ok(Description {
            parameters: types.iter().map(Type::oid).collect(),
            columns: columns(&bound)?,
            reads,
            shapes: self.catalog.shapes(),
        })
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
        Ok((bound.plan, columns, bound.repeatable))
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
        let inferred = self.bind(&statement, true)?.parameters;
        let inferred =
            |index: usize| inferred.get(index).copied().flatten().map_or(Type::TEXT, |it| postgres_type(it.into()));
        Ok((0..count).map(|index| declared(index).unwrap_or_else(|| inferred(index))).collect())
    }

    fn bind_with(&self, types: &[Type], parameters: &[Parameter], lacks_parameters: bool) -> Result<Bound> {
        let constants = parameters.iter().zip(types).map(|(parameter, kind)| parameter.to_constant(kind).map(Some));
        let mut statement = self.statement.clone();
        syntax::bind(&mut statement, &constants.collect::<Result<Vec<_>>>()?)?;
        self.bind(&statement, lacks_parameters)
    }

    fn bind(&self, statement: &Statement, lacks_parameters: bool) -> Result<Bound> {
        let (catalog, tables) = (&self.catalog, &self.catalog.tables);
        match statement {
            Statement::Query(query) => {
                let version = format!("PostgreSQL {SERVER_VERSION}");
                let facts = [
                    ("version", version.as_str()),
                    ("current_user", catalog.user()),
                    ("session_user", catalog.user()),
                    ("current_database", DATABASE),
                    ("current_catalog", DATABASE),
                    ("user", catalog.user()),
                ];
                let now = TimestampTz(tables.now.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64);
                let context = Context {
                    catalog: Some(catalog.clone()),
                    zone: self.request.profile.variables.zone(),
                    now,
                    facts: &facts,
                    lacks_parameters,
                    may_hide_plans: true,
                    is_text: &|column| Format::of(&self.request.formats, column) == Format::Text,
                    ..Context::new(&*tables.schema)
                };
                weir_dialect::bind(query, &context)
            }
            Statement::Explain { analyze, verbose, statement, options, format: None, .. } => {
                let (mut analyze, mut verbose) = (*analyze, *verbose);
                for option in options.iter().flatten() {
                    let value = option.arg.as_ref().map_or("on".into(), |it| it.to_string().to_lowercase());
                    match (option.name.value.to_lowercase().as_str(), value.as_str()) {
                        ("analyze", "on" | "true" | "off" | "false") => analyze = matches!(&*value, "on" | "true"),
                        ("verbose", "on" | "true" | "off" | "false") => verbose = matches!(&*value, "on" | "true"),
                        ("costs" | "buffers" | "timing" | "summary" | "settings", _) | ("format", "text") => {}
                        _ => return Err(SqlState::NOT_SUPPORTED.error(format!("EXPLAIN ({option}) is not supported"))),
                    }
                }
                let bound = self.bind(statement, lacks_parameters)?;
                let plan = LogicalPlanBuilder::from(bound.plan).explain(verbose, analyze)?.build()?;
                let names: Vec<_> = plan.schema().fields().iter().map(|field| field.name().clone()).collect();
                Ok(Bound {
                    plan,
                    types: vec![weir_dialect::Type::Text.into(); names.len()],
                    names,
                    repeatable: false,
                    ..bound
                })
            }
            _ => Err(SqlState::NOT_SUPPORTED.error("this form of EXPLAIN is not supported")),
        }
    }
}

fn columns(Bound { names, types, .. }: &Bound) -> Result<Vec<Column>> {
    if names.len() > MAX_COLUMNS {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a result may have {MAX_COLUMNS} columns")));
    }
    Ok(names.iter().zip(types).map(|(name, kind)| Column::new(name, *kind)).collect())
}
