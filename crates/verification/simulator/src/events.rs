//! What is yet to happen, in order of time. Most events are timeouts that are cancelled, so that is cheap.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::task::Waker;
use std::time::Duration;

use slab::Slab;

pub(crate) enum Action {
    Run(Box<dyn FnOnce()>),
    Wake(Waker),
}

/// Of two events that are due together, the one that was added first has the lower id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventId {
    number: u32,
    slot: u32,
}

#[derive(Default)]
pub(crate) struct Events {
    /// By nanoseconds. It may name events that have been removed.
    queue: BinaryHeap<Reverse<(u64, EventId)>>,
    actions: Slab<(u32, Action)>,
    added: u32,
}

impl Events {
    pub(crate) fn add(&mut self, due: Duration, action: Action) -> EventId {
        if self.queue.len() > 2 * self.actions.len() + 64 {
            self.queue.retain(|Reverse((_, id))| is_pending(&self.actions, *id));
        }
        self.added += 1;
        let id = EventId { number: self.added, slot: self.actions.insert((self.added, action)) as u32 };
        self.queue.push(Reverse((due.as_nanos().try_into().unwrap_or(u64::MAX), id)));
        id
    }

    pub(crate) fn get_mut(&mut self, id: EventId) -> Option<&mut Action> {
        is_pending(&self.actions, id).then(|| &mut self.actions[id.slot as usize].1)
    }

    pub(crate) fn remove(&mut self, id: EventId) -> Option<Action> {
        is_pending(&self.actions, id).then(|| self.actions.remove(id.slot as usize).1)
    }

    pub(crate) fn pop(&mut self) -> Option<(Duration, Action)> {
        loop {
            let Reverse((due, id)) = self.queue.pop()?;
            if let Some(action) = self.remove(id) {
                return Some((Duration::from_nanos(due), action));
            }
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.actions.is_empty()
    }
}

fn is_pending(actions: &Slab<(u32, Action)>, id: EventId) -> bool {
    actions.get(id.slot as usize).is_some_and(|(number, _)| *number == id.number)
}
