//! What restoring a real machine and restoring a local cluster have in common.

use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use weir::program::OWN_IMAGE;
use weir::{Connections, S3Objects};
use weir_backup::{Backup, Restore, Summary};
use weir_catalog::settings::Found;
use weir_runtime::{Durability, real};

use crate::config::remember_founding;
use crate::machine::{Succession, copy_of, digest_of};
use crate::{Config, Machine, Role, Settings};

/// What the operator says of a restore.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// Where the outside systems are now. A section that is left out stays as in the backup.
    pub connections: Connections,
    /// The cluster that was backed up is gone for good, so the new one may have its bucket and its database.
    pub takes_over: bool,
    /// Offsets and epochs jump even if the backup is a final one.
    pub jumps: bool,
}

/// What a restore has made.
#[derive(Clone, Debug)]
pub struct Restored {
    /// What the new cluster has.
    pub summary: Summary,
    /// Whether it jumps. Only a voter's machine knows.
    pub succession: Option<Succession>,
    /// See [`Restore::mark`].
    pub mark: u64,
}

/// A restore of some of a cluster's machines that nothing speaks against.
pub(crate) struct Filling<'a> {
    backup: &'a Backup,
    restore: Restore<'a>,
    founding: Found,
    machines: Vec<(&'a Machine, PathBuf)>,
    voters: Vec<(weir_meta::Settings, PathBuf)>,
    connections: Connections,
    /// What the new cluster would take from the original, unless the operator has allowed that.
    shared: Option<&'static str>,
}

impl<'a> Filling<'a> {
    /// Changes nothing yet. `machines` are those of `config` that lie on this computer, with their folders.
    pub async fn plan(
        backup: &'a Backup,
        config: &Config,
        machines: Vec<(&'a Machine, PathBuf)>,
        options: &RestoreOptions,
    ) -> Result<Filling<'a>> {
        ensure!(
            config.id == backup.cluster(),
            "cluster.toml describes another cluster than the backup's. Nothing was changed. Write one for this backup \
             with `weir configure --from`"
        );
        ensure!(
            config.security.is_some() || !backup.circumstances().is_secured,
            "the cluster was secured, and this cluster.toml is not. Nothing was changed. Run `weir credentials create`"
        );
        let mut shared_settings = backup.catalog().plan.settings.clone().context("the cluster was never founded")?;
        let (settings, original) = Settings::from_catalog(&shared_settings);
        let connections = replace_connections(&original, &options.connections)?;
        if connections != original {
            Config { connections: connections.clone(), ..config.clone() }.check()?;
            shared_settings.job = settings.to_catalog(&connections).job;
        }
        ensure!(
            config.workers() > 0 || backup.catalog().plan.wanted.workers() == 0,
            "the backup has a job, which needs at least one worker. Nothing was changed"
        );

        let stores = config.machines_with(Role::Store).map(|it| (it.name.clone(), it.address(Role::Store))).collect();
        let founding = Found { settings: shared_settings, ..config.founding()? };
        let mut restore = Restore::new(backup, founding.clone(), &stores, options.takes_over)?;
        if options.jumps {
            restore.jump();
        }
        let voters = machines.iter().filter_map(|(it, dir)| Some((config.voter(it)?, dir.clone())));
        let shared = shared_system(&original, &connections).filter(|_| !options.takes_over);
        let filling = Filling { backup, restore, founding, voters: voters.collect(), machines, connections, shared };
        filling.allow(filling.restore.foresee(&filling.slots()).await?)?;
        Ok(filling)
    }

    fn slots(&self) -> Vec<usize> {
        self.voters.iter().map(|(voter, _)| voter.slot).collect()
    }

    /// Unless it was closed for this very restore, the original may still run, and a rehearsal must not harm it.
    fn allow(&self, succession: Succession) -> Result<()> {
        let Some(shared) = self.shared.filter(|_| succession == Succession::AfterLoss) else { return Ok(()) };
        bail!(
            "the restored job would take its {shared} away from any cluster that still uses it. Nothing was changed. If \
             the original is gone for good, add --take-over. For a rehearsal, name another {shared} with --connections"
        )
    }

    /// Fills the machines' folders, in which each process has an empty one of its own.
    pub async fn fill(self) -> Result<Restored> {
        let stores = self.machines.iter().filter(|(machine, _)| machine.roles.contains(&Role::Store));
        let stores = stores.map(|(machine, dir)| (machine.name.as_str(), real::folder(&dir.join(Role::Store.name()))));
        self.restore.fill_stores(&Vec::from_iter(stores)).await?;
        // The others fetch them from the first.
        self.write_programs(&self.machines[0].1).await?;
        if let Some(s3) = self.connections.s3.as_ref().filter(|_| self.slots().contains(&0)) {
            self.restore.fill_bucket(Rc::new(S3Objects::new(s3))).await?;
        }
        // This comes late, so that a restore which fails leaves a final backup to the next.
        let succession = self.restore.claim(&self.slots()).await?;
        self.allow(succession)?;
        for (voter, dir) in &self.voters {
            self.restore.fill_voter(real::folder(&dir.join(Role::Meta.name())), voter, succession).await?;
            remember_founding(dir, &self.founding)?;
        }
        let succession = (!self.voters.is_empty()).then_some(succession);
        Ok(Restored { summary: self.backup.summary(), succession, mark: self.restore.mark() })
    }

    async fn write_programs(&self, dir: &Path) -> Result<()> {
        // A machine copies the running `weir` by itself.
        let own = digest_of(OWN_IMAGE.as_ref())?;
        for program in self.backup.programs().filter(|program| program.digest != own) {
            let (file, copy) = (self.backup.read_program(&program).await?, copy_of(&program, dir)?);
            let (folder, name) = copy.parent().zip(copy.file_name()).expect("a copy lies in a folder");
            std::fs::create_dir_all(folder)?;
            real::folder(folder).create(&name.to_string_lossy()).await?.append(vec![file], Durability::Synced).await?;
            crate::private::restrict(&copy)?;
            copy.ancestors().take(3).try_for_each(crate::sync_parent)?;
        }
        Ok(())
    }
}

/// A checkpoint means something only to the systems that it was made with, so none can be added.
fn replace_connections(original: &Connections, given: &Connections) -> Result<Connections> {
    fn replace<T: Clone>(name: &str, original: &Option<T>, given: &Option<T>) -> Result<Option<T>> {
        ensure!(original.is_some() || given.is_none(), "the job had no `{name}`, and a restore cannot give it one");
        Ok(given.clone().or(original.clone()))
    }
    Ok(Connections {
        kafka: replace("kafka", &original.kafka, &given.kafka)?,
        postgres: replace("postgres", &original.postgres, &given.postgres)?,
        s3: replace("s3", &original.s3, &given.s3)?,
    })
}

/// One server may have several addresses, so those are not compared.
fn shared_system(original: &Connections, new: &Connections) -> Option<&'static str> {
    let [buckets, databases] = [
        |it: &Connections| it.s3.as_ref().map(|s3| format!("{}/{}", s3.bucket, s3.prefix.trim_matches('/'))),
        |it: &Connections| it.postgres.as_ref().map(|postgres| postgres.database.clone()),
    ]
    .map(|name| name(original).is_some() && name(original) == name(new));
    buckets.then_some("bucket").or(databases.then_some("database"))
}
