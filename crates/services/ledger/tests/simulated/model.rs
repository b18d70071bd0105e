//! Random writes and reads, compared with plain maps, while maintenance runs and crashes.

use std::collections::BTreeMap;

use weir_catalog::ledger::{Bounds, DropEpoch, KeepEpoch};
use weir_ledger::{ColumnType, Epoch, EpochFilter, Row, RowBuffer, Scan, Slices, Snapshot, TableSchema, Value};
use weir_simulator::{Simulation, check_seeds};

use crate::simulated::cluster::{Client, Cluster, SECOND, describe, id};

#[test]
fn every_read_agrees_with_a_model() {
    check_seeds(0..24, small_tables);
}

pub async fn small_tables(simulation: Simulation) {
    let size = Size { epochs: 80, keys: simulation.pick(&[3, 40, 400]), most_rows: 60, reads: 6 };
    compare(simulation, tables(), size).await;
}

#[test]
fn tables_of_many_files_and_pieces_agree_with_a_model() {
    check_seeds(0..2, async |simulation| {
        let tables = tables().into_iter().skip(1 + 2 * simulation.seed() as usize).take(1).collect();
        compare(simulation, tables, Size { epochs: 18, keys: 60_000, most_rows: 40_000, reads: 1 }).await;
    });
}

/// Only a merged run of several files has an index, by which columns are read alone and files are skipped.
#[test]
fn growing_and_wide_tables_with_indexes_agree_with_a_model() {
    check_seeds(0..3, async |simulation| {
        let (table, size) = match simulation.seed() {
            0 => (0, Size { epochs: 10, keys: 1_000_000, most_rows: 9000, reads: 2 }),
            _ => (4, Size { epochs: 20, keys: 1_000_000, most_rows: 9000, reads: 2 }),
        };
        compare(simulation, vec![tables().remove(table)], size).await;
    });
}

/// Writers that write nearly the same keys in every epoch link their files into chains.
#[test]
fn chains_agree_with_a_model() {
    check_seeds(0..24, small_chains);
}

pub async fn small_chains(simulation: Simulation) {
    let size = Size { epochs: 50, keys: simulation.pick(&[100, 200]), most_rows: EVERY_KEY, reads: 4 };
    compare(simulation.clone(), vec![totals(), tables().remove(0)], size).await;
    assert!(simulation.times_reached("ledger-file-linked") > 20);
}

#[test]
fn chains_of_many_files_agree_with_a_model() {
    check_seeds(0..1, async |simulation| {
        let size = Size { epochs: 26, keys: 24_000, most_rows: EVERY_KEY, reads: 1 };
        compare(simulation.clone(), vec![totals()], size).await;
        assert!(simulation.times_reached("ledger-file-linked") > 20);
    });
}

/// As [`Size::most_rows`], it makes each epoch add a little to nearly every row.
const EVERY_KEY: u64 = u64::MAX;

fn totals() -> TableSchema {
    let table = TableSchema::new("totals").key("account", ColumnType::BigInt).key("month", ColumnType::BigInt);
    table.column("units", ColumnType::BigInt).column("charge", ColumnType::Numeric { scale: 2 })
}

#[derive(Clone, Copy)]
struct Size {
    epochs: u64,
    keys: u64,
    most_rows: u64,
    reads: usize,
}

fn tables() -> Vec<TableSchema> {
    use ColumnType::{BigInt, Boolean, Bytes, Double, Numeric, Text, Timestamp};
    let mut wide = TableSchema::new("wide").key("name", Text).key("flag", Boolean).with_deletes();
    for (index, kind) in
        [BigInt, Numeric { scale: 30 }, Double, Text, Bytes, Boolean, Timestamp].into_iter().enumerate()
    {
        wide = wide.nullable(format!("nullable_{index}"), kind).column(format!("required_{index}"), kind);
    }
    vec![
        wide,
        TableSchema::new("bills").key("account", BigInt).key("month", BigInt).column("charge", Numeric { scale: 12 }),
        TableSchema::new("members").key("number", Numeric { scale: 0 }).with_deletes(),
        TableSchema::new("events").column("topic", Text).nullable("position", BigInt),
        TableSchema::new("readings").key("meter", BigInt).key("at", Timestamp).nullable("value", BigInt),
    ]
}

async fn compare(simulation: Simulation, schemas: Vec<TableSchema>, size: Size) {
    let kept = simulation.pick(&[1, 4, 20]);
    let cluster = Cluster::start(&simulation, 3, Some(kept)).await;
    let client = cluster.client(&simulation).await;
    client.reader.keep_for_lookups([64 << 20, 256 << 10][simulation.seed() as usize % 2]);
    let chooser = simulation.clone();
    simulation.on_crash_point(move |name, process| {
        if name.contains("-install-") && chooser.chance(0.1) {
            process.crash();
        }
    });
    let mut models = Vec::new();
    for schema in schemas {
        client.ledger.declare(&schema).await.unwrap();
        models.push(Model { schema, changes: Vec::new() });
    }
    let (mut epochs, mut held) = (Vec::new(), client.reader.snapshot().await);
    let (mut names, mut steady_writers) = (BTreeMap::new(), Vec::new());
    for _ in 0..if size.most_rows == EVERY_KEY { 1 + simulation.seed() % 3 } else { 0 } {
        steady_writers.push(cluster.client(&simulation).await);
    }
    for _ in 0..size.epochs {
        let previous = epochs.last().copied().unwrap_or(0);
        epochs.push(previous + simulation.number(1..=2));
        let numbers = (epochs[epochs.len() - 1], previous);
        match &steady_writers[..] {
            [] => write_epoch(&simulation, &client, &mut models, numbers, size).await,
            writers => write_steady_epoch(&simulation, writers, &mut models, numbers, size).await,
        }
        if simulation.chance(0.1) {
            let name = simulation.pick(&["a", "b", "c"]);
            match names.remove(name) {
                Some(_) => client.meta.execute(DropEpoch(name.into())).await.unwrap(),
                None => drop(names.insert(name, client.meta.execute(KeepEpoch(name.into())).await.unwrap().epoch)),
            }
        }
        simulation.sleep(simulation.pick(&[SECOND / 100, SECOND, 20 * SECOND])).await;

        let (head, kept) = (client.reader.snapshot().await, &epochs[epochs.len().saturating_sub(kept as usize)..]);
        assert_eq!((head.oldest_kept().0, head.epoch().0), (kept[0], kept[kept.len() - 1]));
        let past = head.as_of(Epoch(simulation.pick(kept))).unwrap();
        for _ in 0..size.reads {
            let model = &models[simulation.number(0..=models.len() as u64 - 1) as usize];
            model.check_random_scan(&simulation, simulation.pick(&[&head, &past, &held]), size).await;
        }
        for (name, epoch) in &names {
            let (named, model) = (head.named(name).unwrap(), simulation.pick(&Vec::from_iter(&models)));
            assert_eq!(named.epoch(), *epoch);
            model.check_random_scan(&simulation, &named, size).await;
        }
        if simulation.chance(0.05) {
            held = head;
        }
    }
    for model in &models {
        model
            .check(&client.reader.snapshot().await, Scan { slices: Slices::all(3), ..Scan::of(&model.schema.name) })
            .await;
    }
    assert!(simulation.times_reached("ledger-before-install-merge") > 0);
    let newest = client.reader.snapshot().await;
    client.reader.keep_for_lookups(64 << 20);
    for model in models.iter().filter(|model| model.schema.is_keyed()) {
        for change in model.changes.iter().step_by(model.changes.len() / 8 + 1) {
            let keys = Some(vec![change.cells[0].clone()]);
            model.check_look_up(&newest, Scan { keys, ..Scan::of(&model.schema.name) }).await;
        }
        assert!(simulation.times_reached("look-up-is-checked") > 0);
    }
}

async fn write_epoch(simulation: &Simulation, client: &Client, models: &mut [Model], epochs: (u64, u64), size: Size) {
    let (epoch, previous) = epochs;
    let ids: Vec<_> = (0..simulation.number(1..=4)).map(|writer| id(1, epoch, writer as u32)).collect();
    for &id in &ids {
        let written = models.iter_mut().filter(|_| simulation.chance(0.8));
        let buffers: Vec<_> = written.map(|model| model.write(simulation, epoch, size)).collect();
        client.ledger.prepare(id, &buffers).await.unwrap();
    }
    client.commit(&describe(epoch, previous, &ids)).await;
}

/// With some seeds each writer has its own range of tokens, as a job's workers do. With others, they share keys.
async fn write_steady_epoch(
    simulation: &Simulation,
    writers: &[Client],
    models: &mut [Model],
    epochs: (u64, u64),
    size: Size,
) {
    let ((epoch, previous), tokenizer) = (epochs, writers[0].meta.tokenizer());
    let ids = Vec::from_iter((0..writers.len()).map(|writer| id(1, epoch, writer as u32)));
    for (number, writer) in writers.iter().enumerate() {
        let is_own = |&key: &u64| match simulation.seed() % 4 {
            3 => key % 3 != number as u64,
            _ => tokenizer.integer(key).share(writers.len()) == number,
        };
        let keys = Vec::from_iter((0..=size.keys).filter(is_own));
        // The next files may be linked to those of a transaction that nobody will see.
        if simulation.chance(0.05) {
            let mut unseen = Model { schema: models[0].schema.clone(), changes: Vec::new() };
            let aborted = id(1, epoch, 100 + number as u32);
            writer.ledger.prepare(aborted, &[unseen.add_to(simulation, &keys, epoch)]).await.unwrap();
            writer.ledger.abort(&[aborted]).await.unwrap();
            simulation.sleep(simulation.pick(&[SECOND / 100, 60 * SECOND])).await;
        }
        let buffers = Vec::from_iter(models.iter_mut().map(|model| model.add_to(simulation, &keys, epoch)));
        writer.ledger.prepare(ids[number], &buffers).await.unwrap();
    }
    writers[0].commit(&describe(epoch, previous, &ids)).await;
}

struct Model {
    schema: TableSchema,
    /// Every write, in order.
    changes: Vec<Change>,
}

struct Change {
    epoch: u64,
    cells: Vec<Value>,
    deleted: bool,
}

impl Model {
    fn write(&mut self, simulation: &Simulation, epoch: u64, size: Size) -> RowBuffer {
        let mut buffer = RowBuffer::new(self.schema.clone());
        let magnitude = simulation.pick(&[10, 1 << 40, u64::MAX]);
        // Time moves on, and some epochs have late rows.
        let times = (epoch / 3).saturating_sub(simulation.pick(&[0, 0, 0, 0, 1, 9]))..=epoch / 3;
        for _ in 0..simulation.number(0..=size.most_rows) {
            let deleted = self.schema.deletes && simulation.chance(0.3);
            let mut row = if deleted { buffer.delete() } else { buffer.upsert() };
            let mut cells = Vec::new();
            for (position, column) in self.schema.columns.iter().enumerate() {
                let is_key = position < self.schema.key_columns;
                let highest = if !is_key {
                    magnitude
                } else if position == 0 {
                    size.keys
                } else {
                    2
                };
                let numbers = if column.name == "at" { times.clone() } else { 0..=highest };
                let is_null = !is_key && (deleted || (column.nullable && simulation.chance(0.3)));
                cells.push(if is_null { Value::Null } else { cell(column.kind, simulation.number(numbers)) });
                if is_key || !deleted {
                    push(&mut row, column.kind, &cells[position]);
                }
            }
            row.finish().unwrap();
            self.changes.push(Change { epoch, cells, deleted });
        }
        buffer
    }

    /// Writes most of `keys`, with values that grow from epoch to epoch and are multiples of each other.
    fn add_to(&mut self, simulation: &Simulation, keys: &[u64], epoch: u64) -> RowBuffer {
        let (mut buffer, odd) = (RowBuffer::new(self.schema.clone()), simulation.pick(&[0.0, 0.01, 0.01, 0.01, 0.3]));
        for &key in keys.iter().filter(|_| !simulation.chance(odd)) {
            let deleted = self.schema.deletes && simulation.chance(odd);
            let mut row = if deleted { buffer.delete() } else { buffer.upsert() };
            let (units, mut cells) = (key * 1_000_000 + epoch * 1000 + simulation.number(0..=999), Vec::new());
            for (position, column) in self.schema.columns.iter().enumerate() {
                let is_key = position < self.schema.key_columns;
                cells.push(match position {
                    0 => cell(column.kind, key),
                    _ if is_key => cell(column.kind, epoch / 30 + u64::from(simulation.chance(odd / 4.0))),
                    _ if deleted || column.nullable && simulation.chance(odd) => Value::Null,
                    _ if simulation.chance(0.0001) => cell(column.kind, simulation.number(0..=u64::MAX)),
                    _ if column.kind == ColumnType::Text => cell(column.kind, key),
                    _ => cell(column.kind, units * (1 + key % 100 * (position as u64 - 2))),
                });
                if is_key || !deleted {
                    push(&mut row, column.kind, &cells[position]);
                }
            }
            row.finish().unwrap();
            self.changes.push(Change { epoch, cells, deleted });
        }
        buffer
    }

    async fn check_random_scan(&self, simulation: &Simulation, snapshot: &Snapshot, size: Size) {
        let is_changes = self.schema.is_keyed() && simulation.chance(0.4);
        let name = format!("{}{}", self.schema.name, if is_changes { "_changes" } else { "" });
        let lowest = if is_changes { snapshot.oldest_kept().0 } else { 0 };
        let end =
            || simulation.chance(0.3).then(|| Epoch(simulation.number(lowest..=lowest.max(snapshot.epoch().0 + 1))));
        let mut columns: Vec<_> = (0..snapshot.relation(&name).unwrap().columns.len()).collect();
        simulation.shuffle(&mut columns);
        columns.truncate(simulation.number(0..=columns.len() as u64) as usize);
        let key = || cell(self.schema.columns[0].kind, simulation.number(0..=size.keys));
        let keys = || (0..simulation.number(1..=4)).map(|_| key()).collect();
        let scan = Scan {
            relation: name,
            projection: simulation.chance(0.5).then_some(columns),
            epochs: EpochFilter { from: end().or((lowest > 1).then_some(Epoch(lowest))), through: end() },
            keys: (self.schema.is_keyed() && simulation.chance(0.3)).then(keys),
            slices: Slices::all(simulation.number(1..=9) as u32),
            ..Scan::default()
        };
        self.check_count(snapshot, Scan { projection: Some(Vec::new()), ..scan.clone() }).await;
        let is_integer =
            |it: &usize| matches!(self.schema.columns[*it].kind, ColumnType::BigInt | ColumnType::Timestamp);
        let integers = Vec::from_iter((0..self.schema.columns.len()).filter(is_integer));
        if !integers.is_empty() && simulation.chance(0.5) {
            let first = simulation.number(0..=snapshot.epoch().0 / 3 + 1) as i64;
            let values = Bounds { first, last: first + simulation.pick(&[0, 2, 1 << 50]) };
            self.check_range(snapshot, Scan { projection: None, ..scan.clone() }, simulation.pick(&integers), values)
                .await;
        }
        self.check(snapshot, scan.clone()).await;
        if let Some(keys) = scan.keys {
            self.check_look_up(snapshot, Scan { keys: Some(keys), ..Scan::of(&self.schema.name) }).await;
        }
    }

    /// First of all rows of the keys, and then of the ranges that begin or end at some of those.
    async fn check_look_up(&self, snapshot: &Snapshot, scan: Scan) {
        let all = self.answer(snapshot, &scan);
        let second = |row: &Vec<Value>| if let Value::Integer(it) = row[1] { Some(it) } else { None };
        let ends = all.iter().filter_map(second).take(2);
        let ranges = ends.flat_map(|it| [Bounds::only(it), Bounds { first: it, last: i64::MAX }]);
        for range in ranges.map(Some).chain([None]) {
            let scan = Scan { ranges: Vec::from_iter(range.map(|range| (1, range))), ..scan.clone() };
            let Some(found) = snapshot.look_up(&scan).await.unwrap() else { continue };
            weir_runtime::faults::reached("look-up-is-checked");
            let [found, expected] = [found.to_rows(), all.clone()].map(|mut rows| {
                rows.retain(|row| {
                    range.is_none_or(|range| second(row).is_some_and(|it| range.contains(Bounds::only(it))))
                });
                rows.sort_by(|left, right| left.partial_cmp(right).unwrap());
                rows
            });
            assert!(found == expected, "wrong rows: the look-up {scan:?} at {} gave {found:?}", snapshot.epoch());
        }
    }

    async fn check_count(&self, snapshot: &Snapshot, scan: Scan) {
        let (counted, expected) = (snapshot.count(&scan).unwrap().first, self.answer(snapshot, &scan).len());
        let rest = read_in_halves(snapshot, &Scan { only_uncounted: true, ..scan.clone() }).await.len();
        assert_eq!(counted as usize + rest, expected, "wrong rows: {scan:?} counted {counted}");
    }

    async fn check_range(&self, snapshot: &Snapshot, scan: Scan, column: usize, values: Bounds<i64>) {
        let found = snapshot.rows(&Scan { ranges: vec![(column, values)], ..scan.clone() }).await.unwrap();
        let [found, expected] = [found, self.answer(snapshot, &scan)].map(|mut rows| {
            rows.retain(|row| matches!(row[column], Value::Integer(it) if values.contains(Bounds::only(it))));
            rows.sort_by(|left, right| left.partial_cmp(right).unwrap());
            rows
        });
        assert!(found == expected, "wrong rows: {scan:?} with {values:?} gave {} for {}", found.len(), expected.len());
    }

    async fn check(&self, snapshot: &Snapshot, scan: Scan) {
        let (mut expected, mut found) = (self.answer(snapshot, &scan), read_in_halves(snapshot, &scan).await);
        for rows in [&mut expected, &mut found] {
            rows.sort_by(|left, right| left.partial_cmp(right).unwrap());
        }
        assert!(
            found == expected,
            "wrong rows: {scan:?} at {} gave {} for {}",
            snapshot.epoch(),
            found.len(),
            expected.len()
        );
        let count = snapshot.count(&scan).unwrap();
        assert!((count.first..=count.last).contains(&(found.len() as u64)), "{scan:?} counted {count:?}");
    }

    fn answer(&self, snapshot: &Snapshot, scan: &Scan) -> Vec<Vec<Value>> {
        let is_changes = scan.relation != self.schema.name;
        let mut latest = BTreeMap::new();
        for (index, change) in self.changes.iter().enumerate().filter(|(_, change)| change.epoch <= snapshot.epoch().0)
        {
            let version = if !self.schema.is_keyed() {
                index as u64
            } else if is_changes {
                change.epoch
            } else {
                0
            };
            latest.insert((format!("{:?}", &change.cells[..self.schema.key_columns]), version), change);
        }
        let is_wanted = |change: &&Change| {
            let epoch = Epoch(change.epoch);
            (if is_changes { epoch >= snapshot.oldest_kept() } else { !change.deleted })
                && scan.epochs.from.is_none_or(|from| from <= epoch)
                && scan.epochs.through.is_none_or(|through| epoch <= through)
                && scan.keys.as_ref().is_none_or(|keys| keys.contains(&change.cells[0]))
        };
        let row = |change: &Change| {
            let mut cells = change.cells.clone();
            cells.push(Value::Integer(change.epoch as i64));
            cells.extend((is_changes && self.schema.deletes).then_some(Value::Boolean(change.deleted)));
            let project = |columns: &Vec<usize>| columns.iter().map(|&column| cells[column].clone()).collect();
            scan.projection.as_ref().map(project).unwrap_or(cells)
        };
        latest.into_values().filter(is_wanted).map(row).collect()
    }
}

fn cell(kind: ColumnType, number: u64) -> Value {
    match kind {
        ColumnType::BigInt | ColumnType::Timestamp => Value::Integer(number as i64),
        ColumnType::Numeric { .. } => Value::Numeric(i128::from(number as i64) * i128::from(1 + (number >> 41 << 40))),
        ColumnType::Double => Value::Double(number as i64 as f64 / 7.0),
        ColumnType::Boolean => Value::Boolean(number % 2 == 1),
        ColumnType::Text => Value::String(format!("é{number}").repeat(number as usize % 3).into_bytes()),
        ColumnType::Bytes => Value::String(number.to_le_bytes()[..number as usize % 9].to_vec()),
    }
}

fn push(row: &mut Row<'_>, kind: ColumnType, value: &Value) {
    match (value, kind) {
        (Value::Null, _) => row.null(),
        (Value::Integer(value), ColumnType::Timestamp) => row.timestamp(*value),
        (Value::Integer(value), _) => row.integer(*value),
        (Value::Numeric(value), _) => row.numeric(*value),
        (Value::Double(value), _) => row.double(*value),
        (Value::Boolean(value), _) => row.boolean(*value),
        (Value::String(value), ColumnType::Text) => row.text(std::str::from_utf8(value).unwrap()),
        (Value::String(value), _) => row.bytes(value),
    };
}

/// Reads the slices in two pieces, and checks that each slice has the rows that it has when it is read alone.
async fn read_in_halves(snapshot: &Snapshot, scan: &Scan) -> Vec<Vec<Value>> {
    let count = scan.slices.count;
    let part = |wanted| Scan { slices: Slices { wanted, count }, ..scan.clone() };
    let mut slices = vec![Vec::new(); count as usize];
    for wanted in [0..count / 2, count / 2..count].into_iter().filter(|wanted| !wanted.is_empty()) {
        let mut piece = snapshot.plan(&part(wanted)).await.unwrap();
        for spans in &piece.reads {
            let slice = piece.decoder.next_slice().unwrap() as usize;
            assert!(slices[slice + 1..].iter().all(Vec::is_empty), "slices come out of order");
            slices[slice].extend(piece.decoder.decode(snapshot.read(spans).await.unwrap()).unwrap().to_rows());
        }
    }
    let alone = snapshot.rows(&part(count / 3..count / 3 + 1)).await.unwrap();
    assert_eq!(alone.len(), slices[count as usize / 3].len(), "{scan:?}");
    slices.concat()
}
