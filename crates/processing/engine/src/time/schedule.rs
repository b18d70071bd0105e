//! State that has something to do at a time: what windows, joins and expiry are built on.
//!
//! Each value says when it is next due, and each page of the table knows the earliest of those times, also while it is
//! not in memory. So there is no list of timers to keep, to save or to build again.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_state::Key;
use weir_state::derived::{Describer, Deserializer, Schema, Serializer, Unfit};

use super::Timed;
use crate::dataflow::{Alarm, Values};
use crate::{Current, Data, Interrupt, Keyed, Operator, Output, Setup, Stream};

pub(super) const NEVER: i64 = i64::MAX;

pub(super) type Schedule<K, V> = Rc<Values<K, Slot<V>>>;

#[derive(Data)]
pub(super) struct Slot<V> {
    pub due: i64,
    pub value: V,
}

impl<V: Default> Default for Slot<V> {
    fn default() -> Slot<V> {
        Slot { due: NEVER, value: V::default() }
    }
}

pub(super) fn schedule<O: Operator, V: Data>(setup: &mut Setup<O>, name: &str) -> Schedule<O::Key, V> {
    let schedule: Schedule<O::Key, V> = setup.values(name);
    schedule.table.borrow_mut().set_due(|slot| slot.due);
    schedule
}

/// What one of the built-in operators does for one key. Each result is emitted with its time.
pub(super) trait Rule: 'static {
    type Input: Data;
    type Held: Data + Default;
    type Output: 'static;
    /// Whether what is due makes results, and does not only forget.
    const EMITS_WHEN_DUE: bool = true;

    /// Takes a record in, and says by when the key must be visited for its sake.
    fn add(&self, held: &mut Self::Held, input: Self::Input, emit: impl FnMut(i64, Self::Output)) -> i64;

    /// Does a small part of what is due, and says when the key is due again. With `None` it is forgotten.
    fn fire(&self, held: &mut Self::Held, watermark: i64, emit: impl FnMut(i64, Self::Output)) -> Option<i64>;
}

struct Ruled<K, R: Rule> {
    rule: R,
    schedule: Schedule<K, R::Held>,
    /// The names of the parts that its results lead to.
    successors: Rc<RefCell<BTreeSet<String>>>,
}

/// Runs `rule` as the operator `name`. Its state is named for its `shape`, so that it is never restored into another.
pub(super) fn apply<Placed: Key, V: 'static, K: Key, R: Rule, T: 'static>(
    keyed: Keyed<Placed, V>,
    (name, shape): (&str, &str),
    unpack: impl Fn((Placed, V)) -> (K, R::Input) + 'static,
    rule: R,
    present: impl Fn(K, R::Output) -> T + 'static,
) -> Timed<T> {
    let successors = Rc::<RefCell<BTreeSet<String>>>::default();
    let inputs = keyed.repack(move |record| {
        let (key, input) = unpack(record);
        (key, Lent(RefCell::new(Some(input))))
    });
    let results = inputs.process(name, |setup| {
        let ruled = Rc::new(Ruled { rule, schedule: schedule(setup, shape), successors: successors.clone() });
        setup.pipeline.note_upstream(format!("{name}/{shape}"), name);
        setup.alarms.push(Box::new(ruled.clone()));
        ruled
    });
    let results = results.into_stream().map(move |(key, (time, result))| (time, present(key, result)));
    results.pipe.trace.list_successors(successors);
    Timed(Stream { origin: name.into(), ..results })
}

/// An operator only borrows its input. This one never has to start again, so it takes it.
struct Lent<T>(RefCell<Option<T>>);

/// A job's cell may be shared, so the derive takes none. This one never is.
impl<T: Data> Data for Lent<T> {
    fn describe_data(types: &mut Describer) -> Schema {
        Option::<T>::describe_data(types)
    }

    #[inline]
    fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error> {
        Option::write_data(&*this.0.borrow(), out)
    }

    #[inline]
    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Option::read_data(input).map(|input| Lent(RefCell::new(input)))
    }

    fn verify_data(this: &Self) -> Result<(), Unfit> {
        Option::verify_data(&*this.0.borrow())
    }
}

impl<K: Key, R: Rule> Operator for Rc<Ruled<K, R>> {
    type Key = K;
    type Input = Lent<R::Input>;
    type Output = (i64, R::Output);

    #[inline]
    fn process(&mut self, key: Current<K>, input: &Self::Input, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let (mut table, input) =
            (self.schedule.table.borrow_mut(), input.0.take().expect("a record is processed once"));
        let slot = table.entry_in_turn(&key, key.turn).into_mut();
        slot.due = slot.due.min(self.rule.add(&mut slot.value, input, |time, result| output.emit(key, (time, result))));
        Ok(())
    }
}

impl<K: Key, R: Rule> Alarm<Self> for Rc<Ruled<K, R>> {
    fn is_due(&self, watermark: i64) -> bool {
        self.schedule.is_due(watermark)
    }

    fn fire(&self, watermark: i64, helping: usize, _: &mut Self, output: &mut Output<Self>) -> anyhow::Result<usize> {
        // These results have no way to be late, and would open windows again that are committed.
        let fired = self.schedule.context.clock.fired_under_earlier_program(&self.successors.borrow());
        if let Some(successor) = fired.filter(|_| R::EMITS_WHEN_DUE && self.schedule.visit_due(watermark, |_, _| true))
        {
            anyhow::bail!(
                "an upgrade has led its results into `{successor}`, which has already fired for their times. Nothing \
                 is lost: upgrade to the old program, and to this one again once the watermark has moved"
            );
        }
        let mut fire = |key: &K, slot: &mut Slot<R::Held>| {
            let emit = |time, result| output.emit(Current::new(key), (time, result));
            self.rule.fire(&mut slot.value, watermark, emit).map(|next| slot.due = next).is_some()
        };
        Ok((0..helping).take_while(|_| self.schedule.visit_due(watermark, &mut fire)).count())
    }
}
