//! Bills a simulated town, crashes a machine in the middle of a checkpoint, and shows that every bill is right.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use weir_clients::load::{Load, Plan, Town, Workload};
use weir_clients::verify::verify;
use weir_clients::{Ledger, Target, block_on};
use weir_cluster::{Layout, LocalCluster, Process, Role, Settings};
use weir_oracle::Part;
use weir_oracle::{Money, Oracle};

use crate::PATIENCE;
use crate::fault::victim;

const INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long before a barrier is due the doomed machine's worker is frozen.
const FREEZE_AHEAD: Duration = Duration::from_millis(400);

/// The options of the demo.
#[derive(Args, Clone, Debug)]
pub struct DemoOptions {
    /// How many meters the town has
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..))]
    meters: u32,
    /// For how long they report
    #[arg(long, default_value_t = 36, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// Keep the cluster's data in this new folder
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// Runs the demo on a new cluster of the program `weir`. The cluster never outlives this process.
pub fn demo(weir: &Path, options: &DemoOptions) -> Result<()> {
    println!("Starting five machines on this computer, with a checkpoint every {INTERVAL:?}.");
    let layout = Layout { settings: Settings { interval: INTERVAL, ..Settings::default() }, ..Layout::default() };
    let cluster = crate::create_cluster(weir, options.dir.as_deref(), &layout)?;
    let target = crate::start(&cluster)?;
    println!("{} processes are up, in {}.\n", cluster.processes().len(), cluster.dir().display());

    println!("A town of {} meters reports every 10 s. Some readings are repeated, late or invalid.", options.meters);
    let town = Town::starting_now(options.meters.into(), options.seconds.into(), 1);
    let load = Load::set_up(
        &target,
        &Plan { workload: Workload::Town(town), part: Part::WHOLE, producers: 1, speed: 1.0, zones: Vec::new() },
        drop,
    )?;
    let mut show = Show { target: &target, start: Instant::now(), epoch: 0 };
    let running = load.start(show.start);
    let third = Duration::from_secs(options.seconds.into()) / 3;

    println!(
        "{:>7} {:>6} {:>16} {:>7} {:>9} {:>12}",
        "time", "epoch", "readings billed", "held", "rejected", "charged"
    );
    show.epochs_until(third)?;
    let machine = crash_mid_checkpoint(&cluster, &mut show)?;
    let crashed = Instant::now();
    show.next_epoch()?;
    println!("  >>> Commits resumed {:.1?} later, on the machines that are left.", crashed.elapsed());

    show.epochs_until(2 * third)?;
    cluster.start(&machine)?;
    println!("  >>> {machine} returns with an empty disk, and catches up.");
    while !running.is_finished() {
        show.next_epoch()?;
    }
    running.finish()?;

    println!("\nWorking out every bill again from the log, with code that shares nothing with the engine.");
    println!("{}", verify(&target, Oracle::default(), |_, _| {})?.passed()?);
    cluster.wait_until_whole(PATIENCE)?;
    println!("Every file has three copies again.");
    invite(&cluster, options)
}

/// Destroys the coordinator's machine while a checkpoint is under way, and returns its name.
///
/// A small town's checkpoint is over in milliseconds. Freezing the machine's worker just before one holds it open.
fn crash_mid_checkpoint(cluster: &LocalCluster, show: &mut Show) -> Result<String> {
    let machine = victim("coordinator", &cluster.status())?;
    let worker: Process = cluster.process(&machine, Role::Worker)?;
    show.epochs_until(Duration::ZERO)?;
    let job = cluster.status().job.context("no coordinator answers")?;
    let last = job.checkpoints.back().context("the coordinator knows of no checkpoint")?;
    let last_barrier = std::time::UNIX_EPOCH + Duration::from_millis(last.committed_at_ms.try_into()?) - last.total;

    thread::sleep((INTERVAL - FREEZE_AHEAD).saturating_sub(last_barrier.elapsed().unwrap_or_default()));
    worker.pause();
    thread::sleep(FREEZE_AHEAD + FREEZE_AHEAD / 2);
    cluster.wipe(&machine)?;
    let open = last.epoch.next().0;
    println!(
        "  >>> {machine}, which ran the coordinator, is killed in the middle of checkpoint {open}. Its disk is gone too."
    );
    Ok(machine)
}

fn invite(cluster: &LocalCluster, options: &DemoOptions) -> Result<()> {
    let (broker, ledger) = (&cluster.kafka()[0], &cluster.ledger()[0]);
    let psql = format!("psql -h {} -p {} -U weir weir", ledger.host, ledger.port);
    let dir = cluster.dir().display();
    println!("\nTo try:");
    println!("  {psql} -c 'SELECT * FROM bills ORDER BY charge DESC LIMIT 5'");
    println!("  {psql} -c 'SELECT topic, reason, count(*) FROM rejects GROUP BY 1, 2'");
    println!("  kcat -b {broker} -C -t readings -c 5");
    println!("  echo 'not a reading' | kcat -b {broker} -P -t readings");
    println!("  {} status --dir {dir}", std::env::args().next().unwrap_or_default());

    if std::io::stdin().is_terminal() {
        println!("\nThe cluster runs until you press Enter or Ctrl-C.");
        std::io::stdin().read_line(&mut String::new())?;
    } else if options.dir.is_some() {
        println!("\nThe cluster is stopping. `weir up --dir {dir}` starts it again.");
    } else {
        println!("\nThe cluster is stopping. Run the demo in a terminal to keep it up.");
    }
    Ok(())
}

/// Prints a line for each epoch.
struct Show<'a> {
    target: &'a Target,
    start: Instant,
    epoch: u64,
}

impl Show<'_> {
    /// Shows at least one.
    fn epochs_until(&mut self, time: Duration) -> Result<()> {
        self.next_epoch()?;
        while self.start.elapsed() < time {
            self.next_epoch()?;
        }
        Ok(())
    }

    fn next_epoch(&mut self) -> Result<()> {
        const TOTALS: &str = "SELECT (SELECT max(epoch) FROM epochs) AS newest, \
            (SELECT sum(readings) FROM bills) AS billed, (SELECT sum(readings) FROM held) AS on_hold, \
            (SELECT count(*) FROM rejects) AS rejected, (SELECT sum(charge) FROM bills) AS charged";
        block_on(async |host| {
            let (mut ledger, waiting) = (Ledger::new(self.target, 0), Instant::now());
            while ledger.newest_epoch().await? <= self.epoch {
                ensure!(waiting.elapsed() < PATIENCE, "no epoch has committed for {PATIENCE:?}");
                host.sleep(POLL_INTERVAL).await;
            }
            let totals = ledger.query(TOTALS, |row| {
                let counts =
                    [row.optional::<u64>(1)?, row.optional(2)?, row.optional(3)?].map(Option::unwrap_or_default);
                Ok((row.get(0)?, counts, row.optional::<Money>(4)?.unwrap_or_default()))
            });
            let (epoch, [billed, held, rejected], Money(charged)) =
                totals.await?.pop().context("there are no totals")?;
            let (time, charged) = (self.start.elapsed().as_secs_f64(), charged as f64 / 1e12);
            println!("{time:>6.1}s {epoch:>6} {billed:>16} {held:>7} {rejected:>9} {charged:>12.2}");
            self.epoch = epoch;
            Ok(())
        })
    }
}
