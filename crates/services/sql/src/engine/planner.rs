//! From a statement's text to its stream of batches.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use datafusion::arrow::datatypes::Schema;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlanBuilder;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast::Statement;
use pgwire::api::Type;
use weir_dialect::{Bound, Context, Declared, Limits, Room, TimestampTz};

use super::catalog::{self, Catalog};
use super::{Description, Request, Tables, syntax};
use crate::error::{Result, SqlState};
use crate::values::{Column, Parameter, array_type, postgres_type};
use crate::variables::{DATABASE, SERVER_VERSION, USER, is_utc, is_written_as_utc};

/// PostgreSQL's own limits.
const MAX_COLUMNS: usize = 1664;
const MAX_NAME_CHARACTERS: usize = 63;

pub(super) struct Planner {
    session: SessionState,
}

pub(super) struct Query {
    pub columns: Vec<Column>,
    pub repeatable: bool,
    pub batches: SendableRecordBatchStream,
}

/// A statement, and what it reads.
struct Parsed {
    statement: Statement,
    tables: Tables,
    catalog: Catalog,
}

impl Planner {
    pub fn new(limits: Limits) -> Self {
        let configuration = SessionConfig::new().with_default_catalog_and_schema(DATABASE, "public");
        let session = weir_dialect::session(configuration, Room::new(limits)).with_runtime_env(runtime()).build();
        Self { session }
    }

    pub fn describe(&self, text: &str, declared: &[u32], tables: Tables) -> Result<Description> {
        let parsed = Parsed::new(text, USER, tables)?;
        let types = parsed.parameter_types(declared)?;
        let bound = parsed.plan(&types, &vec![Parameter::NULL; types.len()], !types.is_empty())?;
        let columns = columns(&bound.names, &bound.declared, bound.plan.schema().as_arrow())?;
        Ok(Description { parameters: types.iter().map(Type::oid).collect(), columns })
    }

    pub async fn start(&self, request: &Request, tables: Tables) -> Result<Query> {
        let parsed = Parsed::new(&request.text, request.user.as_deref().unwrap_or(USER), tables)?;
        let types = parsed.parameter_types(&request.types)?;
        if types.len() != request.parameters.len() {
            let message = format!("the statement has {} parameters, but got {}", types.len(), request.parameters.len());
            return Err(SqlState::UNKNOWN_PARAMETER.error(message));
        }
        let Bound { plan, names, declared, repeatable, zone_use, names_zone, .. } =
            parsed.plan(&types, &request.parameters, false)?;
        let matters = |zone: &&String| !is_utc(zone) || names_zone && !is_written_as_utc(zone);
        if let (Some(what), Some(zone)) = (zone_use, request.zone.as_ref().filter(matters)) {
            return Err(SqlState::NOT_SUPPORTED.error(format!(
                "{what} depends on the session's time zone, which is {zone}, and only UTC is supported; \
                 run SET TIME ZONE 'UTC' first, or use AT TIME ZONE and write times with their offsets"
            )));
        }
        let session = &self.session;
        let context = TaskContext::default().with_session_config(session.config().clone());
        let context = &Arc::new(context.with_runtime(session.runtime_env().clone()));
        let batches = execute_stream(weir_dialect::prepare(plan, session, context).await?, context.clone())?;
        Ok(Query { columns: columns(&names, &declared, &batches.schema())?, repeatable, batches })
    }
}

impl Parsed {
    fn new(text: &str, user: &str, tables: Tables) -> Result<Self> {
        let mut statement = syntax::parse(catalog::simpler_statement(text).unwrap_or(text))?;
        syntax::check(&statement)?;
        let catalog = Catalog::of(tables.schema.clone(), user);
        catalog::restate(&mut statement, &catalog)?;
        Ok(Self { statement, tables, catalog })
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

    fn plan(&self, types: &[Type], parameters: &[Parameter], lacks_parameters: bool) -> Result<Bound> {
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

/// Without `names`, the columns have those of `schema`.
fn columns(names: &[String], declared: &[Option<Declared>], schema: &Schema) -> Result<Vec<Column>> {
    if schema.fields().len() > MAX_COLUMNS {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a result may have {MAX_COLUMNS} columns")));
    }
    let columns = schema.fields().iter().enumerate().map(|(index, field)| {
        let name = names.get(index).unwrap_or(field.name());
        Column::new(name.chars().take(MAX_NAME_CHARACTERS).collect::<String>(), field.data_type())
            .declared_as(declared.get(index).copied().flatten())
    });
    Ok(columns.collect())
}

/// DataFusion's own operators never spill to disk. Ours do, within their [`Room`].
fn runtime() -> Arc<RuntimeEnv> {
    RuntimeEnvBuilder::new()
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
        .build_arc()
        .expect("a runtime without a disk cannot fail")
}
