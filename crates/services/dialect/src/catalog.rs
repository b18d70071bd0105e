//! What a server tells the binder about itself: its schemas, and the functions that describe them.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use sqlparser::ast::Query;

use crate::error::Result;
use crate::type_name::{Reg, TypeName};
use crate::types::Type;

/// It knows the session, and so its `search_path`.
pub trait Catalog: Send + Sync {
    /// What a query reads by this name, with the schema that has it. An error if there is no such thing. `name()` is a function that gives fixed rows.
    ///
    /// The name is not cut to the length that PostgreSQL allows, since that of a topic may be longer.
    fn relation(&self, schema: Option<&str>, name: &str) -> Result<(String, Found)>;

    /// The function of `pg_catalog` for arguments of these types. `None` stands for a type that is still open.
    fn function(self: Arc<Self>, name: &str, arguments: &[Option<Type>]) -> Option<CatalogFunction>;

    /// Whether PostgreSQL has a function of this name.
    fn is_postgresqls(&self, function: &str) -> bool;

    /// How a value of a type such as `regclass` is written.
    fn name_of(&self, kind: Reg, oid: u32) -> String;

    /// The reverse.
    fn number_of(&self, kind: Reg, name: &str) -> Result<u32>;
}

/// What the name of a relation stands for.
pub enum Found {
    /// The one of this name in [`Context::tables`](crate::Context::tables).
    Table(String),
    /// Rows, with the type of each column. A last column `tableoid` is read only by queries that name it.
    Rows(Arc<dyn TableProvider>, Vec<TypeName>),
    /// A query, with the names of its columns. Of the tables that are listed, it sees only the columns that are named.
    View(Box<Query>, Vec<String>, Vec<(String, Vec<String>)>),
}

/// A function of a [`Catalog`].
pub struct CatalogFunction {
    /// The same name and parameters must always come with the same `body`.
    pub name: &'static str,
    /// What its arguments are converted to.
    pub parameters: Vec<TypeName>,
    /// What it gives.
    pub result: TypeName,
    /// When it gives the same again.
    pub stability: Stability,
    /// Takes and gives values as text. One of a type such as `regclass` is its number.
    #[allow(clippy::type_complexity, reason = "it is named once")]
    pub body: Arc<dyn Fn(&[Option<&str>]) -> Result<Option<String>> + Send + Sync>,
}

/// When a function gives the same result for the same arguments.
#[derive(Clone, Copy, PartialEq)]
pub enum Stability {
    /// In every session with the same settings.
    Repeatable,
    /// Within a query.
    Stable,
    /// Never, or it has an effect. It is called once for each row.
    Volatile,
}
