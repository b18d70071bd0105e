//! Compaction and expiry: the ledger levels off, and readers do not notice.

use weir_catalog::ledger::{Bounds, DropEpoch, InstallMerge, KeepEpoch, ListNamedEpochs, ReadView, Refusal, RunId};
use weir_ledger::{ColumnType, Epoch, RowBuffer, Scan, TableSchema};
use weir_simulator::{Simulation, check_seeds};

use crate::simulated::cluster::{Client, Cluster, SECOND, check_job, describe, id, integers};

const KEYS: i64 = 2000;

fn totals() -> TableSchema {
    TableSchema::new("totals").key("key", ColumnType::BigInt).column("total", ColumnType::BigInt)
}

/// Rewrites every key. In the first epoch, it also writes a row to each table of the small job, and never again.
async fn rewrite(simulation: &Simulation, client: &Client, epoch: u64) {
    let mut buffers = vec![RowBuffer::new(totals())];
    (0..KEYS).for_each(|key| buffers[0].upsert().integer(key).integer(key * epoch as i64).finish().unwrap());
    let id = id(1, epoch, 0);
    buffers.extend((epoch == 1).then(|| crate::simulated::cluster::job_rows(id)).into_iter().flatten());
    client.ledger.prepare(id, &buffers).await.unwrap();
    client.commit(&describe(epoch, epoch - 1, &[id])).await;
    simulation.sleep(10 * SECOND).await;
}

async fn start(simulation: &Simulation) -> (Cluster, Client) {
    simulation.set_time_limit(4 * 3600 * SECOND);
    let cluster = Cluster::start(simulation, 3, Some(10)).await;
    let client = cluster.client(simulation).await;
    client.declare_job().await;
    client.ledger.declare(&totals()).await.unwrap();
    (cluster, client)
}

#[test]
fn disk_use_reads_and_metadata_level_off() {
    check_seeds(0..2, async |simulation| {
        let (cluster, client) = start(&simulation).await;
        let mut peaks = [[0; 3]; 3];
        for epoch in 1..=720 {
            rewrite(&simulation, &client, epoch).await;
            let lookup = Scan { keys: Some(vec![weir_ledger::Value::Integer(7)]), ..Scan::of("totals") };
            let files = client.reader.snapshot().await.plan(&lookup).await.unwrap().reads.concat().len();
            let view = client.meta.query(ReadView::default()).await;
            let now = [cluster.stored_bytes(), files as u64, postcard::to_stdvec(&view).unwrap().len() as u64];
            let peak = &mut peaks[(epoch as usize - 1) / 240];
            *peak = [0, 1, 2].map(|measure| peak[measure].max(now[measure]));
        }
        let [early, _, late] = peaks;
        assert!((0..3).all(|measure| late[measure] * 4 <= early[measure] * 5), "{peaks:?}");
        let snapshot = client.reader.snapshot().await;
        assert_eq!(integers(&snapshot, "epochs", &[0]).await.concat(), Vec::from_iter(1..=720));
        assert_eq!(integers(&snapshot, "epoch_offsets", &[3]).await.concat(), Vec::from_iter(1..=720));
        assert_eq!(integers(&snapshot, "history", &[2]).await, [[1]]);
    });
}

#[test]
fn a_named_epoch_holds_the_room_that_it_says_and_no_more_as_time_passes() {
    check_seeds(0..3, async |simulation| {
        let (cluster, client) = start(&simulation).await;
        let (mut peaks, mut closed) = ([0; 4], Vec::new());
        for epoch in 1..=960 {
            rewrite(&simulation, &client, epoch).await;
            if epoch == 235 + simulation.seed() {
                client.meta.execute(KeepEpoch("closed".into())).await.unwrap();
                closed = integers(&client.reader.snapshot().await, "totals", &[0, 1, 2]).await;
            } else if epoch == 650 {
                let named = client.reader.snapshot().await.named("closed").unwrap();
                assert!(integers(&named, "totals", &[0, 1, 2]).await == closed);
                let room = client.meta.query(ListNamedEpochs).await["closed"];
                assert!(room.own_bytes > 0 && room.own_bytes == room.extra_bytes, "{room:?}");
                assert!(peaks[1].max(peaks[2]) <= peaks[0] * 5 / 4 + 3 * room.own_bytes, "{peaks:?} {room:?}");
                client.meta.execute(DropEpoch("closed".into())).await.unwrap();
                assert!(client.reader.snapshot().await.as_of(named.epoch()).is_err());
            }
            let peak = &mut peaks[(epoch as usize - 1) / 240];
            *peak = cluster.stored_bytes().max(*peak);
        }
        assert!(peaks[3] <= peaks[0] * 5 / 4, "{peaks:?}");
    });
}

#[test]
fn files_are_linked_again_once_keys_that_kept_changing_stay() {
    check_seeds(0..1, async |simulation| {
        let (_cluster, client) = start(&simulation).await;
        let mut links = Vec::new();
        for epoch in 1..=8 {
            let mut buffer = RowBuffer::new(totals());
            for key in (0..60_000).map(|key| key + 1_000_000 * epoch.min(5) as i64) {
                buffer.upsert().integer(key).integer(epoch as i64).finish().unwrap();
            }
            let before = simulation.times_reached("ledger-file-linked");
            client.ledger.prepare(id(1, epoch, 0), &[buffer]).await.unwrap();
            client.commit(&describe(epoch, epoch - 1, &[id(1, epoch, 0)])).await;
            links.push(simulation.times_reached("ledger-file-linked") - before);
        }
        assert_eq!(links, [0, 0, 0, 0, 0, 2, 4, 4]);
        let totals = integers(&client.reader.snapshot().await, "totals", &[1]).await.concat();
        assert_eq!(totals.iter().sum::<i64>(), 60_000 * (1 + 2 + 3 + 4 + 8));
    });
}

/// Each epoch has a quarter hour of one half of the meters, and the next of the other half. So neighbours' ranks overlap.
#[test]
fn a_growing_table_is_counted_unread_and_its_last_rows_are_read_alone() {
    use weir_ledger::ColumnType::BigInt;
    const METERS: i64 = 20_000;
    check_seeds(0..1, async |simulation| {
        let (_cluster, client) = start(&simulation).await;
        let schema = TableSchema::new("usage").key("meter", BigInt).key("start", BigInt).column("wh", BigInt);
        client.ledger.declare(&schema).await.unwrap();
        for epoch in 1..=40 {
            let mut buffer = RowBuffer::new(schema.clone());
            for meter in (0..METERS).filter(|_| epoch <= 22) {
                let mut row = buffer.upsert();
                row.integer(meter << 24).integer(epoch as i64 + meter % 2).integer(meter % 7).finish().unwrap();
            }
            client.ledger.prepare(id(1, epoch, 0), &[buffer]).await.unwrap();
            client.commit(&describe(epoch, epoch - 1, &[id(1, epoch, 0)])).await;
            simulation.sleep(10 * SECOND).await;
        }
        let snapshot = client.reader.snapshot().await;
        assert_eq!(snapshot.count(&Scan::of("usage")).unwrap(), Bounds::only(22 * METERS as u64));
        let bytes = async |scan: Scan| {
            snapshot.plan(&scan).await.unwrap().reads.concat().iter().map(|it| it.length).sum::<u64>()
        };
        let all = bytes(Scan::of("usage")).await;
        assert!(bytes(Scan { projection: Some(vec![2]), ..Scan::of("usage") }).await < all / 4);
        assert!(bytes(Scan { ranges: vec![(1, Bounds::only(23))], ..Scan::of("usage") }).await < all / 2);
        assert_eq!(bytes(Scan { ranges: vec![(2, Bounds::only(7))], ..Scan::of("usage") }).await, 0);
    });
}

#[test]
fn a_clock_that_leaps_ahead_and_back_expires_nothing_early_and_stops_nothing() {
    const TEN_DAYS_MS: i64 = 10 * 86_400_000;
    check_seeds(0..2, async |simulation| {
        simulation.set_time_limit(4 * 3600 * SECOND);
        let cluster = Cluster::start(&simulation, 3, None).await;
        let client = cluster.client(&simulation).await;
        client.declare_job().await;
        client.ledger.declare(&totals()).await.unwrap();
        for (epoch, jump_ms) in (1..).zip([0, TEN_DAYS_MS, -TEN_DAYS_MS, 0]) {
            cluster.machines.iter().for_each(|machine| machine.jump_clock(jump_ms));
            rewrite(&simulation, &client, epoch).await;
        }
        let snapshot = client.reader.snapshot().await;
        assert!(snapshot.as_of(Epoch(1)).is_ok(), "the leap expired an epoch that is a minute old");
        let times = integers(&snapshot, "epochs", &[0, 1]).await;
        let seconds = |epoch: usize| (times[epoch - 1][1] - times[0][1]) / 1_000_000;
        assert_eq!([seconds(3), seconds(4)], [20, 30], "`committed_at` did not come back with the clock");

        simulation.sleep(2 * 3600 * SECOND).await;
        rewrite(&simulation, &client, 5).await;
        assert!(client.reader.snapshot().await.as_of(Epoch(1)).is_err(), "expiry waits for the ten days to pass");
    });
}

#[test]
fn a_snapshot_keeps_its_files_for_as_long_as_it_is_held() {
    check_seeds(0..2, held_snapshot);
}

pub async fn held_snapshot(simulation: Simulation) {
    let (cluster, client) = start(&simulation).await;
    rewrite(&simulation, &client, 1).await;
    let held = client.reader.snapshot().await;
    for epoch in 2..=200 {
        rewrite(&simulation, &client, epoch).await;
    }
    let rows = held.rows(&Scan::of("totals")).await.expect("a held snapshot lost its files");
    assert_eq!(rows.len(), KEYS as usize);
    check_job(&held, &[describe(1, 0, &[id(1, 1, 0)])]).await;

    let before = cluster.stored_bytes();
    drop(held);
    simulation.sleep(120 * SECOND).await;
    assert!(cluster.stored_bytes() < before / 2, "{} of {before} bytes remain", cluster.stored_bytes());
}

#[test]
fn rows_that_share_their_first_key_column_are_merged_in_bounded_memory() {
    check_seeds(0..2, async |simulation| {
        const USERS: i64 = 400_000;
        let (_, client) = start(&simulation).await;
        let is_text = simulation.seed() == 1;
        let user = if is_text { ColumnType::Text } else { ColumnType::BigInt };
        let schema = TableSchema::new("users").key("tenant", ColumnType::BigInt).key("user", user);
        client.ledger.declare(&schema).await.unwrap();
        // Epoch n writes every nth user, and the eighth is merged with those before it.
        for epoch in 1..=10 {
            let mut buffer = RowBuffer::new(schema.clone());
            for user in (-USERS / 2..USERS / 2).filter(|user| user % epoch as i64 == 0) {
                let mut row = buffer.upsert();
                row.integer(7);
                if is_text { row.text(&format!("user number {user}")) } else { row.integer(user) }.finish().unwrap();
            }
            client.ledger.prepare(id(1, epoch, 0), &[buffer]).await.unwrap();
            client.commit(&describe(epoch, epoch - 1, &[id(1, epoch, 0)])).await;
            simulation.sleep(10 * SECOND).await;
        }
        for epoch in [7, 10] {
            let snapshot = client.reader.snapshot().await.as_of(Epoch(epoch)).unwrap();
            let mut piece = snapshot.plan(&Scan::of("users")).await.unwrap();
            for spans in &piece.reads {
                let batch = piece.decoder.decode(snapshot.read(spans).await.unwrap()).unwrap();
                assert!(batch.rows < USERS as usize / 3, "{} rows were merged at once", batch.rows);
            }
            let last_write = |user: i64| (1..=epoch as i64).rfind(|epoch| user % epoch == 0).unwrap();
            let mut expected: Vec<_> = (-USERS / 2..USERS / 2).map(last_write).collect();
            expected.sort_unstable();
            assert!(integers(&snapshot, "users", &[2]).await.concat() == expected);
        }
    });
}

#[test]
fn a_merge_that_was_overtaken_is_refused() {
    check_seeds(0..2, overtaken_merge);
}

pub async fn overtaken_merge(simulation: Simulation) {
    let (_, client) = start(&simulation).await;
    for epoch in 1..=10 {
        rewrite(&simulation, &client, epoch).await;
    }
    let inputs = [7, 8, 9].map(|epoch| RunId { epochs: Bounds::only(Epoch(epoch)), merged: false }).into();
    let stale =
        InstallMerge { table: "totals".into(), inputs, files: vec![], indexes: vec![], added: None, written: vec![] };
    assert_eq!(client.meta.execute(stale).await, Err(Refusal::Overtaken), "a stale merge was installed");
}
