use std::cell::Cell;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_runtime::{Address, Host};

use crate::world::World;
use crate::{Machine, NetworkFaults, Process};

/// A story's handle on its world. Clones are cheap.
#[derive(Clone)]
pub struct Simulation {
    pub(crate) world: Rc<World>,
    pub(crate) story: Process,
}

impl Simulation {
    pub(crate) fn new(world: &Rc<World>) -> Simulation {
        Simulation { world: world.clone(), story: Machine::named(world, "story").client("story") }
    }

    /// The seed that decides everything.
    pub fn seed(&self) -> u64 {
        self.world.seed
    }

    /// The machine called `name`, which is made if it is new.
    pub fn machine(&self, name: &str) -> Machine {
        Machine::named(&self.world, name)
    }

    /// The story's own host, on a machine called `story`. Partitions and crash points spare it.
    pub fn host(&self) -> Host {
        self.story.host()
    }

    /// Virtual time since the story began.
    pub fn elapsed(&self) -> Duration {
        self.world.now()
    }

    /// The times so far, as [`Simulation::elapsed`] in whole milliseconds, when a wall clock may have read `reading_ms`.
    pub fn times_of_reading(&self, reading_ms: i64) -> Vec<Duration> {
        let mut errors = self.world.past_clock_errors.borrow().clone();
        errors
            .extend(self.world.machines.borrow().iter().map(|machine| (self.elapsed(), machine.clock_error_ms.get())));
        let time = |(until, error_ms): (Duration, i64)| {
            let time = Duration::from_millis((reading_ms - error_ms - crate::platform::START_MS).try_into().ok()?);
            (time <= until).then_some(time)
        };
        errors.into_iter().filter_map(time).collect()
    }

    /// Lets the world run for `duration`.
    pub async fn sleep(&self, duration: Duration) {
        self.world.sleep(duration).await;
    }

    /// Called by code of a process, such as an operator: computes for `duration`. No other task of its main thread runs.
    ///
    /// Calls nest, so one returns only after any that another process began meanwhile.
    pub fn keep_busy(&self, duration: Duration) {
        self.world.executor.keep_busy(&self.world, duration);
    }

    /// Like [`Simulation::keep_busy`], but it uses no processor time, as in a call that blocks.
    pub fn block(&self, duration: Duration) {
        let life = self.world.executor.current().expect("only processes run code");
        life.idle_since.set(Some(self.elapsed()));
        self.keep_busy(duration);
        life.idle_since.take().inspect(|since| life.blocked_for.update(|time| time + (self.elapsed() - *since)));
    }

    /// The process whose code calls this.
    pub fn current_process(&self) -> Process {
        self.world.executor.current().expect("only processes run code").handle()
    }

    /// Awaits `future`, and fails the seed if `what` takes longer than `limit`.
    pub async fn within<T>(&self, limit: Duration, what: &str, future: impl Future<Output = T>) -> T {
        self.host().timeout(limit, future).await.unwrap_or_else(|_| panic!("waited {limit:?} in vain for {what}"))
    }

    /// Lets the world run until `condition` holds, looking every 10 ms. Fails the seed after `limit`.
    pub async fn until(&self, limit: Duration, what: &str, mut condition: impl FnMut() -> bool) {
        let watch = async {
            while !condition() {
                self.sleep(Duration::from_millis(10)).await;
            }
        };
        self.within(limit, what, watch).await;
    }

    /// Changes the virtual time, an hour by default, after which a story fails for never ending.
    pub fn set_time_limit(&self, limit: Duration) {
        self.world.time_limit.set(limit);
    }
}

/// Random choices.
impl Simulation {
    /// True with `probability`.
    pub fn chance(&self, probability: f64) -> bool {
        self.world.chance(probability)
    }

    /// A number in `range`.
    pub fn number(&self, range: RangeInclusive<u64>) -> u64 {
        self.world.random.borrow_mut().u64(range)
    }

    /// A duration in `range`.
    pub fn duration(&self, range: Range<Duration>) -> Duration {
        self.world.duration(range)
    }

    /// One of `choices`, which must not be empty.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.world.up_to(choices.len() - 1)].clone()
    }

    /// Puts `items` in a random order.
    pub fn shuffle<T>(&self, items: &mut [T]) {
        self.world.random.borrow_mut().shuffle(items);
    }
}

/// The network.
impl Simulation {
    /// Sets what befalls frames from now on.
    pub fn set_network_faults(&self, faults: NetworkFaults) {
        self.world.network.faults.set(faults);
    }

    /// Makes every process, and the story too, that of a build with these `versions`. So a cluster is founded at their newest.
    pub fn install(&self, versions: weir_runtime::version::Versions) {
        self.world.build.set(Some(versions));
    }

    /// Sets how many unread bytes a connection holds before its sender must wait. The default is 256 KiB.
    pub fn set_socket_buffer(&self, bytes: usize) {
        self.world.network.socket_buffer.set(bytes);
    }

    /// Exempts a port from [`NetworkFaults::repeat`], for a protocol in which a frame means nothing by itself.
    pub fn never_repeat_to(&self, port: u16) {
        self.world.network.never_repeated.borrow_mut().insert(port);
    }

    /// Shows `tap` every frame that a client sends from now on, and where to. It replaces any earlier tap.
    pub fn tap_requests(&self, tap: impl FnMut(Address, &Bytes) + 'static) {
        self.world.network.tap.replace(Some(Box::new(tap)));
    }

    /// Holds up all that `from` sends to `to`, until [`Simulation::heal`].
    pub fn cut_one_way(&self, from: &Machine, to: &Machine) {
        if from.state.number != to.state.number {
            tracing::debug!("{} cannot reach {}", from.name(), to.name());
            self.world.network.cuts.borrow_mut().insert((from.state.number, to.state.number));
        }
    }

    /// The same for the connections to `port` on either machine, as a wrong rule in a firewall would.
    pub fn block_port(&self, from: &Machine, to: &Machine, port: u16) {
        self.world.network.blocked_ports.borrow_mut().insert((from.state.number, to.state.number, port));
    }

    /// The same for each connection from its first frame of over 1,200 bytes on, as a wrong MTU would.
    pub fn lose_large_packets(&self, from: &Machine, to: &Machine) {
        self.world.network.narrow_paths.borrow_mut().insert((from.state.number, to.state.number, None));
    }

    /// The same for only the connections to `port` on either machine, so that no ping shows it.
    pub fn lose_large_packets_at(&self, from: &Machine, to: &Machine, port: u16) {
        self.world.network.narrow_paths.borrow_mut().insert((from.state.number, to.state.number, Some(port)));
    }

    /// Drops each new connection from `from` to `to`, as a firewall whose table is full would. Open ones go on.
    pub fn drop_new_connections(&self, from: &Machine, to: &Machine) {
        self.world.network.closed_doors.borrow_mut().insert((from.state.number, to.state.number));
    }

    /// Cuts `side` off from every other machine but the story's, both ways, on top of earlier cuts.
    pub fn partition(&self, side: &[Machine]) {
        tracing::info!("{:?} are cut off", side.iter().map(Machine::name).collect::<Vec<_>>());
        let everyone = self.world.machines.borrow().clone();
        for state in everyone.into_iter().skip(1) {
            let other = Machine { world: self.world.clone(), state };
            if side.iter().all(|inside| inside.name() != other.name()) {
                for inside in side {
                    self.cut_one_way(inside, &other);
                    self.cut_one_way(&other, inside);
                }
            }
        }
    }

    /// Cuts `machine` off from every other machine, the story's too.
    pub fn isolate(&self, machine: &Machine) {
        self.partition(std::slice::from_ref(machine));
        self.cut_one_way(machine, &self.story.machine());
        self.cut_one_way(&self.story.machine(), machine);
    }

    /// Ends the cuts that involve `machine`.
    pub fn reconnect(&self, machine: &Machine) {
        tracing::info!("{} is connected again", machine.name());
        let number = machine.state.number;
        let network = &self.world.network;
        network.cuts.borrow_mut().retain(|&(from, to)| from != number && to != number);
        network.closed_doors.borrow_mut().retain(|&(from, to)| from != number && to != number);
        network.narrow_paths.borrow_mut().retain(|&(from, to, _)| from != number && to != number);
        network.blocked_ports.borrow_mut().retain(|&(from, to, _)| from != number && to != number);
        self.world.network.retransmit(&self.world);
    }

    /// Ends all cuts. What they held up arrives within a second or so, however old it is.
    pub fn heal(&self) {
        tracing::info!("the network heals");
        self.world.network.cuts.take();
        self.world.network.blocked_ports.take();
        self.world.network.closed_doors.take();
        self.world.network.narrow_paths.take();
        self.world.network.retransmit(&self.world);
    }
}

/// The named places of [`weir_runtime::faults`].
impl Simulation {
    /// Switches on the planted bug `name`.
    pub fn plant(&self, name: &str) {
        self.world.probes.planted.borrow_mut().push(name.to_owned());
    }

    /// How often the rare state or the crash point `name` has been reached.
    pub fn times_reached(&self, name: &str) -> u64 {
        let probes = &self.world.probes;
        [&probes.reached, &probes.crash_points].iter().filter_map(|counts| counts.borrow().get(name).copied()).sum()
    }

    /// Calls `hook` whenever a process [shows](weir_runtime::faults::show) a fact of its type.
    pub fn on_fact<Fact: 'static>(&self, hook: impl Fn(&Fact) + 'static) {
        let hook = move |fact: &dyn std::any::Any| fact.downcast_ref().into_iter().for_each(&hook);
        self.world.probes.fact_hooks.borrow_mut().push(Rc::new(hook));
    }

    /// Calls `hook` whenever a process passes any crash point. The hook may cause any fault, and if it kills
    /// that process or cuts its power, the process goes no further.
    pub fn on_crash_point(&self, hook: impl Fn(&'static str, &Process) + 'static) {
        self.world.probes.hooks.borrow_mut().push(Rc::new(hook));
    }

    /// Calls `fault` once, the next time that a process passes the crash point `name`.
    pub fn at_crash_point(&self, name: &str, fault: impl FnOnce(&Process) + 'static) {
        let (name, fault) = (name.to_owned(), Cell::new(Some(fault)));
        self.on_crash_point(move |point, process| {
            if point == name
                && let Some(fault) = fault.take()
            {
                fault(process);
            }
        });
    }

    /// Crashes the next process that passes the crash point `name`.
    pub fn crash_at(&self, name: &str) {
        self.at_crash_point(name, Process::crash);
    }
}
