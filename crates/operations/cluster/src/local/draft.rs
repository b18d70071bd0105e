//! A local cluster that is being made.
//!
//! Its description is written first, under another name, and is renamed last. So a draft that is still there says
//! which folders a command made before it was killed, and that no machine was ever started from them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::{CONFIG_FILE, HOST, Layout, LocalCluster, ports};
use crate::config::remembered_plan;
use crate::{Config, Machine, Security, Spread};

const DRAFT_FILE: &str = "cluster.toml.unfinished";

/// Makes `dir` ready for a new cluster. Gives its real path, and a lock that keeps other commands out.
pub(super) fn take_folder(dir: &Path) -> Result<(PathBuf, fs::File)> {
    let is_machine = dir.is_dir() && crate::machine::holds_machine(dir)?;
    ensure!(!is_machine, "{} holds a machine: choose another folder", dir.display());
    crate::private::adopt_folder(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    // Another command's draft must not be taken for one that was given up.
    let turn = fs::File::open(dir)?;
    turn.lock()?;
    ensure!(!LocalCluster::exists(dir), "{} already holds a cluster: choose another folder", dir.display());
    discard(dir)?;
    let dir = dir.canonicalize()?;
    crate::sync_parent(&dir)?;
    Ok((dir, turn))
}

/// A new cluster in `dir`, on ports that are free, and that none of the `avoided` machines has.
pub(super) fn describe(
    dir: &Path,
    layout: &Layout,
    spread: Spread,
    avoided: &[Machine],
    added_ports: u32,
) -> Result<Config> {
    let hosts = vec![HOST.to_owned(); layout.machines.into()];
    let mut config = Config::spread(&hosts, layout.workers, spread, layout.settings.clone())?;
    config.connections = layout.connections.clone();
    for mut machine in std::mem::take(&mut config.machines) {
        ports::assign(dir, &mut machine, &[&config.machines, avoided].concat(), added_ports)?;
        config.machines.push(machine);
    }
    config.check_survival()?;
    config.check_clear_text(&Default::default())?;

    config.security = layout.is_secure.then(Security::default);
    if let Some(used) = folders(&config, dir).find(|dir| dir.exists()) {
        bail!("{} exists, but {CONFIG_FILE} does not: put that back, or choose another folder", used.display());
    }
    Ok(config)
}

/// All that is made in `dir` for `config`.
fn folders(config: &Config, dir: &Path) -> impl Iterator<Item = PathBuf> {
    let machines = config.machines.iter().map(|machine| dir.join(&machine.name));
    machines.chain(config.security.iter().map(|security| dir.join(&security.credentials)))
}

/// None of its [`folders`] may exist yet.
pub(super) fn begin(config: &Config, dir: &Path) -> Result<()> {
    config.save(&dir.join(DRAFT_FILE))
}

pub(super) fn finish(dir: &Path) -> Result<()> {
    fs::rename(dir.join(DRAFT_FILE), dir.join(CONFIG_FILE))?;
    Ok(crate::sync_parent(&dir.join(CONFIG_FILE))?)
}

/// Deletes what an earlier command began in `dir`, if one did.
pub(super) fn discard(dir: &Path) -> Result<()> {
    let path = dir.join(DRAFT_FILE);
    if !path.exists() {
        return Ok(());
    }
    // One that was cut short has no folders yet.
    let made: Vec<_> = Config::load(&path).map(|config| folders(&config, dir).collect()).unwrap_or_default();
    // Somebody may have put real folders there since.
    if made.iter().any(|folder| remembered_plan(folder).is_founded()) {
        return Ok(());
    }
    for folder in made.iter().filter(|folder| folder.exists()) {
        fs::remove_dir_all(folder).with_context(|| format!("cannot delete the unfinished {}", folder.display()))?;
    }
    crate::sync_parent(&path)?;
    Ok(fs::remove_file(&path)?)
}
