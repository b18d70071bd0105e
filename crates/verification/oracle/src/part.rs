//! Splits a check between oracles that never talk to each other.
//!
//! A part answers for the bills of its accounts, and for the intervals, held readings and rejects of its meters. To know
//! a bill it must also follow, from the start, each meter that any contract ever ties to the account. Parts that follow
//! the same meter see the same records and the same claimed rejects, so they choose the same interleaving.

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use foldhash::fast::FixedState;

use crate::json;
use crate::validate::Contract;

/// The ids that leave `index` when divided by `count`, written `I/N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u32,
    count: u32,
}

impl Part {
    /// All ids.
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    /// Which part this is, from 0.
    pub fn index(self) -> u32 {
        self.index
    }

    /// How many parts there are.
    pub fn count(self) -> u32 {
        self.count
    }

    /// Every id is in one part, even a negative one, which only a wrong ledger has.
    pub fn has(self, id: i64) -> bool {
        self == Part::WHOLE || id.unsigned_abs() % u64::from(self.count) == u64::from(self.index)
    }

    /// Smaller parts that together have the same ids.
    pub fn split(self, pieces: u32) -> impl Iterator<Item = Part> {
        (0..pieces).map(move |piece| Part { index: self.index + piece * self.count, count: self.count * pieces })
    }

    /// The meter that `contract`, a value of that topic, ties to one of this part's accounts.
    ///
    /// The contract may yet be rejected. Following a meter in vain costs only work.
    pub fn billed_meter(self, contract: &[u8]) -> Option<i64> {
        let (contract, _) = json::parse::<Contract>(contract)?;
        self.has(contract.account).then_some(contract.meter)
    }
}

/// A part, and the meters that it follows.
#[derive(Clone, Default)]
pub struct Share {
    pub(crate) part: Part,
    /// Asked about every record, and never iterated.
    billed_meters: Arc<HashSet<i64, FixedState>>,
}

impl Share {
    /// `billed_meters` must have the [`Part::billed_meter`] of every contract up to the last epoch that will be checked.
    pub fn new(part: Part, billed_meters: impl IntoIterator<Item = i64>) -> Share {
        Share { part, billed_meters: Arc::new(billed_meters.into_iter().collect()) }
    }

    pub(crate) fn follows(&self, meter: i64) -> bool {
        self.part.has(meter) || self.billed_meters.contains(&meter)
    }
}

impl Default for Part {
    fn default() -> Part {
        Part::WHOLE
    }
}

impl fmt::Display for Part {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}/{}", self.index, self.count)
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Part, String> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Part { index: index.parse().ok()?, count: count.parse::<u16>().ok()?.into() })
        };
        parse()
            .filter(|part| part.index < part.count)
            .ok_or_else(|| "write I/N, where I counts from 0 and is less than N, like 0/4".to_owned())
    }
}
