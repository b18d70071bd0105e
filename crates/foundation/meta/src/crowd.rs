use std::time::Duration;

/// Up to this many processes can all turn to the leader at once, and be answered before any of them grows anxious.
const HARMLESS: usize = 64;
/// A stretched search must still find a new leader before a worker's session is marked down.
const MOST_STRETCH: usize = 8;
/// Several times what a registration costs the leader.
const JOINING_TIME_EACH: Duration = Duration::from_millis(3);

/// How many processes do what this one does, at the same moments.
///
/// A caller that waits long asks again, searches for another leader, and probes the voters. When the wait was caused
/// by its own crowd, all of that makes it longer. So the larger the crowd, the more patient each member is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowd(pub usize);

impl Crowd {
    /// For the roles of which there are few, or which must notice a new leader at once.
    pub const NONE: Crowd = Crowd(1);

    /// Whether it is large enough to get in its own way.
    pub fn is_large(self) -> bool {
        self.0 > HARMLESS
    }

    /// How many times longer than a lone process its members should wait for an answer.
    pub fn patience(self) -> u32 {
        self.0.div_ceil(HARMLESS).clamp(1, MOST_STRETCH) as u32
    }

    pub(crate) fn stretch(self, wait: Duration) -> Duration {
        wait * self.patience()
    }

    /// The time over which its members spread their registrations, and with them their beats.
    pub(crate) fn joining_time(self) -> Option<Duration> {
        self.is_large().then(|| JOINING_TIME_EACH * self.0 as u32)
    }
}
