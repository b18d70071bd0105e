use super::WARM_BATCH;

/// A bit for each entry of a table.
#[derive(Default)]
pub struct Bitmap(Vec<u64>);

impl Bitmap {
    /// Makes room for `place`, which is at most one past the last.
    #[inline]
    pub fn make_room_for(&mut self, place: usize) {
        if place / 64 == self.0.len() {
            self.0.push(0);
        }
    }

    #[inline]
    pub fn get(&self, place: usize) -> bool {
        self.0[place / 64] >> (place % 64) & 1 == 1
    }

    /// Like [`Bitmap::get`], for any place.
    #[inline]
    pub fn contains(&self, place: usize) -> bool {
        self.0.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }

    /// Moves the bits into another bitmap, and leaves this one clear.
    pub fn take(&mut self) -> Bitmap {
        let clear = vec![0; self.0.len()];
        Bitmap(std::mem::replace(&mut self.0, clear))
    }

    /// Moves set bits from `start` on into `places`, until there are `enough`. Returns where to go on from.
    pub fn drain_from(&mut self, start: usize, enough: usize, places: &mut Vec<usize>) -> usize {
        for (number, word) in self.0.iter_mut().enumerate().skip(start / 64) {
            if places.len() >= enough {
                return number * 64;
            }
            let mut bits = std::mem::take(word);
            while bits != 0 {
                places.push(number * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
        self.0.len() * 64
    }

    #[inline]
    pub fn set(&mut self, place: usize, value: bool) {
        let word = &mut self.0[place / 64];
        *word = *word & !(1 << (place % 64)) | u64::from(value) << (place % 64);
    }

    /// Also sets the bit of each of `items` that is `wanted`.
    pub fn set_where<T>(&mut self, items: &[T], wanted: impl Fn(&T) -> bool) {
        for (word, items) in self.0.iter_mut().zip(items.chunks(64)) {
            *word |= items.iter().rev().fold(0, |bits, item| bits << 1 | u64::from(wanted(item)));
        }
    }

    pub fn clear(&mut self) {
        self.0.fill(0);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Visits the places of [`Bitmap::iter`], several at a time.
    #[inline]
    pub fn for_each_batch(&self, mut visit: impl FnMut(&[usize])) {
        let (mut places, mut batch) = (self.iter(), [0; WARM_BATCH]);
        loop {
            let count = batch.iter_mut().zip(&mut places).map(|(slot, place)| *slot = place).count();
            visit(&batch[..count]);
            if count < WARM_BATCH {
                return;
            }
        }
    }

    /// The places whose bits are set, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        let (mut words, mut start, mut bits) = (self.0.iter().enumerate(), 0, 0u64);
        std::iter::from_fn(move || {
            while bits == 0 {
                let (number, &word) = words.next()?;
                (start, bits) = (number * 64, word);
            }
            let place = start | bits.trailing_zeros() as usize;
            bits &= bits.wrapping_sub(1);
            Some(place)
        })
    }
}
