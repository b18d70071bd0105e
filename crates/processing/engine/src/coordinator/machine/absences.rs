//! Workers that are taken for dead, and turn out to be alive.
//!
//! Only machines get verdicts. But one process can be so slow that it keeps missing its beats, and each return and each
//! loss costs a generation. So it must first stay in touch for as long as a machine that keeps falling silent must.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{SESSION, TRIALS_AFTER_SILENCE};
use weir_runtime::Moment;

/// A process that is started anew has a new session, and so a clean record.
#[derive(Debug, Default)]
pub(super) struct Absences(BTreeMap<SessionId, Record>);

#[derive(Debug)]
struct Record {
    /// How many generations it has ended, apart from the first.
    relapses: usize,
    is_in_touch: bool,
    /// When it last came or went.
    since: Moment,
}

impl Absences {
    pub fn note_left(&mut self, now: Moment, session: SessionId, was_at_work: bool) {
        self.0.retain(|_, record| now - record.since < record.trial() + SESSION);
        if let Some(record) = self.0.get_mut(&session) {
            *record = Record { relapses: record.relapses + usize::from(was_at_work), is_in_touch: false, since: now };
        } else if was_at_work {
            self.0.insert(session, Record { relapses: 0, is_in_touch: false, since: now });
        }
    }

    pub fn note_joined(&mut self, now: Moment, session: SessionId) {
        if let Some(record) = self.0.get_mut(&session) {
            (record.is_in_touch, record.since) = (true, now);
        }
    }

    /// Those that are back, but have not been for long enough.
    pub fn on_trial(&self, now: Moment) -> impl Iterator<Item = SessionId> {
        self.0.iter().filter(move |(_, it)| it.is_in_touch && now - it.since < it.trial()).map(|(session, _)| *session)
    }
}

impl Record {
    fn trial(&self) -> Duration {
        match self.relapses {
            0 => Duration::ZERO,
            relapses => TRIALS_AFTER_SILENCE[relapses.min(TRIALS_AFTER_SILENCE.len() - 1)],
        }
    }
}
