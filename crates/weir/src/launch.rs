//! How a job's program becomes a worker or a coordinator.

use std::convert::Infallible;
use std::io::{Write, stderr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use serde::{Deserialize, Serialize};
use weir_catalog::sessions::Role;
use weir_catalog::settings;
use weir_engine::{Environment, Job, Pipeline, ProgramId, Settings, stored};
use weir_meta::{Crowd, Identity, Meta};
use weir_runtime::{Address, Credentials, Host};

use crate::ask::Question;
use crate::import::{self, Import};
use crate::program::{Stamp, check_own_image, version};
use crate::s3::S3Objects;

/// What a machine tells a job's program when it starts it. The settings are not among it: they come from the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    /// Who the process is to be: a worker or a coordinator, and where it listens.
    pub identity: Identity,
    /// Brokers of the input log.
    pub kafka: Vec<Address>,
    /// How many workers the cluster has, as far as the machine knows.
    pub workers: usize,
    /// Which program this is.
    pub program: ProgramId,
    /// The folder with the process's certificate, if the cluster is secured.
    #[serde(default)]
    pub credentials: Option<PathBuf>,
}

impl Launch {
    /// The environment variable that carries it. It holds the cluster's id, and any user can read a command line.
    pub const VARIABLE: &str = "WEIR_LAUNCH";

    /// What this process was told. Fails unless it runs the very file that was [vouched for](crate::program).
    pub fn from_environment() -> anyhow::Result<Launch> {
        let (launch, stamp) = Launch::told()?;
        check_own_image(&launch.program, stamp).map(|()| launch)
    }

    /// The machine that started this process, if one did.
    pub fn machine() -> Option<String> {
        Launch::told().ok().map(|(launch, _)| launch.identity.machine)
    }

    fn told() -> anyhow::Result<(Launch, Stamp)> {
        let text = std::env::var(Launch::VARIABLE).ok();
        let text = text.context("only Weir can start a job's program: use `weir up --dir D --job PATH`")?;
        serde_json::from_str(&text).context("the machine and the job's program are of different builds of Weir")
    }

    /// Runs `main` on this thread, on a host that the cluster trusts.
    pub fn on_host<T>(&self, main: impl AsyncFnOnce(Host) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let credentials = self.credentials.as_deref().map(Credentials::load).transpose()?;
        if let Some((credentials, address)) = credentials.as_ref().zip(self.identity.address.as_ref()) {
            credentials.check_host(&address.host)?;
        }
        weir_runtime::real::run_as(Path::new("."), credentials, main)
    }

    /// Joins the cluster and plays the part. Returns only if the process has to start again.
    pub async fn run(self, host: Host, job: Job) -> anyhow::Result<Infallible> {
        let role = self.identity.role;
        let crowd = if role == Role::Worker { Crowd(self.workers) } else { Crowd::NONE };
        let meta = Meta::join_among(&host, self.identity.clone(), crowd).await;
        let environment = tokio::select! {
            biased;
            ended = meta.ended() => return Err(ended.into()),
            environment = self.environment(&host, meta.clone()) => environment,
        };
        match role {
            Role::Worker => weir_engine::work(environment, job).await,
            Role::Coordinator => weir_engine::coordinate(environment, job).await,
            other => anyhow::bail!("a job's program cannot be a {other}"),
        }
    }

    /// Does [`Launch::run`] on this thread.
    pub fn serve(self, job: Job) -> anyhow::Result<Infallible> {
        if self.identity.role == Role::Worker {
            weir_allocator::keep_freed_memory();
        }
        self.on_host(async |host| self.clone().run(host, job).await)
    }

    /// The settings may be newer than this process's release, but then the catalog has fenced it.
    pub(crate) async fn environment(&self, host: &Host, meta: Meta) -> Environment {
        let (settings, own) = (stored::settings(&meta).await, stored::job_settings(&meta).await);
        let mut environment = self.environment_under(&settings, host, meta);
        if let Some(own) = own {
            environment.settings = environment.settings.of_added_job(&own);
        }
        environment
    }

    pub(crate) fn environment_under(&self, settings: &settings::Settings, host: &Host, meta: Meta) -> Environment {
        let (settings, connections) = Settings::from_catalog(settings);
        let settings = Settings { workers: self.workers, program: self.program.clone(), ..settings };
        let environment = Environment {
            connections: connections.clone(),
            ..Environment::new(host, meta, self.kafka.clone(), settings)
        };
        match &connections.s3 {
            Some(settings) => environment.with_bucket(S3Objects::new(settings)),
            None => environment,
        }
    }
}

/// A Weir job. Do not run it by hand: use `weir up --dir D --job PATH`.
#[derive(Parser)]
#[command(name = "weir-job", version = version())]
struct Arguments {
    /// `worker` or `coordinator`, for those who read a list of processes, or else `import` or `ask`.
    role: String,
    /// How to import, as JSON.
    #[arg(long, value_parser = |text: &str| serde_json::from_str::<import::Options>(text))]
    options: Option<import::Options>,
    /// What is asked, as JSON.
    #[arg(long, value_parser = |text: &str| serde_json::from_str::<Question>(text))]
    question: Option<Question>,
    /// What to import.
    files: Vec<PathBuf>,
}

/// The whole `main` of a job's program.
///
/// ```no_run
/// # fn job(_: &weir::Pipeline) {}
/// #[global_allocator]
/// static ALLOCATOR: weir::Allocator = weir::Allocator;
///
/// fn main() -> std::process::ExitCode {
///     weir::main(job)
/// }
/// ```
pub fn main(lay_out: impl Fn(&Pipeline) + Clone + Sync + 'static) -> ExitCode {
    let arguments = start();
    if arguments.role == "import" {
        eprintln!("error: this job cannot import: its program must call `weir::main_with_import`");
        return ExitCode::FAILURE;
    }
    serve(arguments, lay_out)
}

/// The whole `main` of a job that can also [start from files](crate::import), which `fill` reads.
pub fn main_with_import(
    lay_out: impl Fn(&Pipeline) + Clone + Sync + 'static,
    fill: impl AsyncFn(&Import, &[PathBuf]) -> anyhow::Result<()> + Sync,
) -> ExitCode {
    let arguments = start();
    if arguments.role != "import" {
        return serve(arguments, lay_out);
    }
    let Arguments { options, files, .. } = arguments;
    let fill = async |import: &Import| fill(import, &files).await;
    let run = |launch| import::run(&launch, options.unwrap_or_default(), lay_out, fill);
    let outcome = Launch::from_environment().and_then(run);
    crate::logs::flush();
    let Err(error) = outcome else {
        return ExitCode::SUCCESS;
    };
    _ = writeln!(stderr(), "error: {error:#}");
    ExitCode::FAILURE
}

fn start() -> Arguments {
    crate::logs::start(Launch::machine().as_deref());
    Arguments::parse()
}

fn serve(
    Arguments { role, question, .. }: Arguments,
    lay_out: impl Fn(&Pipeline) + Clone + Sync + 'static,
) -> ExitCode {
    if let Some(question) = question {
        question.answer_aloud(lay_out);
        crate::logs::flush();
        return ExitCode::SUCCESS;
    }
    let Err(error) = Launch::from_environment().and_then(|launch| launch.serve(Job::new(lay_out)));
    tracing::error!("the {role} stops: {error:#}");
    ExitCode::FAILURE
}
