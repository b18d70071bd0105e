//! How commands reach a running cluster.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;
use tokio::time::error::Elapsed;
use weir_catalog::intents::Intent;
use weir_catalog::jobs::JobId;
use weir_cluster::added_jobs::{self, JobState, JobStatus};
use weir_cluster::{Config, LocalCluster, Machine, console_client, send_with_proof};
use weir_runtime::{Tls, TlsFiles};

use crate::Access;
use crate::intent::{BEGIN_PATH, HEADER, JOB_HEADER};
use crate::reply::Explanation;

/// Longer than a machine takes to find that it has no quorum.
const PROBE_PATIENCE: Duration = Duration::from_secs(5);
const PROBES_AT_ONCE: usize = 5;
const PATIENCE: Duration = Duration::from_secs(600);
/// A machine that was ready may stop before it answers, as each does in a rolling restart.
const TRIES: u32 = 5;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Commands that are given together take turns. One that is older than this may have been given up for hung.
const TOGETHER: Duration = Duration::from_secs(3);
const UNKNOWN_OUTCOME: &str = "What you asked for may or may not have happened: see `weir status`";

/// Calls a cluster's API, through any machine that answers. Its methods block, so call them outside any async runtime.
pub struct Client {
    config: Config,
    login: Option<Login>,
    http: reqwest::Client,
    runtime: Runtime,
    /// The one that its requests are for.
    job: JobId,
}

/// A user of a secured cluster.
pub struct Login {
    /// The user's name.
    pub user: String,
    /// The user's password.
    pub password: String,
}

/// The arguments by which a command names a running cluster, and logs in.
#[derive(clap::Args)]
pub struct Target {
    /// The folder of a cluster on this computer
    #[arg(long, required_unless_present = "config", conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// The description of a cluster of real machines
    #[arg(long)]
    config: Option<PathBuf>,
    /// Who to log in as, if the cluster is secured [default: show the operator's certificate]
    #[arg(long, requires = "password_file")]
    user: Option<String>,
    /// A file that holds this user's password
    #[arg(long, value_name = "FILE", requires = "user")]
    password_file: Option<PathBuf>,
}

impl Target {
    /// The cluster's folder, if it is on this computer.
    pub fn dir(&self) -> Option<&std::path::Path> {
        self.dir.as_deref()
    }

    /// Reads the cluster's description.
    pub fn config(&self) -> Result<Config> {
        match self.local()? {
            // All machines that its file names may be gone.
            Some(local) if local.config().membership.has_moves() => Ok(local.config().clone()),
            Some(local) => Config::load(&LocalCluster::config_path(local.dir())),
            None => Config::load_for_command(self.config.as_ref().context("name a cluster, with --dir or --config")?),
        }
    }

    /// A client of that cluster.
    pub fn client(&self) -> Result<Client> {
        let config = self.config()?;
        // Whatever answered now would be running from another folder.
        if self.local()?.is_some_and(|local| local.processes().is_empty()) {
            bail!("nothing was done: no machine of the cluster answers. Is it up? (None runs in its folder)");
        }
        Client::new(&config, self.login()?)
    }

    /// The cluster, if it is on this computer. A copy of one that runs is refused.
    fn local(&self) -> Result<Option<LocalCluster>> {
        self.dir.as_ref().map(|dir| LocalCluster::open(std::env::current_exe()?, dir)).transpose()
    }

    fn login(&self) -> Result<Option<Login>> {
        let (Some(user), Some(path)) = (&self.user, &self.password_file) else { return Ok(None) };
        Ok(Some(Login { user: user.clone(), password: weir_runtime::text::read_password(path)? }))
    }
}

/// The same, for a command that concerns one of the cluster's jobs.
#[derive(clap::Args)]
pub struct JobTarget {
    /// The cluster.
    #[command(flatten)]
    pub cluster: Target,
    /// The job, if it is one that `weir job add` has added [default: the first]
    #[arg(long = "name", value_name = "JOB", overrides_with = "job_name")]
    job_name: Option<String>,
}

impl JobTarget {
    /// The job's name, unless it is the first.
    pub fn added(&self) -> Option<&str> {
        self.job_name.as_deref().filter(|name| *name != FIRST_JOB)
    }

    /// A client whose requests are for that job.
    pub fn client(&self) -> Result<Client> {
        self.cluster.client()?.for_job(self.job_name.as_deref().unwrap_or(FIRST_JOB))
    }
}

/// What commands call a cluster's first job, after the schema of its tables.
pub const FIRST_JOB: &str = "public";

impl Client {
    /// Connects to nothing yet. On a secured cluster, one without a `login` shows the operator's certificate.
    pub fn new(config: &Config, login: Option<Login>) -> Result<Client> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let tls = match (&login, config.authority_file()) {
            (None, None) => None,
            (Some(_), None) => bail!("the cluster is not secured, so it has no users: leave out --user"),
            (Some(_), ca_file) => Some(Tls::load(&TlsFiles { ca_file, ..TlsFiles::default() })?.config()),
            (None, Some(_)) => config.operator_credentials()?.map(|credentials| (*credentials.client()).clone()),
        };
        Ok(Client { config: config.clone(), login, http: console_client(tls), runtime, job: JobId::FIRST })
    }

    /// The jobs beside the first.
    pub fn added_jobs(&self) -> Result<Vec<JobStatus>> {
        let find = |machine: &Machine| self.request(machine, Method::POST, "/api/jobs/find").json(&());
        match self.get(added_jobs::PATH) {
            // A machine of an earlier release has none.
            Err(error) if is_refusal(&error, StatusCode::NOT_FOUND) => Ok(Vec::new()),
            Err(error) if is_refusal(&error, StatusCode::FORBIDDEN) => self.call(TRIES, "Try again", find),
            listed => listed,
        }
    }

    /// The one called `name`.
    pub fn added_job(&self, name: &str) -> Result<JobStatus> {
        let found = self.added_jobs()?.into_iter().find(|job| job.name == name);
        found.with_context(|| format!("the cluster has no job `{name}`: see `weir job list`"))
    }

    /// Has its requests be for the job called `name`.
    pub fn for_job(self, name: &str) -> Result<Client> {
        if name == FIRST_JOB {
            return Ok(self.for_job_id(JobId::FIRST));
        }
        let job = self.added_job(name)?;
        anyhow::ensure!(job.state != JobState::Removing, "the job `{name}` is being removed. Nothing was changed");
        Ok(self.for_job_id(job.id))
    }

    /// Has its requests be for `job`.
    #[must_use]
    pub fn for_job_id(self, job: JobId) -> Client {
        Client { job, ..self }
    }

    /// The job that its requests are for.
    pub fn job(&self) -> JobId {
        self.job
    }

    /// Reads `path`, which may have parameters.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(TRIES, "Try again", |machine| self.request(machine, Method::GET, path))
    }

    /// Sends `request` to `path`, once. If the machine fails meanwhile, the error says that the outcome is unknown.
    pub fn post<Request: Serialize, T: DeserializeOwned>(&self, path: &str, request: &Request) -> Result<T> {
        self.send(1, path, request)
    }

    /// Like [`Client::post`], for a request that does no harm if it arrives twice, and so can outlast a machine.
    pub fn post_idempotent<Request: Serialize, T: DeserializeOwned>(&self, path: &str, request: &Request) -> Result<T> {
        self.send(TRIES, path, request)
    }

    /// All tries of a change share one intent, so that they do not overtake each other.
    fn send<T: DeserializeOwned>(&self, tries: u32, path: &str, request: &impl Serialize) -> Result<T> {
        let post = |machine: &Machine| self.request(machine, Method::POST, path).json(request);
        let is_change = crate::routes().iter().any(|route| route.path == path && route.access == Access::Administer);
        let started = Instant::now();
        loop {
            let intent = if is_change { self.begin(tries)? } else { None };
            let Some(intent) = intent else { return self.call(tries, UNKNOWN_OUTCOME, post) };
            let intent = serde_json::to_string(&intent)?;
            match self.call(tries, UNKNOWN_OUTCOME, |machine| post(machine).header(HEADER, &intent)) {
                Err(error) if is_refusal(&error, StatusCode::CONFLICT) && started.elapsed() < TOGETHER => {}
                outcome => return outcome,
            }
        }
    }

    /// A cluster of an earlier version knows no intents.
    fn begin(&self, tries: u32) -> Result<Option<Intent>> {
        let advice = "Nothing was changed: try again";
        match self.call(tries, advice, |machine| self.request(machine, Method::POST, BEGIN_PATH).json(&())) {
            Err(error) if is_refusal(&error, StatusCode::NOT_FOUND) => Ok(None),
            outcome => outcome,
        }
    }

    fn call<T: DeserializeOwned>(
        &self,
        mut tries: u32,
        advice: &str,
        request: impl Fn(&Machine) -> RequestBuilder,
    ) -> Result<T> {
        // The machine that may have carried the request out without answering. A later try knows nothing of that, so
        // its error must not be the last word.
        let mut silent: Option<&str> = None;
        let outcome = self.runtime.block_on(async {
            loop {
                let machine = match self.choose().await {
                    Err(error) if silent.is_none() => return Err(error.context("nothing was done")),
                    chosen => chosen?,
                };
                tries -= 1;
                let reply = self.exchange(machine, request(machine), PATIENCE).await;
                let is_passing = match &reply {
                    Ok((status, _)) => *status == StatusCode::SERVICE_UNAVAILABLE,
                    Err(error) => {
                        silent = Some(&machine.name);
                        !error.is::<Elapsed>()
                    }
                };
                if tries == 0 || !is_passing {
                    let (status, body) = reply?;
                    return understand(status, &body, machine);
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        });
        outcome.map_err(|error| match silent {
            Some(name) => error.context(format!("machine {name} did not answer. {advice}. The last try ended so")),
            None => error,
        })
    }

    /// The first machine that is ready, or else one that answers at all, and so can say what is wrong.
    async fn choose(&self) -> Result<&Machine> {
        let probe = async |machine| {
            let reply = self.exchange(machine, self.request(machine, Method::GET, "/ready"), PROBE_PATIENCE).await;
            (machine, reply.map(|(status, _)| status.is_success()))
        };
        let mut probes = futures::stream::iter(&self.config.machines).map(probe).buffer_unordered(PROBES_AT_ONCE);
        let (mut unready, mut last_error) = (None, None);
        while let Some((machine, outcome)) = probes.next().await {
            match outcome {
                Ok(true) => return Ok(machine),
                Ok(false) => unready = unready.or(Some(machine)),
                Err(error) => last_error = Some(error),
            }
        }
        let cause = last_error.map(|error| format!("{error:#}")).unwrap_or_default();
        unready.with_context(|| format!("no machine of the cluster answers. Is it up? ({cause})"))
    }

    fn request(&self, machine: &Machine, method: Method, path: &str) -> RequestBuilder {
        let url = machine.console_url(self.config.security.is_some()) + path;
        let request = self.http.request(method, url).header(JOB_HEADER, self.job.0);
        match &self.login {
            Some(Login { user, password }) => request.basic_auth(user, Some(password)),
            None => request,
        }
    }

    async fn exchange(&self, machine: &Machine, request: RequestBuilder, patience: Duration) -> Result<Reply> {
        let exchange = async {
            let response = send_with_proof(request, self.config.realm(), machine).await?;
            Ok((response.status(), response.bytes().await?.into()))
        };
        tokio::time::timeout(patience, exchange).await?
    }
}

type Reply = (StatusCode, Vec<u8>);

/// What a machine answered, and why.
#[derive(Debug)]
struct Refusal(StatusCode, String);

impl std::error::Error for Refusal {}

impl std::fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.1)
    }
}

/// Whether that is all there is to `error`, which it is not if an earlier try went unanswered.
fn is_refusal(error: &anyhow::Error, status: StatusCode) -> bool {
    error.chain().all(|cause| cause.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.0 == status))
}

fn understand<T: DeserializeOwned>(status: StatusCode, body: &[u8], machine: &Machine) -> Result<T> {
    if status.is_success() {
        let puzzle = || format!("cannot understand the answer of machine {}: does it run another Weir?", machine.name);
        return serde_json::from_slice(body).with_context(puzzle);
    }
    match serde_json::from_slice(body) {
        Ok(Explanation { error }) => bail!(Refusal(status, error)),
        Err(_) => bail!("machine {} answers {status}", machine.name),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering};

    use axum::Router;
    use axum::routing::{get, post};
    use hyper::server::conn::http1;
    use hyper_util::rt::TokioIo;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[test]
    fn only_a_harmless_request_is_sent_again_when_its_machine_is_stopping() {
        let (server, calls) = (Runtime::new().unwrap(), Arc::new(AtomicU32::new(0)));
        let listener = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let port = listener.local_addr().unwrap().port();
        let counted = calls.clone();
        let change = async move || match counted.fetch_add(1, Ordering::SeqCst) {
            0 | 1 => (StatusCode::SERVICE_UNAVAILABLE, ""),
            _ => (StatusCode::OK, "null"),
        };
        let routes = Router::new().route("/ready", get(async || "")).route("/change", post(change));
        let config = format!(
            "id = '0123456789abcdef0123456789abcdef'\n[[machine]]\nname = 'm1'\nhost = '127.0.0.1'\n\
             roles = ['meta', 'store', 'log', 'ledger']\nports.console = {port}\n"
        );
        let config: Config = config.parse().unwrap();
        let realm = config.realm();
        server.spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                weir_runtime::real::secret::answer(&mut stream, realm).await.unwrap();
                let service = TowerToHyperService::new(routes.clone());
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        let client = Client::new(&config, None).unwrap();

        assert!(client.post::<_, ()>("/change", &()).is_err());
        assert_eq!(calls.load(Ordering::SeqCst), 1);
        client.post_idempotent::<_, ()>("/change", &()).unwrap();
        assert_eq!(calls.load(Ordering::SeqCst), 3);
    }
}
