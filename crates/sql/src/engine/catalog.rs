//! `pg_catalog` and `information_schema`, for `\d` and for drivers' metadata.
//!
//! The library makes clients' catalog queries run by rewriting them loosely: a correlated subquery becomes `NULL`, and
//! others get `LIMIT 1`. That must never happen to a bill, so these queries have a session of their own, in which the
//! ledger's tables have columns but cannot be read.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider, Session, TableProvider};
use datafusion::datasource::{MemTable, TableType};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::{Expr, SessionContext};
use datafusion::sql::sqlparser::ast::Statement;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use tokio::sync::Mutex;

use super::planner::{constant_function, new_state, with_tables};
use super::{Tables, syntax};
use crate::error::{Result, SqlError, SqlState};
use crate::values::type_modifier;
use crate::variables::{DATABASE, USER};

type Schemas = BTreeMap<String, SchemaRef>;

/// Whether a statement that reads none of the ledger's tables may need the catalog.
pub(super) fn is_mentioned(text: &str) -> bool {
    const WORDS: &str =
        "pg_ information_schema current_user current_schema current_database current_catalog session_user";
    let text = text.to_lowercase();
    WORDS.split(' ').any(|word| text.contains(word))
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
        let state = match &*built {
            Some((known, state)) if *known == schemas => state.clone(),
            _ => build(&schemas).await?,
        };
        *built = Some((schemas, state.clone()));
        Ok((statement, state))
    }
}

async fn schemas(tables: &Tables) -> Result<Schemas> {
    let mut schemas = Schemas::new();
    for name in tables.table_names() {
        schemas.extend(tables.table(&name).await?.map(|table| (name, table.schema())));
    }
    Ok(schemas)
}

async fn build(schemas: &Schemas) -> Result<SessionState> {
    let public = MemorySchemaProvider::new();
    for (name, schema) in schemas {
        public.register_table(name.clone(), Arc::new(Unreadable(schema.clone())))?;
    }
    let mut state = with_tables(new_state(1), Arc::new(public))?;
    let options = &mut state.config_mut().options_mut().catalog;
    (options.information_schema, options.create_default_catalog_and_schema) = (true, false);
    let context = SessionContext::new_with_state(state);
    setup_pg_catalog(&context, DATABASE, EmptyContextProvider).map_err(|error| SqlError::from(*error))?;
    correct_tables(&context, schemas).await?;
    let mut state = context.state();
    state.register_udf(constant_function("session_user", vec![], USER.into()))?;
    state.register_udf(constant_function("pg_get_userbyid", vec![DataType::Int32], USER.into()))?;
    Ok(state)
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
