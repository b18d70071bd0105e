//! One worker's share of one generation: the loop that moves records, and closes epochs.

mod closing;
mod forecast;
mod gauges;
mod headway;
mod memory;

use std::cell::{Cell, OnceCell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{self, Poll};
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use tokio::sync::Notify;
use weir_catalog::job::{Epoch, Generation};
use weir_runtime::{Moment, faults};

use self::closing::Closing;
use self::forecast::Forecast;
use self::gauges::Meter;
use self::headway::Waits;
use super::kept::Kept;
use super::pace::Pace;
use super::peers::{Peers, Switchboard};
use super::snapshot::{Snapshots, restore};
use super::{Reporter, Watchdog};
use crate::dataflow::{Context, Dataflow, Imported, Outline};
use crate::exchange::{Exchange, Parcel, QueueBound};
use crate::pipeline::contain_panics;
use crate::protocol::{Activity, Deployment, EdgeId, Failure, Progress, Queue, Stage};
use crate::{Environment, Job, Owners};

/// The loop lets sockets and timers have their turn after this long, or this many rounds.
const TIME_SLICE: Duration = Duration::from_millis(1);
const ROUNDS_IN_A_SLICE: usize = 32;
/// A slow read cannot be cut short. An upload would take one such slice for each of its steps, so the loop pauses for it.
const LONG_SLICE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// An epoch is hurried at this much output, whatever the budget.
const MOST_BUFFERED_BYTES: u64 = 512 << 20;

pub(super) struct Share {
    context: Rc<Context>,
    reporter: Reporter,
    dataflow: RefCell<Dataflow>,
    exchange: Rc<RefCell<Exchange>>,
    /// They stay connected after a failure here, or they would report losing touch before the cause was heard.
    peers: OnceCell<Peers>,
    snapshots: Snapshots,
    kept: Rc<Kept>,
    /// By stage.
    paces: Vec<RefCell<Pace>>,
    /// By node, for its timers.
    firing_paces: Vec<RefCell<Pace>>,
    /// The checkpoint that it started from.
    restored: Epoch,
    /// The epoch that is open, or is closing.
    epoch: Cell<Epoch>,
    closing: Cell<Option<Closing>>,
    is_crowded: Cell<bool>,
    has_caught_up: Cell<bool>,
    records_read: Cell<u64>,
    /// What is blamed if a job's type panics while its page is saved.
    pager: Rc<str>,
    meter: Meter,
    waits: Waits,
    forecast: Forecast,
    /// Tells that the loop has run. While it does not, the share sets no timers.
    stirred: Notify,
    /// The import, while the open epoch does nothing but [restate](Dataflow::shut_out_restated) it.
    only_restating: RefCell<Option<Imported>>,
}

impl Share {
    pub fn new(
        environment: &Environment,
        job: &Job,
        deployment: &Deployment,
        reporter: Reporter,
        watchdog: &Arc<Watchdog>,
        kept: &Rc<Kept>,
    ) -> Result<Rc<Share>, Failure> {
        let Deployment { index, routes, epoch, next_epoch, .. } = *deployment;
        let owners = deployment.owners.clone().unwrap_or_else(|| Owners::equal(routes.workers()));
        let context = Context::new(environment, index, owners);
        context.cluster_version.set(Outline::version_of(&deployment.parts));
        context.identities.replace(deployment.identities.clone());
        context.first_epoch.set(next_epoch);
        context.has_past.set(epoch > Epoch(0));
        context.generation.set(deployment.generation);
        context.show_operators_to(watchdog);
        let dataflow = job.instantiate(&context)?;
        if let Some(part) = dataflow.outline.parts().symmetric_difference(&deployment.parts).next() {
            return Err(Failure::OtherBuild(part.clone()));
        }
        let bound = environment.settings.queue_bound.unwrap_or(QueueBound::for_workers(routes.workers()));
        let exchange = Exchange::new(index, routes, dataflow.last_stage(), bound);
        Ok(Rc::new(Share {
            peers: OnceCell::new(),
            kept: kept.clone(),
            snapshots: Snapshots::new(&context, reporter.clone()),
            paces: vec![RefCell::new(Pace::new(context.batch_records())); usize::from(dataflow.last_stage().0) + 1],
            firing_paces: vec![RefCell::new(Pace::new(context.batch_records())); dataflow.nodes.len()],
            context,
            reporter,
            dataflow: RefCell::new(dataflow),
            exchange: Rc::new(RefCell::new(exchange)),
            restored: epoch,
            epoch: Cell::new(next_epoch),
            closing: Cell::new(None),
            is_crowded: Cell::new(false),
            has_caught_up: Cell::new(false),
            records_read: Cell::new(0),
            pager: "the saving of state".into(),
            meter: Meter::default(),
            waits: Waits::default(),
            forecast: Forecast::default(),
            stirred: Notify::new(),
            only_restating: RefCell::default(),
        }))
    }

    pub fn generation(&self) -> Generation {
        self.reporter.generation
    }

    pub fn completed(&self, epoch: Epoch) {
        assert!(epoch < self.epoch.get(), "a checkpoint completed without this worker");
        self.snapshots.release(epoch);
    }

    /// Restores, connects, and then works until something fails.
    pub async fn run(&self, deployment: Deployment, switchboard: &Switchboard) -> Result<Infallible, Failure> {
        self.context.environment.recall_brokers(&deployment.brokers);
        // The sources can fetch while the state loads.
        for (name, input) in &mut self.dataflow.borrow_mut().inputs {
            let offsets = deployment.offsets.get(&**name).cloned().unwrap_or_default();
            let fingerprints = deployment.fingerprints.get(&**name).cloned().unwrap_or_default();
            input.open(offsets, fingerprints, name, &deployment.identities);
        }
        let states = self.dataflow.borrow().states.clone();
        let connecting = Peers::connect(
            &self.context,
            &deployment,
            switchboard,
            &self.exchange,
            &self.reporter,
            &self.waits.dialling,
        );
        let restoring = self.waits.on_restore(&self.context.environment, restore(&self.context, &states, &deployment));
        let restoring = restoring.and_then(|()| self.read_ahead());
        let (peers, ()) = futures::try_join!(connecting, self.waits.on_storage(restoring))?;
        let peers = self.peers.get_or_init(|| peers);
        let imported = Imported::of(&deployment);
        if self.dataflow.borrow().shut_out_restated(&imported) {
            self.only_restating.replace(Some(imported));
        }
        drop(deployment);
        // Only an import leaves state in epoch 0. A generation that starts from it has yet to commit that state's rows.
        for placed in self.dataflow.borrow().nodes.iter().filter(|_| self.restored == Epoch(0)) {
            self.context.run_as(&placed.name, || placed.node.restate());
        }
        self.reporter.report(Progress::Running);
        // Left bare, the loop would be polled at each tick of the others, and so set their timers again.
        let mut pump = FuturesUnordered::from_iter([self.pump(peers)]);
        tokio::select! {
            biased;
            never = peers.watch(&self.reporter, &self.stirred, || self.exchange.borrow().awaited_peers(self.aligning())) => Ok(never),
            never = self.keep_flushing() => Ok(never),
            outcome = pump.select_next_some() => outcome,
        }
    }

    async fn pump(&self, peers: &Peers) -> Result<Infallible, Failure> {
        loop {
            let took = poll_fn(|task| {
                self.context.waker.register(task.waker());
                self.context.budget.register(task.waker());
                self.share_out_memory(&self.dataflow.borrow());
                self.stirred.notify_waiters();
                let (began, mut took) = (self.now(), Duration::ZERO);
                for round in 0..ROUNDS_IN_A_SLICE {
                    if !contain_panics(&self.context, || self.round(task, peers))? {
                        return if round == 0 { Poll::Pending } else { Poll::Ready(Ok(took)) };
                    }
                    let before = std::mem::replace(&mut took, self.now() - began);
                    self.meter.add_work(took - before);
                    if took >= TIME_SLICE {
                        break;
                    }
                }
                Poll::Ready(Ok::<_, Failure>(took))
            })
            .await?;
            let congestion = self.dataflow.borrow().states.values().find_map(|state| state.congestion());
            let parking = || self.park_output(&self.dataflow.borrow());
            match congestion.or_else(|| self.context.budget.congestion()).or_else(parking) {
                Some(congestion) => self.waits.on_storage(congestion).await,
                None if took >= LONG_SLICE && self.snapshots.is_uploading() => {
                    self.context.environment.host.sleep((took / 10).min(LONGEST_PAUSE)).await
                }
                None => self.snapshots.give_way().await,
            }
        }
    }

    /// Gives every stage one helping, if it has one and has room. Says whether anything was done.
    fn round(&self, task: &mut task::Context<'_>, peers: &Peers) -> bool {
        let dataflow = &mut *self.dataflow.borrow_mut();
        let mut has_worked = self.resume_waiting_records(dataflow);
        self.exchange.borrow_mut().relay(self.now());
        let mut later_work = None;
        for stage in (0..=dataflow.last_stage().0).rev().map(Stage) {
            if let Some(took) = self.serve(dataflow, stage, later_work, task) {
                *later_work.get_or_insert_default() += took;
                has_worked = true;
            }
        }
        has_worked |= self.close_stage(dataflow, later_work);
        self.keep_to_budget();
        self.pack_parcels(dataflow, None);
        while let Some((peer, shipment)) = self.exchange.borrow_mut().poll_shipment() {
            peers.send(peer, shipment);
            has_worked = true;
        }
        self.report_needs(dataflow);
        self.waits.closing_rounds.update(|count| count + u64::from(has_worked && self.closing.get().is_some()));
        has_worked
    }

    /// Says how long the stage worked, if it did. What is not served waits in a sender, and in the end in the log.
    fn serve(
        &self,
        dataflow: &mut Dataflow,
        stage: Stage,
        later_work: Option<Duration>,
        task: &mut task::Context<'_>,
    ) -> Option<Duration> {
        let mut pace = self.paces[usize::from(stage.0)].borrow_mut();
        let has_room = self.exchange.borrow().has_room_after(stage);
        pace.note_room(has_room, || self.now());
        let helping = pace.next_helping(has_room);
        if !pace.has_turn(later_work) || !has_room || !self.admits(dataflow, stage) {
            return None;
        }
        let began = self.now();
        let served = match stage {
            Stage::SOURCES => self.read_sources(dataflow, task, helping),
            stage => self.deliver(dataflow, stage, helping),
        }?;
        let took = self.now() - began;
        pace.served(served, took);
        Some(took)
    }

    fn admits(&self, dataflow: &Dataflow, stage: Stage) -> bool {
        !self.awaits_barrier() && !dataflow.nodes.iter().any(|placed| placed.stage >= stage && placed.node.is_full())
    }

    /// Whether memory is full, and nothing can leave it until the barrier comes.
    fn awaits_barrier(&self) -> bool {
        self.is_crowded.get() && self.closing.get().is_none()
    }

    /// Whether the snapshot waits for an operator. That must then go on without room, which may come only after it.
    fn holds_up_snapshot(&self, dataflow: &Dataflow) -> bool {
        self.snapshots.is_uploading() && dataflow.states.values().any(|state| state.is_borrowed())
    }

    fn resume_waiting_records(&self, dataflow: &Dataflow) -> bool {
        let mut has_worked = false;
        for place in (0..dataflow.nodes.len()).filter(|_| !self.awaits_barrier() || self.holds_up_snapshot(dataflow)) {
            has_worked |= !dataflow.nodes[place].node.is_idle() && self.advance(dataflow, place);
        }
        dataflow.flush();
        has_worked
    }

    /// Lets a node go on with records that waited, if there is room for what they may emit. Says whether it did.
    ///
    /// Unlike [`Share::admits`], this asks only the nodes after it. A full node empties by going on, so if it waited
    /// for itself, or two waited for each other, the barrier would never pass.
    fn advance(&self, dataflow: &Dataflow, place: usize) -> bool {
        let (placed, later) = (&dataflow.nodes[place], &dataflow.nodes[place + 1..]);
        let has_room = self.exchange.borrow().has_room_after(placed.stage)
            && !later.iter().any(|it| it.stage >= placed.stage && it.node.is_full())
            || placed.node.keeps_shared_pages_out()
            || self.holds_up_snapshot(dataflow)
            || faults::planted("waiting-records-go-on-without-room");
        let (is_closing, mut has_worked) = (self.closing.get().is_some(), false);
        self.context.run_as(&placed.name, || placed.node.advance(is_closing, has_room).map(|it| has_worked = it));
        has_worked
    }

    fn deliver(&self, dataflow: &Dataflow, stage: Stage, helping: usize) -> Option<usize> {
        let mut delivery = self.exchange.borrow_mut().next_delivery(stage)?;
        let edge = dataflow.edges.get(delivery.edge.0).filter(|edge| edge.stage() == stage);
        match edge.and_then(|edge| edge.feed(&mut delivery, helping)) {
            Some(done) => {
                dataflow.flush();
                self.exchange.borrow_mut().drained(self.now(), &delivery, done);
                Some(done.records)
            }
            None => {
                let problem = "a peer sent records that do not decode; all machines must run the same build of the job";
                self.context.fail(Failure::Other(problem.to_owned()));
                Some(0)
            }
        }
    }

    fn read_sources(&self, dataflow: &mut Dataflow, task: &mut task::Context<'_>, helping: usize) -> Option<usize> {
        let closing = self.closing.get();
        // While a snapshot is packed, records could only join their pages' queues, and would delay its commit.
        let must_wait = || self.context.clock.is_behind() || self.context.budget.is_packing();
        if self.only_restating.borrow().is_some()
            || closing.map_or_else(must_wait, |closing| !closing.waits_for_sources(dataflow))
        {
            return None;
        }
        let mut served = None;
        for (name, input) in &mut dataflow.inputs {
            let helping = if closing.is_some() { helping.min(input.owed()) } else { helping };
            if helping == 0 {
                continue;
            }
            self.context.run_as(name, || {
                if let Poll::Ready(count) = input.poll_feed(task, helping)? {
                    self.records_read.set(self.records_read.get() + count as u64);
                    *served.get_or_insert(0) += count;
                }
                Ok(())
            });
            // These records must be past their first exchange before the append time changes.
            if input.gives_append_times() {
                dataflow.pipes.iter().for_each(|pipe| pipe.flush());
            }
        }
        dataflow.flush();
        served
    }

    /// Hands the exchange the records that are worth a parcel, and all that go into the stage `emptied`.
    fn pack_parcels(&self, dataflow: &Dataflow, emptied: Option<Stage>) {
        let mut exchange = self.exchange.borrow_mut();
        for (number, edge) in dataflow.edges.iter().enumerate() {
            let stage = edge.stage();
            edge.take_parcels(
                exchange.parcel_bytes(stage),
                emptied == Some(stage),
                &mut |addressee, records, count| {
                    exchange.send(stage, Parcel::new(EdgeId(number), addressee, records, count));
                },
            );
        }
    }

    /// Asks for the barrier, if there is a reason not to wait for it.
    fn report_needs(&self, dataflow: &Dataflow) {
        let is_behind = self.context.clock.is_behind();
        if !self.has_caught_up.get()
            && (is_behind || self.only_restating.borrow().is_some() || backlog(dataflow) == Some(0))
        {
            self.has_caught_up.set(true);
            self.reporter.report(Progress::CaughtUp);
        }
        let (is_over_budget, is_full) =
            (buffered_bytes(dataflow) > self.output_budget(), self.is_full_of_output(dataflow));
        match self.closing.get() {
            None if (is_full || is_behind) && !self.is_crowded.replace(true) => {
                tracing::debug!(is_full, is_behind, "asking for the barrier");
                self.reporter.report(Progress::Crowded(self.epoch.get()));
            }
            Some(closing) if is_over_budget && !closing.is_curtailed && !dataflow.timed_sources.is_empty() => {
                self.curtail(self.epoch.get());
                self.reporter.report(Progress::Flooded(self.epoch.get()));
            }
            _ => {}
        }
    }

    pub fn activity(&self, asked_at: Duration) -> Activity {
        let (dataflow, exchange) = (self.dataflow.borrow(), self.exchange.borrow());
        let queue = self.closing.get().and_then(|closing| self.queue_at_fault(&dataflow, self.now() - closing.since));
        Activity {
            asked_at,
            gauges: self.gauges_if_due(),
            records_read: self.records_read.get(),
            backlog: backlog(&dataflow),
            archives: dataflow.states.values().map(|state| state.archived()).chain([self.beyond_memory()]).sum(),
            aligning: self.aligning(),
            is_uploading: self.snapshots.is_uploading(),
            bucket_problem: self.context.environment.bucket_problem(),
            awaited: self.aligning().and_then(|stage| exchange.silent_peers(stage).next()),
            queue,
            headway: self.headway(&dataflow),
        }
    }

    /// Queues fill backwards from a slow task, so a full one proves nothing. The slow task is the one that works
    /// while the others wait for it.
    fn queue_at_fault(&self, dataflow: &Dataflow, closing_for: Duration) -> Option<Queue> {
        let exchange = self.exchange.borrow();
        let stages = (1..).map(Stage).zip(self.paces[1..].iter().map(|pace| pace.borrow().busy));
        let busy: Duration = stages.clone().map(|(_, busy)| busy).sum();
        let queues = stages.filter_map(|(stage, busy)| Some((busy, exchange.fullest_channel(stage)?)));
        let (_, (from, edge, bytes)) = queues.max_by_key(|&(busy, _)| busy).filter(|_| busy >= closing_for / 4)?;
        let edge = dataflow.edges.get(edge.0)?;
        let operator = edge.operator().borrow().to_string();
        Some(Queue { busy, from, operator, bytes, hottest_key: edge.hottest_key() })
    }

    fn output_budget(&self) -> u64 {
        (self.context.environment.settings.memory_budget / 2).min(MOST_BUFFERED_BYTES)
    }

    fn aligning(&self) -> Option<Stage> {
        self.closing.get().map(|closing| closing.stage)
    }

    fn now(&self) -> Moment {
        self.context.environment.host.now()
    }
}

fn backlog(dataflow: &Dataflow) -> Option<u64> {
    dataflow.inputs.iter().map(|(_, input)| input.backlog()).sum()
}

fn buffered_bytes(dataflow: &Dataflow) -> u64 {
    dataflow.outline.sinks.values().map(|sink| sink.buffered_bytes()).sum()
}
