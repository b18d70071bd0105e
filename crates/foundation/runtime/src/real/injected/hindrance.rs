//! Caps and packet loss, which make bytes take longer the more of them there are.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::REFRESH;

const PACKET_BYTES: usize = 1448;
/// Each sender has this much in a queue at a time, so a small message waits for a little of each large one.
const TURN: Duration = Duration::from_millis(20);
/// Timers are no finer. A shorter wait is left in the queue, for those who come next.
const SHORTEST_SLEEP: Duration = Duration::from_millis(1);
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(120);
/// With more loss than this, TCP's window is too small for it to notice any without a timeout.
const HEAVY_LOSS: f64 = 0.1;

/// Something that slows the bytes on a link or to a disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hindrance {
    /// What it does.
    pub effect: Effect,
    /// When.
    pub flapping: Flapping,
}

/// What a [`Hindrance`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// All processes that name the same `queue` share one rate.
    Cap {
        /// The rate.
        bytes_per_second: u64,
        /// A file in which they note until when the queue is busy.
        queue: PathBuf,
    },
    /// Each packet is lost with this chance, and is sent again as TCP would.
    Loss(f64),
}

/// For how long a fault comes, and then goes, by a clock that all processes share. By default it stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Flapping(pub Option<Duration>);

impl Flapping {
    /// Whether the fault is there now.
    pub fn is_on(self) -> bool {
        self.0.is_none_or(|period| (now().as_nanos() / period.as_nanos().max(1)).is_multiple_of(2))
    }
}

/// Waits until `bytes` have got past each hindrance, or it is no longer among the `current` ones.
pub(super) async fn pass(bytes: usize, current: impl Fn() -> Vec<Hindrance>) {
    for hindrance in current() {
        let lasts = || hindrance.flapping.is_on() && current().contains(&hindrance);
        let mut left = bytes;
        while left > 0 && lasts() {
            let (passed, wait) = hindrance.effect.take_turn(left);
            let end = now() + wait;
            while end > now() + SHORTEST_SLEEP && lasts() {
                sleep(end.saturating_sub(now()).min(REFRESH)).await;
            }
            left -= passed;
        }
    }
}

impl Effect {
    /// How many of the `waiting` bytes go next, and how long they take.
    fn take_turn(&self, waiting: usize) -> (usize, Duration) {
        match self {
            Effect::Cap { bytes_per_second, queue } => {
                let rate = (*bytes_per_second).max(1) as f64;
                let bytes = waiting.min(PACKET_BYTES.max((rate * TURN.as_secs_f64()) as usize));
                let wait = join_queue(queue, Duration::from_secs_f64(bytes as f64 / rate));
                (bytes, wait.expect("cannot use the file that stands for a queue"))
            }
            Effect::Loss(chance) => {
                let is_noticed = *chance < HEAVY_LOSS && waiting > 3 * PACKET_BYTES;
                let losses = (0..32).take_while(|_| rand::random::<f64>() < *chance).count();
                let timeouts = 0..losses.saturating_sub(is_noticed.into());
                let timeout = |earlier| (FIRST_TIMEOUT * (1_u32 << earlier)).min(LONGEST_TIMEOUT);
                (waiting.min(PACKET_BYTES), timeouts.map(timeout).sum())
            }
        }
    }
}

/// Adds `work` to the queue, and says how long it is until that is done.
///
/// It takes no lock, since a process may be frozen at any moment. So two who come in the same microsecond pay once.
fn join_queue(queue: &Path, work: Duration) -> std::io::Result<Duration> {
    let file = std::fs::File::options().read(true).write(true).create(true).truncate(false).open(queue)?;
    let (mut busy_until, now) = ([0; 8], now());
    // A new file is empty, which leaves the zeros.
    let _read = file.read_at(&mut busy_until, 0)?;
    let done = Duration::from_nanos(u64::from_le_bytes(busy_until)).max(now) + work;
    file.write_all_at(&(done.as_nanos() as u64).to_le_bytes(), 0)?;
    Ok(done - now)
}

fn now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
