//! Which worker owns which keys, and which reads which partition of a source.
//!
//! Balance comes first: no worker gets two partitions more than another. Within that, a partition is read in the zone
//! of its leader, since traffic between zones is paid for.

use std::collections::{BTreeMap, VecDeque};

use weir_runtime::faults::planted;

use super::roster::Member;
use crate::Owners;

/// Who owns which keys among `workers`. Each of the plan's `places` has a [home](crate::owners), even if it is not there.
pub(super) fn owners(places: &BTreeMap<String, u16>, workers: &[Member]) -> Owners {
    let planned = places.iter().flat_map(|(machine, &count)| (0..count.into()).map(move |index| (machine, index)));
    let (mut homes, mut others) = (BTreeMap::from_iter(planned.map(|place| (place, None))), Vec::new());
    for (worker, Member { node, .. }) in workers.iter().enumerate() {
        // A process and its successor may both be there for a moment.
        others.extend(homes.insert((&node.machine, node.index), Some(worker)).flatten().map(Some));
    }
    if planted("a-worker-is-always-away") {
        others.push(None);
    }
    Owners::with_homes(&Vec::from_iter(homes.into_values().chain(others)))
}

/// For each partition, the place among `workers` of its reader. `zones` has those of its leader now and under heavy load.
pub(super) fn readers(workers: &[Member], zones: &[[Option<&str>; 2]]) -> Vec<usize> {
    let (fewest, extras) = (zones.len() / workers.len(), zones.len() % workers.len());
    let mut shares = Shares { counts: vec![0; workers.len()], fewest, extras };
    // Where there are fewer partitions than workers, each machine gets one before any gets two.
    let mut all = VecDeque::from_iter(0..workers.len());
    all.make_contiguous().sort_by_key(|&worker| workers[worker].node.index);
    let mut by_zone = BTreeMap::<&str, VecDeque<usize>>::new();
    all.iter().for_each(|&worker| by_zone.entry(&workers[worker].zone).or_default().push_back(worker));

    let mut readers = vec![None; zones.len()];
    for choice in 0..3 {
        for (reader, &[now, later]) in readers.iter_mut().zip(zones).filter(|(reader, _)| reader.is_none()) {
            let zone = [now.filter(|_| now == later), now, later][choice];
            *reader = zone.and_then(|zone| shares.give_to_first(by_zone.get_mut(zone)?));
        }
    }
    let settle = |(place, reader): (usize, Option<usize>)| {
        let in_turn = place * workers.len() / zones.len();
        let reader = reader.or_else(|| shares.give_to(in_turn).then_some(in_turn));
        reader.or_else(|| shares.give_to_first(&mut all)).expect("the shares add up to all partitions")
    };
    readers.into_iter().enumerate().map(settle).collect()
}

struct Shares {
    counts: Vec<usize>,
    fewest: usize,
    /// How many more workers get one beyond the fewest.
    extras: usize,
}

impl Shares {
    /// Counts a partition for `worker`, if it has room.
    fn give_to(&mut self, worker: usize) -> bool {
        let is_extra = self.counts[worker] == self.fewest && self.extras > 0;
        let has_room = self.counts[worker] < self.fewest || is_extra;
        self.extras -= usize::from(is_extra);
        self.counts[worker] += usize::from(has_room);
        has_room
    }

    /// Fills one worker after another, so that each reads neighbouring partitions, and needs few brokers.
    fn give_to_first(&mut self, workers: &mut VecDeque<usize>) -> Option<usize> {
        while !self.give_to(*workers.front()?) {
            workers.pop_front();
        }
        workers.front().copied()
    }
}

#[cfg(test)]
mod tests {
    use weir_catalog::TokenRange;
    use weir_catalog::sessions::{NodeId, Role, SessionId};

    use super::*;

    const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];

    fn workers(count: usize) -> Vec<Member> {
        Vec::from_iter((0..count).map(|place| {
            let zone = ZONES[place * ZONES.len() / count].to_owned();
            let node =
                NodeId { machine: zone.clone(), role: Role::Worker, index: place as u32, job: Default::default() };
            Member { session: SessionId(place as u64), node, zone, address: "worker:1".parse().unwrap() }
        }))
    }

    /// The brokers are in another order than the workers.
    fn led_by(brokers: usize, partitions: usize) -> Vec<[Option<&'static str>; 2]> {
        Vec::from_iter((0..partitions).map(|it| [brokers, 5].map(|homes| Some(ZONES[4 - it * homes / partitions]))))
    }

    #[test]
    fn a_worker_that_is_away_lends_its_keys_and_no_other_key_moves() {
        let all = workers(3);
        let places = BTreeMap::from_iter(all.iter().map(|it| (it.node.machine.clone(), 1)));
        let owner_of_each_cell = |present: &[usize]| {
            let member =
                |&place: &usize| Member { node: NodeId { index: 0, ..all[place].node.clone() }, ..all[place].clone() };
            let owners = owners(&places, &Vec::from_iter(present.iter().map(member)));
            String::from_iter((0..24).map(|cell| present[owners.of(TokenRange::share(cell, 24).first)].to_string()))
        };
        assert_eq!(owner_of_each_cell(&[2, 0, 1]), "000000001111111122222222");
        assert_eq!(owner_of_each_cell(&[2, 0]), "000000000000222222222222");
    }

    #[test]
    fn partitions_are_read_in_their_leaders_zones_as_far_as_balance_allows() {
        for (count, brokers, expected) in [(5, 5, 16), (120, 5, 16), (120, 2, 16), (5, 2, 7)] {
            let (workers, zones) = (workers(count), led_by(brokers, 16));
            let pairs = readers(&workers, &zones).into_iter().zip(&zones);
            assert_eq!(pairs.filter(|(reader, zones)| zones[0] == Some(&workers[*reader].zone)).count(), expected);
        }
    }

    #[test]
    fn no_worker_gets_two_more_than_another() {
        for (count, partitions) in (1..30).flat_map(|count| (0..70).map(move |partitions| (count, partitions))) {
            for zones in [led_by(1, partitions), led_by(2, partitions), vec![[None; 2]; partitions]] {
                let mut counts = vec![0; count];
                readers(&workers(count), &zones).into_iter().for_each(|reader| counts[reader] += 1);
                assert!(counts.iter().all(|it| (partitions / count..=partitions.div_ceil(count)).contains(it)));
            }
        }
    }
}
