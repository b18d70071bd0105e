//! Watching, changing and securing a cluster of real processes.

mod changes;
#[path = "../command/mod.rs"]
#[allow(dead_code)]
mod command;
mod http;
mod transport;
mod upgrade;
