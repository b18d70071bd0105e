//! State that has something to do at a time: what windows, joins and expiry are built on.
//!
//! Each value says when it is next due, so a snapshot holds no timers, and a restore works them out again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use weir_catalog::Key;
use weir_state::Turn;

use super::Timed;
use crate::dataflow::{Context, Indexed, Node, Pipe, Saved, Values};
use crate::{Data, Keyed, Pipeline};

const RECORDS_PER_PREFETCH: usize = 4;
const KEYS_FIRED_TOGETHER: usize = 32;
pub(super) const NEVER: i64 = i64::MAX;

/// A value for each key, and the keys in the order in which they are due.
pub(super) struct Schedule<K, V> {
    pub hot: Values<K, Slot<V>>,
    /// A key that was moved to an earlier time is still listed at the later one, and is passed over there.
    agenda: RefCell<BTreeMap<i64, Vec<K>>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Slot<V> {
    pub due: i64,
    pub value: V,
}

impl<V: Default> Default for Slot<V> {
    fn default() -> Slot<V> {
        Slot { due: NEVER, value: V::default() }
    }
}

impl<K: Key, V: Data + Default> Schedule<K, V> {
    pub fn new(pipeline: &Pipeline, name: &str) -> Rc<Schedule<K, V>> {
        let schedule =
            Rc::new(Schedule { hot: Values::resident(pipeline.context(), name), agenda: RefCell::default() });
        pipeline.add_indexed_state(name, schedule.clone());
        schedule
    }

    /// Makes the key of `slot` due at `time`, unless it is due sooner.
    #[inline]
    pub fn bring_forward(&self, key: &K, slot: &mut Slot<V>, time: i64) {
        if time < slot.due {
            slot.due = time;
            self.agenda.borrow_mut().entry(time).or_default().push(key.clone());
        }
    }

    pub fn is_due(&self, watermark: i64) -> bool {
        self.agenda.borrow().first_key_value().is_some_and(|(&time, _)| time <= watermark)
    }

    /// Visits at most `helping` keys that are due, and says how many. `visit` says when the key is due again, if ever.
    pub fn fire(&self, watermark: i64, helping: usize, mut visit: impl FnMut(&K, &mut V) -> Option<i64>) -> usize {
        let (mut table, mut keys, mut visited) = (self.hot.table.borrow_mut(), Vec::new(), 0);
        while visited < helping
            && let Some(time) = self.take_due(watermark, KEYS_FIRED_TOGETHER.min(helping - visited), &mut keys)
        {
            visited += keys.len();
            for key in keys.drain(..) {
                let Some(entry) = table.existing_entry(&key).filter(|slot| slot.due == time) else { continue };
                let slot = entry.into_mut();
                slot.due = NEVER;
                match visit(&key, &mut slot.value) {
                    Some(next) => self.bring_forward(&key, slot, next),
                    None => _ = table.remove(&key),
                }
            }
        }
        visited
    }

    fn take_due(&self, watermark: i64, most: usize, keys: &mut Vec<K>) -> Option<i64> {
        let mut agenda = self.agenda.borrow_mut();
        let mut first = agenda.first_entry().filter(|first| *first.key() <= watermark)?;
        let (time, listed) = (*first.key(), first.get_mut());
        keys.extend(listed.drain(listed.len().saturating_sub(most)..));
        if listed.is_empty() {
            first.remove();
        }
        Some(time)
    }
}

impl<K: Key, V: Data> Indexed for Schedule<K, V> {
    fn state(&self) -> &dyn Saved {
        &self.hot
    }

    fn index(&self) {
        let (table, mut agenda) = (self.hot.table.borrow(), self.agenda.borrow_mut());
        for (key, slot) in table.iter() {
            agenda.entry(slot.due).or_default().push(key.clone());
        }
    }
}

/// What one of the built-in operators does for one key.
pub(super) trait Rule<K>: 'static {
    type Input: 'static;
    type Held: Data + Default;
    type Output: 'static;
    /// Whether what is due makes results, and does not only forget.
    const EMITS_WHEN_DUE: bool = true;

    /// Takes a record in, and says by when the key must be visited for its sake.
    fn add(&self, key: &K, held: &mut Self::Held, input: Self::Input, output: &Pipe<(i64, Self::Output)>) -> i64;

    /// Does a small part of what is due, and says when the key is due again. With `None` it is forgotten.
    fn fire(&self, key: &K, held: &mut Self::Held, watermark: i64, output: &Pipe<(i64, Self::Output)>) -> Option<i64>;
}

struct Ruled<K, R: Rule<K>> {
    rule: R,
    schedule: Rc<Schedule<K, R::Held>>,
    output: Rc<Pipe<(i64, R::Output)>>,
    context: Rc<Context>,
    /// The names of the parts that `output` leads to.
    successors: Rc<RefCell<BTreeSet<String>>>,
}

/// Runs `rule` as the operator `name`. Its state is named for its `shape`, so that it is never restored into another.
pub(super) fn apply<Placed: Key, V: 'static, K: Key, R: Rule<K>>(
    keyed: Keyed<Placed, V>,
    (name, shape): (&str, &str),
    unpack: impl Fn((Placed, V)) -> (K, R::Input) + 'static,
    key_of: impl Fn(&Placed) -> &K + 'static,
    rule: R,
) -> Timed<R::Output> {
    let (name, input) = keyed.lead_to(name);
    let pipeline = input.pipeline.clone();
    let next = crate::Stream { origin: name.clone(), ..input.follower(input.stage) };
    let state = format!("{name}/{shape}");
    let schedule = Schedule::new(&pipeline, &state);
    pipeline.note_upstream(state, &name);
    let (context, successors) = (pipeline.context().clone(), Rc::default());
    let node = Rc::new(Ruled { rule, schedule, output: next.pipe.clone(), context, successors });
    next.pipe.trace.list_successors(node.successors.clone());
    pipeline.add_node(name.clone(), next.stage, node.clone());
    let mut spots = Vec::new();
    input.attach(name, move |batch| {
        node.schedule.hot.pages.visit_all(batch.iter().map(|(placed, _)| key_of(placed)), 1, &mut spots);
        let mut table = node.schedule.hot.table.borrow_mut();
        for (turn, (key, input)) in batch.drain(..).map(&unpack).enumerate() {
            if turn % RECORDS_PER_PREFETCH == 0 {
                table.look_ahead(&spots, turn..turn + RECORDS_PER_PREFETCH);
            }
            let slot = table.entry_in_turn(&key, Turn(turn)).into_mut();
            let due = node.rule.add(&key, &mut slot.value, input, &node.output);
            node.schedule.bring_forward(&key, slot, due);
        }
        Ok(())
    });
    Timed(next)
}

impl<K: Key, R: Rule<K>> Node for Ruled<K, R> {
    fn is_due(&self, watermark: i64) -> bool {
        self.schedule.is_due(watermark)
    }

    fn fire(&self, watermark: i64, helping: usize) -> anyhow::Result<usize> {
        // These results have no way to be late, and would open windows again that are committed.
        if R::EMITS_WHEN_DUE
            && self.is_due(watermark)
            && let Some(successor) = self.context.clock.fired_under_earlier_program(&self.successors.borrow())
        {
            anyhow::bail!(
                "an upgrade has led its results into `{successor}`, which has already fired for their times. Nothing \
                 is lost: upgrade to the old program, and to this one again once the watermark has moved"
            );
        }
        Ok(self.schedule.fire(watermark, helping, |key, held| self.rule.fire(key, held, watermark, &self.output)))
    }
}
