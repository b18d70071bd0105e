//! Splits work by id, so that threads can share it.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// A prime, so that regular ids spread evenly too.
const SHARDS: usize = 61;
/// Less work than this is not worth waking a thread for.
const PARALLEL_ITEMS: usize = 10_000;

/// One `S` for each share of the ids.
#[derive(Serialize, Deserialize)]
pub(crate) struct Shards<S>(Vec<S>);

impl<S: Default> Default for Shards<S> {
    fn default() -> Self {
        Shards((0..SHARDS).map(|_| S::default()).collect())
    }
}

impl<S: Send> Shards<S> {
    pub fn of(&self, id: i64) -> &S {
        &self.0[shard_of(id)]
    }

    pub fn of_mut(&mut self, id: i64) -> &mut S {
        &mut self.0[shard_of(id)]
    }

    pub fn iter(&self) -> impl Iterator<Item = &S> {
        self.0.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.0.iter_mut()
    }

    /// Calls `work` with each shard and its number. `items` is how much there is to do in all.
    pub fn map<R: Send>(&mut self, items: usize, work: impl Fn(usize, &mut S) -> R + Sync) -> Vec<R> {
        if items < PARALLEL_ITEMS {
            return self.0.iter_mut().enumerate().map(|(number, shard)| work(number, shard)).collect();
        }
        self.0.par_iter_mut().enumerate().map(|(number, shard)| work(number, shard)).collect()
    }
}

pub(crate) fn shard_of(id: i64) -> usize {
    (id as u64 % SHARDS as u64) as usize
}

/// The items of one shard, out of `items` sorted by shard.
pub(crate) fn share<T>(items: &[T], shard: usize, id: impl Fn(&T) -> i64) -> &[T] {
    let before = |shard| items.partition_point(|item| shard_of(id(item)) < shard);
    &items[before(shard)..before(shard + 1)]
}
