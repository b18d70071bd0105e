//! The connected clients, so that a request on a new connection can cancel what one of them is running.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use futures::FutureExt;
use tokio::sync::Notify;
use weir_security::{Caller, Visitor};

use crate::quota::Quota;

#[derive(Default)]
pub(super) struct Clients {
    by_id: RefCell<HashMap<i32, Entry>>,
    last_id: Cell<i32>,
    /// By the user's name. Callers that are trusted without one share a quota.
    quotas: RefCell<HashMap<Option<String>, Rc<Quota>>>,
}

struct Entry {
    secret: i32,
    signal: Rc<Notify>,
    quota: Rc<Quota>,
}

/// A client's place among the [`Clients`], until it is dropped.
pub(super) struct Client {
    pub id: i32,
    pub caller: Caller,
    pub visitor: Rc<Visitor>,
    pub user: Option<String>,
    pub quota: Rc<Quota>,
    signal: Rc<Notify>,
    all: Rc<Clients>,
}

impl Clients {
    /// Returns `None` if there are `limit` clients already, and `guaranteed` of them are the same user's.
    pub fn admit(
        self: &Rc<Self>,
        caller: Caller,
        visitor: Rc<Visitor>,
        secret: i32,
        limit: usize,
        guaranteed: usize,
    ) -> Option<Client> {
        let user = match &caller {
            Caller::Trusted => None,
            Caller::User(_, login) => Some(login.name().to_owned()),
        };
        let quota = self.quotas.borrow_mut().entry(user.clone()).or_insert_with(|| Rc::new(Quota::new())).clone();
        let mut by_id = self.by_id.borrow_mut();
        if by_id.len() >= limit && by_id.values().filter(|entry| Rc::ptr_eq(&entry.quota, &quota)).count() >= guaranteed
        {
            return None;
        }
        let id = (self.last_id.get()..i32::MAX).chain(0..).map(|id| id + 1).find(|id| !by_id.contains_key(id))?;
        self.last_id.set(id);
        let signal = Rc::new(Notify::new());
        by_id.insert(id, Entry { secret, signal: signal.clone(), quota: quota.clone() });
        Some(Client { id, caller, visitor, user, quota, signal, all: self.clone() })
    }

    pub fn cancel(&self, id: i32, secret: i32) {
        if let Some(entry) = self.by_id.borrow().get(&id).filter(|entry| entry.secret == secret) {
            entry.signal.notify_one();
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
