use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_catalog::Tokenizer;
use weir_catalog::ledger::ColumnType::{self, BigInt, Boolean, Double, Numeric, Text};
use weir_catalog::ledger::TableSchema;

use super::{ChainReader, Contents, EncodedFile, FILE_ROWS, OpenFile, encode};
use crate::column::{Batch, Column, Value, Values};
use crate::error::ReadError;
use crate::order::token;

type Rows = Vec<Vec<Value>>;

/// As a writer has them: numerics are integers if all of them fit.
fn column(kind: ColumnType, cells: Vec<&Value>) -> Column {
    let is_wide = cells.iter().any(|cell| matches!(cell, Value::Numeric(it) if it.unsigned_abs() >> 60 != 0));
    let mut column = Column::empty(if matches!(kind, Numeric { .. }) && !is_wide { BigInt } else { kind });
    for (row, cell) in (0..).zip(cells) {
        column.nulls.extend((*cell == Value::Null).then_some(row));
        let number = match *cell {
            Value::Integer(number) => number.into(),
            Value::Numeric(number) => number,
            _ => 0,
        };
        match &mut column.values {
            Values::Integers(values) => values.push(number as i64),
            Values::Numerics(values) => values.push(number),
            Values::Doubles(values) => values.push(if let Value::Double(it) = cell { *it } else { 0.0 }),
            Values::Booleans(values) => values.push(*cell == Value::Boolean(true)),
            Values::Strings(values) => values.push(if let Value::String(it) = cell { it } else { &[] }),
        }
    }
    column
}

/// A file for each epoch's rows, each linked to the one before it, for as long as that can be done.
fn chain(schema: &TableSchema, epochs: &mut [Rows]) -> Vec<EncodedFile> {
    let (tokenizer, mut before) = (Tokenizer::new(1), None);
    let file = |rows: &mut Rows| {
        rows.sort_by_key(|row| token(&row[0], &tokenizer));
        let columns = schema.columns.iter().enumerate();
        let mut contents =
            Contents::new(columns.map(|(at, it)| column(it.kind, rows.iter().map(|row| &row[at]).collect())).collect());
        let file = match &before {
            None => encode(schema, &contents.columns, &tokenizer),
            Some(before) => contents.link((before, &[]), u64::MAX, schema, &tokenizer)?,
        };
        before = Some(contents);
        Some(file)
    };
    epochs.iter_mut().map_while(file).collect()
}

/// All rows of each file, or at least those that lie among `first_rows` of the first.
fn read(
    schema: &TableSchema,
    files: &[EncodedFile],
    positions: &[usize],
    first_rows: Option<Range<usize>>,
) -> Result<Vec<Rows>, ReadError> {
    let bytes = Vec::from_iter(files.iter().map(|file| file.bytes.clone()));
    let (listed_rows, pick) =
        (|it: usize| Some(files[it].listed.file.rows), |it: &Column| first_rows.unwrap_or(0..it.len()));
    let mut reader = ChainReader::new(schema, (&bytes, listed_rows), positions, pick)?;
    let rows = |_| {
        let open = OpenFile::of_contents(schema, Default::default(), positions, reader.advance()?.0, None);
        Ok(Batch::of(positions.iter().map(|&at| open.loaded(at).unwrap().clone()).collect()).to_rows())
    };
    files.iter().map(rows).collect()
}

/// Each column stays, grows, follows the one before it or is drawn anew, with exceptions. Keys come and go.
fn any_table(random: &mut SmallRng) -> (TableSchema, Vec<Rows>) {
    let mut schema = TableSchema::new("any").key("key", if random.random() { BigInt } else { Text });
    for number in 0..random.random_range(0..8) {
        let kinds = [BigInt, BigInt, Numeric { scale: 2 }, Numeric { scale: 2 }, Double, Boolean, Text];
        schema = schema.nullable(format!("column_{number}"), kinds[random.random_range(0..kinds.len())]);
    }
    let habits = Vec::from_iter(schema.columns.iter().map(|_| random.random_range(0..6)));
    let [absent, odd, null] = [(); 3].map(|()| [0.0, 0.01, 0.2][random.random_range(0..3)]);
    let (keys, mut numbers, mut epochs) = (random.random_range(1..300), BTreeMap::new(), Vec::new());
    for _ in 0..6 {
        let present = Vec::from_iter((0..keys).filter(|&key| key == 0 || !random.random_bool(absent)));
        let row = |key: i128| {
            let mut growth = 1i128;
            let cell = |(position, kind): (usize, ColumnType)| {
                let number: &mut i128 = numbers.entry((key, position)).or_insert(key);
                let before = *number;
                *number = match habits[position] {
                    _ if position == 0 => key,
                    _ if random.random_bool(odd) => random.random::<i128>() >> random.random_range(2..128),
                    0 => before,
                    1 => before + random.random_range(-1..1000),
                    2 => before.wrapping_add(growth.wrapping_mul(key * 7919)) % (1 << 125),
                    3 => growth,
                    4 => [i64::MIN, i64::MAX, -1, 0][random.random_range(0..4)].into(),
                    _ => random.random_range(0..9),
                };
                growth = (*number - before) % (1 << 125);
                match kind {
                    _ if position > 0 && random.random_bool(null) => Value::Null,
                    Numeric { .. } => Value::Numeric(*number),
                    Double => Value::Double(if *number == 1 { -0.0 } else { *number as f64 }),
                    Boolean => Value::Boolean(*number % 2 == 0),
                    Text => Value::String(number.to_string().into_bytes()),
                    _ => Value::Integer(*number as i64),
                }
            };
            schema.columns.iter().map(|column| column.kind).enumerate().map(cell).collect()
        };
        epochs.push(present.into_iter().map(row).collect());
    }
    (schema, epochs)
}

#[test]
fn any_columns_of_any_chain_come_back() {
    let mut linked = 0;
    for seed in 0..1000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (schema, mut epochs) = any_table(random);
        let (files, last) = (chain(&schema, &mut epochs), schema.columns.len() - 1);
        let positions = Vec::from_iter((0..=last).filter(|&position| position == last || random.random()));
        for (found, rows) in read(&schema, &files, &positions, None).unwrap().iter().zip(epochs) {
            let expected = Vec::from_iter(rows.iter().map(|row| Vec::from_iter(positions.iter().map(|&at| &row[at]))));
            // As text, zero differs from minus zero.
            assert!(format!("{found:?}") == format!("{expected:?}"), "seed {seed}");
        }
        linked += files.len() - 1;
    }
    assert!(linked > 4500, "only {linked} files were linked");
}

#[test]
fn a_range_of_tokens_comes_back_whole_from_every_file_of_a_chain() {
    let tokenizer = Tokenizer::new(1);
    for seed in 0..1000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (schema, mut epochs) = any_table(random);
        let (files, positions) = (chain(&schema, &mut epochs), Vec::from_iter(0..schema.columns.len()));
        let first = token(&epochs[3][random.random_range(0..epochs[3].len())][0], &tokenizer);
        let last = first.saturating_add(random.random::<u32>() >> random.random_range(0..12));
        let wanted = |rows: &Rows| {
            rows.partition_point(|row| token(&row[0], &tokenizer) < first)
                ..rows.partition_point(|row| token(&row[0], &tokenizer) <= last)
        };
        for (found, rows) in read(&schema, &files, &positions, Some(wanted(&epochs[0]))).unwrap().iter().zip(&epochs) {
            assert!(found[wanted(found)] == rows[wanted(rows)], "seed {seed}");
        }
    }
}

#[test]
fn a_damaged_chain_causes_no_panic() {
    for seed in 0..300 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (schema, mut epochs) = any_table(random);
        let (mut files, positions) = (chain(&schema, &mut epochs[..3]), Vec::from_iter(0..schema.columns.len()));
        for _ in 0..50 {
            let which = random.random_range(0..files.len());
            let (whole, mut damaged) = (files[which].bytes.clone(), files[which].bytes.to_vec());
            let place = random.random_range(0..damaged.len()) >> random.random_range(0..6);
            damaged[place] = random.random();
            files[which].bytes = Bytes::from(damaged);
            drop(read(&schema, &files, &positions, None));
            files[which].bytes = whole.slice(..place);
            assert!(read(&schema, &files, &positions, None).is_err());
            files[which].bytes = whole;
        }
    }
}

#[test]
fn totals_that_follow_from_one_growing_column_take_only_its_growth() {
    let schema = TableSchema::new("totals").key("id", BigInt).column("count", BigInt).column("units", BigInt);
    let schema = schema.column("added", Numeric { scale: 2 }).column("owed", Numeric { scale: 2 });
    let random = &mut SmallRng::seed_from_u64(1);
    let mut accounts = Vec::from_iter((0..4000).map(|_| (random.random(), random.random_range(1..1 << 20), 0)));
    let epoch = |count| {
        let row = |(id, price, units): &mut (i64, i64, i64)| {
            let more = random.random_range(0..256);
            *units += more;
            let [added, owed] = [more, *units].map(|units| Value::Numeric((units * *price).into()));
            vec![Value::Integer(*id), Value::Integer(count), Value::Integer(*units), added, owed]
        };
        accounts.iter_mut().map(row).collect()
    };
    let files = chain(&schema, &mut Vec::from_iter((0..30).map(epoch))[20..]);
    let lengths = Vec::from_iter(files.iter().map(|file| file.bytes.len()));
    assert!(lengths.len() == 10 && lengths[2..].iter().all(|&length| length < 4400), "{lengths:?}");
}

/// A writer keeps files in memory until their lengths add up to an append, which for such files takes millions of rows.
#[test]
fn a_file_of_rows_that_are_alike_takes_no_more_memory_than_its_length() {
    let schema = TableSchema::new("numbers").column("value", BigInt);
    let file = encode(&schema, &[Values::Integers(vec![7; FILE_ROWS]).into()], &Tokenizer::new(1));
    let bytes = file.bytes.try_into_mut().unwrap();
    assert!(bytes.capacity() <= bytes.len(), "a file of {} bytes takes {}", bytes.len(), bytes.capacity());
}

#[test]
fn a_merged_file_stores_charges_as_their_prices_and_each_column_is_read_from_its_own_part() {
    let schema = TableSchema::new("bills").key("id", BigInt).column("units", BigInt);
    let schema = schema.column("charge", Numeric { scale: 2 }).column("posted", Numeric { scale: 2 });
    let random = &mut SmallRng::seed_from_u64(1);
    let rows = Vec::from_iter((0..4000).map(|id| {
        let (price, units) = (1 + 7919 * random.random_range(4..20i64).pow(2), random.random_range(0..1 << 16));
        let [charge, posted] = [units, units % 256].map(|units| Value::Numeric((units * price + id % 97 / 96).into()));
        vec![Value::Integer(id), Value::Integer(units), charge, posted, Value::Integer(1 + id % 2)]
    }));
    let kinds = super::stored_columns(&schema).enumerate();
    let columns = Vec::from_iter(kinds.map(|(at, (_, kind))| column(kind, rows.iter().map(|row| &row[at]).collect())));
    let EncodedFile { bytes, listed } = encode(&schema, &columns, &Tokenizer::new(1));
    assert!(bytes.len() < 4000 * 9 / 2, "{} bytes", bytes.len());
    for position in 0..columns.len() {
        let part = listed.bytes_of(&[position]);
        let part = bytes.slice(part.start as usize..part.end as usize);
        let mut file = OpenFile::new(&schema, &listed, &[position], part).unwrap();
        let column = file.load(&schema, position).unwrap();
        assert!((0..rows.len()).all(|row| column.value(row) == rows[row][position]), "column {position}");
    }
}
