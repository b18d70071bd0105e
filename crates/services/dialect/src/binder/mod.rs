//! Turns a query's syntax tree into a DataFusion plan, by PostgreSQL's rules for names and types.
//!
//! DataFusion's own planner is not used, and the plans need none of its casts or rewrites. Every column of a plan has a
//! name that no other has, so an expression means the same wherever it is moved to.

mod aggregate;
mod array;
mod call;
mod choice;
mod condition;
mod constant;
mod dependent;
mod each_row;
mod expression;
mod foreign;
mod from;
mod group;
mod lateral;
mod names;
mod plan;
mod precedence;
mod query;
mod samples;
mod select;
mod series;
mod set;
mod sets;
mod shared;
mod spelling;
mod subquery;
mod time_windows;
mod window;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use datafusion::catalog::SchemaProvider;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use sqlparser::ast;

use self::aggregate::AggregateCall;
use self::dependent::Dependent;
pub use self::each_row::plan_runs_with;
pub use self::foreign::native_type;
use self::names::Scope;
pub(crate) use self::names::name_in;
pub(crate) use self::precedence::takes_too_much;
use self::query::CommonTable;
use self::sets::List;
pub use self::shared::{kept_plan, recursive_plans};
use self::spelling::Written;
pub use self::subquery::value_of_only_row;
use self::window::WindowCall;
use crate::call::check_constants;
use crate::catalog::{Catalog, Found};
use crate::error::{Result, SqlState};
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::{Declared, TimestampTz, Type};

/// What a query is bound against.
pub struct Context<'a> {
    /// The schema `public`. Looking up a table must not have to wait.
    pub tables: &'a dyn SchemaProvider,
    /// The other schemas, if there are any.
    pub catalog: Option<Arc<dyn Catalog>>,
    /// Without a `catalog`: what to read in place of one of the `tables`, if anything.
    pub views: &'a dyn Fn(&str) -> Option<Found>,
    /// Whether a subquery fails on an outer float of -0. Only such a plan can be compared with one that 0.2.0 has stored.
    pub refuses_negative_zeros: bool,
    /// Whether it is a view of a job, which may also use other engines' types and functions. Its time is a call of [`NOW`](crate::NOW).
    pub is_job: bool,
    /// The session's time zone, unless that is `UTC`.
    pub zone: Option<&'a str>,
    /// What `now()` gives.
    pub now: TimestampTz,
    /// The functions that describe the server, such as `version` and `current_user`, and the text that each gives.
    pub facts: &'a [(&'a str, &'a str)],
    /// Whether `NULL`s stand in for parameters. The plan then only tells types, and must not be run.
    pub lacks_parameters: bool,
    /// Whether a function or a table in the plan may run a plan of its own, for each outer row or each round of a
    /// recursion. What that one reads cannot be seen from outside.
    pub may_hide_plans: bool,
    /// Whether a column of the result is sent as text. One of a type such as `regclass` is then the text itself.
    pub is_text: &'a dyn Fn(usize) -> bool,
}

impl<'a> Context<'a> {
    /// With nothing but `tables`, in UTC, and with a clock that stands at 1970.
    pub fn new(tables: &'a dyn SchemaProvider) -> Self {
        Self {
            tables,
            catalog: None,
            views: &|_| None,
            refuses_negative_zeros: false,
            is_job: false,
            zone: None,
            now: TimestampTz(0),
            facts: &[],
            lacks_parameters: false,
            may_hide_plans: false,
            is_text: &|_| false,
        }
    }
}

/// A query that is ready for a [`session`](crate::session).
pub struct Bound {
    /// Its columns are the result's, under other names.
    pub plan: LogicalPlan,
    /// The names of the result's columns.
    pub names: Vec<String>,
    /// What clients are told that their types are.
    pub types: Vec<TypeName>,
    /// The types that the places of `$1`, `$2` and so on give them. The plan has `NULL` for each.
    pub parameters: Vec<Option<Type>>,
    /// False if it reads the clock or draws random numbers.
    pub repeatable: bool,
}

/// Plans `query`, or says why it cannot be answered as PostgreSQL would.
///
/// Its subqueries become joins. If one cannot, all that read an outer row are run for each such row instead.
pub fn bind(query: &ast::Query, context: &Context) -> Result<Bound> {
    crate::ambient::with(context.zone, context.catalog.clone(), || {
        let mut binder = Binder::new(context, false);
        match binder.whole(query) {
            Err(error)
                if error.state == SqlState::NOT_SUPPORTED
                    && context.may_hide_plans
                    && binder.has_subqueries
                    && binder.written.is_none() =>
            {
                Binder::new(context, true).whole(query)
            }
            outcome => outcome,
        }
    })
}

struct Binder<'a> {
    context: &'a Context<'a>,
    columns_named: usize,
    /// The columns that can be named, for each enclosing `SELECT`, innermost last.
    scopes: Vec<Scope>,
    level: Level,
    /// The `WITH` queries that can be named, innermost last.
    common_tables: Vec<CommonTable>,
    /// Within a view: the columns that its tables had when it was made.
    known_columns: Vec<(String, Vec<String>)>,
    dependents: Vec<Rc<Dependent>>,
    parameters: Vec<Rc<Cell<Option<Type>>>>,
    /// The types that they get if nothing but the definition of a window gives them one.
    parameters_in_windows: BTreeMap<usize, Type>,
    repeatable: bool,
    has_subqueries: bool,
    /// Whether subqueries are run for each outer row, and not made joins.
    runs_for_each_row: bool,
    /// `None` until a `SELECT` needs it.
    written: Option<Written>,
}

/// The calls that the expressions of the innermost `SELECT` have made. Each stands in them as a column.
#[derive(Default)]
struct Level {
    allowed: Allowed,
    aggregates: Vec<AggregateCall>,
    windows: Vec<WindowCall>,
    /// The columns of its functions that give rows, each with the column that will hold an item's text.
    sets: Vec<(Typed, List)>,
    allows_sets: bool,
    named_windows: Vec<ast::NamedWindowDefinition>,
    /// Where in [`Binder::written`] its `WHERE` and its aggregates are.
    ungrouped: Vec<Range<usize>>,
    /// Its calls of Flink's `TUMBLE(time, size)`, each with its time. A row without one is in no window.
    tumbled: Vec<(Typed, datafusion::logical_expr::Expr)>,
}

/// What the clause that is being bound may call.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Allowed {
    #[default]
    Scalars,
    Aggregates,
    Windows,
}

/// The rows of a query: `values`, evaluated on the rows of `plan`.
#[derive(Clone)]
struct Relation {
    plan: LogicalPlan,
    names: Vec<String>,
    values: Vec<Typed>,
}

impl<'a> Binder<'a> {
    fn new(context: &'a Context<'a>, runs_for_each_row: bool) -> Self {
        Self {
            context,
            columns_named: 0,
            scopes: Vec::new(),
            level: Level::default(),
            common_tables: Vec::new(),
            known_columns: Vec::new(),
            dependents: Vec::new(),
            parameters: Vec::new(),
            parameters_in_windows: BTreeMap::new(),
            repeatable: true,
            has_subqueries: false,
            runs_for_each_row,
            written: None,
        }
    }

    fn whole(&mut self, query: &ast::Query) -> Result<Bound> {
        let mut relation = self.query(query)?;
        let mut types = Vec::new();
        for (index, value) in relation.values.iter_mut().enumerate() {
            *value = value.clone().settled()?;
            types.extend(value.type_name());
            refuse_if(value.declared == Some(Declared::Subscripted), "a record as a value")?;
            let is_written_by_session = matches!(value.declared, Some(Declared::Reg(_) | Declared::Vector))
                || value.kind() == Some(Type::Array(&Type::TimestampTz));
            if is_written_by_session && (self.context.is_text)(index) {
                *value = value.clone().cast(Type::Text)?;
            }
        }
        let Relation { plan, names, .. } = self.finish(relation)?;
        // As in PostgreSQL, `1 / 0` is an error even if there are no rows.
        plan.apply_with_subqueries(|node| {
            node.apply_expressions(|it| Ok(check_constants(it).map(|()| TreeNodeRecursion::Continue)?))
        })?;
        let in_window = |index| self.parameters_in_windows.get(&index).copied();
        let parameters =
            self.parameters.iter().enumerate().map(|(index, kind)| kind.get().or(in_window(index))).collect();
        Ok(Bound { plan, names, types, parameters, repeatable: self.repeatable })
    }

    fn allowing<T>(&mut self, allowed: Allowed, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let before = std::mem::replace(&mut self.level.allowed, allowed);
        let outcome = bind(self);
        self.level.allowed = before;
        outcome
    }

    /// Binds in a `SELECT` of its own, whose `FROM` gives `scope`.
    fn within<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = std::mem::take(&mut self.level);
        self.scopes.push(scope);
        let outcome = bind(self);
        self.scopes.pop();
        self.level = outer;
        outcome
    }
}

/// Refuses the syntax of other databases, which the parser accepts too.
pub(crate) fn refuse_if(is_present: bool, what: &str) -> Result<()> {
    if is_present { Err(crate::error::unsupported(what)) } else { Ok(()) }
}
