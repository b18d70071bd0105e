//! Rows in the binary format of `COPY`.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use bytes::{BufMut, Bytes};
use futures::SinkExt;
use weir_engine::Transaction;
use weir_ledger::{Column, ColumnType, RowBuffer, TableSchema, Values};
use weir_runtime::Host;

use crate::session::Session;
use crate::tables::has_times_in_key;

const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const TRAILER: &[u8] = b"\xff\xff";
/// PostgreSQL counts microseconds from 2000, and its calendar begins in 4714 BC.
const YEAR_2000: i64 = 946_684_800_000_000;
const EARLIEST_TIME: i64 = -211_813_488_000_000_000;
const MINUS_INFINITY: i64 = i64::MIN;
/// A row's `_order` is its writer, above its place among that writer's rows.
const PLACE_BITS: u32 = 40;

/// The values of `_order` that the rows of `writer` can have.
pub(crate) fn orders_of(writer: u32) -> Range<i64> {
    let first = i64::from(writer) << PLACE_BITS;
    first..first + (1 << PLACE_BITS)
}

/// Copies each buffer into its table.
pub(crate) async fn send(host: &Host, session: &Session, transaction: Transaction, all: &[RowBuffer]) -> Result<()> {
    let mut encoder = Encoder { epoch: transaction.epoch.0 as i64, order: orders_of(transaction.writer).start };
    for buffer in all.iter().filter(|buffer| buffer.rows() > 0) {
        let table = buffer.schema();
        let kinds = table.columns.iter().map(|column| column.kind).chain(table.deletes.then_some(ColumnType::Boolean));
        let kinds: Vec<_> = kinds.collect();
        let statement = format!("COPY {}_changes FROM STDIN (FORMAT binary)", table.name);
        let mut copy = pin!(session.client.copy_in(&statement).await?);
        session.note_progress();
        copy.feed(Bytes::from_static(HEADER)).await?;
        for part in 0..buffer.parts() {
            for batch in excused(host, session, buffer.batches(part)).await? {
                copy.send(encoder.encode(table, &kinds, &batch.columns, batch.rows)).await?;
                session.note_progress();
                // This thread also runs the job, and sends the process's heartbeats.
                host.yield_now().await;
            }
        }
        copy.feed(Bytes::from_static(TRAILER)).await?;
        copy.finish().await?;
        session.note_progress();
    }
    Ok(())
}

/// Awaits `work`, for whose slowness the server is not to blame.
async fn excused<T>(host: &Host, session: &Session, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        match host.timeout(Duration::from_secs(1), &mut work).await {
            Ok(done) => return done,
            Err(_) => session.note_progress(),
        }
    }
}

struct Encoder {
    epoch: i64,
    order: i64,
}

impl Encoder {
    fn encode(&mut self, table: &TableSchema, kinds: &[ColumnType], columns: &[Column], rows: usize) -> Bytes {
        let mut out = Vec::with_capacity(rows * 12 * (kinds.len() + 3));
        let has_early = has_times_in_key(table);
        for row in 0..rows {
            out.put_i16(kinds.len() as i16 + 2 + i16::from(has_early));
            kinds.iter().zip(columns).for_each(|(&kind, column)| put_cell(&mut out, kind, column, row));
            put_field(&mut out, &self.epoch.to_be_bytes());
            put_field(&mut out, &self.order.to_be_bytes());
            self.order += 1;
            if has_early {
                put_field(&mut out, &early_times(&kinds[..table.key_columns], columns, row));
            }
        }
        out.into()
    }
}

/// The times in a row's key that PostgreSQL cannot hold.
fn early_times(key: &[ColumnType], columns: &[Column], row: usize) -> Vec<u8> {
    let times = key.iter().zip(columns).filter_map(|(kind, column)| match (&column.values, kind) {
        (Values::Integers(all), ColumnType::Timestamp) => Some(all[row]),
        _ => None,
    });
    times.filter(|&time| since_2000(time).is_none()).flat_map(i64::to_be_bytes).collect()
}

fn since_2000(time: i64) -> Option<i64> {
    time.checked_sub(YEAR_2000).filter(|&time| time >= EARLIEST_TIME)
}

fn put_cell(out: &mut Vec<u8>, kind: ColumnType, column: &Column, row: usize) {
    if column.nulls.binary_search(&(row as u32)).is_ok() {
        return out.put_i32(-1);
    }
    match (&column.values, kind) {
        (Values::Integers(all), ColumnType::Timestamp) => {
            put_field(out, &since_2000(all[row]).unwrap_or(MINUS_INFINITY).to_be_bytes());
        }
        (Values::Integers(all), _) => put_field(out, &all[row].to_be_bytes()),
        (Values::Numerics(all), ColumnType::Numeric { scale }) => put_numeric(out, all[row], scale),
        (Values::Numerics(_), _) => unreachable!("only a numeric column holds numerics"),
        // A dump gives every NaN the same bits, and must not change a row's digest.
        (Values::Doubles(all), _) if all[row].is_nan() => put_field(out, &f64::NAN.to_be_bytes()),
        (Values::Doubles(all), _) => put_field(out, &all[row].to_be_bytes()),
        (Values::Booleans(all), _) => put_field(out, &[all[row].into()]),
        (Values::Strings(all), ColumnType::Text) => put_text(out, all.get(row)),
        (Values::Strings(all), _) => put_field(out, all.get(row)),
    }
}

fn put_field(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_i32(bytes.len() as i32);
    out.put_slice(bytes);
}

/// PostgreSQL's text cannot hold NUL. It is escaped by a code point that is no character, so keys stay distinct.
fn put_text(out: &mut Vec<u8>, text: &[u8]) {
    const FIRST_BYTE_OF_ESCAPE: u8 = 0xef;
    if !text.contains(&0) && !text.contains(&FIRST_BYTE_OF_ESCAPE) {
        return put_field(out, text);
    }
    let escaped = String::from_utf8_lossy(text).replace('\u{ffff}', "\u{ffff}\u{ffff}").replace('\0', "\u{ffff}0");
    put_field(out, escaped.as_bytes());
}

/// Digits are in base 10,000, and the point lies between two of them. The server strips zeros at both ends.
fn put_numeric(out: &mut Vec<u8>, units: i128, scale: u8) {
    let fraction_digits = scale.div_ceil(4);
    let padding = 10u128.pow(u32::from(4 * fraction_digits - scale));
    // The lowest digit is padded by itself, since the whole might overflow.
    let (mut rest, lowest) = (units.unsigned_abs() / (10_000 / padding), units.unsigned_abs() % (10_000 / padding));
    let (mut digits, mut count) = ([0; 11], 1);
    digits[0] = (lowest * padding) as u16;
    while rest > 0 {
        (digits[count], rest, count) = ((rest % 10_000) as u16, rest / 10_000, count + 1);
    }
    out.put_i32(8 + 2 * count as i32);
    out.put_i16(count as i16);
    out.put_i16(count as i16 - 1 - i16::from(fraction_digits));
    out.put_u16(if units < 0 { 0x4000 } else { 0 });
    out.put_u16(scale.into());
    digits[..count].iter().rev().for_each(|&digit| out.put_u16(digit));
}
