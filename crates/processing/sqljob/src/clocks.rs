//! Each epoch's watermarks and its `now()`, on which all workers agree.
//!
//! At a barrier every worker tells every other how far its partitions have got, and what [time](crate::now) it is. Each
//! works out the same values, before any operator that needs them ends the epoch. The checkpoint and
//! [a table](crate::watermarks) keep them.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use weir::{Data, Environment, Pipeline, Stream};
use weir_catalog::Token;
use weir_engine::{BatchOperator, BatchOutput};
use weir_runtime::faults::planted;
use weir_views::{Clock, Clocks, Plan};

use crate::catch_up::{CatchUp, name_of_id};
use crate::exchange::{Hashed, deliver};
use crate::lateness::{Lateness, Reached};
use crate::now::Now;
use crate::progress::Marks;
use crate::quiet::Quiet;
use crate::replacements::{self, Succession};
use crate::watermarks::Published;

/// From one worker.
#[derive(Clone, Serialize, Deserialize, Data)]
struct Report {
    /// For each source that has a watermark, by its part.
    reached: BTreeMap<usize, Reached>,
    now: i64,
    is_replaying: bool,
}

/// All that workers of cluster version 3 tell each other of that.
type ShortReport = (BTreeMap<usize, (Option<(i64, u32)>, i64)>, i64);

/// A job's clocks, on one worker.
pub(crate) struct JobClocks {
    /// By part, the sources that have watermarks.
    pub sources: BTreeMap<usize, Lateness>,
    /// By topic, if any source of that has `idle_after`.
    pub quiet: BTreeMap<String, Rc<Quiet>>,
    /// Each with the parts that depend on its past, and its value in the checkpoint.
    kept: BTreeMap<Clock, (Vec<usize>, Marks)>,
    /// The sources that take the place of others, from cluster version 4 on.
    pub successions: Vec<Succession>,
    values: OnceCell<RefCell<Clocks>>,
    catch_up: Rc<CatchUp>,
}

/// Where the checkpoint has the value of `clock`.
pub(crate) fn marks_of(pipeline: &Pipeline, clock: Clock) -> Marks {
    match clock {
        Clock::Watermark(id) => Marks::new(pipeline, format!("the watermark of {}", name_of_id(id))),
        Clock::Now => Marks::new(pipeline, "now".into()),
    }
}

pub(crate) fn value_in(marks: &Marks) -> Option<i64> {
    marks.get(0).filter(|it| *it > i64::MIN)
}

impl JobClocks {
    pub fn new(pipeline: &Pipeline, plan: &Plan, catch_up: &Rc<CatchUp>) -> JobClocks {
        let quiet_of = |topic: &String| {
            let waits = plan.sources().filter(|(_, it)| it.topic == *topic).filter_map(|(_, it)| it.idle_after());
            Some((topic.clone(), Rc::new(Quiet::new(pipeline, topic, waits.max()?))))
        };
        let quiet = BTreeMap::from_iter(plan.sources().filter_map(|(_, it)| quiet_of(&it.topic)));
        let (mut sources, mut kept) = (BTreeMap::new(), BTreeMap::new());
        for (part, topic, watermark) in plan.sources().filter_map(|(part, it)| Some((part, &it.topic, it.watermark?))) {
            let (clock, quiet) = (Clock::Watermark(plan.nodes[part].id), quiet.get(topic).cloned());
            sources.insert(part, Lateness::new(pipeline, (part, clock), (topic, watermark), quiet, catch_up));
            kept.insert(clock, (vec![part], marks_of(pipeline, clock)));
        }
        let readers = Vec::from_iter((0..plan.nodes.len()).filter(|&part| plan.nodes[part].reads_now()));
        kept.extend((!readers.is_empty()).then(|| (Clock::Now, (readers, marks_of(pipeline, Clock::Now)))));
        let successions = replacements::successions(pipeline, plan, &catch_up.drops).filter(|_| catch_up.is_fourth);
        let successions = successions.collect();
        JobClocks { sources, quiet, kept, successions, values: OnceCell::new(), catch_up: catch_up.clone() }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Those of the previous epoch, until this one's reports have been heard. A clock that only new parts read begins anew.
    pub fn values(&self) -> &RefCell<Clocks> {
        self.values.get_or_init(|| {
            let is_kept = |(clock, (parts, _)): &(&Clock, &(Vec<usize>, _))| {
                // All workers must agree, and those of cluster version 3 keep `now()` for ever.
                parts.iter().any(|&it| !self.catch_up.duty(it).is_new)
                    || **clock == Clock::Now && !self.catch_up.is_fourth
            };
            let kept = self.kept.iter().filter(is_kept);
            RefCell::new(kept.filter_map(|(clock, (_, marks))| Some((*clock, value_in(marks)?))).collect())
        })
    }

    /// Call this after the sources have been laid out, and before all else. Gives the changes of the table with these `rows`.
    pub fn lay_out(self: &Rc<Self>, pipeline: &Pipeline, rows: BTreeMap<String, Clock>) -> Stream<Published> {
        let ((here, _), workers) = (pipeline.share(), pipeline.owners().one_token_each());
        let (clocks, environment) = (self.clone(), pipeline.environment().clone());
        let reporting = Reporting { clocks, workers, environment, now: None };
        let reports = pipeline.side_output().into_stream().process_batches("times of the partitions", |_| reporting);
        let reports = match self.catch_up.is_fourth {
            true => deliver(reports),
            false => deliver(reports.map(|(to, it)| (to, it.shorten()))).map(|(to, it)| (to, Report::of_short(it))),
        };
        let rows = Some(rows).filter(|_| here == 0);
        let hearing = Hearing { clocks: self.clone(), reports: Vec::new(), rows, written: BTreeMap::new() };
        reports.process_batches("clocks of the views", |_| hearing)
    }

    /// If the watermark of a source has passed partitions that were idle or are new, the source that replaces it takes that
    /// over once it has caught up, as far as its own records go. It would otherwise open windows that have been closed.
    fn hand_over(&self, reports: &[Report], values: &mut Clocks) {
        let (catch_up, reached) = (&self.catch_up, |part: usize| reports.iter().map(move |it| it.reached[&part]));
        let is_due =
            |part: usize| catch_up.parts[part].is_staged || catch_up.duty(part).is_behind && !catch_up.is_over();
        for it in self.successions.iter().filter(|it| is_due(it.new)) {
            let slowest = |old| reached(old).filter_map(|it| it.slowest_of_all).min().map(|(time, _)| time);
            let (watermark, slowest) = it.old.map_or(it.kept, |old| (values.get(&it.old_clock).copied(), slowest(old)));
            let Some(passed) = watermark.map(|time| time + it.old_delay).filter(|time| Some(*time) > slowest) else {
                continue;
            };
            let greatest = reached(it.new).map(|it| it.greatest).max().unwrap_or(i64::MIN);
            let time = self.sources[&it.new].watermark_at(greatest.min(passed)).max(values.get(&it.new_clock).copied());
            values.extend(time.map(|time| (it.new_clock, time)));
        }
    }
}

impl Report {
    fn shorten(self) -> ShortReport {
        (self.reached.into_iter().map(|(part, it)| (part, (it.slowest, it.greatest))).collect(), self.now)
    }

    fn of_short((reached, now): ShortReport) -> Report {
        let widen = |(part, (slowest, greatest))| (part, Reached { slowest, greatest, ..Reached::default() });
        Report { reached: reached.into_iter().map(widen).collect(), now, is_replaying: false }
    }
}

struct Reporting {
    clocks: Rc<JobClocks>,
    /// A token of each.
    workers: Vec<Token>,
    environment: Environment,
    /// Only a job that reads it asks for it.
    now: Option<Now>,
}

impl BatchOperator for Reporting {
    type Input = ();
    type Output = (Hashed, Report);

    fn start(&mut self, output: &BatchOutput<Self::Output>) -> Result<()> {
        self.now = self.clocks.kept.contains_key(&Clock::Now).then(|| output.wait(Now::set(self.environment.clone())));
        Ok(())
    }

    fn process(&mut self, _: Vec<()>, _: &BatchOutput<Self::Output>) -> Result<()> {
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Self::Output>) -> Result<()> {
        let report = Report {
            reached: self.clocks.sources.iter().map(|(part, it)| (*part, it.end_epoch())).collect(),
            now: self.now.as_ref().map_or(0, Now::get),
            is_replaying: self.clocks.catch_up.has_past_to_read(),
        };
        self.workers.iter().for_each(|token| output.emit((Hashed(token.0), report.clone())));
        Ok(())
    }
}

struct Hearing {
    clocks: Rc<JobClocks>,
    reports: Vec<Report>,
    /// Only the worker that keeps and publishes the values has these.
    rows: Option<BTreeMap<String, Clock>>,
    written: BTreeMap<String, Published>,
}

impl BatchOperator for Hearing {
    type Input = (Hashed, Report);
    type Output = Published;

    fn process(&mut self, reports: Vec<Self::Input>, _: &BatchOutput<Published>) -> Result<()> {
        self.reports.extend(reports.into_iter().map(|(_, report)| report));
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Published>) -> Result<()> {
        let (mut reports, values) = (std::mem::take(&mut self.reports), &mut *self.clocks.values().borrow_mut());
        // Each has the voters' time, unless it is of the release of cluster version 3.
        reports.sort_by_key(|it| it.now);
        let (now, mut holders) = (reports[(reports.len() - 1) / 2].now, BTreeMap::new());
        for (clock, (parts, _)) in &self.clocks.kept {
            let (time, held_by) = match clock {
                Clock::Now => (Some(now), None),
                _ => self.clocks.sources[&parts[0]].agree(reports.iter().map(|it| it.reached[&parts[0]])),
            };
            values.extend(time.max(values.get(clock).copied()).map(|time| (*clock, time)));
            holders.insert(clock, held_by);
        }
        if reports.iter().all(|it| !it.is_replaying) && !planted("watermark-is-not-handed-over") {
            self.clocks.hand_over(&reports, values);
        }
        let Some(rows) = &self.rows else { return Ok(()) };
        for (clock, (_, marks)) in &self.clocks.kept {
            marks.set(0, values.get(clock).copied().unwrap_or(i64::MIN));
        }
        for (name, clock) in rows {
            let row = Published { name: name.clone(), time: values.get(clock).copied(), held_by: holders[clock] };
            if self.written.insert(name.clone(), row.clone()).as_ref() != Some(&row) {
                output.emit(row);
            }
        }
        Ok(())
    }
}
