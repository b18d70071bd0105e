use std::hint::select_unpredictable;

use weir_catalog::{Token, Tokenizer};
use weir_packed::prefetch;
use weir_state::Key;

/// Small enough to stay in the processor's cache.
const MOST_SLOTS: usize = 4096;
/// Enough to find a key that has a few percent of the records.
const FEWEST_SLOTS: usize = 64;
/// How many rivals a hot key may turn away before it has to be seen again.
const MOST_CREDIT: u8 = 15;

/// Merges the values of hot keys before they are sent.
///
/// Most keys come once in an epoch, and a map of all of them would cost a cache miss each for nothing. So each
/// key has one slot that it may sit in. It gets the slot by being seen there twice running, and keeps it while it
/// is seen more often than its rivals. The cold majority touch only a few bytes, and go on in the order they came.
pub(crate) struct Combiner<K, V> {
    tokenizer: Tokenizer,
    doors: Vec<Door>,
    slots: Vec<Option<(K, V)>>,
    /// The batch in hand, and each key's token and hash.
    records: Vec<(K, V)>,
    hashes: Vec<(Token, u64)>,
}

/// Who sits in a slot and who last asked to, each by a few bits of its hash.
#[derive(Clone, Copy, Default)]
struct Door {
    resident: u16,
    caller: u16,
    credit: u8,
}

impl Door {
    /// Whether a caller that is not the resident now takes its place.
    #[inline]
    fn admits(&mut self, tag: u16) -> bool {
        if std::mem::replace(&mut self.caller, tag) != tag {
            return false;
        }
        if self.credit > 0 {
            self.credit -= 1;
            return false;
        }
        self.resident = tag;
        true
    }
}

impl<K: Key, V> Combiner<K, V> {
    pub fn new(tokenizer: Tokenizer) -> Combiner<K, V> {
        let mut combiner =
            Combiner { tokenizer, doors: Vec::new(), slots: Vec::new(), records: Vec::new(), hashes: Vec::new() };
        combiner.resize(0);
        combiner
    }

    /// Takes `records` in, and calls `send` with those that have to be sent now.
    ///
    /// Whether a key is hot cannot be predicted. So hashes, doors and slots are got ready first, in passes with no such branch.
    #[inline(always)]
    pub fn extend(
        &mut self,
        records: impl Iterator<Item = (K, V)>,
        merge: impl Fn(&mut V, V),
        mut send: impl FnMut(Token, K, V),
    ) {
        let (mut batch, mut hashes) = (std::mem::take(&mut self.records), std::mem::take(&mut self.hashes));
        batch.extend(records);
        let (tokenizer, doors) = (self.tokenizer, &self.doors[..]);
        hashes.extend(batch.iter().map(|(key, _)| {
            let token = key.token(&tokenizer);
            let hash = key.whole_hash(token, &tokenizer);
            prefetch(&doors[place_and_tag(hash, doors).0].resident);
            (token, hash)
        }));
        for &(_, hash) in &hashes {
            let (place, tag) = place_and_tag(hash, doors);
            prefetch(self.slots.as_ptr().wrapping_add(select_unpredictable(doors[place].resident == tag, place, 0)));
        }
        for ((key, value), (token, hash)) in batch.drain(..).zip(hashes.drain(..)) {
            self.add((token, hash), key, value, &merge, &mut send);
        }
        (self.records, self.hashes) = (batch, hashes);
    }

    #[inline(always)]
    fn add(
        &mut self,
        (token, hash): (Token, u64),
        key: K,
        value: V,
        merge: impl Fn(&mut V, V),
        send: &mut impl FnMut(Token, K, V),
    ) {
        let (place, tag) = place_and_tag(hash, &self.doors);
        let door = &mut self.doors[place];
        if door.resident == tag
            && let Some((resident, sum)) = &mut self.slots[place]
            && *resident == key
        {
            merge(sum, value);
            door.credit = (door.credit + 1).min(MOST_CREDIT);
        } else if !door.admits(tag) {
            send(token, key, value);
        } else if let Some((key, sum)) = self.slots[place].replace((key, value)) {
            send(key.token(&self.tokenizer), key, sum);
        }
    }

    /// Gives up everything, which must be sent ahead of the barrier.
    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> {
        self.doors.fill(Door::default());
        self.slots.iter_mut().filter_map(Option::take)
    }

    /// Makes a drained combiner hold at most about `records`. It is one more queue in front of the barrier.
    pub fn resize(&mut self, records: usize) {
        assert!(self.slots.iter().all(Option::is_none), "the combiner has not been drained");
        let slots = 1 << records.clamp(FEWEST_SLOTS, MOST_SLOTS).ilog2();
        self.slots.resize_with(slots, || None);
        self.doors.resize(slots, Door::default());
    }
}

#[inline(always)]
fn place_and_tag(hash: u64, doors: &[Door]) -> (usize, u16) {
    (hash as usize & (doors.len() - 1), (hash >> 16) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_giant_key_among_a_million_cold_ones_is_sent_a_handful_of_times_and_nothing_is_lost() {
        let mut combiner = Combiner::new(Tokenizer::new(1));
        combiner.resize(usize::MAX);
        let records = (1..=1_000_000u64).map(|number| (if number % 50 == 0 { 0 } else { number }, 1u64));
        let mut sent = Vec::new();
        for batch in Vec::from_iter(records).chunks(512) {
            combiner.extend(batch.iter().copied(), |sum, one| *sum += one, |_, key, sum| sent.push((key, sum)));
        }
        sent.extend(combiner.drain());
        assert!(sent.iter().filter(|(key, _)| *key == 0).count() < 5);
        assert_eq!(sent.iter().map(|(_, count)| count).sum::<u64>(), 1_000_000);
    }
}
