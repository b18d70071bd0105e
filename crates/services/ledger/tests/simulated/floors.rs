//! Tables whose rows expire.

use std::time::Duration;

use weir_catalog::ledger::{
    ExpiryRefusal, KeepEpoch, KeepTables, ListNamedEpochs, MeasureTables, ReadView, Retain, StopFloor, TimeColumn,
    TimeUnit,
};
use weir_ledger::ColumnType::BigInt;
use weir_ledger::{EpochFilter, ReadError, RowBuffer, Scan, Snapshot, TableSchema, Value};
use weir_runtime::Moment;
use weir_simulator::{Simulation, check_seeds};

use crate::simulated::cluster::{Client, Cluster, SECOND, describe, id, integers};

/// In seconds. A day is short here, but long beside an epoch.
const DAY: i64 = 240;
const EPOCH: i64 = 30;
const METERS: i64 = 400;
const START: TimeColumn = TimeColumn { position: 1, null_flag: None, unit: TimeUnit::Seconds };

/// A job that writes a row for each meter and epoch, whose time is the simulation's.
struct Utility {
    simulation: Simulation,
    cluster: Cluster,
    client: Client,
    epoch: u64,
    began: Moment,
}

fn intervals() -> TableSchema {
    TableSchema::new("intervals").key("meter", BigInt).key("start", BigInt).column("usage", BigInt)
}

impl Utility {
    async fn start(simulation: &Simulation) -> Utility {
        simulation.set_time_limit(24 * 3600 * SECOND);
        let cluster = Cluster::start(simulation, 3, Some(4)).await;
        let client = cluster.client(simulation).await;
        client.declare_job().await;
        client.ledger.declare(&intervals()).await.unwrap();
        Utility { simulation: simulation.clone(), cluster, client, epoch: 0, began: simulation.host().now() }
    }

    fn now(&self) -> i64 {
        self.epoch as i64 * EPOCH
    }

    /// Also writes meter 0's row of each of the `late` starts.
    async fn commit(&mut self, late: &[i64]) {
        self.epoch += 1;
        let mut buffer = RowBuffer::new(intervals());
        for (meter, start) in (0..METERS).map(|meter| (meter, self.now())).chain(late.iter().map(|&start| (0, start))) {
            let usage = self.simulation.number(0..=1 << 40) as i64;
            buffer.upsert().integer(meter).integer(start).integer(usage).finish().unwrap();
        }
        let id = id(1, self.epoch, 0);
        self.client.ledger.prepare(id, &[buffer]).await.unwrap();
        self.client.commit(&describe(self.epoch, self.epoch - 1, &[id])).await;
        self.simulation.host().sleep_until(self.began + self.now() as u32 * SECOND).await;
    }

    /// Gives the most bytes that were stored meanwhile. One reading in each epoch is ten days late.
    async fn run(&mut self, days: i64) -> u64 {
        let mut peak = 0;
        for _ in 0..days * DAY / EPOCH {
            self.commit(&[(self.now() - 10 * DAY).max(EPOCH)]).await;
            peak = self.cluster.stored_bytes().max(peak);
        }
        peak
    }

    async fn retain(&self, table: &str, column: TimeColumn, days: i64) -> Result<(), ExpiryRefusal> {
        let (keep, floor_ms) = (Duration::from_secs((days * DAY) as u64), (self.now() - days * DAY) * 1000);
        self.client.meta.execute(Retain { table: table.into(), column, keep, floor_ms }).await
    }

    /// Demands just the rows from the floor on, and gives the floor.
    async fn check(&self, snapshot: &Snapshot) -> i64 {
        let floor = snapshot.floors().next().map_or(0, |(_, floor)| floor.seconds);
        let starts = (1..=snapshot.epoch().0 as i64).map(|epoch| epoch * EPOCH).filter(|&start| start >= floor);
        let due = Vec::from_iter((0..METERS).flat_map(|meter| starts.clone().map(move |start| vec![meter, start])));
        assert!(integers(snapshot, "intervals", &[0, 1]).await == due, "rows are missing, or have not expired");
        let uncounted = snapshot.rows(&Scan { only_uncounted: true, ..Scan::of("intervals") }).await.unwrap();
        assert_eq!(snapshot.count(&Scan::of("intervals")).unwrap().first as usize + uncounted.len(), due.len());
        floor
    }

    /// Demands that the floor is so many days behind. Running time is a little slower than a clock.
    async fn check_keeps(&self, days: i64) {
        let behind = self.now() - days * DAY - self.floor().await;
        assert!((0..=2 * EPOCH + self.now() / 100).contains(&behind), "the floor is {behind} s behind");
    }

    async fn floor(&self) -> i64 {
        self.check(&self.client.reader.snapshot().await).await
    }
}

#[test]
fn with_60_days_loaded_and_30_kept_the_disk_stays_flat_over_60_more() {
    check_seeds(0..1, async |simulation| {
        let mut utility = Utility::start(&simulation).await;
        utility.run(60).await;
        let tables = ["latest".to_owned()].into();
        utility.client.meta.execute(KeepTables { name: "closed".into(), tables }).await.unwrap();
        let loaded = utility.cluster.stored_bytes();
        let table = 3 * utility.client.meta.query(MeasureTables).await["intervals"].bytes;
        utility.retain("intervals", START, 30).await.unwrap();
        // The epochs from before the floor take half of that to expire.
        utility.run(1).await;
        let (trimmed, first_trims) = (utility.cluster.stored_bytes(), simulation.times_reached("ledger-trims-a-run"));
        let mut peaks = Vec::new();
        for _ in 0..4 {
            peaks.push(utility.run(15).await);
            utility.check_keeps(30).await;
        }
        let [drops, trims] =
            ["ledger-drops-an-expired-run", "ledger-trims-a-run"].map(|it| simulation.times_reached(it));
        let view = utility.client.meta.query(ReadView::default()).await.unwrap();
        let runs = view.tables.iter().find(|it| it.schema.name == "intervals").unwrap().changed.len();
        println!(
            "{loaded} bytes with {table} of the table, then {trimmed}, then {peaks:?}; {drops} drops, {first_trims} and {trims} trims, {runs} runs"
        );
        assert!(10 * (loaded - trimmed) >= 4 * table && peaks.iter().all(|peak| 10 * peak <= 8 * loaded));
        assert!(10 * peaks[3] <= 11 * peaks[1] && drops >= 3 * (trims - first_trims) && runs <= 40);
        assert!(view.floors["intervals"].steps.len() <= 5);

        let closed = utility.client.reader.snapshot().await.named("closed").unwrap();
        assert!(matches!(closed.rows(&Scan::of("intervals")).await, Err(ReadError::NotKept(_))));
        assert_eq!(integers(&closed, "epochs", &[0]).await.len() as u64, closed.epoch().0);
        closed.rows(&Scan::of("latest")).await.unwrap();
    });
}

#[test]
fn a_name_and_an_open_snapshot_keep_their_rows_and_a_late_row_is_only_a_change() {
    check_seeds(0..3, async |simulation| {
        let mut utility = Utility::start(&simulation).await;
        utility.run(6).await;
        utility.retain("intervals", START, 4).await.unwrap();
        utility.run(2).await;
        utility.client.meta.execute(KeepEpoch("closed".into())).await.unwrap();
        let closed_floor = utility.floor().await;
        utility.run(6).await;
        let open = utility.client.reader.snapshot().await;
        utility.run(8).await;
        assert!(utility.check(&open).await < utility.floor().await - 7 * DAY);
        drop(open);

        utility.commit(&[EPOCH]).await;
        let newest = utility.client.reader.snapshot().await;
        assert_eq!(utility.check(&newest.named("closed").unwrap()).await, closed_floor);
        assert!(utility.client.meta.query(ListNamedEpochs).await["closed"].own_bytes > 0);
        utility.check(&newest).await;
        let epochs = EpochFilter { from: Some(newest.epoch()), through: None };
        let changes = newest.rows(&Scan { epochs, ..Scan::of("intervals_changes") }).await.unwrap();
        assert!(changes.iter().any(|row| row[1] == Value::Integer(EPOCH)));
    });
}

#[test]
fn a_floor_follows_no_clock_and_never_falls() {
    check_seeds(0..3, async |simulation| {
        let mut utility = Utility::start(&simulation).await;
        utility.run(6).await;
        utility.retain("intervals", START, 4).await.unwrap();
        for years in [1, -2, 1] {
            utility.cluster.machines.iter().for_each(|machine| machine.jump_clock(years * 365 * 86_400_000));
            utility.run(1).await;
            utility.check_keeps(4).await;
        }
        let floor = utility.floor().await;
        utility.retain("intervals", START, 7).await.unwrap();
        utility.run(2).await;
        assert_eq!(utility.floor().await, floor);
        utility.client.meta.execute(StopFloor("intervals".into())).await.unwrap();
        utility.run(4).await;
        assert_eq!(utility.floor().await, floor);

        let column = |position| TimeColumn { position, ..START };
        assert_eq!(utility.retain("intervals", column(2), 1).await, Err(ExpiryRefusal::OtherColumn));
        assert_eq!(utility.retain("latest", column(9), 1).await, Err(ExpiryRefusal::NoTime));
        assert_eq!(utility.retain("epoch_offsets", column(1), 1).await, Err(ExpiryRefusal::Bookkeeping));
        assert_eq!(utility.retain("other", column(1), 1).await, Err(ExpiryRefusal::NoSuchTable));
    });
}
