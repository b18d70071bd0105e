//! A machine's turn in a rolling restart.
//!
//! The supervisor replaces itself with a new run of its program, and so takes up a new build of Weir.

use std::collections::BTreeMap;
use std::ffi::{CString, OsString, c_char};
use std::future::pending;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir_catalog::plan::{Restarted, Revision};
use weir_meta::Meta;

use super::requests::ANSWER_PATIENCE;
use super::{Launcher, Site};
use crate::Status;

/// Tells the new run which restart it comes of. A machine that crashes and so loses this just restarts once more.
const RESTART_VARIABLE: &str = "WEIR_RESTARTED_FOR";
/// Longer than the voters take to notice that a process is gone, so the old run cannot be taken for the new.
const SETTLING: Duration = Duration::from_secs(1);
const CHECK_PAUSE: Duration = Duration::from_millis(300);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(3);
const REHEARSAL_PATIENCE: Duration = Duration::from_secs(60);

/// Returns when the machine should carry out `restart`. If it has done so, it passes the turn on instead.
pub(super) async fn take_turn(site: &Site, launcher: &Launcher, restart: Option<Revision>) -> Revision {
    site.restart_hindrance.take();
    let Some(restart) = restart else { return pending().await };
    if std::env::var(RESTART_VARIABLE).is_ok_and(|done| done == restart.0.to_string()) {
        site.host.sleep(SETTLING).await;
        until_whole(site, |status| !status.ailments.contains_key(&site.machine().name)).await;
        let config = site.config();
        let meta = Meta::join(&site.host, config.tool()).await;
        meta.execute(Restarted { machine: site.machine().name, restart }).await;
        site.host.spawn(meta.leave()).detach();
        return pending().await;
    }
    loop {
        let Err(error) = prepare(site, launcher).await else { return restart };
        let hindrance = format!("the rolling restart is held up, since the machine would not start again: {error:#}");
        tracing::error!("{hindrance}");
        site.restart_hindrance.replace(Some(hindrance));
        site.host.sleep(COMPLAINT_PAUSE).await;
    }
}

async fn prepare(site: &Site, launcher: &Launcher) -> Result<()> {
    site.keep_own_image(&launcher.command).await.context("the job needs the `weir` that runs now")?;
    // The machine still takes changes meanwhile, since one that is under way may send it another.
    if !site.requests.are_answered() {
        tracing::info!("the rolling restart waits for the changes that this machine has yet to answer");
    }
    let deadline = site.host.now() + ANSWER_PATIENCE;
    // A process of its own that does not run may be waiting for just this.
    until_whole(site, |_| site.requests.are_answered() || site.host.now() > deadline).await;
    rehearse(site, launcher).await
}

/// Answers the last changes, and says whether the cluster can still spare the machine. If not, that carries on.
pub(super) async fn take_leave(site: &Site) -> bool {
    site.requests.close(&site.host).await;
    // That may have taken minutes, and just because another machine has failed.
    let may_go = is_whole(site, &site.status().await);
    if !may_go {
        site.requests.reopen();
    }
    may_go
}

async fn until_whole(site: &Site, is_ready: impl Fn(&Status) -> bool) {
    loop {
        let status = site.status().await;
        if is_whole(site, &status) && is_ready(&status) {
            return;
        }
        site.host.sleep(CHECK_PAUSE).await;
    }
}

fn is_whole(site: &Site, status: &Status) -> bool {
    let plan = site.known_plan();
    let zone = plan.wanted.machine(&site.name).map_or("", |machine| &machine.zone);
    status.can_spare(zone) && status.unready_stores == 0
}

/// Only the `weir` that is installed now knows which formats it reads, so it is asked.
async fn rehearse(site: &Site, launcher: &Launcher) -> Result<()> {
    let (mut command, shown) = (tokio::process::Command::new(&launcher.command), launcher.command.display());
    command.arg("check-machine").args(launcher.arguments().skip(1)).stdin(Stdio::null()).kill_on_drop(true);
    let output = site.host.timeout(REHEARSAL_PATIENCE, command.output()).await;
    let output = output.with_context(|| format!("{shown} does not answer"))?;
    let output = output.with_context(|| format!("cannot run {shown}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{shown} says: {:.1000}", Vec::from_iter(said.lines()).join(" "));
    Ok(())
}

/// Becomes a new run of this program. It returns only if that fails.
pub(super) fn start_again(launcher: &Launcher, restart: Revision) -> std::io::Error {
    tracing::info!("restarting, as the plan asks");
    let mut variables = BTreeMap::from_iter(std::env::vars_os());
    variables.insert(RESTART_VARIABLE.into(), restart.0.to_string().into());
    let variables = variables.into_iter().map(|(name, value)| OsString::from_iter([name, "=".into(), value]));
    execute(std::iter::once(launcher.command.clone().into()).chain(launcher.arguments()), variables)
}

/// Replaces this process with the program that the first of `words` names.
///
/// The standard library's `exec` first makes SIGPIPE fatal again. Other threads still write to sockets then, so a
/// peer that had hung up would kill the machine.
#[expect(unsafe_code, reason = "neither the standard library nor rustix has an exec that leaves signals alone")]
fn execute(words: impl Iterator<Item = OsString>, variables: impl Iterator<Item = OsString>) -> std::io::Error {
    let terminated = |text: OsString| CString::new(text.into_vec()).expect("the system gave it, so it has no NUL");
    let (words, variables) = (Vec::from_iter(words.map(terminated)), Vec::from_iter(variables.map(terminated)));
    let pointers = |all: &[CString]| -> Vec<*const c_char> {
        all.iter().map(|text| text.as_ptr()).chain([std::ptr::null()]).collect()
    };
    // SAFETY: both lists end with a null pointer, and they and their strings outlive the call.
    unsafe { libc::execve(words[0].as_ptr(), pointers(&words).as_ptr(), pointers(&variables).as_ptr()) };
    std::io::Error::last_os_error()
}

impl Launcher {
    /// Those that it was started with, but for a local cluster's folder that has been renamed since.
    fn arguments(&self) -> impl Iterator<Item = OsString> {
        let folders = self.local_cluster.as_ref().zip(std::env::current_dir().ok());
        std::env::args_os().skip(1).map(move |word| {
            let moved =
                folders.as_ref().and_then(|(old, new)| Some(new.join(Path::new(&word).strip_prefix(old).ok()?)));
            moved.map_or(word, Into::into)
        })
    }
}

/// The path by which this process was started. A link on it may lead to another `weir` by the time of a restart.
pub fn own_command() -> std::io::Result<PathBuf> {
    let (file, word) = (std::env::current_exe()?, PathBuf::from(std::env::args_os().next().unwrap_or_default()));
    let candidates = match word.components().count() {
        1 => std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default()).map(|dir| dir.join(&word)).collect(),
        _ => vec![word],
    };
    let found = candidates.into_iter().find(|path| path.canonicalize().is_ok_and(|path| path == file));
    std::path::absolute(found.unwrap_or(file))
}
