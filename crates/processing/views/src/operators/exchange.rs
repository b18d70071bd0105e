//! The two halves of a keyed operator, before and after its exchange.
//!
//! Both add up what they get. So a very busy key costs its owner one message for many thousands of rows, and costs the
//! state one change for each epoch.

use std::mem::take;

use weir_runtime::faults::planted;

use super::expiry::Expiry;
use super::latest::{self, Latest};
use super::partials::Partials;
use super::timers::{Bucketed, bucket_of};
use super::{Gate, Operator, Output, Send, Step};
use crate::changes::Changes;
use crate::clocks::Clocks;
use crate::entries::Entries;
use crate::expressions::evaluate;
use crate::failures::Failures;
use crate::net::Net;
use crate::plan::Node;
use crate::rows::{put_integer, put_sized, take_integer, take_sized};

/// A sender holds back about this much, which stays in the processor's cache.
const HELD_BYTES: usize = 1 << 20;

/// Turns one input's changes into messages, each for the owner of a key.
pub struct Sender {
    node: Node,
    input: usize,
    net: Net,
    partials: Partials,
}

/// Gathers the messages for one worker's keys, and applies them to the state.
pub struct Receiver {
    node: Node,
    nets: [Net; 2],
    partials: Partials,
    latest: Latest,
    expiry: Option<Expiry>,
}

impl Node {
    /// For the input with this number, of a node that is [keyed](crate::Role::Keyed).
    pub fn sender(&self, input: usize) -> Sender {
        Sender { node: self.clone(), input, net: Net::default(), partials: Partials::default() }
    }

    /// For a node that is [keyed](crate::Role::Keyed).
    pub fn receiver(&self) -> Receiver {
        Receiver {
            node: self.clone(),
            nets: Default::default(),
            partials: Partials::default(),
            latest: Latest::default(),
            expiry: Expiry::of(self),
        }
    }
}

impl Sender {
    /// Calls `send` with keys and their messages. It may hold about a megabyte back.
    pub fn push(&mut self, input: &Changes, failures: &mut Failures, send: &mut Send<'_>) {
        let operator = self.node.operator.clone();
        let formulas = match &*operator {
            Operator::Latest(key) => return latest::send(&self.node, key, input, send),
            Operator::Aggregate(aggregate) => &aggregate.values[..],
            Operator::Join(join) => &join.keys[self.input],
            Operator::Threshold(threshold) => &threshold.values[self.input..=self.input],
            Operator::Rank(rank) => &rank.keys,
            Operator::Gate(_) => &[],
            _ => unreachable!("the node is not keyed"),
        };
        for piece in evaluate(formulas, input, failures) {
            match &*operator {
                Operator::Aggregate(aggregate) => self.partials.add(aggregate, piece.1),
                Operator::Join(join) => join.route(self.input, input, piece, &mut self.net),
                Operator::Threshold(threshold) => threshold.route(self.input, input, piece, &mut self.net),
                Operator::Rank(rank) => rank.route(input, piece, &mut self.net),
                _ => {
                    let rows = input.take(&piece.0);
                    rows.encode()
                        .iter()
                        .zip(&rows.weights)
                        .for_each(|(row, it)| self.net.add(&bucket_of(row), &[row], *it));
                }
            }
            if self.net.bytes() + self.partials.bytes() > HELD_BYTES {
                self.flush(send);
            }
        }
    }

    /// Sends all that it has held back. That must be done before each barrier.
    pub fn flush(&mut self, send: &mut Send<'_>) {
        if self.node.deadlines.is_empty() {
            return self.send_all(send);
        }
        let mut whole = Vec::new();
        self.send_all(&mut |key, message| {
            whole.clear();
            put_sized(&mut whole, key);
            whole.extend_from_slice(message);
            send(&bucket_of(key), &whole);
        });
    }

    fn send_all(&mut self, send: &mut Send<'_>) {
        if !planted("views-partial-sums-miss-the-barrier") || self.partials.bytes() > 512 {
            take(&mut self.partials).send(send);
        }
        let mut message = Vec::new();
        for change in take(&mut self.net).iter() {
            message.clear();
            put_integer(&mut message, change.weight);
            message.extend_from_slice(change.item);
            send(change.key, &message);
        }
    }
}

impl Receiver {
    /// Call this once in a node's life, on the owner of the empty key. A total without `GROUP BY` then gets its row.
    pub fn begin(&mut self) {
        if let Operator::Aggregate(aggregate) = &*self.node.operator
            && aggregate.keys().is_empty()
        {
            self.partials.group(aggregate, &[]);
        }
    }

    /// Takes what a sender of the input with this number has sent. It touches no state.
    pub fn receive(&mut self, input: usize, key: &[u8], mut message: &[u8]) {
        let key = if self.expiry.is_some() { take_sized(&mut message) } else { key };
        match &*self.node.operator {
            Operator::Latest(_) => self.latest.receive(key, message),
            Operator::Aggregate(aggregate) => self.partials.receive(aggregate, key, message),
            _ => {
                let weight = take_integer(&mut message);
                self.nets[input].add(key, &[message], weight);
            }
        }
    }

    /// The size of what it has gathered.
    pub fn bytes(&self) -> usize {
        self.nets[0].bytes() + self.nets[1].bytes() + self.partials.bytes() + self.latest.bytes()
    }

    /// Applies what it has gathered, and emits the changes of its output. That must be done before each barrier, and may
    /// be done at any other time.
    pub fn apply(&mut self, entries: &mut dyn Entries, failures: &mut Failures, emit: &mut dyn FnMut(Changes)) {
        let (nets, mut bucketed) = (take(&mut self.nets), None);
        let entries: &mut dyn Entries = match &mut self.expiry {
            Some(expiry) => {
                expiry.note(&nets, self.partials.keys.rows.iter(), entries);
                bucketed.insert(Bucketed { buckets: entries })
            }
            None => entries,
        };
        let step = &mut Step { output: Output::new(&self.node.types, entries.batch_rows(), emit), entries, failures };
        match &*self.node.operator {
            Operator::Gate(Gate::Opens) => {}
            Operator::Gate(Gate::Closes) => nets[0].iter().for_each(|row| step.output.push(&[row.item], row.weight)),
            Operator::Latest(key) => take(&mut self.latest).apply(&self.node, key, step),
            Operator::Aggregate(aggregate) => aggregate.apply(take(&mut self.partials), step),
            Operator::Join(join) => join.apply(&nets, step),
            Operator::Threshold(threshold) => threshold.apply(&nets, step),
            Operator::Rank(rank) => rank.apply(&nets[0], step),
            _ => unreachable!("the node is not keyed"),
        }
        step.output.flush();
    }

    /// Frees or emits what is due by `clocks`. Call it at the end of each epoch, after [`Receiver::apply`].
    pub fn advance(&mut self, clocks: &Clocks, entries: &mut dyn Entries, emit: &mut dyn FnMut(Changes)) {
        let output = &mut Output::new(&self.node.types, entries.batch_rows(), emit);
        self.expiry.iter_mut().for_each(|expiry| expiry.advance(clocks, entries, output));
        output.flush();
    }

    /// Emits the node's whole output for `keys`, but for rows that fail. It changes no state.
    ///
    /// One that [forgets](Node::forgets) emits what to add to the output of the node [without deadlines](Node::without_deadlines),
    /// or else to its input.
    pub fn restate(&mut self, keys: &[Vec<u8>], entries: &mut dyn Entries, emit: &mut dyn FnMut(Changes)) {
        let (batch_rows, failures) = (entries.batch_rows(), &mut Failures::new());
        let step = &mut Step { output: Output::new(&self.node.types, batch_rows, emit), entries, failures };
        for keys in keys.chunks(batch_rows) {
            match &*self.node.operator {
                _ if let Some(expiry) = &self.expiry => expiry.restate(keys, step.entries, &mut step.output),
                Operator::Latest(_) => latest::restate(keys, step),
                Operator::Aggregate(aggregate) => aggregate.restate(keys, step),
                Operator::Join(join) => join.restate(keys, step),
                Operator::Threshold(threshold) if keys.iter().any(Vec::is_empty) => threshold.restate(step),
                Operator::Rank(rank) => rank.restate(keys, step),
                _ => {}
            }
            step.failures.clear();
        }
        step.output.flush();
    }
}

impl Step<'_> {
    /// The entry of each of `keys` whose name is empty.
    pub(super) fn get_each<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]> + Clone) -> Vec<Option<Vec<u8>>> {
        keys.clone().for_each(|key| self.entries.will_get(key, &[]));
        keys.map(|key| self.entries.get(key, &[])).collect()
    }
}
