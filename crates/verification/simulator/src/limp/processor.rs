//! Decides when the tasks of a machine that is short of processor time may run.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use super::{Processor, Usage};
use crate::machine::MachineState;
use crate::world::World;

/// What one turn of a task counts as. It still takes no virtual time.
const TURN: Duration = Duration::from_micros(50);
/// Linux's default for control groups.
const THROTTLING_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The number of the latest period in which a task ran, and the work done in it.
    spent: Cell<(u128, Duration)>,
    waiting: RefCell<Vec<Waker>>,
}

impl Scheduler {
    /// Whether a task of `machine` may take a turn now. If not, it is woken when the next period begins.
    pub(crate) fn admit(world: &World, machine: &Rc<MachineState>, task: impl FnOnce() -> Waker) -> bool {
        let scheduler = &machine.scheduler;
        let Some(wait) = machine.limp.get().processor.and_then(|limit| scheduler.charge(limit, world.now())) else {
            machine.usage.update(|it| Usage { processor: it.processor + TURN, ..it });
            return true;
        };
        scheduler.waiting.borrow_mut().push(task());
        if scheduler.waiting.borrow().len() == 1 {
            let machine = machine.clone();
            world.after(wait, move || machine.scheduler.wake_all());
        }
        false
    }

    pub(crate) fn wake_all(&self) {
        self.waiting.take().into_iter().for_each(Waker::wake);
    }

    /// Counts a turn, or else says how long it must wait.
    fn charge(&self, limit: Processor, now: Duration) -> Option<Duration> {
        let (period, open_for, quota) = match limit {
            Processor::DutyCycle { stopped, runs } => (stopped + runs, runs, runs),
            Processor::Throttled(share) => (THROTTLING_PERIOD, THROTTLING_PERIOD, THROTTLING_PERIOD.mul_f64(share)),
        };
        let number = now.as_nanos() / period.as_nanos();
        let into_period = Duration::from_nanos((now.as_nanos() % period.as_nanos()) as u64);
        let spent = Some(self.spent.get()).filter(|(of, _)| *of == number).map_or(Duration::ZERO, |(_, spent)| spent);
        if into_period >= open_for || spent >= quota {
            return Some(period - into_period);
        }
        self.spent.set((number, spent + TURN));
        None
    }
}
