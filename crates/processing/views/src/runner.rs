//! Runs a plan in one process, an epoch at a time, with its state in memory.

use std::collections::BTreeMap;

use datafusion::arrow::datatypes::DataType;

use crate::changes::Changes;
use crate::clocks::Clocks;
use crate::entries::{Entries, Names};
use crate::failures::{Failure, Failures};
use crate::net::Net;
use crate::operators::{Operator, Role};
use crate::plan::{Node, Plan, RelationKind};

/// A plan, and the state of its operators.
pub struct Runner {
    /// For the next epoch. None may go back.
    pub clocks: Clocks,
    plan: Plan,
    states: Vec<Memory>,
    /// Each node's, by their encoding, with their counts.
    failures: Vec<BTreeMap<Vec<u8>, (Failure, i64)>>,
    is_first_epoch: bool,
}

/// What crosses an exchange: the number of the input, a key and its message.
pub type Message = (usize, Vec<u8>, Vec<u8>);

impl Runner {
    /// With empty sources. Views get their first rows, such as a count of 0, in the first epoch.
    pub fn new(plan: Plan) -> Self {
        Self::with_sizes(plan, 2048, 256)
    }

    /// With these values of [`Entries::batch_rows`] and [`Entries::inline_bytes`].
    pub fn with_sizes(plan: Plan, batch_rows: usize, inline_bytes: usize) -> Self {
        let memory = |_| Memory { by_key: BTreeMap::new(), accesses: 0, batch_rows, inline_bytes };
        let (states, failures) = (plan.nodes.iter().map(memory).collect(), vec![BTreeMap::new(); plan.nodes.len()]);
        Self { clocks: Clocks::new(), plan, states, failures, is_first_epoch: true }
    }

    /// What it runs.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Takes the rows of each source that has any, by its name, and gives the net changes of each materialized view.
    ///
    /// A row has the weight 1. In a source with a primary key rows count in order, and one with the weight -1 deletes
    /// the row of its key. Repeated ids must have been dropped.
    ///
    /// # Panics
    ///
    /// If rows lack their source's types.
    pub fn run_epoch(&mut self, records: &BTreeMap<String, Changes>) -> BTreeMap<String, Changes> {
        self.run_epoch_in_pieces(records, &mut |messages| vec![messages])
    }

    /// The same, where `deliver` reorders the messages of each exchange that allows it, and cuts them into pieces.
    pub fn run_epoch_in_pieces(
        &mut self,
        records: &BTreeMap<String, Changes>,
        deliver: &mut dyn FnMut(Vec<Message>) -> Vec<Vec<Message>>,
    ) -> BTreeMap<String, Changes> {
        let mut outputs: Vec<Vec<Changes>> = Vec::new();
        for ((node, entries), counts) in self.plan.nodes.iter().zip(&mut self.states).zip(&mut self.failures) {
            let (mut output, mut failures) = (Vec::new(), Failures::new());
            match node.role() {
                Role::Source(_) => output.extend(records.get(&node.owner).cloned()),
                Role::Constant(rows) => output.extend(self.is_first_epoch.then(|| rows.clone())),
                Role::Stateless => {
                    let batches = node.inputs.iter().flat_map(|&input| &outputs[input]);
                    batches.for_each(|batch| node.apply_in_pieces(batch, &mut failures, &mut |it| output.push(it)));
                }
                Role::Keyed => {
                    let (messages, mut receiver) = (send(node, &outputs, &mut failures), node.receiver());
                    let is_ordered = matches!(*node.operator, Operator::Latest(_));
                    if self.is_first_epoch {
                        receiver.begin();
                    }
                    for piece in if is_ordered || messages.is_empty() { vec![messages] } else { deliver(messages) } {
                        piece.iter().for_each(|(input, key, message)| receiver.receive(*input, key, message));
                        receiver.apply(entries, &mut failures, &mut |batch| output.push(batch));
                    }
                    receiver.advance(&self.clocks, entries, &mut |batch| output.push(batch));
                }
            }
            for (failure, weight) in failures {
                let name = postcard::to_stdvec(&failure).expect("a vector takes every write");
                counts.entry(name).or_insert((failure, 0)).1 += weight;
            }
            counts.retain(|_, (_, count)| *count != 0);
            let may_have_positions = matches!(node.role(), Role::Source(source) if !source.key.is_empty());
            let placed = may_have_positions.then(|| [&node.types[..], &[DataType::Binary]].concat());
            let others = output.iter().map(Changes::types).filter(|types| Some(types) != placed.as_ref());
            others.for_each(|types| assert_eq!(types, node.types));
            outputs.push(output);
        }
        self.is_first_epoch = false;
        let shown = self.plan.relations.iter().filter(|it| it.kind == RelationKind::MaterializedView);
        shown.map(|view| (view.name.clone(), netted(&self.plan.nodes[view.node], &outputs[view.node]))).collect()
    }

    /// All rows of `view`, worked out from state alone. `None` if that would take the records of a source.
    pub fn restate(&mut self, view: &str) -> Option<Changes> {
        let node = self.plan.relation(view)?.node;
        self.restate_node(node).map(|batches| netted(&self.plan.nodes[node], &batches))
    }

    fn restate_node(&mut self, position: usize) -> Option<Vec<Changes>> {
        let (node, mut output) = (self.plan.nodes[position].clone(), Vec::new());
        match node.role() {
            Role::Source(_) => return None,
            Role::Keyed if node.forgets() => return None,
            Role::Constant(rows) => output.push(rows.clone()),
            Role::Stateless => {
                for &input in &node.inputs {
                    for batch in self.restate_node(input)? {
                        node.apply_in_pieces(&batch, &mut Failures::new(), &mut |it| output.push(it));
                    }
                }
            }
            Role::Keyed => {
                let keys = Vec::from_iter(self.states[position].by_key.keys().cloned());
                node.receiver().restate(&keys, &mut self.states[position], &mut |batch| output.push(batch));
            }
        }
        Some(output)
    }

    /// Why the rows of `view` must not be shown for now, if a row makes it or one of its inputs fail.
    pub fn failure(&self, view: &str) -> Option<Failure> {
        let needed = self.failures.iter().zip(self.plan.needed_by([self.plan.relation(view)?.node]));
        needed.filter(|(_, is_needed)| *is_needed).find_map(|(counts, _)| Some(counts.values().next()?.0.clone()))
    }

    /// How many entries the operators hold.
    pub fn entries(&self) -> usize {
        self.state().count()
    }

    /// Each entry's node, and its key, name and value.
    pub fn state(&self) -> impl Iterator<Item = (usize, [&[u8]; 3])> {
        let keys = self.states.iter().enumerate().flat_map(|(node, it)| it.by_key.iter().map(move |it| (node, it)));
        keys.flat_map(|(node, (key, map))| map.iter().map(move |(name, value)| (node, [&key[..], name, value])))
    }

    /// How often the operators have read or written an entry.
    pub fn accesses(&self) -> u64 {
        self.states.iter().map(|entries| entries.accesses).sum()
    }
}

fn send(node: &Node, outputs: &[Vec<Changes>], failures: &mut Failures) -> Vec<Message> {
    let mut messages = Vec::new();
    for (number, &input) in node.inputs.iter().enumerate() {
        let mut send = |key: &[u8], message: &[u8]| messages.push((number, key.into(), message.into()));
        let mut sender = node.sender(number);
        outputs[input].iter().for_each(|batch| sender.push(batch, failures, &mut send));
        sender.flush(&mut send);
    }
    messages
}

/// The same change, with each row at most once and no weight of 0, in the order of the rows.
fn netted(node: &Node, batches: &[Changes]) -> Changes {
    let mut net = Net::default();
    for batch in batches {
        batch.encode().iter().zip(&batch.weights).for_each(|(row, &weight)| net.add(&[], &[row], weight));
    }
    Changes::from_rows(net.sorted().iter().map(|it| (it.item, it.weight)), &node.types)
}

struct Memory {
    by_key: BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Vec<u8>>>,
    accesses: u64,
    batch_rows: usize,
    inline_bytes: usize,
}

impl Entries for Memory {
    fn get(&mut self, key: &[u8], name: &[u8]) -> Option<Vec<u8>> {
        self.accesses += 1;
        self.by_key.get(key)?.get(name).cloned()
    }

    fn set(&mut self, key: &[u8], name: &[u8], value: Option<&[u8]>) {
        self.accesses += 1;
        if let Some(value) = value {
            self.by_key.entry(key.into()).or_default().insert(name.into(), value.into());
        } else if let Some(entries) = self.by_key.get_mut(key) {
            entries.remove(name);
            if entries.is_empty() {
                self.by_key.remove(key);
            }
        }
    }

    fn scan(&mut self, key: &[u8], names: Names<'_>, backward: bool, most: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut range = self.by_key.get(key).map(|entries| entries.range::<[u8], _>(names)).unwrap_or_default();
        let found = std::iter::from_fn(|| if backward { range.next_back() } else { range.next() });
        let found = Vec::from_iter(found.take(most).map(|(name, value)| (name.clone(), value.clone())));
        self.accesses += found.len().max(1) as u64;
        found
    }

    fn batch_rows(&self) -> usize {
        self.batch_rows
    }

    fn inline_bytes(&self) -> usize {
        self.inline_bytes
    }
}
