//! From a statement's text to its stream of batches.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::catalog::{CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{
    FunctionRegistry, SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
};
use datafusion::logical_expr::{AggregateUDF, ColumnarValue, Expr, LogicalPlan, ScalarUDF, Volatility, create_udf};
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{SQLOptions, SessionConfig};
use datafusion::sql::parser::Statement as DataFusionStatement;
use datafusion::sql::sqlparser::ast::Statement;
use pgwire::api::Type;

use super::arithmetic::CheckedArithmetic;
use super::catalog::{self, SystemCatalog};
use super::sum::ExactSum;
use super::{Description, Request, Tables, subqueries, syntax};
use crate::error::{Result, SqlState};
use crate::values::{Column, Parameter, array_type, postgres_type};
use crate::variables::{DATABASE, SERVER_VERSION};

/// These allocate as much as an argument says, outside the query's memory account.
const UNBOUNDED_FUNCTIONS: [&str; 5] = ["repeat", "range", "generate_series", "array_repeat", "array_resize"];

/// PostgreSQL's own limits.
const MAX_COLUMNS: usize = 1664;
const MAX_NAME_CHARACTERS: usize = 63;

pub(super) struct Planner {
    /// Each query starts from a copy of this.
    template: SessionState,
    system: SystemCatalog,
}

pub(super) struct Query {
    pub columns: Vec<Column>,
    pub repeatable: bool,
    pub batches: SendableRecordBatchStream,
}

/// A statement, with the tables and functions that it may use.
struct Parsed {
    statement: Statement,
    names: Option<Vec<String>>,
    state: SessionState,
}

impl Planner {
    pub fn new(threads: usize) -> Self {
        Self { template: new_state(threads), system: SystemCatalog::default() }
    }

    pub async fn describe(&self, text: &str, declared: &[u32], tables: Tables) -> Result<Description> {
        let mut parsed = self.parse(text, tables).await?;
        let types = parsed.parameter_types(declared).await?;
        let plan = parsed.plan(&types, &vec![Parameter::NULL; types.len()]).await?;
        let plan = parsed.state.analyzer().execute_and_check(plan, parsed.state.config_options(), |_, _| {})?;
        let columns = parsed.columns(plan.schema().as_arrow())?;
        Ok(Description { parameters: types.iter().map(Type::oid).collect(), columns })
    }

    pub async fn start(&self, request: &Request, tables: Tables) -> Result<Query> {
        let mut parsed = self.parse(&request.text, tables).await?;
        let types = parsed.parameter_types(&request.types).await?;
        if types.len() != request.parameters.len() {
            let message = format!("the statement has {} parameters, but got {}", types.len(), request.parameters.len());
            return Err(SqlState::UNKNOWN_PARAMETER.error(message));
        }
        let plan = parsed.plan(&types, &request.parameters).await?;
        let repeatable = is_repeatable(&plan)?;
        let context = Arc::new(
            TaskContext::default()
                .with_session_config(parsed.state.config().clone())
                .with_runtime(parsed.state.runtime_env().clone()),
        );
        let (context, state) = (&context, &parsed.state);
        let run = |plan| async move { execute_stream(state.create_physical_plan(&plan).await?, context.clone()) };
        let batches = run(subqueries::evaluate_in_filters(plan, run).await?).await?;
        Ok(Query { columns: parsed.columns(&batches.schema())?, repeatable, batches })
    }

    async fn parse(&self, text: &str, tables: Tables) -> Result<Parsed> {
        let plain = match syntax::parse(text) {
            // The catalog's parser would only take longer.
            Err(error) if error.state == SqlState::TOO_COMPLEX => return Err(error),
            plain => plain,
        };
        let reads_ledger =
            plain.as_ref().is_ok_and(|plain| syntax::reads_table(plain, |name| tables.table_exist(name)));
        let (mut statement, mut state) = match !reads_ledger && catalog::is_mentioned(text) {
            true => self.system.parse(text, &tables).await?,
            false => (plain?, with_tables(self.template.clone(), tables)?),
        };
        syntax::check(&statement)?;
        state.mark_start_execution();
        Ok(Parsed { names: syntax::name_columns(&mut statement), statement, state })
    }
}

impl Parsed {
    /// A parameter has the type that the client declared, or else the one that its place suggests, or else text.
    async fn parameter_types(&self, declared: &[u32]) -> Result<Vec<Type>> {
        let count = syntax::parameter_count(&self.statement).max(declared.len());
        let declared_type = |index: usize| Type::from_oid(*declared.get(index)?).filter(|kind| *kind != Type::UNKNOWN);
        if let Some(types) = (0..count).map(declared_type).collect() {
            return Ok(types);
        }
        let mut statement = self.statement.clone();
        let arrays = syntax::unwrap_array_parameters(&mut statement);
        // If it cannot be planned like this, it may be once the types are filled in. If not, that reports the error.
        let plan = self.state.statement_to_plan(DataFusionStatement::Statement(statement.into())).await;
        let inferred = plan.and_then(|plan| plan.get_parameter_types()).unwrap_or_default();
        let inferred_type = |number: usize| {
            let kind = inferred.get(&format!("${number}")).and_then(Option::as_ref).map_or(Type::TEXT, postgres_type);
            if arrays.contains(&number) { array_type(&kind) } else { kind }
        };
        Ok((0..count).map(|index| declared_type(index).unwrap_or_else(|| inferred_type(index + 1))).collect())
    }

    async fn plan(&mut self, types: &[Type], parameters: &[Parameter]) -> Result<LogicalPlan> {
        let constants = parameters.iter().zip(types).map(|(parameter, kind)| parameter.to_constant(kind));
        let mut statement = self.statement.clone();
        syntax::correct_casts(&mut statement);
        syntax::bind(&mut statement, &constants.collect::<Result<Vec<_>>>()?)?;
        let plan = self.state.statement_to_plan(DataFusionStatement::Statement(statement.into())).await?;
        // A second line of defence, behind the check on the syntax.
        let reads_only = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
        reads_only.verify_plan(&plan).map_err(|_| syntax::read_only())?;
        Ok(plan)
    }

    fn columns(&self, schema: &Schema) -> Result<Vec<Column>> {
        if schema.fields().len() > MAX_COLUMNS {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!("a result may have {MAX_COLUMNS} columns")));
        }
        let names = self.names.as_ref().filter(|names| names.len() == schema.fields().len());
        let columns = schema.fields().iter().enumerate().map(|(index, field)| {
            let name = names.map_or(field.name(), |names| &names[index]);
            Column::new(name.chars().take(MAX_NAME_CHARACTERS).collect::<String>(), field.data_type())
        });
        Ok(columns.collect())
    }
}

/// DataFusion with exact numbers, which never spills to disk.
pub(super) fn new_state(partitions: usize) -> SessionState {
    let mut config = SessionConfig::new()
        .with_default_catalog_and_schema(DATABASE, "public")
        .with_target_partitions(partitions)
        // Scans come in as many partitions as they are worth. Spreading a small one out would only wake threads.
        .with_round_robin_repartition(false)
        // The scans cannot use these.
        .set_bool("datafusion.optimizer.enable_dynamic_filter_pushdown", false);
    config.options_mut().sql_parser.parse_float_as_decimal = true;
    config.options_mut().sql_parser.map_string_types_to_utf8view = false;
    config.options_mut().execution.time_zone = Some("+00:00".into());
    let runtime = RuntimeEnvBuilder::new()
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
        .build_arc()
        .expect("a runtime without a disk cannot fail");
    let mut state = SessionStateBuilder::new_with_default_features()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_file_formats(Vec::new())
        .with_table_factories(Default::default())
        .with_analyzer_rule(Arc::new(CheckedArithmetic))
        .build();
    let infallible = "a session's functions can be changed";
    for name in UNBOUNDED_FUNCTIONS {
        state.deregister_udf(name).expect(infallible);
    }
    state.register_udaf(Arc::new(AggregateUDF::new_from_impl(ExactSum::new()))).expect(infallible);
    state.register_udf(constant_function("version", vec![], format!("PostgreSQL {SERVER_VERSION}"))).expect(infallible);
    state
}

pub(super) fn constant_function(name: &str, arguments: Vec<DataType>, text: String) -> Arc<ScalarUDF> {
    let body = move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(ScalarValue::from(text.as_str())));
    Arc::new(create_udf(name, arguments, DataType::Utf8, Volatility::Immutable, Arc::new(body)))
}

/// Gives `state` a catalog of its own, in which `tables` is the schema `public`.
pub(super) fn with_tables(mut state: SessionState, tables: Tables) -> Result<SessionState> {
    let database = MemoryCatalogProvider::new();
    database.register_schema("public", tables)?;
    let databases = MemoryCatalogProviderList::new();
    databases.register_catalog(DATABASE.into(), Arc::new(database));
    state.register_catalog_list(Arc::new(databases));
    Ok(state)
}

/// False if the plan reads the clock or draws random numbers.
fn is_repeatable(plan: &LogicalPlan) -> Result<bool> {
    let varies = |expression: &Expr| {
        Ok(
            matches!(expression, Expr::ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable),
        )
    };
    let outcome = plan.apply_with_subqueries(|node| match node {
        LogicalPlan::Explain(_) | LogicalPlan::Analyze(_) => Ok(TreeNodeRecursion::Stop),
        _ => node.apply_expressions(|expression| {
            Ok(if expression.exists(varies)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        }),
    });
    Ok(outcome? != TreeNodeRecursion::Stop)
}
