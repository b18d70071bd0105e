//! Keeps one process running.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use tokio::process::{Child, Command};
use weir::Launch;
use weir::program::OWN_IMAGE;
use weir_allocator::HEAP_TUNING;
use weir_runtime::real::Redirections;

use super::Site;
use super::folder::{Folder, open_log};
use crate::config::{Config, Node};
use crate::process::NODE_VARIABLE;

const FIRST_DELAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(5);
/// A process that lived this long is not in a crash loop, and is restarted at once.
const HEALTHY_LIFE: Duration = Duration::from_secs(10);

/// How to start one of a machine's processes.
pub(super) struct Program {
    pub node: Node,
    pub code: Code,
    pub arguments: Vec<OsString>,
    /// Where it hears of voters that have moved.
    pub redirections: String,
}

/// What it runs.
pub(super) enum Code {
    /// With the cluster's description, as it is at the time.
    Weir(Rc<Site>),
    /// Whichever program is the job's at the time.
    Job(Rc<Site>, Box<Launch>),
}

impl Program {
    /// Runs the program again whenever it ends. Cancelling kills it.
    pub async fn keep_running(&self, folder: &Folder) {
        match &self.code {
            Code::Weir(site) => {
                let run = async || {
                    // It may be too long for the environment, and the disk may be full. So it stays in memory here.
                    let mut description = File::from(memfd_create("cluster", MemfdFlags::CLOEXEC)?);
                    description.write_all(toml::to_string(&*site.config())?.as_bytes())?;
                    let place = format!("/proc/{}/fd/{}", std::process::id(), description.as_raw_fd());
                    let mut command = Command::new(OWN_IMAGE);
                    command.arg0("weir").env(Config::VARIABLE, place);
                    command.envs(site.tallies.path(self.node.role).map(|path| (super::tallies::VARIABLE, path)));
                    let outcome = self.run_once(folder, command).await;
                    site.tallies.clear(self.node.role);
                    outcome
                };
                repeat(&self.node.name(), run).await
            }
            Code::Job(site, launch) => loop {
                let release = site.programs.release();
                let run = async || {
                    let program = site.programs.reporting(site.find_program(&release).await)?;
                    let (mut launch, now) = (launch.clone(), site.config().tool());
                    (launch.identity.voters, launch.identity.membership) = (now.voters, now.membership);
                    self.run_once(folder, program.command(&launch, release.id)?.into()).await
                };
                let keep_running = async {
                    if release.program.is_none() {
                        match site.offer_first_program().await {}
                    }
                    repeat(&self.node.name(), run).await
                };
                tokio::select! {
                    biased;
                    () = site.programs.superseded(release.id) => tracing::info!("starting {} from a new release", self.node.name()),
                    () = keep_running => {}
                }
            },
        }
    }

    async fn run_once(&self, folder: &Folder, mut command: Command) -> Result<ExitStatus> {
        command.args(&self.arguments);
        Ok(spawn(command, &self.node.name(), folder, &folder.home_of(self.node)?, &self.redirections)?.wait().await?)
    }
}

/// Runs the process `name` again whenever it ends, and less often while it keeps ending at once.
pub(super) async fn repeat(name: &str, run: impl AsyncFn() -> Result<ExitStatus>) {
    let mut delay = Duration::ZERO;
    loop {
        let started = Instant::now();
        let outcome = run().await;
        if started.elapsed() >= HEALTHY_LIFE {
            delay = Duration::ZERO;
        }
        match outcome {
            Ok(status) => tracing::warn!("{name} ended ({status}), see logs/{name}.log; restarting in {delay:?}"),
            Err(error) => tracing::error!("cannot start {name}: {error:#}"),
        }
        tokio::time::sleep(delay).await;
        delay = (delay * 2).clamp(FIRST_DELAY, LONGEST_DELAY);
    }
}

/// Starts the process `name` in `home`. Dropping the result kills it.
pub(super) fn spawn(
    mut command: Command,
    name: &str,
    folder: &Folder,
    home: &Path,
    redirections: &str,
) -> Result<Child> {
    let log = open_log(&folder.present_path(), name)?;
    command.current_dir(home).env(NODE_VARIABLE, name).env(Redirections::VARIABLE, redirections).kill_on_drop(true);
    if std::env::var_os(HEAP_TUNING.0).is_none() {
        command.env(HEAP_TUNING.0, HEAP_TUNING.1);
    }
    command.stdout(log.try_clone()?).stderr(log);
    // The lock is an empty file. Holding it open keeps the folder locked until this child, too, is gone.
    command.stdin(Stdio::from(folder.lock.try_clone()?));
    die_with_this_thread(&mut command);
    let path = command.as_std().get_program().to_owned();
    command.spawn().with_context(|| format!("cannot run {}", path.display()))
}

/// Has Linux kill the child when the calling thread ends, however it ends.
#[expect(unsafe_code, reason = "a job's program is not ours, so only the code between fork and exec can ask for this")]
fn die_with_this_thread(command: &mut Command) {
    let parent = getpid();
    let arrange = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: `arrange` makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(arrange) };
}
