use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    pub timeline: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterRuns(pub Vec<u64>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timelines {
    pub latest: Position,
    pub starts: Vec<Position>,
    pub runs: VoterRuns,
}

impl Default for Timelines {
    fn default() -> Timelines {
        Timelines { latest: Position::default(), starts: [Position::default()].into(), runs: VoterRuns::default() }
    }
}

impl Timelines {
    pub fn latest(&self) -> Position {
        self.latest
    }

    pub fn advance(&mut self, index: u64) {
        self.latest.index = index;
    }

    pub fn begin(&mut self, runs: VoterRuns) {
        let mut hasher = SipHasher13::new();
        runs.0.iter().for_each(|run| hasher.write(&run.to_le_bytes()));
        (self.latest.timeline, self.runs) = (hasher.finish(), runs);
        self.starts.push(self.latest);
    }
}
