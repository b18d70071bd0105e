//! What a [`KeyedNode`](super::KeyedNode) does on its coroutine.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use weir_runtime::Moment;
use weir_runtime::faults::planted;
use weir_state::{PageId, Pages, Queues, RecordCodec, Spot, Turn};

use super::parked::Parked;
use super::speed::{Speed, Throughput};
use super::{Alarm, Batch, Prefetch, Restate};
use crate::dataflow::Context;
use crate::pipeline::{Current, Interrupt, Operator, Output, Setup};

/// A small record may release much, so those that have waited pause after this many batches' worth of writes and output.
const MOST_BATCHES_RESUMED: usize = 32;
/// Or after this long.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// During a restore, records may wait that take this long, and this many for each that has been timed.
const LOOK_AHEAD: Duration = Duration::from_millis(50);
const LOOK_AHEAD_PER_RECORD: usize = 64;
/// Records may wait that take this long with all of their waits, or an interval if that is longer.
const LONGEST_BACKLOG: Duration = Duration::from_secs(4);
/// Prefetches overlap the work best in small bursts, but each burst costs a call. A table takes no more than 16.
const RECORDS_PER_PREFETCH: usize = 16;

pub(super) struct Runner<O: Operator> {
    context: Rc<Context>,
    operator: O,
    output: Output<O>,
    pages: Rc<Pages>,
    /// The records in hand, and where their keys are.
    pub batch: Batch<O>,
    spots: Vec<Spot>,
    prefetches: Vec<Prefetch>,
    queues: Rc<RefCell<Queues<O::Key, O::Input>>>,
    parked: Parked<O::Key, O::Input>,
    /// Of the operator's code, while it does not wait.
    speed: Speed,
    throughput: Throughput,
    alarms: Vec<Box<dyn Alarm<O>>>,
    before_end: Vec<Box<dyn FnMut()>>,
    after_end: Vec<Box<dyn Fn()>>,
    restatements: Vec<Restate<O>>,
}

/// Where a pass through a batch stops, if it gets there.
#[derive(Clone, Copy)]
struct Limits {
    records: usize,
    effects: u64,
    memory: usize,
}

impl<O: Operator> Runner<O> {
    pub fn new(
        setup: Setup<O>,
        operator: O,
        output: Output<O>,
        codec: Option<RecordCodec<(O::Key, O::Input)>>,
    ) -> Self {
        let context = setup.pipeline.context().clone();
        Runner {
            operator,
            output,
            batch: Vec::new(),
            spots: Vec::new(),
            prefetches: setup.prefetches,
            queues: Queues::new(&setup.pages, codec),
            parked: Parked::new(&context, setup.fetches, setup.page_fetches),
            speed: Speed::default(),
            throughput: Throughput::default(),
            alarms: setup.alarms,
            before_end: setup.before_end,
            after_end: setup.after_end,
            restatements: setup.restatements,
            pages: setup.pages,
            context,
        }
    }

    /// Processes a new batch, as far as its pages are ready.
    pub fn take_in(&mut self) -> Result<usize> {
        self.pages.visit_all(self.batch.iter().map(|(key, _)| key), 1, &mut self.spots);
        let limits = Limits { records: usize::MAX, effects: u64::MAX, memory: self.context.budget.growth_limit() };
        for record in self.process_batch(false, limits)? {
            self.queues.borrow_mut().push(self.pages.locate(&record.0).page, record);
        }
        Ok(self.spots.len())
    }

    /// Whether nothing waits for state, and none is on its way.
    pub fn is_idle(&self) -> bool {
        self.parked.is_idle()
            && self.queues.borrow().is_empty()
            && self.pages.usage().waiting_bytes == 0
            && !self.pages.has_servable(true)
    }

    pub fn can_go_on(&mut self) -> bool {
        self.parked.has_arrival() || self.pages.has_servable(self.may_load())
    }

    /// Goes on with some of the records whose state has come.
    pub fn go_on(&mut self) -> Result<usize> {
        let context = self.context.clone();
        let mut limits = Limits {
            records: self.speed.records_in(TIME_SLICE),
            effects: context.effects() + (MOST_BATCHES_RESUMED * context.batch_records()) as u64,
            memory: context.budget.growth_limit(),
        };
        if planted("whole-fetch-goes-on-at-once") {
            (limits.effects, limits.memory) = (u64::MAX, usize::MAX);
        }
        self.note_work(true);
        while context.effects() < limits.effects
            && let Some((key, mut waiting)) = self.parked.take_arrived()
        {
            self.pages.set_current(Some(waiting.page()));
            while let Some(input) = waiting.first()
                && self.try_process(Current::new(&key), input)?
            {
                waiting.pop_first();
                self.throughput.speed.records += 1;
            }
            self.parked.put_back(key, waiting)?;
        }
        let until = self.note_work(false) + TIME_SLICE;
        if context.effects() >= limits.effects {
            return Ok(0);
        }
        while let Some(page) = self.pages.next_servable(self.may_load()) {
            self.serve(page, limits)?;
            let is_over = context.effects() >= limits.effects || context.budget.used() > limits.memory;
            if is_over || context.environment.host.now() >= until {
                break;
            }
        }
        Ok(0)
    }

    /// Starts to read what records wait for, if there is reason to.
    pub fn ask_for_state(&mut self, is_closing: bool, has_room: bool) {
        if !self.parked.is_empty() {
            // They hold their pages.
            let is_pressed = self.context.budget.is_exceeded() || self.pages.has_large_page();
            self.parked.request(is_closing, is_pressed || self.has_long_backlog());
        }
        if self.has_long_queues() {
            self.pages.read_fullest(self.pages.usage().waiting_bytes.div_ceil(4).max(self.context.budget.slack() / 4));
        }
        self.note_work(!has_room && self.pages.has_servable(true));
    }

    /// Records that can go on, or soon will, come before any more.
    pub fn is_full(&self) -> bool {
        self.parked.is_full()
            || self.pages.has_servable(true)
            || self.pages.is_reading() && (self.context.budget.is_exhausted() || self.knows_enough_to_restore())
            || self.has_long_queues()
    }

    pub fn is_settled(&self) -> bool {
        (self.parked.is_empty() || planted("snapshot-leaves-parked-records-behind"))
            && (self.queues.borrow().is_empty() || planted("snapshot-leaves-queued-records-behind"))
    }

    pub fn is_due(&self, watermark: i64) -> bool {
        self.alarms.iter().any(|alarm| alarm.is_due(watermark))
    }

    pub fn fire(&mut self, watermark: i64, helping: usize) -> Result<usize> {
        let alarm = self.alarms.iter().find(|alarm| alarm.is_due(watermark));
        alarm.map_or(Ok(0), |alarm| alarm.fire(watermark, helping, &mut self.operator, &mut self.output))
    }

    pub fn end_epoch(&mut self) -> Result<usize> {
        self.pages.set_current(None);
        self.speed.age();
        self.throughput.speed.age();
        self.before_end.iter_mut().for_each(|prepare| prepare());
        self.operator.end_epoch(&mut self.output)?;
        self.after_end.iter().for_each(|finish| finish());
        Ok(0)
    }

    /// It pauses first, and goes on once the operators after it are done. So what reaches those has the last word.
    pub fn restate(&mut self) -> Result<usize> {
        while let Some(restate) = self.restatements.pop() {
            self.context.pause();
            restate(&mut self.output);
        }
        Ok(0)
    }

    /// Parked records hold their pages, which must first be able to leave.
    fn may_load(&self) -> bool {
        self.parked.is_empty() || !self.context.budget.is_exhausted()
    }

    /// After a restore, it takes waiting records to show which pages are needed. A few for each page are enough.
    fn knows_enough_to_restore(&self) -> bool {
        let (budget, records) = (&self.context.budget, self.queues.borrow().len());
        // The first few show how slow the operator is.
        let most = self.speed.records_in(LOOK_AHEAD).min(LOOK_AHEAD_PER_RECORD * self.speed.records);
        (records > most || self.pages.usage().waiting_bytes > budget.slack() / 2) && budget.has_room_for_all()
    }

    /// Notes whether records are being worked on from now, apart from those that are being fetched for. Gives the time.
    fn note_work(&mut self, is_working: bool) -> Moment {
        let now = self.context.environment.host.now();
        self.throughput.set_occupied(&self.context.occupation, now, is_working || self.parked.is_fetching());
        now
    }

    /// Whether more records wait than are known to get through before a barrier has waited for too long.
    fn has_long_backlog(&self) -> bool {
        let time = LONGEST_BACKLOG.max(self.context.environment.settings.interval);
        self.queues.borrow().len() + self.parked.len() > self.throughput.backlog_for(time)
            && !planted("backlog-ignores-waits")
    }

    /// Whether the queues take too much memory, or would keep a barrier waiting for too long.
    fn has_long_queues(&self) -> bool {
        let (budget, records) = (&self.context.budget, self.queues.borrow().len());
        let most = || match planted("page-is-read-for-its-first-record") {
            true => 0,
            false => self.speed.records_in(self.context.environment.settings.interval),
        };
        // An operator with a small part of all that waits would read its pages for a few records each.
        let bytes = self.pages.usage().waiting_bytes;
        records > 0 && records > most()
            || self.has_long_backlog()
            || bytes > budget.slack() / 2 && budget.is_exhausted() && bytes >= budget.usage().waiting_bytes / 3
    }

    /// Processes the first records in the queue of `page`.
    fn serve(&mut self, page: PageId, limits: Limits) -> Result<()> {
        self.queues.borrow_mut().take(page, self.context.batch_records().min(limits.records), &mut self.batch);
        self.pages.visit_all(self.batch.iter().map(|(key, _)| key), 0, &mut self.spots);
        // The first few show how slow the operator is.
        let records = limits.records.min(4 * self.speed.records + 1);
        let rest = self.process_batch(true, Limits { records, ..limits })?;
        self.queues.borrow_mut().give_back(page, rest);
        Ok(())
    }

    /// Deals with at least one record of the batch in hand, and gives those that it has not got to.
    fn process_batch(&mut self, has_waited: bool, limits: Limits) -> Result<Batch<O>> {
        let (context, pages, mut batch) = (self.context.clone(), self.pages.clone(), std::mem::take(&mut self.batch));
        let (began, suspensions) = (self.note_work(true), context.suspensions());
        let parked = self.parked.len();
        // Records are worked on where they lie. Moving one out first costs as much as a look-up.
        let (mut records, mut turn, mut queued) = (batch.drain(..), 0, 0);
        while let Some((key, input)) = records.as_slice().first() {
            if turn % RECORDS_PER_PREFETCH == 0 {
                self.prefetches.iter().for_each(|prefetch| prefetch(&self.spots, turn..turn + RECORDS_PER_PREFETCH));
            }
            let page = self.spots[turn].page;
            pages.set_current(Some(page));
            if !has_waited && !pages.is_ready(page) {
                self.queues.borrow_mut().push(page, records.next().expect("it was just looked at"));
                queued += 1;
            } else if !self.parked.has(key) && self.try_process(Current::in_turn(key, Turn(turn)), input)? {
                records.next();
            } else {
                self.parked.add(records.next().expect("it was just looked at"), || pages.hold(page));
            }
            turn += 1;
            if turn >= limits.records
                || context.effects() >= limits.effects
                || context.budget.used() > limits.memory
                || context.suspensions() != suspensions
            {
                break;
            }
        }
        let rest = records.collect();
        self.batch = batch;
        let ended = self.note_work(false);
        self.throughput.speed.records += turn - queued - (self.parked.len() - parked);
        if 2 * queued < turn && context.suspensions() == suspensions {
            self.speed.records += turn - queued;
            self.speed.took += ended - began;
        }
        Ok(rest)
    }

    /// Whether the record is done with. If not, it waits for the store, and has had no effect.
    #[inline]
    fn try_process(&mut self, key: Current<O::Key>, input: &O::Input) -> Result<bool> {
        let effects = self.context.effects();
        match self.operator.process(key, input, &mut self.output) {
            Ok(()) => Ok(true),
            Err(interrupt) => self.check_interrupt(interrupt, effects).map(|()| false),
        }
    }

    #[cold]
    fn check_interrupt(&self, interrupt: Interrupt, effects_before: u64) -> Result<()> {
        interrupt.into_failure().map_or(Ok(()), Err)?;
        anyhow::ensure!(
            self.context.effects() == effects_before,
            "it wrote state or emitted a record, and then read an archive. A record that has to wait for the \
             archive is processed again from the start, so do those reads first"
        );
        Ok(())
    }
}
