//! Fuzz targets that are also tests, and that count time and memory.
//!
//! A [`Target`] is a function of some bytes. An input fails if anything panics, even where the panic is caught, or if it
//! costs more than the target's [`Limit`]. `cargo test` replays the target's seeds and past findings, and `scripts/fuzz`
//! gives the same function to libFuzzer. `fuzz/README.md` says how to add one.

#![expect(unsafe_code, reason = "it has an allocator, and calls the C library and libFuzzer")]

#[cfg(feature = "libfuzzer")]
mod campaign;
mod cost;

use std::fs;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use self::cost::Cost;
pub use self::cost::MemoryMeter;

/// What an input may cost: a fixed part, and a part for each of its bytes.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    /// Memory in use at the peak, beyond what was in use before.
    pub memory_bytes: usize,
    /// More memory for each byte of the input.
    pub memory_per_byte: usize,
    /// The CPU time of all threads. Waiting is free, so a busy computer fails nothing.
    pub cpu: Duration,
    /// More CPU time for each byte of the input.
    pub cpu_per_byte: Duration,
}

impl Limit {
    /// Ample for a parser that does a constant amount of work for each byte, even when it is instrumented.
    pub const DEFAULT: Limit = Limit {
        memory_bytes: 1 << 20,
        memory_per_byte: 256,
        cpu: Duration::from_millis(50),
        cpu_per_byte: Duration::from_micros(20),
    };

    fn for_input(&self, input: &[u8]) -> Cost {
        Cost {
            memory_bytes: self.memory_bytes + self.memory_per_byte * input.len(),
            cpu: self.cpu + self.cpu_per_byte * input.len() as u32,
        }
    }
}

/// One thing to fuzz.
#[must_use]
pub struct Target {
    name: &'static str,
    limit: Limit,
    seeds: Vec<Vec<u8>>,
    _turn: MutexGuard<'static, ()>,
}

impl Target {
    /// `name` is what `scripts/fuzz` calls it. Its past findings are the files in `fuzz/findings/NAME/`.
    ///
    /// Costs are those of the whole process, so that work on other threads counts. So this waits until there is no other
    /// target: call it before any set-up that is dear, or another target would be charged for that.
    pub fn new(name: &'static str) -> Target {
        static TURN: Mutex<()> = Mutex::new(());
        let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        Target { name, limit: Limit::DEFAULT, seeds: Vec::new(), _turn: turn }
    }

    /// Replaces [`Limit::DEFAULT`].
    pub fn limit(self, limit: Limit) -> Target {
        Target { limit, ..self }
    }

    /// Adds inputs to start from. Make them with the real encoder, so that they stay valid when the format changes.
    pub fn seeds(mut self, seeds: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Target {
        self.seeds.extend(seeds.into_iter().map(|seed| seed.as_ref().to_vec()));
        self
    }

    /// Gives `parse` each seed and each past finding, or under `scripts/fuzz` whatever libFuzzer makes of them.
    ///
    /// # Panics
    ///
    /// At the first input that fails.
    pub fn run(self, mut parse: impl FnMut(&[u8])) {
        let inputs = self.inputs();
        assert!(!inputs.is_empty(), "the target {} has no seeds", self.name);
        let mut check = |input: &[u8]| cost::check(self.limit.for_input(input), || parse(input));
        #[cfg(feature = "libfuzzer")]
        if let Some(campaign) = campaign::Campaign::from_environment() {
            return campaign.run(self.name, &inputs, &mut check);
        }
        for (name, input) in &inputs {
            if let Err(failure) = check(input) {
                panic!("{}: the input {name}, of {} bytes, {failure}", self.name, input.len());
            }
        }
    }

    fn inputs(&self) -> Vec<(String, Vec<u8>)> {
        let seeds = self.seeds.iter().enumerate().map(|(index, seed)| (format!("seed-{index}"), seed.clone()));
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("findings").join(self.name);
        let findings = fs::read_dir(folder).into_iter().flatten().map(|entry| {
            let entry = entry.expect("the findings can be listed");
            (entry.file_name().to_string_lossy().into_owned(), fs::read(entry.path()).expect("a finding can be read"))
        });
        seeds.chain(findings).collect()
    }
}
