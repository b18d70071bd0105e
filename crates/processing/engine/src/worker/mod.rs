//! The worker: a process that runs one share of each generation of the job.
//!
//! It decides nothing. It waits to be called, obeys the newest generation that it has heard of, and says
//! when it is done or cannot go on. A rollback happens in place: the process stays, and so does what is
//! [`kept`] of its state.

mod kept;
mod pace;
mod peers;
mod readback;
mod share;
mod snapshot;
mod watchdog;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use weir_catalog::job::Generation;
use weir_health::timeouts::{ABANDONED, RIGHT_OF_WAY};
use weir_meta::Crowd;
use weir_runtime::{Connection, Task, faults};

use self::kept::Kept;
use self::peers::Switchboard;
use self::readback::Readback;
use self::share::Share;
pub(crate) use self::watchdog::Watchdog;
use crate::protocol::{Deployment, Failure, Hello, Notice, Order, PeerMessage, Progress};
use crate::{Environment, Job, link};

/// Runs shares of `job` as coordinators ask. Returns if the process must restart.
pub async fn work(environment: Environment, job: Job) -> anyhow::Result<Infallible> {
    let Environment { host, meta, .. } = environment.clone();
    let address = meta.identity().address.as_ref().expect("a worker has an address");
    let mut listener = host.listen_within(meta.realm(), address, link::LARGEST_MESSAGE).await?;
    let (newest, deployed, switchboard, kept) = Default::default();
    let watchdog = Watchdog::start(&host, &meta);
    let readback = Readback::start(&environment);
    let worker = Rc::new(Worker { environment, job, newest, deployed, switchboard, kept, watchdog, readback });
    let mut feeding = pin!(worker.watchdog.keep_feeding(&host, &meta));
    loop {
        tokio::select! {
            biased;
            ended = meta.ended() => return Err(ended.into()),
            never = &mut feeding => return Ok(never),
            connection = listener.accept() => host.spawn(worker.clone().answer(connection)).detach(),
        }
    }
}

/// Reads `bytes` as each thing that a coordinator or a worker may be sent. This is for fuzzing.
pub fn parse_as_every_message(bytes: &[u8]) {
    _ = postcard::take_from_bytes::<Hello>(bytes);
    _ = postcard::take_from_bytes::<Order>(bytes).map(|(order, payload)| order.with_payload(payload));
    _ = postcard::take_from_bytes::<Notice>(bytes);
    if let Ok((PeerMessage::Shipment(mut shipment, lengths), payload)) = postcard::take_from_bytes(bytes) {
        peers::fill(&mut shipment, &lengths, payload.to_vec().into());
    }
}

struct Worker {
    environment: Environment,
    job: Job,
    newest: Cell<Generation>,
    deployed: RefCell<Option<Deployed>>,
    switchboard: Rc<Switchboard>,
    kept: Rc<Kept>,
    watchdog: Arc<Watchdog>,
    readback: Rc<Readback>,
}

struct Deployed {
    /// The connection that it came by. It lasts no longer than that does.
    coordinator: Weak<link::Sender>,
    share: Rc<Share>,
    _running: Task,
}

/// Tells the coordinator how one generation is getting on.
#[derive(Clone)]
struct Reporter {
    coordinator: Weak<link::Sender>,
    generation: Generation,
}

impl Reporter {
    fn report(&self, progress: Progress) {
        if let Some(coordinator) = self.coordinator.upgrade() {
            let notice = Notice::About(self.generation, progress);
            coordinator.send_with(&notice, notice.payload());
        }
    }
}

impl Worker {
    async fn answer(self: Rc<Self>, connection: Connection) {
        let Environment { host, meta, .. } = &self.environment;
        let (sender, mut receiver) = link::open(host, meta.realm(), connection);
        match host.timeout(ABANDONED, receiver.receive()).await {
            Ok(Ok((Hello::Coordinator(_, program, _), _))) if program != self.environment.settings.program => {
                faults::reached("worker-refuses-other-program");
                tracing::warn!("the coordinator is another program, {program:?}, so this worker takes no part");
            }
            Ok(Ok((Hello::Coordinator(session, _, address), _))) if session == meta.session() => {
                self.watchdog.report_to(address);
                let sender = Rc::new(sender);
                while let Ok(Ok((order, payload))) = host.timeout(ABANDONED, receiver.receive::<Order>()).await
                    && let Some(order) = order.with_payload(&payload)
                {
                    self.watchdog.feed();
                    self.obey(order, &sender);
                }
                self.stop_if(|it| it.coordinator.ptr_eq(&Rc::downgrade(&sender)));
            }
            Ok(Ok((Hello::Peer { generation, from }, job)))
                if generation >= self.newest.get() && job == Hello::job_of(meta) =>
            {
                self.switchboard.offer(generation, from, (sender, receiver));
            }
            _ => {}
        }
    }

    fn obey(&self, order: Order, coordinator: &Rc<link::Sender>) {
        let running = self.deployed.borrow().as_ref().map(|deployed| deployed.share.clone());
        let share_of = |generation| running.as_ref().filter(|share| share.generation() == generation);
        match order {
            Order::Ping(at) => {
                let pong = Notice::Pong(running.as_ref().map(|it| Box::new(it.activity(at))));
                coordinator.send_with(&pong, pong.payload());
            }
            Order::Deploy(deployment) => self.deploy(*deployment, Rc::downgrade(coordinator)),
            Order::Stop(generation) => self.stop_if(|_| share_of(generation).is_some()),
            Order::Inject(generation, epoch) => _ = share_of(generation).inspect(|share| share.inject(epoch)),
            Order::Completed(generation, epoch) => _ = share_of(generation).inspect(|share| share.completed(epoch)),
            Order::Curtail(generation, epoch) => _ = share_of(generation).inspect(|share| share.curtail(epoch)),
            Order::Follow(slot) => self.environment.meta.voters().follow(slot),
        }
    }

    fn stop_if(&self, is_meant: impl FnOnce(&mut Deployed) -> bool) {
        if self.deployed.borrow_mut().take_if(is_meant).is_some() {
            self.kept.expire_later(&self.environment.host);
        }
    }

    fn deploy(&self, deployment: Deployment, coordinator: Weak<link::Sender>) {
        let generation = deployment.generation;
        if generation <= self.newest.get() {
            return;
        }
        self.newest.set(generation);
        self.stop_if(|_| true);
        self.readback.forget_readers();
        if let Some(workers) = deployment.crowd {
            self.environment.meta.set_crowd(Crowd(workers));
        }
        self.switchboard.hang_up_before(generation);

        let reporter = Reporter { coordinator: coordinator.clone(), generation };
        let share =
            match Share::new(&self.environment, &self.job, &deployment, reporter.clone(), &self.watchdog, &self.kept) {
                Ok(share) => share,
                Err(failure) => return reporter.report(Progress::Failed(failure)),
            };
        let (running, switchboard) = (share.clone(), self.switchboard.clone());
        let host = self.environment.host.clone();
        let task = self.environment.host.spawn(async move {
            let Err(failure) = running.run(deployment, &switchboard).await;
            tracing::warn!(generation = generation.0, "this worker cannot go on: {failure}");
            if let Failure::PeerLost(..) = failure {
                host.sleep(RIGHT_OF_WAY).await;
            }
            reporter.report(Progress::Failed(failure));
        });
        self.deployed.replace(Some(Deployed { coordinator, share, _running: task }));
    }
}
