//! Starting a job from state that was built outside it.

use std::env::current_exe;
use std::fs::File;
use std::hash::Hasher;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use siphasher::sip::SipHasher13;
use weir::ask::Question;
use weir::import::{Consent, ImportPart, ImportPlan, Options};
use weir_catalog::job::ImportProgress;
use weir_catalog::jobs::JobId;
use weir_clients::load::{Town, Workload};
use weir_cluster::machine::is_weir;
use weir_cluster::{Config, LocalCluster};
use weir_oracle::History;

use crate::clients::read_meters;
use crate::job::ask_here;
use crate::output::{say, unless_reader_left};
use crate::program::deployed;

#[derive(Args)]
pub struct Import {
    /// The folder of a cluster on this computer
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// What to import. For billing it is CSV: meter,start,seen,milli_wh. See docs/import.md
    #[arg(required_unless_present_any = ["history", "discard_parts", "savepoint"], conflicts_with = "history")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    origin: Origin,
    /// Import only part I of N of the keys, from 0. Every part needs the whole input. The job starts when all are in
    #[arg(long, value_name = "I/N")]
    part: Option<Part>,
    /// Forget the parts that are in, so as to start over with another input or another N
    #[arg(long, conflicts_with_all = ["files", "history", "part"])]
    discard_parts: bool,
    /// Start from the folder that `weir savepoint export` has written. See docs/changing.md
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["files", "history", "part", "discard_parts"])]
    savepoint: Option<PathBuf>,
    /// Say that this cluster's input will get no record that the savepoint has counted
    #[arg(long, requires = "savepoint")]
    new_input: bool,
    /// Go on though the savepoint may lack records of the old input. They are never counted, unless they are sent again
    #[arg(long, requires = "new_input")]
    allow_incomplete: bool,
    /// Go on though tables with a key will lack the rows that they have in the old cluster
    #[arg(long, requires = "savepoint")]
    allow_empty_tables: bool,
}

/// What `--part` says.
#[derive(Clone, Copy)]
pub struct Part {
    index: u32,
    parts: u32,
}

impl std::str::FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Part, String> {
        let parse =
            |(index, parts): (&str, &str)| Some(Part { index: index.parse().ok()?, parts: parts.parse().ok()? });
        let part = text.split_once('/').and_then(parse);
        part.filter(|part| part.index < part.parts && part.parts <= ImportPart::MOST)
            .ok_or_else(|| format!("write I/N, with I from 0 to N - 1, and N at most {}", ImportPart::MOST))
    }
}

impl Import {
    pub fn run(self) -> Result<()> {
        let config = match self.dir {
            Some(dir) => LocalCluster::open(current_exe()?, &dir)?.config().clone(),
            None => {
                Config::load_for_command(&self.config.context("give --dir or --config")?)?.as_the_cluster_has_it()?
            }
        };
        config.operator_credentials()?;
        if self.discard_parts {
            return weir::import::discard_parts(&config.import_launch(None));
        }
        if let Some(folder) = &self.savepoint {
            let options = Options { threads: self.origin.import_threads, part: None };
            let consent = Consent {
                is_new_input: self.new_input,
                allows_incomplete: self.allow_incomplete,
                allows_empty_tables: self.allow_empty_tables,
            };
            let question = Question::Import { folder: folder.clone(), consent, options };
            return Ok(say!(
                "Imported the state of {}.",
                ask_here(&config, JobId::FIRST, &deployed(&config)?, &question)?.epoch
            )?);
        }
        let is_awaited = config.settings.awaits_import;
        ensure!(self.part.is_none() || is_awaited, "--part needs a cluster that was made with --awaits-import");
        let input = self.origin.input(&self.files, config.settings.job.as_deref())?;
        input.context("give files, or --history and --history-meters")?.import_into(&config, self.part)
    }
}

/// What an import can take, beside files.
#[derive(Args)]
pub struct Origin {
    /// Start the billing job from the made-up history of docs/billing.md
    #[arg(long, value_name = "SEED,END,DAYS", requires = "history_meters")]
    history: Option<History>,
    /// The ids of the meters that the history covers, one a line
    #[arg(long, value_name = "FILE", requires = "history")]
    history_meters: Option<PathBuf>,
    /// How many threads import [default: one a core, and at most 8]
    #[arg(long, value_name = "N")]
    import_threads: Option<NonZero<usize>>,
}

/// An [`Origin`] that has been checked as far as it can be without a cluster.
pub struct Input {
    source: Source,
    threads: Option<NonZero<usize>>,
}

enum Source {
    Files(Vec<PathBuf>),
    MadeUp(History, Vec<i64>),
}

impl Origin {
    /// What to import, if anything, into a cluster that runs the program `job`, or else billing.
    pub fn input(&self, files: &[PathBuf], job: Option<&Path>) -> Result<Option<Input>> {
        for file in files {
            ensure!(file.is_file(), "cannot import {}: it is not a file", file.display());
            // A job may read its files by itself.
            weir::import::require_rows(file, file.metadata()?.len() > 0)?;
        }
        let source = match self.history.zip(self.history_meters.as_ref()) {
            Some((history, meters)) => {
                ensure!(job.is_none(), "--history is for the billing job: another job imports files");
                Source::MadeUp(history, read_meters(meters)?)
            }
            None if files.is_empty() => return Ok(None),
            None => Source::Files(files.to_vec()),
        };
        Ok(Some(Input { source, threads: self.import_threads }))
    }
}

impl Input {
    pub fn import_into(&self, config: &Config, part: Option<Part>) -> Result<()> {
        let began = Instant::now();
        let identify = |Part { index, parts }| {
            self.source.hash().map(|input| ImportPart { index, plan: ImportPlan { parts, input } })
        };
        let options = Options { threads: self.threads, part: part.map(identify).transpose()? };
        let program = deployed(config)?;
        match (&self.source, Some(program.path()).filter(|_| !program.is_own_image())) {
            (Source::MadeUp(history, meters), None) => weir_bench::import_history(config, *history, meters, options)?,
            (Source::MadeUp(..), Some(job)) => {
                bail!("--history is for the billing job of this `weir`, and the cluster runs {}", job.display())
            }
            (Source::Files(files), None) => {
                let fill =
                    async |import: &weir::import::Import| weir_billing::history::import_files(import, files).await;
                weir::import::run(&config.import_launch(options.part), options, weir_billing::billing, fill)?;
            }
            (Source::Files(_), Some(job)) if is_weir(job)? => {
                bail!(
                    "nothing was done. The job runs another `weir`, so import with the one that was deployed. Or deploy \
                     this one with `weir upgrade --job PATH`, after `weir raise-version` if the cluster is from 0.2.0"
                )
            }
            (Source::Files(files), Some(job)) => {
                config.import_progress()?.admits(options.part.map(|part| part.plan))?;
                let mut command = program.command(&config.import_launch(options.part), Default::default())?;
                command.args(["import", "--options", &serde_json::to_string(&options)?, "--"]).args(files);
                let status = command.status().with_context(|| format!("cannot run {}", job.display()))?;
                ensure!(status.success(), "the job's import failed ({status})");
                ensure!(
                    is_in(&config.import_progress()?, options.part),
                    "the job's program ended before its import did, so nothing was imported. It must not call `exit`"
                );
            }
        }
        say!("Imported in {:.1} s.", began.elapsed().as_secs_f64())?;
        Ok(())
    }
}

/// A program can end with success at any point, so only the catalog can tell.
fn is_in(progress: &ImportProgress, part: Option<ImportPart>) -> bool {
    match (progress, part) {
        (ImportProgress::Over, _) => true,
        (ImportProgress::Staged(parts), Some(part)) => {
            parts.plan == part.plan && parts.manifests.contains_key(&part.index)
        }
        _ => false,
    }
}

impl Source {
    /// The same on every computer that has the same input, whatever its files are called.
    fn hash(&self) -> Result<u64> {
        let mut hasher = SipHasher13::new();
        match self {
            Source::Files(files) => {
                for path in files {
                    hash_file(path, &mut hasher).with_context(|| format!("cannot read {}", path.display()))?;
                }
            }
            Source::MadeUp(history, meters) => {
                hasher.write(history.to_string().as_bytes());
                meters.iter().for_each(|meter| hasher.write(&meter.to_le_bytes()));
            }
        }
        Ok(hasher.finish())
    }
}

fn hash_file(path: &Path, hasher: &mut impl Hasher) -> std::io::Result<()> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
    while let bytes @ [_, ..] = file.fill_buf()? {
        let length = bytes.len();
        hasher.write(bytes);
        file.consume(length);
    }
    Ok(())
}

#[derive(Args)]
pub struct Meters {
    /// A command that prints a workload, like 'checks/workloads/run kelvane --meters 1000 --seconds 60 --seed 1'
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["meters", "seed"])]
    workload: Option<String>,
    /// In place of a command, how many meters `weir load` is to simulate
    #[arg(long, default_value_t = 10_000)]
    meters: u32,
    /// And its seed
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Meters {
    pub fn run(self) -> Result<()> {
        let town = Town::starting_now(self.meters.into(), 0, self.seed);
        let workload = self.workload.map_or(Workload::Town(town), Workload::Program);
        let meters = weir_clients::block_on(async |_| workload.set_up_meters().await)?;
        let mut out = BufWriter::new(std::io::stdout().lock());
        let written = meters.iter().try_for_each(|meter| writeln!(out, "{meter}"));
        Ok(unless_reader_left(written.and_then(|()| out.flush()))?)
    }
}
