//! One machine: a process for each of its roles, and one that keeps them running.
//!
//! Each process works in a sub-folder of its own, and writes its messages to `logs/NAME.log`.

mod disk;
mod folder;
mod gauge;
mod site;
mod supervisor;

use std::net::TcpListener;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_runtime::real;

pub use disk::DiskReading;
use folder::Folder;
pub(crate) use folder::{log_path, open_log};
pub use gauge::Reading;
pub use site::{DISK_PATH, PROCESSES_PATH, Site, USAGE_PATH};
use supervisor::Program;

use crate::{Config, Machine, Node, Role};

const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Runs the machine `name` in `dir`, until this process is killed. Its other processes die with it.
///
/// This program must be `weir`, since it is run again for each role. A `dir` that is missing or empty is a machine
/// that has lost its disk, and catches up from the others.
///
/// `console` serves the machine's console port. If it ends, so does the machine.
pub fn run(
    config_path: &Path,
    name: &str,
    dir: &Path,
    console: impl AsyncFnOnce(Rc<Site>, TcpListener) -> Result<()>,
) -> Result<()> {
    let config = Config::load(config_path)?;
    let machine = config.machine(name)?;
    let credentials = config.credentials(machine)?;
    let folder = Folder::take(dir, &config, machine)?;
    let (weir, config_path) = (std::env::current_exe()?, config_path.canonicalize()?);
    let programs: Vec<_> = machine.nodes().map(|node| program(&weir, &config_path, &config, machine, node)).collect();

    // A store opens a file for each extent in use, and a worker a socket for each other worker.
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;

    real::run_as(&folder.path, credentials, async |host| {
        let address = machine.address(Role::Machine);
        let listener = TcpListener::bind((address.host.as_str(), address.port)).with_context(|| {
            format!("cannot listen on {address}: stop what uses that port, or change `host` or `ports.console`")
        })?;
        tracing::info!("machine {name} is starting {} processes; its console is on {address}", programs.len());
        let site = Rc::new(Site::new(&host, &config, machine, &folder.path));
        let supervise = async {
            tokio::join!(
                join_all(programs.iter().map(|program| program.keep_running(&folder))),
                trim_logs(&folder, machine)
            );
            Ok(())
        };
        tokio::try_join!(console(site, listener), supervise).map(drop)
    })
}

/// Makes `dir` the folder of a founding machine. This is done once for each, before the cluster first runs.
///
/// It is a step of its own because a voter that formatted itself after losing its disk could help to elect a leader
/// that lacks committed changes.
pub fn format(config: &Config, name: &str, dir: &Path) -> Result<()> {
    let machine = config.machine(name)?;
    let folder = Folder::take(dir, config, machine)?;
    let Some(voter) = config.voter(machine) else { return Ok(()) };
    real::run(&folder.path.join(Role::Meta.name()), async |host| weir_meta::format(&host, &voter).await)
        .with_context(|| format!("cannot format {}", dir.display()))
}

fn program(weir: &Path, config_path: &Path, config: &Config, machine: &Machine, node: Node) -> Program {
    let role = node.role.name().into();
    if matches!(node.role, Role::Coordinator | Role::Worker) {
        let path = config.settings.job.clone().unwrap_or_else(|| weir.into());
        return Program { node, path, arguments: vec![role], launch: Some(launch(config, machine, node)) };
    }
    let arguments = vec![role, "--config".into(), config_path.into(), "--name".into(), (&machine.name).into()];
    Program { node, path: weir.into(), arguments, launch: None }
}

fn launch(config: &Config, machine: &Machine, node: Node) -> String {
    let identity = config.identity(machine, node).expect("a job's processes join the cluster");
    config.launch(identity, config.credentials_folder(machine)).to_variable()
}

async fn trim_logs(folder: &Folder, machine: &Machine) {
    loop {
        for node in machine.nodes().chain([Role::Machine.into()]) {
            if let Err(error) = folder::trim_log(&folder.path, &node.name()) {
                tracing::warn!("cannot set aside the log of {}: {error}", node.name());
            }
        }
        tokio::time::sleep(LOG_CHECK_INTERVAL).await;
    }
}
