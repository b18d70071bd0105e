use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Something that a user may do. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Append records to the log's topics.
    Produce,
    /// Read the log, query the ledger, and look at the cluster.
    Read,
    /// Change the cluster, its topics, and its holds on retention.
    Administer,
}

/// A set of rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Right>", into = "Vec<Right>")]
pub struct Rights(u8);

const EVERY_RIGHT: [Right; 3] = [Right::Produce, Right::Read, Right::Administer];

impl Rights {
    /// What the cluster's own machines have, and everybody in a cluster without credentials.
    pub const ALL: Rights = Rights(0b111);

    /// Whether `right` is among them.
    pub fn allow(self, right: Right) -> bool {
        self.0 & (1 << right as u8) != 0
    }

    /// Each of them.
    pub fn iter(self) -> impl Iterator<Item = Right> {
        EVERY_RIGHT.into_iter().filter(move |&right| self.allow(right))
    }
}

impl FromIterator<Right> for Rights {
    fn from_iter<I: IntoIterator<Item = Right>>(rights: I) -> Rights {
        Rights(rights.into_iter().fold(0, |bits, right| bits | (1 << right as u8)))
    }
}

impl From<Vec<Right>> for Rights {
    fn from(rights: Vec<Right>) -> Rights {
        rights.into_iter().collect()
    }
}

impl From<Rights> for Vec<Right> {
    fn from(rights: Rights) -> Vec<Right> {
        rights.iter().collect()
    }
}

impl fmt::Display for Rights {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&Vec::from_iter(self.iter().map(|right| right.to_string())).join(","))
    }
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Right::Produce => "produce",
            Right::Read => "read",
            Right::Administer => "administer",
        })
    }
}

impl FromStr for Right {
    type Err = String;

    fn from_str(text: &str) -> Result<Right, String> {
        let found = EVERY_RIGHT.into_iter().find(|right| right.to_string() == text);
        found.ok_or_else(|| format!("`{text}` is not a right: choose from produce, read and administer"))
    }
}
