//! The hidden commands with which a machine starts its processes. Each runs in its own folder.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir::ask::Changes;
use weir_cluster::machine::publish_metrics;
use weir_cluster::machine::sql::{Alone, PlanRequest, Planned};
use weir_cluster::{Config, Role};
use weir_meta::Meta;
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Address, Host, real};
use weir_sqljob::SqlJob;
use weir_store::Store;

#[derive(Subcommand)]
pub enum Command {
    #[command(hide = true)]
    Meta(Place),
    #[command(hide = true)]
    Store(Place),
    #[command(hide = true)]
    Log(Place),
    #[command(hide = true)]
    Ledger(Place),
    #[command(hide = true)]
    Backend {
        #[arg(long)]
        threads: usize,
        #[arg(long)]
        memory_bytes: usize,
        #[arg(long)]
        disk_bytes: u64,
        #[arg(long, default_value_t)]
        spared_disk_bytes: u64,
        #[arg(long)]
        folder: std::path::PathBuf,
    },
    #[command(hide = true)]
    Coordinator,
    #[command(hide = true)]
    Worker,
    #[command(hide = true)]
    Ask {
        #[arg(long)]
        question: String,
    },
    #[command(hide = true)]
    PlanSql,
    #[command(hide = true)]
    ReadersInSql,
}

/// This program doubles as that of every job in SQL, and of the billing job.
fn job() -> Result<impl Fn(&weir::Pipeline) + Clone + Sync + 'static> {
    let planned = std::env::var(weir::program::PLAN_VARIABLE).ok().map(|plan| SqlJob::load(&plan)).transpose()?;
    Ok(move |pipeline: &weir::Pipeline| match &planned {
        Some(job) => job.lay_out(pipeline),
        None => weir_billing::billing(pipeline),
    })
}

/// Reads a request from the machine, and prints the `reply` to it or the refusal.
fn answer<Request: DeserializeOwned, Reply: Serialize>(reply: fn(Request) -> Result<Reply>) -> Result<()> {
    let answer = reply(serde_json::from_reader(std::io::stdin().lock())?);
    Ok(serde_json::to_writer(std::io::stdout(), &answer.map_err(|error| format!("{error:#}")))?)
}

fn plan(PlanRequest { statements, previous, release, drops, version, parts }: PlanRequest) -> Result<Planned> {
    let previous = previous.as_deref().map(SqlJob::load).transpose()?;
    let mut job = SqlJob::plan(&statements, previous.as_ref(), release)?.dropping(previous.as_ref(), &drops)?;
    let outdated = previous.as_ref().map(|_| job.outdated_views(&statements)).transpose()?.unwrap_or_default();
    // A cluster's first job is planned before the cluster has a version.
    anyhow::ensure!(
        release == 1 && version == ClusterVersion::FIRST
            || version >= ClusterVersion::FOURTH
            || !job.needs_version_4()?,
        "this job needs `weir raise-version` first. So does any with regexp_extract() whose pattern has `.`, `$` or a lazy \
         repeat or is no constant, or with convert_tz() whose zone is no constant"
    );
    anyhow::ensure!(
        release == 1 || version >= ClusterVersion::THIRD || !job.needs_version_3()?,
        "this job needs `weir raise-version` first. So does any with a second source of a topic, `start_at`, \
         `start_offsets`, `compacted`, `inherited`, `timestamps`, METADATA, WATERMARK, now(), a rounded time or \
         regexp_extract()"
    );
    if version >= ClusterVersion::FOURTH {
        job = job.renewing_watermarks(previous.as_ref(), release)?;
    }
    job = match &previous {
        Some(previous) if version >= ClusterVersion::THIRD => job.succeeding(previous, parts.as_deref(), &drops)?,
        Some(previous) if version >= ClusterVersion::SECOND => job.inheriting(previous, parts.as_deref(), &drops)?,
        _ => job,
    };
    let before = previous.map(|previous| previous.serving().views().clone()).unwrap_or_default();
    let alone = |job: &SqlJob| Alone { plan: job.store(), writes_topics: job.has_sinks() };
    Ok(Planned {
        plan: job.store(),
        views: Changes { added: job.views() - &before, dropped: &before - job.views() },
        outdated,
        successors: job.switched().map(|new| [alone(&new), alone(job.serving())]),
    })
}

#[derive(Args)]
pub struct Place {
    #[arg(long)]
    name: String,
}

impl Command {
    /// The machine that started this process.
    pub fn machine(&self) -> Option<String> {
        match self {
            Command::Meta(place) | Command::Store(place) | Command::Log(place) | Command::Ledger(place) => {
                Some(place.name.clone())
            }
            Command::Coordinator | Command::Worker => weir::Launch::machine(),
            Command::Ask { .. } | Command::Backend { .. } | Command::PlanSql | Command::ReadersInSql => None,
        }
    }

    /// A role returns only with an error.
    pub fn run(self) -> Result<()> {
        match self {
            Command::Meta(place) => place.vote(),
            Command::Store(place) => place.serve(Role::Store, store),
            Command::Log(place) => place.serve(Role::Log, log),
            Command::Ledger(place) => place.serve(Role::Ledger, ledger),
            Command::Backend { threads, memory_bytes, disk_bytes, spared_disk_bytes, folder } => {
                Ok(weir_sql::run_backend(weir_sql::Limits {
                    threads,
                    memory_bytes,
                    disk_bytes,
                    spared_disk_bytes,
                    folder,
                })?)
            }
            Command::Coordinator | Command::Worker => {
                let Err(error) = weir::Launch::from_environment()?.serve(weir::Job::new(job()?));
                Err(error)
            }
            Command::PlanSql => answer(plan),
            Command::ReadersInSql => answer(|plan: String| SqlJob::load(&plan)?.readers()),
            Command::Ask { question } => {
                let question: weir::ask::Question = serde_json::from_str(&question)?;
                question.answer_aloud(job()?);
                Ok(())
            }
        }
    }
}

async fn store(host: Host, meta: Meta, config: &Config) -> Result<()> {
    let zones: BTreeSet<_> = config.machines_with(Role::Store).map(|machine| machine.zone()).collect();
    let settings = weir_store::Settings::new(config.machines_with(Role::Store).count(), zones.len());
    Err(weir_store::serve(host, meta, settings).await.into())
}

async fn log(host: Host, meta: Meta, config: &Config) -> Result<()> {
    let address = own_address(&meta);
    let advertised = config.machine(&meta.identity().machine)?.advertised_address();
    let settings = weir_log::Settings { advertised, ..weir_log::Settings::new(address.clone()) };
    let store = Store::new(host.clone(), meta.clone()).with_bucket(weir::S3Objects::of_cluster);
    let _witnessing = host.spawn(weir_cluster::database::keep_witnessing(host.clone(), meta.clone()));
    weir_cluster::first_word::wait(&host, &meta).await;
    let _publishing = host.spawn(publish_metrics(settings.metrics.registry(), store.clone()));
    let Err(error) = weir_log::serve(host, meta, store, settings).await;
    Err(error).with_context(|| format!("cannot listen on {address}: stop what uses that port, or change `ports.kafka`"))
}

async fn ledger(host: Host, meta: Meta, _: &Config) -> Result<()> {
    let address = own_address(&meta);
    // The node listens only once it can answer. So this finds the address that can be had, and lets go of it.
    let found = real::listen_on(&address, host.credentials().is_some()).await.and_then(|it| it.local_addr());
    let advice = || format!("cannot listen on {address}: stop what uses that port, or change `ports.ledger`");
    let settings = weir_sql::Settings::new(found.with_context(advice)?);
    // The store goes by the same measure. The twentieth is for the producers themselves.
    let stored = weir_cluster::machine::bytes_in(&std::path::Path::new("..").join(Role::Store.name()));
    let capacity = stored + weir_cluster::machine::bytes_in(".".as_ref()) + host.disk().free_bytes().await.unwrap_or(0);
    let settings = weir_sql::Settings {
        spared_disk_bytes: weir_store::Settings::new(1, 1).kept_from_input(capacity) + capacity / 20,
        find_kafka: |shared| weir::Settings::from_catalog(shared).1.kafka,
        ..settings
    };
    let store = Store::new(host.clone(), meta.clone()).with_bucket(weir::S3Objects::of_cluster).with_cache(capacity);
    let _publishing = host.spawn(publish_metrics(settings.metrics.registry(), store.clone()));
    let Err(error) = weir_sql::serve(host, meta, store, settings).await;
    Err(error).with_context(advice)
}

fn own_address(meta: &Meta) -> Address {
    meta.identity().address.clone().expect("every role listens")
}

impl Place {
    fn vote(&self) -> Result<()> {
        let config = Config::from_environment()?;
        let voter = config.voter(config.machine(&self.name)?).context("this machine is not a voter")?;
        let voter = weir_meta::Settings { folder: Some(weir_cluster::machine::id_of_folder(".".as_ref())?), ..voter };
        weir_cluster::machine::renew_copied_number(".".as_ref(), config.id.realm().mark(), voter.slot)?;
        std::thread::spawn(|| weir_cluster::machine::keep_outdating_copies(".".as_ref()));
        self.on_host(&config, async |host| Err(weir_meta::serve(&host, voter).await.into()))
    }

    fn on_host(&self, config: &Config, main: impl AsyncFnOnce(Host) -> Result<()>) -> Result<()> {
        let machine = config.machine(&self.name)?;
        // Unlike its full path, this follows a renaming.
        real::run_as(".".as_ref(), config.credentials(machine)?, main)
    }

    /// Joins the cluster, and runs `role_main` until it fails or the session ends.
    fn serve(&self, role: Role, role_main: impl AsyncFnOnce(Host, Meta, &Config) -> Result<()>) -> Result<()> {
        let config = Config::from_environment()?;
        let identity = config.identity(config.machine(&self.name)?, role.into()).context("this role does not join")?;
        self.on_host(&config, async |host| {
            let meta = Meta::join(&host, identity).await;
            tokio::select! {
                ended = meta.ended() => Err(ended.into()),
                outcome = role_main(host, meta.clone(), &config) => outcome,
            }
        })
    }
}
