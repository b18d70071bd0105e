//! What the voters tell each other of their folders, from which the leader learns to begin an incarnation.
//!
//! The operator's word is a file in each voter's folder. It stays there until a timeline has begun with that run of the
//! voter, so no crash loses it. And it counts only if most voters have it, so a machine that comes late begins nothing.

use serde::{Deserialize, Serialize};
use weir_catalog::incarnations::{Folders, Succession};
use weir_catalog::timelines::VoterRuns;

/// The name of the empty file that says so. A store's folder takes the one for a loss too.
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
}

/// The latest report of each voter.
pub(super) struct FolderReports(pub Vec<FolderReport>);

impl FolderReports {
    pub fn folders(&self) -> Folders {
        Folders(self.0.iter().map(|report| report.id).collect())
    }

    /// What most voters were told, of those whose `runs` are newer than the timeline, which began `with` others.
    pub fn succession(&self, runs: impl Fn() -> VoterRuns, with: &VoterRuns) -> Option<Succession> {
        let is_new = |slot| runs().0.get(slot) != with.0.get(slot);
        let told = self.0.iter().enumerate().filter_map(|(slot, report)| report.succession.filter(|_| is_new(slot)));
        let told = Vec::from_iter(told);
        let succession =
            if told.contains(&Succession::AfterLoss) { Succession::AfterLoss } else { Succession::NothingLost };
        (2 * told.len() > self.0.len()).then_some(succession)
    }
}
