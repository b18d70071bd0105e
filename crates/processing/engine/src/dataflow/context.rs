use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::task::AtomicWaker;
use weir_catalog::Tokenizer;
use weir_catalog::job::Epoch;
use weir_runtime::version::ClusterVersion;
use weir_state::{Budget, Storage, TokenSet};
use weir_store::AppenderOptions;

use super::coroutine::Running;
use super::keyed::Occupation;
use crate::protocol::{Failure, WorkerIndex};
use crate::report::abridged;
use crate::time::Clock;
use crate::worker::Watchdog;
use crate::{Environment, Owners};

/// An extent lives as long as its newest page, so small ones keep few dead pages on disk.
const EXTENTS: AppenderOptions = AppenderOptions { roll_bytes: 16 << 20, roll_age: Duration::from_secs(120) };

/// What all parts of one worker's dataflow share.
pub(crate) struct Context {
    pub environment: Environment,
    pub storage: Storage,
    pub budget: Rc<Budget>,
    pub tokenizer: Tokenizer,
    pub here: WorkerIndex,
    pub workers: usize,
    pub owners: Owners,
    /// The keys that this worker owns.
    pub tokens: TokenSet,
    /// The same on all workers of a generation.
    pub cluster_version: Cell<ClusterVersion>,
    /// Those of a worker's deployment.
    pub identities: RefCell<crate::checkpoint::Identities>,
    /// The epoch with which the generation begins.
    pub first_epoch: Cell<Epoch>,
    /// Whether the job has had an epoch before that.
    pub has_past: Cell<bool>,
    pub generation: Cell<weir_catalog::job::Generation>,
    pub clock: Clock,
    /// The append time of the records that are on their way from a source to their first exchange, if it is wanted.
    pub appended_ms: Cell<Option<i64>>,
    /// During the import of a savepoint: what time it is for each source whose times are this cluster's own.
    pub imported_at_ms: RefCell<BTreeMap<String, i64>>,
    /// Wakes the worker when something outside its loop has made work for it.
    pub waker: AtomicWaker,
    pub(super) coroutine: Running,
    pub(super) occupation: Occupation,
    /// The operator whose code is running. A panic leaves it set, and so names the culprit.
    running: RefCell<Option<Rc<str>>>,
    watchdog: OnceCell<Arc<Watchdog>>,
    /// Counts writes and emitted records, to show whether a call has had any effect.
    effects: Cell<u64>,
    failure: RefCell<Option<Failure>>,
    /// Whether something has failed here, and may have left state half changed.
    pub is_damaged: Cell<bool>,
}

impl Context {
    pub fn new(environment: &Environment, here: WorkerIndex, owners: Owners) -> Rc<Context> {
        let tokenizer = environment.meta.tokenizer();
        let (storage, depot) =
            (Storage::new(environment.host.clone(), environment.depot(), tokenizer), environment.depot());
        let memory = environment.settings.memory_budget as usize;
        Rc::new(Context {
            budget: Budget::new(&storage, memory, move |haste| Box::new(depot.appender(EXTENTS, haste))),
            storage,
            coroutine: Running::default(),
            occupation: Occupation::default(),
            environment: environment.clone(),
            tokenizer,
            here,
            workers: owners.workers(),
            tokens: owners.tokens_of(here.0),
            owners,
            cluster_version: environment.meta.version().into(),
            identities: RefCell::default(),
            first_epoch: Epoch(1).into(),
            has_past: false.into(),
            generation: Cell::default(),
            clock: Clock::default(),
            appended_ms: Cell::new(None),
            imported_at_ms: RefCell::default(),
            waker: AtomicWaker::new(),
            running: RefCell::new(None),
            watchdog: OnceCell::new(),
            effects: Cell::new(0),
            failure: RefCell::new(None),
            is_damaged: Cell::new(false),
        })
    }

    pub fn batch_records(&self) -> usize {
        self.environment.settings.batch_records.max(1)
    }

    /// Runs code of `operator`. An error ends the generation before anything more is prepared.
    pub fn run_as(&self, operator: &Rc<str>, code: impl FnOnce() -> anyhow::Result<()>) {
        self.call_as(operator, || code().unwrap_or_else(|error| self.blame_running(format!("{error:#}"))));
    }

    /// Like [`Context::run_as`], for code that can fail only by panicking.
    pub fn call_as<T>(&self, operator: &Rc<str>, code: impl FnOnce() -> T) -> T {
        let caller = self.set_running(Some(operator.clone()));
        let value = code();
        self.set_running(caller);
        value
    }

    /// Lets `watchdog` name the operator that keeps the thread.
    pub fn show_operators_to(&self, watchdog: &Arc<Watchdog>) {
        self.watchdog.get_or_init(|| watchdog.clone()).note_operator(None);
    }

    /// The processor time that the worker has used.
    pub fn computed(&self) -> Duration {
        self.watchdog.get().map_or(Duration::ZERO, |watchdog| watchdog.computed())
    }

    /// How late the worker's watchdog has woken, added up.
    pub fn stalled(&self) -> Duration {
        self.watchdog.get().map_or(Duration::ZERO, |watchdog| watchdog.stalled())
    }

    fn set_running(&self, operator: Option<Rc<str>>) -> Option<Rc<str>> {
        self.watchdog.get().inspect(|watchdog| watchdog.note_operator(operator.as_deref()));
        self.running.replace(operator)
    }

    pub fn blame_running(&self, cause: String) {
        let operator = self.running.borrow().as_deref().unwrap_or("the pipeline's builder").to_owned();
        self.fail(Failure::Operator { operator, cause: abridged(cause) });
    }

    /// Only the first failure is kept: the rest follow from it.
    pub fn fail(&self, failure: Failure) {
        self.is_damaged.update(|is_damaged| is_damaged || !matches!(failure, Failure::PeerLost(..)));
        self.failure.borrow_mut().get_or_insert(failure);
        self.waker.wake();
    }

    pub fn check(&self) -> Result<(), Failure> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    #[inline]
    pub fn note_effect(&self) {
        self.effects.set(self.effects.get().wrapping_add(1));
    }

    #[inline]
    pub fn effects(&self) -> u64 {
        self.effects.get()
    }
}
