//! A simulated cluster, and a small job to write to it.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::sessions::Role;
use weir_ledger::{
    ColumnType, Epoch, EpochDescription, Generation, Ledger, Offset, Progress, Reader, Retention, RowBuffer, Scan,
    Settings, Snapshot, TableSchema, TransactionId, Value,
};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_simulator::{Machine, Process, Simulation};
use weir_store::{SimulatedCluster, Store};

pub const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Cluster {
    pub machines: Vec<Machine>,
    pub base: Rc<SimulatedCluster>,
}

/// One process's handles.
#[derive(Clone)]
pub struct Client {
    pub meta: Meta,
    pub ledger: Ledger,
    pub reader: Reader,
    pub store: Store,
}

impl Cluster {
    /// Starts machines that each have a voter, a store and the ledger's maintenance.
    pub async fn start(simulation: &Simulation, machines: usize, kept_epochs: Option<u32>) -> Cluster {
        let base = Rc::new(SimulatedCluster::start(simulation, machines).await);
        let cluster = Cluster { machines: base.machines.clone(), base };
        let ledger = Retention { epochs: kept_epochs, ..Retention::default() };
        cluster.base.found(weir_catalog::settings::Settings { ledger, ..Default::default() }).await;
        for machine in &cluster.machines {
            cluster.run_role(machine, "ledger", Role::Ledger, async move |host, meta| {
                let reader = Reader::new(host.clone(), meta.clone(), Store::new(host, meta));
                weir_ledger::maintain(reader, Settings::default()).await;
            });
        }
        simulation.sleep(SECOND).await;
        cluster
    }

    /// A client on the story's own machine.
    pub async fn client(&self, simulation: &Simulation) -> Client {
        self.client_on(simulation.host()).await
    }

    pub async fn client_on(&self, host: Host) -> Client {
        let meta = Meta::join(&host, self.base.voters.tool()).await;
        Client::new(host, meta)
    }

    /// Runs `main` in a process of its own, again after each crash.
    pub fn run(
        &self,
        machine: &Machine,
        name: &str,
        role: Role,
        main: impl AsyncFn(Host, Client) + 'static,
    ) -> Process {
        self.run_role(machine, name, role, async move |host, meta| main(host.clone(), Client::new(host, meta)).await)
    }

    fn run_role(&self, machine: &Machine, name: &str, role: Role, main: impl AsyncFn(Host, Meta) + 'static) -> Process {
        let identity = self.base.voters.identity(machine, role, 0, None);
        machine.run(name, async move |host| {
            let meta = Meta::join(&host, identity.clone()).await;
            tokio::select! {
                biased;
                _ = meta.ended() => {}
                () = main(host, meta.clone()) => std::future::pending().await,
            }
        })
    }

    /// The bytes on all stores' disks.
    pub fn stored_bytes(&self) -> u64 {
        let on_disk = |machine: &Machine| machine.process("store").disk().files().into_iter().map(|(_, bytes)| bytes);
        self.machines.iter().flat_map(on_disk).sum()
    }
}

pub fn id(generation: u64, epoch: u64, writer: u32) -> TransactionId {
    TransactionId { generation: Generation(generation), epoch: Epoch(epoch), writer }
}

pub fn describe(epoch: u64, previous: u64, transactions: &[TransactionId]) -> EpochDescription {
    let offsets = vec![Offset { topic: "input".into(), partition: 0, next_offset: epoch as i64 }];
    EpochDescription { epoch: Epoch(epoch), previous: Epoch(previous), transactions: transactions.to_vec(), offsets }
}

/// The small job's tables. Each transaction sets its writer's row in the first, and adds one to the second.
fn job_tables() -> [TableSchema; 2] {
    [
        TableSchema::new("latest").key("writer", ColumnType::BigInt).column("generation", ColumnType::BigInt),
        TableSchema::new("history").column("writer", ColumnType::BigInt).column("generation", ColumnType::BigInt),
    ]
}

pub fn job_rows(id: TransactionId) -> [RowBuffer; 2] {
    job_tables().map(|schema| {
        let mut buffer = RowBuffer::new(schema);
        buffer.upsert().integer(id.writer.into()).integer(id.generation.0 as i64).finish().unwrap();
        buffer
    })
}

impl Client {
    fn new(host: Host, meta: Meta) -> Client {
        let store = Store::new(host.clone(), meta.clone());
        let ledger = Ledger::new(host.clone(), meta.clone(), store.clone());
        Client { ledger, reader: Reader::new(host, meta.clone(), store.clone()), meta, store }
    }

    pub async fn declare_job(&self) {
        for schema in job_tables() {
            self.ledger.declare(&schema).await.unwrap();
        }
    }

    /// Prepares an epoch of the small job.
    pub async fn prepare(&self, generation: u64, epoch: u64, previous: u64, writers: u32) -> EpochDescription {
        let ids: Vec<_> = (0..writers).map(|writer| id(generation, epoch, writer)).collect();
        futures::future::join_all(ids.iter().map(async |&id| self.ledger.prepare(id, &job_rows(id)).await.unwrap()))
            .await;
        describe(epoch, previous, &ids)
    }

    pub async fn commit(&self, epoch: &EpochDescription) {
        assert_eq!(self.ledger.commit(epoch, &epoch.transactions).await, Ok(Progress::Visible));
    }
}

pub async fn integers(snapshot: &Snapshot, relation: &str, columns: &[usize]) -> Vec<Vec<i64>> {
    let rows = snapshot.rows(&Scan { projection: Some(columns.to_vec()), ..Scan::of(relation) }).await.unwrap();
    let integer = |value| if let Value::Integer(value) = value { value } else { panic!("{value:?} is no integer") };
    let mut rows: Vec<Vec<i64>> = rows.into_iter().map(|row| row.into_iter().map(integer).collect()).collect();
    rows.sort();
    rows
}

/// Checks that a snapshot shows each transaction of the `decided` epochs up to its own once, and nothing else.
pub async fn check_job(snapshot: &Snapshot, decided: &[EpochDescription]) {
    let visible: Vec<_> = decided.iter().filter(|decided| decided.epoch <= snapshot.epoch()).collect();
    let numbers: Vec<_> = visible.iter().map(|epoch| vec![epoch.epoch.0 as i64]).collect();
    assert_eq!(integers(snapshot, "epochs", &[0]).await, numbers, "epochs are missing");
    assert_eq!(integers(snapshot, "epoch_offsets", &[3]).await, numbers);

    let row = |epoch: Epoch, id: &TransactionId| vec![id.writer.into(), epoch.0 as i64, id.generation.0 as i64];
    let history = visible.iter().flat_map(|epoch| epoch.transactions.iter().map(|id| row(epoch.epoch, id)));
    let mut history: Vec<Vec<i64>> = history.collect();
    history.sort();
    assert!(integers(snapshot, "history", &[0, 2, 1]).await == history, "part of an epoch is missing or doubled");
    let latest: Vec<_> = history.chunk_by(|a, b| a[0] == b[0]).map(|rows| rows[rows.len() - 1].clone()).collect();
    assert!(integers(snapshot, "latest", &[0, 2, 1]).await == latest, "the tables disagree");
}
