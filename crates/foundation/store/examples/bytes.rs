//! Measures the CPU that stores and their clients spend, with real processes, sockets and disks.
//!
//! `cargo run --release -p weir-store --example bytes` starts a voter and five stores, puts the billing job's
//! kinds of load on them in turn, and prints the cores that each took.

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use futures::future::join_all;
use weir_catalog::extents::Census;
use weir_catalog::sessions::{ClusterId, Role};
use weir_meta::{Identity, Meta};
use weir_runtime::{Address, Host, real};
use weir_store::{AppenderOptions, BLOCK_BYTES, Settings, Span, Store, Written};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STORES: usize = 5;
const CLUSTER: ClusterId = ClusterId(1);

#[derive(Parser)]
struct Options {
    /// How long each kind of load lasts.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Where the data goes. It must be on a real disk.
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    /// Runs one server: 0 is the voter, and the rest are stores.
    #[arg(long, hide = true)]
    server: Option<usize>,
    #[arg(long, hide = true, value_delimiter = ',')]
    addresses: Vec<Address>,
}

fn main() {
    let options = Options::parse();
    if let Some(index) = options.server {
        return real::run(&options.dir, async |host| serve(host, index, options.addresses).await);
    }
    let dir = tempfile::tempdir_in(&options.dir).expect("--dir is a folder");
    let ports: Vec<_> = (0..=STORES).map(|_| std::net::TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let addresses: Vec<_> = ports.into_iter().map(|port| port.local_addr().unwrap().to_string()).collect();
    let servers: Vec<_> = (0..=STORES).map(|index| Server::start(dir.path(), index, &addresses)).collect();
    real::run(dir.path(), async |host| {
        let meta = Meta::join(&host, Identity::tool(CLUSTER, vec![addresses[0].parse().unwrap()])).await;
        while meta.query(Census).await.ready_stores < STORES {
            host.sleep(Duration::from_millis(50)).await;
        }
        Bench { store: Store::new(host.clone(), meta), host, servers, seconds: options.seconds }.run().await;
    });
}

async fn serve(host: Host, index: usize, addresses: Vec<Address>) {
    let voters = vec![addresses[0].clone()];
    if index == 0 {
        let settings = weir_meta::Settings::new(CLUSTER, voters, 0);
        weir_meta::format(&host, &settings).await.unwrap();
        panic!("{}", weir_meta::serve(&host, settings).await);
    }
    let (name, address) = (format!("m{index}"), Some(addresses[index].clone()));
    let identity =
        Identity { machine: name.clone(), zone: name, role: Role::Store, address, ..Identity::tool(CLUSTER, voters) };
    let meta = Meta::join(&host, identity).await;
    panic!("{}", weir_store::serve(host, meta, Settings::new(STORES, STORES)).await);
}

struct Bench {
    host: Host,
    store: Store,
    servers: Vec<Server>,
    seconds: u32,
}

impl Bench {
    async fn run(self) {
        println!("{:<34}{:>8}{:>8}{:>8}{:>9}{:>9}", "cores for", "stores", "client", "both", "p50 ms", "p99 ms");
        let second = Duration::from_secs(1);
        self.measure("nothing", 1, second, async |_| {}).await;
        let (long, single) = (AppenderOptions::default(), AppenderOptions { roll_bytes: 0, ..Default::default() });
        self.write("60 appends/s of 300 KB", 5, second / 12, 300_000, long).await;
        self.write("20 appends/s of 900 KB", 5, second / 4, 900_000, long).await;
        let large = self.write("2 appends/s of 20 MB", 2, second, 20_000_000, long).await;
        let many = self.write("20 new extents/s of 2 MB", 20, second, 2_000_000, single).await;
        self.read("4,000 cold 4 KB reads/s, by 100", 4, &many).await;
        self.store.read_many(&many.iter().map(|written| written.span).collect::<Vec<_>>()).await.unwrap();
        self.read("40,000 cached reads/s, by 100", 40, &many).await;
        let read_whole = async |reader: usize| drop(self.store.read(large[reader].span).await.unwrap());
        self.measure("2 reads/s of 20 MB", 2, second, read_whole).await;
    }

    async fn read(&self, label: &str, readers: usize, written: &[Written]) {
        let random_block = |_| {
            let span = written[self.host.random() as usize % written.len()].span;
            let start = self.host.random() % (span.length / BLOCK_BYTES) * BLOCK_BYTES;
            span.slice(start..start + BLOCK_BYTES)
        };
        let read = async |_| {
            let spans: Vec<Span> = (0..100).map(random_block).collect();
            self.store.read_many(&spans).await.unwrap();
        };
        self.measure(label, readers, Duration::from_millis(100), read).await;
    }

    async fn write(
        &self,
        label: &str,
        writers: usize,
        interval: Duration,
        length: usize,
        options: AppenderOptions,
    ) -> Vec<Written> {
        let bytes: Bytes = (0..length / 8).flat_map(|_| self.host.random().to_le_bytes()).collect();
        let appenders: Vec<_> = (0..writers).map(|_| self.store.appender(options)).collect();
        let written = std::cell::RefCell::new(Vec::new());
        let write = async |writer: usize| {
            let one = appenders[writer].write(bytes.clone()).await;
            written.borrow_mut().push(one);
        };
        self.measure(label, writers, interval, write).await;
        written.take()
    }

    /// Has each of `actors` call `act` once in each `interval`, out of step with the others.
    async fn measure(&self, label: &str, actors: usize, interval: Duration, act: impl AsyncFn(usize)) {
        let (started, before) = (self.host.now(), self.cpu_seconds());
        let rounds = (f64::from(self.seconds) / interval.as_secs_f64()).round() as u32;
        let actor = async |actor: usize| {
            let mut latencies = Vec::new();
            for round in 0..rounds {
                let due = started + interval * round + interval * actor as u32 / actors as u32;
                self.host.sleep_until(due).await;
                act(actor).await;
                latencies.push((self.host.now() - due).as_secs_f64() * 1e3);
            }
            latencies
        };
        let mut latencies = join_all((0..actors).map(actor)).await.concat();
        self.host.sleep_until(started + interval * rounds).await;
        latencies.sort_by(f64::total_cmp);
        let (p50, p99) = (latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100]);
        let after = self.cpu_seconds();
        let [stores, client] = [0, 1].map(|side| (after[side] - before[side]) / f64::from(self.seconds));
        println!("{label:<34}{stores:>8.3}{client:>8.3}{:>8.3}{p50:>9.1}{p99:>9.1}", stores + client);
    }

    /// Of all stores, and of this process.
    fn cpu_seconds(&self) -> [f64; 2] {
        [self.servers[1..].iter().map(|server| cpu_seconds(server.0.id())).sum(), cpu_seconds(std::process::id())]
    }
}

fn cpu_seconds(process: u32) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).expect("this is Linux");
    let user_and_system = status.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>()
        / rustix::param::clock_ticks_per_second() as f64
}

struct Server(Child);

impl Server {
    fn start(dir: &Path, index: usize, addresses: &[String]) -> Server {
        let dir = dir.join(index.to_string());
        std::fs::create_dir(&dir).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--server", &index.to_string(), "--addresses", &addresses.join(",")]).arg("--dir").arg(dir);
        Server(command.spawn().unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
