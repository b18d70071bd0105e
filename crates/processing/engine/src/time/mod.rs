//! Event time: watermarks, timers, windows and joins. `docs/event-time.md` explains the whole.
//!
//! Output is invisible until a commit, so time moves only at barriers. Each barrier carries what its sender knows
//! of the sources' progress. Each stage fires what is due once it has all of the epoch, and only then passes the
//! barrier on, so the results belong to that same epoch.

mod appended;
mod clock;
mod dedup;
mod expiring;
mod join;
mod panes;
mod partition;
mod past;
mod progress;
mod quiet;
mod reading;
mod schedule;
mod sessions;
mod timed;
mod timers;
mod watermarks;
mod windows;

use std::time::Duration;

pub(crate) use self::appended::AppendTimes;
pub(crate) use self::clock::{Clock, Position, Reading};
pub use self::expiring::Expiring;
pub(crate) use self::past::Past;
pub(crate) use self::reading::ReadingClock;
pub use self::timed::Timed;
pub(crate) use self::timers::PendingTimers;
pub use self::timers::Timers;
pub(crate) use self::watermarks::SourceTimes;
pub use self::watermarks::{Arrival, Rejected, Watermarks};
pub use self::windows::{Window, Windows};

/// Event times lie within this many milliseconds of 1970, and so do lengths of time, so that sums cannot overflow.
const FURTHEST: i64 = 1 << 60;

fn milliseconds(duration: Duration) -> i64 {
    duration.as_millis().min(FURTHEST as u128) as i64
}
