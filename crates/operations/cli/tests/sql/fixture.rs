//! A cluster without a job, into which the test writes the billing job's tables.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use weir_cluster::{Layout, LocalCluster, Role, Settings};
use weir_ledger::ColumnType::{BigInt, Boolean, Bytes, Double, Numeric, Text, Timestamp};
use weir_ledger::{
    Epoch, EpochDescription, Generation, Ledger, Offset, Progress, RowBuffer, TableSchema, TransactionId,
};
use weir_meta::{Identity, Meta};
use weir_store::Store;

use super::client::Client;

pub const MONTH: i64 = 202701;
pub const START: i64 = 1_798_761_600;
pub const REJECTS_PER_EPOCH: i64 = 10;

pub struct Fixture {
    pub cluster: LocalCluster,
    pub keys: i64,
    pub epoch: i64,
}

/// What one epoch wrote for one key, in `bills`, `intervals` and `held` alike.
#[derive(Clone, Copy)]
pub struct Change {
    pub epoch: i64,
    pub id: i64,
    pub readings: i64,
    pub milli_wh: i64,
    /// In units of 10^-12. It has more digits than a float or a 96-bit decimal can hold.
    pub charge: i128,
    pub posted: i128,
}

impl Change {
    /// Each epoch after the first leaves a different third of the keys alone.
    pub fn of(epoch: i64, key: i64) -> Option<Change> {
        let id = key.wrapping_mul(0x2545_f491_4f6c_dd1d) & i64::MAX;
        let posted = i128::from(id) * i128::from(epoch) - 3;
        let charge = posted + if key == 1 { 10i128.pow(33) } else { i128::from(key) << 40 };
        let change = Change { epoch, id, readings: epoch + key % 5, milli_wh: key * epoch - 700, charge, posted };
        (epoch == 1 || (key + epoch) % 3 != 0).then_some(change)
    }
}

impl Fixture {
    /// Three machines, with two epochs of a thousand keys.
    pub fn small() -> Fixture {
        let mut fixture = Fixture::start(3, 1000, Settings::default().kept_changes);
        fixture.commit();
        fixture.commit();
        fixture
    }

    /// The tables exist, and no epoch.
    pub fn start(machines: u16, keys: i64, kept_changes: Duration) -> Fixture {
        let layout = Layout {
            machines,
            workers: 0,
            settings: Settings { kept_changes, ..Settings::default() },
            ..Layout::default()
        };
        let cluster = LocalCluster::temporary(env!("CARGO_BIN_EXE_weir"), &layout).unwrap();
        let fixture = Fixture { cluster, keys, epoch: 0 };
        fixture.write(async |ledger| {
            for schema in schemas() {
                ledger.declare(&schema).await.unwrap();
            }
        });
        fixture
    }

    pub fn address(&self, node: usize) -> String {
        self.cluster.ledger()[node].to_string()
    }

    pub fn client(&self) -> Client {
        Client::connect(&self.address(0))
    }

    /// Runs one more node in this process, and gives its address. It stops when the second value is dropped.
    pub fn another_node(
        &self,
        adjust: impl FnOnce(weir_sql::Settings) -> weir_sql::Settings,
    ) -> (String, tokio::sync::oneshot::Sender<()>) {
        let address = weir_servers::reserved_address();
        let (stop, stopped) = tokio::sync::oneshot::channel();
        let (config, folder) = (self.cluster.config().clone(), self.cluster.dir().to_owned());
        let backend_program = env!("CARGO_BIN_EXE_weir").into();
        let settings = adjust(weir_sql::Settings { backend_program, ..weir_sql::Settings::new(address) });
        std::thread::spawn(move || {
            weir_runtime::real::run(&folder, async |host| {
                let meta = Meta::join(&host, Identity::tool(config.id, config.addresses(Role::Meta))).await;
                let serving = weir_sql::serve(host.clone(), meta.clone(), Store::new(host, meta), settings);
                tokio::select! { outcome = serving => drop(outcome.unwrap()), _ = stopped => {} }
            });
        });
        let started = Instant::now();
        while TcpStream::connect(address).is_err() {
            assert!(started.elapsed() < Duration::from_secs(60), "the node does not listen");
            std::thread::sleep(Duration::from_millis(20));
        }
        (address.to_string(), stop)
    }

    /// The id of the process that [`Fixture::client`] talks to.
    pub fn node(&self) -> u32 {
        self.cluster.process("m1", Role::Ledger).unwrap().pid
    }

    /// The ids of the processes in which it runs queries.
    pub fn backends(&self) -> Vec<u32> {
        let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.node())).unwrap();
        children.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
    }

    /// Waits until none of their threads has been running for half a second.
    pub fn wait_until_idle(&self) {
        let threads = |pid: u32| std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let is_running = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") R"))
        };
        let (started, mut last_busy) = (Instant::now(), Instant::now());
        while last_busy.elapsed() < Duration::from_millis(500) {
            assert!(started.elapsed() < Duration::from_secs(60), "the query is still running");
            if self.backends().into_iter().flat_map(threads).any(is_running) {
                last_busy = Instant::now();
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// The rows that `epoch` wrote.
    pub fn changes(&self, epoch: i64) -> Vec<Change> {
        (0..self.keys).filter_map(|key| Change::of(epoch, key)).collect()
    }

    /// The rows as of `epoch`.
    pub fn current(&self, epoch: i64) -> Vec<Change> {
        (0..self.keys).filter_map(|key| (1..=epoch).rev().find_map(|epoch| Change::of(epoch, key))).collect()
    }

    pub fn commit(&mut self) {
        self.commit_with(Fixture::buffers);
    }

    /// Commits an epoch with the `rows` of the tables in [`schemas`].
    pub fn commit_with(&mut self, rows: impl FnOnce(&Fixture) -> [RowBuffer; 5]) {
        self.epoch += 1;
        let rows = rows(self);
        let (epoch, previous) = (Epoch(self.epoch as u64), Epoch(self.epoch as u64 - 1));
        let id = TransactionId { generation: Generation(1), epoch, writer: 0 };
        let offset = |partition| Offset { topic: "readings".into(), partition, next_offset: self.epoch * 100 };
        let description =
            EpochDescription { epoch, previous, transactions: vec![id], offsets: [0, 1].map(offset).into() };
        self.write(async |ledger| {
            ledger.fence(id.generation).await.unwrap();
            ledger.prepare(id, &rows).await.unwrap();
            assert_eq!(ledger.commit(&description, &[id]).await.unwrap(), Progress::Visible);
        });
    }

    /// Changes expire by the cluster's running time, which stands still while its voters do.
    pub fn let_it_run_for(&self, duration: Duration) {
        self.as_a_tool(async |meta, ledger| {
            let now = async || {
                ledger.fence(Generation(1)).await.unwrap();
                meta.query(weir_catalog::job::RunningTime).await
            };
            let end = now().await + duration;
            while now().await < end {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
    }

    pub fn write(&self, work: impl AsyncFnOnce(Ledger)) {
        self.as_a_tool(async |_, ledger| work(ledger).await);
    }

    fn as_a_tool(&self, work: impl AsyncFnOnce(Meta, Ledger)) {
        let config = self.cluster.config();
        weir_runtime::real::run(self.cluster.dir(), async |host| {
            let meta = Meta::join(&host, Identity::tool(config.id, config.addresses(Role::Meta))).await;
            work(meta.clone(), Ledger::new(host.clone(), meta.clone(), Store::new(host, meta))).await;
        });
    }

    fn buffers(&self) -> [RowBuffer; 5] {
        let [mut bills, mut intervals, mut held, mut rejects, mut kinds] = schemas().map(RowBuffer::new);
        for Change { id, readings, milli_wh, charge, posted, .. } in self.changes(self.epoch) {
            let mut bill = bills.upsert();
            bill.integer(id).integer(MONTH).integer(readings).integer(milli_wh);
            bill.numeric(charge).numeric(posted).finish().unwrap();
            intervals.upsert().integer(id).integer(START).integer(readings).integer(milli_wh).finish().unwrap();
            held.upsert().integer(id).integer(readings).integer(milli_wh).finish().unwrap();
        }
        for offset in 0..REJECTS_PER_EPOCH {
            rejects.upsert().text("readings").integer(1).integer(offset).text("duplicate").finish().unwrap();
        }
        let mut full = kinds.upsert();
        full.text("fülle").integer(i64::MIN).numeric(1 - 10i128.pow(38)).double(0.25).boolean(true);
        full.timestamp(START * 1_000_000 + 123_456).bytes(&[0, 255]).finish().unwrap();
        drop(full);
        kinds.upsert().text("empty").null().null().null().null().null().null().finish().unwrap();
        [bills, intervals, held, rejects, kinds]
    }
}

pub fn schemas() -> [TableSchema; 5] {
    let money = Numeric { scale: 12 };
    let totals = |table: TableSchema| table.column("readings", BigInt).column("milli_wh", BigInt);
    let bills = totals(TableSchema::new("bills").key("account", BigInt).key("month", BigInt));
    let rejects = TableSchema::new("rejects").column("topic", Text).column("log_partition", BigInt);
    let kinds = [("whole", BigInt), ("exact", money), ("real", Double), ("flag", Boolean), ("moment", Timestamp)];
    let kinds = kinds
        .into_iter()
        .fold(TableSchema::new("kinds").key("name", Text), |table, (name, kind)| table.nullable(name, kind));
    [
        bills.column("charge", money).column("posted", money),
        totals(TableSchema::new("intervals").key("meter", BigInt).key("start", BigInt)),
        totals(TableSchema::new("held").key("meter", BigInt)),
        rejects.column("log_offset", BigInt).column("reason", Text),
        kinds.nullable("blob", Bytes),
    ]
}

/// Units of 10^-12, as the ledger prints them.
pub fn money(units: i128) -> String {
    let (sign, one) = (if units < 0 { "-" } else { "" }, 10i128.pow(12));
    format!("{sign}{}.{:012}", (units / one).abs(), (units % one).abs())
}
