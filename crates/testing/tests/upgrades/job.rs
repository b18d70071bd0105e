//! Versions of a job that counts numbers.

use std::marker::PhantomData;
use std::time::Duration;

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::log::Record;
use weir::{Archive, Current, Data, Interrupt, Keyed, Operator, Output, Pipeline, State, Stream};
use weir_testing::TestCluster;

pub const NUMBERS: u64 = 12;

/// How often a number has come, and the versions of the job that last counted it and wrote it down.
pub struct Counted(pub u64, pub i64, pub [i64; 2]);

impl Row for Counted {
    fn schema() -> TableSchema {
        let table = TableSchema::new("counts").key("number", ColumnType::BigInt).key("count", ColumnType::BigInt);
        table.column("counter", ColumnType::BigInt).column("writer", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0 as i64).integer(self.1).integer(self.2[0]).integer(self.2[1]);
    }
}

/// Keeps the count in a table, and the square of each count so far in an archive.
struct Count(State<u64, i64>, Archive<u64, i64>);

impl Operator for Count {
    type Key = u64;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.0.get_mut(key);
        *count += 1;
        self.1.put(key, *count as u64, &(*count * *count));
        output.emit(key, *count);
        Ok(())
    }
}

/// Keeps a `V` for each key, and passes everything on.
struct Note<V, T>(State<u64, V>, PhantomData<T>);

impl<V: Data + Default, T: Clone + 'static> Operator for Note<V, T> {
    type Key = u64;
    type Input = T;
    type Output = T;

    fn process(&mut self, key: Current<u64>, input: &T, output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.get_mut(key);
        output.emit(key, input.clone());
        Ok(())
    }
}

pub fn note<V: Data + Default, T: Clone + 'static>(input: Keyed<u64, T>, name: &str) -> Keyed<u64, T> {
    input.process(name, |setup| Note::<V, T>(setup.state("notes"), PhantomData))
}

pub fn counts(pipeline: &Pipeline) -> Keyed<u64, i64> {
    count(weir::log::read(pipeline, "numbers", number))
}

pub fn number(record: Record<'_>) -> u64 {
    str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap()
}

pub fn count(numbers: Stream<u64>) -> Keyed<u64, i64> {
    numbers
        .key_by(|number: u64| (number, ()))
        .process("count", |setup| Count(setup.state("counts"), setup.archive("squares", None)))
}

/// Each version has one more operator than the last. The rows change workers once more before they are written.
pub fn version(version: i64) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let counts = (0..version).fold(counts(pipeline), |it, added| note::<u8, _>(it, &format!("added {added}")));
        let moved = counts
            .into_stream()
            .key_by_unordered(move |(number, count)| (number + count as u64, (number, count, version)));
        let rows =
            moved.into_stream().map(move |(_, (number, count, counter))| Counted(number, count, [counter, version]));
        rows.write_to(Ledger::new(pipeline).table());
    }
}

/// A job whose counts pass through `stage`.
pub fn with(stage: impl Fn(&Pipeline, Keyed<u64, i64>) -> Keyed<u64, i64>) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let rows =
            stage(pipeline, counts(pipeline)).into_stream().map(|(number, count)| Counted(number, count, [0; 2]));
        rows.write_to(Ledger::new(pipeline).table());
    }
}

pub async fn send_round(cluster: &TestCluster) {
    cluster.send_all("numbers", (0..NUMBERS).map(|number| (number.to_string(), number.to_string()))).await;
}

/// Checks that every record was counted once and by one version, and gives the versions of each number, in order.
pub async fn expect_rounds(cluster: &TestCluster, rounds: i64) -> Vec<Vec<i64>> {
    let parse = |row: &String| row.split(' ').map(|cell| cell.parse().unwrap()).collect::<Vec<i64>>();
    let mut rows: Vec<_> = cluster.rows("counts").await.iter().map(parse).collect();
    rows.sort();
    let expected: Vec<_> = (0..NUMBERS as i64).flat_map(|number| (1..=rounds).map(move |it| [number, it])).collect();
    assert_eq!(rows.iter().map(|row| [row[0], row[1]]).collect::<Vec<_>>(), expected);
    assert!(rows.iter().all(|row| row[2] == row[3]), "two programs ran in one generation: {rows:?}");
    rows.chunks(rounds as usize).map(|rows| rows.iter().map(|row| row[2]).collect()).collect()
}

/// For tests of something else than what an import leaves behind.
pub fn consent(is_new_input: bool) -> weir::import::Consent {
    weir::import::Consent { is_new_input, allows_incomplete: true, allows_empty_tables: true }
}

pub async fn settle(cluster: &TestCluster) {
    cluster.simulation().sleep(Duration::from_secs(15)).await;
}
