//! One run of the benchmark: set up, load and measure, drain, verify.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use weir_clients::load::{Acknowledged, Load, Workload};
use weir_clients::verify::verify;
use weir_clients::{Ledger, Target, block_on, offsets_by_epoch};
use weir_cluster::{LocalCluster, Process, Role, Usage, UsageMeter};
use weir_engine::report::{CheckpointReport, RecoveryReport};
use weir_oracle::Oracle;

use crate::fault::{Fault, victim};
use crate::lag::Sighting;
use crate::readers::{Readers, StopOnDrop};
use crate::tiling::Tiling;
use crate::{Options, Report};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Runs a benchmark on a new cluster of the program `weir`, and tells its progress on standard error.
///
/// It fails if a bill is wrong, or if the log does not hold exactly what it acknowledged.
pub fn bench(weir: &Path, options: &Options) -> Result<Report> {
    options.check()?;
    let plan = options.plan()?;
    let (cluster, target) = crate::start_cluster(weir, options.dir.as_deref(), &options.layout())?;
    let outcome = (|| {
        let oracle = import(&cluster, options, &plan.workload)?;
        eprintln!("Sending the set-up to the cluster in {}.", cluster.dir().display());
        let receipts = Arc::new(Mutex::new(Vec::new()));
        let shared = receipts.clone();
        let keep = move |batch| shared.lock().expect("no holder panics").push((batch, Instant::now()));
        let load = Load::set_up(&target, &plan, keep)?;

        let mut record = Run::new(&cluster, &target, options)?.measure(load)?;
        let receipts = std::mem::take(&mut *receipts.lock().expect("no holder panics"));
        record.batches = receipts.into_iter().map(|(batch, at)| (batch, at - record.start)).collect();
        let mut tiling = Tiling::default();
        record.batches.iter().try_for_each(|(batch, _)| tiling.add(batch))?;
        tiling.check_fills(&block_on(async |host| target.log_ends(&host).await)?)?;

        let started = Instant::now();
        let verdict = options.has_job().then(|| {
            eprintln!("Verifying every epoch.");
            verify(&target, oracle, |_, _| {})?.passed()
        });
        Report::new(options, &record, verdict.transpose()?, started.elapsed())
    })();
    outcome.inspect_err(|_| eprint!("{}", cluster.log_tails(5)))
}

/// Imports the run's history, if it has one, and gives the oracle that knows of it.
fn import(cluster: &LocalCluster, options: &Options, workload: &Workload) -> Result<Oracle> {
    let Some(history) = options.history() else { return Ok(Oracle::default()) };
    let meters = block_on(async |_| workload.set_up_meters().await)?;
    eprintln!("Importing the history {history} of {} meters.", meters.len());
    crate::import_history(cluster.config(), history, &meters, weir::import::Options::default())?;
    cluster.up()?;
    Ok(Oracle::with_history(history, meters))
}

/// All that was observed in a run. Times count from `start`.
pub(crate) struct Record {
    pub start: Instant,
    /// Each batch, and when it was acknowledged.
    pub batches: Vec<(Acknowledged, Duration)>,
    pub sightings: Vec<Sighting>,
    /// From the start of the measured time to its end.
    pub samples: Vec<Sample>,
    /// Those that committed in the measured time.
    pub checkpoints: BTreeMap<u64, CheckpointReport>,
    pub recoveries: BTreeMap<i64, RecoveryReport>,
    pub lookups: Vec<Duration>,
    pub tail: Vec<(Duration, usize)>,
    /// The machine that the fault struck.
    pub victim: Option<String>,
}

/// What the cluster had used by some time.
pub(crate) struct Sample {
    pub at: Duration,
    pub epoch: u64,
    pub usage: BTreeMap<Role, Usage>,
    pub loopback_bytes: u64,
}

struct Run<'a> {
    cluster: &'a LocalCluster,
    target: &'a Target,
    options: &'a Options,
    meter: UsageMeter,
    readers: Arc<Readers>,
    record: Record,
}

#[derive(Clone, Copy)]
enum Step {
    Sample,
    Strike(Fault),
    Mend(Fault),
}

impl<'a> Run<'a> {
    /// Waits until the set-up is in the ledger, and starts the clock.
    fn new(cluster: &'a LocalCluster, target: &'a Target, options: &'a Options) -> Result<Run<'a>> {
        if options.has_job() {
            block_on(async |host| target.drain(&host).await)?;
        }
        let record = Record {
            start: Instant::now(),
            batches: Vec::new(),
            sightings: Vec::new(),
            samples: Vec::new(),
            checkpoints: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            lookups: Vec::new(),
            tail: Vec::new(),
            victim: None,
        };
        Ok(Run { cluster, target, options, meter: UsageMeter::default(), readers: Arc::default(), record })
    }

    fn measure(mut self, load: Load) -> Result<Record> {
        let (target, options, readers) = (self.target, self.options, &*self.readers.clone());
        if !options.has_job() {
            self.keep_pace(load)?;
            return Ok(self.record);
        }
        let sightings = thread::scope(|scope| {
            let stopper = StopOnDrop(readers);
            let light = async |_| {
                let mut sightings = Vec::new();
                let polling = readers.poll(target, |epoch, at| sightings.push((epoch, at)));
                let ((), lookups) = tokio::try_join!(polling, readers.look_up(target, options.lookups))?;
                Ok((sightings, lookups))
            };
            let light = scope.spawn(move || block_on(light));
            let tail = options.tail.then(|| scope.spawn(|| block_on(async |_| readers.tail(target).await)));
            if options.backlog { self.catch_up(load) } else { self.keep_pace(load) }?;
            drop(stopper);
            self.record.tail = tail.map(joined).transpose()?.unwrap_or_default();
            let (sightings, lookups) = joined(light)?;
            self.record.lookups = lookups;
            anyhow::Ok(sightings)
        })?;
        self.conclude(&sightings)
    }

    fn keep_pace(&mut self, load: Load) -> Result<()> {
        eprintln!(
            "Sending {:?} of readings, and measuring after {:?}.",
            self.options.traffic.duration(),
            self.options.traffic.warmup()
        );
        let running = load.start(self.record.start);
        for (time, step) in schedule(self.options) {
            thread::sleep(time.saturating_sub(self.record.start.elapsed()));
            match step {
                Step::Sample => self.sample(),
                Step::Strike(fault) => self.strike(fault)?,
                Step::Mend(fault) => fault.mend(self.cluster, self.record.victim.as_deref().unwrap_or_default())?,
            }
        }
        running.finish()?;
        if self.options.has_job() {
            block_on(async |host| self.target.drain(&host).await)?;
        }
        Ok(())
    }

    fn strike(&mut self, fault: Fault) -> Result<()> {
        let machine = victim(&self.options.fault_machine, &self.note_job_report())?;
        self.meter.sample(self.cluster);
        eprintln!("{fault:?}: {machine}.");
        fault.strike(self.cluster, self.record.victim.insert(machine))
    }

    /// The measured time includes the job's restart, and its wait for the checkpoint that commits the last record.
    fn catch_up(&mut self, load: Load) -> Result<()> {
        let mut job = self.cluster.processes();
        job.retain(|process| matches!(process.role, Role::Coordinator | Role::Worker));
        job.iter().for_each(Process::pause);
        eprintln!("Building the backlog.");
        load.start(self.record.start).finish()?;

        eprintln!("Catching up.");
        self.sample();
        job.iter().for_each(Process::kill);
        let target = self.target;
        thread::scope(|scope| {
            let draining = scope.spawn(|| block_on(async |host| target.drain(&host).await));
            let mut sampled = Instant::now();
            while !draining.is_finished() {
                thread::sleep(SAMPLE_INTERVAL / 50);
                if sampled.elapsed() >= SAMPLE_INTERVAL {
                    self.sample();
                    sampled = Instant::now();
                }
            }
            self.sample();
            self.record.samples.last_mut().expect("one was just taken").epoch = joined(draining)?;
            Ok(())
        })
    }

    fn sample(&mut self) {
        self.record.samples.push(Sample {
            at: self.record.start.elapsed(),
            epoch: self.readers.newest.load(std::sync::atomic::Ordering::Relaxed),
            usage: self.meter.sample(self.cluster),
            loopback_bytes: loopback_bytes().unwrap_or(0),
        });
    }

    /// A coordinator's history dies with it, so this is done before a fault as well as at the end.
    fn note_job_report(&mut self) -> weir_cluster::Status {
        let status = self.cluster.status();
        let job = status.job.clone().unwrap_or_default();
        self.record.checkpoints.extend(job.checkpoints.into_iter().map(|report| (report.epoch.0, report)));
        self.record.recoveries.extend(job.recoveries.into_iter().map(|report| (report.began_at_ms, report)));
        status
    }

    fn conclude(mut self, sightings: &[(u64, Instant)]) -> Result<Record> {
        self.note_job_report();
        let mut record = self.record;
        let epochs: Vec<_> = record.samples.iter().map(|sample| sample.epoch).collect();
        record.checkpoints.retain(|epoch, _| epochs.first() < Some(epoch) && Some(epoch) <= epochs.last());

        let last = sightings.last().map_or(0, |&(epoch, _)| epoch);
        let mut offsets = block_on(async |_| offsets_by_epoch(&mut Ledger::new(self.target, 0), 0, last).await)?;
        for (epoch, at) in sightings {
            record
                .sightings
                .push(Sighting { at: *at - record.start, covered: offsets.remove(epoch).unwrap_or_default() });
        }
        Ok(record)
    }
}

fn schedule(options: &Options) -> Vec<(Duration, Step)> {
    let seconds = options.traffic.warmup().as_secs()..=options.traffic.duration().as_secs();
    let mut steps: Vec<_> = seconds.map(|second| (Duration::from_secs(second), Step::Sample)).collect();
    if let Some(fault) = options.fault {
        steps.push((options.fault_time(), Step::Strike(fault)));
        steps.extend(options.fault_for.map(|length| (options.fault_time() + length, Step::Mend(fault))));
    }
    steps.sort_by_key(|(time, _)| *time);
    steps
}

/// What all of this computer's processes have sent each other.
fn loopback_bytes() -> Option<u64> {
    let devices = std::fs::read_to_string("/proc/net/dev").ok()?;
    devices.lines().find_map(|line| line.trim().strip_prefix("lo:"))?.split_whitespace().next()?.parse().ok()
}

pub(crate) fn joined<T>(thread: ScopedJoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a reader panicked"))?
}
