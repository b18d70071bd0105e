//! Upgrades, savepoints and look-ups in a simulated cluster.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use weir::ask::{Changes, Found, Lookup};
use weir::{Environment, Epoch, Job, Launch, Pipeline, ProgramId};
use weir_catalog::job::{Course, DeleteSavepoint, JobRelease, MarkIdle, Program};
use weir_catalog::references::Miscounted;
use weir_engine::stored::{self, check_fit, look_up};
use weir_runtime::Host;
use weir_simulator::Machine;

use crate::{PATIENCE, TestCluster};

/// Machines hear of an upgrade at different times, so that old and new processes meet.
const LONGEST_DELAY_MS: u64 = 3000;

/// The job's programs, and which each machine has last heard of.
pub(crate) struct Programs {
    /// By digest. The first has none.
    jobs: RefCell<BTreeMap<Option<String>, Job>>,
    known: RefCell<BTreeMap<String, ProgramId>>,
}

impl Programs {
    pub fn beginning_with(job: Job) -> Rc<Programs> {
        Rc::new(Programs { jobs: RefCell::new([(None, job)].into()), known: RefCell::default() })
    }

    pub async fn run(&self, mut launch: Launch, host: Host) -> Result<Infallible> {
        launch.program = self.known.borrow().get(&launch.identity.machine).cloned().unwrap_or_default();
        let job = self.jobs.borrow()[&launch.program.digest].clone();
        launch.run(host, job).await
    }
}

impl TestCluster {
    /// Does what `weir upgrade` does with the job `lay_out`, and `--drop` for each of `drops`. It returns once the
    /// upgrade is sure to happen, or says why it is refused.
    pub async fn upgrade(&self, lay_out: impl Fn(&Pipeline) + 'static, drops: &[&str]) -> Result<Changes> {
        self.upgrade_on(&self.install(Job::new(lay_out), drops), None).await
    }

    /// Gives each machine `job`, as a program that `drops` these parts.
    #[doc(hidden)]
    pub fn install(&self, job: Job, drops: &[&str]) -> Program {
        let number = self.programs.jobs.borrow().len();
        if number == 1 {
            self.machines().iter().for_each(|machine| self.supervise(machine));
        }
        let drops = drops.iter().map(|name| (*name).to_owned()).collect();
        self.programs.jobs.borrow_mut().insert(Some(number.to_string()), job);
        Program { path: format!("/job-{number}"), digest: number.to_string(), drops, plan: None }
    }

    /// Upgrades to a `program` that has been [installed](Self::install).
    #[doc(hidden)]
    pub async fn upgrade_on(&self, program: &Program, course: Option<&Course>) -> Result<Changes> {
        let mut tool = self.tool();
        tool.settings.program.digest = Some(program.digest.clone());
        let job = self.programs.jobs.borrow()[&tool.settings.program.digest].clone();
        let check = async || check_fit(&tool, &job, &program.drops).await;
        Ok(stored::upgrade_on(&tool.meta, program, course, check).await?.1)
    }

    /// Does what `weir skip-lost` does, and gives the offsets that the job has skipped in each partition of `source`.
    pub async fn skip_lost(&self, source: &str) -> BTreeMap<u32, Range<i64>> {
        let sources = [source.to_owned()];
        let gaps =
            self.simulation.within(PATIENCE, "the job goes on", stored::skip_lost(&self.base.meta, &sources)).await;
        gaps.into_iter().map(|gap| (gap.partition as u32, gap.first_offset..gap.next_offset)).collect()
    }

    /// Does the same, but is interrupted after a few seconds, in which the job must not be able to go on.
    #[doc(hidden)]
    pub async fn abandon_skip_lost(&self, source: &str) {
        let (host, sources) = (self.simulation.host(), [source.to_owned()]);
        let meta = weir_meta::Meta::join(&host, self.base.voters.tool()).await;
        assert!(host.timeout(std::time::Duration::from_secs(5), stored::skip_lost(&meta, &sources)).await.is_err());
        meta.leave().await;
    }

    /// Does what `weir savepoint take` does, and gives the savepoint's epoch.
    pub async fn take_savepoint(&self, name: &str) -> Result<Epoch> {
        let taking = stored::take_savepoint(&self.base.meta, name);
        Ok(self.simulation.within(PATIENCE, "the savepoint is taken", taking).await?.checkpoint.epoch)
    }

    /// Does what `weir savepoint delete` does.
    pub async fn delete_savepoint(&self, name: &str) -> Result<()> {
        self.base.meta.execute(DeleteSavepoint(name.to_owned())).await?;
        assert_eq!(self.base.query(Miscounted).await, BTreeMap::new());
        Ok(())
    }

    /// Does what `weir idle` does for all partitions of `source` that are unused or have stood still for a minute, and gives their numbers.
    pub async fn mark_idle(&self, source: &str) -> Vec<u32> {
        let marks = self.report().await.expect("a coordinator leads the job").idle_marks(source);
        self.base.meta.execute(MarkIdle { source: source.to_owned(), marks: marks.clone() }).await;
        marks.into_keys().collect()
    }

    /// Does what `weir lookup` does, in a `savepoint` or else in the latest complete checkpoint.
    pub async fn look_up(&self, name: &str, key: &str, savepoint: Option<&str>) -> Result<Found> {
        let mut tool = self.tool();
        tool.settings.program.digest = self.base.query(JobRelease).await.program.map(|program| program.digest);
        let job = self.programs.jobs.borrow()[&tool.settings.program.digest].clone();
        let lookup = Lookup { name: name.into(), key: key.into(), savepoint: savepoint.map(Into::into), most: 1000 };
        look_up(&tool, &job, &lookup).await
    }

    /// What a tool that has joined the cluster has at hand.
    pub fn tool(&self) -> Environment {
        let (meta, settings) = (self.base.meta.clone(), self.settings.clone());
        Environment::new(&self.simulation.host(), meta, self.brokers.addresses(), settings)
    }

    /// Restarts the machine's job processes when it hears of a new release.
    fn supervise(&self, machine: &Machine) {
        let (programs, meta, here) = (self.programs.clone(), self.base.meta.clone(), machine.clone());
        let host = self.simulation.host();
        let supervise = async move {
            loop {
                host.sleep(Duration::from_millis(host.random() % LONGEST_DELAY_MS)).await;
                let release = meta.query(JobRelease).await;
                let id = ProgramId { release: release.id, digest: release.program.map(|program| program.digest) };
                if programs.known.borrow_mut().insert(here.name().to_owned(), id.clone()).unwrap_or_default() != id {
                    let is_of_job = |name: &str| name.starts_with("worker") || name.starts_with("coordinator");
                    let processes = here.processes().into_iter();
                    processes.filter(|it| it.is_running() && is_of_job(it.name())).for_each(|it| it.crash());
                }
            }
        };
        self.simulation.host().spawn(supervise).detach();
    }
}
