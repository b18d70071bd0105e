//! `weir upgrade`, `weir skip-lost`, `weir savepoint` and `weir lookup`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf, absolute};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use weir::ask::{Origin, Question};
use weir::program::Vouched;
use weir_catalog::job::{Epoch, Refusal};
use weir_catalog::jobs::JobId;
use weir_cluster::Config;
use weir_cluster::job::{self, Found, Release, Upgraded};
use weir_cluster::machine::{copy_of, sql};
use weir_console::JobTarget;

use crate::output::say;
use crate::program::{find, rebuilt};

#[derive(Args)]
pub struct Upgrade {
    #[command(flatten)]
    target: JobTarget,
    /// The new .sql file or program. Every machine must have the same program at this path
    #[arg(long, value_name = "PATH", required_unless_present = "cancel")]
    job: Option<PathBuf>,
    /// Let the new program do without this state, source, sink or table, or a `past of NAME`. A state is then lost for good
    #[arg(long, value_name = "NAME")]
    drop: Vec<String>,
    /// Only say whether it would be accepted
    #[arg(long)]
    check: bool,
    /// Return while the old views of a job in SQL still serve. It switches by itself once the new ones are whole
    #[arg(long)]
    detach: bool,
    /// Give up the upgrade of a job in SQL whose old views still serve
    #[arg(long, conflicts_with_all = ["job", "drop", "check", "detach"])]
    cancel: bool,
}

/// The request that makes `file` a job's program.
pub fn upgrade_to(file: &Path) -> Result<job::Upgrade> {
    let path = absolute(file)?.to_str().context("the program's path is not UTF-8")?.to_owned();
    let statements = sql::is_sql(file).then(|| sql::read_statements(file)).transpose()?;
    Ok(job::Upgrade { path, drops: Default::default(), is_rehearsal: false, statements })
}

impl Upgrade {
    pub fn run(self) -> Result<()> {
        let client = self.target.client()?;
        let Some(file) = &self.job else {
            let epoch: Option<Epoch> = client.post("/api/upgrade/cancel", &())?;
            let epoch = epoch.context(
                "the upgrade is cancelled, but the job has completed no checkpoint since: see `weir status`",
            )?;
            return Ok(say!("The upgrade is cancelled, and the old job has completed {epoch}.")?);
        };
        let request =
            job::Upgrade { drops: self.drop.into_iter().collect(), is_rehearsal: self.check, ..upgrade_to(file)? };
        let Upgraded { digest, changes, outdated, absent, mut first_epoch, awaits_import, is_staged } =
            client.post("/api/upgrade", &request)?;
        say!("The program with the SHA-256 {digest} fits the job's state.")?;
        changes.added.iter().try_for_each(|name| say!("New: {name}"))?;
        changes.dropped.iter().try_for_each(|name| say!("Dropped: {name}"))?;
        if !outdated.is_empty() {
            say!(
                "These views keep the plan of an earlier release, with any of its mistakes that the changelog lists: {}. \
                 To build one again, change its statement, if only by an alias.",
                Vec::from_iter(outdated).join(", ")
            )?;
        }
        absent.iter().try_for_each(|name| say!("{name} is down. It needs the same file at {}.", request.path))?;
        if self.check {
            return Ok(say!("Nothing was changed.")?);
        }
        if awaits_import {
            return Ok(say!("The job is upgraded, and waits for its import.")?);
        }
        if is_staged {
            ensure!(
                first_epoch.take().is_some(),
                "the upgrade is staged, but the job has completed no checkpoint since: see `weir status`"
            );
            let name = self.target.added().map(|job| format!(" --name {job}")).unwrap_or_default();
            say!(
                "The old views serve until the new ones are whole. Until then, `weir upgrade --cancel{name}` goes back."
            )?;
            if self.detach {
                return Ok(());
            }
            while first_epoch.is_none() {
                first_epoch = client.post("/api/upgrade/await", &digest)?;
            }
        }
        let epoch =
            first_epoch.context("the job is upgraded, but has completed no checkpoint since: see `weir status`")?;
        Ok(say!("The job is upgraded, and has completed {epoch}.")?)
    }
}

#[derive(Args)]
pub struct SkipLost {
    #[command(flatten)]
    target: JobTarget,
    /// Each source that has lost records. That of a topic has the topic's name, in a job in SQL too
    #[arg(required = true)]
    sources: Vec<String>,
}

impl SkipLost {
    pub fn run(self) -> Result<()> {
        let gaps: Vec<job::LogGap> = self.target.client()?.post("/api/skip-lost", &json!(self.sources))?;
        let names = self.sources.join("` or `");
        ensure!(!gaps.is_empty(), "the job has no source `{names}` that has lost records, and skips none");
        for job::LogGap { topic, partition, first_offset: first, next_offset: next, epoch, .. } in gaps {
            say!(
                "From {epoch} on, the job lacks what is gone of offsets {first} to {} of partition {partition} of `{topic}`.",
                next - 1
            )?;
        }
        Ok(say!("The table log_gaps lists this.")?)
    }
}

#[derive(Subcommand)]
pub enum Savepoint {
    /// Keep a checkpoint that has all input so far, under a name
    Take {
        #[command(flatten)]
        savepoint: Named,
        /// Keep the latest checkpoint, whatever it lacks. For a job that cannot read the rest
        #[arg(long)]
        latest: bool,
    },
    /// Show the savepoints.
    List(JobTarget),
    /// Let go of a savepoint.
    Delete(Named),
    /// Write a savepoint to a new folder on this computer, for `weir import --savepoint`.
    Export {
        #[command(flatten)]
        savepoint: Named,
        /// The folder
        folder: PathBuf,
        /// A copy of the program that took it, or of the one that the job runs. For a savepoint of 0.1.0 or 0.2.0, either one rebuilt [default: wherever either was deployed from, or with --dir a machine's copy]
        #[arg(long, value_name = "PATH")]
        job: Option<PathBuf>,
        /// Refuse unless it has counted every record that the job's sources have
        #[arg(long)]
        complete: bool,
    },
}

#[derive(Args)]
pub struct Named {
    #[command(flatten)]
    target: JobTarget,
    /// The savepoint's name
    name: String,
}

impl Savepoint {
    pub fn run(self) -> Result<()> {
        match self {
            Savepoint::Take { savepoint: Named { target, name }, latest } => {
                let taken =
                    target.client()?.post("/api/savepoints/take", &json!({ "name": name, "latest": latest }))?;
                show_savepoint(&name, Some(taken))
            }
            Savepoint::List(target) => {
                let all: BTreeMap<String, _> = target.client()?.get("/api/savepoints")?;
                all.into_iter().try_for_each(|(name, taken)| show_savepoint(&name, taken))
            }
            Savepoint::Delete(Named { target, name }) => {
                target.client()?.post("/api/savepoints/delete", &json!({ "name": name }))
            }
            Savepoint::Export { savepoint: Named { target, name }, folder, job, complete } => {
                let (config, id) = (target.cluster.config()?.as_the_cluster_has_it()?, target.client()?.job());
                // The program asks this too, but it may be lost.
                config.refuse_copy().context("nothing was exported")?;
                let program = exporter(&target, &name, job.map(absolute).transpose()?.as_deref())?;
                if complete {
                    ask_here(&config, id, &program, &Question::CheckComplete(name.clone()))
                        .context("nothing was exported")?;
                }
                let question = Question::Export { savepoint: name, folder: absolute(&folder)? };
                let origin = ask_here(&config, id, &program, &question)?;
                say!("Exported {} to {}.", origin.epoch, folder.display())?;
                say!("Its offsets, and so the records that it has counted, are in savepoint.json.")?;
                let Some(shortfall) = origin.incomplete.iter().flat_map(BTreeMap::values).next() else { return Ok(()) };
                ensure!(!complete, "records came during the export, so it is not complete: {shortfall}");
                Ok(say!("It is not complete, so `weir import --new-input` will refuse it: {shortfall}.")?)
            }
        }
    }
}

fn show_savepoint(name: &str, taken: Option<job::Savepoint>) -> Result<()> {
    let Some(taken) = taken else { return Ok(say!("{name}: waits for a checkpoint with all earlier input")?) };
    let time = UNIX_EPOCH + Duration::from_millis(taken.taken_at_ms.try_into().unwrap_or(0));
    Ok(say!("{name}: {}, taken at {}", taken.checkpoint.epoch, humantime::format_rfc3339_seconds(time))?)
}

/// The program that took the savepoint `name`, or else the one that the job runs now. Any other might misread it.
///
/// A savepoint of 0.1.0 or 0.2.0 names no program, since none of those releases can run. It takes a rebuilt `file`, which
/// checks that it reads every state as an upgrade does.
fn exporter(target: &JobTarget, name: &str, file: Option<&Path>) -> Result<Vouched> {
    let client = target.client()?;
    let mut savepoints: BTreeMap<String, Option<job::Savepoint>> = client.get("/api/savepoints")?;
    let taken = savepoints.remove(name).ok_or_else(|| Refusal::NoSuchSavepoint(name.to_owned()))?;
    let taken = taken.with_context(|| format!("the savepoint `{name}` still waits for a checkpoint"))?;
    if let (None, Some(file)) = (&taken.program, file) {
        return rebuilt(file);
    }
    let is_sql = taken.program.as_ref().is_some_and(|program| program.plan.is_some());
    ensure!(
        !is_sql,
        "nothing was exported. A job in SQL moves to another cluster with `weir backup` and `weir restore`"
    );
    let release: Release = client.get("/api/release")?;
    let mut programs = Vec::from_iter(taken.program.into_iter().chain(release.program));
    programs.dedup_by(|one, other| (&one.digest, &one.path) == (&other.digest, &other.path));
    // On this computer the machines' own copies are at hand.
    let machines = target.cluster.dir().filter(|_| file.is_none()).and_then(|dir| dir.read_dir().ok());
    let machines = Vec::from_iter(machines.into_iter().flatten().flatten().flat_map(|it| absolute(it.path())));
    let found = programs.iter().find_map(|program| {
        let mut copies = machines.iter().flat_map(|dir| copy_of(program, dir));
        find(program, file).transpose().or_else(|| copies.find_map(|copy| find(program, Some(&copy)).transpose()))
    });
    found.with_context(|| {
        let each = Vec::from_iter(programs.iter().map(|it| format!("{}, once at {}", it.digest, it.path)));
        format!(
            "nothing was exported. That takes the program with the SHA-256 {}. Give a copy with --job: the machines \
             keep one in `programs/`",
            each.join(", or ")
        )
    })?
}

/// Has `program` export or import on this computer.
pub fn ask_here(config: &Config, job: JobId, program: &Vouched, question: &Question) -> Result<Origin> {
    config.operator_credentials()?;
    let mut launch = config.import_launch(None);
    launch.identity.job = job;
    Question::answer_in(&question.command(program, &launch)?.output()?.stdout)
}

#[derive(Args)]
pub struct Lookup {
    #[command(flatten)]
    target: JobTarget,
    /// An operator, or one of its states
    #[arg(value_name = "OPERATOR[/STATE]")]
    name: String,
    /// A number, text or JSON. For keys that are pairs, the first part alone finds all that begin with it
    #[arg(allow_negative_numbers = true)]
    key: String,
    /// Look into this savepoint, and not the latest complete checkpoint
    #[arg(long, value_name = "NAME")]
    savepoint: Option<String>,
    /// How many entries of each state to show. An archive's highest slots come first
    #[arg(long, default_value_t = 20)]
    most: usize,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Lookup {
    pub fn run(self) -> Result<()> {
        let Lookup { target, name, key, savepoint, most, json } = self;
        let found: Found = target.client()?.post("/api/lookup", &job::Lookup { name, key, savepoint, most })?;
        if json {
            return Ok(say!("{}", serde_json::to_string(&found)?)?);
        }
        say!("As of {}:", found.epoch)?;
        for state in found.states {
            say!("{}{}", state.name, if state.entries.len() + state.left_out == 0 { " has nothing" } else { "" })?;
            for entry in state.entries {
                let slot = entry.slot.map(|slot| format!(" at {slot}")).unwrap_or_default();
                say!("  {}{slot}: {}", entry.key, entry.value)?;
            }
            if state.left_out > 0 {
                say!("  and {} more: raise --most. Beyond 4 MiB, use `weir savepoint export`", state.left_out)?;
            }
        }
        Ok(())
    }
}
