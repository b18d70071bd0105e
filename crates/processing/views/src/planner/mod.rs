//! Reads a job's statements, and makes its [`Plan`].

mod calls;
mod clauses;
mod facts;
mod frontiers;
mod gates;
mod graph;
mod indexes;
mod inherited;
mod joins;
mod lazy;
mod query;
mod source;
mod starts;
mod statements;
mod subqueries;
mod tested;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::thread;

use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider, TableProvider};
use datafusion::common::Column;
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::SessionState;
use sqlparser::ast::{self, CreateTableOptions, CreateView, Ident, ObjectName};
use weir_dialect::{Bound, Context, Result, SqlError, SqlState};

use self::clauses::Clauses;
use self::graph::Graph;
use self::lazy::View;
use self::statements::Statement;
use crate::operators::Operator;
use crate::plan::{Plan, Relation, RelationKind, fingerprint};

/// Planning recurses as deeply as expressions nest. Untouched stack costs no memory.
const STACK_BYTES: usize = 256 << 20;

/// How other engines' statements begin, and what to write instead.
const MISTAKEN: [(&[&str], &str); 6] = [
    (&["create", "table"], SOURCE_FOR_TABLE),
    (&["create", "temporary", "table"], SOURCE_FOR_TABLE),
    (&["create", "stream"], SOURCE_FOR_TABLE),
    (&["create", "function"], "Write the function's expression out, or write the job in Rust"),
    (&["insert"], "Write CREATE MATERIALIZED VIEW name AS SELECT …, and CREATE SINK to send that to a topic"),
    (&["select"], "Write CREATE MATERIALIZED VIEW name AS SELECT …"),
];
const SOURCE_FOR_TABLE: &str = "To read a topic, write CREATE SOURCE name (column TYPE, …) WITH (topic = 'NAME')";

struct Planner<'a> {
    graph: Graph,
    /// The plans whose unchanged statements keep their nodes, newest first.
    earlier: &'a [Plan],
    /// The names of the views that the text gives an index.
    indexed: BTreeSet<String>,
    /// And those of the relations that it marks as [`inherited`].
    inherited: BTreeSet<String>,
    /// For the definition of each relation so far, the one that 0.2.0 would have given it.
    prints: BTreeMap<u128, u128>,
    /// The relations so far, for the binder. They have no rows.
    tables: MemorySchemaProvider,
    /// The one that optimizes eager plans, and the one for [`lazy`] plans.
    sessions: [SessionState; 2],
    is_lazy: bool,
    plain_views: BTreeMap<String, View>,
    /// The parts of queries that the binder reads in several places, and their nodes.
    kept: Vec<(Arc<dyn TableProvider>, usize)>,
    /// Of the query that is being planned. See [`tested`].
    read_exactly: HashSet<Column>,
    /// The definitions of the relations that the current statement reads.
    read_relations: BTreeSet<u128>,
    /// And their names.
    read_names: BTreeSet<String>,
}

impl Plan {
    /// Plans the statements in `text`, or says which of them cannot be kept up to date, and why.
    pub fn new(text: &str) -> Result<Plan> {
        Self::after_all(&[], text)
    }

    /// The same, for a job that replaces `earlier`. A view whose statement has not changed, nor any that it depends on,
    /// keeps its nodes, even if this release would plan it otherwise.
    pub fn after(earlier: &Plan, text: &str) -> Result<Plan> {
        Self::after_all(std::slice::from_ref(earlier), text)
    }

    /// Its views that keep the nodes of an earlier release, though this one plans their `text` otherwise.
    pub fn outdated_views(&self, text: &str) -> BTreeSet<String> {
        let Ok(fresh) = Plan::new(text) else { return BTreeSet::new() };
        let id_in = |plan: &Plan, name: &str| plan.relation(name).map(|it| plan.nodes[it.node].id);
        let views = self.relations.iter().filter(|it| !matches!(it.kind, RelationKind::Source { .. }));
        let differs = |name: &String| id_in(&fresh, name).is_some_and(|id| Some(id) != id_in(self, name));
        views.map(|it| it.name.clone()).filter(differs).collect()
    }

    /// The same as [`Plan::after`], where the `earlier` job's own plan is followed by those that it keeps in reserve.
    ///
    /// All other statements get the nodes that they would have in a first job.
    pub fn after_all(earlier: &[Plan], text: &str) -> Result<Plan> {
        let work = || plan_here(text, earlier);
        thread::scope(|scope| {
            let planning = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
            let planning =
                planning.map_err(|cause| SqlState::OUT_OF_MEMORY.error(format!("cannot start to plan: {cause}")))?;
            planning.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

fn plan_here(text: &str, earlier: &[Plan]) -> Result<Plan> {
    let text = &if text.len() > statements::MOST_BYTES { text.into() } else { clauses::without_backticks(text) };
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let statements = statements::split(text, &lines)?;
    let mut planner = Planner {
        graph: Graph::new(),
        earlier,
        indexed: statements.iter().filter_map(indexes::indexed_by).collect(),
        inherited: statements.iter().filter_map(inherited::marked_by).collect(),
        tables: MemorySchemaProvider::new(),
        sessions: [false, true].map(weir_dialect::planning_session),
        is_lazy: false,
        plain_views: BTreeMap::new(),
        prints: BTreeMap::new(),
        read_names: BTreeSet::new(),
        kept: Vec::new(),
        read_exactly: HashSet::new(),
        read_relations: BTreeSet::new(),
    };
    for statement in statements {
        planner.statement(&statement).map_err(|error| statement.locate(error))?;
    }
    // What runs is always what was read back.
    Plan::from_bytes(&planner.graph.finish().to_bytes())
}

impl Planner<'_> {
    fn statement(&mut self, statement: &Statement) -> Result<()> {
        self.read_relations.clear();
        self.graph.fences.clear();
        if let Some((.., advice)) = MISTAKEN.iter().find(|(words, _)| statement.has_all(0, words)) {
            return Err(SqlState::NOT_SUPPORTED.error(format!("{}. {advice}", unknown_statement())));
        } else if statement.has(0, "alter") {
            return self.alter(statement);
        } else if !statement.has(0, "create") {
            return Err(unknown_statement());
        } else if statement.has(1, "sink") {
            return self.sink(statement);
        } else if statement.has(1, "index") {
            return self.index(statement);
        }
        let (parsed, clauses) = statement.parse()?;
        let wording = statement.wording(&parsed, &clauses);
        match parsed {
            ast::Statement::CreateTable(table) if statement.has(1, "source") => self.source(&table, &clauses, &wording),
            ast::Statement::CreateView(view) => self.view(&view, &clauses, &wording),
            _ => Err(unknown_statement()),
        }
    }

    fn view(&mut self, view: &CreateView, clauses: &Clauses, wording: &str) -> Result<()> {
        let is_plain = !(view.or_replace || view.or_alter || view.temporary && view.materialized || view.if_not_exists);
        if !is_plain || view.options != CreateTableOptions::None {
            return Err(unknown_statement());
        }
        let is_closed = clauses.emits_on_close;
        if is_closed && !view.materialized {
            return Err(refuse(
                "EMIT ON WINDOW CLOSE unless it is materialized",
                "Move that to the view that reads it",
            ));
        }
        self.begin(&view.name)?;
        let Bound { plan, mut names, repeatable, parameters, .. } = self.bind(&view.query)?;
        if !repeatable || !parameters.is_empty() {
            return Err(refuse("random() or a parameter", "Put the value in a source, and join with that"));
        }
        if view.columns.len() > names.len() {
            return Err(SqlState::SYNTAX.error("the view has more names than its query has columns"));
        }
        names.iter_mut().zip(&view.columns).for_each(|(name, column)| *name = folded(&column.name));
        self.read_names.clear();
        let node = self.query(&plan)?;
        let node = if is_closed { self.closed(node, &names)? } else { node };
        let kind = if view.materialized { RelationKind::MaterializedView } else { RelationKind::View };
        let reads = std::mem::take(&mut self.read_names);
        let is_expanded = !view.materialized && !self.indexed.contains(&self.graph.owner) && self.may_fail(&plan)?;
        let planned = View { query: view.query.clone(), columns: names.clone(), reads, is_expanded, is_closed };
        if view.materialized {
            self.note_reader_of(&planned.reads);
        } else {
            self.plain_views.insert(self.graph.owner.clone(), planned.clone());
        }
        // Its print lacks the clause.
        let print = if is_closed { wording.into() } else { view.to_string() };
        self.declare([wording, &print], &names, kind, node, view.materialized.then_some(&planned))
    }

    /// Notes that the current view reads each materialized view that these `names` lead to.
    fn note_reader_of(&mut self, names: &BTreeSet<String>) {
        let (mut pending, mut seen) = (Vec::from_iter(names), BTreeSet::new());
        let Graph { plan, owner, .. } = &mut self.graph;
        while let Some(name) = pending.pop() {
            if let Some(view) = self.plain_views.get(name).filter(|_| seen.insert(name)) {
                pending.extend(&view.reads);
            } else if plan.relation(name).is_some_and(|it| it.kind == RelationKind::MaterializedView) {
                plan.readers.get_or_insert_default().entry(name.clone()).or_insert_with(|| owner.clone());
            }
        }
    }

    /// For an eager plan.
    fn bind(&self, query: &ast::Query) -> Result<Bound> {
        weir_dialect::bind(query, &Context { refuses_negative_zeros: true, ..self.context() })
    }

    fn context(&self) -> Context<'_> {
        Context { is_job: true, ..Context::new(&self.tables) }
    }

    /// Makes `name` the owner of the nodes to come.
    fn begin(&mut self, name: &ObjectName) -> Result<()> {
        self.graph.owner = match &name.0[..] {
            [part] if let Some(name) = part.as_ident() => self.new_name(name)?,
            _ => return Err(refuse("a name with a schema", "Leave the schema out")),
        };
        Ok(())
    }

    fn new_name(&self, name: &Ident) -> Result<String> {
        let name = folded(name);
        match self.tables.table_exist(&name) || self.graph.plan.sinks.iter().any(|sink| sink.name == name) {
            true => Err(SqlState::DUPLICATE_ALIAS.error(format!("\"{name}\" already exists. Choose another name"))),
            false => Ok(name),
        }
    }

    fn declare(
        &mut self,
        [wording, print]: [&str; 2],
        columns: &[String],
        kind: RelationKind,
        mut node: usize,
        materialized: Option<&View>,
    ) -> Result<()> {
        if let Some((_, twice)) = columns.iter().enumerate().find(|(at, column)| columns[..*at].contains(column)) {
            let message = format!("column \"{twice}\" specified more than once. Give each a name of its own");
            return Err(SqlState::AMBIGUOUS_COLUMN.error(message));
        }
        let mut definition = fingerprint(&(wording, &self.read_relations));
        let printed = fingerprint(&(print, BTreeSet::from_iter(self.read_relations.iter().map(|it| self.prints[it]))));
        let (name, id) = (self.graph.owner.clone(), self.graph.plan.nodes[node].id);
        let (mut key, mut free_index) = (self.graph.facts[node].key(), None);
        let unchanged = self.earlier.iter().find_map(|earlier| {
            let same = earlier.relation(&name)?;
            // 0.2.0 stored the hash of a print, which two statements can share. Their plans tell those apart.
            let is_same =
                same.definition == definition || same.definition == printed && earlier.nodes[same.node].id == id;
            is_same.then_some((earlier, same))
        });
        if let Some((earlier, same)) = unchanged {
            (definition, node, key) = (same.definition, self.graph.import(earlier, same.node)?, same.key.clone());
        } else if let Some(view) = materialized {
            (node, free_index) = (self.lazy_plan(view, node), self.free_index(&view.reads));
            // Both plans give the same rows, so a key of either will do.
            key = key.or_else(|| self.graph.facts[node].key());
        }
        self.prints.insert(definition, printed);
        let is_indexed = kind == RelationKind::View && self.indexed.contains(&name);
        let types = self.graph.plan.nodes[node].types.clone();
        let is_inherited = kind != RelationKind::View && self.inherited.contains(&name);
        let deadline = match unchanged {
            Some((_, same)) => same.deadline.clone(),
            None => {
                self.graph.frontiers[node].deadlines(&types).pop().filter(|_| materialized.is_some() && key.is_none())
            }
        };
        let inherited =
            is_inherited.then(|| self.graph.add(Operator::Inherited(name.clone()), &[node], types)).transpose()?;
        let fields = columns.iter().zip(&self.graph.plan.nodes[node].types);
        let schema = Arc::new(Schema::new(Vec::from_iter(fields.map(|(name, it)| Field::new(name, it.clone(), true)))));
        self.tables.register_table(name.clone(), Arc::new(EmptyTable::new(schema.clone())))?;
        self.graph.plan.relations.push(Relation {
            name,
            schema,
            kind,
            node,
            key,
            definition,
            is_indexed,
            free_index,
            inherited,
            deadline,
        });
        Ok(())
    }
}

fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

fn refuse(what: &str, way_round: &str) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("a view cannot have {what}. {way_round}"))
}

fn unknown_statement() -> SqlError {
    SqlState::NOT_SUPPORTED.error(
        "a job cannot have this statement. It has only plain CREATE SOURCE, CREATE VIEW, CREATE MATERIALIZED VIEW, \
         CREATE INDEX and CREATE SINK",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_that_is_stored_under_its_print_is_unchanged_if_it_computes_the_same() {
        let source = "CREATE SOURCE s (id INT PRIMARY KEY, customer INT, note TEXT) WITH (topic = 's')";
        let view = |text: &str| {
            format!("CREATE MATERIALIZED VIEW v AS SELECT max(id), customer FROM s WHERE note <> {text} GROUP BY 2")
        };
        let mut plan = Plan::new(&format!("{source}; {}", view("''''"))).unwrap();
        // As 0.2.0 has stored it.
        let printed = weir_dialect::parse(&view("''''")).unwrap()[0].to_string();
        plan.relations[1].definition = fingerprint(&(printed, BTreeSet::from([plan.relations[0].definition])));
        plan.relations[1].key = Some(vec![0]);
        for (text, key) in [("''''", 0), ("''''''", 1)] {
            let next = Plan::after(&plan, &format!("{source}; {}", view(text))).unwrap();
            assert_eq!(next.relations[1].key, Some(vec![key]));
        }
    }

    #[test]
    fn so_is_its_reader_though_the_stored_plan_leaves_the_view_out() {
        let [source, plain, reader] = [
            "CREATE SOURCE s (id INT PRIMARY KEY, customer INT, note TEXT) WITH (topic = 's')",
            "CREATE VIEW p AS SELECT id, customer FROM s WHERE note <> 'Joe''s'",
            "CREATE MATERIALIZED VIEW v AS SELECT id FROM p",
        ];
        let text = [source, plain, reader].join(";");
        let mut plan = Plan::new(&text).unwrap();
        assert_eq!(plan.relations.len(), 2);
        let printed = |read: u128, text: &str| {
            fingerprint(&(weir_dialect::parse(text).unwrap()[0].to_string(), BTreeSet::from([read])))
        };
        plan.relations[1].definition = [plain, reader].into_iter().fold(plan.relations[0].definition, printed);
        assert_eq!(Plan::after(&plan, &text).unwrap().to_bytes(), plan.to_bytes());
        let other = Plan::after(&plan, &text.replace("Joe", "Joe''")).unwrap();
        assert_ne!(other.relations[1].definition, plan.relations[1].definition);
    }
}
