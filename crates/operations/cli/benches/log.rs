//! The log alone, at full load: `cargo bench -p weir-cli --bench log -- --help`.
//!
//! It sends the `kelvane` workload to five machines on this computer while consumers keep up with it, and reports the
//! time to acknowledgement and the CPU of each role. Then it reads the whole log again, from the stores.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use weir_clients::load::{Acknowledged, Load, Plan, Workload};
use weir_clients::{Target, block_on};
use weir_cluster::{Layout, LocalCluster, Role, Usage, UsageMeter};
use weir_kafka::{BatchReader, Client, Consumer, ConsumerSettings, Position, TopicPartition};
use weir_runtime::Address;

const WARM_UP: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Options {
    /// Each sends a reading every ten seconds.
    #[arg(long, default_value_t = 4_000_000)]
    meters: u64,
    #[arg(long, default_value_t = 35)]
    seconds: u64,
    #[arg(long, default_value_t = 128)]
    partitions: u32,
    #[arg(long, default_value_t = 2)]
    producers: usize,
    /// Each reads a contiguous range of the partitions.
    #[arg(long, default_value_t = 5)]
    consumers: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut layout = Layout { machines: 5, workers: 0, ..Layout::default() };
    layout.settings.partitions = options.partitions;
    let cluster = LocalCluster::temporary(env!("CARGO_BIN_EXE_weir"), &layout)?;

    let total = write(&cluster, &options)?;
    let (mut meter, started) = (UsageMeter::default(), Instant::now());
    let before = meter.sample(&cluster);
    let readers: Vec<_> = shares(&options).map(|share| spawn_reader(cluster.kafka(), share, None)).collect();
    let read: u64 = readers.into_iter().map(|reader| reader.join().expect("a consumer failed")).sum();
    assert_eq!(read, total, "the replay differs from what was acknowledged");
    println!(
        "\nreplayed {read} readings at {:.1} million a second",
        read as f64 / 1e6 / started.elapsed().as_secs_f64()
    );
    report(&before, &meter.sample(&cluster), started.elapsed(), read);
    Ok(())
}

/// Gives the number of readings that were acknowledged.
fn write(cluster: &LocalCluster, options: &Options) -> Result<u64> {
    let Options { meters, seconds, seed, producers, .. } = *options;
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/workloads/run");
    let workload = Workload::Program(format!("{program} kelvane --meters {meters} --seconds {seconds} --seed {seed}"));
    let target = Target {
        kafka: cluster.kafka(),
        ledger: Vec::new(),
        patience: Duration::from_secs(60),
        access: Default::default(),
    };
    let receipts = Arc::new(Mutex::new(Vec::new()));
    let noted = receipts.clone();
    let note = move |batch: Acknowledged| {
        if batch.partition.0.name() == "readings" {
            noted.lock().expect("no producer panicked").push((Instant::now(), batch));
        }
    };
    let load = Load::set_up(
        &target,
        &Plan { workload, part: weir_oracle::Part::WHOLE, producers, speed: 1.0, zones: Vec::new() },
        note,
    )?;

    let (start, length) = (Instant::now() + Duration::from_secs(1), Duration::from_secs(seconds));
    let readers: Vec<_> = shares(options).map(|share| spawn_reader(cluster.kafka(), share, Some(length))).collect();
    let (running, mut meter) = (load.start(start), UsageMeter::default());
    thread::sleep(start + WARM_UP - Instant::now());
    let (before, from) = (meter.sample(cluster), Instant::now());
    thread::sleep(start + length - Instant::now());
    let (after, until) = (meter.sample(cluster), Instant::now());
    running.finish()?;
    readers.into_iter().for_each(|reader| _ = reader.join().expect("a consumer failed"));

    let receipts = receipts.lock().expect("no producer panicked");
    let count = |batch: &Acknowledged| (batch.offsets.end - batch.offsets.start) as u64;
    let measured = receipts.iter().filter(|(at, _)| (from..until).contains(at)).map(|(_, batch)| count(batch)).sum();
    println!("acknowledged {:.0} readings a second", measured as f64 / (until - from).as_secs_f64());
    // Every reading counts as if it had been due as early as the first of its batch.
    let delays =
        receipts.iter().filter_map(|(at, batch)| Some((*at - (start + *batch.due.as_ref()?.start()), count(batch))));
    report_delays(delays.collect());
    report(&before, &after, until - from, measured);
    Ok(receipts.iter().map(|(_, batch)| count(batch)).sum())
}

fn shares(options: &Options) -> impl Iterator<Item = Vec<TopicPartition>> {
    let Options { partitions, consumers, .. } = *options;
    (0..consumers).map(move |index| {
        let numbers = (0..partitions).filter(|number| number * consumers / partitions == index);
        numbers.map(|number| TopicPartition::new("readings", number as i32)).collect()
    })
}

/// Counts records from the start of `share`, for `duration` or else to its end.
fn spawn_reader(
    brokers: Vec<Address>,
    share: Vec<TopicPartition>,
    duration: Option<Duration>,
) -> thread::JoinHandle<u64> {
    thread::spawn(move || {
        block_on(async |host| {
            let client = Client::new(&host, brokers);
            let starts = client.list_offsets(&share, Position::Earliest).await.expect("the topic exists");
            let mut consumer =
                Consumer::new(&client, ConsumerSettings::default(), share.into_iter().zip(starts).collect());
            let (mut reader, mut count) = (BatchReader::default(), 0);
            let reading = async {
                while duration.is_some() || !consumer.is_caught_up() {
                    let fetched = consumer.next().await.expect("the log is readable");
                    for batch in &fetched.batches {
                        count += reader.records(batch, fetched.from_offset).expect("the batch is valid").count() as u64;
                    }
                }
            };
            let _ = host
                .timeout(duration.map_or(Duration::from_secs(3600), |duration| duration + WARM_UP / 2), reading)
                .await;
            count
        })
    })
}

fn report_delays(mut delays: Vec<(Duration, u64)>) {
    delays.sort_unstable();
    let total: u64 = delays.iter().map(|(_, count)| count).sum();
    let percentile = |percent| {
        let mut seen = 0;
        let reached = delays.iter().find(|(_, count)| {
            seen += count;
            seen * 100 >= total * percent
        });
        reached.map_or(0, |(delay, _)| delay.as_millis())
    };
    println!(
        "from due to acknowledged: p50 {} ms, p99 {} ms, worst {} ms",
        percentile(50),
        percentile(99),
        percentile(100)
    );
}

fn report(before: &BTreeMap<Role, Usage>, after: &BTreeMap<Role, Usage>, elapsed: Duration, readings: u64) {
    let used = [Role::Log, Role::Store, Role::Meta].map(|role| (role.to_string(), after[&role].since(before[&role])));
    let all = ("all".to_owned(), used.iter().map(|(_, usage)| *usage).sum());
    println!("role    cores  ns/reading  memory MB  disk bytes/reading");
    for (role, Usage { cpu_seconds, memory_bytes, disk_written_bytes, .. }) in used.into_iter().chain([all]) {
        let (cores, each) = (cpu_seconds / elapsed.as_secs_f64(), cpu_seconds * 1e9 / readings as f64);
        let disk = disk_written_bytes as f64 / readings as f64;
        println!("{role:<6} {cores:>6.3} {each:>11.0} {:>10} {disk:>19.1}", memory_bytes / 1_000_000);
    }
}
