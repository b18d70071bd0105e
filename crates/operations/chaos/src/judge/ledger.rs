//! The ledger's promises.

use std::collections::BTreeMap;

use weir_oracle::Money;

use super::{Finding, seconds};
use crate::history::{Event, FinalEpoch, History, Read, Totals};

/// The comparison itself needs every row, and was made at the end of the run.
pub(super) fn matches_oracle(history: &History) -> Finding {
    let mut finding = Finding::on("epochs");
    for event in &history.0 {
        if let Event::Compared { epochs, differences } = event {
            finding.check(*epochs, differences.is_none(), || differences.clone().unwrap_or_default());
        }
    }
    finding
}

pub(super) fn is_whole(history: &History) -> Finding {
    let mut finding = Finding::on("statements");
    for (read, sight) in history.sights() {
        let Some(Totals { covered, accounted, .. }) = &sight.totals else { continue };
        finding.check(1, covered == accounted, || {
            format!(
                "{} saw epoch {} cover {covered} readings, and account for {accounted}",
                describe(read),
                sight.epoch
            )
        });
    }
    finding
}

pub(super) fn is_in_order(history: &History) -> Finding {
    let mut finding = Finding::on("statements");
    let sightings = Sightings::of(history);
    for (read, sight) in history.sights() {
        let known = sightings.newest_before(read.began);
        finding.check(1, sight.epoch >= known, || {
            format!("{} saw epoch {}, after another had seen epoch {known}", describe(read), sight.epoch)
        });
    }
    finding
}

/// Whatever a statement saw must be what the ledger, at the end, says that it was then.
pub(super) fn is_unchanged(history: &History) -> Finding {
    let mut finding = Finding::on("statements");
    let mut charge = Some(0);
    let add_up = |(index, epoch): (usize, &FinalEpoch)| {
        charge = charge.zip(amount(&epoch.posted)).map(|(charge, posted)| charge + posted);
        let readings = epoch.offsets.iter().filter(|(partition, _)| partition.starts_with("readings-"));
        (epoch.epoch, (index + 1, epoch.committed_at.clone(), readings.map(|(_, end)| end).sum::<i64>(), charge))
    };
    let finals: BTreeMap<_, _> = history.final_epochs().enumerate().map(add_up).collect();
    for (read, sight) in history.sights().filter(|_| !finals.is_empty()) {
        let now = finals.get(&sight.epoch);
        let then = sight.totals.as_ref().map(|it| (it.epochs, it.committed_at.clone(), it.covered, amount(&it.charge)));
        let is_same = now.is_some_and(|now| now.3.is_some() && then.as_ref().is_none_or(|then| then == now));
        finding.check(1, is_same, || format!("{} saw epoch {} as {then:?}, now {now:?}", describe(read), sight.epoch));
    }
    finding
}

/// Each time that a statement finished with a newer epoch than any before it, and that epoch.
pub(super) struct Sightings(Vec<(u64, u64)>);

impl Sightings {
    pub fn of(history: &History) -> Sightings {
        let mut all: Vec<_> = history.sights().map(|(read, sight)| (read.ended, sight.epoch)).collect();
        all.sort_unstable();
        all.dedup_by(|later, kept| later.1 <= kept.1);
        Sightings(all)
    }

    fn newest_before(&self, time: u64) -> u64 {
        self.0[..self.0.partition_point(|&(ended, _)| ended < time)].last().map_or(0, |&(_, epoch)| epoch)
    }

    /// When `epoch`, or a later one, was first seen.
    pub fn first_of(&self, epoch: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|&(_, seen)| seen < epoch)).map(|&(ended, _)| ended)
    }
}

fn amount(text: &str) -> Option<i128> {
    text.parse::<Money>().ok().map(|money| money.0)
}

fn describe(read: &Read) -> String {
    format!("a statement on {} at {}", read.node, seconds(read.began))
}
