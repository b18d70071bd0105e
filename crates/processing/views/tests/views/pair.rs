//! The same sources, views and changes in a `Runner` and in PostgreSQL.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::catalog::MemorySchemaProvider;
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionConfig;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sqlparser::ast::Statement;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};
use weir_dialect::{Context, Limits, Room};
use weir_servers::postgres::Server;
use weir_views::{Changes, Message, Plan, Runner};

use crate::records::{Row, View};

/// Their columns and types. `log` only grows, and the others have the primary key `id`.
const SOURCES: [&str; 3] = ["log", "a", "b"];
const COLUMNS: [(&str, &str); 6] =
    [("id", "bigint"), ("k", "integer"), ("n", "numeric(10, 2)"), ("m", "numeric"), ("t", "text"), ("f", "float8")];

pub struct Postgres {
    runtime: Runtime,
    client: Client,
    _server: Server,
}

pub struct Pair<'a> {
    postgres: &'a Postgres,
    pub runner: Runner,
    /// As PostgreSQL is asked them.
    pub queries: Vec<String>,
    views: Vec<View>,
    /// Decides how an epoch's messages are ordered and cut.
    chance: StdRng,
    records: BTreeMap<String, Vec<(String, i64)>>,
    /// The same, since the first epoch.
    history: BTreeMap<String, Vec<(String, i64)>>,
    /// Of equal values such as `1.0` and `1.00`, either system may pick either.
    pub ignores_scales: bool,
    /// An epoch reaches an operator in up to so many pieces.
    pub most_pieces: usize,
    /// How often the last epoch read or wrote an entry.
    pub accesses: u64,
}

pub fn job(queries: &[String]) -> String {
    let sources = SOURCES.map(|name| format!("CREATE SOURCE {name} ({}) WITH (topic = '{name}');\n", columns(name)));
    let views = queries.iter().enumerate().map(|(at, query)| format!("CREATE MATERIALIZED VIEW v{at} AS {query};\n"));
    sources.into_iter().chain(views).collect()
}

fn columns(source: &str) -> String {
    let key = if source == "log" { "" } else { ", PRIMARY KEY (id)" };
    COLUMNS.map(|(name, kind)| format!("{name} {kind}")).join(", ") + key
}

impl Postgres {
    pub fn start() -> Self {
        let server = Server::start("fsync = off\njit = off");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let address = format!("host=127.0.0.1 port={} user=weir", server.port);
        let (client, connection) = runtime.block_on(tokio_postgres::connect(&address, NoTls)).unwrap();
        runtime.spawn(connection);
        Self { runtime, client, _server: server }
    }

    /// With empty sources, and a view for each query.
    pub fn pair(&self, queries: &[impl ToString]) -> Pair<'_> {
        self.pair_with_seed(queries, 0)
    }

    /// With most seeds, batches and bags are so small that a few rows fill them.
    pub fn pair_with_seed(&self, queries: &[impl ToString], seed: u64) -> Pair<'_> {
        self.pair_with_views("", queries, seed)
    }

    /// The queries may read the plain views that the statements `views` make.
    pub fn pair_with_views(&self, views: &str, queries: &[impl ToString], seed: u64) -> Pair<'_> {
        for name in SOURCES {
            self.run(&format!("DROP TABLE IF EXISTS {name} CASCADE; CREATE TABLE {name} ({})", columns(name))).unwrap();
        }
        let queries = Vec::from_iter(queries.iter().map(ToString::to_string));
        self.run(views).unwrap();
        let text = job(&queries).replacen("CREATE MATERIALIZED", &format!("{views}CREATE MATERIALIZED"), 1);
        let plan = Plan::new(&text).unwrap_or_else(|error| panic!("{error}: {queries:?}"));
        let (plan, mut chance) = (Plan::from_bytes(&plan.to_bytes()).unwrap(), StdRng::seed_from_u64(seed));
        let [batch_rows, inline_bytes] = [[1, 5, 2048], [0, 40, 256]].map(|sizes| *sizes.choose(&mut chance).unwrap());
        let (runner, views) =
            (Runner::with_sizes(plan, batch_rows, inline_bytes), vec![View::default(); queries.len()]);
        Pair {
            postgres: self,
            runner,
            queries,
            views,
            chance,
            records: BTreeMap::new(),
            history: BTreeMap::new(),
            ignores_scales: false,
            most_pieces: 3,
            accesses: 0,
        }
    }

    /// The rows, or the error's code.
    fn run(&self, sql: &str) -> Result<Vec<Row>, String> {
        let messages = self.runtime.block_on(self.client.simple_query(sql));
        let rows = messages.map_err(|error| error.code().unwrap().code().to_owned())?.into_iter();
        let rows = rows.filter_map(|message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None });
        Ok(rows.map(|row| (0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect()).collect())
    }
}

impl Pair<'_> {
    /// Adds a row, or replaces the one with its `id`. Columns that `values` leaves out are `NULL`.
    pub fn put(&mut self, source: &str, values: &str) -> &mut Self {
        if source != "log" {
            let id = values.split(',').next().unwrap();
            self.postgres.run(&format!("DELETE FROM {source} WHERE id = {id}")).unwrap();
        }
        let row = self.record(source, values, 1);
        self.postgres.run(&format!("INSERT INTO {source} VALUES {row}")).unwrap();
        self
    }

    pub fn delete(&mut self, source: &str, id: i64) -> &mut Self {
        self.postgres.run(&format!("DELETE FROM {source} WHERE id = {id}")).unwrap();
        self.record(source, &id.to_string(), -1);
        self
    }

    fn record(&mut self, source: &str, values: &str, weight: i64) -> String {
        let values = values.split(',').chain(std::iter::repeat("NULL"));
        let values = Vec::from_iter(values.zip(COLUMNS).map(|(value, (_, kind))| format!("({value})::{kind}")));
        let row = format!("({})", values.join(", "));
        for records in [&mut self.records, &mut self.history] {
            records.entry(source.into()).or_default().push((row.clone(), weight));
        }
        row
    }

    pub fn run_epoch(&mut self) {
        let records =
            std::mem::take(&mut self.records).into_iter().map(|(name, rows)| (name, self.batch(&rows))).collect();
        let deliver = &mut |mut messages: Vec<Message>| {
            messages.shuffle(&mut self.chance);
            messages
                .chunks(messages.len().div_ceil(self.chance.random_range(1..=self.most_pieces)))
                .map(Vec::from)
                .collect()
        };
        let before = self.runner.accesses();
        let changes = self.runner.run_epoch_in_pieces(&records, deliver);
        self.accesses = self.runner.accesses() - before;
        for (at, (view, query)) in self.views.iter_mut().zip(&self.queries).enumerate() {
            let name = format!("v{at}");
            let rows = view.change(&changes[&name]).rows();
            if let Some(key) = &self.runner.plan().relations.iter().find(|it| it.name == name).unwrap().key {
                let keys = BTreeSet::from_iter(rows.iter().map(|row| Vec::from_iter(key.iter().map(|&it| &row[it]))));
                assert_eq!(keys.len(), rows.len(), "{key:?} is no key of {query}");
            }
            if let Some(restated) = self.runner.restate(&name) {
                assert_eq!(View::default().change(&restated), view, "restated: {query}");
            }
        }
    }

    /// Ends the epoch, and compares every view. Gives how many rows they have in all.
    pub fn check(&mut self) -> usize {
        self.run_epoch();
        let mut compared = 0;
        for (at, (query, view)) in self.queries.iter().zip(&self.views).enumerate() {
            let (name, normal) =
                (format!("v{at}"), |row: Row| if self.ignores_scales { without_scales(row) } else { row });
            let ours =
                self.runner.failure(&name).map_or(Ok(view.rows()), |failure| Err(failure.error.state.code().into()));
            let [ours, theirs] = [ours, self.postgres.run(query)].map(|answer| {
                let mut rows = Vec::from_iter(answer?.into_iter().map(normal));
                rows.sort();
                Ok::<_, String>(rows)
            });
            assert_eq!(ours, theirs, "{query}");
            compared += ours.map_or(0, |rows| rows.len());
        }
        compared
    }

    /// Ends the epoch, and compares rows and failures with a new runner that gets all records at once. Gives how many views fail.
    pub fn check_against_one_epoch(&mut self) -> usize {
        self.run_epoch();
        let mut fresh = Runner::new(self.runner.plan().clone());
        let all = fresh.run_epoch(&self.history.iter().map(|(name, rows)| (name.clone(), self.batch(rows))).collect());
        let fails = |&(at, query): &(usize, &String)| {
            let name = format!("v{at}");
            assert_eq!(*View::default().change(&all[&name]), self.views[at], "{query}");
            assert_eq!(fresh.failure(&name), self.runner.failure(&name), "{query}");
            fresh.failure(&name).is_some()
        };
        self.queries.iter().enumerate().filter(fails).count()
    }

    fn batch(&self, rows: &[(String, i64)]) -> Changes {
        let sql = format!("VALUES {}", Vec::from_iter(rows.iter().map(|(row, _)| &**row)).join(", "));
        let casts = COLUMNS.map(|(name, kind)| format!("({name}::text)::{kind}")).join(", ");
        let sql = format!("SELECT {casts} FROM ({sql}) AS v ({})", COLUMNS.map(|(name, _)| name).join(", "));
        let [Statement::Query(query)] = &weir_dialect::parse(&sql).unwrap()[..] else { unreachable!() };
        let tables = &MemorySchemaProvider::new();
        let context = Context::new(tables);
        let limits = Limits {
            threads: 1,
            memory_bytes: 1 << 30,
            disk_bytes: 0,
            spared_disk_bytes: 0,
            folder: Default::default(),
        };
        let session = weir_dialect::session(SessionConfig::new(), Room::new(limits)).build();
        let batches = self.postgres.runtime.block_on(async {
            let plan = weir_dialect::bind(query, &context).unwrap().plan;
            collect(weir_dialect::prepare(plan, &session, &session.task_ctx()).await?, session.task_ctx()).await
        });
        Changes {
            columns: batches.unwrap()[0].columns().into(),
            weights: rows.iter().map(|(_, weight)| *weight).collect(),
        }
    }
}

fn without_scales(row: Row) -> Row {
    let trim =
        |text: String| if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.').into() } else { text };
    row.into_iter().map(|value| value.map(trim)).collect()
}
