use std::cell::{Cell, RefCell};
use std::rc::Rc;

use weir_runtime::faults;
use weir_state::Key;

use super::{Data, Destination, Keyed, Pipeline};
use crate::dataflow::{Combiner, Context, Node, Pipe, Shuffle, keep_order};
use crate::protocol::Stage;
use crate::report::{Counts, PartKind};

/// Records on their way through a job, each on whichever worker it happens to be.
///
/// ```
/// # use weir_engine::*;
/// fn long_words(lines: Stream<String>) -> Stream<String> {
///     lines
///         .flat_map(|line| line.split_whitespace().map(String::from).collect::<Vec<_>>())
///         .filter(|word| word.len() > 3)
///         .map(|word| word.to_lowercase())
/// }
/// ```
#[must_use = "a stream that leads nowhere is thrown away"]
pub struct Stream<T> {
    pub(crate) pipeline: Pipeline,
    pub(crate) pipe: Rc<Pipe<T>>,
    pub(crate) stage: Stage,
    /// The nearest named part upstream, for errors in closures that have no name of their own.
    pub(crate) origin: Rc<str>,
}

impl<T: 'static> Stream<T> {
    /// Turns each record into another.
    pub fn map<U: 'static>(self, mut change: impl FnMut(T) -> U + 'static) -> Stream<U> {
        self.then("map", move |batch, output| output.extend(batch.drain(..).map(&mut change)))
    }

    /// Keeps the records that `is_kept` likes.
    pub fn filter(self, mut is_kept: impl FnMut(&T) -> bool + 'static) -> Stream<T> {
        self.then("filter", move |batch, output| output.extend(batch.drain(..).filter(&mut is_kept)))
    }

    /// Turns each record into any number of others.
    pub fn flat_map<I: IntoIterator<Item: 'static>>(self, mut expand: impl FnMut(T) -> I + 'static) -> Stream<I::Item> {
        self.then("flat_map", move |batch, output| output.extend(batch.drain(..).flat_map(&mut expand)))
    }

    /// The records of both streams, in no particular order between the two.
    pub fn merge(self, other: Stream<T>) -> Stream<T> {
        let stage = self.stage.max(other.stage);
        let is_one = self.origin == other.origin;
        let origin = if is_one { self.origin.clone() } else { format!("{} and {}", self.origin, other.origin).into() };
        let merged = Stream { stage, origin, ..self.then("merge", |batch, output| output.pass(batch)) };
        let output = merged.pipe.clone();
        output.follow(&other.pipe);
        other.feed("merge", move |batch| output.pass(batch));
        merged
    }

    /// Two streams that each have every record.
    pub fn tee(self) -> (Stream<T>, Stream<T>)
    where
        T: Clone,
    {
        let copy = self.follower(self.stage);
        let copies = copy.pipe.clone();
        let original = self.then("tee", move |batch, output| {
            if copies.batching.records() > 1 {
                copies.extend(batch.iter().cloned());
                return output.extend(batch.drain(..));
            }
            // The two may meet again.
            for record in batch.drain(..) {
                copies.push(record.clone());
                output.push(record);
            }
        });
        (original, copy)
    }

    /// Splits each record into a key and a value, and sends it to the worker that owns the key.
    ///
    /// Records of one key keep the order that they had in one partition of a source.
    ///
    /// ```
    /// # use weir_engine::*;
    /// # struct Payment { account: i64, cents: i64 }
    /// fn by_account(payments: Stream<Payment>) -> Keyed<i64, i64> {
    ///     payments.key_by(|payment| (payment.account, payment.cents))
    /// }
    /// ```
    ///
    /// # Panics
    /// If the records have changed workers before, and so have lost that order. Use [`Stream::key_by_unordered`] then.
    pub fn key_by<K: Key, V: Data>(self, split: impl FnMut(T) -> (K, V) + 'static) -> Keyed<K, V> {
        assert!(
            self.stage == Stage::SOURCES,
            "`key_by` after `{}` cannot keep the order of the source, since the records have been keyed before. If the \
             order matters, use this key first. If it does not, use `key_by_unordered`",
            self.origin
        );
        self.key_by_unordered(split)
    }

    /// Like [`Stream::key_by`], for records that have been keyed before. Those that an earlier key has parted arrive in
    /// any order within their epoch. Those that one worker sends keep theirs.
    ///
    /// ```
    /// # use weir_engine::*;
    /// fn by_account(charges_by_meter: Keyed<i64, (i64, u64)>) -> Keyed<i64, u64> {
    ///     charges_by_meter.into_stream().key_by_unordered(|(_meter, (account, cents))| (account, cents))
    /// }
    /// ```
    pub fn key_by_unordered<K: Key, V: Data>(self, split: impl FnMut(T) -> (K, V) + 'static) -> Keyed<K, V> {
        Keyed::by(self, split)
    }

    /// Like [`Stream::key_by`], but may first `merge` values of one key, so that a hot key floods no worker.
    ///
    /// Which values are merged, and in which order, is a matter of timing. The result must not depend on it.
    ///
    /// ```
    /// # use weir_engine::*;
    /// fn partial_counts(words: Stream<String>) -> Keyed<String, u64> {
    ///     words.combine_by(|word| (word, 1), |count, more| *count += more)
    /// }
    /// ```
    pub fn combine_by<K: Key, V: Data>(
        self,
        mut split: impl FnMut(T) -> (K, V) + 'static,
        merge: impl Fn(&mut V, V) + 'static,
    ) -> Keyed<K, V> {
        let (shuffle, keyed) = Keyed::shuffled(&self);
        let combiner = RefCell::new(Combiner::new(self.pipeline.context().tokenizer));
        let node = Rc::new(Combining { combiner, shuffle });
        self.pipeline.add_node(self.label("combine_by"), self.stage, node.clone());
        self.feed("combine_by", move |batch| {
            let mut combiner = node.combiner.borrow_mut();
            node.shuffle.send(|router| {
                combiner.extend(
                    batch.drain(..).map(&mut split),
                    &merge,
                    #[inline(always)]
                    |token, key, value| router.send(token, key, value),
                );
            });
        });
        keyed
    }

    /// Counts the records by their `label`, for the console and the metrics, and passes them on.
    ///
    /// The counts are saved with each checkpoint, so a record is counted exactly once. Use a few short labels: after
    /// 64 under one `name`, new ones are counted together.
    ///
    /// ```
    /// # use weir_engine::*;
    /// # struct Reject { reason: &'static str }
    /// fn keep(rejects: Stream<Reject>, table: impl Destination<Reject>) {
    ///     rejects.count_by("rejects", |reject| reject.reason).write_to(table);
    /// }
    /// ```
    pub fn count_by(self, name: &str, label: impl Fn(&T) -> &str + 'static) -> Stream<T> {
        let counter = self.pipeline.dataflow().outline.chart.counter(name);
        self.then("count_by", move |batch, output| {
            batch.iter().for_each(|record| Counts::add_label(&mut counter.borrow_mut(), label(record), 1));
            output.pass(batch);
        })
    }

    /// Writes each record to `destination`, where readers see it once its epoch commits. If several streams lead there, a
    /// worker's records arrive in the order in which they were emitted.
    ///
    /// If that has a key, a savepoint starts another cluster only if the last operator with state on each way here
    /// [restates](super::State::restate) its state, with a call for each of its outputs that such a table relies on.
    /// Otherwise the rows of keys that do not change again would be missing.
    pub fn write_to(self, destination: impl Destination<T>) {
        if destination.has_key() {
            let nearest = self.pipe.trace.nearest.borrow();
            let outlets = nearest.iter().copied().map(Some).chain(nearest.is_empty().then_some(None));
            self.pipeline.dataflow().keyed_tables.extend(outlets.map(|outlet| (destination.name(), outlet)));
        }
        self.write_history_to(destination);
    }

    /// Like [`Stream::write_to`], for rows that no state stands for, such as those of windows that have closed. When the
    /// job moves to another cluster, they stay in the old one.
    pub fn write_history_to(self, mut destination: impl Destination<T>) {
        if let Some(columns) = destination.columns() {
            let (name, tables) = (destination.name(), &mut self.pipeline.dataflow().tables);
            let is_alike = *tables.entry(name.clone()).or_insert_with(|| columns.clone()) == columns;
            assert!(is_alike, "the job has `{name}` twice, with different columns; rename one");
        }
        self.pipeline.dataflow().leeway.tables.extend(destination.can_add_columns().then(|| destination.name()));
        self.pipeline.dataflow().ends.entry(destination.name()).or_default().push(self.pipe.batching.clone());
        keep_order(&self.pipeline.dataflow().ends[&destination.name()]);
        self.chart(&destination.name(), PartKind::Sink);
        self.attach(destination.name().into(), move |batch| destination.write(batch));
    }

    /// An empty stream that gets records straight from this one.
    pub(crate) fn follower<U>(&self, stage: Stage) -> Stream<U> {
        let next = self.successor(stage);
        next.pipe.batching.follow(&self.pipe.batching);
        next
    }

    /// An empty stream that comes after the operator or the exchange which this one leads to.
    pub(crate) fn successor<U>(&self, stage: Stage) -> Stream<U> {
        let pipe = self.pipeline.pipe();
        pipe.trace.follow(&self.pipe.trace);
        Stream { pipeline: self.pipeline.clone(), pipe, stage, origin: self.origin.clone() }
    }

    /// Shows in the job's graph that these records enter a part.
    pub(super) fn chart(&self, name: &str, kind: PartKind) {
        self.pipeline.dataflow().outline.chart.add(name, kind, self.stage, &self.pipe.trace);
    }

    /// Refuses the job unless this stream, of `what`, is given somewhere to go.
    pub(crate) fn required(self, what: &str) -> Stream<T> {
        let pipe = self.pipe.clone();
        let complaint = format!("the {what} after `{}` would be dropped in silence; write them somewhere", self.origin);
        self.pipeline.require(complaint, move |_| pipe.is_attached());
        self
    }

    pub(crate) fn then<U: 'static>(
        self,
        verb: &str,
        mut step: impl FnMut(&mut Vec<T>, &Pipe<U>) + 'static,
    ) -> Stream<U> {
        let next = self.follower(self.stage);
        let output = next.pipe.clone();
        self.feed(verb, move |batch| step(batch, &output));
        next
    }

    pub(super) fn feed(self, verb: &str, mut consumer: impl FnMut(&mut Vec<T>) + 'static) {
        let name = self.label(verb);
        self.attach(name, move |batch| {
            consumer(batch);
            Ok(())
        });
    }

    /// All that feed a pipe were attached before its consumer is, so flushing in this order leaves nothing behind.
    pub(crate) fn attach(self, name: Rc<str>, consumer: impl FnMut(&mut Vec<T>) -> anyhow::Result<()> + 'static) {
        self.pipe.attach(name, consumer);
        self.pipeline.dataflow().pipes.push(self.pipe);
    }

    fn label(&self, verb: &str) -> Rc<str> {
        format!("{verb} after {}", self.origin).into()
    }
}

impl<T: 'static, E: 'static> Stream<Result<T, E>> {
    /// Goes on with the good records, and sends the others to `errors`.
    ///
    /// ```
    /// # use weir_engine::*;
    /// fn numbers_and_others(pipeline: &Pipeline, lines: Stream<String>) -> (Stream<i64>, Stream<String>) {
    ///     let others = pipeline.side_output();
    ///     let numbers = lines.map(|line| line.parse().map_err(|_| line)).divert_errors(&others);
    ///     (numbers, others.into_stream())
    /// }
    /// ```
    pub fn divert_errors(self, errors: &SideOutput<E>) -> Stream<T> {
        let errors = errors.emitter(Rc::new(Cell::new(self.stage)));
        errors.pipe.follow(&self.pipe);
        self.then("divert_errors", move |batch, output| {
            output.extend(batch.drain(..).filter_map(|record| record.map_err(|error| errors.emit(error)).ok()));
        })
    }
}

struct Combining<K, V> {
    combiner: RefCell<Combiner<K, V>>,
    shuffle: Rc<Shuffle<K, V>>,
}

impl<K: Key, V: Data> Node for Combining<K, V> {
    fn is_idle(&self) -> bool {
        true
    }

    fn end_epoch(&self) -> anyhow::Result<()> {
        if !faults::planted("combiner-keeps-sums-past-barrier") {
            let mut combiner = self.combiner.borrow_mut();
            self.shuffle.route(combiner.drain());
            combiner.resize(self.shuffle.room());
        }
        Ok(())
    }
}

/// A stream that operators emit into beside their main output. See [`Setup::emitter`](super::Setup::emitter).
///
/// ```
/// # use weir_engine::*;
/// struct Screen(Emitter<i64>);
///
/// impl Operator for Screen {
///     type Key = i64;
///     type Input = u64;
///     type Output = u64;
///
///     fn process(&mut self, account: Current<i64>, cents: &u64, output: &mut Output<Self>) -> Result<(), Interrupt> {
///         if *cents > 1_000_000 {
///             self.0.emit(*account);
///         }
///         output.emit(account, *cents);
///         Ok(())
///     }
/// }
///
/// fn screen(pipeline: &Pipeline, payments: Keyed<i64, u64>) -> (Keyed<i64, u64>, Stream<i64>) {
///     let suspects = pipeline.side_output();
///     let payments = payments.process("screen", |setup| Screen(setup.emitter(&suspects)));
///     (payments, suspects.into_stream())
/// }
/// ```
pub struct SideOutput<T> {
    stream: Stream<T>,
    /// The stage of each part that emits into it.
    emitters: RefCell<Vec<Rc<Cell<Stage>>>>,
}

impl<T: 'static> SideOutput<T> {
    pub(super) fn new(pipeline: &Pipeline) -> SideOutput<T> {
        let origin = "a side output".into();
        let stream = Stream { pipeline: pipeline.clone(), pipe: pipeline.pipe(), stage: Stage::SOURCES, origin };
        SideOutput { stream, emitters: RefCell::default() }
    }

    /// All that is emitted into it. No more emitters can be made after this, so a job has no cycles.
    pub fn into_stream(self) -> Stream<T> {
        let stage = self.emitters.borrow().iter().map(|stage| stage.get()).max();
        Stream { stage: stage.unwrap_or(Stage::SOURCES), ..self.stream }
    }

    pub(super) fn emitter(&self, stage: Rc<Cell<Stage>>) -> Emitter<T> {
        self.emitters.borrow_mut().push(stage);
        Emitter { pipe: self.stream.pipe.clone(), context: self.stream.pipeline.context().clone() }
    }
}

/// One operator's way into a [`SideOutput`].
pub struct Emitter<T> {
    pub(super) pipe: Rc<Pipe<T>>,
    pub(super) context: Rc<Context>,
}

impl<T> Emitter<T> {
    /// Adds `record` to the stream.
    #[inline(always)]
    pub fn emit(&self, record: T) {
        self.context.note_effect();
        self.pipe.push(record);
    }
}
