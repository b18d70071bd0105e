//! What a running machine offers to its console.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use weir_catalog::ledger::Head;
use weir_meta::Voters;
use weir_runtime::Host;

use super::gauge::{Gauge, Reading};
use crate::process::ProcessTable;
use crate::status::QUORUM_PATIENCE;
use crate::{Config, Machine, Peers, Process, Role, Status};

/// Where a console lists its machine's processes, for the status reports of others.
pub const PROCESSES_PATH: &str = "/processes.json";
/// Where it tells what they have used.
pub const USAGE_PATH: &str = "/usage.json";

/// The machine that this process supervises. It lives on the supervisor's thread, and works only when asked.
pub struct Site {
    /// The supervisor's clock and sockets.
    pub host: Host,
    /// The machine's folder.
    pub dir: PathBuf,
    /// The way to the catalog.
    pub voters: Voters,
    /// The way to other machines.
    pub peers: Peers,
    config: Rc<Config>,
    machine: Machine,
    gauge: RefCell<Gauge>,
}

impl Site {
    pub(super) fn new(host: &Host, config: &Config, machine: &Machine, dir: &Path) -> Site {
        Site {
            host: host.clone(),
            dir: dir.to_owned(),
            voters: Voters::new(host, config.id, &config.addresses(Role::Meta)),
            peers: Peers::new(host),
            config: Rc::new(config.clone()),
            machine: machine.clone(),
            gauge: RefCell::new(Gauge::new()),
        }
    }

    /// The cluster's description.
    pub fn config(&self) -> Rc<Config> {
        self.config.clone()
    }

    /// This machine's part of it.
    pub fn machine(&self) -> Machine {
        self.machine.clone()
    }

    /// How the whole cluster is doing. This asks every machine.
    pub async fn status(&self) -> Status {
        Status::gather(&self.host, &self.config(), self.processes()).await
    }

    /// Why clients had better use another machine, if they had. This costs the voters one small query.
    pub async fn hindrance(&self) -> Option<&'static str> {
        let processes = self.processes();
        let is_running = |role: &Role| processes.iter().any(|process| process.role == *role && !process.paused);
        if !self.machine().roles.iter().all(is_running) {
            return Some("one of this machine's processes is not running");
        }
        let answer = self.host.timeout(QUORUM_PATIENCE, self.voters.query(Head)).await;
        (!matches!(answer, Ok(Ok(_)))).then_some("this machine reaches no quorum")
    }

    /// This machine's processes, its own first.
    pub fn processes(&self) -> Vec<Process> {
        ProcessTable::read().family(std::process::id(), &self.machine(), &self.dir)
    }

    /// What they have used.
    pub fn usage(&self) -> Reading {
        self.gauge.borrow_mut().read(&self.processes(), &self.dir)
    }
}
