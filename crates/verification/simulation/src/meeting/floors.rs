//! Tables whose rows expire: the operator's rules, and what every epoch must have of those tables.
//!
//! The model does not know where a floor is. It knows how high it can be, that it never falls, and that no epoch's changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::ledger::{Bounds, ExpiryRefusal, ListFloors, Retain, StopFloor, TimeColumn, TimeUnit};
use weir_ledger::{EpochFilter, ReadError, Scan, Snapshot, Value};
use weir_runtime::faults::reached;

use super::World;
use super::job::{EXPIRING, Expiring, time_of};
use super::model::{Model, Number};
use super::results::KEYS;
use crate::tables::scan;

const AT: TimeColumn = TimeColumn { position: 1, null_flag: None, unit: TimeUnit::Seconds };

/// What is known of one table's floor.
#[derive(Clone, Debug, Default)]
pub struct Floor {
    /// The rules that may be in force, each as the floor that it began with, and when.
    rules: Vec<(i64, Duration)>,
    /// The highest that the earlier rules can have taken it.
    reached: Option<i64>,
    /// That of each epoch that was read.
    seen: BTreeMap<u64, Option<i64>>,
}

impl Floor {
    fn highest_at(&self, now: Duration) -> Option<i64> {
        // The voters' clocks may run a little fast.
        let risen = |&(floor, since): &(i64, Duration)| floor + ((now - since).as_secs_f64() * 1.01) as i64 + 2;
        self.rules.iter().map(risen).chain(self.reached).max()
    }

    pub fn stop(&mut self, now: Duration) {
        self.reached = self.highest_at(now);
        self.rules.clear();
    }

    fn note(&mut self, epoch: u64, floor: Option<i64>, now: Duration) {
        assert!(floor <= self.highest_at(now), "the floor of epoch {epoch} is too high: {floor:?}, with {self:?}");
        let is_in_order = self.seen.range(..=epoch).all(|(_, earlier)| *earlier <= floor)
            && self.seen.range(epoch..).all(|(_, later)| floor <= *later);
        assert!(is_in_order, "the floor of epoch {epoch} has changed or fallen: {floor:?}, with {self:?}");
        self.seen.insert(epoch, floor);
    }
}

/// One of the tables as of an epoch.
#[derive(Debug)]
pub struct Remainder {
    table: Expiring,
    epoch: u64,
    floor: Option<i64>,
    /// The numbers of its rows, sorted.
    numbers: Vec<Number>,
}

impl Model {
    /// All input must have been acknowledged, and the epoch noted.
    pub fn judge_remainder(&self, Remainder { table, epoch, floor, numbers }: &Remainder) {
        let is_covered = |(partition, offset)| self.epochs[epoch].get(&partition).is_some_and(|end| offset < *end);
        let covered = self.input.iter().filter(|(_, input)| is_covered(input.place.expect("it is acknowledged")));
        let newest = BTreeMap::from_iter(covered.map(|(&number, input)| (table.key_of(input.key, number), number)));
        let due = BTreeSet::from_iter(newest.into_values().filter(|&number| Some(time_of(number)) >= *floor));
        assert_eq!(*numbers, Vec::from_iter(due), "{table:?} has wrong rows as of epoch {epoch}, above {floor:?}");
    }
}

impl World {
    pub(super) async fn change_floor(&self) {
        let table = self.simulation.pick(&EXPIRING).name();
        let edit = |edit: &dyn Fn(&mut Floor)| edit(self.model.borrow_mut().floors.entry(table).or_default());
        if self.simulation.chance(0.2) {
            _ = self.execute(StopFloor(table.into())).await;
            return edit(&|floor| floor.stop(self.age()));
        }
        let keep = Duration::from_secs(self.simulation.pick(&[3, 20, 60]));
        let rule = (self.age().as_secs() as i64 - keep.as_secs() as i64, self.age());
        edit(&|floor| floor.rules.push(rule));
        let outcome = self.execute(Retain { table: table.into(), column: AT, keep, floor_ms: rule.0 * 1000 }).await;
        assert!(matches!(outcome, Ok(()) | Err(ExpiryRefusal::NoSuchTable)), "cannot retain: {outcome:?}");
        edit(&|floor| {
            floor.rules.pop();
            floor.stop(self.age());
            floor.rules.extend(outcome.map(|()| rule));
        });
    }

    /// Says whether the newest epoch has come to each floor that was asked for.
    pub(super) async fn check_rules(&self) -> bool {
        let listed = self.cluster.query(ListFloors).await;
        self.model.borrow().floors.iter().all(|(&table, Floor { rules, .. })| {
            let rule = listed.get(table);
            assert_eq!(
                rule.is_some_and(|it| it.is_rising),
                !rules.is_empty(),
                "the floor of {table} rises, or does not"
            );
            rule.and_then(|it| it.floor).map(|it| it.seconds) >= rules.last().map(|(floor, _)| *floor)
        })
    }

    /// Reads each table, of which `snapshot` must have at least those that are `owed`.
    pub(super) async fn read_remainders(&self, snapshot: &Snapshot, owed: &[Expiring]) -> Result<(), ReadError> {
        for table in EXPIRING {
            let (name, epoch) = (table.name(), snapshot.epoch().0);
            let numbers = match scan(snapshot, name, EpochFilter::default(), |row| row.integer("number")).await {
                Err(ReadError::NotKept(_)) if !owed.contains(&table) => {
                    reached("name-lacks-a-table");
                    continue;
                }
                numbers => numbers?,
            };
            let floor = snapshot.floors().find(|(table, _)| *table == name).map(|(_, floor)| floor.seconds);
            self.model.borrow_mut().floors.entry(name).or_default().note(epoch, floor, self.age());

            let counted = snapshot.count(&Scan::of(name))?.first;
            let uncounted = snapshot.rows(&Scan { only_uncounted: true, ..Scan::of(name) }).await?;
            assert_eq!(counted as usize + uncounted.len(), numbers.len(), "{name} is miscounted in epoch {epoch}");
            let keys = Some(Vec::from_iter((0..KEYS as i64).map(Value::Integer)));
            let looked_up = snapshot.look_up(&Scan { keys, ..Scan::of(name) }).await?;
            assert!(looked_up.is_none_or(|it| it.rows == numbers.len()), "a look-up in {name} has other rows");
            if let Some(floor) = floor {
                let from = |first| Scan { ranges: vec![(1, Bounds { first, last: i64::MAX })], ..Scan::of(name) };
                assert!(matches!(snapshot.count(&from(floor - 1)), Err(ReadError::BelowFloor(_))), "a row is missed");
                snapshot.count(&from(floor))?;
                reached(if snapshot.epoch() < snapshot.oldest_kept() {
                    "name-keeps-its-floor"
                } else {
                    "floor-is-read"
                });
            }
            self.remainders.borrow_mut().push(Remainder { table, epoch, floor, numbers });
        }
        Ok(())
    }
}
