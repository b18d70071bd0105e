//! A seeded world of clocks, networks and disks that fail.
//!
//! A test is a *story*: an async function that starts machines and processes, harms them, and checks what
//! they do. All of it runs on one thread in virtual time, and every choice comes from one seed, so a failure
//! replays exactly. The processes are the real code, each behind a [`weir_runtime::Host`].
//!
//! ```
//! use std::time::Duration;
//! use weir_runtime::Durability;
//!
//! weir_simulator::check_seeds(0..20, async |simulation| {
//!     let machine = simulation.machine("m1");
//!     let process = machine.run("writer", async |host| {
//!         if let Ok(file) = host.disk().create("greeting").await {
//!             file.append(vec!["hello".into()], Durability::Synced).await.unwrap();
//!             host.disk().sync_names().await.unwrap();
//!         }
//!         std::future::pending::<()>().await
//!     });
//!     simulation.sleep(Duration::from_secs(1)).await;
//!     machine.cut_power();
//!     assert_eq!(process.disk().contents("greeting").unwrap(), b"hello");
//! });
//! ```
//!
//! `WEIR_SEED=7` runs that seed alone, and `WEIR_LOG=debug` (any `tracing` filter) prints what the processes
//! log, with virtual times.

mod disk;
mod events;
mod executor;
mod limp;
mod logging;
mod machine;
mod network;
mod planted;
mod platform;
mod probes;
mod process;
mod runner;
mod simulation;
mod world;

pub use disk::{DiskFaults, DiskImage, SimulatedDisk};
pub use limp::{Limp, Processor, Usage};
pub use machine::{Machine, MachineImage};
pub use network::{NetworkFaults, Traffic};
pub use planted::PlantedBug;
pub use probes::Counts;
pub use process::Process;
pub use runner::{Campaign, Failure, Report, Summary, check_seeds, on_threads, simulate, try_simulate};
pub use simulation::Simulation;
