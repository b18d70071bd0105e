use std::cell::RefCell;
use std::rc::Rc;

use weir_catalog::Key;

use super::{Broadcast, Data, Emitter, Operator, Output, Setup, Stream};
use crate::dataflow::{Edge, Hot, KeyedNode, Shuffle};
use crate::report::PartKind;

/// Values with keys, each on the worker that owns its key.
#[must_use = "a stream that leads nowhere is thrown away"]
pub struct Keyed<K, V> {
    stream: Stream<(K, V)>,
    /// The exchanges that lead here with no operator in between.
    edges: Vec<Rc<dyn Edge>>,
}

/// A value from one of two streams. See [`Keyed::connect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
        let (name, input) = self.lead_to(name);
        let pipeline = input.pipeline.clone();
        let mut setup = Setup::new(&pipeline, name.clone(), input.stage);
        let operator = build(&mut setup);
        let next = Stream { origin: name.clone(), ..input.follower(setup.stage.get()) };
        let output = || Output(Emitter { pipe: next.pipe.clone(), context: pipeline.context().clone() });
        for restate in setup.restatements {
            pipeline.add_restatement(name.clone(), next.stage, restate(output()));
        }
        let node = KeyedNode::new(
            pipeline.context(),
            operator,
            output(),
            setup.prefetches,
            setup.fetches,
            setup.timers,
            setup.revisits,
        );
        let node = Rc::new(RefCell::new(node));
        pipeline.add_node(name.clone(), next.stage, node.clone());
        setup.sweepers.into_iter().for_each(|sweeper| pipeline.add_node(name.clone(), next.stage, sweeper));
        input.attach(name, move |batch| node.borrow_mut().consume(batch));
        Keyed { stream: next, edges: Vec::new() }
    }

    /// Claims the name of the operator that comes next, and gives that operator's input.
    pub(crate) fn lead_to(self, operator: &str) -> (Rc<str>, Stream<(K, V)>) {
        let name = self.stream.pipeline.claim(operator);
        self.edges.iter().for_each(|edge| _ = edge.operator().replace(name.clone()));
        self.stream.chart(&name, PartKind::Operator);
        (name, self.stream)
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
        let (left, right) = (self.map_values(Either::Left), other.map_values(Either::Right));
        Keyed { stream: left.stream.merge(right.stream), edges: [left.edges, right.edges].concat() }
    }

    /// Turns each value into another with the same key.
    pub fn map_values<W: 'static>(self, mut change: impl FnMut(V) -> W + 'static) -> Keyed<K, W> {
        Keyed { stream: self.stream.map(move |(key, value)| (key, change(value))), edges: self.edges }
    }

    /// The pairs of key and value, as a plain stream.
    pub fn into_stream(self) -> Stream<(K, V)> {
        self.stream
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
        let state = Rc::new(Hot::<K, S>::broadcast(pipeline.context()));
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
    /// What each worker gets for its copy of the table `name`, and that table's place in the job's graph.
    pub(super) fn send_to_all(self, name: &str) -> (Stream<(K, V)>, usize) {
        let (shuffle, Keyed { stream: arrived, .. }) = Keyed::shuffled(&self.stream);
        shuffle.operator().replace(name.into());
        self.stream.feed("broadcast", move |batch| shuffle.broadcast(batch.drain(..)));
        arrived.chart(name, PartKind::Operator);
        let part = arrived.pipeline.dataflow().outline.chart.newest();
        (arrived, part)
    }

    /// A new exchange that leads on from `from`'s stage, and what comes out of it.
    pub(super) fn shuffled<T: 'static>(from: &Stream<T>) -> (Rc<Shuffle<K, V>>, Keyed<K, V>) {
        let stream = from.follower(from.stage.next());
        let shuffle = Rc::new(Shuffle::new(from.pipeline.context(), stream.stage, stream.pipe.clone()));
        from.pipeline.dataflow().edges.push(shuffle.clone());
        stream.chart("an exchange", PartKind::Exchange);
        (shuffle.clone(), Keyed { stream, edges: vec![shuffle] })
    }
}
