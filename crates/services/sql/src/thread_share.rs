//! One user's share of the node's only thread, on which look-ups run beside everybody's logins and statements.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::Mutex;
use weir_runtime::Host;

/// Once a user has had the thread for this long, everybody else's work gets a turn.
const SLICE: Duration = Duration::from_millis(1);

/// What the user has had of its slice. Its work queues for the lock.
#[derive(Default)]
pub(crate) struct ThreadShare(Mutex<Duration>);

impl ThreadShare {
    /// Does `work` in turn with the user's other work. It holds no turn while it waits for something else.
    pub async fn run<T>(&self, host: &Host, mut work: Pin<&mut impl Future<Output = T>>) -> T {
        loop {
            let mut used = self.0.lock().await;
            if *used >= SLICE {
                host.yield_now().await;
                *used = Duration::ZERO;
            }
            let began = host.now();
            let step = poll_fn(|task| Poll::Ready(work.as_mut().poll(task))).await;
            *used += host.now() - began;
            drop(used);
            match step {
                Poll::Ready(outcome) => return outcome,
                // The work has arranged for this task to be woken.
                Poll::Pending => futures::pending!(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures::future::join_all;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn another_user_goes_ahead_of_a_busy_users_queue() {
        weir_runtime::real::run(&std::env::temp_dir(), async |host| {
            let (busy, other, done) = (ThreadShare::default(), ThreadShare::default(), Cell::new(0));
            let compute = async || {
                let end = host.now() + SLICE;
                while host.now() < end {}
                done.update(|count| count + 1);
            };
            let queue = join_all((0..20).map(async |_| busy.run(&host, pin!(compute())).await));
            let look = pin!(async { done.get() });
            let (_, ahead) = futures::join!(queue, other.run(&host, look));
            assert_eq!((ahead, done.get()), (1, 20));
        });
    }

    #[test]
    fn work_that_waits_holds_up_no_other_work_of_its_user() {
        weir_runtime::real::run(&std::env::temp_dir(), async |host| {
            let (share, (sender, receiver)) = (ThreadShare::default(), oneshot::channel());
            let (waiting, sending) = (pin!(receiver), pin!(async { sender.send(7) }));
            assert_eq!(futures::join!(share.run(&host, waiting), share.run(&host, sending)), (Ok(7), Ok(())));
        });
    }
}
