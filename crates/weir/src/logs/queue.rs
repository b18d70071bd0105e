//! Lines on their way to a file, which a thread of its own writes.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Lines are dropped while this much waits.
const MOST_BYTES: usize = 1 << 20;
const LONGEST_FLUSH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: Vec<u8>,
    is_writing: bool,
    /// Whether a flush has given up since all was last written. No other then waits.
    is_behind: bool,
    dropped: u64,
}

impl Queue {
    pub fn start(mut file: impl Write + Send + 'static) -> io::Result<Arc<Queue>> {
        let queue = Arc::<Queue>::default();
        let shared = queue.clone();
        let keep_writing = move || {
            loop {
                let (lines, dropped) = shared.take();
                // A full disk must not stop a process merely because it cannot complain.
                _ = file.write_all(&lines);
                if dropped > 0 {
                    tracing::warn!("{dropped} messages were dropped, because they could not be written in time");
                }
            }
        };
        std::thread::Builder::new().name("messages".to_owned()).spawn(keep_writing)?;
        Ok(queue)
    }

    /// Never waits for the file.
    pub fn push(&self, line: &[u8]) {
        let mut state = self.lock();
        if state.waiting.len() < MOST_BYTES {
            state.waiting.extend_from_slice(line);
        } else {
            state.dropped += 1;
        }
        self.changed.notify_all();
    }

    pub fn flush(&self) {
        let is_worth_waiting = |state: &mut State| !state.is_behind && (state.is_writing || !state.waiting.is_empty());
        let waited = self.changed.wait_timeout_while(self.lock(), LONGEST_FLUSH, is_worth_waiting);
        let (mut state, outcome) = waited.unwrap_or_else(PoisonError::into_inner);
        state.is_behind |= outcome.timed_out();
    }

    /// Notes that the last lines are written, and waits for the next. Also says how many were dropped after those.
    fn take(&self) -> (Vec<u8>, u64) {
        let mut state = self.lock();
        (state.is_writing, state.is_behind) = (false, state.is_behind && !state.waiting.is_empty());
        self.changed.notify_all();
        let mut state =
            self.changed.wait_while(state, |state| state.waiting.is_empty()).unwrap_or_else(PoisonError::into_inner);
        state.is_writing = true;
        (std::mem::take(&mut state.waiting), std::mem::take(&mut state.dropped))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_file_that_is_stuck_holds_nobody_up_and_gets_whole_lines_in_order_afterwards() {
        let (reader, writer) = io::pipe().unwrap();
        let (queue, line) = (Queue::start(writer).unwrap(), |number: usize| format!("{number:099}"));
        (0..MOST_BYTES / 10).for_each(|number| queue.push(format!("{}\n", line(number)).as_bytes()));
        (0..1000).for_each(|_| queue.flush());
        assert!(queue.lock().waiting.len() < MOST_BYTES + 100);
        assert!(
            BufReader::new(reader)
                .lines()
                .map(Result::unwrap)
                .take(MOST_BYTES / 100)
                .eq((0..MOST_BYTES / 100).map(line))
        );
    }
}
