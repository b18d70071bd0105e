//! What the log keeps of a run's records once it has recoded them and moved them to the bucket, and what that takes.

use weir_cluster::{LogSize, Role};

use crate::bench::Sample;
use crate::sent::Purpose;

/// One of them is in the writer's zone.
const COPIES: f64 = 3.0;

/// The work that was left after a run.
pub(crate) struct Settling {
    /// With the set-up recoded, and before the first reading.
    pub set_up: LogSize,
    pub before: Sample,
    pub recoded: Sample,
    /// Only if there is a bucket.
    pub offloaded: Option<Sample>,
}

/// The bytes that each record of the run takes.
pub(crate) struct Kept {
    /// In all its copies.
    pub on_disks: f64,
    pub in_bucket: f64,
    pub one_copy: f64,
}

impl Settling {
    pub fn kept(&self) -> Kept {
        let one_copy = self.growth_per_record(|it| it.bytes);
        if self.offloaded.is_none() {
            return Kept { on_disks: self.growth_per_record(|it| it.disk_bytes), in_bucket: 0.0, one_copy };
        }
        // The set-up was still on its way at the start. At the end nothing is.
        let on_disks = self.growth_per_record(|it| it.disk_bytes - it.leaving_disk_bytes);
        Kept { on_disks, in_bucket: self.growth_per_record(|it| it.bucket_bytes + it.leaving_bytes), one_copy }
    }

    fn growth_per_record(&self, of: fn(&LogSize) -> u64) -> f64 {
        let end = &self.offloaded.as_ref().unwrap_or(&self.recoded).log;
        of(end).saturating_sub(of(&self.set_up)) as f64 / (end.recoded_offsets - self.set_up.recoded_offsets) as f64
    }

    /// Adds to the last of `samples` what it takes to settle as many of their `readings` as were not settled meanwhile.
    pub fn charge(&self, samples: &mut [Sample], readings: u64) {
        let [first, .., last] = samples else { return };
        let Settling { before, recoded, offloaded, .. } = self;
        let records = |from: &Sample, to: &Sample| (to.log.recoded_offsets - from.log.recoded_offsets) as f64;
        let share = share_of(readings as f64 - records(first, last), records(before, recoded));
        add_work(last, before, recoded, share);
        self.charge_keys(first, last, readings);

        let Some(offloaded) = offloaded else { return };
        let moved = |from: &Sample, to: &Sample| to.log.bucket_bytes as f64 - from.log.bucket_bytes as f64;
        let left = readings as f64 * self.kept().in_bucket - moved(first, last) - share * moved(before, recoded);
        add_work(last, recoded, offloaded, share_of(left, moved(recoded, offloaded)));
    }

    /// The measured readings are small thanks to the keys that were stored in the warm-up, so they bear their share of those.
    fn charge_keys(&self, first: &Sample, last: &mut Sample, readings: u64) {
        let [_, early] = self.key_bytes(first);
        let (bytes, total) = (early * readings as f64, last.sent.entry(Purpose::LogWrites).or_default());
        total.bytes += COPIES * bytes;
        total.between_zones += (COPIES - 1.0) * bytes;
        last.usage.entry(Role::Store).or_default().disk_written_bytes += (COPIES * bytes) as u64;
    }

    /// One copy of the dictionaries, for each record of the run: all of them, and what was stored by the `first` sample.
    pub fn key_bytes(&self, first: &Sample) -> [f64; 2] {
        let records = (self.recoded.log.recoded_offsets - self.set_up.recoded_offsets) as f64;
        let stored = |sample: &Sample| sample.log.dictionary_bytes.saturating_sub(self.set_up.dictionary_bytes) as f64;
        [&self.recoded, first].map(|sample| share_of(stored(sample), records))
    }

    /// What the brokers sent the stores to recode one record: in all, and between zones.
    pub fn recoding_writes(&self) -> [f64; 2] {
        let records = (self.recoded.log.recoded_offsets - self.before.log.recoded_offsets) as f64;
        sent_between(&self.before, &self.recoded, Purpose::LogWrites).map(|bytes| share_of(bytes, records))
    }
}

/// It is below zero if the measured time has had more than its share.
fn share_of(part: f64, whole: f64) -> f64 {
    Some(part / whole).filter(|share| share.is_finite()).unwrap_or(0.0)
}

fn sent_between(before: &Sample, after: &Sample, purpose: Purpose) -> [f64; 2] {
    let [before, after] = [before, after].map(|it| it.sent.get(&purpose).copied().unwrap_or_default());
    [after.bytes - before.bytes, after.between_zones - before.between_zones]
}

/// Adds to `last` a `share` of what the log did between two samples.
fn add_work(last: &mut Sample, before: &Sample, after: &Sample, share: f64) {
    let sent = |purpose| sent_between(before, after, purpose).map(|bytes| share * bytes);
    for purpose in [Purpose::LogReads, Purpose::LogWrites, Purpose::Bucket] {
        let Some(_) = after.sent.get(&purpose) else { continue };
        let (total, [bytes, between_zones]) = (last.sent.entry(purpose).or_default(), sent(purpose));
        (total.bytes, total.between_zones) = (total.bytes + bytes, total.between_zones + between_zones);
    }
    for (kind, count) in after.requests.since(&before.requests).of(Role::Log.name()) {
        last.requests.add(Role::Log.name(), kind, share * count);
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
