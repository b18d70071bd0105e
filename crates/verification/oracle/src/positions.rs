//! A set of places in the log, at a few bits each.

use crate::Position;

/// Each word has a bit for each of the 64 offsets from its position.
#[derive(Default)]
pub(crate) struct Positions(Vec<(Position, u64)>);

impl Positions {
    pub fn insert(&mut self, position: Position) {
        let (first, bit) = place_of(position);
        match self.0.last_mut() {
            Some((last, bits)) if *last == first => *bits |= bit,
            _ => self.0.push((first, bit)),
        }
    }

    pub fn append(&mut self, mut other: Positions) {
        self.0.append(&mut other.0);
    }

    /// Gives a function that tells whether a position was inserted.
    pub fn into_test(mut self) -> impl Fn(Position) -> bool {
        self.0.sort_unstable();
        move |position| {
            let (first, bit) = place_of(position);
            let words = &self.0[self.0.partition_point(|word| word.0 < first)..];
            words.iter().take_while(|word| word.0 == first).any(|word| word.1 & bit != 0)
        }
    }
}

fn place_of(position: Position) -> (Position, u64) {
    (Position { offset: position.offset & !63, ..position }, 1 << (position.offset & 63))
}
