//! Runs the same SQL in both systems.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::{MemorySchemaProvider, SchemaProvider};
use datafusion::datasource::MemTable;
use datafusion::execution::SessionState;
use datafusion::physical_plan::{collect, displayable};
use datafusion::prelude::SessionConfig;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sqlparser::ast::Statement;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};
use weir_dialect::{Bound, Context, Limits, Result, Room, SqlError, SqlState, Type};
use weir_servers::postgres::Server;

use crate::sliced::Sliced;

/// `OutputRequirements` runs twice.
const NEEDED_RULES: [&str; 8] = [
    "eliminate_limit",
    "guard_calls",
    "name_keys",
    "OutputRequirements",
    "hide_facts",
    "EnsureRequirements",
    "OutputRequirements",
    "SanityCheckPlan",
];

pub struct Pair {
    runtime: Runtime,
    client: Client,
    session: SessionState,
    /// With only those of the optimizer's rules that a plan cannot run without.
    bare_session: SessionState,
    /// With so little memory that a few rows go to disk.
    cramped_session: SessionState,
    pub cramped_room: Arc<Room>,
    tables: MemorySchemaProvider,
    sliced_tables: MemorySchemaProvider,
    _server: Server,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// The same names, types and rows.
    Same,
    BothFail,
    /// Only PostgreSQL answers, and Weir says that it cannot.
    Refused(String),
    /// Only PostgreSQL answers, and Weir finds fault with the query or with a value.
    Failed(String),
    /// Another answer, an answer where there should be an error, or a panic.
    Wrong(String),
}

#[derive(Debug, PartialEq)]
struct Answer {
    columns: Vec<(String, String)>,
    rows: Vec<Vec<Option<String>>>,
}

impl Pair {
    pub fn start() -> Pair {
        let server = Server::start("timezone = 'UTC'\nfsync = off\njit = off\nstatement_timeout = '60s'");
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let address = format!("host=127.0.0.1 port={} user=weir", server.port);
        let (client, connection) = runtime.block_on(tokio_postgres::connect(&address, NoTls)).unwrap();
        runtime.spawn(connection);
        // Small batches on several partitions, so that small tables take the paths of large ones.
        let config = SessionConfig::new().with_batch_size(4);
        // Partial groups, too, change their method above a size.
        let config = config.set_usize("datafusion.execution.skip_partial_aggregation_probe_rows_threshold", 3);
        let room = |memory_bytes| {
            Room::new(Limits {
                threads: 3,
                memory_bytes,
                disk_bytes: u64::MAX,
                spared_disk_bytes: 0,
                folder: std::env::temp_dir(),
            })
        };
        let session = weir_dialect::session(config.clone(), room(1 << 30)).build();
        let cramped_room = room(1536);
        let cramped_session = weir_dialect::session(config.clone(), cramped_room.clone()).build();
        let logical = session.optimizers().iter().filter(|rule| NEEDED_RULES.contains(&rule.name()));
        let physical = session.physical_optimizers().iter().filter(|rule| NEEDED_RULES.contains(&rule.name()));
        // Otherwise a rule would have to choose each join's method.
        let bare_session = weir_dialect::session(config.with_repartition_joins(false), room(1 << 30))
            .with_optimizer_rules(logical.cloned().collect())
            .with_physical_optimizer_rules(physical.cloned().collect())
            .build();
        assert_eq!(bare_session.optimizers().len() + bare_session.physical_optimizers().len(), NEEDED_RULES.len());
        let (tables, sliced_tables) = Default::default();
        Pair {
            runtime,
            client,
            session,
            bare_session,
            cramped_session,
            cramped_room,
            tables,
            sliced_tables,
            _server: server,
        }
    }

    /// Makes a table of the rows of `query` in both. Weir reads it in two partitions.
    pub fn add_table(&self, name: &str, query: &str) {
        assert_eq!(self.compare(query), Verdict::Same, "{query}");
        self.add_rows(name, query, self.run(self.bind(query).unwrap(), &self.session).unwrap());
    }

    /// The same, where Weir cannot compute the rows of `query`, but could find them in a table.
    pub fn add_rows(&self, name: &str, query: &str, batch: RecordBatch) {
        let create = format!("DROP TABLE IF EXISTS {name}; CREATE TABLE {name} AS {query}");
        self.runtime.block_on(self.client.batch_execute(&create)).unwrap();
        self.sliced_tables.deregister_table(name).unwrap();
        self.sliced_tables.register_table(name.into(), Arc::new(Sliced::new(batch.clone(), "k"))).unwrap();
        let half = batch.num_rows() / 2;
        let halves = vec![vec![batch.slice(0, half)], vec![batch.slice(half, batch.num_rows() - half)]];
        self.tables.deregister_table(name).unwrap();
        self.tables.register_table(name.into(), Arc::new(MemTable::try_new(batch.schema(), halves).unwrap())).unwrap();
    }

    /// The order of the rows counts if `sql` ends with `-- ordered`. Floats may differ in their last digits if it has `/* inexact */`.
    pub fn compare(&self, sql: &str) -> Verdict {
        self.compare_in(sql, &self.session, &self.tables)
    }

    pub fn compare_without_optional_rules(&self, sql: &str) -> Verdict {
        self.compare_in(sql, &self.bare_session, &self.tables)
    }

    /// The tables can be read in slices by `k`, and looked up by it, as the ledger's can by their keys.
    pub fn compare_sliced(&self, sql: &str, is_cramped: bool) -> Verdict {
        self.compare_in(sql, if is_cramped { &self.cramped_session } else { &self.session }, &self.sliced_tables)
    }

    /// The operators that would run it in the cramped session.
    pub fn explain_sliced(&self, sql: &str) -> String {
        let (plan, session) = (bind(sql, &self.sliced_tables).unwrap().plan, &self.cramped_session);
        let plan = self.runtime.block_on(weir_dialect::prepare(plan, session, &session.task_ctx())).unwrap();
        displayable(&*plan).indent(false).to_string()
    }

    fn compare_in(&self, sql: &str, session: &SessionState, tables: &MemorySchemaProvider) -> Verdict {
        let ours = catch_unwind(AssertUnwindSafe(|| self.ours(sql, session, tables)))
            .unwrap_or_else(|_| Err(SqlState::INTERNAL.error("a panic")));
        match (ours, self.theirs(sql)) {
            (Err(error), _) if error.state == SqlState::INTERNAL => Verdict::Wrong(error.message),
            (Err(_), Err(_)) => Verdict::BothFail,
            (Err(error), Ok(_)) if is_refusal(&error) => Verdict::Refused(error.message),
            (Err(error), Ok(_)) => Verdict::Failed(format!("{:?} {error}", error.state)),
            (Ok(ours), Err(error)) => Verdict::Wrong(format!("PostgreSQL: {error}; Weir: {:?}", ours.rows.first())),
            (Ok(ours), Ok(theirs)) => difference(sql, ours, theirs).map_or(Verdict::Same, Verdict::Wrong),
        }
    }

    pub fn bind(&self, sql: &str) -> Result<Bound> {
        bind(sql, &self.tables)
    }

    fn run(&self, bound: Bound, session: &SessionState) -> Result<RecordBatch> {
        let context = session.task_ctx();
        let plan = self.runtime.block_on(weir_dialect::prepare(bound.plan.clone(), session, &context))?;
        let batches = self.runtime.block_on(collect(plan, context))?;
        let fields = bound.names.iter().zip(bound.plan.schema().fields());
        let fields: Vec<_> = fields.map(|(name, field)| Field::new(name, field.data_type().clone(), true)).collect();
        Ok(concat_batches(&Schema::new(fields).into(), &batches)?)
    }

    fn ours(&self, sql: &str, session: &SessionState, tables: &MemorySchemaProvider) -> Result<Answer> {
        let batch = self.run(bind(sql, tables)?, session)?;
        let texts = batch.columns().iter().map(weir_dialect::to_text).collect::<Result<Vec<_>>>()?;
        let texts: Vec<Vec<_>> = texts.iter().map(|column| column.as_string::<i32>().iter().collect()).collect();
        let column =
            |field: &Arc<Field>| (field.name().clone(), Type::of(field.data_type()).unwrap().short_name().into());
        let row = |row: usize| texts.iter().map(|column| column[row].map(String::from)).collect();
        Ok(Answer {
            columns: batch.schema().fields().iter().map(column).collect(),
            rows: (0..batch.num_rows()).map(row).collect(),
        })
    }

    fn theirs(&self, sql: &str) -> Result<Answer, String> {
        let both = futures::future::try_join(self.client.prepare(sql), self.client.simple_query(sql));
        let (statement, messages) = self.runtime.block_on(both).map_err(|error| {
            error.as_db_error().map(|error| format!("error {} {}", error.code().code(), error.message())).unwrap()
        })?;
        // Weir has one type for text.
        let columns =
            statement.columns().iter().map(|it| (it.name().into(), it.type_().name().replace("varchar", "text")));
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|index| row.get(index).map(String::from)).collect())
            }
            _ => None,
        });
        Ok(Answer { columns: columns.collect(), rows: rows.collect() })
    }
}

fn bind(sql: &str, tables: &MemorySchemaProvider) -> Result<Bound> {
    let [Statement::Query(query)] = &weir_dialect::parse(sql)?[..] else {
        return Err(SqlState::NOT_SUPPORTED.error("not a query"));
    };
    weir_dialect::bind(query, &Context { may_hide_plans: true, ..Context::new(tables) })
}

fn is_refusal(error: &SqlError) -> bool {
    [SqlState::NOT_SUPPORTED, SqlState::LIMIT_EXCEEDED].contains(&error.state)
        || error.message.ends_with("more than 38 digits")
}

fn difference(sql: &str, mut ours: Answer, mut theirs: Answer) -> Option<String> {
    if ours.columns != theirs.columns || ours.rows.len() != theirs.rows.len() {
        let [ours, theirs] = [ours, theirs].map(|answer| format!("{} rows of {:?}", answer.rows.len(), answer.columns));
        return Some(format!("PostgreSQL: {theirs}; Weir: {ours}"));
    }
    if !sql.ends_with("-- ordered") {
        ours.rows.sort();
        theirs.rows.sort();
    }
    let is_near = |column: usize, one: &Option<String>, other: &Option<String>| {
        let [one, other] =
            [one, other].map(|text| text.as_ref().and_then(|text| text.parse().ok()).unwrap_or(f64::NAN));
        sql.contains("/* inexact */") && ours.columns[column].1 == "float8" && (one - other).abs() <= one.abs() * 1e-15
    };
    let mut pairs = ours.rows.iter().zip(&theirs.rows);
    let found = pairs.find(|(ours, theirs)| {
        (0..ours.len()).any(|at| ours[at] != theirs[at] && !is_near(at, &ours[at], &theirs[at]))
    });
    found.map(|(ours, theirs)| format!("PostgreSQL: {theirs:?}; Weir: {ours:?}"))
}

/// Counts verdicts, and keeps the bad ones.
#[derive(Default)]
pub struct Tally {
    pub same: usize,
    pub both_fail: usize,
    pub refused: usize,
    /// By subject, so that one fault does not hide the others.
    faults: BTreeMap<String, Vec<String>>,
}

impl Tally {
    /// Returns whether both gave the same answer.
    pub fn note(&mut self, subject: &str, sql: &str, verdict: Verdict) -> bool {
        match &verdict {
            Verdict::Same => self.same += 1,
            Verdict::BothFail => self.both_fail += 1,
            Verdict::Refused(_) => self.refused += 1,
            Verdict::Failed(why) | Verdict::Wrong(why) => {
                self.faults.entry(subject.into()).or_default().push(format!("{sql:.600}\n    {why:.400}"));
            }
        }
        verdict == Verdict::Same
    }

    /// Fails if there was a fault, or if so much was refused that little was compared.
    #[track_caller]
    pub fn finish(mut self) {
        println!("{} same, {} errors in both, {} refused", self.same, self.both_fail, self.refused);
        for (subject, faults) in &mut self.faults {
            faults.sort_by_key(String::len);
            println!("{subject}: {} faults, such as\n  {}", faults.len(), faults[..faults.len().min(2)].join("\n  "));
        }
        assert!(self.faults.is_empty(), "Weir differs from PostgreSQL");
        assert!(self.same > 4 * self.refused, "too little was compared");
    }
}

pub fn random() -> StdRng {
    StdRng::seed_from_u64(std::env::var("WEIR_SEED").map_or(1, |seed| seed.parse().unwrap()))
}

pub fn rounds(usual: usize) -> usize {
    usual * std::env::var("WEIR_ROUNDS").map_or(1, |factor| factor.parse().unwrap())
}

pub fn is_wanted(name: &str) -> bool {
    std::env::var("WEIR_ONLY").map_or(true, |only| only.split(',').any(|wanted| wanted == name))
}
