//! What the log keeps of a run's records once it has recoded them, and what that takes.

use weir_cluster::{LogSize, Role};

use crate::bench::Sample;
use crate::sent::Purpose;

/// The recoding of what was left after a run.
pub(crate) struct Settling {
    /// With the set-up recoded, and before the first reading.
    pub set_up: LogSize,
    pub before: Sample,
    pub after: Sample,
}

impl Settling {
    /// The bytes that each record of the run takes: in all its copies on the disks, and in one copy.
    pub fn kept_bytes(&self) -> [f64; 2] {
        let growth = |of: fn(&LogSize) -> u64| of(&self.after.log).saturating_sub(of(&self.set_up)) as f64;
        [growth(|it| it.disk_bytes), growth(|it| it.bytes)].map(|bytes| bytes / growth(|it| it.recoded_offsets))
    }

    /// Adds to the last of `samples` what it takes to recode as many of their `readings` as were not recoded meanwhile.
    pub fn charge(&self, samples: &mut [Sample], readings: u64) {
        let [first, .., last] = samples else { return };
        let recoded = |from: &Sample, to: &Sample| to.log.recoded_offsets - from.log.recoded_offsets;
        let Settling { before, after, .. } = self;
        // It is below zero if the measured time has had more than its share.
        let share = (readings as f64 - recoded(first, last) as f64) / recoded(before, after) as f64;
        let share = if share.is_finite() { share } else { 0.0 };
        let sent = |purpose| {
            let [before, after] = [before, after].map(|it| it.sent.get(&purpose).copied().unwrap_or_default());
            [after.bytes - before.bytes, after.between_zones - before.between_zones].map(|bytes| share * bytes)
        };
        for purpose in [Purpose::LogReads, Purpose::LogWrites] {
            let (total, [bytes, between_zones]) = (last.sent.entry(purpose).or_default(), sent(purpose));
            (total.bytes, total.between_zones) = (total.bytes + bytes, total.between_zones + between_zones);
        }
        // The stores write for the ledger's merges too, so only what the brokers have sent them counts as written.
        for (role, written) in [(Role::Log, 0.0), (Role::Store, sent(Purpose::LogWrites)[0])] {
            let (total, used) = (last.usage.entry(role).or_default(), after.usage[&role].since(before.usage[&role]));
            total.cpu_seconds += share * used.cpu_seconds;
            total.disk_read_bytes =
                total.disk_read_bytes.saturating_add_signed((share * used.disk_read_bytes as f64) as i64);
            total.disk_written_bytes = total.disk_written_bytes.saturating_add_signed(written as i64);
        }
    }
}
