//! One machine: a process for each of its roles, and one that keeps them running.
//!
//! Each process works in a sub-folder of its own, and writes its messages to `logs/NAME.log`.

mod added_jobs;
mod bucket_watch;
mod converge;
mod disk;
mod folder;
mod gauge;
mod images;
mod incarnation;
mod moves;
mod ownership;
mod programs;
mod requests;
mod restart;
mod restore;
mod serving;
mod site;
mod supervisor;
mod tallies;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_catalog::plan::{Duty, Plan};
use weir_catalog::versions::ListBuilds;
use weir_meta::Voters;
use weir_runtime::version::Versions;
use weir_runtime::{Credentials, real};

pub use self::gauge::bytes_in;
use converge::Ending;
pub use disk::DiskReading;
use folder::Folder;
pub(crate) use folder::{is_in_use, log_path, open_log};
pub use gauge::Reading;
pub(crate) use incarnation::outdate_copies;
pub use incarnation::{Succession, id_of_folder, keep_outdating_copies, reincarnate, renew_copied_number};
use ownership::Owner;
pub(crate) use ownership::{holds_machine, is_folder, is_of_first_release};
use programs::Programs;
pub use programs::{PIECE_PATH, Piece, ProgramReport, check_versions, copy_of, digest_of, is_weir, sql};
pub(crate) use programs::{download_program, is_obsolete};
pub use requests::{Requests, Unanswered};
pub use restart::own_command;
pub use restore::restore;
pub(crate) use restore::{UNFINISHED_FILE, begin_attempt, refuse_unfinished};
pub use site::{
    DISK_PATH, FILE_PATH, KNOWN_PLAN_PATH, PROCESSES_PATH, PROSPECTS_PATH, Prospects, SOCKETS_PATH, Site, USAGE_PATH,
};
use supervisor::{Code, Program};
pub use tallies::publish_metrics;

use crate::changes::check_rolling_upgrade;
use crate::config::{remember_founding, remember_plan, remembered_plan, remembered_version};
use crate::process::LOCAL_VARIABLE;
use crate::{Config, Machine, Node, Role};

const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// How long a machine that is not in `cluster.toml` waits to hear that it was added.
const ADDED_PATIENCE: Duration = Duration::from_secs(5);

/// Runs the machine `name` in `dir`, until this process is killed. Its other processes die with it.
///
/// This program must be `weir`, since it is run again for each role. A `dir` that is missing or empty is a machine
/// that has lost its disk, and catches up from the others.
///
/// Unless it `is_insecure`, it listens beyond loopback only with credentials. `console` serves the machine's console
/// port. If that ends, so does the machine. One that `is_temporary` is never started again with another `weir`.
pub fn run(
    config_path: &Path,
    name: &str,
    dir: &Path,
    is_insecure: bool,
    is_temporary: bool,
    console: impl AsyncFnOnce(Rc<Site>, TcpListener) -> Result<()>,
) -> Result<()> {
    let local_cluster = std::env::var_os(LOCAL_VARIABLE).map(|_| std::env::current_dir()).transpose()?;
    // A local cluster's folder may be renamed while it runs. It is this process's working folder, which follows.
    let lasting = |path: PathBuf| match local_cluster.as_ref().and_then(|dir| path.strip_prefix(dir).ok()) {
        Some(inside) => Path::new(&format!("/proc/{}/cwd", std::process::id())).join(inside),
        None => path,
    };
    let mut file = Config::load(config_path)?;
    file.security.iter_mut().for_each(|security| security.credentials = lasting(security.credentials.clone()));
    crate::private::warn_if_readable(config_path);
    // Another's folder holds another's plan.
    Owner::new(&file, name).check(dir)?;
    refuse_unfinished(dir)?;
    let plan = first_plan(&file, name, dir)?;
    let config = file.following(&plan);
    let machine = config.machine(name)?;
    if !is_insecure {
        config.check_exposure(machine)?;
        check_first_connections(&file, dir)?;
    }
    check_host(&config, machine)?;
    let credentials = config.credentials(machine)?;
    let folder = Rc::new(Folder::take(dir, &config, machine)?);
    if plan != remembered_plan(dir) {
        remember_plan(dir, &plan)?;
    }
    let config_path = lasting(config_path.canonicalize()?);
    let launcher =
        Launcher { weir: std::env::current_exe()?, command: own_command()?, local_cluster, is_temporary, file };

    // A store opens a file for each extent in use, and a worker a socket for each other worker.
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;

    let ending = real::run_as(&folder.path, credentials, async |host| {
        let address = machine.address(Role::Machine);
        let listener = real::listen_on(&address, config.security.is_some()).await.with_context(|| {
            format!("cannot listen on {address}: stop what uses that port, or change `host` or `ports.console`")
        })?;
        tracing::info!("machine {name} is starting {} processes; its console is on {address}", machine.nodes().count());
        let site = Rc::new(Site::new(&host, &launcher, &plan, name, folder.clone(), config_path)?);
        tokio::select! {
            outcome = console(site.clone(), listener.into_std()?) => outcome.map(|()| None),
            ending = converge::supervise(&site, &folder, &launcher, plan) => Ok(Some(ending)),
            never = site.follow_programs() => match never {},
            never = site.follow_moves() => match never {},
            never = site.watch_bucket() => match never {},
            () = trim_logs(&folder, &site) => Ok(None),
        }
    });
    match ending? {
        Some(Ending::Restart(restart)) => Err(restart::start_again(&launcher, restart)).context("cannot restart"),
        Some(Ending::WrongVersion(wrong)) => Err(wrong.into()),
        Some(Ending::Removed) => Err(removed(name)),
        Some(Ending::Unknown) => {
            bail!("the cluster has no machine {name}, whatever cluster.toml says: run `weir add {name}`")
        }
        None => Ok(()),
    }
}

fn check_host(config: &Config, Machine { host, .. }: &Machine) -> Result<()> {
    let found = real::run(".".as_ref(), async |_| real::interfaces_of(host, config.security.is_some()).await);
    found.map(drop).with_context(|| format!("cannot listen on {host}"))
}

/// A machine that knows of no cluster yet may found one, with the outside systems of its `file`.
fn check_first_connections(file: &Config, dir: &Path) -> Result<()> {
    if crate::config::remembered_version(dir).is_some() { Ok(()) } else { file.check_clear_text(&Default::default()) }
}

/// Fails if [`run`] would, or if the machine could not take part in its cluster, which is running. It changes nothing.
pub fn check(config_path: &Path, name: &str, dir: &Path, is_insecure: bool) -> Result<()> {
    let file = Config::load(config_path)?;
    Owner::new(&file, name).check(dir)?;
    let config = file.following(&first_plan(&file, name, dir)?);
    let machine = config.machine(name)?;
    if !is_insecure {
        config.check_exposure(machine)?;
        check_first_connections(&file, dir)?;
    }
    check_host(&config, machine)?;
    let answer = real::run_as(".".as_ref(), config.credentials(machine)?, async |host| {
        let voters = Voters::of(&host, &config.tool());
        let ask = async { (converge::next_plan(&host, &voters, None).await, voters.query(ListBuilds).await) };
        host.timeout(ADDED_PATIENCE, ask).await
    });
    let (plan, builds) =
        answer.ok().context("the voters do not answer this `weir`: it may have another format, or credentials")?;
    Versions::own().check(plan.version)?;
    let builds = builds?;
    check_rolling_upgrade(plan.version, builds.machines.into_values().flatten(), || builds.program)?;
    builds.program.map_or(Ok(()), |program| weir::program::check_fit(Some(program), Versions::own()))
}

/// The plan to start with. Only a machine that was added, and has not yet heard of itself, needs a quorum for that.
fn first_plan(file: &Config, name: &str, dir: &Path) -> Result<Plan> {
    remembered_version(dir).map_or(Ok(()), |version| Versions::own().check(version))?;
    let mut plan = remembered_plan(dir);
    if plan.wanted.machine(name).is_none()
        && let Err(unknown) = file.machine(name)
    {
        tracing::info!("asking the voters whether `{name}` was added");
        let folder = file.security.as_ref().map(|security| security.credentials.join(name));
        let credentials = folder.as_deref().map(Credentials::load).transpose().with_context(|| unknown.to_string())?;
        let answer = real::run_as(".".as_ref(), credentials, async |host| {
            let voters = Voters::of(&host, &file.tool());
            // A vote may have moved to this machine, and then a quorum may be waiting for it.
            let hearsay = file.plan_after_moves(&host, name).await.inspect(|plan| voters.learn(&plan.membership));
            let answer = host.timeout(ADDED_PATIENCE, converge::next_plan(&host, &voters, None)).await;
            answer.ok().or(hearsay.filter(|plan| plan.wanted.machine(name).is_some()))
        });
        let Some(answer) = answer else { bail!("{unknown}. If it was added, try again once the cluster has a quorum") };
        plan = answer;
    }
    if plan.wanted.duty_of(name) == Duty::Removed { Err(removed(name)) } else { Ok(plan) }
}

fn removed(name: &str) -> anyhow::Error {
    anyhow::anyhow!("{name} has been removed from the cluster: stop starting it, and delete its folder")
}

/// Makes `dir` the folder of a founding machine. This is done once for each, before the cluster first runs.
///
/// It is a step of its own because a voter that formatted itself after losing its disk could help to elect a leader
/// that lacks committed changes.
pub fn format(config: &Config, name: &str, dir: &Path) -> Result<()> {
    config.check_survival()?;
    let machine = config.machine(name)?;
    // What is wrong with a folder that has been used matters more, and a wrong file makes none.
    Owner::new(config, name).check(dir)?;
    if !is_folder(dir) {
        config.check_founding_voters()?;
    }
    let folder = Folder::take(dir, config, machine)?;
    folder::handing_over(dir, format_taken(config, machine, dir, &folder))
}

fn format_taken(config: &Config, machine: &Machine, dir: &Path, folder: &Folder) -> Result<()> {
    ensure!(
        !remembered_plan(dir).is_founded(),
        "cannot format {}: its machine has run in a cluster. Just start it with `weir machine`",
        dir.display()
    );
    let Some(voter) = config.voter(machine) else { return Ok(()) };
    let home = folder.path.join(Role::Meta.name());
    ensure!(
        !ownership::holds_data(&home)?,
        "cannot format {}: the folder already holds a voter, which was formatted or started before. Nothing was changed. \
         Only if the cluster has never run, empty the folder and format it again",
        dir.display()
    );
    config.check_founding_voters()?;
    remember_founding(dir, &config.founding()?)?;
    real::run(&home, async |host| weir_meta::format(&host, &voter).await)
        .with_context(|| format!("cannot format {}", dir.display()))
}

/// Makes `dir` the folder of `machine`, with an empty one for each of its processes.
pub(crate) fn make_folder(config: &Config, machine: &Machine, dir: &Path) -> Result<()> {
    Folder::take(dir, config, machine).map(drop)
}

/// What this machine was started from.
struct Launcher {
    /// Where its program lay.
    weir: PathBuf,
    /// The path by which that was started.
    command: PathBuf,
    /// Where the folder of its cluster was, if that is a local one.
    local_cluster: Option<PathBuf>,
    is_temporary: bool,
    /// What `cluster.toml` held when this machine started.
    file: Config,
}

/// How `site` starts `node`.
fn program(site: &Rc<Site>, node: Node) -> Program {
    let (config, machine) = (site.config(), site.machine());
    let (role, redirections) = (node.role.name().into(), site.redirections.path());
    if matches!(node.role, Role::Coordinator | Role::Worker) {
        let code = Code::Job(site.clone(), Box::new(launch(&config, &machine, node)));
        return Program { node, code, arguments: vec![role], redirections };
    }
    Program {
        node,
        code: Code::Weir(site.clone()),
        arguments: vec![role, "--name".into(), (&machine.name).into()],
        redirections,
    }
}

fn launch(config: &Config, machine: &Machine, node: Node) -> weir::Launch {
    let identity = config.identity(machine, node).expect("a job's processes join the cluster");
    config.launch(identity, config.credentials_folder(machine))
}

async fn trim_logs(folder: &Folder, site: &Site) {
    loop {
        let added = site.added_processes().into_iter().map(|process| process.name);
        for name in site.machine().nodes().chain([Role::Machine.into()]).map(Node::name).chain(added) {
            if let Err(error) = folder::trim_log(&folder.present_path(), &name) {
                tracing::warn!("cannot set aside the log of {name}: {error}");
            }
        }
        tokio::time::sleep(LOG_CHECK_INTERVAL).await;
    }
}
