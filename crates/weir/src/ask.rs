//! What the `weir` command and a machine ask of a job's program, because only that knows the types of the state.
//!
//! They run it as `PROGRAM ask --question JSON`. It joins the cluster as a tool, and prints its answer or
//! its refusal as one last line of JSON.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_catalog::job::ReleaseId;
use weir_catalog::settings::Settings;
pub use weir_engine::stored::{Changes, Fit, Found, Lookup, Origin};
use weir_engine::stored::{Export, Systems, check_fit, check_stand_in, check_systems, look_up};
use weir_engine::{Job, Pipeline};
use weir_runtime::version::Versions;

use crate::import::{self, Consent, Import, in_session};
use crate::program::{self, Vouched};
use crate::{Launch, export};

/// One request to a job's program.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Whether it can carry on from the latest checkpoint. The answer is a [`Fit`].
    Check {
        /// The [`Versions`] that the cluster speaks, as text, which even a program of the first release reads.
        build: String,
        /// What it may do without.
        drops: BTreeSet<String>,
    },
    /// Whether it could use these `systems` under other `settings`. The answer is that of [`check_systems`].
    CheckSystems {
        /// What the cluster's settings would be.
        settings: Box<Settings>,
        /// Which to ask.
        systems: Systems,
        /// If it only stands in for the job's program: the same as the `build` of a [`Question::Check`].
        stand_in: Option<String>,
    },
    /// The answer is a [`Found`].
    LookUp(Lookup),
    /// Whether the savepoint of this name has counted all input. The answer is its [`Origin`].
    CheckComplete(String),
    /// Write a savepoint to a new folder. The answer is its [`Origin`].
    Export {
        /// Its name.
        savepoint: String,
        /// Where to.
        folder: PathBuf,
    },
    /// Start the job from an export. The answer is its [`Origin`].
    Import {
        /// Where it is.
        folder: PathBuf,
        /// What the operator has agreed to.
        consent: Consent,
        /// How to import.
        options: import::Options,
    },
}

impl Question {
    /// What asks it of `program`. `launch` has the identity of a tool.
    pub fn command(&self, program: &Vouched, launch: &Launch) -> Result<Command> {
        let mut command = match self {
            Question::Check { .. } | Question::CheckSystems { .. } => {
                program.command_to_check(launch, ReleaseId::default())
            }
            Question::LookUp(_) | Question::CheckComplete(_) | Question::Export { .. } | Question::Import { .. } => {
                program.command(launch, ReleaseId::default())?
            }
        };
        command.args(["ask", "--question", &serde_json::to_string(self)?]);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::inherit());
        Ok(command)
    }

    /// The answer in what the program has `printed`. Its refusal is an error.
    pub fn answer_in<T: DeserializeOwned>(printed: &[u8]) -> Result<T> {
        let line = printed.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
        let answer: Result<T, String> = serde_json::from_slice(line)
            .ok()
            .context("the program gave no answer. Is it a job whose `main` calls `weir::main`?")?;
        answer.map_err(anyhow::Error::msg)
    }

    /// Does what is asked of the job that `lay_out` describes, and prints the outcome.
    pub fn answer_aloud(self, lay_out: impl Fn(&Pipeline) + Clone + Sync + 'static) {
        let launch = &match Launch::from_environment() {
            Ok(launch) => launch,
            Err(error) => return print::<()>(Err(error)),
        };
        let job = Job::new(lay_out.clone());
        if let Question::Check { build, .. } | Question::CheckSystems { stand_in: Some(build), .. } = &self
            && let Err(error) = build
                .parse()
                .map_err(|()| {
                    anyhow::anyhow!("the cluster runs an earlier release of Weir than the program was built with")
                })
                .and_then(|cluster| program::check_fit(Some(Versions::own()), cluster))
        {
            return print::<Fit>(Err(error));
        }
        match self {
            Question::Check { drops, .. } => print(in_session(launch, async |it| check_fit(it, &job, &drops).await)),
            Question::CheckSystems { settings, systems, stand_in } => print(in_session(launch, async |it| {
                // The present settings may lead nowhere, not even to the latest checkpoint.
                let proposed = launch.environment_under(&settings, &it.host, it.meta.clone());
                if stand_in.is_some() {
                    check_stand_in(&proposed, &job, systems).await?;
                }
                check_systems(&proposed, &job, systems).await
            })),
            Question::LookUp(lookup) => print(in_session(launch, async |it| look_up(it, &job, &lookup).await)),
            Question::CheckComplete(savepoint) => print(in_session(launch, async |it| {
                let export = Export::open(it, &job, &savepoint).await?;
                export.check_complete().await.map(|()| export.origin())
            })),
            Question::Export { savepoint, folder } => {
                print(in_session(launch, async |it| export::write(it, &job, &savepoint, &folder).await));
            }
            Question::Import { folder, consent, options } => print(export::Folder::open(&folder).and_then(|it| {
                let fill = async |import: &Import| it.read_into(import, consent).await;
                import::run(launch, options, lay_out, fill).map(|()| it.origin().clone())
            })),
        }
    }
}

fn print<T: Serialize>(outcome: Result<T>) {
    let outcome = outcome.map_err(|error| format!("{error:#}"));
    println!("\n{}", serde_json::to_string(&outcome).expect("an answer can always be written as JSON"));
}
