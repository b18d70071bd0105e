//! `weir backup` and `weir restore`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use weir::program::OBSOLETE;
use weir_catalog::log::HOLD_PREFIX;
use weir_cluster::backups::{
    COPY_OF_FINAL, Keep, Location, Moment, Pass, RestoreOptions, Restored, Schedule, Summary, show_time,
};
use weir_cluster::machine::{self, Succession, own_command};
use weir_cluster::{Config, LocalCluster, RestoredLayout};

use crate::cluster::tell_addresses;
use crate::output::say;

#[derive(Args)]
pub struct Backup {
    /// The folder of a cluster on this computer
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// A folder, or s3://BUCKET/PREFIX. It must be empty, or hold this cluster's backup
    #[arg(long, value_name = "PLACE")]
    to: PathBuf,
    /// Bring the backup up to date every ten seconds, until stopped
    #[arg(long, group = "mode")]
    follow: bool,
    /// Close the cluster to writes and leave nothing behind, so that the restored one goes on without a jump
    #[arg(long = "final", group = "mode")]
    is_final: bool,
    /// Undo --final, unless that backup has been restored
    #[arg(long, group = "mode", conflicts_with = "json")]
    reopen: bool,
    /// Also keep older moments: 10s:1h,1h:2days is one each 10 s for an hour, and one an hour for two days. The backup
    /// remembers this, until another --keep or `--keep none`
    #[arg(long, value_name = "SCHEDULE", conflicts_with = "reopen")]
    keep: Option<Schedule>,
    /// Let --keep be shorter than before, and so delete moments
    #[arg(long, requires = "keep")]
    delete: bool,
    /// Print a line of JSON each time that the backup is up to date
    #[arg(long)]
    json: bool,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let config = match &self.dir {
            Some(dir) => LocalCluster::open(own_command()?, dir)?.config().clone(),
            None => Config::load_for_command(self.config.as_ref().context("give --dir or --config")?)?,
        };
        let (dir, path) = (self.dir.clone(), self.config.clone().unwrap_or_default());
        let reload = Box::new(move || match &dir {
            Some(dir) => Ok(LocalCluster::open_any(own_command()?, dir)?.config().clone()),
            None => Config::load(&path),
        });
        Location::parse(&self.to)?.back_up(&config, self.dir.as_deref(), reload, async |copier| {
            let copier = copier.keeping(self.keep.clone().map(|schedule| Keep { schedule, deletes: self.delete }));
            if self.reopen {
                return Ok(match copier.reopen().await? {
                    true => say!("The cluster takes writes again, and its backup is no longer final."),
                    false => say!("The cluster is not closed, so nothing was changed."),
                }?);
            }
            // The backup goes on even if nobody reads this.
            let tell = |pass: &Pass| {
                _ = self.tell(pass);
                warn_unless_whole(&pass.summary);
            };
            let pass = match (self.follow, self.is_final) {
                (true, _) => return Err(copier.follow(|pass| tell(&pass)).await),
                (_, true) => copier.close_and_copy(tell).await?,
                _ => copier.once().await?,
            };
            self.tell(&pass)?;
            if !self.json {
                describe(&pass.summary).and_then(|()| tell_if_final(&pass.summary))?;
            }
            pass.summary.check_whole()
        })
    }

    fn tell(&self, Pass { summary, copied_bytes, took, moments }: &Pass) -> Result<()> {
        let seconds = took.as_secs_f64();
        if self.json {
            let mut line = json!(summary);
            (line["copied_bytes"], line["seconds"]) = (json!(copied_bytes), json!(seconds));
            line["moments"] = json!(moments);
            return Ok(say!("{line}")?);
        }
        let (copied, time, epoch) = (*copied_bytes as f64 / 1e6, show_time(summary.taken_at_ms), summary.epoch);
        let kept = if *moments > 1 { format!(" It keeps {moments} moments.") } else { String::new() };
        Ok(say!("Copied {copied:.1} MB in {seconds:.1} s, up to {time} and epoch {epoch}.{kept}")?)
    }
}

#[derive(Args)]
pub struct Restore {
    /// An empty folder for the new cluster, or with --config for one real machine
    #[arg(long, required_unless_present = "look")]
    dir: Option<PathBuf>,
    /// The backup's folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: PathBuf,
    /// Only read every byte of the backup, and say what it has
    #[arg(long, group = "look")]
    check: bool,
    /// Only list the moments that the backup keeps
    #[arg(long, group = "look", conflicts_with = "at")]
    list: bool,
    /// Take its last moment at or before this time, such as 2027-01-10T08:30:00Z, and not its newest
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<i64>,
    /// Print what the backup has as JSON
    #[arg(long, requires = "look")]
    json: bool,
    /// How many machines to simulate [default: as many as the original had]
    #[arg(long, conflicts_with = "config", value_parser = clap::value_parser!(u16).range(1..))]
    machines: Option<u16>,
    /// How many workers in all [default: as many as the original had, and one a machine if the cluster grows]
    #[arg(long, conflicts_with = "config")]
    workers: Option<u16>,
    /// Give the new cluster certificates and users, even if the original had none
    #[arg(long, conflicts_with = "config")]
    secure: bool,
    /// The original's folder `credentials`, so that clients keep their authority.pem and passwords
    #[arg(long, value_name = "FOLDER", conflicts_with = "config")]
    credentials: Option<PathBuf>,
    /// The new cluster.toml of real machines, from `weir configure --from`
    #[arg(long, requires = "name")]
    config: Option<PathBuf>,
    /// This machine's name in it
    #[arg(long, requires = "config")]
    name: Option<String>,
    /// Where the job's Kafka, PostgreSQL or S3 is now: a TOML file with a section for each that differs
    #[arg(long, value_name = "FILE")]
    connections: Option<PathBuf>,
    /// The original is gone for good, so the new cluster may have its ports, bucket, database and Kafka group
    #[arg(long)]
    take_over: bool,
    /// Let offsets and epochs jump even though the backup is final, as a rehearsal should. It then stays final
    #[arg(long)]
    jump: bool,
    /// No client will go from this cluster to a later restore, so it uses up few offsets. This implies --jump
    #[arg(long)]
    drill: bool,
    /// This is a copy of a final backup, from which no cluster has gone on, and none will. Nothing jumps
    #[arg(long, conflicts_with_all = ["jump", "drill"])]
    nothing_lost: bool,
    /// Restore even if the backup lacks objects that the original's bucket had lost. Fetches of their records fail
    #[arg(long)]
    without_lost_objects: bool,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let from = Location::parse(&self.from)?;
        if self.list {
            return from.read(None, async |backup| list(backup.schedule(), &backup.moments(), self.json));
        }
        let Some(dir) = self.dir.filter(|_| !self.check) else {
            let summary = from.check(self.at)?;
            if self.json {
                say!("{}", json!(summary))?;
                return summary.check_whole();
            }
            describe(&summary).and_then(|()| tell_if_final(&summary))?;
            summary.check_whole()?;
            return Ok(say!("Every byte of it is sound. Nothing was changed.")?);
        };
        let is_backup = dir.canonicalize().is_ok_and(|dir| self.from.canonicalize().is_ok_and(|from| from == dir));
        ensure!(!is_backup, "{} is the backup's own folder. Nothing was changed. Choose an empty one", dir.display());
        let connections = self.connections.as_deref().map(Config::load_connections).transpose()?.unwrap_or_default();
        let options = RestoreOptions {
            at_ms: self.at,
            connections,
            takes_over: self.take_over,
            jumps: self.jump || self.drill,
            is_drill: self.drill,
            trusts_copy: self.nothing_lost,
            accepts_lost_objects: self.without_lost_objects,
        };
        if let Some((config, name)) = self.config.zip(self.name) {
            let restored = machine::restore(&Config::load(&config)?, &name, &dir, &from, &options)?;
            tell_outcome(&restored)?;
            let mark = restored.mark;
            return Ok(say!(
                "{name} is restored, with the mark {mark:016x}. Start the machines once all have that mark."
            )?);
        }
        let Restore { machines, workers, secure: is_secure, credentials, .. } = self;
        let layout = RestoredLayout { machines, workers, is_secure, credentials };
        let (cluster, restored) = LocalCluster::restore_from(own_command()?, &dir, &from, &layout, &options)?;
        if restored.is_repeat {
            say!("An earlier run has restored {} already, so this one only starts it.", dir.display())?;
        }
        tell_outcome(&restored)?;
        let status = if restored.awaits_upgrade { cluster.up_without_job() } else { cluster.up() };
        let status = status.with_context(|| format!("{} is restored, but does not serve", dir.display()))?;
        tell_addresses(&cluster, &dir, &status)
    }
}

fn parse_time(text: &str) -> Result<i64> {
    let time = chrono::DateTime::parse_from_rfc3339(text).ok();
    Ok(time.context("write it like 2027-01-10T08:30:00Z or 2027-01-10T09:30:00+01:00")?.timestamp_millis())
}

fn list(schedule: &Schedule, moments: &[Moment], is_json: bool) -> Result<()> {
    if is_json {
        let row = |&Moment { taken_at_ms, epoch, .. }| json!({ "time": show_time(taken_at_ms).to_string(), "taken_at_ms": taken_at_ms, "epoch": epoch });
        let rows = Vec::from_iter(moments.iter().map(row));
        return Ok(say!("{}", json!({ "keep": schedule.to_string(), "moments": rows }))?);
    }
    moments.iter().try_for_each(|moment| say!("{}  epoch {}", show_time(moment.taken_at_ms), moment.epoch))?;
    match schedule.is_empty() {
        true => Ok(say!("The backup keeps only its newest moment. See `weir backup --keep`.")?),
        false => Ok(say!("The backup keeps {schedule}. Give one of these times to `weir restore --at`.")?),
    }
}

fn tell_outcome(Restored { summary, succession, own_group, is_doubted, awaits_upgrade, .. }: &Restored) -> Result<()> {
    describe(summary)?;
    warn_unless_whole(summary);
    match succession {
        Some(Succession::NothingLost) => say!("It is final, so nothing is lost, and no offset or epoch jumps.")?,
        Some(Succession::AfterLoss) if summary.end_offsets.is_empty() => {
            say!("All that came later is given up, and offsets and epochs jump.")?
        }
        Some(Succession::AfterLoss) => say!(
            "All that came later is given up, and offsets and epochs jump. Have the producers send again what lay at or \
             after those offsets."
        )?,
        None => {}
    }
    if *is_doubted {
        say!("{COPY_OF_FINAL}.")?;
    }
    if let Some(group) = own_group {
        say!(
            "The original may still use its group in Kafka, so this cluster's is `{group}`. If the original is gone for \
             good, change that with `weir set kafka.group`."
        )?;
        if group.starts_with(HOLD_PREFIX) {
            say!("That group is a hold. If you give this cluster up, delete the group, or nothing expires there.")?;
        }
    }
    if *awaits_upgrade {
        say!(
            "The job waits, with nothing lost, because {OBSOLETE}. Build the job again, and run `weir upgrade --job PATH` \
             once the cluster is up. For billing, PATH is this `weir`."
        )?;
    }
    Ok(())
}

fn describe(summary: &Summary) -> Result<()> {
    let (size, time) = (summary.bytes as f64 / 1e6, show_time(summary.taken_at_ms));
    say!(
        "The backup is of {time}, and has {size:.1} MB, not counting programs. Its newest epoch is {}.",
        summary.epoch
    )?;
    let mut starts = summary.start_offsets.clone();
    starts.retain(|_, starts| starts.iter().any(|start| *start > 0));
    tell_offsets("It has no records before these offsets:", &starts)?;
    tell_offsets("Its partitions end before these offsets:", &summary.end_offsets)?;
    let mut later = summary.newest_end_offsets.clone().unwrap_or_default();
    later.retain(|topic, ends| summary.end_offsets.get(topic) != Some(ends));
    tell_offsets("It lacks the records from there up to these offsets, where the newest moment ends:", &later)
}

fn tell_offsets(heading: &str, by_topic: &BTreeMap<String, Vec<i64>>) -> Result<()> {
    if !by_topic.is_empty() {
        say!("{heading}")?;
    }
    for (topic, offsets) in by_topic {
        say!("  {topic}  {}", Vec::from_iter(offsets.iter().map(i64::to_string)).join(" "))?;
    }
    Ok(())
}

fn warn_unless_whole(summary: &Summary) {
    if let Err(error) = summary.check_whole() {
        eprintln!("warning: {error}");
    }
}

fn tell_if_final(summary: &Summary) -> Result<()> {
    if summary.is_final {
        say!("It is final: the cluster takes no more writes, and the first that is restored goes on without a jump.")?;
    }
    Ok(())
}
