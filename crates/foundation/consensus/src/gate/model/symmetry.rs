//! Voters differ only in name, so worlds that differ only in the voters' order are explored once.

use super::world::World;

impl World {
    /// Renumbers the voters, in an order that mostly depends on their states alone. Any order would be sound.
    pub fn normalize(&mut self) {
        let mut order: Vec<usize> = (0..self.voters.len()).collect();
        order.sort_by_cached_key(|&slot| self.portrait(slot));
        if order.is_sorted() {
            return;
        }
        let renamed = |old: usize| order.iter().position(|&slot| slot == old).expect("every voter has a place");
        reorder(&mut self.voters, &order);
        for voter in self.voters.iter_mut().chain(self.former.as_mut().map(|former| &mut former.voter)) {
            voter.gate.slot = renamed(voter.gate.slot);
            reorder(&mut voter.gate.reports, &order);
            reorder(&mut voter.gate.memory.incarnations, &order);
            reorder(&mut voter.tally, &order);
            voter.vote = voter.vote.map(renamed);
            if let Some(disk) = &mut voter.backup {
                reorder(&mut disk.memory.incarnations, &order);
                disk.vote = disk.vote.map(renamed);
            }
        }
        for message in &mut self.delayed {
            (message.from, message.to) = (renamed(message.from), renamed(message.to));
            reorder(&mut message.stamp, &order);
        }
    }

    fn portrait(&self, slot: usize) -> impl Ord + use<> {
        let (voter, gate) = (&self.voters[slot], &self.voters[slot].gate);
        let own = (
            voter.term,
            voter.role,
            voter.last(),
            voter.vote.map(|vote| vote == slot),
            voter.is_damaged,
            voter.backup.is_some(),
        );
        let knowledge: u64 = gate.memory.incarnations.iter().map(|known| known.count * known.nonce).sum();
        let at_gate = (gate.memory.incarnations[slot], gate.floor, gate.memory.owed, knowledge);
        let in_others_eyes = self.voters.iter().map(|other| {
            let report = other.gate.reports[slot].map_or(0, |report| 1 + report.term + 4 * report.last.index);
            (u64::from(other.tally[slot]) << (4 * other.term))
                + (report << 24)
                + (other.gate.memory.incarnations[slot].count << 32)
        });
        let in_flight = self
            .delayed
            .iter()
            .fold(0, |ends, message| ends * 4 + u8::from(message.from == slot) + 2 * u8::from(message.to == slot));
        (own, at_gate, in_others_eyes.sum::<u64>(), in_flight)
    }
}

fn reorder<T>(items: &mut [T], order: &[usize]) {
    for (place, &wanted) in order.iter().enumerate() {
        // An item whose place has been filled was swapped to where that place's item had been.
        let mut source = wanted;
        while source < place {
            source = order[source];
        }
        items.swap(place, source);
    }
}
