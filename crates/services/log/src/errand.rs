use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::future::{FutureExt, LocalBoxFuture};
use weir_runtime::Host;

/// Work that a client sets off at the stores or the voters, and that runs to its end even if it is dropped.
///
/// They finish what they were asked whether or not anybody still waits. If hanging up gave the user's room back, a
/// client could pile up any amount of work there. So the work owns that room, and must have a time limit of its own.
pub(crate) struct Errand<T: 'static> {
    host: Host,
    unfinished: Option<LocalBoxFuture<'static, T>>,
}

impl<T> Errand<T> {
    pub fn new(host: &Host, work: impl Future<Output = T> + 'static) -> Errand<T> {
        Errand { host: host.clone(), unfinished: Some(work.boxed_local()) }
    }
}

impl<T> Future for Errand<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let outcome = ready!(self.unfinished.as_mut().expect("it has not finished").poll_unpin(context));
        self.unfinished = None;
        Poll::Ready(outcome)
    }
}

impl<T> Drop for Errand<T> {
    fn drop(&mut self) {
        if let Some(work) = self.unfinished.take() {
            self.host.spawn(work).detach();
        }
    }
}
