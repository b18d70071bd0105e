//! Runs a subquery once for each outer row, as PostgreSQL does. That serves for any subquery, but it is planned anew
//! each time, so it is only for those that cannot be a join (`dependent.rs`).
//!
//! The subquery is bound with a placeholder for each outer column. A function of those columns fills them in, and runs the plan.

use std::collections::{BTreeMap, HashMap};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{
    ColumnarValue, Expr as Planned, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility,
};
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionConfig;
use sqlparser::ast;

use super::shared::Filler;
use super::{Binder, Relation, refuse_if};
use crate::array::Items;
use crate::call::literal;
use crate::error::{Result, SqlState, too_many_rows};
use crate::execution::{Limits, Room};
use crate::kernel::{Output, check_text_length};
use crate::optimizer::{prepare, session};
use crate::typed::{Typed, to_text};

/// A query of more would take many minutes.
const MAX_RUNS: usize = 100_000;

static PLANNER: OnceLock<Arc<dyn QueryPlanner + Send + Sync>> = OnceLock::new();

/// What is wanted of a subquery's rows. Values are given as their [`Typed::stored`] texts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Shape {
    /// Any text if there is a row, and else `NULL`.
    Exists,
    /// The value of the only row.
    Value,
    /// An array of the values of the only column.
    Column,
    /// An array of the rows, each of which is an array.
    Rows,
}

impl Binder<'_> {
    /// The text of `query`'s rows for the outer row, and the query's own columns.
    pub(super) fn for_each_row(&mut self, query: &ast::Query, shape: Shape) -> Result<(Typed, Relation)> {
        refuse_if(!self.context.may_hide_plans, "in this place, LATERAL or ARRAY(SELECT …)")?;
        refuse_if(self.written.is_some(), "this subquery beside ROLLUP, CUBE or GROUPING SETS")?;
        let (outer, mut sources) = (self.scopes.clone(), BTreeMap::new());
        self.columns_named += 1;
        let number = self.columns_named;
        for value in self.scopes.iter_mut().flat_map(|scope| scope.values_mut()) {
            if let Planned::Placeholder(_) = value.expr {
                continue;
            }
            let id = format!("${}@{number}", value.expr);
            let field = Field::new("", value.data_type.clone(), true).into();
            let placeholder = Planned::Placeholder(Placeholder { id: id.clone(), field: Some(field) });
            sources.insert(id, std::mem::replace(&mut value.expr, placeholder));
        }
        let relation = self.query(query).and_then(|relation| self.finish(relation));
        self.scopes = outer;
        let relation = relation?;
        if matches!(shape, Shape::Value | Shape::Column) && relation.values.len() != 1 {
            return Err(SqlState::SYNTAX.error("subquery must return only one column"));
        }
        let (placeholders, is_volatile) = Filler::survey(&relation.plan)?;
        refuse_if(is_volatile, "random() in this subquery")?;
        let plan = match shape {
            Shape::Exists => LogicalPlanBuilder::from(relation.plan.clone()).limit(0, Some(1))?.build()?,
            _ => relation.plan.clone(),
        };
        let source = |(id, placeholder): (&String, &Planned)| sources.get(id).unwrap_or(placeholder).clone();
        let arguments: Vec<_> = placeholders.iter().map(source).collect();
        let signature = match arguments.len() {
            0 => Signature::nullary(Volatility::Immutable),
            count => Signature::any(count, Volatility::Immutable),
        };
        let ids = placeholders.into_keys().collect();
        let runner = Runner { number, plan, ids, shape, signature, known: Mutex::default() };
        Ok((Typed::new(ScalarUDF::new_from_impl(runner).call(arguments), DataType::Utf8), relation))
    }

    /// `ARRAY(SELECT …)`
    pub(super) fn array_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        let (text, inner) = self.for_each_row(query, Shape::Column)?;
        Ok(inner.values[0].type_name().expect("it is settled").array()?.restore(text))
    }

    pub(super) fn value_for_each_row(&mut self, query: &ast::Query) -> Result<Typed> {
        let (text, inner) = self.for_each_row(query, Shape::Value)?;
        match &text.expr {
            Planned::ScalarFunction(call) if call.args.is_empty() => self.only_value(inner),
            _ => Ok(inner.values[0].type_name().expect("it is settled").restore(text)),
        }
    }
}

#[derive(Debug)]
struct Runner {
    /// Tells it from the query's other ones.
    number: usize,
    plan: LogicalPlan,
    /// Of the placeholders for which its arguments stand.
    ids: Vec<String>,
    shape: Shape,
    signature: Signature,
    /// By the texts of the arguments. So copies of a call agree, whichever of tied rows a `LIMIT` keeps.
    known: Mutex<HashMap<Vec<Option<String>>, Option<String>>>,
}

impl Runner {
    fn answer(&self, arguments: &[ArrayRef], texts: &[ArrayRef], row: usize) -> Result<Option<String>> {
        let key: Vec<_> = texts.iter().map(|it| cell(it.as_string(), row).map(String::from)).collect();
        let known = || self.known.lock().expect("nothing panics under this lock");
        if let Some(answer) = known().get(&key) {
            return Ok(answer.clone());
        }
        if known().len() >= MAX_RUNS {
            let message =
                format!("this subquery is run for each outer row, and there may be {MAX_RUNS}; write it as a join");
            return Err(SqlState::LIMIT_EXCEEDED.error(message));
        }
        let values = arguments.iter().map(|it| ScalarValue::try_from_array(it, row).map(literal));
        let values = self.ids.iter().cloned().zip(values.collect::<Result<Vec<_>, _>>()?).collect();
        let answer = self.shaped(&run(Filler::of_values(values).fill(self.plan.clone())?)?)?;
        check_text_length(answer.as_ref().map_or(0, String::len))?;
        Ok(known().entry(key).or_insert(answer).clone())
    }

    fn shaped(&self, batches: &[RecordBatch]) -> Result<Option<String>> {
        let mut rows = Vec::new();
        for batch in batches {
            let texts = batch.columns().iter().map(to_text).collect::<Result<Vec<_>>>()?;
            rows.extend(
                (0..batch.num_rows()).map(|row| texts.iter().map(|it| cell(it.as_string(), row)).collect::<Items>()),
            );
        }
        Ok(match self.shape {
            Shape::Exists => rows.first().map(|_| String::new()),
            Shape::Value if rows.len() > 1 => return Err(too_many_rows()),
            Shape::Value => rows.first().and_then(|row| row.get(1)),
            Shape::Column => Some(rows.iter().map(|row| row.get(1)).collect::<Items>().to_string()),
            Shape::Rows => Some(rows.iter().map(|row| Some(row.to_string())).collect::<Items>().to_string()),
        })
    }
}

fn cell(texts: &StringArray, row: usize) -> Option<&str> {
    datafusion::arrow::array::Array::is_valid(texts, row).then(|| texts.value(row))
}

/// Has `planner` plan each run of such a subquery in this process, as the session's own planner does for the rest.
pub fn plan_runs_with(planner: Arc<dyn QueryPlanner + Send + Sync>) {
    _ = PLANNER.set(planner);
}

/// A function cannot wait, so this blocks. The runtime must have several threads.
fn run(plan: LogicalPlan) -> Result<Vec<RecordBatch>> {
    static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
        let disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
        let runtime = RuntimeEnvBuilder::new().with_disk_manager_builder(disk).build_arc();
        let room = Room::new(Limits {
            threads: 1,
            memory_bytes: 256 << 20,
            disk_bytes: 0,
            spared_disk_bytes: 0,
            folder: ".".into(),
        });
        let mut session = session(SessionConfig::new(), room).with_runtime_env(runtime.expect("it needs no disk"));
        *session.query_planner() = PLANNER.get().cloned();
        session.build()
    });
    let context: Arc<_> = SESSION.task_ctx();
    let rows = async { collect(prepare(plan, &*SESSION, &context).await?, context.clone()).await };
    Ok(tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(rows))?)
}

impl ScalarUDFImpl for Runner {
    fn name(&self) -> &str {
        "subquery_for_each_row"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::common::Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion::common::Result<ColumnarValue> {
        let arguments =
            call.args.into_iter().map(|it| it.into_array(call.number_rows)).collect::<Result<Vec<_>, _>>()?;
        let texts = arguments.iter().map(to_text).collect::<Result<Vec<_>>>()?;
        Ok(String::collect((0..call.number_rows).map(|row| self.answer(&arguments, &texts, row)), &DataType::Utf8)?
            .into())
    }
}

impl PartialEq for Runner {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl Eq for Runner {}

impl Hash for Runner {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.number.hash(state);
    }
}
