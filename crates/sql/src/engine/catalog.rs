//! `pg_catalog` and `information_schema`, for `\d` and for drivers' metadata.
//!
//! The library makes clients' catalog queries run by rewriting them loosely: a correlated subquery becomes `NULL`, and
//! others get `LIMIT 1`. That must never happen to a bill, so these queries have a session of their own, in which the
//! ledger's tables have columns but cannot be read. That session has DataFusion's planner and semantics, not the dialect's,
//! so its queries are held to a small [`vocabulary`].

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{MemoryCatalogProvider, MemorySchemaProvider, SchemaProvider, Session, TableProvider};
use datafusion::common::ScalarValue;
use datafusion::datasource::{MemTable, TableType};
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::{Expr, SQLOptions, SessionContext};
use datafusion::sql::parser::Statement as DataFusionStatement;
use datafusion::sql::sqlparser::ast::{self, ObjectName, Statement, visit_expressions, visit_relations};
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use tokio::sync::Mutex;
use weir_dialect::Bound;

use super::planner::{configuration, runtime};
use super::{Tables, syntax, vocabulary};
use crate::error::{Result, SqlError, SqlState};
use crate::values::type_modifier;
use crate::variables::{DATABASE, SERVER_VERSION, USER};

type Schemas = BTreeMap<String, SchemaRef>;

/// Whether `statement` names one of the catalog's tables or functions, and none of the ledger's tables.
pub(super) fn is_read_by(statement: &Statement, tables: &Tables) -> bool {
    let own_names = syntax::with_names(statement);
    let is_catalog_table = |name: &ObjectName| match &syntax::parts(name)[..] {
        [name] if own_names.contains(name) => false,
        parts => parts.iter().any(|part| is_own_name(part)),
    };
    let stop_if = |found| if found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let has_table = visit_relations(statement, |name| stop_if(is_catalog_table(name)));
    let has_function = visit_expressions(statement, |expression| match expression {
        ast::Expr::Function(call) => stop_if(syntax::last_part(&call.name).is_some_and(|name| is_own_function(&name))),
        _ => ControlFlow::Continue(()),
    });
    (has_table.is_break() || has_function.is_break())
        && !syntax::reads_table(statement, |name| tables.schema.table_exist(name))
}

fn is_own_name(name: &str) -> bool {
    name.starts_with("pg_") || name == "information_schema"
}

fn is_own_function(name: &str) -> bool {
    name.starts_with("pg_") || matches!(name, "current_schemas" | "format_type")
}

/// Like [`is_read_by`], for a statement that does not parse, and that the catalog's own parser may mend.
pub(super) fn is_mentioned(text: &str, tables: &Tables) -> bool {
    let words = syntax::words(text);
    words.iter().any(|word| is_own_name(word)) && !words.iter().any(|word| tables.schema.table_exist(word))
}

/// The types that DataFusion can infer for the first `count` parameters.
pub(super) async fn parameter_types(
    session: &SessionState,
    statement: Statement,
    count: usize,
) -> Vec<Option<DataType>> {
    // If it cannot be planned like this, it may be once the types are filled in. If not, that reports the error.
    let plan = session.statement_to_plan(DataFusionStatement::Statement(statement.into())).await;
    let mut types = plan.and_then(|plan| plan.get_parameter_types()).unwrap_or_default();
    (1..=count).map(|number| types.remove(&format!("${number}")).flatten()).collect()
}

pub(super) async fn plan(session: &SessionState, mut statement: Statement) -> Result<Bound> {
    vocabulary::check(&statement)?;
    let names = syntax::name_columns(&mut statement).unwrap_or_default();
    let plan = session.statement_to_plan(DataFusionStatement::Statement(statement.into())).await?;
    // A second line of defence, behind the check on the syntax.
    let reads_only = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
    reads_only.verify_plan(&plan).map_err(|_| syntax::read_only())?;
    // The casts that this adds can change the types of the result's columns.
    let plan = session.analyzer().execute_and_check(plan, session.config_options(), |_, _| {})?;
    Ok(Bound {
        plan,
        names,
        declared: Vec::new(),
        parameters: Vec::new(),
        repeatable: false,
        zone_use: None,
        names_zone: false,
    })
}

/// Rewrites two things that pgjdbc sends and the library does not know.
fn simplify(text: &str) -> String {
    let mut parts = text.split("OPERATOR(pg_catalog.");
    let start = parts.next().unwrap_or_default().to_owned();
    parts.fold(start, |text, part| text + &part.replacen(')', " ", 1)).replace("current_catalog", "current_database()")
}

/// Built when it is first needed, and again if the tables change.
#[derive(Default)]
pub(super) struct SystemCatalog(Mutex<Option<(Schemas, SessionState)>>);

impl SystemCatalog {
    pub async fn parse(&self, text: &str, tables: &Tables) -> Result<(Statement, SessionState)> {
        static PARSER: LazyLock<PostgresCompatibilityParser> = LazyLock::new(PostgresCompatibilityParser::new);
        let statement = syntax::only(PARSER.parse(&simplify(text))?)?;
        let schemas = schemas(tables).await?;
        let mut built = self.0.lock().await;
        let mut state = match &*built {
            Some((known, state)) if *known == schemas => state.clone(),
            _ => build(&schemas).await?,
        };
        *built = Some((schemas, state.clone()));
        state.mark_start_execution();
        Ok((statement, state))
    }
}

async fn schemas(tables: &Tables) -> Result<Schemas> {
    let mut schemas = Schemas::new();
    for name in tables.schema.table_names() {
        schemas.extend(tables.schema.table(&name).await?.map(|table| (name, table.schema())));
    }
    Ok(schemas)
}

async fn build(schemas: &Schemas) -> Result<SessionState> {
    let mut config = configuration(1).with_information_schema(true).with_create_default_catalog_and_schema(false);
    config.options_mut().sql_parser.parse_float_as_decimal = true;
    config.options_mut().sql_parser.map_string_types_to_utf8view = false;
    config.options_mut().execution.time_zone = Some("+00:00".into());
    let state = SessionStateBuilder::new_with_default_features().with_config(config).with_runtime_env(runtime());
    let state = state.with_file_formats(Vec::new()).with_table_factories(Default::default()).build();
    let (context, database) = (SessionContext::new_with_state(state), MemoryCatalogProvider::new());
    context.register_catalog(DATABASE, Arc::new(database));
    setup_pg_catalog(&context, DATABASE, EmptyContextProvider).map_err(|error| SqlError::from(*error))?;
    add_tables(&context, schemas).await?;
    correct_tables(&context, schemas).await?;
    let mut state = context.state();
    state.register_udf(constant_function("version", vec![], format!("PostgreSQL {SERVER_VERSION}")))?;
    state.register_udf(constant_function("session_user", vec![], USER.into()))?;
    state.register_udf(constant_function("pg_get_userbyid", vec![DataType::Int32], USER.into()))?;
    Ok(state)
}

/// Clients carry a table's number from one query to the next, so all backends must agree on it. The library numbers what
/// is new whenever `pg_class` is read, in the order of a hash map, so it is shown one new thing at a time.
async fn add_tables(context: &SessionContext, schemas: &Schemas) -> Result<()> {
    let number_new = async || context.table("pg_catalog.pg_class").await?.collect().await;
    number_new().await?;
    let public = Arc::new(MemorySchemaProvider::new());
    context.catalog(DATABASE).expect("the database was just registered").register_schema("public", public.clone())?;
    for (name, schema) in schemas {
        public.register_table(name.clone(), Arc::new(Unreadable(schema.clone())))?;
        number_new().await?;
    }
    Ok(())
}

fn constant_function(name: &str, arguments: Vec<DataType>, text: String) -> Arc<ScalarUDF> {
    let body = move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(ScalarValue::from(text.as_str())));
    Arc::new(create_udf(name, arguments, DataType::Utf8, Volatility::Immutable, Arc::new(body)))
}

/// Replaces the library's schema with a copy in which each `NUMERIC` has its precision and scale, and there
/// is no database `postgres`.
async fn correct_tables(context: &SessionContext, schemas: &Schemas) -> Result<()> {
    let database = context.catalog(DATABASE).expect("the database was just registered");
    let original = database.schema("pg_catalog").expect("the schema was just registered");
    let databases = format!("SELECT * FROM pg_catalog.pg_database WHERE datname = '{DATABASE}'");
    let corrected = MemorySchemaProvider::new();
    for name in original.table_names() {
        let table = match name.as_str() {
            "pg_attribute" => Some(materialise(context, &attributes_query(schemas)).await?),
            "pg_database" => Some(materialise(context, &databases).await?),
            _ => original.table(&name).await?,
        };
        table.map(|table| corrected.register_table(name, table)).transpose()?;
    }
    database.register_schema("pg_catalog", Arc::new(corrected))?;
    Ok(())
}

fn attributes_query(schemas: &Schemas) -> String {
    let mut cases = String::from("WHEN false THEN -1");
    for (table, schema) in schemas {
        for field in schema.fields().iter().filter(|field| type_modifier(field.data_type()) >= 0) {
            // The ledger's names are only letters, digits and underscores.
            let (column, modifier) = (field.name(), type_modifier(field.data_type()));
            cases += &format!(" WHEN c.relname = '{table}' AND a.attname = '{column}' THEN {modifier}");
        }
    }
    format!(
        "SELECT a.* EXCEPT (atttypmod), CAST(CASE {cases} ELSE -1 END AS INT) AS atttypmod
         FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid"
    )
}

async fn materialise(context: &SessionContext, query: &str) -> Result<Arc<dyn TableProvider>> {
    let batches = context.sql(query).await?.collect().await?;
    Ok(Arc::new(MemTable::try_new(batches[0].schema(), vec![batches])?))
}

#[derive(Debug)]
struct Unreadable(SchemaRef);

#[async_trait]
impl TableProvider for Unreadable {
    fn schema(&self) -> SchemaRef {
        self.0.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        Err(SqlState::NOT_SUPPORTED.error("a statement cannot read both the ledger's tables and the catalog").into())
    }
}
