use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub id: u64,
    pub after: Option<u64>,
}

impl Intent {
    pub fn may_follow(self, last: u64) -> bool {
        self.id == last || self.after.is_none_or(|after| after == last)
    }
}
