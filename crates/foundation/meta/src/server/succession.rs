//! What the voters tell each other of their folders, from which the leader learns to begin an incarnation.
//!
//! The operator's word is a file in each voter's folder. It stays there until a timeline has begun with that run of the
//! voter, so no crash loses it. And it counts only if most voters have it, so a machine that comes late begins nothing.
//! A word that has outlived the start of its own incarnation is spent: a second jump would be on no record.

use serde::{Deserialize, Serialize};
use weir_catalog::incarnations::{Folders, Reservation, Succession};
use weir_catalog::timelines::{Position, VoterRuns};
use weir_runtime::faults::planted;

/// The name of the file that says so, and may hold the number that was reserved. A store's folder takes the one for a loss too.
pub const fn file_of(succession: Succession) -> &'static str {
    match succession {
        Succession::NothingLost => "take-over",
        Succession::AfterLoss => "accept-loss",
    }
}

/// What a voter says of its folder.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FolderReport {
    pub id: Option<u64>,
    pub succession: Option<Succession>,
    /// Where its log ended when this run began, if it then found a loss accepted.
    pub kept_up_to: Option<u64>,
    pub leads: bool,
    /// The number for the incarnation that it was told to begin.
    #[serde(default)]
    pub reserved: Reservation,
}

/// What each voter has said last.
pub(super) struct FolderReports {
    pub reports: Vec<FolderReport>,
    /// The incarnation that its catalog was in.
    incarnations: Vec<Option<u64>>,
    /// Where its catalog was when it first said that it leads.
    leading_from: Vec<Option<u64>>,
}

impl FolderReports {
    pub fn new(voters: usize, slot: usize, own: FolderReport) -> FolderReports {
        let mut reports = vec![FolderReport::default(); voters];
        reports[slot] = own;
        FolderReports { reports, incarnations: vec![None; voters], leading_from: vec![None; voters] }
    }

    pub fn note(&mut self, slot: usize, report: FolderReport, seen: Position) {
        if let Some(from) = self.leading_from.get_mut(slot) {
            // A leader takes a while to notice that it has lost its followers, but it commits nothing more.
            *from = report.leads.then(|| from.unwrap_or(seen.index));
            let report = FolderReport { leads: from.is_some_and(|from| from < seen.index), ..report };
            (self.reports[slot], self.incarnations[slot]) = (report, Some(seen.incarnation));
        }
    }

    /// Whether the voter `slot` was left out of a restore, as it looks to one that was told, and whose log ends at `last`.
    ///
    /// It knows of a change beyond the folders that were chosen. So it would show that those have gone back, and none
    /// of them could lead. But the one that was told may just lag behind a cluster that has gone on, or be the only one.
    pub fn is_left_out(&self, slot: usize, seen: Position, last: u64) -> bool {
        let kept_up_to = self.reports.iter().filter_map(|report| report.kept_up_to).fold(last, u64::max);
        let heard = self.reports.iter().zip(&self.incarnations);
        let company =
            heard.filter(|(_, incarnation)| **incarnation == Some(seen.incarnation)).map(|(report, _)| report);
        let (told, untold): (Vec<&FolderReport>, Vec<_>) = company.partition(|report| report.kept_up_to.is_some());
        let has_gone_on = told.iter().any(|report| report.succession.is_none())
            || untold.iter().any(|report| report.leads)
            || 2 * untold.len() > self.reports.len();
        self.reports.get(slot).is_some_and(|report| report.kept_up_to.is_none())
            && seen.index > kept_up_to
            && !has_gone_on
    }

    pub fn are_most_in(&self, incarnation: u64) -> bool {
        2 * self.incarnations.iter().filter(|it| **it == Some(incarnation)).count() > self.incarnations.len()
    }

    pub fn reserved(&self) -> u64 {
        self.reports.iter().map(|report| report.reserved.number).fold(0, u64::max)
    }

    /// Whether the incarnation with this `number` is the one that was asked for.
    ///
    /// A voter without a journal gets a word without a number, which may be newer. If it had a journal when this run began,
    /// it has taken part since it was told.
    pub fn are_spent_on(&self, number: u64) -> bool {
        let has_taken_part = |report: &FolderReport| number > 0 && report.kept_up_to > Some(0);
        let is_unnumbered = |report: &FolderReport| {
            report.succession.is_some() && report.reserved.number == 0 && !has_taken_part(report)
        };
        self.reserved() == number && !self.reports.iter().any(is_unnumbered) && !planted("spent-word-jumps-again")
    }

    pub fn folders(&self) -> Folders {
        Folders(self.reports.iter().map(|report| report.id).collect())
    }

    /// What most voters were told, of those whose `runs` are newer than the timeline, which began `with` others.
    pub fn succession(&self, runs: impl Fn() -> VoterRuns, with: &VoterRuns) -> Option<Succession> {
        let is_new = |slot| runs().0.get(slot) != with.0.get(slot);
        let told =
            self.reports.iter().enumerate().filter_map(|(slot, report)| report.succession.filter(|_| is_new(slot)));
        let told = Vec::from_iter(told);
        let succession =
            if told.contains(&Succession::AfterLoss) { Succession::AfterLoss } else { Succession::NothingLost };
        (2 * told.len() > self.reports.len()).then_some(succession)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_shows_that_the_cluster_has_gone_on_only_by_committing() {
        let told = FolderReport { succession: Some(Succession::AfterLoss), kept_up_to: Some(10), ..Default::default() };
        let mut reports = FolderReports::new(3, 0, told);
        let is_left_out = [20, 20, 21].map(|index| {
            let seen = Position { index, ..Position::default() };
            reports.note(2, FolderReport { leads: true, ..FolderReport::default() }, seen);
            reports.is_left_out(2, seen, 10)
        });
        assert_eq!(is_left_out, [true, true, false]);
    }

    #[test]
    fn a_word_without_a_number_is_spent_once_its_voter_has_been_given_a_journal() {
        let told = |number, kept_up_to| FolderReport {
            succession: Some(Succession::AfterLoss),
            kept_up_to: Some(kept_up_to),
            reserved: Reservation { number, at_ms: 0 },
            ..FolderReport::default()
        };
        let are_spent = |own, other, number| {
            let mut reports = FolderReports::new(3, 0, own);
            reports.note(1, other, Position::default());
            reports.are_spent_on(number)
        };
        assert!(are_spent(told(7, 20), told(0, 20), 7));
        assert!(!are_spent(told(7, 20), told(0, 0), 7));
        assert!(!are_spent(told(9, 20), told(0, 20), 7) && !are_spent(told(0, 20), told(0, 20), 0));
    }
}
