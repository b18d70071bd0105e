//! Lets an operator's code wait in the middle of a call, while its worker goes on.
//!
//! `for_each_changed` is a plain loop to its caller, yet the keys that it visits may not fit in memory. So an
//! operator runs on a stack of its own, which is suspended whenever a page has to be read or has to make room.

use std::cell::Cell;
use std::ptr::NonNull;
use std::rc::Rc;
use std::task::Poll;

use anyhow::Result;
use corosensei::stack::DefaultStack;
use corosensei::{CoroutineResult, Yielder};

use super::Context;

/// As much as a main thread has. Only what is used takes memory.
const STACK_BYTES: usize = 8 << 20;

/// Runs one piece of work at a time.
#[derive(Default)]
pub(super) struct Coroutine {
    spare_stack: Option<DefaultStack>,
    suspended: Option<corosensei::Coroutine<(), Step, Result<usize>>>,
}

/// How far some work has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    /// It still waits for what it waited for.
    Stuck,
    Suspended,
    /// It has dealt with so many records or timers.
    Done(usize),
}

/// The coroutine that is running on one worker, if any.
#[derive(Default)]
pub(crate) struct Running {
    yielder: Cell<Option<NonNull<Yielder<(), Step>>>>,
    suspensions: Cell<u64>,
}

/// Puts the caller's yielder back, also after a panic.
struct Caller<'a>(&'a Running, Option<NonNull<Yielder<(), Step>>>);

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        self.0.yielder.set(self.1);
    }
}

impl Coroutine {
    pub fn is_suspended(&self) -> bool {
        self.suspended.is_some()
    }

    pub fn start(&mut self, context: &Rc<Context>, work: impl FnOnce() -> Result<usize> + 'static) -> Result<Step> {
        assert!(!self.is_suspended(), "an operator was called while it waited");
        let stack = self.spare_stack.take().map_or_else(|| DefaultStack::new(STACK_BYTES), Ok)?;
        let inner = context.clone();
        self.suspended = Some(corosensei::Coroutine::with_stack(stack, move |yielder, ()| {
            inner.coroutine.yielder.set(Some(yielder.into()));
            work()
        }));
        self.resume(context)
    }

    pub fn resume(&mut self, context: &Context) -> Result<Step> {
        let Some(mut coroutine) = self.suspended.take() else { return Ok(Step::Done(0)) };
        let _caller = Caller(&context.coroutine, context.coroutine.yielder.take());
        match coroutine.resume(()) {
            CoroutineResult::Yield(step) => {
                self.suspended = Some(coroutine);
                Ok(step)
            }
            CoroutineResult::Return(outcome) => {
                self.spare_stack = Some(coroutine.into_stack());
                outcome.map(Step::Done)
            }
        }
    }
}

impl Context {
    /// Lets the worker pass on what has been emitted, and make room.
    pub fn pause(&self) {
        self.waker.wake();
        self.suspend(Step::Suspended);
    }

    /// Waits until `poll` is ready. Whatever makes it so must wake the worker.
    #[inline]
    pub fn wait_for<T>(&self, mut poll: impl FnMut() -> Poll<T>) -> T {
        let mut step = Step::Suspended;
        loop {
            match poll() {
                Poll::Ready(value) => return value,
                Poll::Pending => self.suspend(std::mem::replace(&mut step, Step::Stuck)),
            }
        }
    }

    /// If this has changed, the worker may have split or evicted pages meanwhile.
    #[inline]
    pub fn suspensions(&self) -> u64 {
        self.coroutine.suspensions.get()
    }

    #[expect(unsafe_code, reason = "a job's code lies between the coroutine's start and here, and passes nothing on")]
    fn suspend(&self, step: Step) {
        let yielder = self.coroutine.yielder.get().expect("state is used only within its operator's methods");
        self.coroutine.suspensions.update(|count| count + 1);
        // SAFETY: a yielder lives as long as its coroutine. It is set only while that runs, since `resume` takes it
        // away whenever the coroutine suspends, returns or panics.
        unsafe { yielder.as_ref() }.suspend(step);
        self.coroutine.yielder.set(Some(yielder));
    }
}
