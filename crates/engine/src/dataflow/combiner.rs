use weir_catalog::{Key, Tokenizer};

/// Small enough to stay in the processor's cache.
const SLOTS: usize = 4096;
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
        Combiner { tokenizer, slots: std::iter::repeat_with(|| None).take(SLOTS).collect() }
    }

    /// Takes a record in, and gives back one that has to be sent now, if any.
    #[inline]
    pub fn add(&mut self, (key, value): (K, V), merge: impl Fn(&mut V, V)) -> Option<(K, V)> {
        let hash = key.whole_hash(key.token(&self.tokenizer), &self.tokenizer);
        match &mut self.slots[hash as usize % SLOTS] {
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_giant_key_among_a_million_cold_ones_is_sent_a_handful_of_times_and_nothing_is_lost() {
        let mut combiner = Combiner::new(Tokenizer::new(1));
        let records = (1..=1_000_000u64).map(|number| (if number % 50 == 0 { 0 } else { number }, 1u64));
        let mut sent: Vec<_> = records.filter_map(|record| combiner.add(record, |sum, one| *sum += one)).collect();
        sent.extend(combiner.drain());
        assert!(sent.iter().filter(|(key, _)| *key == 0).count() < 5);
        assert_eq!(sent.iter().map(|(_, count)| count).sum::<u64>(), 1_000_000);
    }
}
