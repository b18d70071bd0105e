//! Columns are added to a table whose older rows lie in single files, in chains and in merged runs.

use std::collections::BTreeMap;

use weir_catalog::ledger::Bounds;
use weir_ledger::{ColumnType, RowBuffer, Scan, Snapshot, TableSchema, Value};
use weir_simulator::{Simulation, check_seeds};

use crate::simulated::cluster::{Cluster, SECOND, describe, id};

const ADDED: [(&str, ColumnType); 3] =
    [("whole", ColumnType::BigInt), ("note", ColumnType::Text), ("exact", ColumnType::Numeric { scale: 2 })];

/// Each key's value, its epoch, and how many of the added columns its writer knew.
type Model = BTreeMap<i64, (i64, i64, usize)>;

fn schema(deletes: bool, added: usize) -> TableSchema {
    let first = TableSchema::new("totals").key("key", ColumnType::BigInt).column("value", ColumnType::BigInt);
    ADDED[..added].iter().fold(TableSchema { deletes, ..first }, |schema, &(name, kind)| schema.nullable(name, kind))
}

#[test]
fn rows_have_nulls_in_the_columns_that_their_writer_lacked() {
    let summary = check_seeds(0..12, async |simulation| {
        let cluster = Cluster::start(&simulation, 3, Some(3)).await;
        let mut client = cluster.client(&simulation).await;
        let (deletes, keys) = (simulation.chance(0.5), simulation.pick(&[10, 3000, 40_000]));
        let (mut model, mut widest) = (Model::new(), 0);
        for (epoch, known) in (1..).zip([0, 1, 3, 1].into_iter().flat_map(|known| [known; 6])) {
            widest = widest.max(known);
            let mut rows = RowBuffer::new(schema(deletes, known));
            client.ledger.declare(rows.schema()).await.unwrap();
            check(&simulation, &client.reader.snapshot().await, &model, widest).await;
            for key in (0..keys).filter(|key| key % (widest as i64 + 1) == 0) {
                let value = key * key % 1_000_003 + epoch;
                if deletes && (key + epoch) % 50 == 0 {
                    rows.delete().integer(key).finish().unwrap();
                    model.remove(&key);
                    continue;
                }
                let mut row = rows.upsert();
                row.integer(key).integer(value);
                match known {
                    0 => row.finish(),
                    1 => row.integer(-key).finish(),
                    _ => row.integer(-key).text("noted").numeric(value.into()).finish(),
                }
                .unwrap();
                model.insert(key, (value, epoch, known));
            }
            let transaction = id(1, epoch as u64, 0);
            client.ledger.prepare(transaction, &[rows]).await.unwrap();
            client.commit(&describe(epoch as u64, epoch as u64 - 1, &[transaction])).await;
            if epoch % 6 == 0 {
                client = cluster.client(&simulation).await;
            }
            simulation.sleep(simulation.pick(&[SECOND, SECOND, 140 * SECOND])).await;
        }
        check(&simulation, &client.reader.snapshot().await, &model, widest).await;
    });
    for case in ["chain-lacks-a-column", "merged-file-lacks-a-column"] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

async fn check(simulation: &Simulation, snapshot: &Snapshot, model: &Model, added: usize) {
    let row = |(&key, &(value, epoch, known)): (&i64, &(i64, i64, usize))| {
        let cells = [Value::Integer(-key), Value::String(b"noted".into()), Value::Numeric(value.into())];
        let cells = cells.into_iter().take(known).chain(std::iter::repeat(Value::Null)).take(added);
        Vec::from_iter([key, value].map(Value::Integer).into_iter().chain(cells).chain([Value::Integer(epoch)]))
    };
    let sorted = |mut rows: Vec<Vec<Value>>| {
        rows.sort_by(|one, other| one.partial_cmp(other).unwrap());
        rows
    };
    let read = async |scan| sorted(snapshot.rows(&scan).await.unwrap());
    let (all, column) = (Scan::of("totals"), simulation.number(0..=added as u64 + 2) as usize);
    let expected = Vec::from_iter(model.iter().map(row));
    assert!(read(all.clone()).await == expected, "the rows differ");
    let one_column = read(Scan { projection: Some(vec![column]), ..all.clone() }).await;
    assert!(one_column == sorted(expected.iter().map(|row| vec![row[column].clone()]).collect()), "{column} differs");
    let looked_up = read(Scan { keys: Some(vec![Value::Integer(7)]), ..all.clone() }).await;
    assert_eq!(looked_up, Vec::from_iter(model.get_key_value(&7).map(row)));
    let any_epoch = read(Scan { ranges: vec![(added + 2, Bounds { first: 1, last: 99 })], ..all }).await;
    assert!(any_epoch == expected, "a range has left out rows");
}
