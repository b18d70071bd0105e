//! Whether a leader is quick enough to be of use.
//!
//! One with slow links or a slow disk still hears its followers, so Raft keeps it, and every request in the cluster
//! crawls. So a leader times its rounds of reads, in which no disk takes part, and compares its disk with theirs.

/// A round that takes this many ticks is slow.
const SLOW_TICKS: u64 = 3;
/// How long rounds must have been slow, without a break, before a leader first makes way.
const FIRST_TOLERANCE_TICKS: u64 = 30;

/// A disk that lags in more than one tick of every five gets to this.
const MOST_DISK_LAG: u64 = 80;

/// Times rounds of reads, which finish in the order of their numbers.
pub(super) struct Pace {
    /// The round that is being timed, and its age.
    timed: Option<(u64, u64)>,
    last_age: u64,
    slow_ticks: u64,
    /// It doubles each time, so that a cluster in which everybody is slow soon stops changing leaders.
    /// Quick rounds wear it down again.
    tolerance: u64,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { timed: None, last_age: 0, slow_ticks: 0, tolerance: FIRST_TOLERANCE_TICKS }
    }

    pub fn began(&mut self, round: u64) {
        self.timed.get_or_insert((round, 0));
    }

    pub fn finished(&mut self, round: u64) {
        match self.timed.take_if(|(timed, _)| *timed <= round).inspect(|(_, age)| self.last_age = *age) {
            Some((_, age)) if age < SLOW_TICKS => {
                (self.slow_ticks, self.tolerance) = (0, FIRST_TOLERANCE_TICKS.max(self.tolerance - 1));
            }
            Some((_, age)) => self.slow_ticks += age,
            None => {}
        }
    }

    /// Lets a tick of leading pass, and says whether to make way now.
    pub fn tick(&mut self) -> bool {
        self.timed.iter_mut().for_each(|(_, age)| *age += 1);
        let gives_up = self.slow_ticks >= self.tolerance;
        if gives_up {
            self.tolerance = self.tolerance.saturating_mul(2);
        }
        gives_up
    }

    pub fn is_timing(&self) -> bool {
        self.timed.is_some()
    }

    /// Whether rounds take less than two ticks.
    pub fn is_prompt(&self) -> bool {
        self.last_age < 2 && self.timed.is_none_or(|(_, age)| age < 2)
    }

    pub fn stop_leading(&mut self) {
        (self.timed, self.last_age, self.slow_ticks) = (None, 0, 0);
    }
}

/// How much a leader's disk has lately been behind a majority of its followers. It applies only what it has synced.
#[derive(Default)]
pub(super) struct DiskLag {
    score: u64,
    committed_before: u64,
}

impl DiskLag {
    /// Lets a tick of leading pass, and says whether to make way now.
    pub fn tick(&mut self, synced: u64, committed: u64) -> bool {
        let lags = synced < std::mem::replace(&mut self.committed_before, committed);
        self.score = if lags { self.score + 4 } else { self.score.saturating_sub(1) };
        self.score >= MOST_DISK_LAG
    }
}
