//! One run of the benchmark: set up, load and measure, drain, let the log settle, verify.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use weir_clients::load::{Acknowledged, Load, Workload};
use weir_clients::verify::{Progress, Reach, Verdict, carry_on};
use weir_clients::{Ledger, Target, block_on, offsets_by_epoch};
use weir_cluster::{LocalCluster, LogSize, Process, Role, Usage, UsageMeter};
use weir_engine::report::{CheckpointReport, RecoveryReport};
use weir_oracle::{Oracle, Part};

use crate::billed::{measured_time, readings_in};
use crate::fault::{Fault, victim};
use crate::lag::Sighting;
use crate::lasting::{Imported, Sizes, measure_ledger};
use crate::priced::WholeRun;
use crate::readers::{Readers, StopOnDrop};
use crate::requests::{RequestMeter, Requests};
use crate::sent::{Purpose, Sent, SentMeter, zones_of};
use crate::settling::Settling;
use crate::tiling::Tiling;
use crate::{Options, Report};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Runs a benchmark on a new cluster of the program `weir`, and tells its progress on standard error.
///
/// It fails if a bill is wrong, or if the log does not hold exactly what it acknowledged.
pub fn bench(weir: &Path, options: &Options) -> Result<Report> {
    let options = &options.completed();
    options.check()?;
    let mut plan = options.plan()?;
    let mut cluster = crate::create_cluster(weir, options.dir.as_deref(), &options.layout()?)?;
    plan.spread_over(zones_of(cluster.config()));
    let list = options.is_priced().then(|| cluster.list_bucket_requests());
    let mut requests = list.as_deref().map(RequestMeter::new).transpose()?;
    let target = crate::start(&cluster)?;
    let outcome = (|| {
        let meters = import(&cluster, options, &plan.workload)?;
        let mut sizes = Sizes::default();
        if !meters.is_empty() {
            let (disk_bytes, bucket_bytes) = (cluster.bytes_on_stores(), cluster.bytes_in_bucket()?);
            sizes.imported = Some(Imported { meters: meters.len(), disk_bytes, bucket_bytes });
        }
        eprintln!("Sending the set-up to the cluster in {}.", cluster.dir().display());
        let receipts = Arc::new(Mutex::new(Vec::new()));
        let shared = receipts.clone();
        let keep = move |batch| shared.lock().expect("no holder panics").push((batch, Instant::now()));
        let load = Load::set_up(&target, &plan, keep)?;

        let (mut record, settling) = Run::new(&cluster, &target, options, &load, requests.as_mut())?.measure(load)?;
        let receipts = std::mem::take(&mut *receipts.lock().expect("no holder panics"));
        record.batches = receipts.into_iter().map(|(batch, at)| (batch, at - record.start)).collect();
        let mut tiling = Tiling::default();
        record.batches.iter().try_for_each(|(batch, _)| tiling.add(batch))?;
        let ends = block_on(async |host| target.log_ends(&host).await)?;
        tiling.check_fills(&ends)?;
        if options.has_job() {
            sizes.ledger_bytes_per_reading = measure_ledger(&target, options, readings_in(&ends))?;
        }

        let started = Instant::now();
        let verdict = options.has_job().then(|| verify(&target, options, &meters));
        let mut report = Report::new(options, &record, &settling, &sizes, verdict.transpose()?, started.elapsed())?;
        if let Some((bucket, requests)) = report.bucket.as_mut().zip(requests.as_mut()) {
            let kept_bytes = cluster.bytes_in_bucket()?;
            bucket.whole_run = Some(WholeRun::of(&requests.sample()?, kept_bytes));
        }
        anyhow::Ok(report)
    })();
    outcome.inspect_err(|_| eprint!("{}", cluster.log_tails(5)))
}

/// Imports the run's history, if it has one, and gives the meters that it covers.
fn import(cluster: &LocalCluster, options: &Options, workload: &Workload) -> Result<Vec<i64>> {
    let Some(history) = options.history() else { return Ok(Vec::new()) };
    let meters = block_on(async |_| workload.set_up_meters().await)?;
    eprintln!("Importing the history {history} of {} meters.", meters.len());
    crate::import_history(cluster.config(), history, &meters, weir::import::Options::default())?;
    cluster.up()?;
    Ok(meters)
}

fn verify(target: &Target, options: &Options, imported_meters: &[i64]) -> Result<Verdict> {
    let mut whole = Verdict::default();
    for part in Part::WHOLE.split(options.verify_parts) {
        eprintln!("Verifying every epoch: part {} of {}.", part.index() + 1, part.count());
        let oracle = options.history().map(|history| Oracle::with_history(history, imported_meters.iter().copied()));
        let verdict = carry_on(target, part, Reach::Log, Progress::new(oracle.unwrap_or_default()), |_, _| {})?
            .verdict()
            .clone()
            .passed()?;
        whole = Verdict {
            bill_changes: whole.bill_changes + verdict.bill_changes,
            bills: whole.bills + verdict.bills,
            rejects: whole.rejects + verdict.rejects,
            part: Part::WHOLE,
            ..verdict
        };
    }
    Ok(whole)
}

/// All that was observed in a run. Times count from `start`.
pub(crate) struct Record {
    pub start: Instant,
    /// Each batch, and when it was acknowledged.
    pub batches: Vec<(Acknowledged, Duration)>,
    pub sightings: Vec<Sighting>,
    /// From the start of the measured time to its end.
    pub samples: Vec<Sample>,
    /// How many readings were billed in the measured time, if there is a job.
    pub billed: Option<u64>,
    /// Those that committed in the measured time.
    pub checkpoints: BTreeMap<u64, CheckpointReport>,
    pub recoveries: BTreeMap<i64, RecoveryReport>,
    pub lookups: Vec<Duration>,
    pub tail: Vec<(Duration, usize)>,
    /// The machine that the fault struck.
    pub victim: Option<String>,
}

/// What the cluster had used by some time.
#[derive(Clone)]
pub(crate) struct Sample {
    pub at: Duration,
    pub epoch: u64,
    /// Whether that epoch had only just appeared, or is the one that the run starts from.
    pub is_at_commit: bool,
    pub usage: BTreeMap<Role, Usage>,
    pub sent: BTreeMap<Purpose, Sent>,
    pub requests: Requests,
    pub loopback_bytes: u64,
    pub log: LogSize,
}

struct Run<'a> {
    cluster: &'a LocalCluster,
    target: &'a Target,
    options: &'a Options,
    meter: UsageMeter,
    sent: SentMeter,
    /// Only if there is a bucket.
    requests: Option<&'a mut RequestMeter>,
    readers: Arc<Readers>,
    /// The newest that sampling has noticed.
    epoch: u64,
    /// The log when it had only the set-up, and when that began to be recoded.
    set_up: (LogSize, Instant),
    record: Record,
}

#[derive(Clone, Copy)]
enum Step {
    Sample,
    Strike(Fault),
    Mend(Fault),
}

impl<'a> Run<'a> {
    /// Waits until the set-up is in the ledger and is recoded, and starts the clock.
    fn new(
        cluster: &'a LocalCluster,
        target: &'a Target,
        options: &'a Options,
        load: &Load,
        requests: Option<&'a mut RequestMeter>,
    ) -> Result<Run<'a>> {
        if options.has_job() {
            block_on(async |host| target.drain(&host).await)?;
        }
        let (began, size) = (Instant::now(), cluster.settle_log()?);
        let record = Record {
            start: Instant::now(),
            batches: Vec::new(),
            sightings: Vec::new(),
            samples: Vec::new(),
            billed: None,
            checkpoints: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            lookups: Vec::new(),
            tail: Vec::new(),
            victim: None,
        };
        let ((meter, readers), sent) = (Default::default(), SentMeter::new(load.routes()));
        Ok(Run { cluster, target, options, meter, sent, requests, readers, epoch: 0, set_up: (size, began), record })
    }

    fn measure(mut self, load: Load) -> Result<(Record, Settling)> {
        let (target, options, readers) = (self.target, self.options, &*self.readers.clone());
        if !options.has_job() {
            self.keep_pace(load)?;
            let settling = self.settle()?;
            self.record.samples.retain(|sample| sample.at >= options.traffic.warmup());
            return Ok((self.record, settling));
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
        self.note_job_report();
        let settling = self.settle()?;
        Ok((self.conclude(&sightings)?, settling))
    }

    fn settle(&mut self) -> Result<Settling> {
        eprintln!("Recoding the log.");
        let before = self.observe(false)?;
        let log = self.cluster.settle_log()?;
        let (recoded, mut offloaded) = (Sample { log, ..self.observe(false)? }, None);
        if self.options.is_priced() {
            eprintln!("Moving it to the bucket.");
            let log = self.cluster.offload_log()?;
            offloaded = Some(Sample { log, ..self.observe(false)? });
        }
        Ok(Settling { set_up: self.set_up.0, before, recoded, offloaded })
    }

    fn keep_pace(&mut self, load: Load) -> Result<()> {
        eprintln!(
            "Sending {:?} of readings, and measuring after {:?}.",
            self.options.traffic.duration(),
            self.options.traffic.warmup()
        );
        self.sample(true)?;
        let running = load.start(self.record.start);
        for (time, step) in schedule(self.options) {
            let start = self.record.start;
            self.sample_until(|| start.elapsed() >= time)?;
            match step {
                Step::Sample => self.sample(false)?,
                Step::Strike(fault) => self.strike(fault)?,
                Step::Mend(fault) => fault.mend(self.cluster, self.record.victim.as_deref().unwrap_or_default())?,
            }
        }
        if self.options.has_job() { self.drain(|| running.finish().map(drop)) } else { running.finish().map(drop) }
    }

    /// Samples until `finish` has returned, and all of the log is billed.
    fn drain(&mut self, finish: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        let (target, readers) = (self.target, self.readers.clone());
        let last = thread::scope(|scope| {
            let draining = scope.spawn(|| finish().and_then(|()| block_on(async |host| target.drain(&host).await)));
            self.sample_until(|| draining.is_finished())?;
            joined(draining)
        })?;
        self.sample(true)?;
        self.record.samples.last_mut().expect("one was just taken").epoch = last.max(readers.newest.load(Relaxed));
        Ok(())
    }

    /// Samples as an epoch appears, but at most twice a second, and otherwise every second.
    fn sample_until(&mut self, is_done: impl Fn() -> bool) -> Result<()> {
        while !is_done() {
            thread::sleep(SAMPLE_INTERVAL / 100);
            let (now, samples) = (self.record.start.elapsed(), &self.record.samples);
            let since = |sample: Option<&Sample>| sample.map_or(Duration::MAX, |sample| now - sample.at);
            let is_new = std::mem::replace(&mut self.epoch, self.readers.newest.load(Relaxed)) != self.epoch;
            let is_at_commit = is_new && since(samples.iter().rfind(|it| it.is_at_commit)) >= SAMPLE_INTERVAL / 2;
            if is_at_commit || since(samples.last()) >= SAMPLE_INTERVAL {
                self.sample(is_at_commit)?;
            }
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
        self.sample(true)?;
        job.iter().for_each(Process::kill);
        self.drain(|| Ok(()))
    }

    fn sample(&mut self, is_at_commit: bool) -> Result<()> {
        self.observe(is_at_commit).map(|sample| self.record.samples.push(sample))
    }

    fn observe(&mut self, is_at_commit: bool) -> Result<Sample> {
        // Asking would cost the voters a little.
        let may_have_recoded = self.set_up.1.elapsed() >= self.cluster.config().settings.recode_interval;
        let asks = may_have_recoded || self.record.start.elapsed() < self.options.traffic.warmup();
        let last_known = self.record.samples.last().map_or(self.set_up.0, |sample| sample.log);
        Ok(Sample {
            at: self.record.start.elapsed(),
            epoch: self.readers.newest.load(Relaxed),
            is_at_commit,
            usage: self.meter.sample(self.cluster),
            loopback_bytes: loopback_bytes().unwrap_or(0),
            sent: self.sent.sample(self.cluster)?,
            requests: self.requests.as_mut().map(|it| it.sample()).transpose()?.unwrap_or_default(),
            log: if asks { self.cluster.log_size()? } else { last_known },
        })
    }

    /// A coordinator's history dies with it, so this is done before a fault as well as at the end.
    fn note_job_report(&mut self) -> weir_cluster::Status {
        let status = self.cluster.status();
        let job = status.job.clone().unwrap_or_default();
        self.record.checkpoints.extend(job.checkpoints.into_iter().map(|report| (report.epoch.0, report)));
        self.record.recoveries.extend(job.recoveries.into_iter().map(|report| (report.began_at_ms, report)));
        status
    }

    fn conclude(self, sightings: &[(u64, Instant)]) -> Result<Record> {
        let (mut record, Options { traffic, interval, backlog, .. }) = (self.record, self.options);
        if !backlog {
            let commits = Vec::from_iter(record.samples.iter().filter(|it| it.is_at_commit).map(|it| it.at));
            let time = measured_time(&commits, traffic.warmup()..=traffic.duration(), *interval);
            record.samples.retain(|sample| time.contains(&sample.at));
        }
        let epochs: Vec<_> = record.samples.iter().map(|sample| sample.epoch).collect();
        record.checkpoints.retain(|epoch, _| epochs.first() < Some(epoch) && Some(epoch) <= epochs.last());

        let last = sightings.last().map_or(0, |&(epoch, _)| epoch);
        let mut offsets = block_on(async |_| offsets_by_epoch(&mut Ledger::new(self.target, 0), 0, last).await)?;
        let billed_by = |epoch: Option<&u64>| epoch.and_then(|epoch| offsets.get(epoch)).map_or(0, readings_in);
        record.billed = Some(billed_by(epochs.last()) - billed_by(epochs.first()));
        for (epoch, at) in sightings {
            record
                .sightings
                .push(Sighting { at: *at - record.start, covered: offsets.remove(epoch).unwrap_or_default() });
        }
        Ok(record)
    }
}

fn schedule(options: &Options) -> Vec<(Duration, Step)> {
    let mut steps = vec![(options.traffic.warmup(), Step::Sample), (options.traffic.duration(), Step::Sample)];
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
