//! Whether a cluster could lose a zone now, and go on.

use std::collections::BTreeSet;

use weir_catalog::health::Ailment;
use weir_catalog::plan::Duty;

use super::Status;
use super::catalog::Catalog;
use crate::{Config, Role};

/// Where there are more zones than this, a write needs so many.
const ZONES_OF_A_WRITE: usize = 3;

impl Status {
    /// Whether every machine has started, every file has all its copies, every voter may vote, no disk fails, the shape
    /// survives what its size promises, and writes, readers and every job could do without any one zone.
    pub fn is_whole(&self) -> bool {
        // Until it is founded, a cluster misses nothing, and survives nothing.
        self.survives.is_some()
            && self.unstarted_machines().is_empty()
            && self.misses_nothing()
            && !self.lacks_stand_in
            && self.exposed_jobs.is_empty()
            && self.store_zones.keys().all(|zone| self.can_write_without(zone))
    }

    /// Whether the voters and the stores could do without this `zone`.
    pub(crate) fn can_spare(&self, zone: &str) -> bool {
        self.misses_nothing() && self.can_write_without(zone)
    }

    pub(super) fn unstarted_machines(&self) -> &[String] {
        self.stores.as_ref().map_or(&[], |stores| &stores.unstarted_machines)
    }

    fn misses_nothing(&self) -> bool {
        let disks_work = self.disks.values().all(|disk| disk.works());
        self.missing_copies == Some(0) && self.catching_up == 0 && disks_work && self.flaws.is_empty()
    }

    fn can_write_without(&self, zone: &str) -> bool {
        let others = self.store_zones.iter().filter(|(other, _)| *other != zone).map(|(_, works)| *works);
        others.clone().filter(|works| *works).count() >= others.count().min(ZONES_OF_A_WRITE)
    }

    /// The copies of a store that is down or ill may all have been made again, and yet leave no zone to spare.
    pub(super) fn examine_zones(&mut self, config: &Config, catalog: &Catalog) {
        for machine in config.machines_with(Role::Store) {
            let name = &machine.name;
            let Some(planned) = catalog.plan.wanted.machine(name).filter(|it| it.duty == Duty::Serving) else {
                continue;
            };
            let works = catalog.has_joined(machine, Role::Store.into())
                && !catalog.silent_stores.contains(name)
                && !catalog.stores.full_machines.contains(name)
                && self.suspects.get(name).is_none_or(|verdict| verdict.ailment != Ailment::Disk);
            *self.store_zones.entry(planned.zone.clone()).or_default() |= works;
        }
    }
}

/// Whether a role that should run in several places, which are not lost together, runs in fewer than two.
pub(super) fn lacks_stand_in(config: &Config, catalog: &Catalog) -> bool {
    let (shape, promised) = (&catalog.plan.wanted, catalog.plan.wanted.promise());
    [Role::Log, Role::Ledger, Role::Coordinator, Role::Worker].into_iter().any(|role| {
        let (mut wanted, mut running) = (BTreeSet::new(), BTreeSet::new());
        for machine in &config.machines {
            let Some(planned) = shape.machine(&machine.name).filter(|it| it.duty == Duty::Serving) else { continue };
            for node in machine.nodes().filter(|node| node.role == role) {
                wanted.insert(promised.unit(planned));
                running.extend(catalog.has_joined(machine, node).then(|| promised.unit(planned)));
            }
        }
        wanted.len() >= 2 && running.len() < 2
    })
}

/// The same for each added job. Only its machines count, since a job whose processes crash is no fault of the cluster.
pub(super) fn exposed_jobs(catalog: &Catalog) -> Vec<String> {
    let is_up = |machine: &str| catalog.sessions.iter().any(|it| it.is_up && it.node.machine == machine);
    let exposed = catalog.plan.jobs.values().filter(|job| job.lacks_stand_in(&catalog.plan.wanted, is_up));
    exposed.map(|job| job.name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use weir_catalog::plan::Survival;

    use super::*;
    use crate::machine::DiskReading;

    fn with_zones(work: &[bool]) -> Status {
        let store_zones = work.iter().enumerate().map(|(zone, works)| (zone.to_string(), *works)).collect();
        Status { missing_copies: Some(0), survives: Some(Survival::Zone), store_zones, ..Status::default() }
    }

    #[test]
    fn only_from_five_zones_on_is_a_cluster_whole_without_the_stores_of_one() {
        for zones in 2..7 {
            let mut work = vec![true; zones];
            assert!(with_zones(&work).is_whole());
            work[0] = false;
            let status = with_zones(&work);
            assert_eq!([status.is_whole(), status.can_spare("1"), status.can_spare("0")], [zones > 4, zones > 4, true]);
        }
    }

    #[test]
    fn it_is_whole_with_a_slow_disk_but_not_with_one_that_hangs_or_has_no_byte_left() {
        for (free_bytes, seconds, is_whole) in [(1 << 30, 1, true), (1 << 30, 3, false), (1 << 20, 0, false)] {
            let sync_time = Some(Duration::from_secs(seconds));
            let disk = DiskReading { used_bytes: 0, free_bytes, sync_time, write_error: None };
            assert_eq!(Status { disks: [("m1".into(), disk)].into(), ..with_zones(&[true; 5]) }.is_whole(), is_whole);
        }
    }
}
