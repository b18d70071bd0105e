use std::time::Duration;

use weir_runtime::Moment;

/// An idempotent producer sends no more than this many requests ahead of its answers.
const WINDOW: usize = 5;
/// A request that follows an answer this closely was probably waiting for it.
const PROMPT: Duration = Duration::from_millis(15);
/// So many such requests in a row are no accident.
const LOCKSTEP: u32 = 3;

/// Tells from one connection's timing whether its client can send nothing more until it is answered.
///
/// Waiting for the next flush saves work only if more arrives meanwhile. For such a client it is pure delay.
#[derive(Default)]
pub(crate) struct Pace {
    unanswered: usize,
    last_answer: Moment,
    prompt_requests: u32,
}

impl Pace {
    /// Notes a produce request, and says whether the client is now held up.
    pub fn on_request(&mut self, now: Moment) -> bool {
        let was_waiting = self.unanswered == 0 && now - self.last_answer <= PROMPT;
        self.prompt_requests = if was_waiting { self.prompt_requests.saturating_add(1) } else { 0 };
        self.unanswered += 1;
        self.unanswered >= WINDOW || self.prompt_requests >= LOCKSTEP
    }

    pub fn on_answer(&mut self, now: Moment) {
        self.unanswered -= 1;
        self.last_answer = now;
    }
}
