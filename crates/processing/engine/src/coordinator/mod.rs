//! The coordinator: it injects barriers, decides that checkpoints are complete, and recovers from failures.
//!
//! [`machine`] decides, [`commit`] takes the durable steps, and this file joins them to the world. Several
//! processes stand ready to coordinate. They hold nothing of the job, and the catalog says which one leads.

mod brokers;
mod busy;
mod commit;
mod diary;
mod freshness;
mod giving_way;
mod inputs;
mod loads;
mod machine;
mod objects;
mod outside;
mod placement;
mod probe;
mod roster;
mod run;
mod wishes;
mod workers;

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::{pending, ready};
use std::rc::Rc;
use std::time::Duration;

use futures::future::{FutureExt, LocalBoxFuture};
use tokio::sync::mpsc;
use weir_catalog::Command;
use weir_catalog::job::{ClaimJob, CurrentCoordinator, Generation, ImportProgress, ImportState, ReadDiary, Refusal};
use weir_catalog::plan::{AssignmentOf, PlanNews, Revision};
use weir_meta::Meta;
use weir_runtime::version::{ClusterVersion, Versions};
use weir_runtime::{Moment, Task, faults, rpc};
use weir_state::Bucket;

use self::commit::Committer;
use self::giving_way::GivingWay;
use self::machine::{Coordinator, Effect, Event};
pub(crate) use self::probe::Probe;
use self::workers::Workers;
use crate::checkpoint::Offsets;
use crate::report::{Answer, Inquiry, Inspection, JobReport};
use crate::{Environment, Job};

const EVENT_QUEUE: usize = 1024;
/// Telling the sources what they may forget costs a write, and there is no hurry.
const RELEASE_PERIOD: Duration = Duration::from_secs(5);
/// Each sweep of a bucket lists all of it, and each checkpoint leaves about one copy of the hot state behind.
const CHECKPOINTS_BETWEEN_SWEEPS: u32 = 6;

/// A coordinator whose machine is slow or leaving is refused for as long as another might claim the job.
const CLAIM_PAUSE: Duration = Duration::from_millis(100);
const VERSION_PAUSE: Duration = Duration::from_millis(100);

/// The state machine, while this process leads.
type Leading = Rc<RefCell<Option<Coordinator>>>;

/// Stands ready to coordinate `job`, and does so whenever nobody else does. Returns if the process must restart.
pub async fn coordinate(environment: Environment, job: Job) -> anyhow::Result<Infallible> {
    let Environment { host, meta, .. } = &environment;
    let outline =
        || job.outline(&environment).map_err(|failure| anyhow::anyhow!("{}{failure}", crate::report::REFUSED));
    let lay_out = || anyhow::Ok(Rc::new(Committer::new(&environment, outline()?)));
    let committer = Rc::new(RefCell::new(lay_out()?));
    // The first job looks after the bucket for all.
    let speak = || host.spawn(outside::speak_for_systems(environment.clone(), committer.borrow().clone()));
    let _speaking = meta.job().is_first().then(speak);
    let address = meta.identity().address.as_ref().expect("a coordinator has an address");
    let leading = Leading::default();
    let inspections = rpc::serve::<Inspection, _, _>(host, meta.realm(), address, || {
        let (environment, leading, committer) = (environment.clone(), leading.clone(), committer.clone());
        move |inquiry, _| {
            let committer = committer.borrow().clone();
            let report = leading.borrow_mut().as_mut().and_then(|machine| match &inquiry {
                Inquiry::Report => Some(report(&environment, machine, &committer)),
                Inquiry::Busy(session, worker, idle) => {
                    machine.busy.note(environment.host.now(), *session, worker.clone(), *idle);
                    None
                }
                Inquiry::Probe(_) | Inquiry::ReadObject(_) => None,
            });
            let environment = environment.clone();
            async move {
                let answer = match inquiry {
                    Inquiry::Probe(probe) => Answer::Passes(probe.passes_here(&environment, &committer.job).await),
                    Inquiry::ReadObject(span) => Answer::Read(committer.objects.read_for_writer(span).await),
                    Inquiry::Report | Inquiry::Busy(..) => Answer::Report(report.map(Box::new)),
                };
                (answer, Vec::new())
            }
        }
    });
    let turns = async {
        loop {
            let current = committer.borrow().clone();
            let raise = raise_beyond(&environment, current.job.cluster_version);
            tokio::select! {
                biased;
                () = raise.then(|()| finish_epoch(&environment, &leading)) => drop(leading.take()),
                never = take_turns(&environment, &current, &leading) => return Ok(never),
            }
            tracing::info!("the cluster version has been raised, so the job is laid out again");
            committer.replace(lay_out()?);
        }
    };
    tokio::select! {
        biased;
        ended = meta.ended() => Err(ended.into()),
        error = inspections => Err(error.into()),
        outcome = turns => outcome,
    }
}

/// Waits until the cluster's version is above this one.
async fn raise_beyond(Environment { host, meta, .. }: &Environment, version: Option<ClusterVersion>) {
    let Some(version) = version.filter(|&it| it < Versions::own().newest) else { return pending().await };
    while meta.version() <= version {
        host.sleep(VERSION_PAUSE).await;
    }
}

/// Waits a while for the commit of all that the workers have read. A later version may judge those records otherwise.
async fn finish_epoch(Environment { host, .. }: &Environment, leading: &Leading) {
    let uncommitted = || leading.borrow().as_ref().and_then(Coordinator::uncommitted_epochs);
    let Some(awaited) = uncommitted().filter(|_| !faults::planted("raise-takes-no-checkpoint")) else { return };
    let commit = async {
        while uncommitted().is_some_and(|epochs| epochs.start() <= awaited.end()) {
            host.sleep(VERSION_PAUSE / 10).await;
        }
    };
    _ = host.timeout(wishes::UPGRADE_PATIENCE, commit).await;
}

fn report(environment: &Environment, machine: &Coordinator, committer: &Committer) -> JobReport {
    let mut report = machine.report(environment.host.now(), &committer.job.chart.parts);
    report.cluster_version = committer.job.cluster_version;
    report.bucket_problem = report.bucket_problem.or_else(|| environment.bucket_problem());
    report.holdups = committer.inputs.holdups.borrow().clone();
    report.stopped_views = committer.job.chart.stopped_views.borrow().clone();
    report
}

async fn take_turns(environment: &Environment, committer: &Rc<Committer>, leading: &Leading) -> Infallible {
    let Environment { host, meta, settings, .. } = environment;
    if settings.awaits_import && meta.query(ImportState).await != ImportProgress::Over {
        tracing::info!("the job waits for its state to be imported");
        // An import may take longer than the input is kept.
        tokio::select! {
            biased;
            never = committer.inputs.keep_holding() => return never,
            () = crate::import::await_import(environment) => {}
        }
    }
    let (giving_way, mut last_seen) = (GivingWay::default(), None);
    loop {
        let mut current = meta.query(CurrentCoordinator).await;
        while let Some(other) = current.as_ref().map(|session| session.id).filter(|id| *id != meta.session()) {
            if last_seen.replace(other) != Some(other) {
                giving_way.note_turn(meta).await;
            }
            current = meta.watch(CurrentCoordinator, &current).await;
        }
        if !giving_way.reluctance().is_zero() {
            host.sleep(giving_way.reluctance()).await;
        }
        let generation = match meta.execute(ClaimJob(settings.program.release)).await {
            Ok(generation) => generation,
            Err(refusal @ Refusal::Superseded) => {
                tracing::warn!("{refusal}, so this process waits for its machine to replace it");
                return pending().await;
            }
            Err(_) => {
                host.sleep(CLAIM_PAUSE).await;
                continue;
            }
        };
        last_seen = None;
        let (assignment, diary, in_vain, clock) = futures::join!(
            meta.query(AssignmentOf(meta.session())),
            meta.query(ReadDiary),
            giving_way.note_turn(meta),
            diary::Clock::set(environment)
        );
        let news = (assignment.revision, assignment.should_hand_over);
        let (settings, parts) = (settings.clone(), committer.job.parts());
        let mut machine =
            Coordinator::new(host.now(), clock.first.now_ms(host), settings, parts, generation, assignment);
        machine.recall(diary);
        machine.can_overlap = committer.job.sinks.values().all(|sink| sink.can_overlap());
        leading.replace(Some(machine.on(&meta.identity().machine, in_vain)));
        // Being taken for dead counts too: a successor may have come and gone since.
        let replaced = async {
            let mut current = meta.query(CurrentCoordinator).await;
            while current.as_ref().is_some_and(|session| session.id == meta.session()) {
                current = meta.watch(CurrentCoordinator, &current).await;
            }
        };
        tokio::select! {
            biased;
            () = replaced => tracing::warn!("the catalog no longer takes this process for the coordinator"),
            never = lead(environment, committer, leading, news, &giving_way, clock) => return never,
        }
        leading.take();
    }
}

/// Tells of each assignment after the one that had this `news`.
async fn follow_plan(meta: Meta, mut news: (Revision, bool), events: mpsc::Sender<Event>) {
    loop {
        meta.watch(PlanNews(meta.session()), &news).await;
        let assignment = meta.query(AssignmentOf(meta.session())).await;
        news = (assignment.revision, assignment.should_hand_over);
        if events.send(Event::Planned(assignment)).await.is_err() {
            return;
        }
    }
}

/// Sweeps at the pace of the checkpoints, which may change.
async fn sweep(Environment { meta, settings, .. }: Environment, bucket: Bucket) {
    loop {
        let mut assignment = meta.query(AssignmentOf(meta.session())).await;
        let interval = assignment.interval;
        let changed = async {
            while assignment.interval == interval {
                meta.watch(PlanNews(meta.session()), &(assignment.revision, assignment.should_hand_over)).await;
                assignment = meta.query(AssignmentOf(meta.session())).await;
            }
        };
        let period = interval.unwrap_or(settings.interval) * CHECKPOINTS_BETWEEN_SWEEPS;
        tokio::select! {
            biased;
            () = changed => {}
            never = bucket.clone().keep_sweeping(period) => match never {},
        }
    }
}

async fn lead(
    environment: &Environment,
    committer: &Rc<Committer>,
    leading: &Leading,
    news: (Revision, bool),
    giving_way: &GivingWay,
    clock: diary::Clock,
) -> Infallible {
    let host = &environment.host;
    let (events, mut inbox) = mpsc::channel(EVENT_QUEUE);
    let _wishes = host.spawn(wishes::follow(environment.clone(), committer.clone(), events.clone()));
    let _raising = host.spawn(wishes::pursue_raise(environment.clone(), committer.clone(), events.clone()));
    let _planning = host.spawn(follow_plan(environment.meta.clone(), news, events.clone()));
    let has_own_log = environment.connections.kafka.is_none();
    let _locating = has_own_log.then(|| host.spawn(brokers::follow(environment.meta.clone(), events.clone())));
    let workers = Workers::new(environment, leading.clone(), events.clone());
    let _following = host.spawn(workers.clone().follow());
    let _following_slow = host.spawn(workers.clone().follow_slow());
    let _noting = host.spawn(diary::keep(environment.clone(), committer.clone(), leading.clone(), clock));
    let mut shell = Shell {
        environment,
        committer,
        leading,
        workers: workers.clone(),
        giving_way,
        events,
        probing: None,
        step: None,
        completing: None,
        releasing: None,
        watching: None,
        enacting: None,
        sweeping: None,
    };
    loop {
        let deadline = {
            let mut leading = leading.borrow_mut();
            let machine = leading.as_mut().expect("this process leads");
            std::iter::from_fn(|| machine.poll_effect()).for_each(|effect| shell.perform(effect));
            if has_own_log && environment.meta.version() >= ClusterVersion::THIRD {
                machine.readers.take().into_iter().for_each(|readers| shell.execute(readers));
            }
            if !giving_way::has_catalog(environment) {
                machine.excuse_everyone();
            }
            machine.can_lend_keys = environment.meta.version() >= ClusterVersion::THIRD;
            machine.lacks_bucket = !committer.objects.can_be_restored();
            machine.stalls.reaches_no_worker = workers.reaches_none();
            shell.workers.patience.set(machine.patience());
            shell.workers.expected.set(machine.expected_workers());
            machine.deadline()
        };
        let event = tokio::select! {
            biased;
            event = shell.finish_step() => event,
            Some(event) = inbox.recv() => event,
            () = deadline.map_or_else(|| Box::pin(pending()) as _, |at| host.sleep_until(at)) => Event::Timer,
        };
        leading.borrow_mut().as_mut().expect("this process leads").handle(host.now(), event);
    }
}

/// Carries out the state machine's effects.
struct Shell<'a> {
    environment: &'a Environment,
    committer: &'a Rc<Committer>,
    leading: &'a Leading,
    workers: Rc<Workers>,
    giving_way: &'a GivingWay,
    events: mpsc::Sender<Event>,
    probing: Option<Task>,
    /// The recovery or the completion that is under way.
    step: Option<LocalBoxFuture<'a, anyhow::Result<Event>>>,
    completing: Option<(Generation, Offsets)>,
    releasing: Option<(Moment, Task)>,
    /// Looks for new partitions, from one recovery until the next.
    watching: Option<Task<Event>>,
    enacting: Option<Task>,
    /// Begins once a recovery has found no sign that the catalog is out of date.
    sweeping: Option<Task>,
}

impl Shell<'_> {
    fn perform(&mut self, effect: Effect) {
        let (host, committer) = (&self.environment.host, self.committer);
        let previous = match effect {
            Effect::Send(worker, order) => return self.workers.send(worker, &order),
            Effect::Quarantine(command) => return self.execute(command),
            Effect::Probe(probe, suspects) => {
                let (environment, events) = (self.environment.clone(), self.events.clone());
                self.probing = Some(host.spawn(async move {
                    _ = events.send(Event::Probed(probe.passes_elsewhere(&environment, &suspects).await)).await;
                }));
                return;
            }
            Effect::Doubt(link) => return self.environment.meta.vitals().doubt(link),
            Effect::GiveWay => return self.execute(self.giving_way.once_more()),
            Effect::Enact(enact) => {
                let meta = self.environment.meta.clone();
                self.enacting = Some(host.spawn(async move {
                    faults::crash_point("plan-before-enacting");
                    meta.execute(enact).await;
                    faults::crash_point("plan-after-enacting");
                }));
                return;
            }
            Effect::Recover { after } => {
                self.watching = None;
                self.step.replace(Box::pin(async move {
                    host.sleep(after).await;
                    committer.recover().await
                }))
            }
            Effect::Complete(generation, manifest) => {
                self.completing = Some((generation, committer.inputs.needed_by(&manifest)));
                // When checkpoints overlap, there may never be a moment between two steps.
                match self.watching.as_mut().and_then(FutureExt::now_or_never) {
                    Some(news) => self.step.replace(Box::pin(ready(Ok(news)))),
                    None => self.step.replace(Box::pin(committer.complete(generation, *manifest))),
                }
            }
        };
        assert!(previous.is_none(), "two durable steps are under way");
    }

    /// The command outlives this coordinator's lead, which it may well end.
    fn execute(&self, command: impl Command + 'static) {
        let meta = self.environment.meta.clone();
        self.environment.host.spawn(async move { _ = meta.execute(command).await }).detach();
    }

    /// Between steps, it waits for news of the sources. Cancelling loses nothing.
    async fn finish_step(&mut self) -> Event {
        let Some(step) = &mut self.step else {
            let Some(watching) = &mut self.watching else { return pending().await };
            let event = watching.await;
            self.watching = None;
            return event;
        };
        let event = step.await.unwrap_or_else(|error| Event::Obstructed(format!("{error:#}")));
        self.step = None;
        if let (Some((generation, offsets)), Event::Committed { .. }) = (self.completing.take(), &event) {
            self.giving_way.note_commit();
            self.release(generation, offsets);
        }
        if let Event::Recovered(_, checkpoint) = &event {
            if let (None, Some(bucket)) = (&self.sweeping, &self.environment.bucket)
                && self.environment.meta.job().is_first()
            {
                self.sweeping = Some(self.environment.host.spawn(sweep(self.environment.clone(), bucket.clone())));
            }
            let (committer, known) = (self.committer.clone(), checkpoint.offsets.clone());
            let leading = self.leading.clone();
            let interval = move || leading.borrow().as_ref().map_or(Duration::MAX, Coordinator::interval);
            let watching = async move { committer.inputs.watch(&known, interval).await };
            self.watching = Some(self.environment.host.spawn(watching));
        }
        event
    }

    fn release(&mut self, generation: Generation, offsets: Offsets) {
        let (host, committer) = (&self.environment.host, self.committer.clone());
        if self.releasing.as_ref().is_none_or(|(began, _)| host.now() - *began >= RELEASE_PERIOD) {
            self.releasing =
                Some((host.now(), host.spawn(async move { committer.release(generation, &offsets).await })));
        }
    }
}
