//! A table or a topic gets its rows in the order in which they were emitted, by whichever streams they come.

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::topics::{Message, Topics};
use weir::{Current, Destination, Emitter, Interrupt, Keyed, Operator, Output, Pipeline, Settings, Stream};
use weir_testing::{run, run_with};

/// An account, and what it owes.
#[derive(Clone)]
struct Debt(i64, i64);

impl Row for Debt {
    fn schema() -> TableSchema {
        TableSchema::new("debts").key("account", ColumnType::BigInt).column("owed", ColumnType::BigInt).with_deletes()
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0);
        if !self.is_deletion() {
            cells.integer(self.1);
        }
    }

    fn is_deletion(&self) -> bool {
        self.1 == 0
    }
}

/// Emits settlements on the side.
struct Settle(Emitter<Debt>);

impl Operator for Settle {
    type Key = i64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, account: Current<i64>, &owed: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        if owed == 0 {
            self.0.emit(Debt(*account, 0))
        } else {
            output.emit(account, owed)
        }
        Ok(())
    }
}

fn debts(keyed: Keyed<i64, i64>) -> Stream<Debt> {
    keyed.into_stream().map(|(account, owed)| Debt(account, owed))
}

type Fork = fn(&Pipeline, Keyed<i64, i64>) -> [Stream<Debt>; 2];

/// Ways to part debts from settlements.
const FORKS: [Fork; 3] = [
    |pipeline, keyed| {
        let settled = pipeline.side_output();
        [debts(keyed.process("settle", |setup| Settle(setup.emitter(&settled)))), settled.into_stream()]
    },
    |_, keyed| {
        let (one, other) = debts(keyed).tee();
        [one.filter(|debt| !debt.is_deletion()), other.filter(Debt::is_deletion)]
    },
    |pipeline, keyed| {
        let settled = pipeline.side_output();
        let judged = debts(keyed).map(|debt| if debt.is_deletion() { Err(debt) } else { Ok(debt) });
        [judged.divert_errors(&settled), settled.into_stream()]
    },
];

#[test]
fn streams_that_part_and_meet_again_keep_their_order() {
    for (number, fork) in FORKS.into_iter().enumerate() {
        for merges in [false, true] {
            let job = move |pipeline: &Pipeline| {
                let input = weir::log::read(pipeline, "input", |it| postcard::from_bytes(it.value.unwrap()).unwrap());
                let [one, other] = fork(pipeline, input.key_by(|pair: (i64, i64)| pair));
                let (ledger, topics) = (Ledger::new(pipeline), Topics::new(pipeline));
                for stream in if merges { vec![one.merge(other)] } else { vec![one, other] } {
                    let (rows, records) = stream.tee();
                    rows.write_to(ledger.table());
                    records.write_to(topics.topic("debts", |debt: &Debt| Message::json(debt.0, &debt.1)));
                }
            };
            run_with(Settings { batch_records: 7, ..Settings::default() }, job, async move |cluster| {
                let owed = |step| cluster.simulation().pick(&[0, step + 1]);
                let mut sent = Vec::from_iter((0..300).map(|step| (10 + step / 10, owed(step))));
                let record = |pair: &(i64, i64)| (pair.0.to_string(), postcard::to_stdvec(pair).unwrap());
                cluster.send_all("input", sent.iter().map(record)).await;

                let (last, case) = (sent.chunks(10).map(|history| history[9]), format!("fork {number}, {merges}"));
                let rows = last.filter(|(_, owed)| *owed != 0).map(|(account, owed)| format!("{account} {owed}"));
                assert_eq!(cluster.rows("debts").await, Vec::from_iter(rows), "{case}");
                let mut records = super::topics::read(cluster.log(), "debts").await;
                records.sort_by_key(|(account, _)| account.clone());
                assert_eq!(
                    records,
                    Vec::from_iter(sent.drain(..).map(|(key, owed)| (key.to_string(), owed))),
                    "{case}"
                );
            });
        }
    }
}

/// PostgreSQL's sink would add the table's digest to its books once for each buffer, and then find them wrong.
#[test]
fn a_table_has_one_buffer_however_often_it_is_asked_for() {
    let job = |pipeline: &Pipeline| {
        weir::log::read(pipeline, "input", |_| Debt(1, 1)).write_to(Ledger::new(pipeline).table());
    };
    run(job, async |cluster| {
        let ledger = Ledger::detached(&cluster.tool());
        let [mut one, mut other] = [(); 2].map(|()| ledger.table::<Debt>());
        one.write(&[Debt(1, 100)]).unwrap();
        other.write(&[Debt(2, 70)]).unwrap();
        assert_eq!(one.buffer().rows(), 2);
    });
}
