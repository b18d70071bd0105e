//! Keeping the ledger's objects in the bucket for a day of running time after they have died.
//!
//! An image of all disks cannot be told from its original until the bucket has an object that only one of them has named.
//! Either may until then delete what the other needs. Lost state stops a job, but a lost ledger is gone for good.
//!
//! An image always begins with a start of most voters. So the objects of the jobs' state, and those that were being
//! written, stay for a day after each such start too.
//!
//! A day has hundreds of thousands of such objects. They are no longer extents, and each costs one bit here.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{ExtentId, Extents, Span};
use crate::paged::PagedMap;
use crate::{Catalog, Query};

const HOUR_MS: u64 = 3600 * 1000;
/// Whole hours, after the one in which an object died.
const GRACE_HOURS: u64 = 24;
/// The most words that one tick forgets.
const FORGOTTEN_AT_ONCE: usize = 512;
/// One query looks at so many objects.
const SEARCHED_OBJECTS: usize = 16 * 1024;

/// Sets of objects, as words with a bit for each value of the counter in their ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Grace {
    /// The ledger's objects that are alive, by word.
    alive: PagedMap<u64, u64>,
    /// Those that have died, by the hour of that and by word.
    dead: PagedMap<(u64, u64), u64>,
    /// Of running time, as of the last tick that found any object of the ledger.
    hour: u64,
}

fn word_and_bit(object: ExtentId) -> (u64, u64) {
    (object.count() / 64, 1 << (object.count() % 64))
}

impl Grace {
    fn is_alive(&self, extent: ExtentId) -> bool {
        let (word, bit) = word_and_bit(extent);
        extent.is_object() && self.alive.get(&word).is_some_and(|bits| bits & bit != 0)
    }

    pub fn note_birth(&mut self, object: ExtentId, running_ms: u64) {
        let (word, bit) = word_and_bit(object);
        self.alive.insert(word, self.alive.get(&word).unwrap_or(&0) | bit);
        self.tick(running_ms);
    }

    pub fn note_death(&mut self, extent: ExtentId) {
        if !self.is_alive(extent) {
            return;
        }
        let (word, bit) = word_and_bit(extent);
        match self.alive[&word] & !bit {
            0 => self.alive.remove(&word),
            others => self.alive.insert(word, others),
        };
        let key = (self.hour, word);
        self.dead.insert(key, self.dead.get(&key).unwrap_or(&0) | bit);
    }

    /// Keeps `object` for a day from now, as if it had just died.
    fn keep_for_a_day(&mut self, object: ExtentId, running_ms: u64) {
        let (word, bit) = word_and_bit(object);
        self.hour = running_ms / HOUR_MS;
        self.dead.insert((self.hour, word), self.dead.get(&(self.hour, word)).unwrap_or(&0) | bit);
    }

    /// Whether a dead `object` has to stay in the bucket for now.
    pub fn protects(&self, object: ExtentId) -> bool {
        let (word, bit) = word_and_bit(object);
        let died_in = |hour| self.dead.get(&(hour, word)).is_some_and(|bits| bits & bit != 0);
        (self.first_protected_hour()..=self.hour).any(died_in) && !planted("ledger-objects-get-no-grace")
    }

    pub fn tick(&mut self, running_ms: u64) {
        if self.alive.is_empty() && self.dead.is_empty() {
            return;
        }
        self.hour = running_ms / HOUR_MS;
        let expired = self.dead.keys().take_while(|(hour, _)| *hour < self.first_protected_hour());
        for key in Vec::from_iter(expired.take(FORGOTTEN_AT_ONCE).copied()) {
            self.dead.remove(&key);
        }
    }

    fn first_protected_hour(&self) -> u64 {
        self.hour.saturating_sub(GRACE_HOURS)
    }
}

impl Extents {
    /// These voters may run from an image, whose original still needs the objects of its `state`, and may have gone on
    /// to use those that were being written.
    pub(crate) fn spare_for_original(&mut self, state: impl Iterator<Item = ExtentId>, running_ms: u64) {
        let written = self.holds.iter().map(|(_, extent)| *extent).chain(self.unchecked_uploads());
        for object in Vec::from_iter(state.chain(written).filter(|extent| extent.is_object())) {
            self.grace.keep_for_a_day(object, running_ms);
        }
    }
}

/// Asks for some of the ledger's objects that more than their writers need, and so have been uploaded, from this one on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListLedgerObjects(pub ExtentId);

impl Query for ListLedgerObjects {
    /// The bytes of each, and the object to go on from.
    type Reply = (Vec<Span>, Option<ExtentId>);

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Self::Reply {
        let held = BTreeSet::from_iter(extents.holds.iter().map(|(_, extent)| *extent));
        let mut all = extents.extents.iter_from(self.0.max(ExtentId::FIRST_OBJECT));
        let used = all.by_ref().take(SEARCHED_OBJECTS).filter(|(id, extent)| {
            let others = u64::from(held.contains(id)) + u64::from(extents.spared.contains(**id));
            extents.grace.is_alive(**id) && extent.references > others
        });
        let whole = used.map(|(&extent, it)| Span { extent, offset: 0, length: it.confirmed_bytes });
        (whole.collect(), all.next().map(|(id, _)| *id))
    }
}

#[cfg(test)]
mod tests {
    use weir_runtime::version::ClusterVersion;

    use super::*;
    use crate::changes::Change;
    use crate::extents::{AllocateObject, DeadObjects, DeletableObjects, DropHold, NameObject};
    use crate::sessions::SessionId;
    use crate::timelines::VoterRuns;
    use crate::{Command, Context, Event};

    #[test]
    fn an_object_of_the_ledger_is_deletable_a_day_after_its_death_and_any_other_at_once() {
        let at = |running_ms| Context { session: SessionId::default(), index: 0, now_ms: 0, running_ms };
        let (mut catalog, mut deaths) = (Catalog::default(), Vec::new());
        let born = at(100 * HOUR_MS);
        let name = |random| NameObject { random, bytes: 1, is_for_ledger: true };
        let ledgers = Vec::from_iter((0..200).map(|random| name(random).apply(&mut catalog, &born)));
        let other = AllocateObject(0).apply(&mut catalog, &born);
        DropHold(vec![other]).apply(&mut catalog, &born);
        assert_eq!(DeletableObjects(vec![other]).answer(&catalog), [other]);

        // They die out of order, over more than a day.
        for step in 0..500 {
            let now = at(born.running_ms + step * HOUR_MS / 7);
            crate::extents::handle_event(&mut catalog, Event::Tick, &now);
            if step < 200 {
                let object = ledgers[step as usize * 37 % 200];
                DropHold(vec![object]).apply(&mut catalog, &now);
                deaths.push((object, now.running_ms));
            }
            assert_eq!(DeadObjects(ledgers.clone()).answer(&catalog).len(), deaths.len());
            let deletable = DeletableObjects(ledgers.clone()).answer(&catalog);
            for (object, died_ms) in &deaths {
                match (now.running_ms - died_ms) / HOUR_MS {
                    ..24 => assert!(!deletable.contains(object), "step {step}"),
                    24 => {}
                    25.. => assert!(deletable.contains(object), "step {step}"),
                }
            }
        }
        let grace = &catalog.extents.grace;
        assert!(grace.alive.is_empty() && grace.dead.is_empty());
    }

    #[test]
    fn an_object_that_was_being_written_when_most_voters_started_is_deletable_a_day_later() {
        let at = |running_ms| Context { session: SessionId::default(), index: 0, now_ms: 0, running_ms };
        let mut catalog = Catalog::default();
        catalog.plan.version = ClusterVersion::FOURTH;
        let begun = AllocateObject(0).apply(&mut catalog, &at(0));
        catalog.apply(1, 0, Change::BeginTimeline(VoterRuns(vec![1, 1, 1])));
        let later = AllocateObject(0).apply(&mut catalog, &at(0));
        catalog.apply(2, 0, Change::BeginTimeline(VoterRuns(vec![1, 1, 2])));
        DropHold(vec![begun, later]).apply(&mut catalog, &at(0));
        for (hours, deletable) in [(24, vec![later]), (25, vec![begun, later])] {
            crate::extents::handle_event(&mut catalog, Event::Tick, &at(hours * HOUR_MS));
            assert_eq!(DeletableObjects(vec![begun, later]).answer(&catalog), deletable);
        }
    }
}
