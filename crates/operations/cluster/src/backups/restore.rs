//! What restoring a real machine and restoring a local cluster have in common.

use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use weir::program::OWN_IMAGE;
use weir::{Connections, S3Objects};
use weir_backup::{Backup, Heir, Place, Restore, Summary};
use weir_catalog::JobQuery;
use weir_catalog::job::{JobRelease, Program, Release};
use weir_catalog::jobs::JobId;
use weir_catalog::plan::Duty;
use weir_catalog::settings::Found;
use weir_runtime::{Durability, real};

use super::systems::{Shared, Systems};
use crate::config::{remember_founding, remember_plan};
use crate::machine::{Succession, copy_of, digest_of, id_of_folder, is_obsolete};
use crate::{Config, Machine, Role, Settings, computer};

/// Why a backup that was final is not taken so.
pub const COPY_OF_FINAL: &str = "This is a copy of a final backup, and cannot show that no cluster has gone on from \
    that. If none has, and none will, restore it with --nothing-lost";

/// What the operator says of a restore.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// The time to go back to, in milliseconds since 1970. Without it, the newest moment is restored.
    pub at_ms: Option<i64>,
    /// Where the outside systems are now. A section that is left out stays as in the backup.
    pub connections: Connections,
    /// The cluster that was backed up is gone for good, so the new one may have its bucket, its database and its groups.
    pub takes_over: bool,
    /// Offsets and epochs jump even if the backup is a final one.
    pub jumps: bool,
    /// See [`Heir::is_drill`].
    pub is_drill: bool,
    /// Nobody has gone on from the final backup that this is a copy of, and nobody will.
    pub trusts_copy: bool,
    /// The backup may lack objects that the original's bucket had lost.
    pub accepts_lost_objects: bool,
}

impl RestoreOptions {
    /// `is_deleted` says whether this computer has shown that the original is.
    pub(crate) fn heir(&self, backup: &Backup, attempt: u64, is_deleted: bool) -> Heir {
        let RestoreOptions { takes_over, jumps, is_drill, trusts_copy, accepts_lost_objects, .. } = *self;
        let register = computer::register(backup.host(), backup.cluster().realm().mark());
        Heir {
            takes_over,
            replaces: takes_over || is_deleted && !self.is_rehearsal(backup),
            jumps,
            is_drill,
            trusts_copy,
            accepts_lost_objects,
            attempt,
            register,
        }
    }

    /// Whether the new cluster is only a trial: a drill, or not the restore that the original's clients are waiting for.
    fn is_rehearsal(&self, backup: &Backup) -> bool {
        let is_doubted = backup.is_copy_of_final() && !self.trusts_copy;
        self.is_drill || is_doubted || backup.awaits_successor() && (self.jumps || backup.is_older())
    }
}

/// Whether one of the real machines of `config` listens where the original did, so that its clients will find it.
fn is_in_place(backup: &Backup, config: &Config) -> bool {
    let original = backup.catalog().plan.wanted.machines.iter().filter(|it| it.duty != Duty::Removed);
    let mut brokers = original.map(Machine::described_in).filter(|it| it.roles.contains(&Role::Log));
    let own = config.addresses(Role::Log);
    backup.circumstances().folder.is_none() && brokers.any(|it| own.contains(&it.address(Role::Log)))
}

/// Whether the job's program cannot run beside this release. Only its copy in the machine's folder `dir` can tell.
fn has_obsolete_program(backup: &Backup, dir: &Path) -> bool {
    let Release { program, next, .. } = JobRelease.answer_for(JobId::FIRST, backup.catalog());
    let mut copies = program.iter().chain(&next).flat_map(|program| copy_of(program, dir));
    copies.any(|copy| is_obsolete(&copy).unwrap_or(false))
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
    /// The group in Kafka that it has got in place of the original's.
    pub own_group: Option<String>,
    /// Whether [`COPY_OF_FINAL`] applies.
    pub is_doubted: bool,
    /// Whether the job's program is too old to run, so that the job waits for another.
    pub awaits_upgrade: bool,
    /// Whether an earlier run of the command had done all of this.
    pub is_repeat: bool,
}

/// A restore of some of a cluster's machines that nothing speaks against.
pub(crate) struct Filling<'a> {
    backup: &'a Backup,
    restore: Restore<'a>,
    founding: Found,
    machines: Vec<(&'a Machine, PathBuf)>,
    voters: Vec<(weir_meta::Settings, PathBuf)>,
    /// The job's, if these machines fill it.
    bucket: Option<Place>,
    /// What the new cluster would take from others, unless the operator has allowed that.
    shared: Vec<Shared>,
    own_group: Option<String>,
    is_doubted: bool,
    keeps_machines: bool,
}

impl<'a> Filling<'a> {
    /// Changes nothing yet. `machines` are those of `config` that lie on this computer, with their folders.
    ///
    /// If it `keeps_machines`, `config` follows the plan in the backup, and so does the new cluster.
    pub async fn plan(
        backup: &'a Backup,
        config: &Config,
        machines: Vec<(&'a Machine, PathBuf)>,
        given: &Connections,
        heir: Heir,
        keeps_machines: bool,
    ) -> Result<Filling<'a>> {
        ensure!(
            config.id == backup.cluster(),
            "cluster.toml describes another cluster than the backup's. Nothing was changed. Write one for this backup \
             with `weir configure --from`"
        );
        ensure!(
            config.security.is_some() || !backup.circumstances().is_secured,
            "the cluster was secured, and this cluster.toml is not. Nothing was changed. Run `weir credentials create \
             --from OLD_CREDENTIALS`, which keeps the clients' logins"
        );
        ensure!(
            config.workers() > 0 || backup.catalog().plan.wanted.workers() == 0,
            "the backup has a job, which needs at least one worker. Nothing was changed"
        );
        let kept = backup.catalog().plan.settings.as_ref().context("the cluster was never founded")?;
        let (settings, original) = Settings::from_catalog(kept);
        let latest = Settings::from_catalog(backup.newest_catalog().plan.settings.as_ref().unwrap_or(kept)).1;
        let systems = Systems { original, latest, catalog: backup.catalog() };
        let stores = config.machines_with(Role::Store).map(|it| (it.name.clone(), it.address(Role::Store))).collect();
        let found = |connections: &Connections| {
            let mut founding = Found { settings: kept.clone(), ..config.founding()? };
            if keeps_machines {
                founding.machines = backup.catalog().plan.wanted.machines.clone();
            }
            if *connections != systems.original {
                let changed = Config { connections: connections.clone(), ..config.clone() };
                changed.check()?;
                changed.check_clear_text(&systems.original)?;
                founding.settings.job = settings.to_catalog(connections).job;
            }
            // Another network may have the same addresses, so they are reason to jump later, but not to take a group.
            let heir = Heir { replaces: heir.replaces || is_in_place(backup, config), ..heir.clone() };
            let restore = Restore::new(backup, founding.clone(), &stores, systems.left_by(connections), heir)?;
            anyhow::Ok((restore, founding))
        };

        let (mut connections, mut own_group) = (systems.replaced_by(given)?, None);
        ensure!(
            backup.catalog().plan.jobs.is_empty() || connections.kafka.is_none() && connections.postgres.is_none(),
            "the backup has several jobs, which need Weir's own log and ledger. Nothing was changed"
        );
        let (mut restore, mut founding) = found(&connections)?;
        crate::added_jobs::check_placed(&backup.catalog().plan, restore.plan())?;
        let keeps_group = match systems.shared_group(&connections) {
            None => true,
            Some(Shared::WithOriginal(_)) => heir.replaces || restore.is_unrivalled(),
            Some(Shared::WithForerunner(_)) => heir.takes_over,
        };
        if !keeps_group {
            connections = systems.with_own_group(connections, restore.mark(), !heir.jumps);
            own_group = connections.kafka.as_ref().and_then(|kafka| kafka.group.clone());
            (restore, founding) = found(&connections)?;
        }

        let voters = Vec::from_iter(machines.iter().filter_map(|(it, dir)| Some((config.voter(it)?, dir.clone()))));
        let s3 = connections.s3.as_ref().filter(|_| voters.iter().any(|(voter, _)| voter.slot == 0));
        let bucket = s3.map(|s3| Place::bucket(backup.host(), Rc::new(S3Objects::new(s3))));
        let shared = if heir.takes_over { Vec::new() } else { systems.shared(&connections) };
        let is_doubted = backup.is_copy_of_final() && !backup.is_older() && !heir.trusts_copy && !heir.jumps;
        let filling = Filling {
            backup,
            restore,
            founding,
            voters,
            machines,
            bucket,
            shared,
            own_group,
            is_doubted,
            keeps_machines,
        };
        filling.allow(filling.restore.foresee(&filling.slots()).await?).await?;
        if let Some(&slot) = filling.slots().first() {
            filling.restore.check_numbers(slot).await?;
        }
        Ok(filling)
    }

    fn slots(&self) -> Vec<usize> {
        self.voters.iter().map(|(voter, _)| voter.slot).collect()
    }

    /// Unless it was closed for this very restore, the original may still run, and a rehearsal must not harm it.
    async fn allow(&self, succession: Succession) -> Result<()> {
        let taken = self.shared.iter().find_map(|shared| match *shared {
            Shared::WithOriginal(kind) => (succession == Succession::AfterLoss).then_some(kind),
            Shared::WithForerunner(kind) => Some(kind),
        });
        if let Some(kind) = taken {
            let doubt = if self.is_doubted { format!(". {COPY_OF_FINAL}") } else { String::new() };
            bail!(
                "the restored job would take its {kind} away from any cluster that still uses it. Nothing was changed. \
                 If the original is gone for good, add --take-over. For a rehearsal, name another {kind} with \
                 --connections{doubt}"
            );
        }
        let Some(bucket) = &self.bucket else { return Ok(()) };
        self.restore.check_bucket(bucket, succession).await
    }

    /// Fills the machines' folders, in which each process has an empty one of its own.
    pub async fn fill(self) -> Result<Restored> {
        // The others fetch them from the first.
        self.write_programs(&self.machines[0].1).await?;
        let awaits_upgrade = has_obsolete_program(self.backup, &self.machines[0].1);
        let stores = self.machines.iter().filter(|(machine, _)| machine.roles.contains(&Role::Store));
        let stores = stores.map(|(machine, dir)| (machine.name.as_str(), real::folder(&dir.join(Role::Store.name()))));
        self.restore.fill_stores(&Vec::from_iter(stores)).await?;
        if let Some(bucket) = &self.bucket {
            self.restore.fill_bucket(bucket).await?;
        }
        // This comes late, so that a restore which fails leaves a final backup to the next.
        let succession = self.restore.claim(&self.slots()).await?;
        self.allow(succession).await?;
        let reserved = match self.slots().first() {
            Some(&slot) => self.restore.reserve(succession, slot).await,
            None => Default::default(),
        };
        for (voter, dir) in &self.voters {
            id_of_folder(&dir.join(Role::Meta.name()))?;
            self.restore.fill_voter(real::folder(&dir.join(Role::Meta.name())), voter, succession, reserved).await?;
            remember_founding(dir, &self.founding)?;
        }
        // Only the plan says which machines there are, and where the votes have moved.
        for (_, dir) in self.machines.iter().filter(|_| self.keeps_machines) {
            remember_plan(dir, self.restore.plan())?;
        }
        let succession = (!self.voters.is_empty()).then_some(succession);
        let Filling { backup, restore, own_group, is_doubted, .. } = self;
        Ok(Restored {
            summary: backup.summary(),
            succession,
            mark: restore.mark(),
            own_group,
            is_doubted,
            awaits_upgrade,
            is_repeat: false,
        })
    }

    async fn write_programs(&self, dir: &Path) -> Result<()> {
        // A machine copies the running `weir` by itself.
        let own = digest_of(OWN_IMAGE.as_ref())?;
        // Programs that were deployed from different folders may share a copy.
        let is_lacking =
            |program: &Program| program.digest != own && !copy_of(program, dir).is_ok_and(|it| it.exists());
        for program in self.backup.programs().filter(is_lacking) {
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
