//! The way from a handler to the machine's own thread, whose `Host` and clients cannot leave it.

use std::panic::AssertUnwindSafe;
use std::rc::Rc;

use axum::http::StatusCode;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use weir_cluster::machine::Site;

use crate::Failure;
use crate::guard::MOST_OF_A_ROUTE;

/// Enough for all that the routes admit at once, and for changes besides.
const MOST_RUNNING: usize = 32 * MOST_OF_A_ROUTE;
const MOST_WAITING: usize = 256;

type Errand = Box<dyn FnOnce(Rc<Site>) -> LocalBoxFuture<'static, ()> + Send>;

/// Sends work to the machine's thread.
#[derive(Clone)]
pub(crate) struct Bridge(mpsc::Sender<Errand>);

impl Bridge {
    /// The future does the work, and ends when the last bridge is dropped.
    pub fn to(site: Rc<Site>) -> (Bridge, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::channel::<Errand>(MOST_WAITING);
        let errands = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        (Bridge(sender), errands.for_each_concurrent(MOST_RUNNING, move |errand| errand(site.clone())))
    }

    /// One whose machine has stopped.
    pub fn to_nowhere() -> Bridge {
        Bridge(mpsc::channel(1).0)
    }

    /// Runs `work` on the machine's thread. It is cancelled if the client leaves, as if the machine had crashed.
    pub async fn ask<T, Work>(&self, work: impl FnOnce(Rc<Site>) -> Work + Send + 'static) -> Result<T, Failure>
    where
        T: Send + 'static,
        Work: Future<Output = T> + 'static,
    {
        let (mut sender, answer) = oneshot::channel();
        let errand: Errand = Box::new(move |site| {
            Box::pin(async move {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    outcome = contain(async { work(site).await }) => drop(sender.send(outcome)),
                }
            })
        });
        self.0.try_send(errand).map_err(|_| Failure::unavailable("this machine has too many requests: try again"))?;
        answer.await.map_err(|_| Failure::unavailable("this machine is stopping: ask another"))?
    }
}

/// The machine's processes die with its thread, and a request that panics on one machine would on all. So it fails alone.
async fn contain<T>(work: impl Future<Output = T>) -> Result<T, Failure> {
    let advice = "the request met a bug in Weir, and may or may not have been carried out: see logs/machine.log";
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
