//! Each epoch's watermarks and its `now()`, on which all workers agree.
//!
//! At a barrier every worker tells every other how far its partitions have got, and what its clock shows. Each works out
//! the same values, before any operator that needs them ends the epoch. The checkpoint and a table of the ledger keep them.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::Result;
use weir::Pipeline;
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir_catalog::{Token, ledger::WATERMARKS};
use weir_engine::{BatchOperator, BatchOutput};
use weir_runtime::Host;
use weir_views::{Clock, Clocks, Plan};

use crate::catch_up::CatchUp;
use crate::exchange::{Hashed, deliver};
use crate::lateness::{Lateness, Reached};
use crate::progress::Marks;

/// From one worker: how far it has got in each source that has a watermark, by its part, and the time of day.
type Report = (BTreeMap<usize, Reached>, i64);

/// A job's clocks, on one worker.
pub(crate) struct JobClocks {
    /// By part, the sources that have watermarks.
    pub sources: BTreeMap<usize, Lateness>,
    /// Each with its source's part, and its value in the checkpoint.
    kept: BTreeMap<Clock, (Option<usize>, Marks)>,
    values: OnceCell<RefCell<Clocks>>,
    catch_up: Rc<CatchUp>,
}

impl JobClocks {
    pub fn new(pipeline: &Pipeline, plan: &Plan, catch_up: &Rc<CatchUp>) -> JobClocks {
        let (mut sources, mut kept) = (BTreeMap::new(), BTreeMap::new());
        for (part, watermark) in plan.sources().filter_map(|(part, it)| Some((part, it.watermark?))) {
            let clock = Clock::Watermark(plan.nodes[part].id);
            let marks = Marks::new(pipeline, format!("the watermark of {}", catch_up.parts[part].name));
            sources.insert(part, Lateness::new(pipeline, (part, clock), watermark, catch_up));
            kept.insert(clock, (Some(part), marks));
        }
        kept.extend(plan.reads_now().then(|| (Clock::Now, (None, Marks::new(pipeline, "now".into())))));
        JobClocks { sources, kept, values: OnceCell::new(), catch_up: catch_up.clone() }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Those of the previous epoch, until this one's reports have been heard.
    pub fn values(&self) -> &RefCell<Clocks> {
        self.values.get_or_init(|| {
            let is_new = |part: &Option<usize>| part.is_some_and(|part| self.catch_up.duty(part).is_new);
            let kept = self.kept.iter().filter(|(_, (part, _))| !is_new(part));
            let values =
                kept.filter_map(|(clock, (_, marks))| Some((*clock, marks.get(0).filter(|it| *it > i64::MIN)?)));
            RefCell::new(values.collect())
        })
    }

    /// Call this after the sources have been laid out, and before all else. The table has a row for each of the `names`.
    pub fn lay_out(self: &Rc<Self>, pipeline: &Pipeline, ledger: &Ledger, names: BTreeMap<Clock, String>) {
        let ((here, _), workers) = (pipeline.share(), pipeline.owners().one_token_each());
        let (clocks, host) = (self.clone(), pipeline.environment().host.clone());
        let reporting = Reporting { clocks, workers, host };
        let reports = pipeline.side_output().into_stream().process_batches("times of the partitions", |_| reporting);
        let names = Some(names).filter(|_| here == 0);
        let hearing = Hearing { clocks: self.clone(), reports: Vec::new(), names, written: BTreeMap::new() };
        deliver(reports).process_batches("clocks of the views", |_| hearing).write_to(ledger.table());
    }
}

struct Reporting {
    clocks: Rc<JobClocks>,
    /// A token of each.
    workers: Vec<Token>,
    host: Host,
}

impl BatchOperator for Reporting {
    type Input = ();
    type Output = (Hashed, Report);

    fn process(&mut self, _: Vec<()>, _: &BatchOutput<Self::Output>) -> Result<()> {
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Self::Output>) -> Result<()> {
        let reached = self.clocks.sources.iter().map(|(part, it)| (*part, it.end_epoch()));
        let report = (reached.collect(), self.host.wall_clock_ms().saturating_mul(1000));
        self.workers.iter().for_each(|token| output.emit((Hashed(token.0), Report::clone(&report))));
        Ok(())
    }
}

struct Hearing {
    clocks: Rc<JobClocks>,
    reports: Vec<Report>,
    /// Only the worker that keeps and publishes the values has these.
    names: Option<BTreeMap<Clock, String>>,
    written: BTreeMap<Clock, Published>,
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
        // It can never go back, so a few clocks that are ahead must not move it.
        reports.sort_by_key(|(_, now)| *now);
        let now = reports[(reports.len() - 1) / 2].1;
        for (clock, (part, marks)) in &self.clocks.kept {
            let (time, held_by) = match part {
                Some(part) => self.clocks.sources[part].agree(reports.iter().map(|(reached, _)| reached[part])),
                None => (Some(now), None),
            };
            let time = time.max(values.get(clock).copied());
            values.extend(time.map(|time| (*clock, time)));
            let Some(names) = &self.names else { continue };
            marks.set(0, time.unwrap_or(i64::MIN));
            if let Some(row) = names.get(clock).map(|name| Published { name: name.clone(), time, held_by })
                && self.written.insert(*clock, row.clone()).as_ref() != Some(&row)
            {
                output.emit(row);
            }
        }
        Ok(())
    }
}

#[derive(Clone, PartialEq)]
struct Published {
    name: String,
    time: Option<i64>,
    held_by: Option<u32>,
}

impl Row for Published {
    fn schema() -> TableSchema {
        let table = TableSchema::new(WATERMARKS).key("source", ColumnType::Text);
        table.nullable("watermark", ColumnType::Timestamp).nullable("slowest_partition", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.name);
        _ = if let Some(time) = self.time { cells.timestamp(time) } else { cells.null() };
        _ = if let Some(partition) = self.held_by { cells.integer(partition.into()) } else { cells.null() };
    }
}
