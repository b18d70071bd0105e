//! The clock, network and disk of one process, behind an interface that can be simulated.
//!
//! A Weir process is one thread that does all of its I/O through a [`Host`]. In production the host
//! stands on the operating system ([`real`]). In the simulator it stands on a seeded model of one, so
//! the very same code runs under faults that replay exactly.

mod credentials;
mod disk;
pub mod faults;
mod format;
mod host;
mod network;
pub mod real;
mod realm;
pub mod rpc;
mod samples;
pub mod tagged;
pub mod text;
mod time;
mod tls;
pub mod version;

pub use credentials::Credentials;
pub use disk::{Disk, Durability, File};
pub use format::{Format, UnknownFormat};
pub use host::{Host, Platform, Task, ThreadMain};
pub use network::{Address, Connection, Frame, FrameReceiver, FrameSender, Listener, Standing};
pub use realm::{Deployment, Proof, Realm};
pub use samples::Sampler;
pub use time::{Backoff, Moment, TimedOut};
pub use tls::{Tls, TlsFiles};
