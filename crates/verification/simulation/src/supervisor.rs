//! A supervisor's part for the job's processes: it runs the program that the catalog names.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use ring::digest::{SHA256, digest};
use weir_catalog::job::{JobRelease, Program};
use weir_catalog::jobs::JobProcess;
use weir_catalog::plan::ReadPlan;
use weir_catalog::sessions::Role;
use weir_engine::{Environment, Job, ProgramId, Settings, stored};
use weir_meta::{Identity, Meta, Voters};
use weir_runtime::faults::reached;
use weir_runtime::{Address, Host};

use crate::Cluster;

/// Machines hear of a release at different times, so that old and new processes meet.
const LONGEST_DELAY_MS: u64 = 1000;

/// The programs that every machine has, by digest. The first has none.
pub(crate) struct Programs(RefCell<BTreeMap<Option<String>, Job>>);

impl Default for Programs {
    fn default() -> Programs {
        Programs(RefCell::new([(None, Job::new(crate::workload::billing))].into()))
    }
}

impl Programs {
    pub fn install(&self, digest: Option<String>, job: Job) {
        self.0.borrow_mut().insert(digest, job);
    }

    /// Installs another. What a backup copies as its file is its path.
    pub fn add(&self, job: Job) -> Program {
        let path = format!("/job-{}", self.0.borrow().len());
        let digest = String::from_iter(digest(&SHA256, path.as_bytes()).as_ref().iter().map(|it| format!("{it:02x}")));
        self.install(Some(digest.clone()), job);
        Program { path, digest, drops: Default::default(), plan: None }
    }

    pub fn get(&self, digest: &Option<String>) -> Job {
        self.0.borrow()[digest].clone()
    }
}

/// Starts one of the job's processes, again and again.
pub(crate) struct Supervisor {
    programs: Rc<Programs>,
    has_stale_files: bool,
    /// The release that it has last heard of.
    known: RefCell<ProgramId>,
}

impl Supervisor {
    pub fn new(programs: &Rc<Programs>, has_stale_files: bool) -> Supervisor {
        Supervisor { programs: programs.clone(), has_stale_files, known: RefCell::default() }
    }

    /// Plays `role` in the release that it knows, and returns some time after there is another.
    pub async fn run(&self, role: Role, mut environment: Environment) -> Result<()> {
        let (Environment { host, meta, .. }, mut workers) = (environment.clone(), environment.settings.workers);
        if self.has_stale_files && host.random().is_multiple_of(3) {
            reached("job-starts-from-stale-file");
            workers = 1 + host.random() as usize % 9;
            self.known.take();
        }
        let (settings, _) = Settings::from_catalog(&stored::settings(&meta).await);
        let program = self.known.borrow().clone();
        let (running, job) = (program.clone(), self.programs.get(&program.digest));
        environment.settings = Settings { workers, program, ..settings };
        if let Some(own) = stored::job_settings(&meta).await {
            environment.settings = environment.settings.of_added_job(&own);
        }
        let play = async {
            match role {
                Role::Coordinator => weir_engine::coordinate(environment, job).await,
                _ => weir_engine::work(environment, job).await,
            }
        };
        let hear_of_another = async {
            let mut release = meta.query(JobRelease).await;
            // A restore gives the numbers of releases out again, and this remembers more than a wiped machine would.
            while release.id == running.release
                && release.program.as_ref().map(|it| &it.digest) == running.digest.as_ref()
            {
                release = meta.watch(JobRelease, &release).await;
            }
            host.sleep(Duration::from_millis(host.random() % LONGEST_DELAY_MS)).await;
            self.known.replace(ProgramId { release: release.id, digest: release.program.map(|it| it.digest) });
        };
        tokio::select! {
            biased;
            () = hear_of_another => Ok(()),
            Err(error) = play => Err(error),
        }
    }
}

/// No machine starts the processes of an added job of this name.
pub(crate) const HANGING_JOB: &str = "hanging";

impl Cluster {
    /// Has each machine run the added jobs' processes that the plan gives it. They all crash together.
    pub(crate) fn run_added_jobs(&self) {
        for machine in &self.machines {
            let (own, environments) = (self.identity(machine, Role::Tool, 0, None), Rc::new(self.environments()));
            let (programs, name) = (self.programs.clone(), machine.name().to_owned());
            machine.run("jobs", async move |host| {
                let (voters, mut running) = (Voters::of(&host, &own), BTreeMap::new());
                let mut plan = voters.query(ReadPlan).await;
                while let Ok(known) = &plan {
                    let mut before = std::mem::take(&mut running);
                    for (&job, planned) in known.jobs.iter().filter(|(_, job)| job.name != HANGING_JOB) {
                        for JobProcess { role, index, port, .. } in
                            planned.processes().into_iter().filter(|it| it.machine == name)
                        {
                            let address = Some(Address::new(&name, Cluster::FIRST_WORKER_PORT + port));
                            let identity = Identity { role, index, address, job, ..own.clone() };
                            let run = keep_running(
                                host.clone(),
                                identity,
                                Supervisor::new(&programs, false),
                                environments.clone(),
                            );
                            let key = (job, role, index, port);
                            running.insert(key, before.remove(&key).unwrap_or_else(|| host.spawn(run)));
                        }
                    }
                    // Only the end of a process ends its detached tasks, which would keep its session alive.
                    if !before.is_empty() {
                        return;
                    }
                    plan = voters.watch(ReadPlan, known).await;
                }
            });
        }
    }
}

async fn keep_running(
    host: Host,
    identity: Identity,
    supervisor: Supervisor,
    environments: Rc<impl Fn(&Host, Meta) -> Environment>,
) {
    loop {
        let meta = Meta::join(&host, identity.clone()).await;
        tokio::select! {
            biased;
            _ = meta.ended() => {}
            _ = supervisor.run(identity.role, environments(&host, meta.clone())) => {}
        }
        drop(meta);
        host.sleep(Duration::from_millis(100)).await;
    }
}
