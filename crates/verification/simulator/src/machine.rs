use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_runtime::{Address, Host};

use crate::limp::{DiskQueue, Link, Scheduler};
use crate::network::{Interface, Port};
use crate::process::{Main, ProcessState};
use crate::world::World;
use crate::{DiskFaults, DiskImage, Limp, Process, Traffic, Usage};

/// A computer: the unit of power, of the network, and of the wall clock. Its name is its address.
#[derive(Clone)]
pub struct Machine {
    pub(crate) world: Rc<World>,
    pub(crate) state: Rc<MachineState>,
}

pub(crate) struct MachineState {
    pub(crate) name: String,
    pub(crate) number: usize,
    pub(crate) has_power: Cell<bool>,
    pub(crate) clock_error_ms: Cell<i64>,
    pub(crate) link_delay: Cell<Duration>,
    pub(crate) yield_time: Cell<Duration>,
    pub(crate) interface: Interface,
    pub(crate) limp: Cell<Limp>,
    pub(crate) usage: Cell<Usage>,
    pub(crate) uplink: Link,
    pub(crate) downlink: Link,
    pub(crate) disk_queue: DiskQueue,
    pub(crate) scheduler: Scheduler,
    pub(crate) ports: RefCell<BTreeMap<u16, Rc<Port>>>,
    processes: RefCell<Vec<Rc<ProcessState>>>,
}

/// A copy of the folders of all of a machine's processes. The default is a machine with empty disks.
#[derive(Clone, Default)]
pub struct MachineImage(BTreeMap<String, DiskImage>);

impl Machine {
    pub(crate) fn named(world: &Rc<World>, name: &str) -> Machine {
        let mut machines = world.machines.borrow_mut();
        let number = machines.iter().position(|machine| machine.name == name).unwrap_or(machines.len());
        if number == machines.len() {
            machines.push(Rc::new(MachineState {
                name: name.to_owned(),
                number,
                has_power: Cell::new(true),
                clock_error_ms: Cell::new(0),
                link_delay: Cell::default(),
                yield_time: Cell::default(),
                interface: Interface::default(),
                limp: Cell::default(),
                usage: Cell::default(),
                uplink: Link::default(),
                downlink: Link::default(),
                disk_queue: DiskQueue::default(),
                scheduler: Scheduler::default(),
                ports: RefCell::default(),
                processes: RefCell::default(),
            }));
        }
        Machine { world: world.clone(), state: machines[number].clone() }
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.state.name
    }

    /// The address of one of its ports.
    pub fn address(&self, port: u16) -> Address {
        Address::new(self.name(), port)
    }

    /// Starts a process with an empty folder. `main` runs again after every exit or crash.
    pub fn run<T: std::fmt::Debug>(&self, name: &str, main: impl AsyncFn(Host) -> T + 'static) -> Process {
        assert!(self.processes().iter().all(|process| process.name() != name), "{name} is taken on {}", self.name());
        let main = Rc::new(main);
        let main: Main = Rc::new(move |host| {
            let main = main.clone();
            Box::pin(async move {
                let outcome = main(host).await;
                tracing::info!("exits with {outcome:?}");
            })
        });
        let process = Process::new(self, name, main);
        self.state.processes.borrow_mut().push(process.state.clone());
        process.start();
        process
    }

    /// Starts a process that does nothing by itself, for the story to act through with [`Process::host`].
    pub fn client(&self, name: &str) -> Process {
        self.run(name, async |_| std::future::pending::<()>().await)
    }

    /// Its processes, in the order in which they were added.
    pub fn processes(&self) -> Vec<Process> {
        let handle = |state: &Rc<ProcessState>| Process { world: self.world.clone(), state: state.clone() };
        self.state.processes.borrow().iter().map(handle).collect()
    }

    /// The process called `name`. Panics if there is none.
    pub fn process(&self, name: &str) -> Process {
        let process = self.processes().into_iter().find(|process| process.name() == name);
        process.unwrap_or_else(|| panic!("{} has no process called {name}", self.name()))
    }

    /// [`Process::crash`] for all of its processes.
    pub fn crash(&self) {
        self.processes().iter().for_each(Process::crash);
    }

    /// [`Process::stop`] for all of its processes.
    pub fn stop(&self) {
        self.processes().iter().for_each(Process::stop);
    }

    /// [`Process::pause`] for all of its processes.
    pub fn pause(&self) {
        self.processes().iter().for_each(Process::pause);
    }

    /// [`Process::resume`] for all of its processes.
    pub fn resume(&self) {
        self.processes().iter().for_each(Process::resume);
    }

    /// Turns it off until [`Machine::start`]. No connection is closed, and whatever was not synced may be lost or torn.
    pub fn cut_power(&self) {
        tracing::info!("{} loses power", self.name());
        self.state.has_power.set(false);
        self.stop();
        self.processes().iter().for_each(|process| process.disk().lose_power());
    }

    /// Turns it on, and starts every process that is down.
    pub fn start(&self) {
        if !self.state.has_power.replace(true) {
            self.world.network.retransmit(&self.world);
        }
        self.processes().iter().for_each(Process::start);
    }

    /// A copy of its folders as they are now.
    pub fn image(&self) -> MachineImage {
        let image = |process: &Process| (process.name().to_owned(), process.disk().image());
        MachineImage(self.processes().iter().map(image).collect())
    }

    /// Stops its processes until [`Machine::start`], and puts an earlier copy of its folders in their place.
    pub fn restore(&self, image: &MachineImage) {
        self.stop();
        tracing::info!("{} gets other disks", self.name());
        for process in self.processes() {
            process.disk().restore(image.0.get(process.name()).unwrap_or(&DiskImage::default()));
        }
    }

    /// Stops its processes until [`Machine::start`], and empties its folders.
    pub fn wipe(&self) {
        self.restore(&MachineImage::default());
    }

    /// Makes all of its disks slow, full or failing, or with the default, sound again.
    pub fn set_disk_faults(&self, faults: DiskFaults) {
        self.processes().iter().for_each(|process| process.disk().set_faults(faults));
    }

    /// Adds `delay` to everything that it exchanges with other machines.
    pub fn set_link_delay(&self, delay: Duration) {
        self.state.link_delay.set(delay);
    }

    /// Makes its links, its disk or its processor slow, or with the default, sound again.
    pub fn set_limp(&self, limp: Limp) {
        if self.state.limp.replace(limp) != limp {
            tracing::info!("{} now has {limp:?}", self.name());
            self.state.scheduler.wake_all();
        }
    }

    /// What is slow about it.
    pub fn limp(&self) -> Limp {
        self.state.limp.get()
    }

    /// What it has used so far of all that a [`Limp`] can limit.
    pub fn usage(&self) -> Usage {
        self.state.usage.get()
    }

    /// Makes each packet that it sends or receives take `cost`, one after another. By default they take no time.
    pub fn set_message_cost(&self, cost: Duration) {
        self.state.interface.cost.set(cost);
    }

    /// Makes a task that yields wait `time` for its next turn, as on a core that has much else to do.
    pub fn set_yield_time(&self, time: Duration) {
        self.state.yield_time.set(time);
    }

    /// What it has sent and received so far.
    pub fn traffic(&self) -> Traffic {
        self.state.interface.traffic.get()
    }

    /// Moves its wall clock. Steady clocks do not notice.
    pub fn jump_clock(&self, by_ms: i64) {
        tracing::info!("the clock of {} jumps by {by_ms} ms", self.name());
        self.world.past_clock_errors.borrow_mut().push((self.world.now(), self.state.clock_error_ms.get()));
        self.state.clock_error_ms.set(self.state.clock_error_ms.get() + by_ms);
    }
}

impl MachineState {
    pub(crate) fn dismantle(&self, world: &Rc<World>) {
        self.has_power.set(false);
        self.disk_queue.dismantle();
        for state in self.processes.take() {
            Process { world: world.clone(), state }.dismantle();
        }
    }
}
