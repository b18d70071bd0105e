//! Lets the statements that ask the same thing at the same time share one answer.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{Notify, OnceCell, oneshot};
use weir_runtime::{Host, Moment, Task};

/// After so many callers have had their answer, the node's other work gets its turn.
const CALLERS_AT_ONCE: usize = 64;

/// A question to the catalog whose answer must be fresh. It is asked once for all who have come since it was last asked.
///
/// Nobody gets the answer to a question that began before its own call, so each answer is as new as its own would be.
pub(super) struct Rounds<T> {
    queue: Rc<Queue<T>>,
    _asker: Task,
}

struct Queue<T> {
    host: Host,
    /// Oldest first, each with when it came.
    callers: RefCell<VecDeque<(Moment, oneshot::Sender<Rc<T>>)>>,
    arrival: Notify,
}

impl<T: 'static> Rounds<T> {
    /// A caller gives up once the catalog has been silent for as long as its `patience`. Waiting for other callers is free.
    pub fn new(host: &Host, patience: Duration, ask: impl AsyncFn() -> T + 'static) -> Self {
        let queue = Rc::new(Queue { host: host.clone(), callers: RefCell::default(), arrival: Notify::new() });
        let own = queue.clone();
        Self { queue, _asker: host.spawn(async move { own.serve(patience, ask).await }) }
    }

    /// `None` if the caller has given up.
    pub async fn answer(&self) -> Option<Rc<T>> {
        let (caller, answer) = oneshot::channel();
        self.queue.callers.borrow_mut().push_back((self.queue.host.now(), caller));
        self.queue.arrival.notify_one();
        answer.await.ok()
    }
}

impl<T> Queue<T> {
    async fn serve(&self, patience: Duration, ask: impl AsyncFn() -> T) {
        let (host, mut unanswered_since) = (&self.host, None);
        loop {
            while self.callers.borrow().is_empty() {
                self.arrival.notified().await;
            }
            // Those whose statements have arrived meanwhile get to join.
            host.yield_now().await;
            let (since, mut left) = (*unanswered_since.get_or_insert(host.now()), self.callers.borrow().len());
            let give_up = async {
                while left > 0 {
                    let came = self.callers.borrow()[0].0;
                    host.sleep_until(came.max(since) + patience).await;
                    self.callers.borrow_mut().pop_front();
                    left -= 1;
                }
            };
            let answer = tokio::select! {
                biased;
                answer = ask() => Rc::new(answer),
                () = give_up => continue,
            };
            unanswered_since = None;
            for served in 1..=left {
                let (_, caller) = self.callers.borrow_mut().pop_front().expect("only this takes callers out");
                // It may have been cancelled.
                _ = caller.send(answer.clone());
                if served % CALLERS_AT_ONCE == 0 {
                    host.yield_now().await;
                }
            }
        }
    }
}

/// A value that follows from its key. Only that of the last key is kept, and all who miss it wait for one of them.
pub(super) struct Latest<K, V>(RefCell<Option<(K, Rc<OnceCell<V>>)>>);

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self(RefCell::new(None))
    }
}

impl<K: PartialEq, V: Clone> Latest<K, V> {
    pub fn known(&self, key: &K) -> Option<V> {
        self.0.borrow().as_ref().filter(|(known, _)| known == key)?.1.get().cloned()
    }

    pub async fn get<E>(&self, key: K, make: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        let cell = {
            let mut latest = self.0.borrow_mut();
            latest.take_if(|(known, _)| *known != key);
            latest.get_or_insert_with(|| (key, Rc::default())).1.clone()
        };
        cell.get_or_try_init(|| make).await.cloned()
    }
}
