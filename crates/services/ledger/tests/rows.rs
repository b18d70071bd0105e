//! Rows and schemas that must be refused.

use futures::FutureExt;
use weir_ledger::{ColumnType, Row, RowBuffer, TableSchema};

fn schema() -> TableSchema {
    TableSchema::new("bills").key("account", ColumnType::BigInt).column("charge", ColumnType::Numeric { scale: 12 })
}

fn check_refused(problem: &str, fill: impl FnOnce(&mut Row<'_>)) {
    let mut buffer = RowBuffer::new(schema());
    buffer.upsert().integer(1).numeric(10i128.pow(38) - 1).finish().unwrap();
    let mut row = buffer.upsert();
    fill(&mut row);
    let error = row.finish().unwrap_err().to_string();
    drop(row);
    assert!(error.contains(problem), "{error}");
    assert_eq!((buffer.rows(), buffer.bytes()), (1, 32), "a refused row left something behind");
}

#[test]
fn a_row_that_does_not_suit_its_table_leaves_no_trace() {
    check_refused("`charge` (Numeric { scale: 12 }) cannot hold an integer", |row| _ = row.integer(1).integer(2));
    check_refused("cannot hold a timestamp", |row| _ = row.timestamp(1).numeric(2));
    check_refused("cannot hold a null", |row| _ = row.integer(1).null());
    check_refused("more than 38 digits", |row| _ = row.integer(1).numeric(-(10i128.pow(38))));
    check_refused("needs 2 values, and was given 1", |row| _ = row.integer(1));
    check_refused("needs 2 values, and was given 3", |row| _ = row.integer(1).numeric(2).text("3"));
}

#[test]
fn deletes_must_be_declared() {
    assert!(RowBuffer::new(schema()).delete().integer(1).finish().is_err());
    assert!(RowBuffer::new(schema().with_deletes()).delete().integer(1).finish().is_ok());
}

#[test]
fn schemas_that_cannot_work_are_refused() {
    let table = |name: &str| TableSchema::new(name).column("value", ColumnType::Text);
    let refused = [
        table("Bills"),
        table("bills_changes"),
        table("epochs"),
        table("bills").with_deletes(),
        table("bills").column("value", ColumnType::Text),
        table("bills").column("epoch", ColumnType::BigInt),
        table("bills").column("tiny", ColumnType::Numeric { scale: 39 }),
        TableSchema::new("bills"),
        TableSchema::new("bills").key("ratio", ColumnType::Double),
    ];
    for schema in refused {
        assert!(schema.validate().is_err(), "{schema:?}");
    }
}

#[test]
fn a_transaction_may_have_over_a_gigabyte_of_text_beside_its_keys() {
    let table = TableSchema::new("documents").key("name", ColumnType::Text).column("body", ColumnType::Text);
    let (mut buffer, body) = (RowBuffer::new(table), "x".repeat(4 << 20));
    (0..260).for_each(|number| buffer.upsert().text(&number.to_string()).text(&body).finish().unwrap());
    let last = buffer.batches(0).now_or_never().unwrap().unwrap().last().unwrap().to_rows().remove(0);
    assert!(last == ["259".into(), body].map(|text| weir_ledger::Value::String(text.into())));
}

#[test]
fn a_transaction_may_have_over_a_gigabyte_of_keys() {
    let mut buffer = RowBuffer::new(TableSchema::new("documents").key("name", ColumnType::Bytes));
    (0..260).for_each(|number| buffer.upsert().bytes(&vec![(number / 2) as u8; 4 << 20]).finish().unwrap());
    assert!(buffer.parts() > 1, "keys that are sorted together must fit in 32-bit offsets");
    let batches = (0..buffer.parts()).flat_map(|part| buffer.batches(part).now_or_never().unwrap().unwrap());
    let first_bytes = batches.flat_map(|batch| batch.to_rows()).map(|row| match &row[0] {
        weir_ledger::Value::String(name) => name[0],
        _ => panic!("a row has lost its key"),
    });
    assert!(first_bytes.eq((0..260).map(|number| (number / 2) as u8)));
}
