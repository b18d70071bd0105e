//! Watermarks, timers, windows and joins on the simulated cluster.

mod ahead;
mod budget;
mod clocks;
mod edges;
mod idleness;
mod made_up;
mod mixed;
mod model;
mod storm;
mod upgrades;
mod watermarks;

use std::time::Duration;

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{Hazard, Pipeline, Rejected, Settings, Stream, Timed, Watermarks};
use weir_testing::TestCluster;

const SECOND: Duration = Duration::from_secs(1);
const PARTITIONS: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Event {
    id: i64,
    time: i64,
    key: i64,
}

/// A row of a table that has no key, so that a result that is written twice shows twice.
struct Line(String);

impl Row for Line {
    fn schema() -> TableSchema {
        TableSchema::new("lines").column("line", ColumnType::Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.0);
    }
}

pub fn settings() -> Settings {
    Settings { workers: 5, interval: SECOND, partitions: PARTITIONS, ..Settings::default() }
}

/// The events of `topic`, and a line for each record that is rejected.
fn read(pipeline: &Pipeline, topic: &str, watermarks: Watermarks) -> (Timed<Event>, Stream<String>) {
    let (events, rejected) = weir::log::read_timed(pipeline, topic, watermarks, |record| {
        let text = str::from_utf8(record.value.unwrap()).unwrap();
        match text.split(' ').flat_map(str::parse).collect::<Vec<i64>>()[..] {
            [id, time, key] => Ok((time, Event { id, time, key })),
            _ => Err(text.to_owned()),
        }
    });
    // These tests are about what the job does with both.
    pipeline.tolerate(topic, Hazard::FutureTimestamps);
    pipeline.tolerate(topic, Hazard::Reordering);
    let lines = rejected.map(|rejected| match rejected {
        Rejected::Late(_, event) => format!("late {}", event.id),
        Rejected::Future(_, event) => format!("future {}", event.id),
        Rejected::Unreadable(text) => format!("unreadable {text}"),
    });
    (events, lines)
}

pub fn write(pipeline: &Pipeline, streams: impl IntoIterator<Item = Stream<String>>) {
    streams.into_iter().reduce(Stream::merge).unwrap().map(Line).write_to(Ledger::new(pipeline).table());
}

/// Sends each event to the partition beside it.
async fn send(cluster: &TestCluster, topic: &str, events: impl IntoIterator<Item = (u32, Event)>) {
    let key_for = |partition: u32| {
        let mut keys = (0..).map(|number: u32| number.to_string());
        keys.find(|key| weir_kafka::partition_for_key(key.as_bytes(), PARTITIONS as _) as u32 == partition).unwrap()
    };
    let keys: Vec<String> = (0..PARTITIONS).map(key_for).collect();
    let record = |(partition, Event { id, time, key })| (&keys[partition as usize], format!("{id} {time} {key}"));
    cluster.send_all(topic, events.into_iter().map(record)).await;
}

/// Moves every partition to `time`, with events whose key is negative.
async fn advance(cluster: &TestCluster, topic: &str, time: i64) {
    send(cluster, topic, (0..PARTITIONS).map(|partition| (partition, Event { id: -1, time, key: -1 }))).await;
}

/// Stops or starts workers until there are so many.
pub fn rescale(cluster: &TestCluster, alive: usize) {
    let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
    let workers: Vec<_> = processes.filter(|process| process.name().contains("worker")).collect();
    workers[alive..].iter().for_each(|worker| worker.stop());
    workers[..alive].iter().filter(|worker| !worker.is_running()).for_each(|worker| worker.start());
}

/// Crashes one part after another and changes the number of workers, each time just after timers were left behind.
async fn disturb_storm(cluster: &TestCluster) {
    let simulation = cluster.simulation();
    let times_left = || simulation.times_reached("timers-wait-for-the-next-epoch");
    for step in 0..6 {
        let (times, epoch) = (times_left(), cluster.epoch().await);
        while cluster.epoch().await == epoch {
            simulation.sleep(Duration::from_millis(1)).await;
        }
        simulation.until(60 * SECOND, "timers are left behind", || times_left() > times).await;
        match step {
            0 => simulation.crash_at("worker-after-snapshot"),
            1 => rescale(cluster, 2),
            2 => simulation.crash_at("coordinator-after-decision"),
            3 => rescale(cluster, 5),
            4 => cluster.crash_a_machine(),
            _ => simulation.crash_at("worker-before-snapshot"),
        }
    }
}
