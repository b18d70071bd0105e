//! A PostgreSQL client that times queries.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};
use weir_runtime::Address;

use crate::writers::{account, mix};

/// The pause after each pair of queries.
const PAUSE: Duration = Duration::from_millis(10);

type Times = [(&'static str, Vec<Duration>); 2];

/// Asks each node in turn for the head and for a random key, on a thread of its own.
pub struct Prober {
    stops: Arc<AtomicBool>,
    thread: JoinHandle<Result<Times>>,
}

impl Prober {
    pub fn start(nodes: Vec<Address>, keys: u64) -> Prober {
        let stops = Arc::new(AtomicBool::new(false));
        let stopped = Arc::clone(&stops);
        let thread = std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(probe(&nodes, keys, &stopped))
        });
        Prober { stops, thread }
    }

    pub fn stop(self) -> Result<Times> {
        self.stops.store(true, Ordering::Relaxed);
        self.thread.join().expect("the prober panicked")
    }
}

async fn probe(nodes: &[Address], keys: u64, stopped: &AtomicBool) -> Result<Times> {
    let mut clients = Vec::new();
    for node in nodes {
        clients.push(connect(node).await?);
    }
    let (mut heads, mut lookups, mut random) = (Vec::new(), Vec::new(), std::process::id().into());
    for client in clients.iter().cycle().take_while(|_| !stopped.load(Ordering::Relaxed)) {
        heads.push(time(client, "SELECT max(epoch) FROM epochs").await?.1);
        random = mix(random + 1);
        let account = account(random % keys);
        let (found, took) = time(client, &format!("SELECT * FROM bills WHERE account = {account}")).await?;
        ensure!(found == account.to_string(), "asked for account {account}, and got {found}");
        lookups.push(took);
        tokio::time::sleep(PAUSE).await;
    }
    Ok([("max(epoch)", heads), ("one key", lookups)])
}

/// Checks that every key is there once, and reports how long it takes to scan them all.
pub async fn check_table(node: &Address, keys: u64) -> Result<()> {
    let (count, took) = time(&connect(node).await?, "SELECT count(*), sum(charge) FROM bills").await?;
    ensure!(count == keys.to_string(), "the table has {count} rows, and should have {keys}");
    println!("summing all {keys} bills took {took:.0?}");
    Ok(())
}

async fn connect(node: &Address) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(&format!("postgresql://weir@{node}/weir"), NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Runs a query that must give one row, and returns its first value.
async fn time(client: &Client, query: &str) -> Result<(String, Duration)> {
    let started = Instant::now();
    let messages = client.simple_query(query).await?;
    let took = started.elapsed();
    let rows = messages
        .iter()
        .filter_map(|message| if let SimpleQueryMessage::Row(row) = message { row.get(0) } else { None });
    let [value] =
        <[_; 1]>::try_from(rows.collect::<Vec<_>>()).ok().with_context(|| format!("{query} gave no single row"))?;
    Ok((value.to_owned(), took))
}
