//! Measures a catalog with many extents of log, or puts one into a cluster. See docs/measuring.md.
//!
//!     cargo run --release -p weir-meta --example large_catalog -- EXTENTS [DIR]
//!
//! Without DIR, it says for how long each step would hold a voter, also with two hours of epochs in the ledger.
//! With it, it adds the extents to the stopped cluster
//! there. They lie on made-up stores, so that cluster is good only for measuring.

mod ledger;

use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use weir_catalog::changes::{Change, Outcome, Registration};
use weir_catalog::extents::{
    AllocateExtent, Appetite, CanMove, Census, ClaimRepairs, DropHold, DutiesSince, GiveUpOnStore, JoinAsStore, Layout,
    Span, StoreId, StoreReady,
};
use weir_catalog::log::{Append, MeasureLog, PartitionId, StagedPage};
use weir_catalog::sessions::{NodeId, Role, SessionId};
use weir_catalog::{Catalog, Command, Context, Query, Tokenizer};
use weir_runtime::Address;
use weir_runtime::version::ClusterVersion;

const LAYOUT: Layout = Layout { machines: 5, zones: 5 };
const EXTENT_BYTES: u32 = 256 << 20;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let extents = arguments.next().and_then(|count| count.parse().ok()).expect("give a number of extents");
    match arguments.next() {
        Some(dir) => fill_cluster(Path::new(&dir), extents),
        None => time_steps(extents),
    }
}

fn fill_cluster(dir: &Path, extents: u64) {
    let machines = dir.read_dir().expect("the cluster's folder").map(|entry| entry.expect("a name").path());
    let paths = Vec::from_iter(machines.map(|machine| machine.join("meta/voter.journal")).filter(|path| path.exists()));
    let journals = Vec::from_iter(paths.iter().map(|path| fs::read(path).expect("a journal")));
    let edited = weir_meta::edit_journals(&journals, |catalog| {
        // The plan would give the made-up machines no copies.
        let machines = std::mem::take(&mut catalog.plan.wanted.machines);
        let mut voter = Voter { catalog, commands: 0, running_ms: 0 };
        voter.fill(extents).into_iter().for_each(|store| voter.lose(store));
        catalog.plan.wanted.machines = machines;
    });
    paths.iter().zip(edited).for_each(|(path, journal)| fs::write(path, journal).expect("room for the journal"));
}

fn time_steps(extents: u64) {
    let mut voter = Voter { catalog: &mut Catalog::default(), commands: 0, running_ms: 0 };
    let stores = voter.fill(extents);
    println!("On other threads:");
    let pieces = time("encoding a snapshot", || Vec::from_iter(voter.catalog.pieces()));
    time("decoding it", || Catalog::from_pieces(&pieces).expect("they fit"));
    time("measuring the log", || voter.ask(MeasureLog));
    println!("The snapshot has {} pieces, and {:.1} MB.", pieces.len(), pieces.concat().len() as f64 / 1e6);

    for (tables, writers) in [(3, 40), (40, 2)] {
        let catalog = &mut voter.catalog.clone();
        catalog.plan.version = ClusterVersion::NEWEST;
        ledger::time_steps(&mut Voter { catalog, ..voter }, tables, writers);
    }

    println!("With an empty ledger, on the voter's thread:");
    let _frozen = time("freezing the catalog", || voter.catalog.clone());
    time("a census", || voter.ask(Census));
    time("a page of duties", || voter.ask(DutiesSince { store: stores[0].1, revision: None }));
    time("losing a store", || voter.lose(stores[0]));
    voter.time_ticks();
    time("a claim of repairs", || voter.execute(stores[1].0, ClaimRepairs { seed: 1 }));
    time("the store's return", || voter.join(0));
    voter.time_ticks();
    let (_, new) = time("a new store", || voter.join(LAYOUT.machines));
    voter.time_ticks();
    time("a search for moves", || voter.ask(CanMove(new, Appetite { slack_bytes: 0, is_filling: false, seed: 1 })));
    // Only an extent that lies before a mark can expire.
    voter.catalog.pass_time_to(u64::MAX / 4);
    voter.catalog.apply(voter.commands, 0, Change::Tick);
    voter.catalog.pass_time_to(u64::MAX / 2);
    time("the expiry of the whole log", || voter.catalog.apply(voter.commands, 0, Change::Tick));
    voter.time_ticks();
    assert_eq!(Census.answer(voter.catalog).extents, 0);
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn time<T>(step: &str, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (processor_time(), work());
    println!("{:>10.2?}  {step}", processor_time() - began);
    outcome
}

/// Applies commands as a voter would, without moving the catalog's place in the voters' log.
struct Voter<'a> {
    catalog: &'a mut Catalog,
    commands: u64,
    running_ms: u64,
}

impl Voter<'_> {
    /// Adds five stores, and so many full extents of the log on them. Short-lived ones come between, as snapshots' do.
    fn fill(&mut self, extents: u64) -> Vec<(SessionId, StoreId)> {
        let stores = Vec::from_iter((0..LAYOUT.machines).map(|machine| self.join(machine)));
        let writers = Vec::from_iter((0..LAYOUT.machines).map(|machine| self.register(machine, Role::Tool)));
        let allocate = AllocateExtent { avoid: (0..stores[0].1.0).map(StoreId).collect(), ..AllocateExtent::default() };
        for number in 0..extents {
            let random = Tokenizer::new(0).bytes(&number.to_le_bytes()).0;
            let writer = writers[(random >> 32) as usize % writers.len()];
            let allocated = (0..=random >> 62).map(|_| self.execute(writer, allocate.clone()).expect("stores").extent);
            let held = Vec::from_iter(allocated);
            let (bytes, chunk) =
                (EXTENT_BYTES + random as u32 % (1 << 22), Span { extent: held[0], ..Span::default() });
            let pages =
                vec![StagedPage { partition: PartitionId(u32::MAX), bytes, level: 0, base_offset: 0, next_offset: 0 }];
            self.commands += (random >> 48) % 1000;
            self.execute(
                writer,
                Append { chunk, max_record_bytes: 0, appended_ms: 0, era: 0, ranges: Vec::new(), pages },
            )
            .expect("it is open");
            self.execute(writer, DropHold(held));
        }
        writers.into_iter().for_each(|writer| _ = self.change(Change::End(writer)));
        stores
    }

    fn join(&mut self, machine: usize) -> (SessionId, StoreId) {
        let session = self.register(machine, Role::Store);
        let store = self.execute(session, JoinAsStore::new(LAYOUT)).expect("it has an address");
        self.execute(session, StoreReady { is_full: false });
        (session, store)
    }

    fn lose(&mut self, (session, store): (SessionId, StoreId)) {
        self.change(Change::End(session));
        self.execute(session, GiveUpOnStore(store));
    }

    fn register(&mut self, machine: usize, role: Role) -> SessionId {
        let zone = format!("made-up-{machine}");
        let (node, address) = (
            NodeId { machine: zone.clone(), role, index: 0, job: Default::default() },
            Some(Address::new("127.0.0.1", 0)),
        );
        let registration = Registration { node, zone, address, nonce: 0, replaces: None, build: Default::default() };
        match self.change(Change::Register(registration)) {
            Outcome::Registered(session) => session,
            outcome => panic!("{outcome:?}"),
        }
    }

    fn time_ticks(&mut self) {
        let mut times = vec![Duration::ZERO];
        while self.catalog.has_deferred_work() {
            let began = processor_time();
            self.change(Change::Tick);
            times.push(processor_time() - began);
        }
        times.sort_unstable();
        let (count, [median, high]) = (times.len() - 1, [50, 99].map(|share| times[times.len() * share / 100]));
        println!("{median:>10.2?}    and each of the next {count} ticks (p99 {high:.2?})");
    }

    fn change(&mut self, change: Change) -> Outcome {
        self.catalog.apply(self.catalog.history.timelines.latest().index, 0, change)
    }

    fn execute<C: Command>(&mut self, session: SessionId, command: C) -> C::Reply {
        self.commands += 1;
        command.apply(self.catalog, &Context { session, index: self.commands, now_ms: 0, running_ms: self.running_ms })
    }

    fn ask(&self, query: impl Query) -> Vec<u8> {
        weir_runtime::tagged::encode(&query.answer(self.catalog))
    }
}
