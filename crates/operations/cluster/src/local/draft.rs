//! A local cluster that is being made.
//!
//! Its description is written first, under another name, and is renamed last. So a draft that is still there says
//! which folders a command made before it was killed, and that no machine was ever started from them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::CONFIG_FILE;
use crate::Config;
use crate::config::remembered_plan;

const DRAFT_FILE: &str = "cluster.toml.unfinished";

/// All that is made in `dir` for `config`.
pub(super) fn folders(config: &Config, dir: &Path) -> impl Iterator<Item = PathBuf> {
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
