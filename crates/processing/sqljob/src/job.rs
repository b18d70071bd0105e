//! A job's plan, and the names of what it stores.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use weir::Pipeline;
use weir::ledger::{ColumnType, TableSchema};
use weir_catalog::ledger::WATERMARKS;
use weir_catalog::log::check_topic_name;
use weir_engine::Waiver;
use weir_sql::views::{HIDDEN, StoredColumn, StoredView};
use weir_views::{Deadline, Plan, Relation, RelationKind, Role};

use crate::catch_up::{NO_PARTIAL_PAST, whole_parts};
use crate::order::{Order, keyed_topics};
use crate::rejects::REJECTS;
use crate::reserve::{FormerJob, Reserve};
use crate::{provenance, staging, watermarks};

/// Begins a stored job. The plan inside has a version of its own.
const HEADING: &str = "weir-sql-1:";
/// Begins one that is followed by its [`Inheritance`], which takes cluster version 2.
const HEIRS_HEADING: &str = "weir-sql-2:";
/// Begins one that is also followed by the job that it is staged beside, which takes cluster version 3.
const STAGED_HEADING: &str = "weir-sql-3:";
/// A process is given the job in one variable of its environment, and Linux allows 128 KiB for each.
const MOST_STORED_BYTES: usize = 120 << 10;
/// The engine numbers a job's stages with one byte.
const MOST_EXCHANGES_IN_A_ROW: usize = 200;
/// That of the job with which a cluster starts.
pub(crate) const FIRST_RELEASE: u64 = 1;

/// A job in SQL that has been planned, and can run.
#[derive(Clone, Serialize, Deserialize)]
pub struct SqlJob {
    plan: Vec<u8>,
    /// The stored name of each view and sink, by all that decides its rows.
    ///
    /// A name passes only from one job to its direct successor, so a table never misses an epoch.
    /// A sink that an upgrade has added also has its first name here, under [`first_name_of`] its topic.
    /// From cluster version 4 on, so has the table of its [watermarks].
    names: BTreeMap<String, String>,
    names_made: u64,
    views: BTreeSet<String>,
    /// Some of what its upgrade has dropped, by name. Before 0.4.0, a bare topic stood for its expired records.
    partial_topics: BTreeSet<String>,
    /// The topics of its sinks.
    sinks: BTreeSet<String>,
    /// Those whose sinks have been removed, so that nobody knows any longer which rows they hold.
    former_sinks: BTreeSet<String>,
    #[serde(skip)]
    inheritance: Inheritance,
    /// The job whose views serve while this one is [staged](staging).
    #[serde(skip)]
    serving: Option<Box<SqlJob>>,
}

/// What a job keeps of earlier ones, in case an upgrade brings them back.
#[doc(hidden)]
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    reserve: Reserve,
    /// The topics that any of them has read with a primary key.
    keyed_topics: BTreeSet<String>,
}

/// A materialized view, or a sink.
#[derive(Clone)]
pub(crate) struct Output {
    /// The node that gives its changes.
    pub node: usize,
    /// A sink has the name of a table too, but no table.
    pub view: StoredView,
    pub topic: Option<String>,
    /// All that decides its rows.
    pub signature: String,
    /// The name of its state, which is that of the first table that had this state.
    pub state: String,
    /// The release that added this sink. Its topic may have been deleted since any earlier one.
    pub first_release: u64,
    /// It is in reserve, and writes nothing.
    pub is_former: bool,
    /// It writes nothing until the upgrade that adds it has switched.
    pub is_staged: bool,
    /// When it stops counting the copies of a row.
    pub deadline: Option<Deadline>,
}

impl Output {
    /// Whether its state has all of its rows. One with a key gets them from the state of some node.
    pub fn holds_its_rows(&self) -> bool {
        self.view.key.is_none() && self.deadline.is_none()
    }
}

impl SqlJob {
    /// Plans `statements`, or says what is wrong with them. The job takes over from `previous` as the cluster's `release`.
    pub fn plan(statements: &str, previous: Option<&SqlJob>, release: u64) -> Result<SqlJob> {
        let plans = Vec::from_iter(previous.map(SqlJob::with_others).transpose()?.into_iter().flatten().map(|it| it.0));
        let (earlier, plan) = (plans.first(), Plan::after_all(&plans, statements)?);
        check_shape(&plan)?;
        let (mut names, mut names_made) = (BTreeMap::new(), previous.map_or(0, |it| it.names_made));
        let outputs = outputs(&plan, |view, signature| {
            let previous = previous.filter(|_| !earlier.iter().any(|earlier| view.moves_a_name(earlier)));
            let name = previous.and_then(|it| it.serving().names.get(signature).or(it.names.get(signature)));
            let name = name.cloned().unwrap_or_else(|| {
                names_made += 1;
                format!("{HIDDEN}{release}_{names_made}")
            });
            Some(names.entry(signature.to_owned()).or_insert(name).clone())
        })?;
        ensure!(!outputs.is_empty(), "the job would show nothing: add a CREATE MATERIALIZED VIEW");
        let serving = previous.map(SqlJob::serving);
        for (topic, output) in outputs.iter().filter_map(|it| Some((it.topic.as_ref()?, it))) {
            let first = match serving.filter(|it| it.sinks.contains(topic)) {
                Some(serving) => serving.names.get(&first_name_of(topic)),
                None => Some(&output.view.table).filter(|_| release > 0),
            };
            names.extend(first.map(|first| (first_name_of(topic), first.clone())));
        }
        let views = outputs.into_iter().map(|output| output.view.name).collect();
        let (sinks, partial_topics) = (plan.sinks.iter().map(|sink| sink.topic.clone()).collect(), BTreeSet::new());
        let former_sinks = serving.map(|it| &it.former_sinks | &(&it.sinks - &sinks)).unwrap_or_default();
        let (plan, inheritance) = (plan.to_bytes(), Inheritance::default());
        let job =
            SqlJob { plan, names, names_made, views, partial_topics, sinks, former_sinks, inheritance, serving: None };
        let job = job.traced(previous, release <= FIRST_RELEASE)?;
        ensure!(job.store().len() <= MOST_STORED_BYTES, "the plan is too large: put long lists of values in a source");
        Ok(job)
    }

    /// Notes what the upgrade from the `previous` job `drops`, and refuses whatever would let a view lack records.
    /// Refuses a sink to the topic of a former one, unless it drops the earlier records of that.
    pub fn dropping(self, previous: Option<&SqlJob>, drops: &BTreeSet<String>) -> Result<SqlJob> {
        let nodes = |job: &SqlJob| anyhow::Ok(BTreeSet::from_iter(job.read()?.0.nodes.iter().map(|node| node.id)));
        let adds_nothing = match previous {
            Some(previous) => nodes(&self)?.is_subset(&nodes(previous)?) && self.names_made == previous.names_made,
            None => false,
        };
        let mut partial_topics = BTreeSet::new();
        for waiver in drops.iter().filter_map(|drop| Waiver::of_records(drop)) {
            match waiver {
                Waiver::Expired(_) | Waiver::ReusedIds(_) => bail!(
                    "`{}` would let views lack records, and nothing would show that. Leave it out. {NO_PARTIAL_PAST}",
                    waiver.option()
                ),
                Waiver::Compacted(_) => ensure!(
                    adds_nothing,
                    "`{}` is only for a job that has stopped at such records, and with the file that it runs. New and \
                     changed views cannot do without them. {NO_PARTIAL_PAST}",
                    waiver.option()
                ),
                _ => _ = partial_topics.insert(waiver.to_string()),
            }
        }
        for topic in self.sinks.intersection(&self.former_sinks) {
            ensure!(
                Waiver::EarlierRecords(topic).is_in(drops),
                "a sink that was removed has written to the topic '{topic}', and a new one would not delete the rows \
                 that have gone since. Use another topic, or delete this one and give `{}`",
                Waiver::EarlierRecords(topic).option()
            );
        }
        Ok(SqlJob { partial_topics, former_sinks: &self.former_sinks - &self.sinks, ..self })
    }

    /// From cluster version 4 on: gives it a new table of watermarks, if that of the `previous` job may have a row that
    /// this `release` would leave standing.
    pub fn renewing_watermarks(mut self, previous: Option<&SqlJob>, release: u64) -> Result<SqlJob> {
        let names_in = |job: &SqlJob| anyhow::Ok(BTreeSet::from_iter(watermarks::rows_of(&job.read()?.0).into_keys()));
        let serving = previous.map(SqlJob::serving);
        let (old, new) = (serving.map(names_in).transpose()?.unwrap_or_default(), names_in(&self)?);
        // Nothing says what the jobs before the first with such a name have left there, unless there was just one.
        let is_first_change = serving.is_some() && release <= FIRST_RELEASE + 1;
        let table = match serving.and_then(|it| it.names.get(WATERMARKS)) {
            None if release <= FIRST_RELEASE || old.is_empty() && new.is_empty() => return Ok(self),
            Some(table) if old.is_subset(&new) => table.clone(),
            None if old.is_subset(&new) && is_first_change => WATERMARKS.to_owned(),
            _ => format!("{HIDDEN}{release}_{WATERMARKS}"),
        };
        self.names.insert(WATERMARKS.to_owned(), table);
        Ok(self)
    }

    /// The hidden table that is shown as `watermarks`, unless the table of that name will do.
    fn watermarks_table(&self) -> Option<&String> {
        self.names.get(WATERMARKS).filter(|table| *table != WATERMARKS && !self.views.contains(WATERMARKS))
    }

    /// Has it follow the `previous` job at cluster version 3. It is staged if it changes a view or a sink, unless the upgrade
    /// `drops` the way back.
    ///
    /// `parts` is the state `the job's parts` as JSON, if the previous job has taken over and that could be read.
    pub fn succeeding(mut self, previous: &SqlJob, parts: Option<&str>, drops: &BTreeSet<String>) -> Result<SqlJob> {
        let (serving, whole) = (previous.serving(), parts.map(whole_parts).transpose()?);
        let (old, Inheritance { reserve, .. }) = (serving.read()?, &serving.inheritance);
        let running = || reserve.hand_on((&old.0, &old.1), (&old.0, &old.1), whole.as_ref());
        if previous.serving.is_none() && !running()?.jobs.is_empty() {
            return self.inheriting(previous, parts, drops);
        } else if Waiver::WayBack.is_in(drops) || !staging::changes_any(&old.1, &self.read()?.1, whole.as_ref()) {
            return self.inheriting(previous, parts, &[Waiver::WayBack.to_string()].into());
        }
        staging::check_sinks(&self.read()?.0, &old.0)?;
        let mut states = reserve.states.clone();
        states.retain(|table, _| self.has_table(table));
        self.serving = Some(Box::new(serving.clone()));
        self.inherit(previous, Reserve { jobs: Vec::new(), states })
    }

    /// The same at cluster version 2, where it keeps the way back in a reserve.
    pub fn inheriting(self, previous: &SqlJob, parts: Option<&str>, drops: &BTreeSet<String>) -> Result<SqlJob> {
        let serving = previous.serving();
        let (old, new, whole) = (serving.read()?, self.read()?, parts.map(whole_parts).transpose()?);
        let mut reserve = serving.inheritance.reserve.hand_on((&old.0, &old.1), (&new.0, &new.1), whole.as_ref())?;
        reserve.jobs.retain(|_| !Waiver::WayBack.is_in(drops));
        // An output that was staged has a state of its own.
        reserve.states.retain(|table, _| serving.has_table(table) || !previous.has_table(table));
        self.inherit(previous, reserve)
    }

    fn inherit(mut self, previous: &SqlJob, reserve: Reserve) -> Result<SqlJob> {
        let serving = previous.serving();
        let keyed_topics = &serving.inheritance.keyed_topics | &keyed_topics(&serving.read()?.0);
        self.inheritance = Inheritance { reserve, keyed_topics };
        // It may have taken over states.
        self = self.traced(Some(previous), false)?;
        ensure!(
            self.store().len() <= MOST_STORED_BYTES,
            "the plan is too large to keep the old views until the changed ones have caught up. Change fewer at once, \
             or do without the old ones with `{}`",
            Waiver::WayBack.option()
        );
        Ok(self)
    }

    fn has_table(&self, table: &str) -> bool {
        self.names.values().any(|name| name == table)
    }

    /// The job whose views can be read while this one runs.
    pub fn serving(&self) -> &SqlJob {
        self.serving.as_deref().unwrap_or(self)
    }

    /// What runs once it has switched, if it is staged.
    pub fn switched(&self) -> Option<SqlJob> {
        self.serving.is_some().then(|| SqlJob { serving: None, ..self.clone() })
    }

    /// Notes where its parts come from. Without a `previous` job in SQL, it may be the cluster's `first`.
    fn traced(self, previous: Option<&SqlJob>, is_first: bool) -> Result<SqlJob> {
        let (forerunners, (mut plan, outputs)) = (previous.map(SqlJob::with_others).transpose()?, self.read()?);
        plan.provenance = Some(provenance::trace(&forerunners.unwrap_or_default(), (&plan, &outputs), is_first));
        Ok(SqlJob { plan: plan.to_bytes(), ..self })
    }

    /// Whether its statements use what 0.3.0 could not run.
    pub fn needs_version_3(&self) -> Result<bool> {
        Ok(Plan::from_bytes(&self.plan)?.needs_version_3())
    }

    /// Whether no release before 0.4.0 could run it.
    pub fn needs_version_4(&self) -> Result<bool> {
        Ok(Plan::from_bytes(&self.plan)?.needs_version_4())
    }

    /// The views of its `statements` that go on as an earlier release has planned them, unlike this one.
    pub fn outdated_views(&self, statements: &str) -> Result<BTreeSet<String>> {
        Ok(Plan::from_bytes(&self.plan)?.outdated_views(statements))
    }

    /// What the catalog keeps.
    pub fn store(&self) -> String {
        let (heading, bytes) = match &self.serving {
            Some(old) => (STAGED_HEADING, postcard::to_stdvec(&(self, &self.inheritance, old, &old.inheritance))),
            None if self.inheritance == Inheritance::default() => (HEADING, postcard::to_stdvec(self)),
            None => (HEIRS_HEADING, postcard::to_stdvec(&(self, &self.inheritance))),
        };
        let bytes = bytes.expect("a vector takes every write");
        heading.to_owned() + &BASE64_STANDARD.encode(zstd::encode_all(&bytes[..], 9).expect("so it does here"))
    }

    /// Reads that, and plans nothing again.
    pub fn load(stored: &str) -> Result<SqlJob> {
        let mut headings = [HEADING, HEIRS_HEADING, STAGED_HEADING].into_iter();
        let found = headings.find_map(|heading| Some((heading, stored.strip_prefix(heading)?)));
        let (heading, text) = found.context("a later release of Weir has planned the job")?;
        let bytes = zstd::decode_all(&BASE64_STANDARD.decode(text)?[..])?;
        let (mut job, mut rest): (SqlJob, _) = postcard::take_from_bytes(&bytes)?;
        if heading != HEADING {
            (job.inheritance, rest) = postcard::take_from_bytes(rest)?;
        }
        if heading == STAGED_HEADING {
            let (serving, inheritance) = postcard::from_bytes(rest)?;
            job.serving = Some(Box::new(SqlJob { inheritance, ..serving }));
        }
        Plan::from_bytes(&job.plan)?;
        Ok(job)
    }

    /// The names of its materialized views.
    pub fn views(&self) -> &BTreeSet<String> {
        &self.views
    }

    /// For each view that something else may read, by the name of its table: a sentence that says what does.
    pub fn readers(&self) -> Result<BTreeMap<String, String>> {
        let (plan, outputs) = self.serving().read()?;
        let views = outputs.into_iter().filter(|it| it.topic.is_none()).map(|it| it.view);
        let read = views.filter_map(|it| Some((it.table, reader_of(&plan, plan.relation(&it.name)?)?)));
        let own = self.serving().watermarks_table().map(|it| (it.clone(), "the job keeps its watermarks there".into()));
        Ok(read.chain(own).collect())
    }

    /// Whether it writes to any topic.
    pub fn has_sinks(&self) -> bool {
        !self.sinks.is_empty()
    }

    /// Lays the job out, as the function of a job in Rust does.
    pub fn lay_out(&self, pipeline: &Pipeline) {
        self.lay_out_by(Order::of(pipeline), pipeline);
    }

    /// The same, for a test that has no other log than the simulator's.
    #[doc(hidden)]
    pub fn lay_out_by(&self, order: Order, pipeline: &Pipeline) {
        let has_ledger = pipeline.environment().connections.postgres.is_none();
        assert!(has_ledger, "a job in SQL writes to Weir's own ledger, and cannot have the setting `postgres`");
        let (plan, outputs) = self.read().expect("it has been checked");
        let serving = self.serving.as_ref().map(|it| it.read().expect("so has that"));
        let is_first_job = pipeline.environment().meta.job().is_first();
        for topic in staging::repeating_topics(&plan, serving.as_ref().map(|it| &it.0), is_first_job) {
            pipeline.tolerate(&topic, weir::Hazard::Repeats);
        }
        let parts = match serving {
            Some(serving) => staging::beside((plan, outputs), serving),
            None => self.inheritance.reserve.beside(plan, outputs).expect("so has its reserve"),
        };
        let (drops, once_keyed) = (&self.partial_topics, &self.inheritance.keyed_topics);
        crate::graph::lay_out(pipeline, parts, (drops, once_keyed), self.serving().watermarks_table(), order);
    }

    /// The plan and outputs of the job that serves, then those in its reserve, newest first, and then any that are staged.
    fn with_others(&self) -> Result<Vec<(Plan, Vec<Output>)>> {
        let reserve = self.serving().inheritance.reserve.jobs.iter().rev().map(FormerJob::read);
        [self.serving().read()].into_iter().chain(reserve).chain(self.serving.iter().map(|_| self.read())).collect()
    }

    fn read(&self) -> Result<(Plan, Vec<Output>)> {
        let plan = Plan::from_bytes(&self.plan)?;
        let mut outputs = outputs(&plan, |_, signature| self.names.get(signature).cloned())?;
        for output in &mut outputs {
            self.inheritance.reserve.states.get(&output.state).inspect(|state| output.state.clone_from(state));
            let first_name = output.topic.as_ref().and_then(|topic| self.names.get(&first_name_of(topic)));
            output.first_release = first_name.map_or(0, |name| release_in(name));
        }
        Ok((plan, outputs))
    }
}

fn first_name_of(topic: &str) -> String {
    format!("first sink to {topic}")
}

/// The release that gave a view or a sink this stored `name`.
pub(crate) fn release_in(name: &str) -> u64 {
    let release = name.strip_prefix(HIDDEN).and_then(|rest| rest.split_once('_')?.0.parse().ok());
    release.expect("every stored name has one")
}

fn check_shape(plan: &Plan) -> Result<()> {
    let (mut depths, mut topics) = (Vec::new(), Vec::new());
    for node in &plan.nodes {
        let before = node.inputs.iter().map(|&input| depths[input]).max().unwrap_or(0);
        ensure!(before < MOST_EXCHANGES_IN_A_ROW, "a row may pass {MOST_EXCHANGES_IN_A_ROW} joins and groups at most");
        depths.push(before + usize::from(matches!(node.role(), Role::Keyed)));
        if let Role::Source(source) = node.role() {
            topics.push(&source.topic);
        }
    }
    let is_taken = plan.relation(WATERMARKS).is_some_and(|it| it.kind == RelationKind::MaterializedView);
    ensure!(
        !(is_taken && plan.has_clocks()),
        "a job with a watermark or now() has a table \"{WATERMARKS}\": rename the view"
    );
    ensure!(!topics.is_empty(), "the job would read nothing: add a CREATE SOURCE");
    topics.extend(plan.sinks.iter().map(|sink| &sink.topic));
    topics.into_iter().try_for_each(|topic| check_topic_name(topic))?;
    Ok(())
}

/// Signatures are stored, so their form must not change.
pub(crate) fn outputs(plan: &Plan, mut name_of: impl FnMut(&Relation, &str) -> Option<String>) -> Result<Vec<Output>> {
    let (mut outputs, nullable) = (Vec::new(), plan.nullable_columns());
    for relation in plan.relations.iter().filter(|it| it.kind == RelationKind::MaterializedView) {
        let columns = columns_of(relation).with_context(|| format!("the ledger cannot hold \"{}\"", relation.name))?;
        let sinks = plan.sinks.iter().filter(|sink| sink.view == relation.name);
        for topic in [None].into_iter().chain(sinks.map(|sink| Some(sink.topic.clone()))) {
            let node = if topic.is_some() { relation.node_for_readers() } else { relation.node };
            let (name, key, id) = (relation.name.clone(), relation.key.clone(), plan.nodes[node].id);
            let fields = topic.as_ref().map(|_| Vec::from_iter(columns.iter().map(|column| &column.name)));
            let signature = serde_json::to_string(&(topic.as_ref().unwrap_or(&name), fields, format!("{id:x}"), &key))?;
            let state = name_of(relation, &signature).context("the job lacks a name")?;
            let (table, columns) = (state.clone(), columns.clone());
            let key_may_be_null = key.iter().flatten().any(|&column| nullable[relation.node][column]);
            let (problem, changed_in, sources, read_by) = Default::default();
            let view = StoredView { name, table, columns, key, problem, changed_in, key_may_be_null, sources, read_by };
            outputs.push(Output {
                node,
                view,
                topic,
                signature,
                state,
                first_release: 0,
                is_former: false,
                is_staged: false,
                deadline: relation.deadline.clone(),
            });
        }
    }
    Ok(outputs)
}

/// Says which sink or materialized view reads `view`, if any does.
fn reader_of(plan: &Plan, view: &Relation) -> Option<String> {
    if let Some(sink) = plan.sinks.iter().find(|sink| sink.view == view.name) {
        return Some(format!("the sink to `{}` reads it", sink.topic));
    } else if let Some(readers) = &plan.readers {
        return readers.get(&view.name).map(|reader| format!("the view `{reader}` reads it"));
    }
    // Its nodes do not tell: a reader may have been merged with the view's own query.
    let mut later = plan.relations.iter().skip_while(|it| it.name != view.name).skip(1);
    later.find(|it| it.kind == RelationKind::MaterializedView).map(|other| {
        format!(
            "an earlier release has planned the job, and did not note which views read which. Run `weir upgrade` with \
             the job's file first. The view `{}` may read it",
            other.name
        )
    })
}

fn columns_of(Relation { name, schema, .. }: &Relation) -> Result<Vec<StoredColumn>> {
    TableSchema::new(name).column("any", ColumnType::Text).validate().map_err(|problem| anyhow!(problem))?;
    ensure!(name != REJECTS && !name.starts_with(HIDDEN), "the ledger uses that name itself; choose another");
    let mut columns = Vec::new();
    for (name, kind) in schema.fields().iter().map(|field| (field.name(), field.data_type())) {
        ensure!(
            name != "epoch" && name != "deleted",
            "the ledger adds a column \"{name}\" itself; rename yours with AS"
        );
        columns.push(StoredColumn::new(name, kind).with_context(|| format!("cast the column \"{name}\" to text"))?);
    }
    Ok(columns)
}
