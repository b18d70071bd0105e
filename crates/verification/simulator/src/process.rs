use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_runtime::Host;
use weir_runtime::version::Versions;

use crate::disk::DiskState;
use crate::executor::Thread;
use crate::machine::MachineState;
use crate::network::Sockets;
use crate::platform::SimulatedPlatform;
use crate::world::World;
use crate::{Machine, SimulatedDisk};

const RESTART_DELAY: std::ops::Range<Duration> = Duration::from_millis(50)..Duration::from_millis(500);

/// A program on a [`Machine`], with its own folder. Its supervisor restarts it whenever it exits or crashes.
#[derive(Clone)]
pub struct Process {
    pub(crate) world: Rc<World>,
    pub(crate) state: Rc<ProcessState>,
}

pub(crate) type Main = Rc<dyn Fn(Host) -> LocalBoxFuture<'static, ()>>;

pub(crate) struct ProcessState {
    name: String,
    /// `machine/name`.
    pub(crate) title: String,
    pub(crate) machine: Rc<MachineState>,
    pub(crate) disk: Rc<DiskState>,
    main: RefCell<Option<Main>>,
    life: RefCell<Option<Rc<Life>>>,
    is_wanted: Cell<bool>,
    starts: Cell<u64>,
    installed: Cell<Versions>,
}

/// One run of a process, from its start to its death.
pub(crate) struct Life {
    pub(crate) world: Rc<World>,
    pub(crate) process: Rc<ProcessState>,
    pub(crate) started: Duration,
    pub(crate) versions: Versions,
    pub(crate) sockets: Sockets,
    /// While the process is paused, the tasks that would have run.
    pub(crate) paused: RefCell<Option<Vec<Waker>>>,
    /// The same for its main thread, while that is busy.
    pub(crate) busy: RefCell<Option<Vec<Waker>>>,
    /// The same while that hangs.
    pub(crate) hung: RefCell<Option<Vec<Waker>>>,
    /// Since when its main thread has used no processor time, if it hangs or blocks.
    pub(crate) idle_since: Cell<Option<Duration>>,
    /// Since when it has been paused, if it computed until then.
    pub(crate) paused_since: Cell<Option<Duration>>,
    /// For how long its calls have blocked before that, or it has been paused.
    pub(crate) blocked_for: Cell<Duration>,
    is_alive: Cell<bool>,
}

impl Life {
    pub(crate) fn is_alive(&self) -> bool {
        self.is_alive.get()
    }

    pub(crate) fn handle(&self) -> Process {
        Process { world: self.world.clone(), state: self.process.clone() }
    }
}

impl Process {
    pub(crate) fn new(machine: &Machine, name: &str, main: Main) -> Process {
        let state = ProcessState {
            name: name.to_owned(),
            title: format!("{}/{name}", machine.name()),
            machine: machine.state.clone(),
            disk: Rc::default(),
            main: RefCell::new(Some(main)),
            life: RefCell::default(),
            is_wanted: Cell::new(false),
            starts: Cell::new(0),
            installed: Cell::new(Versions::SOURCE),
        };
        Process { world: machine.world.clone(), state: Rc::new(state) }
    }

    /// Its name on its machine.
    pub fn name(&self) -> &str {
        &self.state.name
    }

    /// The machine that it runs on.
    pub fn machine(&self) -> Machine {
        Machine { world: self.world.clone(), state: self.state.machine.clone() }
    }

    /// Its folder, to look into or to harm.
    pub fn disk(&self) -> SimulatedDisk {
        SimulatedDisk { world: self.world.clone(), state: self.state.disk.clone() }
    }

    /// The host of its present run, through which the story can act as the process. Panics if it is down.
    pub fn host(&self) -> Host {
        let life = self.life().unwrap_or_else(|| panic!("{self} is not running"));
        Host::new(Rc::new(SimulatedPlatform(life, Thread::Main)))
    }

    /// Whether it is alive, paused or not.
    pub fn is_running(&self) -> bool {
        self.life().is_some()
    }

    /// How many connections it has made or been offered, and has not closed.
    pub fn open_connections(&self) -> usize {
        self.life().map_or(0, |life| life.sockets.count_open())
    }

    /// How many times it has been started.
    pub fn starts(&self) -> u64 {
        self.state.starts.get()
    }

    /// The cluster versions of the build that its next start runs.
    pub fn versions(&self) -> Versions {
        self.state.installed.get()
    }

    /// Makes its next start that of a build with these `versions`.
    pub fn install(&self, versions: Versions) {
        self.state.installed.set(versions);
    }

    /// Kills it, and lets the supervisor restart it within half a second. Unsynced writes survive.
    pub fn crash(&self) {
        let Some(life) = self.state.life.take() else { return };
        tracing::info!("{self} dies");
        life.is_alive.set(false);
        life.sockets.close_all(&self.state.machine);
        self.world.executor.cancel(&life);
        let (process, starts) = (self.clone(), self.starts());
        self.world.after(self.world.duration(RESTART_DELAY), move || {
            if process.state.is_wanted.get() && process.starts() == starts {
                process.start();
            }
        });
    }

    /// Kills it, and keeps it down until [`Process::start`] or [`Machine::start`].
    pub fn stop(&self) {
        self.state.is_wanted.set(false);
        self.crash();
    }

    /// Starts it now, unless it is running or its machine has no power.
    pub fn start(&self) {
        self.state.is_wanted.set(true);
        let Some(main) = self.state.main.borrow().clone() else { return };
        if self.is_running() || !self.state.machine.has_power.get() {
            return;
        }
        tracing::info!("{self} starts");
        let life = Rc::new(Life {
            world: self.world.clone(),
            process: self.state.clone(),
            started: self.world.now(),
            versions: self.versions(),
            sockets: Sockets::default(),
            paused: RefCell::default(),
            busy: RefCell::default(),
            hung: RefCell::default(),
            idle_since: Cell::default(),
            paused_since: Cell::default(),
            blocked_for: Cell::default(),
            is_alive: Cell::new(true),
        });
        self.state.life.replace(Some(life.clone()));
        self.state.starts.set(self.starts() + 1);
        let (host, process) = (self.host(), self.clone());
        let supervised = async move {
            main(host).await;
            process.crash();
        };
        self.world.executor.spawn(&life, Thread::Main, Box::pin(supervised));
    }

    /// Freezes it, as SIGSTOP does. Its clock runs on, and its sockets stay open and fill.
    pub fn pause(&self) {
        if let Some(life) = self.life() {
            tracing::info!("{self} is paused");
            life.paused.borrow_mut().get_or_insert_default();
            life.paused_since.update(|since| since.or(life.idle_since.get().is_none().then(|| self.world.now())));
        }
    }

    /// Freezes its main thread alone, as a write to a stuck disk does.
    pub fn hang(&self) {
        if let Some(life) = self.life() {
            tracing::info!("{self} hangs");
            life.hung.borrow_mut().get_or_insert_default();
            life.idle_since.set(Some(self.world.now()));
        }
    }

    /// Wakes it from a pause or a hang.
    pub fn resume(&self) {
        if let Some((sleepers, life)) = self.life().and_then(|life| Some((life.hung.take()?, life))) {
            life.idle_since.take();
            sleepers.into_iter().for_each(Waker::wake);
        }
        if let Some((sleepers, life)) = self.life().and_then(|life| Some((life.paused.take()?, life))) {
            tracing::info!("{self} resumes");
            life.paused_since
                .take()
                .inspect(|since| life.blocked_for.update(|time| time + (self.world.now() - *since)));
            sleepers.into_iter().for_each(Waker::wake);
        }
    }

    pub(crate) fn life(&self) -> Option<Rc<Life>> {
        self.state.life.borrow().clone()
    }

    pub(crate) fn dismantle(&self) {
        self.stop();
        self.state.main.take();
    }
}

impl std::fmt::Display for Process {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.state.title)
    }
}
