//! The one account of which machines are gone or slow. It does no I/O.
//!
//! All [`Evidence`] is a wait, between two machines or on one, that was late or was not. The fewest machines that
//! explain the late waits go into *quarantine*, and roles use such a *suspect* only if nothing else will do. It returns
//! after its *probation*: a time in which no evidence stands against it.
//!
//! The [`Judge`], in the voters' leader, weighs the waits that processes [report](Report), and keeps every probation.
//! The job's coordinator weighs its own waits, which no ping shows. A wrong verdict costs time, and never an answer.

mod evidence;
mod judge;
mod presence;
mod report;
pub mod timeouts;

pub use evidence::{Account, Evidence};
pub use judge::Judge;
pub use presence::ConnectionId;
pub use report::{Orders, Peers, Ping, Report, Resource};

/// How many times worse than its peers a machine must be, in any respect, to stand out.
pub const FACTOR: u32 = 4;
