//! A machine's turn in a rolling restart.
//!
//! The supervisor replaces itself with a new run of its program, and so takes up new addresses or a new build of Weir.

use std::future::pending;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use weir_catalog::plan::{Restarted, Revision};
use weir_meta::{Identity, Meta};

use super::{Launcher, Site};
use crate::{Config, Role, Status};

/// Tells the new run which restart it comes of. A machine that crashes and so loses this just restarts once more.
const RESTART_VARIABLE: &str = "WEIR_RESTARTED_FOR";
/// Longer than the voters take to notice that a process is gone, so the old run cannot be taken for the new.
const SETTLING: Duration = Duration::from_secs(1);
const CHECK_PAUSE: Duration = Duration::from_millis(300);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);

/// Returns when the machine should carry out `restart`. If it has done so, it passes the turn on instead.
pub(super) async fn take_turn(site: &Site, restart: Option<Revision>) -> Revision {
    let Some(restart) = restart else { return pending().await };
    if std::env::var(RESTART_VARIABLE).is_ok_and(|done| done == restart.0.to_string()) {
        site.host.sleep(SETTLING).await;
        until_whole(site, |status| !status.ailments.contains_key(&site.machine().name)).await;
        let config = site.config();
        let meta = Meta::join(&site.host, Identity::tool(config.id, config.addresses(Role::Meta))).await;
        meta.execute(Restarted { machine: site.machine().name, restart }).await;
        site.host.spawn(meta.leave()).detach();
        return pending().await;
    }
    while let Err(error) = Config::load(&site.config_path) {
        tracing::error!("this machine holds up a rolling restart, since it would not start again: {error:#}");
        site.host.sleep(COMPLAINT_PAUSE).await;
    }
    // A process of its own that does not run may be waiting for just this.
    until_whole(site, |_| true).await;
    if let Err(error) = site.programs.keep_own_image().await {
        tracing::warn!("if `weir` has been replaced, this machine will lack the job's program: {error:#}");
    }
    restart
}

async fn until_whole(site: &Site, is_ready: impl Fn(&Status) -> bool) {
    loop {
        let status = site.status().await;
        if status.is_whole() && status.unready_stores == 0 && is_ready(&status) {
            return;
        }
        site.host.sleep(CHECK_PAUSE).await;
    }
}

/// Becomes a new run of this program. It returns only if that fails.
pub(super) fn start_again(launcher: &Launcher, restart: Revision) -> std::io::Error {
    tracing::info!("restarting, as the plan asks");
    Command::new(&launcher.weir).args(std::env::args_os().skip(1)).env(RESTART_VARIABLE, restart.0.to_string()).exec()
}
