use weir_catalog::{Key, Tokenizer};

/// Small enough to stay in the processor's cache.
const MOST_SLOTS: usize = 4096;
/// Enough to find a key that has a few percent of the records.
const FEWEST_SLOTS: usize = 64;
/// How many other keys a hot one may turn away before it has to be seen again.
const MOST_CREDIT: u8 = 15;

/// Merges the values of hot keys before they are sent.
///
/// Most keys come once in an epoch, and a map of all of them would cost a cache miss each for nothing. So
/// each key has one slot that it may sit in, and keeps it only while it is seen more often than its rivals.
pub(crate) struct Combiner<K, V> {
    tokenizer: Tokenizer,
    slots: Vec<Option<Slot<K, V>>>,
}

struct Slot<K, V> {
    record: (K, V),
    credit: u8,
}

impl<K: Key, V> Combiner<K, V> {
    pub fn new(tokenizer: Tokenizer) -> Combiner<K, V> {
        Combiner { tokenizer, slots: std::iter::repeat_with(|| None).take(FEWEST_SLOTS).collect() }
    }

    /// Takes a record in, and gives back one that has to be sent now, if any.
    #[inline]
    pub fn add(&mut self, (key, value): (K, V), merge: impl Fn(&mut V, V)) -> Option<(K, V)> {
        let hash = key.whole_hash(key.token(&self.tokenizer), &self.tokenizer);
        let place = hash as usize & (self.slots.len() - 1);
        match &mut self.slots[place] {
            Some(slot) if slot.record.0 == key => {
                merge(&mut slot.record.1, value);
                slot.credit = (slot.credit + 1).min(MOST_CREDIT);
                None
            }
            Some(slot) if slot.credit > 0 => {
                slot.credit -= 1;
                Some((key, value))
            }
            slot => slot.replace(Slot { record: (key, value), credit: 0 }).map(|evicted| evicted.record),
        }
    }

    /// Gives up everything, which must be sent ahead of the barrier.
    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> {
        self.slots.iter_mut().filter_map(|slot| Some(slot.take()?.record))
    }

    /// Makes a drained combiner hold at most about `records`. It is one more queue in front of the barrier.
    pub fn resize(&mut self, records: usize) {
        assert!(self.slots.iter().all(Option::is_none), "the combiner has not been drained");
        self.slots.resize_with(1 << records.clamp(FEWEST_SLOTS, MOST_SLOTS).ilog2(), || None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_giant_key_among_a_million_cold_ones_is_sent_a_handful_of_times_and_nothing_is_lost() {
        let mut combiner = Combiner::new(Tokenizer::new(1));
        combiner.resize(usize::MAX);
        let records = (1..=1_000_000u64).map(|number| (if number % 50 == 0 { 0 } else { number }, 1u64));
        let mut sent: Vec<_> = records.filter_map(|record| combiner.add(record, |sum, one| *sum += one)).collect();
        sent.extend(combiner.drain());
        assert!(sent.iter().filter(|(key, _)| *key == 0).count() < 5);
        assert_eq!(sent.iter().map(|(_, count)| count).sum::<u64>(), 1_000_000);
    }
}
