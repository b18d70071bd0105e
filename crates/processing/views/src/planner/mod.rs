//! Reads a job's statements, and makes its [`Plan`].

mod calls;
mod conditions;
mod facts;
mod graph;
mod lazy;
mod losses;
mod past;
mod query;
mod sharing;
mod source;
mod statements;
mod subqueries;
mod tested;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::thread;

use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider, TableProvider};
use datafusion::common::Column;
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use sqlparser::ast::{self, CreateTableOptions, CreateView, Ident, ObjectName};
use weir_dialect::{Bound, Context, Result, SqlError, SqlState};

use self::conditions::Conditions;
use self::graph::Graph;
use self::past::Heritage;
pub use self::past::Past;
use self::sharing::{Choice, Reads, View};
use self::statements::Statement;
use crate::plan::{Excerpt, Plan, Relation, RelationKind, fingerprint};

/// Planning recurses as deeply as expressions nest. Untouched stack costs no memory.
const STACK_BYTES: usize = 256 << 20;

struct Planner<'a> {
    graph: Graph,
    past: &'a Past,
    /// The ids of the nodes that new views build on even if the log has their past.
    offered: BTreeSet<u128>,
    /// See [`Past::flawed_nodes`].
    flawed: &'a [BTreeSet<u128>; 2],
    /// The names of all materialized views in the text.
    shown: BTreeSet<String>,
    /// For the definition of each relation so far, the one that 0.2.0 would have given it.
    prints: BTreeMap<u128, u128>,
    /// The relations so far, for the binder. They have no rows.
    tables: MemorySchemaProvider,
    /// The one that optimizes eager plans, and the one for [`lazy`] plans.
    sessions: [SessionState; 2],
    is_lazy: bool,
    plain_views: BTreeMap<String, View>,
    /// What the current query reads in place of the own nodes of plain views.
    stand_ins: BTreeMap<String, usize>,
    found_stand_ins: HashMap<(Excerpt, Vec<Expr>), Option<Choice>>,
    /// Whether its conditions on a plain view are tested before that view's last values are computed.
    tests_early: bool,
    /// The parts of queries that the binder reads in several places, and their nodes.
    kept: Vec<(Arc<dyn TableProvider>, usize)>,
    /// Of the query that is being planned. See [`tested`].
    read_exactly: HashSet<Column>,
    /// The definitions of the relations that the current statement reads.
    read_relations: BTreeSet<u128>,
    read_columns: Reads,
    read_conditions: Conditions,
}

impl Plan {
    /// Plans the statements in `text`, or says which of them cannot be kept up to date, and why.
    pub fn new(text: &str) -> Result<Plan> {
        Self::on_state(&Past::default(), text)
    }

    /// The same, for a job that replaces `earlier`. A view whose statement has not changed, nor any that it depends on,
    /// keeps its nodes, even if this release would plan it otherwise.
    pub fn after(earlier: &Plan, text: &str) -> Result<Plan> {
        Self::on_state(&Past::of(vec![earlier.clone()]), text)
    }

    /// The same, with all that is known of the job's `past`.
    pub fn on_state(past: &Past, text: &str) -> Result<Plan> {
        let work = || {
            if past.spares_the_log || past.whole.is_empty() {
                return plan_here(text, past, past.whole.clone());
            }
            let kept = plan_here(text, past, BTreeSet::new())?.nodes.iter().map(|node| node.id).collect();
            plan_here(text, past, &past.whole & &kept)
        };
        thread::scope(|scope| {
            let planning = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
            let planning =
                planning.map_err(|cause| SqlState::OUT_OF_MEMORY.error(format!("cannot start to plan: {cause}")))?;
            planning.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

fn plan_here(text: &str, past: &Past, offered: BTreeSet<u128>) -> Result<Plan> {
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let statements = statements::split(text, &lines)?;
    let shown = statements.iter().filter(|it| it.has(1, "materialized")).filter_map(|it| it.word(3));
    let flawed = past.flawed_nodes();
    let mut planner = Planner {
        graph: Graph::new(),
        past,
        tables: MemorySchemaProvider::new(),
        sessions: [false, true].map(weir_dialect::planning_session),
        is_lazy: false,
        plain_views: BTreeMap::new(),
        offered,
        flawed: &flawed,
        shown: shown.map(|name| folded(&name)).collect(),
        prints: BTreeMap::new(),
        stand_ins: BTreeMap::new(),
        found_stand_ins: HashMap::new(),
        tests_early: false,
        read_columns: Reads::new(),
        read_conditions: Conditions::new(),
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
        if !statement.has(0, "create") {
            return Err(unknown_statement());
        } else if statement.has(1, "sink") {
            return self.sink(statement);
        }
        let parsed = statement.parse()?;
        let wording = statement.wording(&parsed);
        match parsed {
            ast::Statement::CreateTable(table) if statement.has(1, "source") => self.source(&table, &wording),
            ast::Statement::CreateView(view) => self.view(&view, &wording),
            _ => Err(unknown_statement()),
        }
    }

    fn view(&mut self, view: &CreateView, wording: &str) -> Result<()> {
        let is_plain = !(view.or_replace || view.or_alter || view.temporary || view.if_not_exists);
        if !is_plain || view.options != CreateTableOptions::None {
            return Err(unknown_statement());
        }
        self.begin(&view.name)?;
        let Bound { plan, mut names, repeatable, parameters, .. } = self.bind(&view.query)?;
        if !repeatable || !parameters.is_empty() {
            let what = "now(), CURRENT_DATE, CURRENT_TIMESTAMP, random() or a parameter";
            return Err(refuse(what, "Put the value in a source, and join with that"));
        }
        if view.columns.len() > names.len() {
            return Err(SqlState::SYNTAX.error("the view has more names than its query has columns"));
        }
        names.iter_mut().zip(&view.columns).for_each(|(name, column)| *name = folded(&column.name));
        self.read_columns.clear();
        self.read_conditions.clear();
        let node = self.query(&plan)?;
        let kind = if view.materialized { RelationKind::MaterializedView } else { RelationKind::View };
        let (reads, conditions) = (std::mem::take(&mut self.read_columns), std::mem::take(&mut self.read_conditions));
        let may_fail = !view.materialized && self.may_fail(&plan)?;
        let planned =
            View { query: view.query.clone(), columns: names.clone(), eager: plan, reads, conditions, may_fail };
        if !view.materialized {
            self.plain_views.insert(self.graph.owner.clone(), planned.clone());
        }
        self.declare([wording, &view.to_string()], &names, kind, node, view.materialized.then_some(&planned))
    }

    /// For an eager plan.
    fn bind(&self, query: &ast::Query) -> Result<Bound> {
        weir_dialect::bind(query, &Context { refuses_negative_zeros: true, ..Context::new(&self.tables) })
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
        let (mut key, mut excerpts) = (self.graph.facts[node].key(), BTreeSet::new());
        let unchanged = self.past.plans.iter().enumerate().find_map(|(age, earlier)| {
            let same = earlier.relation(&name)?;
            // 0.2.0 stored the hash of a print, which two statements can share. Their plans tell those apart.
            let is_same =
                same.definition == definition || same.definition == printed && earlier.nodes[same.node].id == id;
            (is_same && (age == 0 || self.past.whole.contains(&earlier.nodes[same.node].id))).then_some((earlier, same))
        });
        let mut marks = unchanged.map(|(_, same)| (same.is_partial, same.sound_nodes.clone())).unwrap_or_default();
        if let Some((earlier, same)) = unchanged {
            (definition, excerpts) = (same.definition, same.excerpts.clone());
            (node, key) = (self.graph.import(earlier, same.node)?, same.key.clone());
            let is_behind = materialized.is_some() && !self.past.whole.contains(&earlier.nodes[same.node].id);
            if is_behind && self.past.reads_dropped(earlier, same.node) {
                let heritage = Heritage::of((self.past, self.flawed), &self.shown, &name, (earlier, same.node));
                marks = heritage.marks(earlier, same.node);
            }
        } else if let Some(view) = materialized {
            // All plans give the same rows, so a key of any will do.
            let heritage = Heritage::of((self.past, self.flawed), &self.shown, &name, (&self.graph.plan, node));
            (node, excerpts) = self.choose_plan(view, node, &heritage);
            heritage.check(&name, &mut self.graph.plan, node)?;
            marks = heritage.marks(&self.graph.plan, node);
            key = key.or_else(|| self.graph.facts[node].key());
        }
        self.prints.insert(definition, printed);
        let (is_partial, sound_nodes) = marks;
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
            excerpts,
            is_partial,
            sound_nodes,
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
        "a job cannot have this statement. It has only plain CREATE SOURCE, CREATE VIEW, CREATE MATERIALIZED VIEW and \
         CREATE SINK",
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
