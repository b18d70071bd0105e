//! Tables and archives against plain maps, through snapshots, crashes and changes of owners.
//!
//! The files vanish the instant that nothing holds or references them, so any missing hold fails a later read.

mod archive;
mod archive_costs;
mod maps;
mod table;
mod table_costs;

use std::time::Duration;

use weir_catalog::{Key, TokenRange, Tokenizer};
use weir_simulator::{PlantedBug, Simulation, Summary};
use weir_state::{MemoryFiles, Storage};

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

    fn below(&self, limit: u64) -> u64 {
        self.simulation.number(0..=limit - 1)
    }
}

fn shares(workers: usize) -> impl Iterator<Item = TokenRange> {
    (0..workers).map(move |index| TokenRange::share(index, workers))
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
