//! One design in one case, on a cluster of its own.

use std::process::Command;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use weir_clients::{Ledger, Target, block_on};
use weir_cluster::{Layout, LocalCluster, Node, Role, Settings, Status, Usage, UsageMeter};
use weir_engine::report::JobReport;

use crate::check::{Checked, check};
use crate::job::{PLAN_VARIABLE, Plan};
use crate::options::{Case, Design, Options};
use crate::traffic::Traffic;

const PATIENCE: Duration = Duration::from_secs(120);
const STATUS_PERIOD: Duration = Duration::from_millis(1700);

/// All that was seen of a run.
pub struct Run {
    pub case: Case,
    pub design: Design,
    pub began_ms: i64,
    /// The rate of even traffic at which the busiest worker would do nothing but run its operators.
    pub ceiling: f64,
    /// The coordinator's report at the end.
    pub job: JobReport,
    /// From the first epoch on.
    pub epochs: Vec<Checked>,
    /// What the workers had used when the time to settle was over, halfway from there, and at the end.
    pub workers: [Usage; 3],
}

pub fn run(options: &Options, case: Case, design: Design) -> Result<Run> {
    let cluster = start(options, case, design)?;
    let if_skewed = |percent| if case == Case::Skew { percent } else { 0 };
    let traffic = Traffic {
        partitions: options.workers.into(),
        rate: options.rate,
        hot_percent: if_skewed(options.hot_percent),
        giant_percent: if_skewed(options.giant_percent),
    };
    let (began, began_ms) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as i64);
    let (brokers, duration) = (cluster.kafka(), options.duration);
    let producer = std::thread::spawn(move || block_on(async |host| traffic.produce(&host, brokers, duration).await));

    let workers = [options.settle, (options.settle + duration) / 2, duration].map(|moment| {
        while let Some(left) = moment.checked_sub(began.elapsed()) {
            std::thread::sleep(left.min(STATUS_PERIOD));
            for problem in if options.verbose { complaints(options, &cluster) } else { Vec::new() } {
                eprintln!("{case:?} with {design:?}, at {:.0?}: {problem}", began.elapsed());
            }
        }
        UsageMeter::default().sample(&cluster).get(&Role::Worker).copied().unwrap_or_default()
    });
    let job = cluster.wait_until("reporting", PATIENCE, |status| status.job.is_some())?.job.expect("it is reporting");
    producer.join().ok().context("a record did not get the offset that it was meant for")??;

    let target =
        Target { kafka: cluster.kafka(), ledger: cluster.ledger(), patience: PATIENCE, access: Default::default() };
    let epochs = block_on(async |_| check(&mut Ledger::new(&target, 0), traffic, job.committed.0).await)?;
    let busiest_share = traffic.busiest_share(&weir::Tokenizer::new(cluster.config().id.0));
    let ceiling = 1.0 / (busiest_share * options.work.as_secs_f64());
    Ok(Run { case, design, began_ms, ceiling, job, epochs, workers })
}

fn start(options: &Options, case: Case, design: Design) -> Result<LocalCluster> {
    let (program, weir) = (std::env::current_exe()?, options.weir());
    ensure!(weir.exists(), "{} is missing: build it with `cargo build --release`", weir.display());
    ensure!(options.workers >= 2, "the benchmark needs two workers or more");
    let is_timed = matches!(design, Design::Timed | Design::Combined);
    let settings = Settings {
        job: Some(program),
        interval: options.interval,
        partitions: options.workers.into(),
        queue_time: options.queue_time.filter(|_| is_timed),
        queue_bytes: (!is_timed).then_some(options.queue_bytes),
        most_direct_workers: Some(if options.grid { 1 } else { options.workers.into() }),
        ..Settings::default()
    };
    let cluster = LocalCluster::create_temporary(
        weir,
        &Layout { machines: 3, workers: options.workers, settings, ..Layout::default() },
    )?;

    let first_worker =
        |machine: usize| cluster.config().machines[machine].address(Node { role: Role::Worker, index: 0 });
    let (work, slow_work) = (options.work, options.slow_work.unwrap_or(10 * options.work));
    let plan = Plan { case, design, work, slow_work, victim: first_worker(0), far_end: first_worker(1) };
    let plan = serde_json::to_string(&plan)?;
    cluster.machines().try_for_each(|machine| cluster.start_with(machine, &[(PLAN_VARIABLE, &plan)]))?;
    let has_all_workers = |job: &JobReport| job.committed.0 > 0 && job.workers.len() == usize::from(options.workers);
    let is_decided = |status: &Status| status.processes.is_empty() || status.job.as_ref().is_some_and(has_all_workers);
    let status = cluster.wait_until("running the job", PATIENCE, is_decided)?;
    ensure!(status.job.is_some(), "the machines ended; is `weir` from another build?\n{}", cluster.log_tails(3));
    Ok(cluster)
}

/// What `weir status` says is amiss.
fn complaints(options: &Options, cluster: &LocalCluster) -> Vec<String> {
    let output = Command::new(options.weir()).args(["status", "--dir"]).arg(cluster.dir()).output();
    let said = String::from_utf8_lossy(&output.expect("it has started the cluster").stdout).into_owned();
    said.lines().skip_while(|line| !line.starts_with("The cluster is")).skip(1).map(String::from).collect()
}

impl Run {
    /// Fails if a result was wrong, or if the job took slowness for a failure.
    pub fn verdict(&self) -> Result<()> {
        let wrong_rows: usize = self.epochs.iter().map(|epoch| epoch.wrong_rows).sum();
        ensure!(wrong_rows == 0, "{wrong_rows} rows are not what their epoch's prefix of the log adds up to");
        let restarts = self.job.recoveries.iter().filter(|recovery| recovery.began_at_ms > self.began_ms);
        let causes: Vec<_> = restarts.map(|recovery| &recovery.cause).collect();
        ensure!(causes.is_empty(), "the job restarted: {causes:?}");
        Ok(())
    }
}
