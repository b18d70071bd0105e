//! Compares the two ways of keeping a slow copy off the path of writes and reads, in the simulator.
//!
//! `cargo run --release -p weir-store --example slow_copies [PART-OF-A-FAULT'S-NAME]` prints a table. Eight of nine
//! machines each write ten times a second, as a broker flushes, and read as often what any of them wrote. The ninth stops
//! writing, as if its roles had left it, and is slow for half a minute. Its store is the first choice for a tenth of the reads.
//! Some faults befall more machines than the ninth. Under each way the catalog gives a suspect no new copies.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::sessions::Role;
use weir_meta::Meta;
use weir_simulator::{DiskFaults, Limp, Machine, Processor, Simulation, simulate};
use weir_store::{AppenderOptions, SimulatedCluster, Store, Written};

const MACHINES: usize = 9;
const SEEDS: u64 = 3;
const BEAT: Duration = Duration::from_millis(100);
const BYTES: usize = 32 << 10;
/// A writer that is behind catches up by this many beats in one write.
const MOST_BEATS: u32 = 10;
const WARMING_UP: Duration = Duration::from_secs(5);
const FAULT: Duration = Duration::from_secs(30);

/// Each way, and what must be switched off to leave only that.
const WAYS: [(&str, &[&str]); 4] = [
    ("neither", &["store-never-hedges", "store-client-ignores-verdicts"]),
    ("moving away", &["store-never-hedges"]),
    ("hedging", &["store-client-ignores-verdicts"]),
    ("both", &[]),
];

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Dead,
    KilobytesASecond(u64),
    LossPercent(u8),
    DelayMs(u64),
    DiskOperations(u64),
    DiskDelayMs(u64),
    StoppedMs(u64),
}

/// How many machines it befalls, and the fault. Each sends and receives about 900 kB a second.
const CASES: &[(usize, Fault)] = &[
    (1, Fault::None),
    (1, Fault::Dead),
    (2, Fault::Dead),
    (1, Fault::KilobytesASecond(2000)),
    (1, Fault::KilobytesASecond(600)),
    (1, Fault::KilobytesASecond(300)),
    (1, Fault::KilobytesASecond(50)),
    (1, Fault::LossPercent(1)),
    (1, Fault::LossPercent(5)),
    (1, Fault::LossPercent(25)),
    (1, Fault::DelayMs(20)),
    (1, Fault::DelayMs(40)),
    (1, Fault::DelayMs(150)),
    (1, Fault::DiskOperations(100)),
    (1, Fault::DiskOperations(50)),
    (1, Fault::DiskOperations(20)),
    (1, Fault::DiskDelayMs(50)),
    (1, Fault::DiskDelayMs(500)),
    (1, Fault::StoppedMs(50)),
    (1, Fault::StoppedMs(200)),
    (MACHINES, Fault::KilobytesASecond(1200)),
    (MACHINES, Fault::KilobytesASecond(600)),
    (MACHINES, Fault::DiskOperations(100)),
    (MACHINES, Fault::DiskDelayMs(300)),
    (MACHINES, Fault::LossPercent(1)),
];

impl Fault {
    fn impose(self, machine: &Machine) {
        let (milliseconds, mut limp) = (Duration::from_millis, Limp::default());
        match self {
            Fault::None => {}
            Fault::Dead => machine.cut_power(),
            Fault::KilobytesASecond(rate) => limp.bandwidth = Some(rate * 1000),
            Fault::LossPercent(share) => limp.packet_loss = f64::from(share) / 100.0,
            Fault::DelayMs(delay) => machine.set_link_delay(milliseconds(delay)),
            Fault::DiskOperations(rate) => limp.disk_operations = Some(rate),
            Fault::DiskDelayMs(delay) => {
                machine.set_disk_faults(DiskFaults { delay: milliseconds(delay), ..DiskFaults::default() });
            }
            Fault::StoppedMs(time) => {
                limp.processor = Some(Processor::DutyCycle { stopped: milliseconds(time), runs: milliseconds(4) });
            }
        }
        machine.set_limp(limp);
    }
}

#[derive(Default)]
struct Record {
    written: Vec<Written>,
    /// What the ninth machine wrote.
    left_behind: Vec<Written>,
    /// How long after it was due each write, and each read, was done.
    lags: [Vec<Duration>; 2],
    useful_bytes: usize,
}

fn main() {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    println!("Lags are in ms: the worst, and the 99th percentile. All but the worst are means of {SEEDS} seeds.\n");
    println!("| fault | way | writes | reads | useful MB | sent MB | hedges | verdicts |");
    for &(victims, fault) in CASES {
        let name = format!("{victims} of {MACHINES}: {fault:?}");
        if name.contains(&wanted) {
            let rows = WAYS.map(|(way, off)| (way, std::thread::spawn(move || row(victims, fault, off))));
            rows.into_iter().for_each(|(way, row)| println!("| {name} | {way} | {} |", row.join().expect("it passes")));
        }
    }
}

fn row(victims: usize, fault: Fault, off: &'static [&str]) -> String {
    let run = |seed| simulate(seed, async move |simulation| measure(simulation, victims, fault, off).await).value;
    let runs: Vec<_> = (0..SEEDS).map(run).collect();
    let worst = |column: usize| runs.iter().map(|run| run[column]).max().unwrap_or(0);
    let mean = |column: usize| runs.iter().map(|run| run[column]).sum::<u64>() / SEEDS;
    let [useful, sent] = [4, 5].map(|column| mean(column) as f64 / 1e6);
    let lags = format!("{} / {} | {} / {}", worst(0), mean(1), worst(2), mean(3));
    format!(
        "{lags} | {useful:.1} | {sent:.1} | {} | {} of {SEEDS} seeds",
        mean(6),
        runs.iter().map(|run| run[7]).sum::<u64>()
    )
}

async fn measure(simulation: Simulation, victims: usize, fault: Fault, off: &[&str]) -> [u64; 8] {
    off.iter().for_each(|name| simulation.plant(name));
    let cluster = SimulatedCluster::start(&simulation, MACHINES).await;
    let record = Rc::new(RefCell::new(Record::default()));
    for machine in cluster.machines.iter().rev() {
        let host = machine.client("client").host();
        let meta = Meta::join(&host, cluster.voters.identity(machine, Role::Worker, 0, None)).await;
        let store = Store::new(host.clone(), meta);
        if record.borrow().left_behind.is_empty() {
            let written = store.appender(AppenderOptions::default()).write(vec![7; BYTES]).await;
            record.borrow_mut().left_behind.push(written);
            continue;
        }
        host.spawn(keep_writing(simulation.clone(), store.clone(), record.clone())).detach();
        host.spawn(keep_reading(simulation.clone(), store, record.clone())).detach();
    }
    simulation.sleep(WARMING_UP).await;

    let sent = || cluster.machines.iter().map(|machine| machine.usage().sent).sum::<u64>();
    let sent_before = sent();
    record.borrow_mut().lags = Default::default();
    record.borrow_mut().useful_bytes = 0;
    cluster.machines[MACHINES - victims..].iter().for_each(|machine| fault.impose(machine));
    simulation.sleep(FAULT).await;

    let Record { lags, useful_bytes, .. } = &mut *record.borrow_mut();
    lags.iter_mut().for_each(|lags| lags.sort());
    let lag = |kind: usize, percent: usize| lags[kind][(lags[kind].len() - 1) * percent / 100].as_millis() as u64;
    let (hedges, has_verdict) =
        (simulation.times_reached("store-hedges"), simulation.times_reached("machine-becomes-a-suspect") > 0);
    [
        lag(0, 100),
        lag(0, 99),
        lag(1, 100),
        lag(1, 99),
        *useful_bytes as u64,
        sent() - sent_before,
        hedges,
        has_verdict.into(),
    ]
}

async fn keep_writing(simulation: Simulation, store: Store, record: Rc<RefCell<Record>>) {
    let appender = store.appender(AppenderOptions { roll_bytes: 4 << 20, ..AppenderOptions::default() });
    let mut due = simulation.elapsed();
    loop {
        simulation.sleep(due.saturating_sub(simulation.elapsed())).await;
        let beats = MOST_BEATS.min(1 + (simulation.elapsed() - due).div_duration_f64(BEAT) as u32);
        let written = appender.write(vec![7; BYTES * beats as usize]).await;
        let record = &mut *record.borrow_mut();
        record.written.push(written);
        record.useful_bytes += BYTES * beats as usize;
        for _ in 0..beats {
            record.lags[0].push(simulation.elapsed() - due);
            due += BEAT;
        }
    }
}

async fn keep_reading(simulation: Simulation, store: Store, record: Rc<RefCell<Record>>) {
    loop {
        simulation.sleep(simulation.duration(BEAT / 2..BEAT * 3 / 2)).await;
        let is_left_behind = simulation.chance(0.1) || record.borrow().written.is_empty();
        let pick = |written: &[Written]| simulation.pick(written).span;
        let span = if is_left_behind { pick(&record.borrow().left_behind) } else { pick(&record.borrow().written) };
        let began = simulation.elapsed();
        store.read(span.slice(0..BYTES as u64)).await.expect("it is held");
        let record = &mut *record.borrow_mut();
        record.lags[1].push(simulation.elapsed() - began);
        record.useful_bytes += BYTES;
    }
}
