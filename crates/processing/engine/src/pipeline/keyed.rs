use std::rc::Rc;

use weir_state::Key;
use weir_state::RecordCodec;

use super::{Broadcast, Data, Emitter, Operator, Output, Setup, Stream};
use crate::dataflow::{Edge, KeyedNode, Shuffle, Values};
use crate::protocol::Stage;
use crate::report::PartKind;

/// Values with keys, each on the worker that owns its key.
#[must_use = "a stream that leads nowhere is thrown away"]
pub struct Keyed<K, V>(Route<K, V>);

enum Route<K, V> {
    /// The exchange is laid out by whatever comes next, which may want more than the values to cross it.
    Planned(Box<dyn Exchange<K, V>>),
    Laid(Placed<K, V>),
}

/// A value with its append time, if its source has those.
type Stamped<V> = (Option<i64>, V);

trait Exchange<K, V> {
    fn lay(self: Box<Self>) -> Placed<K, V>;

    /// Sends each value with its record's append time.
    fn lay_with_append_times(self: Box<Self>) -> Placed<K, Stamped<V>>;
}

impl<T: 'static, K: Key, V: Data, Split: FnMut(T) -> (K, V) + 'static> Exchange<K, V> for (Stream<T>, Split) {
    fn lay(self: Box<Self>) -> Placed<K, V> {
        let (stream, mut split) = *self;
        let (shuffle, keyed) = Keyed::shuffled(&stream);
        stream.feed("key_by", move |batch| shuffle.route(batch.drain(..).map(&mut split)));
        keyed.placed()
    }

    fn lay_with_append_times(self: Box<Self>) -> Placed<K, Stamped<V>> {
        let (stream, mut split) = *self;
        assert!(stream.stage == Stage::SOURCES, "after `{}`, {DEDUP_COMES_FIRST}", stream.origin);
        let ((shuffle, keyed), context) = (Keyed::shuffled(&stream), stream.pipeline.context().clone());
        stream.feed("key_by", move |batch| {
            let appended_ms = context.appended_ms.get();
            shuffle.route(batch.drain(..).map(&mut split).map(|(key, value)| (key, (appended_ms, value))));
        });
        keyed.placed()
    }
}

const DEDUP_COMES_FIRST: &str = "`dedup_by` cannot tell when the records were appended. Put it before the first `key_by`, \
                                 or straight after that";

struct Placed<K, V> {
    stream: Stream<(K, V)>,
    /// The exchanges that lead here with no operator in between.
    edges: Vec<Rc<dyn Edge>>,
    /// Records that come straight from an exchange can be encoded again.
    codec: Option<RecordCodec<(K, V)>>,
}

/// A value from one of two streams. See [`Keyed::connect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, Data)]
pub enum Either<L, R> {
    /// From the stream that `connect` was called on.
    Left(L),
    /// From the stream that it was given.
    Right(R),
}

impl<K: Key, V: 'static> Keyed<K, V> {
    /// Runs the operator that `build` makes. Its output keeps its keys, so the next operator needs no exchange.
    pub fn process<O: Operator<Key = K, Input = V>>(
        self,
        name: &str,
        build: impl FnOnce(&mut Setup<O>) -> O,
    ) -> Keyed<K, O::Output> {
        let mut placed = self.placed();
        let (codec, (name, input)) = (placed.codec.take(), Keyed(Route::Laid(placed)).lead_to(name));
        let pipeline = input.pipeline.clone();
        let mut setup = Setup::new(&pipeline, name.clone(), input.stage, pipeline.context().tokens.clone());
        setup.outlets = input.pipe.trace.outlets.borrow().clone();
        let states_before = pipeline.dataflow().states.len();
        let operator = build(&mut setup);
        let next = Stream { origin: name.clone(), ..input.successor(setup.stage.get()) };
        let earlier = next.pipe.trace.nearest.take();
        next.pipe.leave(setup.part);
        if pipeline.dataflow().states.len() == states_before {
            next.pipe.trace.nearest.replace(earlier);
        }
        let output = Output(Emitter { pipe: next.pipe.clone(), context: pipeline.context().clone() });
        pipeline.dataflow().restated.insert(setup.part, setup.restatements.len());
        let node = KeyedNode::new(setup, operator, output, codec);
        pipeline.add_node(name.clone(), next.stage, node.clone());
        input.attach(name, move |batch| node.consume(batch));
        Keyed::in_place(next)
    }

    /// The records of a `stream` that are on the workers which own their keys already.
    pub(crate) fn in_place(stream: Stream<(K, V)>) -> Keyed<K, V> {
        Keyed(Route::Laid(Placed { stream, edges: Vec::new(), codec: None }))
    }

    fn placed(self) -> Placed<K, V> {
        match self.0 {
            Route::Planned(exchange) => exchange.lay(),
            Route::Laid(placed) => placed,
        }
    }

    /// Each value with the time at which its source appended it, and the name of that source.
    pub(crate) fn with_append_times(self) -> (Keyed<K, Stamped<V>>, Rc<str>) {
        let placed = match self.0 {
            Route::Planned(exchange) => exchange.lay_with_append_times(),
            Route::Laid(placed) => panic!("after `{}`, {DEDUP_COMES_FIRST}", placed.stream.origin),
        };
        let origin = placed.stream.origin.clone();
        (Keyed(Route::Laid(placed)), origin)
    }

    /// Claims the name of the operator that comes next, and gives that operator's input.
    pub(crate) fn lead_to(self, operator: &str) -> (Rc<str>, Stream<(K, V)>) {
        let Placed { stream, edges, .. } = self.placed();
        let name = stream.pipeline.claim(operator);
        edges.iter().for_each(|edge| _ = edge.operator().replace(name.clone()));
        stream.chart(&name, PartKind::Operator);
        (name, stream)
    }

    /// Both streams as one, for an operator with two inputs. There is no particular order between the two.
    ///
    /// ```
    /// # use weir_engine::*;
    /// fn changes(deposits: Keyed<String, u32>, withdrawals: Keyed<String, u32>) -> Keyed<String, i64> {
    ///     deposits.connect(withdrawals).map_values(|payment| match payment {
    ///         Either::Left(cents) => i64::from(cents),
    ///         Either::Right(cents) => -i64::from(cents),
    ///     })
    /// }
    /// ```
    pub fn connect<W: 'static>(self, other: Keyed<K, W>) -> Keyed<K, Either<V, W>> {
        let (left, right) = (self.map_values(Either::Left).placed(), other.map_values(Either::Right).placed());
        Keyed(Route::Laid(Placed {
            stream: left.stream.merge(right.stream),
            edges: [left.edges, right.edges].concat(),
            codec: None,
        }))
    }

    /// Turns each value into another with the same key.
    pub fn map_values<W: 'static>(self, mut change: impl FnMut(V) -> W + 'static) -> Keyed<K, W> {
        let Placed { stream, edges, .. } = self.placed();
        Keyed(Route::Laid(Placed { stream: stream.map(move |(key, value)| (key, change(value))), edges, codec: None }))
    }

    /// Turns each record into another whose key has the same token.
    pub(crate) fn repack<L: Key, W: Data>(self, change: impl FnMut((K, V)) -> (L, W) + 'static) -> Keyed<L, W> {
        let Placed { stream, edges, .. } = self.placed();
        Keyed(Route::Laid(Placed { stream: stream.map(change), edges, codec: Some(RecordCodec::default()) }))
    }

    /// The pairs of key and value, as a plain stream.
    pub fn into_stream(self) -> Stream<(K, V)> {
        self.placed().stream
    }

    /// A table of which every worker has a copy, made by folding each value into its key's entry.
    ///
    /// One worker owns each key and sends its values to all, in one order, so all copies end every epoch alike.
    pub fn broadcast<S: Data + Default>(self, name: &str, mut fold: impl FnMut(&mut S, V) + 'static) -> Broadcast<K, S>
    where
        V: Data,
    {
        let (arrived, part) = self.send_to_all(name);
        let pipeline = arrived.pipeline.clone();
        let state = Rc::new(Values::<K, S>::broadcast(pipeline.context(), name));
        pipeline.add_state(name, state.clone());
        let broadcast = Broadcast { state: state.clone(), stage: arrived.stage, part };
        arrived.attach(name.into(), move |batch| {
            let mut table = state.table.borrow_mut();
            batch.drain(..).for_each(|(key, value)| fold(&mut table.entry(&key), value));
            Ok(())
        });
        broadcast
    }
}

impl<K: Key, V: Data> Keyed<K, V> {
    pub(super) fn by<T: 'static>(stream: Stream<T>, split: impl FnMut(T) -> (K, V) + 'static) -> Keyed<K, V> {
        Keyed(Route::Planned(Box::new((stream, split))))
    }

    /// What each worker gets for its copy of the table `name`, and that table's place in the job's graph.
    pub(super) fn send_to_all(self, name: &str) -> (Stream<(K, V)>, usize) {
        let stream = self.into_stream();
        let (shuffle, arrived) = Keyed::shuffled(&stream);
        let arrived = arrived.into_stream();
        shuffle.operator().replace(name.into());
        stream.feed("broadcast", move |batch| shuffle.broadcast(batch));
        arrived.chart(name, PartKind::Operator);
        let part = arrived.pipeline.dataflow().outline.chart.newest();
        (arrived, part)
    }

    /// A new exchange that leads on from `from`'s stage, and what comes out of it.
    pub(super) fn shuffled<T: 'static>(from: &Stream<T>) -> (Rc<Shuffle<K, V>>, Keyed<K, V>) {
        let stream = from.successor(from.stage.next());
        let shuffle = Rc::new(Shuffle::new(from.pipeline.context(), stream.stage, stream.pipe.clone()));
        from.pipeline.dataflow().edges.push(shuffle.clone());
        stream.chart("an exchange", PartKind::Exchange);
        (
            shuffle.clone(),
            Keyed(Route::Laid(Placed { stream, edges: vec![shuffle], codec: Some(RecordCodec::default()) })),
        )
    }
}
