//! Backups that are taken all through a storm, and a cluster that is then founded anew from a final one.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use weir_backup::{Backup, Circumstances, Copier, Heir, Keep, Origin, Pass, Place, Restore, Schedule, Summary};
use weir_catalog::extents::{ExtentId, Locate};
use weir_catalog::incarnations::Succession;
use weir_catalog::job::Program;
use weir_catalog::plan::Plan;
use weir_meta::Identity;
use weir_runtime::Host;
use weir_runtime::faults::reached;
use weir_simulator::{DiskFaults, Machine, Process, Simulation};
use weir_state::Objects;

use crate::storm::Storm;
use crate::{Cluster, Shape, SimulatedBucket, Trial};

const SECOND: Duration = Duration::from_secs(1);
const EVENTUALLY: Duration = Duration::from_secs(300);
const CRASH_POINTS: [&str; 5] = [
    "backup-after-piece",
    "backup-before-point",
    "backup-after-point",
    "backup-after-closing",
    "backup-before-reopening",
];

/// One seed. Whatever befalls `weir backup --follow`, its place must hold a whole backup that is as new as it has said.
///
/// Then the cluster is closed, copied, destroyed and restored, while its clients run on. They must notice only a delay.
pub async fn story_with_backups(simulation: Simulation) {
    let has_bucket = simulation.chance(0.3);
    let shape = Shape::draw(&simulation).drawing_bucket(&simulation, has_bucket);
    story_of(simulation, shape).await;
}

/// The same, while the log moves to a bucket.
pub async fn story_with_offloaded_backups(simulation: Simulation) {
    let shape = Shape::draw(&simulation).offloading_log().drawing_bucket(&simulation, true);
    story_of(simulation, shape).await;
}

/// What `weir backup` would use.
pub fn copier_of(cluster: &Rc<Cluster>, place: Place) -> Copier {
    Copier::new(Simulated(cluster.clone()), place)
}

async fn story_of(simulation: Simulation, shape: Shape) {
    let trial = Trial::start(&simulation, shape).await;
    let vault = Rc::new(Vault::new(&simulation, &trial.cluster));
    // Two processes cannot share a simulated folder.
    let followers = Vec::from_iter((0..if vault.bucket.is_some() { 2 } else { 1 }).map(|it| vault.run_follower(it)));
    let storm = Storm::draw(&simulation, &trial.cluster);
    vault.bucket.iter().for_each(|bucket| bucket.set_mishaps(simulation.pick(&[0.0, 0.01, 0.1])));
    tokio::select! {
        biased;
        () = storm.rage(SECOND * simulation.pick(&[20, 40, 80])) => {}
        never = vault.harass(&followers) => match never {},
    }
    storm.calm();
    vault.bucket.iter().for_each(|bucket| bucket.set_mishaps(0.0));
    followers.iter().for_each(|follower| follower.machine().cut_power());
    vault.process.disk().restore(&followers[0].disk().image());
    trial.expect_progress().await;

    vault.close_and_copy().await;
    if simulation.chance(0.4) {
        vault.insist(async |copier| copier.reopen().await).await;
        let reopened = vault.restore(true).await;
        assert_eq!(reopened, Succession::AfterLoss, "two clusters go on from one final backup");
        trial.expect_progress().await;
        vault.close_and_copy().await;
    }
    vault.demand_tidy().await;
    // Nothing that the cluster does from now on may matter.
    storm.rage(simulation.duration(Duration::ZERO..SECOND * 10)).await;
    storm.calm();
    vault.replace_cluster().await;
    trial.expect_progress().await;
    trial.finish().await;
}

/// The place of the backup, and the operator who looks after it.
pub struct Vault {
    simulation: Simulation,
    cluster: Rc<Cluster>,
    /// Without it, the backup lies in the folder of the process that takes it.
    bucket: Option<SimulatedBucket>,
    /// The one in which the operator's commands run.
    process: Process,
    /// The newest that any pass has told of.
    told: RefCell<Option<Summary>>,
    /// Which older moments it keeps.
    schedule: Schedule,
    /// The time of the moment that restores take, if that is not the newest.
    chosen_ms: Cell<Option<i64>>,
}

impl Vault {
    fn new(simulation: &Simulation, cluster: &Rc<Cluster>) -> Vault {
        let bucket = simulation.chance(0.5).then(|| SimulatedBucket::new(simulation));
        Vault::in_bucket(simulation, cluster, bucket).keeping(simulation.pick(&["none", "5s:20s,30s:1m"]))
    }

    /// Has its backups keep older moments.
    pub(crate) fn keeping(self, schedule: &str) -> Vault {
        Vault { schedule: schedule.parse().expect("that is a schedule"), ..self }
    }

    /// Has restores take the moment at this time, or else the newest.
    pub(crate) fn choose(&self, time_ms: Option<i64>) {
        self.chosen_ms.set(time_ms);
    }

    /// The times of the moments that it keeps.
    pub(crate) async fn moments(&self) -> Vec<i64> {
        let backup = Backup::open(&self.place(&self.process.host())).await.expect("there is a backup");
        backup.moments().iter().map(|moment| moment.taken_at_ms).collect()
    }

    /// One in `bucket`, or else in a folder.
    pub fn in_bucket(simulation: &Simulation, cluster: &Rc<Cluster>, bucket: Option<SimulatedBucket>) -> Vault {
        let process =
            simulation.machine("vault").client(&format!("operator{}", simulation.machine("vault").processes().len()));
        let (told, schedule, chosen_ms) = Default::default();
        Vault { simulation: simulation.clone(), cluster: cluster.clone(), bucket, process, told, schedule, chosen_ms }
    }

    fn place(&self, host: &Host) -> Place {
        match &self.bucket {
            Some(bucket) => Place::bucket(host, Rc::new(bucket.clone())),
            None => Place::folder(host, host.disk(), "the folder".to_owned()),
        }
    }

    fn copier(&self, host: &Host) -> Copier {
        // Once the place has the schedule, no pass needs to be told.
        let is_told = self.told.borrow().is_none() || self.simulation.chance(0.3);
        let keep = is_told.then(|| Keep { schedule: self.schedule.clone(), deletes: false });
        copier_of(&self.cluster, self.place(host)).keeping(keep)
    }

    fn note(&self, Pass { summary, .. }: Pass) {
        let mut told = self.told.borrow_mut();
        if told.as_ref().is_none_or(|told| includes(&summary, told)) {
            *told = Some(summary);
        }
    }

    fn run_follower(self: &Rc<Self>, number: usize) -> Process {
        let vault = self.clone();
        self.simulation.machine(&format!("follower{number}")).run("backup", async move |host| {
            let error = format!("{:#}", vault.copier(&host).follow(|pass| vault.note(pass)).await);
            assert!(!error.contains("Choose an empty place"), "{error}");
            error
        })
    }

    /// A follower that is paused or cut off for long is taken for dead, and wakes beside its successor.
    async fn harass(&self, followers: &[Process]) -> Infallible {
        let simulation = &self.simulation;
        loop {
            let follower = simulation.pick(followers);
            let (machine, mut duration) = (follower.machine(), simulation.duration(Duration::ZERO..SECOND * 6));
            match simulation.number(0..=7) {
                0 => follower.crash(),
                1 => machine.cut_power(),
                2 => follower.disk().set_faults(DiskFaults { errors: 0.1, ..DiskFaults::default() }),
                3 => simulation.isolate(&machine),
                4 => {
                    duration += SECOND * 18;
                    self.at_crash_point(&follower, Process::pause);
                }
                _ => self.at_crash_point(&follower, |process| process.machine().cut_power()),
            }
            simulation.sleep(duration).await;
            self.demand_whole(&followers[0]).await;
            machine.set_disk_faults(DiskFaults::default());
            simulation.reconnect(&machine);
            machine.resume();
            machine.start();
        }
    }

    fn at_crash_point(&self, victim: &Process, fault: impl FnOnce(&Process) + 'static) {
        let (name, victim) = (self.simulation.pick(&CRASH_POINTS), victim.to_string());
        self.simulation
            .at_crash_point(name, move |process| _ = (process.to_string() == victim).then(|| fault(process)));
    }

    /// Checks a copy of the place as it is at this moment.
    async fn demand_whole(&self, follower: &Process) {
        let (Some(told), host) = (self.told.borrow().clone(), self.process.host()) else { return };
        let mut place = self.place(&host);
        self.process.disk().restore(&follower.disk().image());
        if let Some(bucket) = &self.bucket {
            let copy = SimulatedBucket::new(&self.simulation);
            copy.with_contents(|copy| *copy = bucket.with_contents(|contents| contents.clone()));
            place = Place::bucket(&host, Rc::new(copy));
        }
        let backup = Backup::check(&place).await.expect("the backup cannot be restored");
        assert_eq!(backup.schedule(), &self.schedule, "the backup has forgotten what to keep");
        let found = backup.summary();
        assert!(includes(&found, &told), "the backup has gone back from {told:?} to {found:?}");
        reached("backup-is-checked-in-a-storm");
    }

    /// Besides what its moments need, a pass may leave only pieces of extents that were alive as it began. Their writers
    /// hold those, and may name them again.
    async fn demand_tidy(&self) {
        let names = || match &self.bucket {
            Some(bucket) => bucket.with_contents(|contents| Vec::from_iter(contents.keys().cloned())),
            None => self.process.disk().files().into_iter().map(|(name, _)| name).collect(),
        };
        let extent_of = |name: String| u64::from_str_radix(name.split_once("piece-")?.1.split('-').next()?, 16).ok();
        let extents = || Vec::from_iter(names().into_iter().filter_map(extent_of).map(ExtentId));
        let alive = self.cluster.query(Locate(extents())).await;
        let summary = self.insist(async |copier| copier.once().await).await.summary;
        let (mut unneeded, moments) = (extents(), self.moments().await);
        for &time_ms in &moments {
            let backup = Backup::open_at(&self.place(&self.process.host()), Some(time_ms)).await;
            let backup = backup.expect("there is a backup");
            unneeded.retain(|extent| !backup.catalog().extents.contains(*extent));
        }
        for extent in unneeded {
            assert!(alive.iter().flatten().any(|it| it.extent == extent), "the backup keeps {extent}, which is gone");
        }
        assert!(summary.is_final && names().iter().filter(|name| name.contains("point-")).count() == moments.len());
        assert!(moments.len() == 1 || !self.schedule.is_empty(), "the backup keeps moments that nobody asked for");
    }

    /// Makes one pass, and checks the backup.
    pub async fn copy(&self) -> Summary {
        let summary = self.insist(async |copier| copier.once().await).await.summary;
        Backup::check(&self.place(&self.process.host())).await.expect("the backup cannot be restored");
        summary
    }

    /// Makes the backup final.
    pub async fn close_and_copy(&self) {
        self.insist(async |copier| copier.close_and_copy(|_| ()).await).await;
    }

    /// Runs a command until it succeeds. Its power may be cut on the way.
    async fn insist<T: 'static>(&self, command: impl AsyncFn(Copier) -> Result<T> + Clone + 'static) -> T {
        let (simulation, gives_up_at) = (&self.simulation, self.simulation.elapsed() + EVENTUALLY);
        self.at_crash_point(&self.process, |process| process.machine().cut_power());
        loop {
            self.process.machine().start();
            self.process.machine().resume();
            let (host, starts, outcome) = (self.process.host(), self.process.starts(), Rc::new(RefCell::new(None)));
            let (copier, command, result) = (self.copier(&host), command.clone(), outcome.clone());
            host.spawn(async move { result.replace(Some(command(copier).await)) }).detach();
            let has_died = || !self.process.is_running() || self.process.starts() != starts;
            simulation.until(EVENTUALLY, "a backup to end", || outcome.borrow().is_some() || has_died()).await;
            match outcome.take() {
                Some(Ok(value)) => return value,
                failure => assert!(simulation.elapsed() < gives_up_at, "{:?}", failure.map(Result::err)),
            }
        }
    }

    async fn replace_cluster(&self) {
        let Vault { simulation, cluster, .. } = self;
        self.wipe_cluster().await;
        if simulation.chance(0.5) {
            cluster.bucket.with_contents(|contents| contents.clear());
        }
        assert_eq!(self.restore(false).await, Succession::NothingLost);
        let again = self.restore(true).await;
        assert_eq!(again, Succession::AfterLoss, "two clusters go on from one final backup");
        cluster.machines.iter().for_each(Machine::start);
    }

    /// Stops all machines, and empties their disks.
    pub async fn wipe_cluster(&self) {
        self.cluster.machines.iter().for_each(Machine::wipe);
        // For the last requests to the bucket to land.
        self.simulation.sleep(SECOND * 5).await;
    }

    async fn restore(&self, only_claims: bool) -> Succession {
        self.restore_for(Heir::default(), only_claims).await
    }

    /// Fills the folders of the cluster's machines, unless it `only_claims` the backup.
    pub async fn restore_for(&self, heir: Heir, only_claims: bool) -> Succession {
        let (cluster, host) = (&self.cluster, self.process.host());
        let backup = Backup::open_at(&self.place(&host), self.chosen_ms.get()).await.expect("there is a backup");
        let settings = backup.catalog().plan.settings.clone().expect("the cluster was founded");
        let stores =
            cluster.machines.iter().map(|it| (it.name().to_owned(), it.address(Cluster::STORE_PORT))).collect();
        let restore = Restore::new(&backup, cluster.founding(settings), &stores, Default::default(), heir)
            .expect("the backup cannot be restored");
        let slots = Vec::from_iter(0..cluster.shape.voters());
        let succession = restore.claim(&slots).await.expect("the place takes a claim");
        if only_claims {
            return succession;
        }
        let bucket = Place::bucket(&host, Rc::new(cluster.bucket.clone()));
        restore.check_bucket(&bucket, succession).await.expect("the bucket is taken for another cluster's");
        restore.fill_bucket(&bucket).await.expect("the backup cannot be restored");
        let reserved = restore.reserve(succession, 0).await;
        for (slot, machine) in cluster.machines.iter().enumerate() {
            self.fill(&machine.process("store"), async |it| restore.fill_stores(&[(machine.name(), it.disk())]).await)
                .await;
            if slots.contains(&slot) {
                let voter = weir_meta::Settings::new(backup.cluster(), cluster.tool().voters, slot);
                self.fill(&machine.process("meta"), async |it| {
                    restore.fill_voter(it.disk(), &voter, succession, reserved).await
                })
                .await;
            }
        }
        succession
    }

    /// Gives `process` what `write` has made of an empty folder, as a power cut then leaves that.
    async fn fill(&self, process: &Process, write: impl AsyncFnOnce(Host) -> Result<()>) {
        let name = format!("{}-of-{}-at-{:?}", process.name(), process.machine().name(), self.simulation.elapsed());
        let writer = self.simulation.machine(&name).client("restore");
        write(writer.host()).await.expect("the backup cannot be restored");
        writer.machine().cut_power();
        process.disk().restore(&writer.disk().image());
    }
}

/// Whether `one` has all that `other` has.
fn includes(one: &Summary, other: &Summary) -> bool {
    let has_topic = |(topic, ends): (&String, &Vec<i64>)| {
        one.end_offsets
            .get(topic)
            .is_some_and(|own| own.len() >= ends.len() && own.iter().zip(ends).all(|it| it.0 >= it.1))
    };
    one.epoch >= other.epoch && other.end_offsets.iter().all(has_topic)
}

struct Simulated(Rc<Cluster>);

#[async_trait(?Send)]
impl Origin for Simulated {
    fn identity(&self) -> Identity {
        self.0.tool()
    }

    fn circumstances(&self) -> Circumstances {
        Circumstances::default()
    }

    fn bucket(&self, _: &Plan) -> Option<Rc<dyn Objects>> {
        Some(Rc::new(self.0.bucket.clone()))
    }

    async fn program(&self, _: &Plan, program: &Program) -> Result<Bytes> {
        Ok(program.path.clone().into())
    }
}
