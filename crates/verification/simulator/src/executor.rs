//! Polls the tasks of all processes, one at a time, in the order in which they were woken.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use slab::Slab;

use crate::limp::Scheduler;
use crate::process::Life;
use crate::world::World;

/// Computing takes no virtual time, so tasks that wake each other for ever would stop the clock.
const MOST_POLLS_AT_ONE_INSTANT: u32 = 2_000_000;

#[derive(Default)]
pub(crate) struct Executor {
    tasks: RefCell<Slab<Task>>,
    ready: Arc<Mutex<VecDeque<Arc<Ticket>>>>,
    current: RefCell<Option<Rc<Life>>>,
    polls: Cell<u64>,
}

struct Task {
    life: Rc<Life>,
    thread: Thread,
    ticket: Arc<Ticket>,
    /// Absent while it is being polled.
    future: Option<LocalBoxFuture<'static, ()>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Thread {
    Main,
    Other,
}

/// What unwinds a busy process's stack when something else has panicked. That process must not take it for its own.
struct FailedElsewhere;

/// What unwinds the stack of a process that dies at a crash point.
pub(crate) struct Died;

impl Executor {
    pub(crate) fn spawn(&self, life: &Rc<Life>, thread: Thread, future: LocalBoxFuture<'static, ()>) {
        if !life.is_alive() {
            return;
        }
        let mut tasks = self.tasks.borrow_mut();
        let ticket = Ticket { slot: tasks.vacant_key(), is_queued: false.into(), ready: Arc::downgrade(&self.ready) };
        let ticket = Arc::new(ticket);
        ticket.wake_by_ref();
        tasks.insert(Task { life: life.clone(), thread, ticket, future: Some(future) });
    }

    /// The process whose task is being polled.
    pub(crate) fn current(&self) -> Option<Rc<Life>> {
        self.current.borrow().clone()
    }

    pub(crate) fn polls(&self) -> u64 {
        self.polls.get()
    }

    /// Drops the tasks of a process that has died.
    pub(crate) fn cancel(&self, life: &Rc<Life>) {
        let mut doomed = Vec::new();
        self.tasks.borrow_mut().retain(|_, task| {
            // A task that is being polled is removed when that poll ends.
            let goes = Rc::ptr_eq(&task.life, life) && task.future.is_some();
            doomed.extend(task.future.take_if(|_| goes));
            !goes
        });
        // Destructors belong to the process that died, whoever killed it.
        let killer = self.current.replace(Some(life.clone()));
        drop(doomed);
        self.current.replace(killer);
    }

    /// Polls until every task waits for an event.
    pub(crate) fn settle(&self, world: &World) {
        for _ in 0..MOST_POLLS_AT_ONE_INSTANT {
            let Some(ticket) = self.ready.lock().expect("only one thread locks it").pop_front() else { return };
            ticket.is_queued.store(false, Ordering::Relaxed);
            self.poll(world, ticket);
        }
        let tasks = self.tasks.borrow();
        let ready = self.ready.lock().expect("only one thread locks it").clone();
        let busy = ready.iter().find_map(|ticket| Some(tasks.get(ticket.slot)?.life.process.title.clone()));
        panic!("{} is spinning: its tasks wake each other without ever waiting", busy.unwrap_or_default());
    }

    /// Lets `duration` pass inside the task that is being polled, while all threads but its own go on.
    pub(crate) fn keep_busy(&self, world: &World, duration: Duration) {
        let life = self.current.take().expect("only a process can be busy");
        life.busy.replace(Some(Vec::new()));
        let until = world.now() + duration;
        world.after(duration, || {});
        let is_over = || !life.is_alive() || world.has_story_ended.get();
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            self.settle(world);
            while !is_over() && (world.now() < until || life.paused.borrow().is_some()) {
                world.advance();
                self.settle(world);
            }
        }));
        self.current.replace(Some(life.clone()));
        life.busy.take().into_iter().flatten().for_each(Waker::wake);
        match outcome {
            Err(_) => resume_unwind(Box::new(FailedElsewhere)),
            Ok(()) if is_over() => resume_unwind(Box::new(Died)),
            Ok(()) => {}
        }
    }

    fn poll(&self, world: &World, ticket: Arc<Ticket>) {
        let slot = ticket.slot;
        let Some((life, mut future)) = self.take_out(world, &ticket) else { return };
        self.polls.set(self.polls.get() + 1);
        world.trace(world.now().as_nanos() as u64 ^ (slot as u64) << 48);
        self.current.replace(Some(life.clone()));
        let waker = Waker::from(ticket);
        let outcome = catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(&mut Context::from_waker(&waker))));
        if life.is_alive() && outcome.as_ref().is_ok_and(|poll| poll.is_pending()) {
            self.tasks.borrow_mut()[slot].future = Some(future);
        } else {
            self.tasks.borrow_mut().remove(slot);
            drop(future);
        }
        match outcome {
            Err(panic) if !panic.is::<Died>() => resume_unwind(panic),
            _ => self.current.take(),
        };
    }

    fn take_out(&self, world: &World, ticket: &Arc<Ticket>) -> Option<(Rc<Life>, LocalBoxFuture<'static, ()>)> {
        let mut tasks = self.tasks.borrow_mut();
        let task = tasks.get_mut(ticket.slot).filter(|task| Arc::ptr_eq(&task.ticket, ticket))?;
        let (mut paused, mut busy) = (task.life.paused.borrow_mut(), task.life.busy.borrow_mut());
        let mut hung = task.life.hung.borrow_mut();
        let of_main_thread = busy.as_mut().or(hung.as_mut()).filter(|_| task.thread == Thread::Main);
        if let Some(sleepers) = paused.as_mut().or(of_main_thread) {
            sleepers.push(ticket.clone().into());
            return None;
        }
        if !Scheduler::admit(world, &task.life.process.machine, || ticket.clone().into()) {
            return None;
        }
        Some((task.life.clone(), task.future.take()?))
    }

    pub(crate) fn forget_current(&self) {
        self.current.take();
    }
}

/// A task's place in the queue. Wakers must be fit for threads, though there is only one.
struct Ticket {
    slot: usize,
    is_queued: AtomicBool,
    ready: std::sync::Weak<Mutex<VecDeque<Arc<Ticket>>>>,
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::Relaxed)
            && let Some(ready) = self.ready.upgrade()
        {
            ready.lock().expect("only one thread locks it").push_back(self);
        }
    }
}
