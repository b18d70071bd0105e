//! Tables and archives against plain maps, through snapshots, crashes and changes of owners.
//!
//! The files vanish the instant that nothing holds or references them, so any missing hold fails a later read.

mod archive;
mod archive_costs;
mod maps;
mod released;
mod spellings;
mod table;
mod table_costs;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::{TokenRange, Tokenizer};
use weir_simulator::{PlantedBug, Simulation, Summary};
use weir_state::{
    Budget, Files, Holds, Key, MemoryFiles, Pages, Residency, Storage, Table, TableManifest, TokenSet, heap_bytes,
};

struct World {
    simulation: Simulation,
    files: MemoryFiles,
    storage: Storage,
    tokenizer: Tokenizer,
}

impl World {
    fn new(simulation: &Simulation, roll_bytes: u64) -> World {
        let files = MemoryFiles::new(&simulation.host(), roll_bytes);
        files.set_delay(Duration::from_millis(simulation.pick(&[0, 5, 25])));
        let tokenizer = Tokenizer::new(simulation.seed().into());
        let storage = Storage::new(simulation.host(), files.clone(), tokenizer);
        World { simulation: simulation.clone(), files, storage, tokenizer }
    }

    fn owner(&self, key: &impl Key, workers: usize) -> usize {
        key.token(&self.tokenizer).share(workers)
    }

    fn owner_of_cell(&self, key: &impl Key, cells: &[usize]) -> usize {
        cells[self.owner(key, cells.len())]
    }

    fn below(&self, limit: u64) -> u64 {
        self.simulation.number(0..=limit - 1)
    }
}

/// One worker's table, with a budget of its own.
struct Owner<K, V> {
    budget: Rc<Budget>,
    pages: Rc<Pages>,
    table: Rc<RefCell<Table<K, V>>>,
}

impl<K: Key, V: weir_state::Data> Owner<K, V> {
    fn restore(world: &World, bytes: usize, tokens: impl Into<TokenSet>, manifests: &[TableManifest]) -> Owner<K, V> {
        let files = world.files.clone();
        let budget = Budget::new(&world.storage, bytes, move |haste| files.writer(haste));
        let pages = Pages::new(&budget, "operator", tokens, Residency::WhileThereIsRoom);
        let table = Table::new(&pages, "table", heap_bytes);
        Table::restore(&table, manifests);
        Owner { budget, pages, table }
    }

    /// Makes the frozen table durable.
    async fn save(&self) -> (TableManifest, Holds) {
        let snapshot = self.table.borrow_mut().snapshot();
        self.budget.flush().await;
        let (manifest, holds) = snapshot.finish();
        let mut packed = Vec::new();
        manifest.pack(&mut packed);
        assert_eq!(TableManifest::unpack(&packed).as_ref(), Some(&manifest));
        (round_trip(&manifest), holds)
    }
}

fn shares(workers: usize) -> impl Iterator<Item = TokenRange> {
    (0..workers).map(move |index| TokenRange::share(index, workers))
}

/// The keys of `worker`, if `cells` has the owner of each of some equal ranges.
fn tokens_of(worker: usize, cells: &[usize]) -> TokenSet {
    TokenSet::of(shares(cells.len()).zip(cells).filter(|&(_, &owner)| owner == worker).map(|(range, _)| range))
}

/// A manifest as it comes back from a checkpoint.
fn round_trip<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

fn assert_reached(summary: &Summary, states: &[&str]) {
    let is_one_replay = summary.passed == 1;
    for state in states {
        assert!(is_one_replay || summary.reached.contains_key(state), "no seed reached {state}");
    }
}

fn assert_caught(bug: &'static str, symptom: &'static str, story: impl AsyncFn(Simulation) + Clone + Sync + 'static) {
    PlantedBug::new(bug, symptom).assert_caught(0..400, story);
}
