//! The winners of a window, for q5 and q7.

use std::cmp::Ordering;
use weir::Data;

/// All that have the highest score. The first stands apart, so that only a tie allocates.
#[derive(Clone, Data)]
pub struct Top<T> {
    score: i64,
    first: T,
    ties: Vec<T>,
}

impl<T> Top<T> {
    pub fn of(score: i64, first: T) -> Top<T> {
        Top { score, first, ties: Vec::new() }
    }

    pub fn merge(&mut self, other: Top<T>) {
        match other.score.cmp(&self.score) {
            Ordering::Less => {}
            Ordering::Equal => self.ties.extend(other.into_winners()),
            Ordering::Greater => *self = other,
        }
    }

    pub fn into_winners(self) -> impl Iterator<Item = T> {
        std::iter::once(self.first).chain(self.ties)
    }
}
