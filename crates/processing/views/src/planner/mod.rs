//! Reads a job's statements, and makes its [`Plan`].

mod calls;
mod query;
mod source;
mod tested;

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider, TableProvider};
use datafusion::common::Column;
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::SessionState;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast::{self, CreateTableOptions, CreateView, Ident, ObjectName, Spanned, Statement};
use weir_dialect::{Bound, Context, Limits, Result, Room, SqlError, SqlState};

use crate::operators::Operator;
use crate::plan::{Node, Plan, Relation, RelationKind};
use crate::rows;

struct Planner {
    plan: Plan,
    /// The relations so far, for the binder. They have no rows.
    tables: MemorySchemaProvider,
    session: SessionState,
    /// The parts of queries that the binder reads in several places, and their nodes.
    kept: Vec<(Arc<dyn TableProvider>, usize)>,
    /// Of the query that is being planned. See [`tested`].
    read_exactly: HashSet<Column>,
}

impl Plan {
    /// Plans the statements in `text`, or says which of them cannot be kept up to date, and why.
    pub fn new(text: &str) -> Result<Plan> {
        // The session only plans, so it needs no room for rows.
        let limits = Limits { threads: 1, memory_bytes: 0, disk_bytes: 0, folder: Default::default() };
        let mut planner = Planner {
            plan: Plan { nodes: Vec::new(), relations: Vec::new() },
            tables: MemorySchemaProvider::new(),
            session: weir_dialect::session(SessionConfig::new(), Room::new(limits)).build(),
            kept: Vec::new(),
            read_exactly: HashSet::new(),
        };
        let (text, source_names) = source::as_tables(text)?;
        for statement in weir_dialect::parse(&text)? {
            let (line, outcome) = match &statement {
                Statement::CreateTable(table) if source_names.contains(&table.name.span().start) => {
                    (table.name.span().start.line, planner.source(table))
                }
                Statement::CreateView(view) => (view.name.span().start.line, planner.view(view)),
                other => (other.span().start.line, Err(unknown_statement())),
            };
            outcome.map_err(|error| error.state.error(format!("line {line}: {error}")))?;
        }
        Ok(planner.plan)
    }
}

impl Planner {
    fn view(&mut self, view: &CreateView) -> Result<()> {
        let is_plain = !(view.or_replace || view.or_alter || view.temporary || view.if_not_exists);
        if !is_plain || view.options != CreateTableOptions::None {
            return Err(unknown_statement());
        }
        let Bound { plan, mut names, repeatable, parameters, .. } = self.bind(&view.query)?;
        if !repeatable || !parameters.is_empty() {
            return Err(refuse("now(), random() or a parameter", "Put the value in a source, and join with that"));
        }
        if view.columns.len() > names.len() {
            return Err(SqlState::SYNTAX.error("the view has more names than its query has columns"));
        }
        names.iter_mut().zip(&view.columns).for_each(|(name, column)| *name = folded(&column.name));
        let node = self.query(&plan)?;
        let kind = if view.materialized { RelationKind::MaterializedView } else { RelationKind::View };
        self.declare(&view.name, &names, kind, node)
    }

    fn bind(&self, query: &ast::Query) -> Result<Bound> {
        let context = Context::new(&self.tables);
        weir_dialect::bind(query, &context)
    }

    fn declare(&mut self, name: &ObjectName, columns: &[String], kind: RelationKind, node: usize) -> Result<()> {
        let name = match &name.0[..] {
            [part] if let Some(name) = part.as_ident() => folded(name),
            _ => return Err(refuse("a name with a schema", "Leave the schema out")),
        };
        if self.tables.table_exist(&name) {
            return Err(SqlState::DUPLICATE_ALIAS.error(format!("relation \"{name}\" already exists")));
        }
        if let Some((_, twice)) = columns.iter().enumerate().find(|(at, column)| columns[..*at].contains(column)) {
            return Err(SqlState::AMBIGUOUS_COLUMN.error(format!("column \"{twice}\" specified more than once")));
        }
        let fields =
            columns.iter().zip(&self.plan.nodes[node].types).map(|(name, it)| Field::new(name, it.clone(), true));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        self.tables.register_table(name.clone(), Arc::new(EmptyTable::new(schema.clone())))?;
        self.plan.relations.push(Relation { name, schema, kind, node });
        Ok(())
    }

    fn add(&mut self, operator: Operator, inputs: &[usize], types: Vec<DataType>) -> Result<usize> {
        if let Some(kind) = types.iter().find(|kind| !rows::can_hold(kind)) {
            return Err(refuse(&format!("a value of the type {kind}"), "Cast it to text"));
        }
        let only_adds = operator.keeps_adding() && inputs.iter().all(|&input| self.plan.nodes[input].only_adds);
        self.plan.nodes.push(Node { operator, inputs: inputs.into(), types, only_adds });
        Ok(self.plan.nodes.len() - 1)
    }
}

fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

fn refuse(what: &str, way_round: &str) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("a view cannot have {what}. {way_round}"))
}

fn unknown_statement() -> SqlError {
    SqlState::NOT_SUPPORTED.error("a job has only plain CREATE SOURCE, CREATE VIEW and CREATE MATERIALIZED VIEW")
}
