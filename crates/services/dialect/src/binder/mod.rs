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
mod expression;
mod from;
mod group;
mod names;
mod plan;
mod precedence;
mod query;
mod samples;
mod select;
mod series;
mod set;
mod shared;
mod spelling;
mod subquery;
mod window;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use datafusion::catalog::{SchemaProvider, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;

use self::aggregate::AggregateCall;
pub use self::array::split_array;
use self::dependent::Dependent;
use self::names::Scope;
pub use self::names::own_name;
pub(crate) use self::precedence::takes_too_much;
use self::query::CommonTable;
pub use self::shared::kept_plan;
use self::spelling::Written;
use self::window::WindowCall;
use crate::call::check_constants;
use crate::error::Result;
use crate::kernel::Kernel;
use crate::session_zone;
use crate::typed::Typed;
use crate::types::{Declared, TimestampTz, Type};

/// What a query is bound against.
pub struct Context<'a> {
    /// The schema `public`. Looking up a table must not have to wait.
    pub tables: &'a dyn SchemaProvider,
    /// The other schemas, if there are any.
    pub catalog: Option<&'a dyn Catalog>,
    /// What `now()` gives.
    pub now: TimestampTz,
    /// The functions that describe the server, such as `version` and `current_user`, and the text that each gives.
    pub facts: &'a [(&'a str, &'a str)],
    /// Whether `NULL`s stand in for parameters. The plan then only tells types, and must not be run.
    pub lacks_parameters: bool,
}

/// The schemas in which a server describes itself: `pg_catalog` and `information_schema`.
pub trait Catalog {
    /// One of their tables.
    fn table(&self, schema: &str, name: &str) -> Result<Option<CatalogTable>>;

    /// The function of `pg_catalog` that takes so many arguments: its name, its parameters, its result and its kernel.
    fn function(&self, name: &str, arguments: usize) -> Option<(&'static str, Vec<Type>, Type, Kernel)>;
}

/// A table of the [`Catalog`].
pub struct CatalogTable {
    /// Its rows.
    pub rows: Arc<dyn TableProvider>,
    /// What clients are told about each column, beyond its type.
    pub declared: Vec<Option<Declared>>,
}

/// A query that is ready for a [`session`](crate::session).
pub struct Bound {
    /// Its columns are the result's, under other names.
    pub plan: LogicalPlan,
    /// The names of the result's columns.
    pub names: Vec<String>,
    /// What clients are told about each, beyond its type.
    pub declared: Vec<Option<Declared>>,
    /// The types that the places of `$1`, `$2` and so on give them. The plan has `NULL` for each.
    pub parameters: Vec<Option<Type>>,
    /// False if it reads the clock or draws random numbers.
    pub repeatable: bool,
    /// Something in it that depends on the session's time zone. The plan is then right only in UTC.
    pub zone_use: Option<String>,
    /// Whether it may write the zone's name. The plan writes `UTC`, so it is not right even in `GMT`.
    pub names_zone: bool,
}

/// Plans `query`, or says why it cannot be answered as PostgreSQL would.
pub fn bind(query: &ast::Query, context: &Context) -> Result<Bound> {
    let mut binder = Binder {
        context,
        columns_named: 0,
        scopes: Vec::new(),
        level: Level::default(),
        common_tables: Vec::new(),
        dependents: Vec::new(),
        parameters: Vec::new(),
        parameters_in_windows: BTreeMap::new(),
        repeatable: true,
        names_zone: false,
        written: None,
    };
    let (relation, zone_use) = session_zone::watch(|| binder.query(query).and_then(|it| binder.finish(it)));
    let Relation { plan, names, values } = relation?;
    let declared = values.iter().map(|value| value.declared).collect();
    // As in PostgreSQL, `1 / 0` is an error even if there are no rows.
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|it| Ok(check_constants(it).map(|()| TreeNodeRecursion::Continue)?))
    })?;
    let in_window = |index| binder.parameters_in_windows.get(&index).copied();
    let parameters =
        binder.parameters.iter().enumerate().map(|(index, kind)| kind.get().or(in_window(index))).collect();
    Ok(Bound {
        plan,
        names,
        declared,
        parameters,
        repeatable: binder.repeatable,
        zone_use,
        names_zone: binder.names_zone,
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
    dependents: Vec<Rc<Dependent>>,
    parameters: Vec<Rc<Cell<Option<Type>>>>,
    /// The types that they get if nothing but the definition of a window gives them one.
    parameters_in_windows: BTreeMap<usize, Type>,
    repeatable: bool,
    names_zone: bool,
    /// `None` until a `SELECT` needs it.
    written: Option<Written>,
}

/// The calls that the expressions of the innermost `SELECT` have made. Each stands in them as a column.
#[derive(Default)]
struct Level {
    allowed: Allowed,
    aggregates: Vec<AggregateCall>,
    windows: Vec<WindowCall>,
    named_windows: Vec<ast::NamedWindowDefinition>,
    /// Where in [`Binder::written`] its `WHERE` and its aggregates are.
    ungrouped: Vec<Range<usize>>,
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

impl Binder<'_> {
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
fn refuse_if(is_present: bool, what: &str) -> Result<()> {
    if is_present { Err(crate::error::unsupported(what)) } else { Ok(()) }
}
