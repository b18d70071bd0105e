use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserId(pub u64);

const FULL_SHARES: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharers(pub u32);

impl Sharers {
    pub fn share(self, full: usize, least: usize) -> usize {
        (full * FULL_SHARES / FULL_SHARES.max(self.0 as usize)).max(least)
    }
}
