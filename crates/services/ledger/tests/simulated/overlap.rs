//! Many writers whose files all overlap, in a table with much text.

use weir_catalog::ledger::CountRuns;
use weir_ledger::{ColumnType, Epoch, EpochFilter, RowBuffer, Scan, Snapshot, TableSchema, Value};

use crate::simulated::cluster::{Cluster, SECOND, describe, id};

const WRITERS: u32 = 140;
const EPOCHS: u64 = 8;
const ROWS: i64 = 16;

/// Each document's number, and the epoch that wrote it last.
async fn scan(snapshot: &Snapshot) -> Vec<(i64, i64)> {
    let mut rows = Vec::new();
    let mut piece = snapshot.plan(&Scan::of("documents")).await.unwrap();
    for spans in &piece.reads {
        let batch = piece.decoder.decode(snapshot.read(spans).await.unwrap()).unwrap();
        rows.extend((0..batch.rows).map(|row| match [1, 2, 3].map(|column| batch.columns[column].value(row)) {
            [Value::Integer(number), Value::String(body), Value::Integer(epoch)] if body[0] == epoch as u8 => {
                (number, epoch)
            }
            _ => panic!("a row has another's text"),
        }));
    }
    rows.sort();
    rows
}

/// All rows share the first part of their key, so no range of tokens would hold fewer.
#[test]
fn over_a_gigabyte_of_overlapping_files_is_scanned_and_merged() {
    weir_simulator::simulate(0, async |simulation| {
        let cluster = Cluster::start(&simulation, 3, None).await;
        let client = cluster.client(&simulation).await;
        let table = TableSchema::new("documents").key("tenant", ColumnType::BigInt).key("number", ColumnType::BigInt);
        let table = table.column("body", ColumnType::Bytes);
        client.ledger.declare(&table).await.unwrap();
        let mut expected = std::collections::BTreeMap::new();
        for epoch in 1..=EPOCHS {
            let (ids, body) = (Vec::from_iter((0..WRITERS).map(|it| id(1, epoch, it))), vec![epoch as u8; 65_000]);
            for id in &ids {
                let mut buffer = RowBuffer::new(table.clone());
                for row in 0..ROWS {
                    // The first row of each writer is written again in every epoch.
                    let number = row * 1_000_000 + row.min(1) * epoch as i64 * 1000 + i64::from(id.writer);
                    buffer.upsert().integer(7).integer(number).bytes(&body).finish().unwrap();
                    expected.insert(number, epoch as i64);
                }
                client.ledger.prepare(*id, &[buffer]).await.unwrap();
            }
            client.commit(&describe(epoch, epoch - 1, &ids)).await;
        }
        let expected = Vec::from_iter(expected);
        assert!(scan(&client.reader.snapshot().await).await == expected);
        simulation.sleep(30 * SECOND).await;
        assert_eq!(client.meta.query(CountRuns).await["documents"], 1);
        let merged = client.reader.snapshot().await;
        assert!(scan(&merged).await == expected);
        let lookup = Scan { keys: Some(vec![Value::Integer(7)]), projection: Some(vec![1]), ..Scan::of("documents") };
        assert_eq!(merged.rows(&lookup).await.unwrap().len(), expected.len());
    });
}

#[test]
fn passes_keep_deletes_nulls_and_epochs_apart() {
    weir_simulator::simulate(0, async |simulation| {
        let cluster = Cluster::start(&simulation, 3, None).await;
        let client = cluster.client(&simulation).await;
        let table = TableSchema::new("documents").key("name", ColumnType::Text).key("number", ColumnType::BigInt);
        let table = table.nullable("body", ColumnType::Bytes).nullable("odd", ColumnType::BigInt).with_deletes();
        client.ledger.declare(&table).await.unwrap();
        let mut expected = std::collections::BTreeMap::new();
        for epoch in 1..=4 {
            let ids = Vec::from_iter((0..WRITERS).map(|it| id(1, epoch, it)));
            for id in &ids {
                let mut buffer = RowBuffer::new(table.clone());
                for number in (0..24).map(|_| simulation.number(0..=39) as i64 * 1000 + i64::from(id.writer)) {
                    let name = (number % 7).to_string();
                    if simulation.chance(0.2) {
                        buffer.delete().text(&name).integer(number).finish().unwrap();
                        expected.remove(&number);
                    } else {
                        let mut row = buffer.upsert();
                        row.text(&name).integer(number).bytes(&[epoch as u8; 65_000]);
                        if number % 2 == 1 { row.integer(number) } else { row.null() }.finish().unwrap();
                        expected.insert(number, epoch);
                    }
                }
                client.ledger.prepare(*id, &[buffer]).await.unwrap();
            }
            client.commit(&describe(epoch, epoch - 1, &ids)).await;
        }
        for _before_and_after_merging in 0..2 {
            let snapshot = client.reader.snapshot().await;
            for (from, through) in [(1, 4), (2, 3)] {
                let epochs = EpochFilter { from: Some(Epoch(from)), through: Some(Epoch(through)) };
                let scan = Scan { epochs, projection: Some(vec![1, 3, 2]), ..Scan::of("documents") };
                let check = |row: Vec<Value>| match &row[..] {
                    [Value::Integer(number), odd, Value::String(body)] => {
                        assert_eq!(*odd, if number % 2 == 1 { Value::Integer(*number) } else { Value::Null });
                        (*number, u64::from(body[0]))
                    }
                    _ => panic!("a row has lost its text"),
                };
                let mut rows = Vec::from_iter(snapshot.rows(&scan).await.unwrap().into_iter().map(check));
                rows.sort();
                let wanted = expected.clone().into_iter().filter(|(_, epoch)| (from..=through).contains(epoch));
                assert!(rows == Vec::from_iter(wanted), "epochs {from} to {through}");
            }
            simulation.sleep(30 * SECOND).await;
        }
    });
}

#[test]
fn over_a_gigabyte_under_one_key_is_scanned() {
    weir_simulator::simulate(0, async |simulation| {
        let cluster = Cluster::start(&simulation, 3, None).await;
        let client = cluster.client(&simulation).await;
        let table = TableSchema::new("documents").key("name", ColumnType::Text).column("writer", ColumnType::BigInt);
        client.ledger.declare(&table).await.unwrap();
        let (ids, name) = (Vec::from_iter((0..270).map(|it| id(1, 1, it))), "x".repeat(4 << 20));
        for id in &ids {
            let mut buffer = RowBuffer::new(table.clone());
            buffer.upsert().text(&name).integer(id.writer.into()).finish().unwrap();
            buffer.upsert().text(&(id.writer / 2).to_string()).integer(id.writer.into()).finish().unwrap();
            client.ledger.prepare(*id, &[buffer]).await.unwrap();
        }
        client.commit(&describe(1, 0, &ids)).await;
        let scan = Scan { projection: Some(vec![1]), ..Scan::of("documents") };
        let rows = client.reader.snapshot().await.rows(&scan).await.unwrap();
        let mut writers = Vec::from_iter(rows.iter().map(|row| match row[0] {
            Value::Integer(writer) => writer,
            _ => panic!("a row has lost its writer"),
        }));
        writers.sort();
        assert_eq!(writers, Vec::from_iter((1..270).step_by(2).chain([269])));
    });
}

#[test]
fn the_last_write_of_a_key_wins_though_earlier_ones_were_parked_or_written_early() {
    [false, true].into_iter().for_each(check_parts_that_leave_memory);
}

fn check_parts_that_leave_memory(are_written_early: bool) {
    weir_simulator::simulate(0, async move |simulation| {
        let cluster = Cluster::start(&simulation, 3, None).await;
        let client = cluster.client(&simulation).await;
        let table = TableSchema::new("documents").key("number", ColumnType::BigInt).column("part", ColumnType::BigInt);
        client.ledger.declare(&table).await.unwrap();
        let buffers = std::cell::RefCell::new(vec![RowBuffer::new(table)]);
        for part in 0..4 {
            match are_written_early {
                true => client.ledger.write_early(&buffers).await,
                false => weir_ledger::park(&buffers, &client.store).await,
            }
            assert_eq!(buffers.borrow()[0].bytes(), 0);
            for number in part..10 {
                buffers.borrow_mut()[0].upsert().integer(number).integer(part).finish().unwrap();
            }
            simulation.sleep(30 * SECOND).await;
        }
        client.ledger.prepare(id(1, 1, 0), &buffers.take()).await.unwrap();
        client.commit(&describe(1, 0, &[id(1, 1, 0)])).await;
        for name in ["documents", "documents_changes"] {
            let scan = Scan { projection: Some(vec![0, 1]), ..Scan::of(name) };
            let rows = client.reader.snapshot().await.rows(&scan).await.unwrap();
            assert_eq!(rows.len(), 10);
            assert!((0..10).all(|number| rows.contains(&[number, number.min(3)].map(Value::Integer).to_vec())));
        }
    });
}
