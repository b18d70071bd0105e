//! Loads and measures a cluster that is already running, while others may strike it with faults.

mod options;
mod report;
mod series;
mod tally;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, sleep_until, timeout};
use weir_clients::load::{Acknowledged, Load, Routes, Running};
use weir_clients::{Ledger, Offsets, Target, block_on, offsets_by_epoch};
use weir_cluster::{Config, Monitor, Role};
use weir_oracle::Part;
use weir_runtime::{Host, real};

pub use self::options::MeasureOptions;
pub use self::report::Measurement;
use self::series::Series;
use self::tally::Tally;
use crate::bench::joined;
use crate::lag::Sighting;
use crate::readers::{Readers, StopOnDrop};
use crate::sent::{SentMeter, zones_of};

const TALLY_INTERVAL: Duration = Duration::from_millis(200);
/// A node gets half of this to tell what an epoch covers. The wait is not counted as lag.
const COVERAGE_PATIENCE: Duration = Duration::from_secs(20);

/// Sends this computer's part of a load to the cluster of `config`, and tells its progress on standard error.
///
/// SIGTERM ends the load early, with the usual report.
/// What goes wrong once the clock has started is in [`Measurement::failure`], beside the figures up to then.
pub fn measure(config: &Config, options: &MeasureOptions) -> Result<Measurement> {
    options.traffic.check()?;
    ensure!(config.workers() > 0, "this cluster has no workers, and so no lag to measure");
    let agreed_start = options.agreed_start()?;
    let target = options.target(config)?;
    let before = block_on(async |host| target.log_ends(&host).await)?;
    let receipts = Inbox::default();
    let load = set_up(config, &target, options, &receipts, agreed_start)?;

    let start = agreed_start.unwrap_or_else(Instant::now);
    let late = start.elapsed();
    eprintln!("Ready, with {:.0?} to spare.", start.saturating_duration_since(Instant::now()));
    thread::sleep(start.saturating_duration_since(Instant::now()));
    let run = Run {
        config,
        options,
        target,
        start,
        routes: load.as_ref().map(Load::routes).unwrap_or_default(),
        receipts,
        epochs: Inbox::default(),
        tally: RefCell::new(Tally::new(options.traffic.warmup()..options.traffic.duration(), &before)),
        is_tallied: Cell::new(false),
        series: RefCell::new(Series::new(config, start)),
    };
    let outcome = run.measure(load.map(|load| load.start(start)));
    let (tally, series) = (run.tally.into_inner(), run.series.into_inner());
    Ok(Measurement::new(options, &tally, series, late, outcome.map(|after| report::new_readings(&before, &after))))
}

/// Sends the set-up, and waits until it is in the ledger, or until it is time to start.
fn set_up(
    config: &Config,
    target: &Target,
    options: &MeasureOptions,
    receipts: &Inbox<Acknowledged>,
    start: Option<Instant>,
) -> Result<Option<Load>> {
    let mut load = None;
    if !options.no_load {
        eprintln!("Sending the set-up of part {}.", options.part);
        let (mut plan, receipts) = (options.traffic.plan(options.part, false)?, receipts.clone());
        plan.spread_over(zones_of(config));
        load = Some(Load::set_up(target, &plan, move |batch| receipts.put(batch, Instant::now()))?);
    }
    eprintln!("Waiting until the ledger covers the log.");
    let limit = start.map_or(Duration::MAX, |start| start.saturating_duration_since(Instant::now()));
    match block_on(async |host| timeout(limit, target.drain(&host)).await) {
        Ok(outcome) => drop(outcome?),
        Err(_) => eprintln!("The set-up was not in the ledger by --start-at. What that delays will count as lag."),
    }
    Ok(load)
}

struct Run<'a> {
    config: &'a Config,
    options: &'a MeasureOptions,
    target: Target,
    start: Instant,
    routes: Routes,
    receipts: Inbox<Acknowledged>,
    epochs: Inbox<u64>,
    tally: RefCell<Tally>,
    is_tallied: Cell<bool>,
    series: RefCell<Series>,
}

impl Run<'_> {
    /// Returns where the log ends afterwards.
    fn measure(&self, load: Option<Running>) -> Result<Offsets> {
        let (readers, target, epochs) = (Readers::default(), &self.target, &self.epochs);
        // The series asks the voters and the machines, which answer only the cluster's own certificates.
        let credentials = self.config.operator_credentials()?;
        thread::scope(|scope| {
            let stopper = StopOnDrop(&readers);
            // On a thread of its own, so that no work of the tally delays a sighting.
            let poller = scope.spawn(|| block_on(async |_| readers.poll(target, |it, at| epochs.put(it, at)).await));
            let outcome = real::run_as(".".as_ref(), credentials, async |host| {
                let tallying = self.keep_tally(load, || poller.is_finished());
                tokio::try_join!(tallying, self.keep_series(&host))?;
                target.log_ends(&host).await
            });
            drop(stopper);
            joined(poller).and(outcome)
        })
        .and_then(|ends| self.check_log(ends))
    }

    fn check_log(&self, ends: Offsets) -> Result<Offsets> {
        if self.options.part == Part::WHOLE && !self.options.no_load {
            self.tally.borrow().tiling.check_fills(&ends).context("the log is wrong, unless others wrote to it")?;
        }
        Ok(ends)
    }

    /// Ends once all is sent and covered, and an epoch has appeared after the end, so that no stall is cut short.
    async fn keep_tally(&self, mut load: Option<Running>, has_poller_failed: impl Fn() -> bool) -> Result<()> {
        let mut ledger = Ledger::new(&Target { patience: COVERAGE_PATIENCE, ..self.target.clone() }, 0);
        let mut termination = signal(SignalKind::terminate())?;
        loop {
            if timeout(TALLY_INTERVAL, termination.recv()).await.is_ok() {
                self.end_early(load.as_ref());
            }
            ensure!(!has_poller_failed(), "the reader has stopped");
            load.take_if(|load| load.is_finished()).map(Running::finish).transpose()?;
            for (batch, at) in self.receipts.take() {
                self.tally.borrow_mut().acknowledge(batch, at - self.start)?;
            }
            for (epoch, at) in self.epochs.take() {
                let covered = self.coverage(&mut ledger, epoch).await?;
                self.tally.borrow_mut().see(epoch, Sighting { at: at - self.start, covered })?;
            }
            let tally = self.tally.borrow();
            if load.is_none() && tally.is_settled() {
                self.is_tallied.set(true);
                return Ok(());
            }
            let stalled = self.start.elapsed().saturating_sub(tally.progressed_at);
            ensure!(stalled < self.target.patience, "the ledger has made no progress for {stalled:.0?}");
        }
    }

    /// The measured time must end at a sample, and the records that are overdue are still sent, so that their lag counts.
    fn end_early(&self, load: Option<&Running>) {
        let measured = &mut self.tally.borrow_mut().measured;
        measured.end = measured.end.min(series::sample_after(self.start.elapsed().max(measured.start)));
        eprintln!("The load ends at {:?}. The report follows once the ledger covers it.", measured.end);
        load.inspect(|load| load.end_at(measured.end));
    }

    async fn coverage(&self, ledger: &mut Ledger, epoch: u64) -> Result<Offsets> {
        let started = Instant::now();
        loop {
            match offsets_by_epoch(ledger, epoch, epoch).await {
                Ok(mut offsets) => return Ok(offsets.remove(&epoch).unwrap_or_default()),
                Err(error) if started.elapsed() > self.target.patience => return Err(error),
                Err(_) => sleep(TALLY_INTERVAL).await,
            }
        }
    }

    /// Only the first part looks at the cluster. It goes on for as long as the tally does.
    async fn keep_series(&self, host: &Host) -> Result<()> {
        let mut monitor = (self.options.part.index() == 0).then(|| Monitor::new(host, self.config));
        let (traffic, mut meter) = (&self.options.traffic, SentMeter::new(self.routes.clone()));
        for time in series::schedule(traffic.warmup(), traffic.duration()) {
            sleep_until((self.start + time).into()).await;
            let Range { start, end } = self.tally.borrow().measured;
            let (at, is_last) = (self.start.elapsed(), time >= end && self.is_tallied.get());
            let observation = match &mut monitor {
                Some(monitor) => Some(monitor.observe().await),
                None => None,
            };
            let mut series = self.series.borrow_mut();
            let is_measured = (start..=end).contains(&time);
            if let Some(mut observation) = observation {
                let sockets = std::mem::take(&mut observation.sockets);
                series.sent.extend(is_measured.then(|| meter.sample_machines(self.config, sockets)));
                series.observe(at, observation, is_measured);
            }
            if is_last || series::has_point(time) {
                eprintln!("{}", series.add_point(at, &self.tally.borrow()));
            }
            if is_last {
                break;
            }
        }
        if let Some(monitor) = monitor {
            let size = monitor.log_size().await;
            self.series.borrow_mut().log = size;
        }
        Ok(())
    }
}

impl MeasureOptions {
    /// Each part starts at another node of the ledger.
    fn target(&self, config: &Config) -> Result<Target> {
        let mut ledger = config.addresses(Role::Ledger);
        let first = self.part.index() as usize % ledger.len().max(1);
        ledger.rotate_left(first);
        let access = config.operator_credentials()?.into();
        Ok(Target { kafka: config.addresses(Role::Log), ledger, patience: self.patience, access })
    }
}

/// What other threads have seen, and when. The tally empties it several times a second, while the ledger answers.
#[derive(Clone)]
struct Inbox<T>(Arc<Mutex<Vec<(T, Instant)>>>);

impl<T> Inbox<T> {
    fn put(&self, item: T, at: Instant) {
        self.0.lock().expect("no holder panics").push((item, at));
    }

    fn take(&self) -> Vec<(T, Instant)> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }
}

impl<T> Default for Inbox<T> {
    fn default() -> Inbox<T> {
        Inbox(Arc::default())
    }
}
