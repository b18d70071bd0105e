//! Sends events with random UUIDs to `weir-usage` on a cluster of its own, and some of them twice. It checks that each
//! has counted once, and prints the lag, and what the workers took.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use weir::Tokenizer;
use weir_clients::{Ledger, Target, block_on};
use weir_cluster::{Layout, LocalCluster, Role, Settings, UsageMeter};
use weir_kafka::{Client, Producer, ProducerSettings};
use weir_runtime::Host;

const PATIENCE: Duration = Duration::from_secs(120);
const JANUARY_MS: i64 = 1_798_761_600_000;

#[derive(Parser)]
struct Options {
    /// How many different ids to send.
    #[arg(long, default_value_t = 50_000_000)]
    ids: u64,
    /// New ids a second.
    #[arg(long, default_value_t = 200_000)]
    rate: u64,
    /// After each so many, a random earlier event is sent again.
    #[arg(long, default_value_t = 500)]
    repeat_every: u64,
    #[arg(long, default_value_t = 5)]
    workers: u16,
    #[arg(long, default_value_t = 64)]
    worker_memory_mib: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run this job instead: the file of `weir new --sql`, or `usage-billing`. Three customers then have half of the events.
    #[arg(long, value_name = "JOB")]
    billing: Option<PathBuf>,
    #[arg(long, default_value_t = 10_000)]
    customers: u64,
}

fn main() -> Result<()> {
    let (options, this) = (Options::parse(), std::env::current_exe()?);
    let settings = Settings {
        job: Some(options.billing.as_ref().map_or(Ok(this.with_file_name("weir-usage")), std::path::absolute)?),
        worker_memory_mib: options.worker_memory_mib,
        // Or the log would take twice the disk that the ids do.
        retention: Duration::from_secs(20),
        ..Settings::default()
    };
    let layout = Layout { workers: options.workers, settings, ..Layout::default() };
    let cluster = LocalCluster::create_temporary(this.with_file_name("weir"), &layout)?;
    cluster.machines().try_for_each(|machine| cluster.start_with(machine, &[]))?;
    cluster.wait_until("running the job", PATIENCE, |status| status.epoch > Some(0))?;
    measure(&cluster, &options).inspect_err(|_| eprint!("{}", cluster.log_tails(5)))
}

fn measure(cluster: &LocalCluster, options: &Options) -> Result<()> {
    let (mut meter, units) = (UsageMeter::default(), Cell::new(0));
    let before = meter.sample(cluster);
    let ((), (worst_lag, counted)) = block_on(async |host| {
        futures::try_join!(send(&host, cluster, options, &units), follow(&host, cluster, options))
    })?;
    ensure!(counted == units.get(), "the ledger has {counted} units, and the different events have {}", units.get());
    println!("each of {} ids counted once; worst lag {worst_lag:.1} s", options.ids);
    for (role, used) in meter.sample(cluster) {
        let (used, ids) = (used.since(before[&role]), options.ids as f64);
        let (cpu_ns, written) = (used.cpu_seconds * 1e9 / ids, used.disk_written_bytes as f64 / ids);
        println!("{role:?}: {cpu_ns:.0} ns of CPU and {written:.0} B written for each id");
    }
    for worker in cluster.processes().iter().filter(|process| process.role == Role::Worker) {
        let status = std::fs::read_to_string(format!("/proc/{}/status", worker.pid))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak in /proc")?;
        println!("peak memory of a worker: {}", peak.trim());
    }
    println!("{}", cluster.status());
    Ok(())
}

/// Adds the units of each different event to `units`.
async fn send(host: &Host, cluster: &LocalCluster, options: &Options, units: &Cell<u64>) -> Result<()> {
    let (client, random) = (Client::new(host, cluster.kafka()), Tokenizer::new(options.seed.into()));
    let topics = &["events", "prices", "credits"][..if options.billing.is_some() { 3 } else { 1 }];
    let producer = Producer::new(&client, ProducerSettings::default(), topics, |_| {}).await?;
    let terms = [r#""since":"2027-01-01T00:00:00Z","until":"2027-02-01T00:00:00Z","price":0.25"#, r#""credit":9000.5"#];
    for (topic, terms) in topics[1..].iter().filter_map(|name| producer.topic(name)).zip(terms) {
        for record in (0..options.customers).map(|customer| format!(r#"{{"customer":{customer},{terms}}}"#)) {
            producer.send(topic, host.wall_clock_ms(), None, Some(record.as_bytes()), 0).await;
        }
    }
    let (topic, began) = (producer.topic("events").expect("the producer was made for it"), host.now());
    let draw = |number: u64, which: u64| random.integer(4 * number + which).0;
    for newest in 0..options.ids {
        if newest % 1000 == 0 {
            host.sleep_until(began + Duration::from_secs_f64(newest as f64 / options.rate as f64)).await;
        }
        let repeated = ((newest + 1) % options.repeat_every == 0).then(|| draw(newest, 3) % (newest + 1));
        for number in [newest].into_iter().chain(repeated) {
            let mut id = format!("{:016x}{:016x}", draw(number, 0), draw(number, 1));
            [20, 16, 12, 8].into_iter().for_each(|place| id.insert(place, '-'));
            let customers = if options.billing.is_some() && number % 2 == 0 { 3 } else { options.customers };
            let (customer, used) = (draw(number, 2) % customers, 1 + number % 1000);
            // An hour goes by in a minute.
            let at = jiff::Timestamp::from_millisecond(JANUARY_MS + (number * 60_000 / options.rate) as i64)?;
            let time = options.billing.as_ref().map(|_| format!(r#","used_at":"{at:.3}""#)).unwrap_or_default();
            let event = format!(r#"{{"id":"{id}","customer":{customer},"units":{used}{time}}}"#);
            let partition = (draw(newest, 2) % u64::from(Settings::default().partitions)) as i32;
            producer.send_to(topic, partition, host.wall_clock_ms(), None, Some(event.as_bytes()), 0).await;
        }
        units.update(|sum| sum + 1 + newest % 1000);
    }
    Ok(producer.flush().await?)
}

/// Waits until all is committed. Gives the worst lag in seconds, from when an event was due, and the sum of the units.
async fn follow(host: &Host, cluster: &LocalCluster, options: &Options) -> Result<(f64, u64)> {
    let target =
        Target { kafka: cluster.kafka(), ledger: cluster.ledger(), patience: PATIENCE, access: Default::default() };
    let (mut ledger, began, all) =
        (Ledger::new(&target, 0), host.now(), options.ids + options.ids / options.repeat_every);
    let (mut covered, mut worst_lag) = (0, 0f64);
    while covered < all {
        host.sleep(Duration::from_millis(250)).await;
        let epoch = ledger.newest_epoch().await?;
        let due = covered as f64 / all as f64 * options.ids as f64 / options.rate as f64;
        worst_lag = worst_lag.max((host.now() - began).as_secs_f64() - due);
        ensure!(worst_lag < PATIENCE.as_secs_f64(), "the job has fallen behind");
        let sql = format!(
            "SELECT coalesce(sum(next_offset), 0) FROM epoch_offsets WHERE epoch = {epoch} AND topic = 'events'"
        );
        covered = ledger.query(&sql, |row| row.get(0)).await?[0];
    }
    let sum =
        if options.billing.is_some() { "(4 * sum(charged))::bigint FROM balances" } else { "sum(units) FROM usage" };
    Ok((worst_lag, ledger.query(&format!("SELECT {sum}"), |row| row.get(0)).await?[0]))
}
