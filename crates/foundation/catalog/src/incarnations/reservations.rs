//! Putting incarnations in order of which neither has the other in its catalog.
//!
//! The clock alone cannot. Each jump takes a cluster `STRIDE` further ahead of it, so one that was restored twice is
//! above any that is restored once in the next days. So a command *reserves* the number before the cluster starts, above
//! all reservations that it can find, and leaves its own outside the cluster's folders. The voters then begin with that very
//! number, whatever their clocks say, and only once. So the record shows what is in use.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{EPOCHS_PER_OBJECT, LATEST_TIME_MS, STRIDE, believed};
use crate::Catalog;

/// The least that a drill is left for its own use, and the most that any earlier incarnation is.
const ROOM: (u64, u64) = (STRIDE / 1000, STRIDE * 100);
/// The numbers from here on are kept for restores that replace their originals.
const LAST_RESERVE: u64 = LATEST_TIME_MS - 1000 * STRIDE;
/// Clocks that differ by more than this cannot both be right.
const SKEW_MS: u64 = 60_000;

/// Says that an incarnation begins with this number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reservation {
    /// The number.
    pub number: u64,
    /// When it was made, in milliseconds since 1970. It is 0 if the clock could not be right.
    pub at_ms: u64,
}

/// An incarnation that a new one must go on above.
#[derive(Clone, Copy, Debug)]
pub struct Earlier {
    /// Where and when it began.
    pub reservation: Reservation,
    /// It is a drill, from which no client will go to a later one, or another record gives it its room.
    pub needs_no_stride: bool,
}

impl fmt::Display for Reservation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {}", self.number, self.at_ms)
    }
}

impl Reservation {
    /// Reads one as it is displayed. An operator's word from an earlier release reserves nothing.
    pub fn parse(text: &str) -> Reservation {
        let mut numbers = text.split_whitespace().map_while(|number| number.parse().ok());
        Reservation { number: numbers.next().unwrap_or(0), at_ms: numbers.next().unwrap_or(0) }
    }

    /// What a copy of the folder reserves in its place, above the `known` others. The original may have used this one.
    ///
    /// It takes no more than the room that [`Catalog::reserve`] leaves this one, which may be all that a backup's place shows.
    pub fn renewed(self, known: &[Earlier], now_ms: i64) -> Reservation {
        let at_ms = believed(now_ms);
        let waited_ms = if self.at_ms == 0 { 0 } else { at_ms.saturating_sub(self.at_ms) };
        Reservation::above(known, self.number.saturating_add(waited_ms.clamp(1, ROOM.1)), at_ms)
    }

    fn above(known: &[Earlier], least: u64, at_ms: u64) -> Reservation {
        Reservation { number: known.iter().map(|other| other.passed(at_ms)).fold(least, u64::max), at_ms }
    }

    /// Whether so many strides have been taken that the rest must not go to drills.
    pub fn is_in_last_reserve(self) -> bool {
        self.number >= LAST_RESERVE
    }
}

impl Earlier {
    /// Whether it can be the one that has got to `number`, by the objects that it has named.
    pub fn accounts_for(self, number: u64, now_ms: i64) -> bool {
        (self.reservation.number.saturating_sub(EPOCHS_PER_OBJECT)..self.passed(believed(now_ms))).contains(&number)
    }

    /// A number above all that it can have reached. It is left a whole `STRIDE`, as the lost future of a backup is, and a
    /// clock can only add to that. Hourly drills would use the numbers up, so a drill is left the time that has gone by.
    fn passed(self, now_ms: u64) -> u64 {
        let Reservation { number, at_ms } = self.reservation;
        let is_clock_wrong = at_ms == 0 || now_ms + SKEW_MS < at_ms;
        let least = if self.needs_no_stride { ROOM.0 } else { STRIDE };
        number.saturating_add(if is_clock_wrong { STRIDE } else { now_ms.saturating_sub(at_ms).clamp(least, ROOM.1) })
    }
}

impl Catalog {
    /// That of an incarnation which goes on from this catalog, and follows the `known` ones.
    pub fn reserve(&self, known: &[Earlier], now_ms: i64, random: u64) -> Reservation {
        let least = self.next_number(now_ms, random).max(self.least_by_stamp() + random % STRIDE);
        Reservation::above(known, least, believed(now_ms))
    }

    /// The time to stamp a [`Reincarnation`](super::Reincarnation) with, so that its number is `reserved`.
    ///
    /// Every release works out the number from the stamp, so this needs no new cluster version. Only if nothing was
    /// reserved does the leader's clock count.
    pub fn stamp_for(&self, reserved: u64, now_ms: i64) -> i64 {
        let number = reserved.max(self.least_number()).max(self.least_by_stamp());
        let stamp_ms = (number - self.incarnations.lead()) as i64;
        if reserved == 0 || planted("leaders-clock-raises-the-incarnation") && stamp_ms < now_ms {
            return now_ms;
        }
        stamp_ms
    }

    /// Whether a stamp can give this number. If not, the incarnation would begin with a lower one.
    pub fn can_begin_with(&self, reserved: Reservation) -> bool {
        reserved.number.saturating_sub(self.incarnations.lead()) < LATEST_TIME_MS
    }

    /// A lower number would need a stamp that is not believed.
    fn least_by_stamp(&self) -> u64 {
        self.incarnations.lead() + STRIDE + 1
    }
}

#[cfg(test)]
mod tests {
    use siphasher::sip::SipHasher13;

    use super::*;
    use crate::changes::Change;
    use crate::incarnations::{Folders, Reincarnation, Succession};
    use crate::timelines::VoterRuns;

    const TODAY_MS: i64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    /// Grows a tree of incarnations, each from a copy of any earlier one. Epochs, offsets, objects and generations all go
    /// on from an incarnation's number.
    fn grow_tree(seed: u64, has_right_clocks: bool, has_record: bool) {
        let mut draws = (0u64..).map(|draw| SipHasher13::new_with_keys(seed, 0).hash(&draw.to_le_bytes()));
        let mut below = |limit: u64| draws.next().unwrap() % limit;
        // Each copy, with the highest number that its incarnation or an ancestor went on to use.
        let (mut copies, mut record, mut time_ms) = (vec![(Catalog::default(), 0)], Vec::new(), TODAY_MS);
        for run in 0..30 {
            let (mut catalog, used_by_ancestors) = copies[below(copies.len() as u64) as usize].clone();
            let clocks = [time_ms, 0, TODAY_MS, time_ms - 30 * DAY_MS as i64, time_ms + 30 * DAY_MS as i64, i64::MAX];
            let now_ms = if has_right_clocks { time_ms } else { clocks[below(6) as usize] };
            let reservation = catalog.reserve(&record, now_ms, below(u64::MAX));
            let is_drill = has_record && below(2) == 0;
            record.extend(has_record.then_some(Earlier { reservation, needs_no_stride: is_drill }));

            let waits_ms = if has_right_clocks { [0, 20 * DAY_MS as i64][below(2) as usize] } else { 0 };
            let succession = if below(4) == 0 { Succession::NothingLost } else { Succession::AfterLoss };
            let change = Reincarnation { succession, runs: VoterRuns(vec![seed, run]), folders: Folders::default() };
            let stamp_ms = catalog.stamp_for(reservation.number, clocks[below(6) as usize]);
            catalog.apply(catalog.history.timelines.latest().index + 1, stamp_ms, Change::Reincarnate(change));

            let number = catalog.incarnations.first_generation().0;
            assert_eq!(number, reservation.number, "seed {seed}: incarnation {run} is not the one on record");
            let used = copies
                .iter()
                .map(|(_, used)| *used)
                .filter(|_| has_record || has_right_clocks)
                .fold(used_by_ancestors, u64::max);
            assert!(number > used, "seed {seed}: incarnation {run} begins at {number}, and {used} is in use");
            assert!(succession == Succession::NothingLost || catalog.next_epoch(crate::jobs::JobId::FIRST).0 == number);

            let lives_ms = 1 + [below(5000), below(10 * DAY_MS)][below(2) as usize];
            // A clock that stands still cannot show how long a drill has run.
            let uses = if is_drill && !has_right_clocks { lives_ms.min(ROOM.0) } else { lives_ms };
            time_ms += waits_ms + lives_ms as i64;
            copies.push((catalog, number + uses - 1));
        }
    }

    #[test]
    fn numbers_only_grow_over_any_tree_of_incarnations() {
        (0..300).for_each(|seed| grow_tree(seed, true, true));
    }

    #[test]
    fn they_do_so_whatever_the_clocks_say() {
        (0..300).for_each(|seed| grow_tree(seed, false, true));
    }

    #[test]
    #[should_panic = "is below a restore that it has no record of"]
    fn with_no_record_an_older_backup_goes_on_above_the_restore_of_a_later_one() {
        let (older, mut later) = <(Catalog, Catalog)>::default();
        let (succession, runs, folders) = (Succession::AfterLoss, VoterRuns(vec![1]), Folders::default());
        later.apply(1, TODAY_MS, Change::Reincarnate(Reincarnation { succession, runs, folders }));
        let [first, second] =
            [(later, 1), (older, 2)].map(|(it, day)| it.reserve(&[], TODAY_MS + day * DAY_MS as i64, 0));
        assert!(second > first, "{second:?} is below a restore that it has no record of");
    }

    // Expected to fail: journal/bugs/R8-an-older-backup-went-below-used-offsets.md shows that no formula passes it.
    #[test]
    #[should_panic = "is in use"]
    fn with_no_record_right_clocks_order_any_tree() {
        (0..300).for_each(|seed| grow_tree(seed, true, false));
    }

    #[test]
    fn with_no_record_and_no_clock_each_is_still_above_its_ancestors() {
        (0..300).for_each(|seed| grow_tree(seed, false, false));
    }
}
