//! What a worker's state leaves for its next generation.
//!
//! It is a cache of stored bytes, in decoded form. Each state checks it against the checkpoint that it has restored.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_runtime::{Host, Task};

use crate::dataflow::States;

/// A worker that is left out for this long frees that memory.
const LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Kept {
    remains: RefCell<Remains>,
    expiry: Cell<Option<Task>>,
}

/// By the name of their state.
#[derive(Default)]
pub(super) struct Remains(BTreeMap<String, Box<dyn Any>>);

impl Kept {
    /// Empties `states`. A generation that ended before it had taken over leaves nothing, and so replaces nothing.
    pub fn take_in(&self, states: &States) {
        let left = states.iter().filter_map(|(name, state)| Some((name.clone(), state.leave()?)));
        self.remains.borrow_mut().0.extend(left);
    }

    pub fn expire_later(self: &Rc<Self>, host: &Host) {
        let (kept, lifetime) = (Rc::downgrade(self), host.sleep(LIFETIME));
        self.expiry.set(Some(host.spawn(async move {
            lifetime.await;
            kept.upgrade().inspect(|kept| drop(kept.remains.take()));
        })));
    }

    pub fn take(&self) -> Remains {
        self.expiry.take();
        self.remains.take()
    }
}

impl Remains {
    pub fn hand_to(self, states: &States) {
        for (name, remains) in self.0 {
            if let Some(state) = states.get(&name) {
                state.take_over(remains);
            }
        }
    }
}
