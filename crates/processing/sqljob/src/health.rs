//! Which views have an answer at the end of an epoch.
//!
//! A row on which an expression fails goes no further, and is counted for its part, with its weight. The change that
//! corrects the row fails in the same way with the opposite weight. At each barrier all workers hear which parts have
//! such rows, and whether anybody is still reading history.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;

use anyhow::Result;
use weir::ledger::{Cells, Row, TableSchema};
use weir::{Emitter, Environment, Pipeline, Stream};
use weir_catalog::Token;
use weir_catalog::job::{EndReserve, Epoch, Generation, JobRelease, SwitchStaged};
use weir_dialect::{SqlError, SqlState};
use weir_engine::report::{Stoppage, StoppedView};
use weir_engine::{BatchOperator, BatchOutput, BatchSetup, Maps};
use weir_runtime::faults::planted;
use weir_sql::views::{StoredView, directory_schema, write_directory};
use weir_views::{Failure, Failures};

use crate::catch_up::CatchUp;
use crate::clocks::JobClocks;
use crate::exchange::{Hashed, deliver};
use crate::graph::Graph;
use crate::lineage::Lineage;
use crate::replacements;
use crate::starts::Origins;

/// What PostgreSQL says of a materialized view that has not been filled.
const NOT_READY: SqlState = SqlState::new("55000");
/// The entry with the sum of a part's weights. It comes back to 0 even if a new release words a failure otherwise.
const TOTAL: &[u8] = &[];
/// Stands among the failed parts of a [`Report`] for an upgrade that waits. Only a job with a reserve says so,
/// and only before cluster version 3, which has [`EndReserve`].
const UPGRADE: usize = usize::MAX;

/// A part, an error that names a row, and that row's weight.
pub(crate) type Failed = (usize, SqlError, i64);

/// The rows that have lately failed in one part.
pub(crate) struct Failing {
    pub part: usize,
    pub rows: Failures,
    emitter: Emitter<Failed>,
}

impl Failing {
    pub fn new(graph: &Graph<'_>, setup: &BatchSetup, part: usize) -> Failing {
        Failing { part, rows: Failures::new(), emitter: setup.emitter(&graph.failures) }
    }

    pub fn report(&mut self) {
        for (Failure { error, row }, weight) in self.rows.drain(..) {
            self.emitter.emit((self.part, error.state.error(format!("{error}, for the row {row}")), weight));
        }
    }
}

/// Why each part has no answer in the epoch that is ending.
#[derive(Clone, Default)]
pub(crate) struct Health(Rc<RefCell<Vec<Option<SqlError>>>>);

impl Health {
    /// Tells whether `part` has an answer, to operators that end an epoch after the [`judge`].
    pub fn of(&self, part: usize) -> Box<dyn Fn() -> bool> {
        let problems = self.0.clone();
        Box::new(move || problems.borrow()[part].is_none() || planted("view-is-shown-without-an-answer"))
    }
}

/// The one row of the ledger's directory of views.
#[derive(Clone, PartialEq)]
pub(crate) struct Directory(String);

impl Row for Directory {
    fn schema() -> TableSchema {
        directory_schema()
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(0).text(&self.0);
    }
}

/// What the directory and the status name.
pub(crate) struct Listed {
    /// Each with its part.
    pub views: Vec<(usize, StoredView)>,
    /// That of the [watermarks](crate::watermarks), if those are in a hidden table.
    pub watermarks: Option<StoredView>,
    /// By its part, the view's name of each output that is staged.
    pub staged: BTreeMap<usize, String>,
}

/// Keeps count of `failures`.
pub(crate) fn judge(
    pipeline: &Pipeline,
    (catch_up, clocks): (&Rc<CatchUp>, &Rc<JobClocks>),
    failures: Stream<Failed>,
    Listed { views, watermarks, staged }: Listed,
    (lineage, origins): (Option<Lineage>, Option<Origins>),
) -> (Health, Stream<Directory>) {
    let ((here, _), health, keying) = (pipeline.share(), Health::default(), catch_up.clone());
    // A part that is dropped and added again begins with no failures.
    let failures = failures.map(move |(part, error, weight)| (keying.key_of(part), (part, error.into_parts(), weight)));
    let failures =
        deliver(failures).map(|(key, (part, error, weight))| (key, (part, SqlError::from_parts(error), weight)));
    let reports = failures.process_batches("failing rows", |setup| Counting {
        counts: setup.minor_maps("counts of failing rows"),
        first: BTreeMap::new(),
        changed: (0..catch_up.parts.len()).collect(),
        catch_up: catch_up.clone(),
        clocks: clocks.clone(),
        staged: staged.keys().copied().collect(),
        workers: pipeline.owners().one_token_each(),
        asks: (here == 0 && !catch_up.is_third).then(|| pipeline.environment().clone()),
    });
    let reports = deliver(reports.map(|report| with_errors(report, SqlError::into_parts)));
    let directory = reports.map(|report| with_errors(report, SqlError::from_parts)).process_batches(
        "health of the views",
        |setup| {
            let unknown =
                |(_, view): &(_, StoredView)| StoppedView { name: view.name.clone(), cause: Stoppage::Unknown };
            let stopped = setup.stopped_views();
            stopped.replace(views.iter().map(unknown).collect());
            Judging {
                stopped,
                reports: Vec::new(),
                health: health.clone(),
                catch_up: catch_up.clone(),
                views,
                watermarks,
                staged,
                generation: pipeline.generation(),
                lineage,
                origins,
                environment: pipeline.environment().clone(),
                epoch: pipeline.first_epoch(),
                writes_directory: here == 0,
                written: None,
            }
        },
    );
    (health, directory)
}

/// Adds to an entry that is a count, and gives the count before. A count of 0 takes no room.
pub(crate) fn add<K: weir::Key>(maps: &mut Maps<K>, key: &K, name: &[u8], weight: i64) -> Result<i64> {
    let before: i64 = maps.get(key, name).map_or(Ok(0), |count| postcard::from_bytes(&count))?;
    let after =
        Some(before + weight).filter(|&after| after != 0).map(|after| postcard::to_stdvec(&after)).transpose()?;
    maps.set(key, name, after.as_ref());
    Ok(before)
}

/// From one worker: a failure of each of its parts that has any, and whether it is still reading history.
type Report<Error = SqlError> = (BTreeMap<usize, Error>, bool);

fn with_errors<A, B>((key, (errors, flag)): (Hashed, Report<A>), change: fn(A) -> B) -> (Hashed, Report<B>) {
    (key, (errors.into_iter().map(|(part, error)| (part, change(error))).collect(), flag))
}

struct Counting {
    /// For each part, the weight of each error.
    counts: Maps<String>,
    first: BTreeMap<usize, SqlError>,
    /// The parts for which `first` may be out of date.
    changed: BTreeSet<usize>,
    catch_up: Rc<CatchUp>,
    clocks: Rc<JobClocks>,
    /// The outputs that are.
    staged: Vec<usize>,
    /// A token of each.
    workers: Vec<Token>,
    /// One worker asks whether an upgrade waits, so that all hear the same.
    asks: Option<Environment>,
}

impl BatchOperator for Counting {
    type Input = (String, Failed);
    type Output = (Hashed, Report);

    fn process(&mut self, failures: Vec<(String, Failed)>, _: &BatchOutput<Self::Output>) -> Result<()> {
        let names = failures.iter().map(|(_, (_, error, _))| postcard::to_stdvec(error));
        let names = names.collect::<Result<Vec<_>, _>>()?;
        failures.iter().zip(&names).for_each(|((key, _), name)| self.counts.will_get(key, name));
        for ((key, (part, _, weight)), name) in failures.iter().zip(&names) {
            add(&mut self.counts, key, name, *weight)?;
            add(&mut self.counts, key, TOTAL, *weight)?;
            self.changed.insert(*part);
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Self::Output>) -> Result<()> {
        let changed = std::mem::take(&mut self.changed).into_iter().map(|part| (part, self.catch_up.key_of(part)));
        let changed = Vec::from_iter(changed.filter(|(_, key)| self.counts.owns(key)));
        changed.iter().for_each(|(_, key)| self.counts.will_get(key, TOTAL));
        for (part, key) in changed {
            self.first.remove(&part);
            if self.counts.get(&key, TOTAL).is_some() {
                let (error, _) = &self.counts.scan(&key, (Bound::Excluded(TOTAL), Bound::Unbounded), false, 1)[0];
                self.first.insert(part, postcard::from_bytes(error)?);
            }
        }
        let is_replaying = self.catch_up.has_past_to_read();
        let mut failed = self.first.clone();
        if !self.staged.is_empty()
            && !is_replaying
            && let Some(error) =
                replacements::failed_trial(&self.clocks).filter(|_| !planted("switch-trusts-a-new-source"))
        {
            failed.extend(self.staged.iter().map(|&part| (part, error.clone())));
        }
        if let Some(meta) = self.asks.as_ref().filter(|_| self.catch_up.has_reserve()).map(|it| it.meta.clone())
            && output.wait(async move { meta.query(JobRelease).await.next.is_some() })
        {
            failed.insert(UPGRADE, NOT_READY.error("an upgrade waits"));
        }
        for token in self.workers.iter().filter(|_| is_replaying || !failed.is_empty()) {
            output.emit((Hashed(token.0), (failed.clone(), is_replaying)));
        }
        Ok(())
    }
}

struct Judging {
    /// For the status. Only the worker that writes the directory lists any.
    stopped: Rc<RefCell<Vec<StoppedView>>>,
    reports: Vec<Report>,
    health: Health,
    catch_up: Rc<CatchUp>,
    views: Vec<(usize, StoredView)>,
    watermarks: Option<StoredView>,
    staged: BTreeMap<usize, String>,
    generation: Generation,
    /// The first epoch uses these up.
    lineage: Option<Lineage>,
    origins: Option<Origins>,
    environment: Environment,
    epoch: Epoch,
    writes_directory: bool,
    written: Option<Directory>,
}

impl BatchOperator for Judging {
    type Input = (Hashed, Report);
    type Output = Directory;

    fn process(&mut self, reports: Vec<(Hashed, Report)>, _: &BatchOutput<Directory>) -> Result<()> {
        self.reports.extend(reports.into_iter().map(|(_, report)| report));
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Directory>) -> Result<()> {
        let is_replaying = self.reports.iter().any(|(_, is_replaying)| *is_replaying);
        let is_behind = |part: usize| is_replaying && self.catch_up.duty(part).is_behind;
        // Nobody can ask a sink for its error, so it fails together with its view.
        let shown_by = |part: usize| self.catch_up.parts[part].view.unwrap_or(part);
        let mut failures = BTreeMap::from_iter(self.reports.drain(..).flat_map(|(failures, _)| failures));
        // Its check may have counted on the reserve.
        let awaits_upgrade = failures.remove(&UPGRADE).is_some();
        let failing = Vec::from_iter(failures.keys().copied());
        let failures = failures.into_iter().filter(|(part, _)| !is_behind(*part));
        let failures = BTreeMap::from_iter(failures.map(|(part, error)| (shown_by(part), error)));
        let mut problems: Vec<Option<SqlError>> = Vec::new();
        let catching_up = NOT_READY.error("it is still catching up from the log");
        for (place, part) in self.catch_up.parts.iter().enumerate() {
            problems.push(match is_behind(place) {
                true => Some(catching_up.clone()),
                false => {
                    let inherited = part.inputs.iter().find_map(|&input| problems[input].as_ref());
                    inherited.or(failures.get(&shown_by(place))).cloned()
                }
            });
        }
        let (meta, ending) = (self.environment.meta.clone(), EndReserve(self.epoch));
        let may_retire = || match self.catch_up.is_third {
            true => output.wait(async move { meta.execute(ending).await }),
            false => !awaits_upgrade,
        };
        self.catch_up.end_epoch(is_replaying, may_retire, &failing, |part| problems[part].is_none());
        let is_whole = self.staged.keys().all(|&part| problems[part].is_none()) || planted("switch-waits-for-no-view");
        if self.writes_directory && !self.staged.is_empty() && is_whole {
            let (meta, switch) = (self.environment.meta.clone(), SwitchStaged(self.generation, self.epoch));
            output.wait(async move { meta.execute(switch).await });
        }
        self.epoch = self.epoch.next();
        let views = &mut self.views;
        if let Some(origins) = self.origins.take().filter(|_| self.writes_directory) {
            origins.list(&self.catch_up, views);
        }
        if let Some(lineage) = self.lineage.take() {
            let is_new = self.catch_up.round() == 1 && self.catch_up.duty(0).is_new;
            let has_new_table = |part| self.catch_up.duty(part).is_new || self.catch_up.duty(part).refills;
            let traced = views.iter_mut().map(|(part, view)| (view, has_new_table(*part)));
            lineage.trace(traced.chain(self.watermarks.iter_mut().map(|view| (view, true))).collect(), is_new, output);
        }
        let shown = views.iter().map(|(part, view)| (part, &view.name));
        let stopped = shown.chain(&self.staged).filter(|_| self.writes_directory).filter_map(|(part, name)| {
            let problem = problems[*part].as_ref()?;
            let cause = if *problem == catching_up { Stoppage::CatchingUp } else { Stoppage::failed(problem) };
            Some(StoppedView {
                name: name.clone(),
                cause: if self.staged.contains_key(part) { cause.staged() } else { cause },
            })
        });
        // A sink comes right after its view.
        let mut stopped = Vec::from_iter(stopped);
        stopped.dedup_by(|one, other| one.name == other.name && one.cause == other.cause);
        self.stopped.replace(stopped);
        for &part in self.staged.keys().filter(|_| !planted("staged-output-holds-nothing-back")) {
            problems[part] = Some(catching_up.clone());
        }
        if self.writes_directory {
            for (part, StoredView { name, problem, .. }) in views.iter_mut() {
                *problem = problems[*part].as_ref().map(|it| it.state.error(format!("\"{name}\" has no answer: {it}")));
            }
            let directory = Directory(write_directory(views.iter().map(|(_, view)| view).chain(&self.watermarks))?);
            if self.written.replace(directory.clone()).as_ref() != Some(&directory) {
                output.emit(directory);
            }
        }
        self.health.0.replace(problems);
        Ok(())
    }
}
