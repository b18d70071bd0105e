use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use weir_catalog::log::{BrokerId, UserId};
use weir_runtime::{Moment, faults::planted};

use crate::{broker::Broker, budget::Budget, census, connection::MOST_UNANSWERED, staging::Haste};

/// An idempotent producer sends no more than this many requests ahead of its answers.
pub(crate) const WINDOW: usize = 5;
/// A request that follows an answer this closely was probably waiting for it.
const PROMPT: Duration = Duration::from_millis(15);
/// So many such requests in a row are no accident.
const LOCKSTEP: u32 = 3;
/// A client that has waited for so many answers in a row is not expected to send ahead.
const PATIENT_REQUESTS: u8 = 8;
/// Half of Java's `batch.size`. A client whose request is smaller has no more to send.
const SMALL_REQUEST_BYTES: usize = 8 << 10;
/// A light client sends up to 250 kB a second, of which its socket can hold a round's.
const LIGHT_BYTE_PRICE: Duration = Duration::from_micros(4);
const LIGHT_CREDIT: Duration = Duration::from_millis(500);

/// Tells from one connection's timing whether its client can send nothing more until it is answered.
///
/// Waiting for the next flush saves work only if more arrives meanwhile. For such a client it is pure delay.
///
/// It also tells whether the client is *light*: it sends few bytes, in small requests, ahead of its answers.
pub(crate) struct Pace {
    unanswered: usize,
    answered: u64,
    /// Where its batches wait for a beat: at another leader, or else here. Each has the number of the last such request.
    on_beat: BTreeMap<Option<BrokerId>, u64>,
    last_answer: Moment,
    prompt_requests: u32,
    /// How many requests have come since one was sent ahead of an answer.
    patient_requests: u8,
    bytes: Budget,
    is_light: bool,
    has_run_far_ahead: bool,
    /// The second in which it was last counted among the small clients that do not send ahead.
    counted_in: Option<u64>,
}

impl Pace {
    pub fn new() -> Pace {
        let (unanswered, last_answer, prompt_requests, is_light, has_run_far_ahead) = Default::default();
        let (patient_requests, bytes) = (PATIENT_REQUESTS, Budget::with_credit(LIGHT_CREDIT));
        Pace {
            unanswered,
            answered: 0,
            on_beat: BTreeMap::new(),
            last_answer,
            prompt_requests,
            patient_requests,
            bytes,
            is_light,
            has_run_far_ahead,
            counted_in: None,
        }
    }

    /// Whether a request since the last call has shown the client to be light.
    pub fn take_is_light(&mut self) -> bool {
        std::mem::take(&mut self.is_light)
    }

    /// Notes a produce request, and says how soon its client needs the answer.
    ///
    /// Among thousands of small clients one always seems held up, so the more there are, the longer each waits.
    pub fn on_request(&mut self, broker: &Broker, now: Moment, bytes: usize) -> Haste {
        self.bytes.spend(now, LIGHT_BYTE_PRICE * bytes as u32);
        self.patient_requests = if self.unanswered > 0 { 0 } else { self.patient_requests.saturating_add(1) };
        let is_small = bytes < SMALL_REQUEST_BYTES && !self.bytes.is_spent(now);
        self.is_light = is_small && self.patient_requests < PATIENT_REQUESTS;
        // Light clients are read in rounds, and so need hold up no other kind.
        let crowd = match (is_small, self.is_light) {
            (false, _) => 0,
            (true, false) => broker.patient_clients.count(now, &mut self.counted_in),
            (true, true) => broker.patient_clients.connections(now).max(broker.rounds.census.connections(now)),
        };

        let was_waiting = self.unanswered == 0 && now - self.last_answer <= PROMPT;
        self.prompt_requests = if was_waiting { self.prompt_requests.saturating_add(1) } else { 0 };
        self.unanswered += 1;
        self.has_run_far_ahead |= self.unanswered > MOST_UNANSWERED / 2;
        match self.unanswered >= WINDOW || self.prompt_requests >= LOCKSTEP {
            false => Haste::OnBeat,
            true if crowd < broker.settings.crowd_connections => Haste::Urgent,
            true => Haste::Paced(Reverse(census::gap_for(crowd))),
        }
    }

    /// Notes to which `leaders` the latest request goes, where `None` is this broker.
    ///
    /// Answers leave in order, so a client that is held up needs all its earlier batches too. They get the same `haste`.
    pub fn spread_haste(
        &mut self,
        broker: &Broker,
        user: UserId,
        leaders: impl Iterator<Item = Option<BrokerId>>,
        haste: Haste,
    ) {
        if haste == Haste::OnBeat {
            let number = self.answered + self.unanswered as u64;
            return self.on_beat.extend(leaders.map(|leader| (leader, number)));
        }
        for (leader, _) in std::mem::take(&mut self.on_beat).into_iter().filter(|&(_, last)| last > self.answered) {
            match leader {
                _ if planted("log-hastens-only-the-last-request") => {}
                Some(leader) => broker.relay.hasten(user, leader, haste),
                None => broker.staging.hasten(haste),
            }
        }
    }

    /// Whether late answers slow the client. If not, its requests would pile up in the socket until it sent them again.
    pub fn can_be_slowed(&self) -> bool {
        !self.has_run_far_ahead || planted("log-lets-requests-pile-up")
    }

    pub fn awaits_answer(&self) -> bool {
        self.unanswered > 0
    }

    pub fn on_answer(&mut self, now: Moment) {
        (self.unanswered, self.answered) = (self.unanswered - 1, self.answered + 1);
        self.last_answer = now;
    }
}
