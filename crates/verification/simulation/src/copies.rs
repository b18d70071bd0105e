//! Looks at the disks whenever the catalog takes bytes for durable.
//!
//! Every acknowledgement, complete checkpoint and visible epoch rests on that step, and comes after it. Waiting for a
//! loss would not do: the storm spares all disks but one zone's, which two copies survive as well as three.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::extents::{Confirmed, ExtentId, ListCopies, Locate};
use weir_catalog::plan::{Duty, Plan};
use weir_catalog::sessions::ClusterId;
use weir_runtime::faults::reached;
use weir_simulator::{Machine, Simulation};
use weir_store::{blocks, file_name};

use crate::Cluster;

/// What `docs/guarantees.md` promises. The catalog's own numbers would change along with its bugs.
const PROMISED_COPIES: usize = 3;
const COPIES_WITHOUT_A_THIRD: usize = 2;
/// How long after a fault a writer may still be avoiding a store that failed it.
const WARINESS: Duration = Duration::from_secs(20);

/// Panics when bytes are confirmed that have been synced in too few zones.
pub(crate) struct CopyCheck {
    simulation: Simulation,
    /// Each machine, with its zone. Among fewer than three zones, it counts as one of its own.
    machines: Vec<(Machine, usize)>,
    /// How many of them there were from the start.
    founders: usize,
    cluster: ClusterId,
    /// Whether there are so many zones that a third store is worth waiting for.
    has_four_zones: bool,
    /// Every voter applies a change, and again after a restart. Only the first time counts.
    checked_bytes: RefCell<BTreeMap<ExtentId, u64>>,
    /// From this time on, a third store is to be had.
    third_from: Cell<Option<Duration>>,
    /// The newcomers that have never had a confirmed copy.
    unused: RefCell<BTreeSet<String>>,
    /// How many of those were drained. They never became part of the cluster.
    dismissed: Cell<usize>,
}

impl CopyCheck {
    pub(crate) fn start(simulation: &Simulation, cluster: &Cluster) -> Rc<CopyCheck> {
        let zone = |number, machine| if cluster.shape.zones < 3 { number } else { cluster.zone_of(machine) };
        let machines = cluster.machines.iter().enumerate().map(|(number, it)| (it.clone(), zone(number, it))).collect();
        let (checked_bytes, third_from, dismissed) = Default::default();
        let newcomers = cluster.machines[cluster.shape.founders()..].iter().map(|machine| machine.name().to_owned());
        // An operator may remove one machine, and its zone with it.
        let has_four_zones = cluster.shape.zones - usize::from(cluster.shape.is_changeable) >= 4;
        let check = Rc::new(CopyCheck {
            simulation: simulation.clone(),
            machines,
            founders: cluster.shape.founders(),
            cluster: cluster.tool().cluster,
            has_four_zones,
            checked_bytes,
            third_from,
            unused: RefCell::new(newcomers.collect()),
            dismissed,
        });
        let weak = Rc::downgrade(&check);
        simulation.on_fact(move |confirmed| weak.upgrade().iter().for_each(|check| check.check(confirmed)));
        check
    }

    /// Says that from now on three zones work, or all of a smaller cluster.
    pub(crate) fn expect_all_copies(&self) {
        self.third_from.set(Some(self.simulation.elapsed() + WARINESS));
    }

    /// Says what the operator has left of the cluster.
    pub(crate) fn note_plan(&self, plan: &Plan) {
        self.dismissed.set(self.unused.borrow().iter().filter(|it| plan.wanted.duty_of(it) != Duty::Serving).count());
    }

    /// Says that some writer may reach no third store from now on.
    pub(crate) fn expect_two_copies(&self) {
        self.third_from.take();
    }

    fn check(&self, Confirmed { span, copies }: &Confirmed) {
        let mut checked_bytes = self.checked_bytes.borrow_mut();
        let checked = checked_bytes.entry(span.extent).or_default();
        if span.end() <= *checked {
            return;
        }
        *checked = span.end();

        // A disk that was lost since its sync has done its part.
        let length = blocks::stored_bytes(span.blocks().end);
        let has_synced = |machine: &Machine| {
            let disk = machine.process("store").disk();
            let mark = weir_meta::mark_of_store(self.cluster, machine.name());
            copies.iter().any(|copy| disk.most_ever_durable(&file_name(&mark, *copy)) >= length)
        };
        let holders = Vec::from_iter(self.machines.iter().filter(|(machine, _)| has_synced(machine)));
        holders.iter().for_each(|(machine, _)| _ = self.unused.borrow_mut().remove(machine.name()));
        let synced = BTreeSet::from_iter(holders.iter().map(|(_, zone)| zone)).len();
        assert!(
            synced >= copies.len(),
            "{span} count as durable with {} copies, but only {synced} are synced",
            copies.len()
        );

        let has_third =
            self.has_four_zones || self.third_from.get().is_some_and(|from| self.simulation.elapsed() >= from);
        if has_third {
            reached("three-copies-are-demanded");
        }
        let due = if has_third {
            (self.machines.len() - self.dismissed.get()).min(PROMISED_COPIES)
        } else {
            self.founders.min(COPIES_WITHOUT_A_THIRD)
        };
        assert!(synced >= due, "{span} count as durable with too few copies: {synced}, where {due} could be had");
    }
}

/// Panics if a cluster that calls itself whole counts on a copy that has no file. No fault removes single files.
pub(crate) async fn check_present(cluster: &Cluster) {
    for machine in &cluster.machines {
        let listed = cluster.query(ListCopies { machine: machine.name().to_owned() }).await;
        let locate = || cluster.query(Locate(listed.iter().map(|(_, extent)| *extent).collect()));
        let trusted = async || {
            let written = locate().await.into_iter().flatten().filter(|location| location.sealed_bytes > Some(0));
            let replicas = written.flat_map(|location| location.replicas);
            BTreeSet::from_iter(replicas.filter(|it| it.machine == machine.name() && !it.is_doubtful).map(|it| it.copy))
        };
        let mut absent = trusted().await;
        // Damage to a name, as to the bytes, may not have been found yet.
        let disk = machine.process("store").disk();
        let names = BTreeSet::from_iter(disk.files().iter().map(|(name, _)| disk.given_name(name)));
        let mark = cluster.mark_of_store(machine);
        absent.retain(|copy| !names.contains(&file_name(&mark, *copy)));
        // It may have been dropped and deleted meanwhile.
        let absent = &absent & &trusted().await;
        assert!(absent.is_empty(), "the cluster seems whole, but {} lacks {absent:?}", machine.name());
    }
}
