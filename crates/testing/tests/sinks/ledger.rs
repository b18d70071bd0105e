//! The built-in ledger, in the simulator.

use std::rc::Rc;

use anyhow::Result;
use async_trait::async_trait;
use weir::ledger::{Cells, ColumnType, Ledger, Row, Table, TableSchema};
use weir::{Destination, Environment, Settings, Sink};
use weir_ledger::{Reader, Scan, Value};
use weir_runtime::Host;
use weir_store::SimulatedCluster;
use weir_testing::conformance::sink::{Store, check};

#[test]
fn the_ledger_conforms() {
    weir_simulator::simulate(0, async |simulation| {
        let store = BuiltIn { host: simulation.host(), cluster: SimulatedCluster::start(&simulation, 5).await };
        println!("{} faults", check(&store.host, &store).await.unwrap());
    });
}

struct BuiltIn {
    host: Host,
    cluster: SimulatedCluster,
}

#[async_trait(?Send)]
impl Store for BuiltIn {
    async fn connect(&self) -> (Rc<dyn Sink>, Box<dyn Destination<i64>>) {
        let settings = Settings { batch_transactions: 1, ..Settings::default() };
        let ledger = Ledger::detached(&Environment::new(&self.host, self.cluster.meta.clone(), Vec::new(), settings));
        (ledger.sink(), Box::new(Numbers(ledger.table())))
    }

    async fn read(&self) -> Result<Vec<i64>> {
        let reader = Reader::new(self.host.clone(), self.cluster.meta.clone(), self.cluster.store.clone());
        let rows = reader.snapshot().await.rows(&Scan::of("numbers")).await?;
        Ok(rows
            .iter()
            .map(|row| if let Value::Integer(number) = row[0] { number } else { panic!("{row:?}") })
            .collect())
    }

    async fn pending(&self) -> Result<usize> {
        Ok(self.cluster.query(weir_catalog::ledger::ListPrepared).await.len())
    }

    async fn crash(&self) {
        self.cluster.machines.iter().for_each(|machine| machine.cut_power());
        self.cluster.machines.iter().for_each(|machine| machine.start());
        self.cluster.whole().await;
    }
}

struct Number(i64);

impl Row for Number {
    fn schema() -> TableSchema {
        TableSchema::new("numbers").column("number", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells) {
        cells.integer(self.0);
    }
}

struct Numbers(Table<Number>);

impl Destination<i64> for Numbers {
    fn name(&self) -> String {
        self.0.name()
    }

    fn write(&mut self, records: &[i64]) -> Result<()> {
        self.0.write(&records.iter().copied().map(Number).collect::<Vec<_>>())
    }
}
