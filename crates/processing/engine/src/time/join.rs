use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ops::RangeInclusive;

use weir_state::Key;

use super::schedule::{self, Rule};
use super::{FURTHEST, Timed};
use crate::{Data, Either};

impl<L: 'static> Timed<L> {
    /// Pairs each record with each of `right` that has the same key, and comes `within` so many milliseconds after it.
    ///
    /// A pair is `join`ed as soon as both have arrived, and has the later of their times. A record is forgotten once
    /// the watermark shows that no partner can come any more. One that never has a partner gives nothing.
    ///
    /// ```
    /// # use weir_engine::Timed;
    /// /// Each purchase with each advertisement that its buyer clicked on in the ten minutes before.
    /// fn attribute(clicks: Timed<(u64, String)>, purchases: Timed<(u64, i64)>) -> Timed<(u64, (String, i64))> {
    ///     clicks.interval_join(
    ///         "attribution",
    ///         purchases,
    ///         0..=600_000,
    ///         |(user, advertisement)| (user, advertisement),
    ///         |(user, cents)| (user, cents),
    ///         |advertisement, cents| (advertisement.clone(), *cents),
    ///     )
    /// }
    /// ```
    ///
    /// # Panics
    /// If `within` is empty.
    pub fn interval_join<R: 'static, K: Key, A: Data, B: Data, O: 'static>(
        self,
        name: &str,
        right: Timed<R>,
        within: RangeInclusive<i64>,
        split_left: impl FnMut(L) -> (K, A) + 'static,
        split_right: impl FnMut(R) -> (K, B) + 'static,
        join: impl Fn(&A, &B) -> O + 'static,
    ) -> Timed<(K, O)> {
        assert!(!within.is_empty(), "`{name}` joins within {within:?}, which is empty; put the lower bound first");
        let [least, most] = [*within.start(), *within.end()].map(|bound| bound.clamp(-2 * FURTHEST, 2 * FURTHEST));
        let both = self.key_by_unordered(split_left).connect(right.key_by_unordered(split_right));
        let rule = Join { least, most, join, joins: PhantomData };
        schedule::apply(
            both,
            (name, &format!("records within {within:?} ms")),
            |record| record,
            rule,
            |key, pair| (key, pair),
        )
    }
}

struct Join<A, B, Pair> {
    /// The bounds of a right record's time less its partner's.
    least: i64,
    most: i64,
    join: Pair,
    joins: PhantomData<(A, B)>,
}

/// One key's records from one stream, in order of time.
type Side<V> = VecDeque<(i64, V)>;

impl<A: Data, B: Data, O: 'static, Pair: Fn(&A, &B) -> O + 'static> Rule for Join<A, B, Pair> {
    type Input = Either<(i64, A), (i64, B)>;
    type Held = (Side<A>, Side<B>);
    type Output = O;
    const EMITS_WHEN_DUE: bool = false;

    fn add(&self, (lefts, rights): &mut Self::Held, input: Self::Input, mut emit: impl FnMut(i64, O)) -> i64 {
        let mut pair = |left: &(i64, A), right: &(i64, B)| emit(left.0.max(right.0), (self.join)(&left.1, &right.1));
        match input {
            Either::Left(left) => {
                let partners = left.0 + self.least..=left.0 + self.most;
                between(rights, &partners).for_each(|right| pair(&left, right));
                insert(lefts, left);
                partners.end() + 1
            }
            Either::Right(right) => {
                let partners = right.0 - self.most..=right.0 - self.least;
                between(lefts, &partners).for_each(|left| pair(left, &right));
                insert(rights, right);
                partners.end() + 1
            }
        }
    }

    fn fire(&self, (lefts, rights): &mut Self::Held, watermark: i64, _: impl FnMut(i64, O)) -> Option<i64> {
        [forget(lefts, self.most, watermark), forget(rights, -self.least, watermark)].into_iter().flatten().min()
    }
}

fn between<'a, V>(side: &'a Side<V>, times: &'a RangeInclusive<i64>) -> impl Iterator<Item = &'a (i64, V)> {
    let first = side.partition_point(|(time, _)| time < times.start());
    side.range(first..).take_while(|(time, _)| time <= times.end())
}

fn insert<V>(side: &mut Side<V>, record: (i64, V)) {
    side.insert(side.partition_point(|(time, _)| *time <= record.0), record);
}

/// Drops the records whose partners, at most `reach` after them, would be late. Says when the next can go.
fn forget<V>(side: &mut Side<V>, reach: i64, watermark: i64) -> Option<i64> {
    side.drain(..side.partition_point(|(time, _)| time + reach < watermark));
    Some(side.front()?.0 + reach + 1)
}
