//! The state that all parts of one simulation share: the clock, the random source and the queue of events.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use weir_runtime::version::Versions;

use crate::events::{Action, EventId, Events};
use crate::executor::Executor;
use crate::machine::MachineState;
use crate::network::Network;
use crate::probes::Probes;

pub(crate) struct World {
    pub(crate) seed: u64,
    pub(crate) executor: Executor,
    pub(crate) network: Network,
    pub(crate) probes: Probes,
    pub(crate) machines: RefCell<Vec<Rc<MachineState>>>,
    pub(crate) time_limit: Cell<Duration>,
    pub(crate) has_story_ended: Cell<bool>,
    pub(crate) random: RefCell<fastrand::Rng>,
    /// Each error that a wall clock has had and lost, in milliseconds, with the time at which it lost it.
    pub(crate) past_clock_errors: RefCell<Vec<(Duration, i64)>>,
    /// If there is one, it is that of every process.
    pub(crate) build: Cell<Option<Versions>>,
    now: Cell<Duration>,
    events: RefCell<Events>,
    trace: Cell<u64>,
}

impl World {
    pub(crate) fn new(seed: u64) -> World {
        World {
            seed,
            executor: Executor::default(),
            network: Network::default(),
            probes: Probes::default(),
            machines: RefCell::default(),
            time_limit: Cell::new(Duration::from_secs(3600)),
            has_story_ended: Cell::new(false),
            random: RefCell::new(fastrand::Rng::with_seed(seed).fork()),
            past_clock_errors: RefCell::default(),
            build: Cell::new(None),
            now: Cell::default(),
            events: RefCell::default(),
            trace: Cell::new(0),
        }
    }

    pub(crate) fn now(&self) -> Duration {
        self.now.get()
    }

    pub(crate) fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.random.borrow_mut().f64() < probability
    }

    /// A number in `0..=most`.
    pub(crate) fn up_to(&self, most: usize) -> usize {
        self.random.borrow_mut().u64(0..=most as u64) as usize
    }

    pub(crate) fn duration(&self, range: Range<Duration>) -> Duration {
        let spread = range.end.saturating_sub(range.start).as_nanos() as u64;
        range.start + Duration::from_nanos(self.random.borrow_mut().u64(0..spread.max(1)))
    }

    /// Up to `longest`, with each of ten powers of two below it as likely as the next.
    pub(crate) fn duration_of_any_scale(&self, longest: Duration) -> Duration {
        let scale = longest / (1 << self.up_to(10));
        self.duration(scale / 2..scale)
    }

    /// Runs `action` after `delay`, outside of any process.
    pub(crate) fn after(&self, delay: Duration, action: impl FnOnce() + 'static) {
        self.events.borrow_mut().add(self.now().saturating_add(delay), Action::Run(Box::new(action)));
    }

    pub(crate) fn sleep(self: &Rc<World>, duration: Duration) -> Sleep {
        Sleep { world: self.clone(), due: self.now().saturating_add(duration), alarm: None }
    }

    /// Moves the clock to the next event and lets it happen.
    pub(crate) fn advance(&self) {
        let (due, action) =
            self.events.borrow_mut().pop().expect("the story is waiting for something that can never happen");
        self.now.set(due);
        match action {
            Action::Run(action) => action(),
            Action::Wake(waker) => waker.wake(),
        }
        assert!(due <= self.time_limit.get(), "the story did not end within its time limit");
    }

    /// Folds `value` into the hash of everything that has happened.
    pub(crate) fn trace(&self, value: u64) {
        self.trace.set(mix(self.trace.get(), value));
    }

    pub(crate) fn trace_bytes(&self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks::<8>();
        let words = words.iter().map(|word| u64::from_le_bytes(*word));
        self.trace(words.chain(rest.iter().map(|&byte| byte.into())).fold(bytes.len() as u64, mix));
    }

    pub(crate) fn trace_hash(&self) -> u64 {
        self.trace.get()
    }

    /// Drops everything that points back at the world, so that a long campaign does not run out of memory.
    pub(crate) fn dismantle(self: &Rc<World>) {
        self.probes.forget_hooks();
        for machine in self.machines.take() {
            machine.dismantle(self);
        }
        self.network.dismantle();
        while !self.events.take().is_empty() {}
    }
}

fn mix(hash: u64, value: u64) -> u64 {
    (hash.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Ends when the world's clock reaches `due`.
pub(crate) struct Sleep {
    world: Rc<World>,
    due: Duration,
    alarm: Option<EventId>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Sleep { world, due, alarm } = &mut *self;
        if world.now() >= *due {
            return Poll::Ready(());
        }
        let mut events = world.events.borrow_mut();
        match alarm.and_then(|alarm| events.get_mut(alarm)) {
            Some(Action::Wake(waker)) => waker.clone_from(context.waker()),
            _ => *alarm = Some(events.add(*due, Action::Wake(context.waker().clone()))),
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(alarm) = self.alarm {
            self.world.events.borrow_mut().remove(alarm);
        }
    }
}
