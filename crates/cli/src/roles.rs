//! The hidden commands with which a machine starts its processes. Each runs in its own folder.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use weir_cluster::{Config, Role};
use weir_meta::Meta;
use weir_runtime::{Host, real};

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
}

#[derive(Args)]
pub struct Place {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    name: String,
}

impl Command {
    /// Returns only with an error.
    pub fn run(self) -> Result<()> {
        match self {
            Command::Meta(place) => place.vote(),
            Command::Store(place) => place.serve(Role::Store, async |_, _, _| std::future::pending().await),
            Command::Log(place) => place.serve(Role::Log, async |_, _, _| std::future::pending().await),
            Command::Ledger(place) => place.serve(Role::Ledger, async |_, _, _| std::future::pending().await),
        }
    }
}

impl Place {
    fn vote(&self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let voter = config.voter(config.machine(&self.name)?).context("this machine is not a voter")?;
        Err(real::run(&std::env::current_dir()?, async |host| weir_meta::serve(&host, voter).await).into())
    }

    /// Joins the cluster, and runs `role_main` until it fails or the session ends.
    fn serve(&self, role: Role, role_main: impl AsyncFnOnce(Host, Meta, &Config) -> Result<()>) -> Result<()> {
        let config = Config::load(&self.config)?;
        let identity = config.identity(config.machine(&self.name)?, role.into()).context("this role does not join")?;
        real::run(&std::env::current_dir()?, async |host| {
            let meta = Meta::join(&host, identity).await;
            tokio::select! {
                ended = meta.ended() => Err(ended.into()),
                outcome = role_main(host, meta.clone(), &config) => outcome,
            }
        })
    }
}
