//! The one account of which machines are gone or slow. It does no I/O.
//!
//! Every machine's *prober* pings the others ([`Rounds`]), and every process says in its beats what it waited for
//! ([`Report`]). The voters' leader gives all of that to its [`Judge`], which compares each machine with its peers and
//! puts its verdicts in the catalog. Roles follow those, and use a *suspect* only if nothing else will do. A suspect
//! returns once it has carried trial traffic about as fast as its peers.
//!
//! A wrong verdict costs time, and never an answer.

mod judge;
mod lateness;
mod presence;
mod report;
mod rounds;
pub mod timeouts;

pub use judge::Judge;
pub use presence::ConnectionId;
pub use report::{Orders, Ping, Report, Resource};
pub use rounds::Rounds;

/// How many times worse than its peers a machine must be, in any respect, to stand out.
const FACTOR: u32 = 4;
