//! Whoever can reach a port can make a handshake fail, and must not be able to fill the log that way.

use std::cell::Cell;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(5);

thread_local! {
    static LAST: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Whether it is time for another line about a refused connection.
pub(super) fn is_due() -> bool {
    let is_due = LAST.get().is_none_or(|last| last.elapsed() >= INTERVAL);
    if is_due {
        LAST.set(Some(Instant::now()));
    }
    is_due
}
