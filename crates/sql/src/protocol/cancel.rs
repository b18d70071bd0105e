//! The connected clients, so that a request on a new connection can cancel what one of them is running.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use futures::FutureExt;
use tokio::sync::Notify;
use weir_security::Caller;

#[derive(Default)]
pub(super) struct Clients {
    by_id: RefCell<HashMap<i32, (i32, Rc<Notify>)>>,
    last_id: Cell<i32>,
}

/// A client's place among the [`Clients`], until it is dropped.
pub(super) struct Client {
    pub id: i32,
    pub caller: Caller,
    signal: Rc<Notify>,
    all: Rc<Clients>,
}

impl Clients {
    /// Returns `None` if there are `limit` clients already.
    pub fn admit(self: &Rc<Self>, caller: Caller, secret: i32, limit: usize) -> Option<Client> {
        let mut by_id = self.by_id.borrow_mut();
        if by_id.len() >= limit {
            return None;
        }
        let id = (self.last_id.get()..i32::MAX).chain(0..).map(|id| id + 1).find(|id| !by_id.contains_key(id))?;
        self.last_id.set(id);
        let signal = Rc::new(Notify::new());
        by_id.insert(id, (secret, signal.clone()));
        Some(Client { id, caller, signal, all: self.clone() })
    }

    pub fn cancel(&self, id: i32, secret: i32) {
        if let Some((_, signal)) = self.by_id.borrow().get(&id).filter(|(expected, _)| *expected == secret) {
            signal.notify_one();
        }
    }
}

impl Client {
    pub async fn cancelled(&self) {
        self.signal.notified().await;
    }

    /// A request that came while nothing was running must not hit the next statement.
    pub fn forget_cancellation(&self) {
        self.signal.notified().now_or_never();
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.all.by_id.borrow_mut().remove(&self.id);
    }
}
