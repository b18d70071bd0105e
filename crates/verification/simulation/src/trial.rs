use std::convert::Infallible;
use std::mem::replace;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::ledger::{Head, ListPrepared};
use weir_catalog::log::Retention;
use weir_catalog::references::Miscounted;
use weir_ledger::Epoch;
use weir_meta::Meta;
use weir_runtime::Task;
use weir_runtime::faults::reached;
use weir_simulator::Simulation;

use crate::copies::{CopyCheck, check_present};
use crate::storm::Storm;
use crate::upgrades::Upgrades;
use crate::{Administrator, Cluster, Input, Operator, Output, Shape, builds, offload};

const SECOND: Duration = Duration::from_secs(1);
/// Within this, commits must resume once enough is alive.
const PROMISED_RECOVERY: Duration = Duration::from_secs(60);
/// Nothing is promised about how soon the cluster is tidy, but it must come to be.
const EVENTUALLY: Duration = Duration::from_secs(300);

/// One seed: a storm, then progress with one zone away and perhaps with one slow, and then the verdict.
pub async fn story(simulation: Simulation) {
    let shape = Shape::draw(&simulation);
    story_of(simulation, shape).await;
}

/// As [`story`], for a job whose history is imported during the storm.
pub async fn story_with_import(simulation: Simulation) {
    let mut shape = Shape::draw(&simulation);
    shape.job.awaits_import = true;
    story_of(simulation, shape).await;
}

/// As [`story_with_import`], but several machines each import a part.
pub async fn story_with_import_in_parts(simulation: Simulation) {
    let mut shape = Shape::draw(&simulation);
    (shape.job.awaits_import, shape.import_parts) = (true, Some(simulation.pick(&[1, 2, 3, 5])));
    story_of(simulation, shape).await;
}

/// As any of the stories above, with snapshots in a bucket that has a storm of its own.
pub async fn story_with_bucket(simulation: Simulation) {
    let mut shape = Shape::draw(&simulation).drawing_bucket(&simulation, true);
    shape.job.awaits_import = simulation.chance(0.4);
    shape.import_parts = simulation.pick(&[None, Some(2)]);
    story_of(simulation, shape).await;
}

/// As [`story`], with snapshots and settled log in a bucket that fails some machines, some objects or all writes.
pub async fn story_with_ailing_bucket(simulation: Simulation) {
    let shape = Shape { has_ailing_bucket: true, ..Shape::draw(&simulation).drawing_bucket(&simulation, true) };
    story_of(simulation, shape.offloading_log()).await;
}

/// As [`story`] or [`story_with_changes`], with snapshots and settled log in such a bucket.
pub async fn story_with_offloading(simulation: Simulation) {
    let shape = Shape { is_changeable: simulation.chance(0.3), ..Shape::draw(&simulation) };
    let shape = shape.drawing_bucket(&simulation, true);
    story_of(simulation, shape.offloading_log()).await;
}

/// As [`story`], with an operator who rescales, drains and restarts all through the storm.
pub async fn story_with_changes(simulation: Simulation) {
    let shape = Shape { is_changeable: true, ..Shape::draw(&simulation) };
    story_of(simulation, shape).await;
}

/// As [`story`] or [`story_with_changes`], on machines that share one to four zones.
pub async fn story_with_few_zones(simulation: Simulation) {
    story_of_any_size(simulation, &[(2, 2), (3, 1), (4, 2), (6, 2), (5, 3), (5, 3), (6, 4)]).await;
}

/// The same, in zones that have more stores than a reply waits for.
pub async fn story_with_large_zones(simulation: Simulation) {
    story_of_any_size(simulation, &[(7, 1), (12, 2), (12, 3), (16, 4), (20, 5), (22, 5)]).await;
}

/// Each of `sizes` is a number of machines, and one of zones.
async fn story_of_any_size(simulation: Simulation, sizes: &[(usize, usize)]) {
    let (machines, zones) = simulation.pick(sizes);
    let shape = Shape { is_changeable: simulation.chance(0.3), ..Shape::draw_for(&simulation, machines, zones) };
    story_of(simulation, shape).await;
}

/// As [`story_with_changes`], for a cluster that gains machines and zones in the storm, as far as its voters allow.
pub async fn story_with_growth(simulation: Simulation) {
    let sizes = [(1, 2, 2), (3, 5, 1), (3, 5, 2), (3, 5, 3), (3, 4, 4), (3, 6, 4), (5, 6, 6), (5, 7, 5), (5, 7, 5)];
    let (founders, machines, zones) = simulation.pick(&sizes);
    let shape = Shape::draw_for(&simulation, machines, zones);
    story_of(simulation, Shape { is_changeable: true, newcomers: machines - founders, ..shape }).await;
}

/// As [`story`], with an operator who drains and removes the voters' machines all through the storm.
pub async fn story_with_moving_votes(simulation: Simulation) {
    let (machines, zones) = simulation.pick(&[(5, 1), (5, 4), (7, 3), (7, 3), (8, 5), (8, 8)]);
    let shape = Shape::draw_for(&simulation, machines, zones);
    story_of(simulation, Shape { is_changeable: true, has_moving_votes: true, ..shape }).await;
}

/// As any of the stories above, on workers that have room for only a few keys, so that nearly all state spills.
pub async fn story_with_little_memory(simulation: Simulation) {
    let mut shape = Shape::draw(&simulation);
    shape.job.memory_budget = simulation.pick(&[4 << 10, 16 << 10, 64 << 10]);
    simulation.plant("tables-have-little-room");
    match simulation.number(0..=3) {
        0 => shape.job.awaits_import = true,
        1 => shape = shape.drawing_bucket(&simulation, true),
        _ => shape.is_changeable = true,
    }
    story_of(simulation, shape).await;
}

/// As [`story`], while an operator takes the machines to the next release of Weir and back, and raises the cluster version.
pub async fn story_with_next_release(simulation: Simulation) {
    let shape = Shape { has_next_release: true, ..Shape::draw(&simulation) };
    story_of(simulation, shape).await;
}

async fn story_of(simulation: Simulation, mut shape: Shape) {
    shape.has_upgrades = simulation.chance(0.4);
    let trial = Trial::start(&simulation, shape).await;
    let copies = CopyCheck::start(&simulation, &trial.cluster);
    let storm = Storm::draw(&simulation, &trial.cluster);
    if trial.cluster.shape.has_bucket {
        trial.cluster.bucket.set_mishaps(simulation.pick(&[0.0, 0.01, 0.05, 0.2]));
        trial.cluster.bucket.set_least_bytes(simulation.pick(&[0, 0, 100, 1000]));
    }
    let duration = SECOND * simulation.pick(&[5, 10, 10, 15, 15, 20, 30, 100]);
    let operator = trial.cluster.shape.is_changeable.then(|| Operator::new(&simulation, &trial.cluster));
    let administrator = Administrator::new(&simulation, &trial.cluster);
    if simulation.chance(0.2) {
        simulation.within(EVENTUALLY, "the producers to rest", rest_producers(&trial)).await;
    }
    let [shape_gap, settings_gap] = [[2, 5, 15], [1, 2, 8]].map(|changes| duration / simulation.pick(&changes));
    let newcomers = operator.as_ref().filter(|_| trial.cluster.shape.newcomers > 0);
    let add_newcomers = async {
        newcomers?.add_newcomers(duration / 3).await;
        None::<Infallible>
    };
    let meddle = async |operator: &Operator| match trial.cluster.shape.has_moving_votes {
        true => operator.move_votes(&storm).await,
        false => operator.meddle(shape_gap).await,
    };
    tokio::select! {
        biased;
        () = storm.rage(duration) => {}
        never = builds::meddle(&simulation, &trial.cluster, duration / 3), if trial.cluster.shape.has_next_release => match never {},
        never = trial.cluster.bucket.ail(&trial.cluster.machines, duration / 3), if trial.cluster.shape.has_ailing_bucket => match never {},
        Some(never) = add_newcomers => match never {},
        never = keep_growing(&trial, duration), if simulation.chance(0.2) => match never {},
        Some(never) = async { Some(meddle(operator.as_ref()?).await) } => match never {},
        never = administrator.meddle(settings_gap), if operator.is_some() || simulation.chance(0.4) => match never {},
    }
    trial.cluster.bucket.set_mishaps(0.0);
    trial.cluster.bucket.mend();
    trial.stop_upgrading();
    if trial.cluster.shape.has_next_release {
        simulation.within(EVENTUALLY, "the version to be raised", builds::finish(&simulation, &trial.cluster)).await;
    }
    if let Some(operator) = newcomers {
        simulation.within(EVENTUALLY, "the last machines to be added", operator.add_newcomers(SECOND)).await;
    }
    if trial.cluster.shape.zones >= 5 {
        storm.take_zone_away();
    }
    // An operator's restarts and drains take stores away too.
    if operator.is_none() {
        copies.expect_all_copies();
    }
    trial.expect_progress().await;
    storm.calm();
    if trial.cluster.shape.zones >= 5 && simulation.chance(0.2) {
        storm.slow_zone_down();
        trial.expect_progress().await;
        storm.calm();
    }
    if trial.cluster.shape.zones >= 5 && simulation.chance(0.2) {
        // The one machine must be all that is wrong.
        trial.eventually("every copy and voter to be whole", async || trial.cluster.is_whole().await).await;
        copies.expect_two_copies();
        storm.sicken_in_turn().await;
        trial.expect_progress().await;
        storm.calm();
        if operator.is_none() {
            copies.expect_all_copies();
        }
    }
    if let Some(operator) = &operator {
        copies.note_plan(&operator.expect_plan_done().await.0);
        copies.expect_all_copies();
    }
    if trial.cluster.shape.log_policy.retention != Retention::default() && simulation.chance(0.2) {
        grow_unnoticed(&trial).await;
    }
    trial.finish().await;
    simulation.within(EVENTUALLY, "the settings to be read", administrator.check()).await;
}

async fn keep_growing(Trial { simulation, input, .. }: &Trial, longest_gap: Duration) -> Infallible {
    loop {
        simulation.sleep(simulation.duration(Duration::ZERO..longest_gap)).await;
        input.grow();
    }
}

/// The topics grow while no coordinator runs. The old partitions are quiet, or the job's hold on them would keep all.
async fn grow_unnoticed(Trial { simulation, cluster, input, .. }: &Trial) {
    reached("topics-grow-unnoticed");
    simulation.within(EVENTUALLY, "the producers to rest", input.rest(simulation)).await;
    simulation.sleep(SECOND * 20).await;
    let coordinators = Vec::from_iter(cluster.processes().filter(|process| process.name().starts_with("coordinator")));
    coordinators.iter().for_each(|coordinator| coordinator.pause());
    input.grow();
    simulation.sleep(SECOND * 40).await;
    coordinators.iter().for_each(|coordinator| coordinator.resume());
}

/// The producers send a little, and are then idle until a broker that is short of room has dropped them from memory. They
/// wake as the storm begins.
async fn rest_producers(Trial { simulation, input, .. }: &Trial) {
    simulation.until(EVENTUALLY, "a first record", || input.logged_from(0).next().is_some()).await;
    input.rest(simulation).await;
    simulation.sleep(SECOND * 5).await;
    input.wake();
}

/// A cluster under load, with all that its clients have sent and seen.
pub struct Trial {
    simulation: Simulation,
    /// The system.
    pub cluster: Rc<Cluster>,
    /// Its producers and consumers.
    pub input: Input,
    /// Its readers.
    pub output: Rc<Output>,
    upgrades: Option<Upgrades>,
    _watching: Task,
    _watching_bucket: Option<Task>,
    _watching_log: Option<Task>,
}

impl Trial {
    /// Founds a cluster and starts its clients, without waiting for it to serve.
    pub async fn start(simulation: &Simulation, shape: Shape) -> Trial {
        tracing::info!("{shape:?}");
        let output = Rc::new(Output::default());
        let cluster = Rc::new(Cluster::start(simulation, shape, &output).await);
        let upgrades = cluster.shape.has_upgrades.then(|| Upgrades::start(simulation, &cluster));
        let input = Input::start(simulation, &cluster, &output);
        if cluster.shape.job.awaits_import {
            output.imported.get_or_init(|| crate::import::start(simulation, &cluster, &input.meters));
        }
        let watching = simulation.host().spawn(watch_transactions(simulation.clone(), cluster.clone()));
        let watch_bucket = || simulation.host().spawn(cluster.bucket.clone().watch(cluster.clone()));
        let _watching_bucket = cluster.shape.has_bucket.then(watch_bucket);
        let watch_log = || simulation.host().spawn(offload::watch(simulation.clone(), cluster.clone()));
        let _watching_log = (cluster.shape.offloads_log || cluster.shape.has_bucket).then(watch_log);
        Trial {
            simulation: simulation.clone(),
            input,
            cluster,
            output,
            upgrades,
            _watching: watching,
            _watching_bucket,
            _watching_log,
        }
    }

    /// In a cluster that [has upgrades](Shape::has_upgrades), lets the next be the last, to a program that works.
    pub fn stop_upgrading(&self) {
        self.upgrades.iter().for_each(Upgrades::stop);
    }

    /// Demands that a record sent from now on is in an epoch that a reader sees within a minute.
    pub async fn expect_progress(&self) {
        tracing::info!("progress is due");
        let (first, start) = (self.input.sent(), self.simulation.elapsed());
        let is_logged = || self.input.logged_from(first).next().is_some();
        self.simulation.until(PROMISED_RECOVERY, "the log to take a new record", is_logged).await;
        let left = PROMISED_RECOVERY.saturating_sub(self.simulation.elapsed() - start);
        let is_billed = || self.input.logged_from(first).any(|position| self.output.covers(position));
        self.expect_epoch(left, "an epoch that covers a new record", is_billed).await;
        tracing::info!("progress was made");
    }

    /// The same for a job so far beyond its memory that it may be slower than its input. Then the record may wait behind a
    /// backlog, but each minute must bill more of that.
    pub async fn expect_commits_until_progress(&self) {
        let (first, mut due) = (self.input.sent(), self.simulation.elapsed() + PROMISED_RECOVERY);
        let billed = |from| self.input.logged_from(from).filter(|position| self.output.covers(*position)).count();
        let (mut epoch, mut count) = (self.output.newest(), billed(0));
        let is_logged = || self.input.logged_from(first).next().is_some();
        self.simulation.until(PROMISED_RECOVERY, "the log to take a new record", is_logged).await;
        let is_billed = || {
            if replace(&mut epoch, self.output.newest()) < epoch && replace(&mut count, billed(0)) < count {
                due = self.simulation.elapsed() + PROMISED_RECOVERY;
            }
            assert!(self.simulation.elapsed() <= due, "no record was billed for a minute");
            billed(first) > 0
        };
        self.expect_epoch(EVENTUALLY, "an epoch that covers a new record", is_billed).await;
    }

    /// Demands that every record sent so far, in every partition, is in an epoch that a reader sees within a minute.
    pub async fn expect_to_catch_up(&self) {
        self.expect_billed(Vec::from_iter(0..self.input.sent())).await;
    }

    /// The same where a producer with tiny batches makes more than five requests in a round trip can carry. Of the records
    /// that wait at such a producer for one partition, only the first counts.
    pub async fn expect_to_keep_up_with_the_log(&self) {
        let numbers = self.input.logged_or_next();
        tracing::info!(
            "{} of {} records wait at their producers",
            self.input.sent() - numbers.len(),
            self.input.sent()
        );
        self.expect_billed(numbers).await;
    }

    async fn expect_billed(&self, numbers: Vec<usize>) {
        let (start, numbers) = (self.simulation.elapsed(), || numbers.iter().rev().copied());
        let is_logged = || numbers().all(|number| self.input.position_of(number).is_some());
        self.simulation.until(PROMISED_RECOVERY, "the log to take all that was sent", is_logged).await;
        let left = PROMISED_RECOVERY.saturating_sub(self.simulation.elapsed() - start);
        let is_billed = |number| self.input.position_of(number).is_some_and(|position| self.output.covers(position));
        let is_caught_up = || numbers().all(is_billed);
        self.expect_epoch(left, "an epoch that covers all that was sent", is_caught_up).await;
    }

    /// Stops the producers, and checks every record, every epoch, and what is left behind. No fault may be in force.
    pub async fn finish(self) {
        let Trial { simulation, cluster, input, output, .. } = &self;
        input.stop();
        let what = "every record to be acknowledged and read back";
        let settling = simulation.until(EVENTUALLY + SECOND, what, || input.is_settled());
        let has_settled = simulation.host().timeout(EVENTUALLY, settling).await.is_ok();
        input.history.borrow().check_acknowledged();
        input.history.borrow().check_read_back();
        assert!(has_settled, "waited {EVENTUALLY:?} in vain for {what}");
        let is_billed = || input.last_positions().into_iter().all(|position| output.covers(position));
        self.expect_epoch(EVENTUALLY, "an epoch that covers the whole log", is_billed).await;
        self.eventually("every copy and voter to be whole", async || cluster.is_whole().await).await;
        check_present(cluster).await;
        if cluster.shape.offloads_log {
            simulation.within(EVENTUALLY, "the log to be read again", input.read_again(simulation, cluster)).await;
        }

        let host = simulation.host();
        let judge = async {
            let meta = Meta::join(&host, cluster.tool()).await;
            output.judge(&cluster.reader(&meta), &input.history).await.expect("cannot read the ledger");
            output.check_times(simulation);
        };
        simulation.within(EVENTUALLY, "the ledger to be read", judge).await;

        if let Some(upgrades) = &self.upgrades {
            simulation.within(EVENTUALLY, "the last windows to close", upgrades.finish()).await;
            self.eventually("the whole log to expire", async || !cluster.has_overdue_records().await).await;
        }

        // The job goes on, so the epoch under way has transactions of its own now and then.
        let is_clear = async || cluster.query(ListPrepared).await.is_empty();
        self.eventually("no transaction to be left pre-committed", is_clear).await;
        self.eventually("the stores to hold just what the catalog lists", async || cluster.is_tidy().await).await;
        if cluster.uses_bucket.get() {
            simulation.within(EVENTUALLY, "dead objects to be deleted", cluster.bucket.until_swept(cluster)).await;
        }
        let miscounted = cluster.query(Miscounted).await;
        assert!(miscounted.is_empty(), "these extents have more references than users: {miscounted:?}");
    }

    /// Checks what readers have seen so far, in a cluster that may have stopped for good. Returns the last epoch checked.
    pub fn check_seen(&self) -> Epoch {
        self.input.history.borrow().check_acknowledged();
        self.output.check_times(&self.simulation);
        Epoch(self.output.check(&self.input.history.borrow()))
    }

    /// Fails the seed unless `is_seen` comes true within `limit`, and then says as much as can be known of why.
    async fn expect_epoch(&self, limit: Duration, what: &str, mut is_seen: impl FnMut() -> bool) {
        let (host, never) = (self.simulation.host(), limit + SECOND);
        if host.timeout(limit, self.simulation.until(never, what, &mut is_seen)).await.is_ok() {
            return;
        }
        let report = host.timeout(SECOND * 5, self.cluster.report()).await.ok().flatten();
        if self.input.is_settled() {
            self.check_seen();
        }
        panic!("waited {limit:?} in vain for {what}; the job's problem is {:?}", report.and_then(|it| it.problem));
    }

    async fn eventually(&self, what: &str, condition: impl AsyncFn() -> bool) {
        let watch = async {
            while !condition().await {
                self.simulation.sleep(self.simulation.duration(Duration::ZERO..SECOND)).await;
            }
        };
        self.simulation.within(EVENTUALLY, what, watch).await;
    }
}

/// A generation starts only once the older ones are fenced and cleared away, so no two have transactions at once.
/// The end of a run cannot show this, since each recovery clears away what the one before it missed.
async fn watch_transactions(simulation: Simulation, cluster: Rc<Cluster>) {
    loop {
        simulation.sleep(simulation.duration(Duration::ZERO..SECOND * 2)).await;
        let prepared = cluster.query(ListPrepared).await;
        if let Some(oldest) = prepared.first() {
            assert!(prepared.iter().all(|id| id.generation == oldest.generation), "{oldest} was left behind");
            // A transaction may rightly be committed at any moment, but not be prepared after its epoch was.
            let head = cluster.query(Head).await;
            let is_stale = oldest.epoch <= head && cluster.query(ListPrepared).await.contains(oldest);
            assert!(!is_stale, "{oldest} is still prepared after {head}");
        }
    }
}
