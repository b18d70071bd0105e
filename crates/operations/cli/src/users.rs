//! The commands that say who may log in.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use weir_cluster::Config;
use weir_security::{Grant, USERS_FILE, UsersFile, new_password};

use crate::credentials::Place;
use crate::output::say;

#[derive(Subcommand)]
pub enum Command {
    /// Add a user, and print a new password for it.
    Add(Add),
    /// Remove a user. Its open connections end at their next request.
    Remove {
        #[command(flatten)]
        place: Place,
        /// The user's name
        name: String,
    },
    /// Show the users and their rights.
    List(Place),
}

#[derive(Args)]
pub struct Add {
    #[command(flatten)]
    place: Place,
    /// The user's name
    name: String,
    /// Any of produce, read and administer. None implies another. Limit the first two to topics and tables with
    /// 'produce:readings,read:bills,read:feeder_*'
    #[arg(long, required = true, value_delimiter = ',', value_name = "RIGHT,...")]
    rights: Vec<Grant>,
    /// Take the password from this file, rather than make one up
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Replace the user of that name, whose open connections end at their next request
    #[arg(long)]
    replace: bool,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Add(add) => add.run(),
            Command::Remove { place, name } => edit(&place, |users| users.remove(&name)),
            Command::List(place) => {
                let users = UsersFile::read(&users_file(&Config::load(&place.config_file())?)?)?;
                Ok(users.users().try_for_each(|(name, rights)| say!("{name:<24} {rights}"))?)
            }
        }
    }
}

impl Add {
    fn run(self) -> Result<()> {
        let (name, rights) = (&self.name, self.rights.iter().cloned().collect());
        let password = match &self.password_file {
            Some(path) => weir_runtime::text::read_password(path)?,
            None => new_password(),
        };
        edit(&self.place, |users| {
            let is_new = users.users().all(|(known, _)| known != name);
            ensure!(
                is_new || self.replace,
                "the user `{name}` exists. To change its password and rights, add --replace"
            );
            users.set(name, &password, rights)
        })?;
        if self.password_file.is_none() {
            say!("{password}")?;
        }
        Ok(())
    }
}

/// Only where the authority is, so that there is one true copy.
fn edit(place: &Place, change: impl FnOnce(&mut UsersFile) -> Result<()>) -> Result<()> {
    let config = Config::load(&place.config_file())?;
    let (authority, path) = (config.authority()?, users_file(&config)?);
    UsersFile::edit(&path, change)?;
    authority.share_users()?;
    // Standard output is for the password alone.
    eprintln!(
        "Changed {}. Machines on other computers go on as before until you copy it into their folders.",
        path.display()
    );
    Ok(())
}

fn users_file(config: &Config) -> Result<PathBuf> {
    let security = config.security.as_ref().context("the cluster is not secured: see `weir credentials create`")?;
    Ok(security.credentials.join(USERS_FILE))
}
