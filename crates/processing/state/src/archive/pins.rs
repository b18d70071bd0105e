//! The answers that [fetches](super::fetch) are keeping in memory.

use std::hash::{BuildHasherDefault, Hash, Hasher};

use indexmap::{Equivalent, IndexMap};
use weir_runtime::faults::planted;

use super::Lookup;
use super::position::{OwnedPosition, Position};

/// A table with room for more gives that back when it is empty.
const MOST_SPARE_PINS: usize = 4096;

#[derive(Default)]
pub struct Pins(IndexMap<Hashed<OwnedPosition>, Pin, BuildHasherDefault<AsGiven>>);

struct Pin {
    fetches: usize,
    answer: Lookup<Vec<u8>>,
}

impl Pins {
    #[inline]
    pub fn get(&self, position: Position<'_>) -> Lookup<&[u8]> {
        match self.0.get(&Hashed(position)).map(|pin| &pin.answer) {
            Some(Lookup::Found(value)) => Lookup::Found(value),
            Some(Lookup::Absent) => Lookup::Absent,
            Some(Lookup::NotInMemory) | None => Lookup::NotInMemory,
        }
    }

    #[inline]
    pub fn note_put(&mut self, position: Position<'_>, value: &[u8]) {
        if let Some(answer) = self.answer_mut(position)
            && !planted("archive-put-skips-pins")
        {
            *answer = Lookup::Found(value.to_vec());
        }
    }

    #[inline]
    pub fn answer_mut(&mut self, position: Position<'_>) -> Option<&mut Lookup<Vec<u8>>> {
        self.0.get_mut(&Hashed(position)).map(|pin| &mut pin.answer)
    }

    pub fn pin(&mut self, position: Position<'_>) {
        self.0
            .entry(Hashed(position.into_owned()))
            .or_insert(Pin { fetches: 0, answer: Lookup::NotInMemory })
            .fetches += 1;
    }

    pub fn unpin(&mut self, position: Position<'_>) {
        let Some((place, _, pin)) = self.0.get_full_mut(&Hashed(position)) else {
            panic!("{position:?} was released more often than fetched");
        };
        pin.fetches -= 1;
        if pin.fetches == 0 {
            self.0.swap_remove_index(place);
        }
        if self.0.is_empty() {
            self.0.shrink_to(MOST_SPARE_PINS);
        }
    }
}

/// A position that is hashed by [`Position::hash`].
#[derive(PartialEq, Eq)]
struct Hashed<P>(P);

impl Hash for Hashed<Position<'_>> {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.0.hash());
    }
}

impl Hash for Hashed<OwnedPosition> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Hashed(self.0.get()).hash(hasher);
    }
}

impl Equivalent<Hashed<OwnedPosition>> for Hashed<Position<'_>> {
    #[inline]
    fn equivalent(&self, other: &Hashed<OwnedPosition>) -> bool {
        self.0 == other.0.get()
    }
}

#[derive(Default)]
struct AsGiven(u64);

impl Hasher for AsGiven {
    #[inline]
    fn write(&mut self, hash: &[u8]) {
        self.0 = u64::from_ne_bytes(hash.try_into().expect("it is a hash already"));
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::hash::BuildHasher;

    use weir_catalog::Token;

    use super::*;
    use crate::archive::range;

    #[test]
    fn a_pin_is_found_without_going_through_the_others_of_its_map() {
        let mut pins = Pins::default();
        (0..1000u32).for_each(|name| pins.pin(Position::new(Token(7), &name.to_be_bytes(), range::SLOT)));
        assert_eq!(BTreeSet::from_iter(pins.0.keys().map(|it| pins.0.hasher().hash_one(it))).len(), 1000);
    }
}
