//! Runs a story under one seed, or under many on several threads.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

use weir_runtime::faults;

use crate::world::World;
use crate::{Counts, Simulation, logging};

/// Futures that hold whole processes are deep.
const STACK_BYTES: usize = 64 << 20;

/// Runs `story` under each of `seeds`, or under `WEIR_SEED` alone if that is set. Panics if any seed fails.
pub fn check_seeds(seeds: Range<u64>, story: impl AsyncFn(Simulation) + Clone + Sync + 'static) -> Summary {
    let chosen = std::env::var("WEIR_SEED").ok().map(|seed| seed.parse().expect("WEIR_SEED must be a number"));
    let summary = Campaign::new(chosen.map_or(seeds, |seed| seed..seed + 1)).run(story);
    if let Some(failure) = summary.failures.first() {
        let test = std::thread::current().name().unwrap_or_default().to_owned();
        let seed = failure.seed;
        panic!("{failure}\nReplay it with: WEIR_SEED={seed} WEIR_LOG=debug cargo test --release -p CRATE {test}");
    }
    summary
}

/// Runs `story` under one seed, on this thread. Panics if it fails.
pub fn simulate<T: 'static>(seed: u64, story: impl AsyncFnOnce(Simulation) -> T + 'static) -> Report<T> {
    try_simulate(seed, story).unwrap_or_else(|failure| panic!("{failure}"))
}

/// Runs `story` under one seed, on this thread. A panic in it or in any process is a failure.
pub fn try_simulate<T: 'static>(
    seed: u64,
    story: impl AsyncFnOnce(Simulation) -> T + 'static,
) -> Result<Report<T>, Failure> {
    simulate_while(seed, story, || true)
}

/// Like [`try_simulate`], and fails as soon as the outcome `is_wanted` no more.
fn simulate_while<T: 'static>(
    seed: u64,
    story: impl AsyncFnOnce(Simulation) -> T + 'static,
    is_wanted: impl Fn() -> bool,
) -> Result<Report<T>, Failure> {
    catch_panic_messages();
    let world = Rc::new(World::new(seed));
    let logs = logging::start(&world);
    let outer_observer = faults::observe(Some(world.clone()));
    let outer_panic = FIRST_PANIC.replace(Some(String::new()));
    let outcome = catch_unwind(AssertUnwindSafe(|| tell(&world, story, is_wanted)));
    drop(logs);
    // Destructors may trip over what a panic left behind, and the first panic is the one to report.
    let _ = catch_unwind(AssertUnwindSafe(|| world.dismantle()));
    world.executor.forget_current();
    faults::observe(outer_observer);
    let message = FIRST_PANIC.replace(outer_panic).unwrap_or_default();
    outcome.map_err(|_| Failure { seed, message })
}

fn tell<T: 'static>(
    world: &Rc<World>,
    story: impl AsyncFnOnce(Simulation) -> T + 'static,
    is_wanted: impl Fn() -> bool,
) -> Report<T> {
    let simulation = Simulation::new(world);
    let ending = Rc::new(Cell::new(None));
    let (host, told, own_world) = (simulation.host(), ending.clone(), world.clone());
    let telling = async move {
        told.set(Some(story(simulation).await));
        own_world.has_story_ended.set(true);
    };
    host.spawn(telling).detach();
    loop {
        world.executor.settle(world);
        if let Some(value) = ending.take() {
            return Report {
                value,
                trace_hash: world.trace_hash(),
                elapsed: world.now(),
                polls: world.executor.polls(),
                reached: world.probes.reached.take(),
                crash_points: world.probes.crash_points.take(),
            };
        }
        assert!(is_wanted(), "the seed was abandoned");
        world.advance();
    }
}

/// What one seed did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report<T> {
    /// What the story returned.
    pub value: T,
    /// A hash of when every task ran and of every byte sent or written. A replay has the same one.
    pub trace_hash: u64,
    /// The virtual time that it took.
    pub elapsed: Duration,
    /// How many times a task ran.
    pub polls: u64,
    /// The rare states that it reached.
    pub reached: Counts,
    /// The crash points that it passed.
    pub crash_points: Counts,
}

/// A seed under which something panicked.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// The virtual time, the process, the place in the code, and the panic's message.
    pub message: String,
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "seed {} failed at {}", self.seed, self.message)
    }
}

/// Many seeds of one story.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// The seeds, which are taken in order.
    pub seeds: Range<u64>,
    /// How many run at once.
    pub threads: usize,
    /// It ends once this many have failed.
    pub most_failures: usize,
}

/// What a [`Campaign`] did.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many seeds passed.
    pub passed: u64,
    /// Those that failed, lowest seed first.
    pub failures: Vec<Failure>,
    /// The virtual time of the seeds that passed.
    pub elapsed: Duration,
    /// In how many of those seeds each rare state was reached.
    pub reached: Counts,
    /// In how many of those seeds each crash point was passed.
    pub crash_points: Counts,
}

impl Campaign {
    /// A campaign on up to eight cores that stops at the first failure.
    pub fn new(seeds: Range<u64>) -> Campaign {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        Campaign { seeds, threads, most_failures: 1 }
    }

    /// Runs it, and returns failures instead of panicking.
    pub fn run(&self, story: impl AsyncFn(Simulation) + Clone + Sync + 'static) -> Summary {
        self.run_watched(story, |_| {})
    }

    /// Like [`Campaign::run`], and shows `watch` the summary so far after each seed. Its failures are not yet sorted.
    pub fn run_watched(
        &self,
        story: impl AsyncFn(Simulation) + Clone + Sync + 'static,
        watch: impl Fn(&Summary) + Sync,
    ) -> Summary {
        self.run_until(story, watch, |failures| failures.len() >= self.most_failures)
    }

    /// Begins no more seeds once the failures so far `are_enough`, and abandons those under way.
    ///
    /// A bug can make a process spin, so that its seed takes minutes. Nobody should wait for one that is not needed.
    pub(crate) fn run_until(
        &self,
        story: impl AsyncFn(Simulation) + Clone + Sync + 'static,
        watch: impl Fn(&Summary) + Sync,
        are_enough: impl Fn(&[Failure]) -> bool + Sync,
    ) -> Summary {
        let (seeds, summary) = (Mutex::new(self.seeds.clone()), Mutex::new(Summary::default()));
        let has_enough = AtomicBool::new(false);
        let is_wanted = || !has_enough.load(Ordering::Relaxed);
        let next_seed = || seeds.lock().unwrap().next().filter(|_| is_wanted());
        let work = || {
            while let Some(seed) = next_seed() {
                let outcome = simulate_while(seed, story.clone(), is_wanted);
                let mut summary = summary.lock().unwrap();
                if !is_wanted() {
                    return;
                }
                summary.add(outcome);
                has_enough.store(are_enough(&summary.failures), Ordering::Relaxed);
                watch(&summary);
            }
        };
        on_threads(self.threads, work);
        let mut summary = summary.into_inner().unwrap();
        summary.failures.sort_by_key(|failure| failure.seed);
        summary
    }
}

/// Runs `work` on each of `count` threads whose stacks are fit for simulations, and waits for them all.
pub fn on_threads(count: usize, work: impl Fn() + Sync) {
    std::thread::scope(|scope| {
        for _ in 0..count {
            std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, &work).expect("no more threads");
        }
    });
}

impl Summary {
    fn add(&mut self, outcome: Result<Report<()>, Failure>) {
        let report = match outcome {
            Ok(report) => report,
            Err(failure) => return self.failures.push(failure),
        };
        self.passed += 1;
        self.elapsed += report.elapsed;
        report.reached.into_keys().for_each(|name| *self.reached.entry(name).or_default() += 1);
        report.crash_points.into_keys().for_each(|name| *self.crash_points.entry(name).or_default() += 1);
    }
}

thread_local! {
    /// `None` outside a simulation, and empty until something in it panics.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Keeps panics inside simulations for their [`Failure`], and prints them only if a log is wanted.
fn catch_panic_messages() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let is_kept = FIRST_PANIC.with_borrow_mut(|first| {
                let Some(first) = first.as_mut().filter(|first| first.is_empty()) else { return false };
                let place = logging::when_and_where().unwrap_or_default();
                *first = format!("{}: {}", place.trim(), panic.to_string().replacen(":\n", ": ", 1));
                true
            });
            if !is_kept || std::env::var_os("WEIR_LOG").is_some() {
                print(panic);
            }
        }));
    });
}
