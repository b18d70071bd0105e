//! The way from a handler to the machine's own thread, whose `Host` and clients cannot leave it.

use std::panic::AssertUnwindSafe;
use std::rc::Rc;

use axum::http::StatusCode;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use weir_cluster::machine::Site;

use crate::guard::MOST_OF_A_ROUTE;
use crate::{Access, Failure};

/// Enough for all that the routes admit at once, and for changes besides.
const MOST_RUNNING: usize = 32 * MOST_OF_A_ROUTE;
const MOST_WAITING: usize = 256;

type Errand = Box<dyn FnOnce(Rc<Site>) -> LocalBoxFuture<'static, ()> + Send>;

/// Sends work to the machine's thread.
#[derive(Clone)]
pub(crate) struct Bridge {
    errands: mpsc::Sender<Errand>,
    /// Whether the work may change something, so that the machine must not stop before it has answered.
    is_for_changes: bool,
}

impl Bridge {
    /// The future does the work, and ends when the last bridge is dropped.
    pub fn to(site: Rc<Site>) -> (Bridge, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::channel::<Errand>(MOST_WAITING);
        let errands = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let bridge = Bridge { errands: sender, is_for_changes: false };
        (bridge, errands.for_each_concurrent(MOST_RUNNING, move |errand| errand(site.clone())))
    }

    /// One whose machine has stopped.
    pub fn to_nowhere() -> Bridge {
        Bridge { errands: mpsc::channel(1).0, is_for_changes: false }
    }

    /// The same bridge, for a route that has this `access`.
    pub fn for_route(&self, access: Access) -> Bridge {
        Bridge { errands: self.errands.clone(), is_for_changes: access == Access::Administer }
    }

    /// Runs `work` on the machine's thread. It is cancelled if the client leaves, as if the machine had crashed.
    pub async fn ask<T, Work>(&self, work: impl FnOnce(Rc<Site>) -> Work + Send + 'static) -> Result<T, Failure>
    where
        T: Send + 'static,
        Work: Future<Output = T> + 'static,
    {
        let ((mut sender, answer), is_change) = (oneshot::channel(), self.is_for_changes);
        let errand: Errand = Box::new(move |site| {
            Box::pin(async move {
                let unanswered = is_change.then(|| site.requests.take());
                if let Some(None) = unanswered {
                    let refusal =
                        Failure::unavailable("this machine is stopping, and nothing was changed: ask another");
                    return drop(sender.send((Err(refusal), None)));
                }
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    outcome = contain(async { work(site).await }) => drop(sender.send((outcome, unanswered.flatten()))),
                }
            })
        });
        self.errands
            .try_send(errand)
            .map_err(|_| Failure::unavailable("this machine has too many requests: try again"))?;
        answer.await.map_err(|_| Failure::unavailable("this machine is stopping: ask another"))?.0
    }
}

/// The machine's processes die with its thread, and a request that panics on one machine would on all. So it fails alone.
async fn contain<T>(work: impl Future<Output = T>) -> Result<T, Failure> {
    let advice = "the request met a bug in Weir, and may or may not have been carried out: see the output of \
                  `weir machine` (logs/machine.log, for `weir up`)";
    AssertUnwindSafe(work).catch_unwind().await.map_err(|_| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, advice))
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn a_panic_fails_its_request_and_nothing_else() {
        let failure = contain::<()>(async { panic!("as planned") }).await.unwrap_err();
        assert_eq!(failure.into_response().status(), StatusCode::INTERNAL_SERVER_ERROR);
    }
}
