//! The requests that change something. A machine answers them before it stops of its own accord, since a caller who
//! hears nothing cannot know what became of the change.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use weir_runtime::Host;

/// Longer than an upgrade or a savepoint waits for its checkpoint.
pub(super) const ANSWER_PATIENCE: Duration = Duration::from_secs(120);
const CHECK_PAUSE: Duration = Duration::from_millis(100);

/// Those that one machine has taken.
#[derive(Default)]
pub struct Requests {
    unanswered: Unanswered,
    is_closed: Cell<bool>,
}

/// Keeps the machine from stopping until it is dropped, on any thread.
#[derive(Clone, Default)]
pub struct Unanswered(Arc<()>);

impl Requests {
    /// Takes one more, unless the machine is about to stop.
    pub fn take(&self) -> Option<Unanswered> {
        (!self.is_closed.get()).then(|| self.unanswered.clone())
    }

    pub(super) fn are_answered(&self) -> bool {
        Arc::strong_count(&self.unanswered.0) == 1
    }

    /// Takes no more, and waits for the answers to the others.
    pub(super) async fn close(&self, host: &Host) {
        self.is_closed.set(true);
        tracing::info!("this machine is about to stop, and takes no more changes");
        let answers = async {
            while !self.are_answered() {
                host.sleep(CHECK_PAUSE).await;
            }
        };
        if host.timeout(ANSWER_PATIENCE, answers).await.is_err() {
            tracing::warn!("a change has taken too long, and gets no answer");
        }
        // The console's thread has the last answer, and is writing it.
        host.sleep(CHECK_PAUSE).await;
    }

    pub(super) fn reopen(&self) {
        self.is_closed.set(false);
        tracing::info!("this machine will not stop yet, and takes changes again");
    }
}
