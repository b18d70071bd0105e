use wide::u8x16;

/// A set of places in a sheet.
#[derive(Clone, Default)]
pub struct Bitmap(Vec<u64>);

impl Bitmap {
    /// All places below `len`.
    pub fn full(len: usize) -> Bitmap {
        let mut words = vec![u64::MAX; len / 64];
        words.push((1 << (len % 64)) - 1);
        Bitmap(words)
    }

    /// Adds the places at which `bytes` have the `wanted` one.
    pub fn add_matches(&mut self, bytes: &[u8], wanted: u8) {
        self.0.resize(self.0.len().max(bytes.len().div_ceil(64)), 0);
        let (groups, rest) = bytes.as_chunks::<16>();
        for (number, &group) in groups.iter().enumerate() {
            self.0[number / 4] |=
                (u8x16::new(group).cmp_eq(u8x16::splat(wanted)).move_mask() as u64) << (number % 4 * 16);
        }
        (16 * groups.len()..).zip(rest).filter(|&(_, &byte)| byte == wanted).for_each(|(place, _)| self.insert(place));
    }

    /// One more than the highest place, or 0.
    pub fn end(&self) -> usize {
        let last = self.0.iter().rposition(|&word| word != 0);
        last.map_or(0, |last| 64 * (last + 1) - self.0[last].leading_zeros() as usize)
    }

    #[inline]
    pub fn contains(&self, place: usize) -> bool {
        self.0.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }

    #[inline(always)]
    pub fn insert(&mut self, place: usize) {
        match self.0.get_mut(place / 64) {
            Some(word) => *word |= 1 << (place % 64),
            None => self.grow_for(place),
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, place: usize) {
        if let Some(word) = self.0.get(place / 64) {
            weir_packed::prefetch(word);
        }
    }

    /// Gives `place` the bit of `last`, which is cleared.
    pub fn swap_remove(&mut self, place: usize, last: usize) {
        let is_moved = place != last && self.contains(last);
        for cleared in [place, last] {
            if let Some(word) = self.0.get_mut(cleared / 64) {
                *word &= !(1 << (cleared % 64));
            }
        }
        if is_moved {
            self.insert(place);
        }
    }

    pub fn add(&mut self, other: &Bitmap) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// Moves all places to `other`. If there were any, it keeps its memory for the next.
    pub fn move_to(&mut self, other: &mut Bitmap) {
        if self.is_empty() {
            self.0 = Vec::new();
        }
        other.add(self);
        self.0.fill(0);
    }

    /// Takes out the places that `other` has too, and returns them.
    pub fn extract(&mut self, other: &Bitmap) -> Bitmap {
        let extract = |(word, other): (&mut u64, &u64)| std::mem::replace(word, *word & !other) & other;
        Bitmap(self.0.iter_mut().zip(&other.0).map(extract).collect())
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    /// The places, in order.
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

    #[cold]
    fn grow_for(&mut self, place: usize) {
        self.0.resize(place / 64, 0);
        self.0.push(1 << (place % 64));
    }
}
