//! The plan's nodes as operators of the engine.

use std::rc::Rc;

use anyhow::Result;
use bytes::Bytes;
use weir::{Stream, Tokenizer};
use weir_engine::{BatchOperator, BatchOutput, Maps, Names};
use weir_runtime::faults::{planted, reached};
use weir_views::{Changes, Entries, Node, Plan, Receiver, Sender};

use crate::catch_up::{Batch, CatchUp};
use crate::clocks::JobClocks;
use crate::exchange::{Inbox, Outbox, Parcel, deliver};
use crate::graph::Graph;
use crate::health::Failing;

/// Rows that are there from the start.
pub(crate) fn constant(graph: &Graph<'_>, part: usize, rows: &Changes) -> Stream<Batch> {
    let rows = Some(rows.clone()).filter(|rows| graph.pipeline.share().0 == 0 && !rows.is_empty());
    let nothing = graph.pipeline.side_output().into_stream();
    nothing.process_batches(&graph.label(part), |_| Constant { catch_up: graph.catch_up.clone(), part, rows })
}

struct Constant {
    catch_up: Rc<CatchUp>,
    part: usize,
    /// Only one worker has them.
    rows: Option<Changes>,
}

impl BatchOperator for Constant {
    type Input = ();
    type Output = Batch;

    fn process(&mut self, _: Vec<()>, _: &BatchOutput<Batch>) -> Result<()> {
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Batch>) -> Result<()> {
        let duty = self.catch_up.duty(self.part);
        if let Some(changes) = self.rows.take().filter(|_| duty.is_new || duty.gives_history) {
            output.emit(Batch { changes, is_history: duty.gives_history });
        }
        Ok(())
    }
}

/// A filter, a projection or a union.
pub(crate) fn stateless(graph: &Graph<'_>, part: usize, inputs: Vec<Stream<Batch>>) -> Stream<Batch> {
    let (plan, catch_up) = (graph.plan.clone(), graph.catch_up.clone());
    let input = inputs.into_iter().reduce(Stream::merge).expect("it has an input");
    input.process_batches(&graph.label(part), |it| Stateless { plan, catch_up, failing: Failing::new(graph, it, part) })
}

struct Stateless {
    plan: Rc<Plan>,
    catch_up: Rc<CatchUp>,
    failing: Failing,
}

impl BatchOperator for Stateless {
    type Input = Batch;
    type Output = Batch;

    fn process(&mut self, batches: Vec<Batch>, output: &BatchOutput<Batch>) -> Result<()> {
        let part = self.failing.part;
        let (node, duty) = (&self.plan.nodes[part], self.catch_up.duty(part));
        for batch in batches.into_iter().filter(|_| !self.catch_up.is_retired(part)) {
            let is_history = batch.is_history && !duty.is_behind;
            let mut pieces = 0;
            let emit = &mut |changes: Changes| {
                pieces += 1;
                if !changes.is_empty() {
                    output.emit(Batch { changes, is_history });
                }
                if pieces > 1 {
                    output.pause();
                }
            };
            match is_history {
                false => node.apply_in_pieces(&batch.changes, &mut self.failing.rows, emit),
                // Its failures were counted the first time.
                true if duty.gives_history => node.apply_in_pieces(&batch.changes, &mut Vec::new(), emit),
                true => continue,
            }
            self.failing.report();
        }
        Ok(())
    }

    fn end_epoch(&mut self, _: &BatchOutput<Batch>) -> Result<()> {
        Ok(())
    }
}

/// A node with state.
///
/// If that lacks some of its output, its history is made of its inputs'. A twin that frees nothing computes that, and is
/// emptied when the history is over. A gate needs no twin: it passes all on, and takes back what it still holds.
pub(crate) fn keyed(graph: &Graph<'_>, part: usize, inputs: Vec<Stream<Batch>>) -> Stream<Batch> {
    let node = &graph.plan.nodes[part];
    if !node.forgets() {
        return exchanging(graph, (part, node), inputs, false);
    }
    let split = |input: Stream<Batch>| {
        let ((all, copy), catch_up) = (input.tee(), graph.catch_up.clone());
        let is_wanted = move |it: &Batch| it.is_history && catch_up.duty(part).gives_history;
        (all, copy.flat_map(move |batch| Some(batch).filter(&is_wanted)))
    };
    let (inputs, mut pasts): (Vec<_>, Vec<_>) = inputs.into_iter().map(split).unzip();
    let past = match node.without_deadlines() {
        Some(twin) => exchanging(graph, (part, &twin), pasts, true),
        None => pasts.remove(0),
    };
    exchanging(graph, (part, node), inputs, false).merge(past)
}

/// It has an exchange for each input.
fn exchanging(
    graph: &Graph<'_>,
    (part, node): (usize, &Node),
    inputs: Vec<Stream<Batch>>,
    is_twin: bool,
) -> Stream<Batch> {
    let (label, own) = (graph.label(part) + if is_twin { ", history" } else { "" }, &graph.catch_up.parts[part]);
    let inputs = inputs.into_iter().enumerate().map(|(input, stream)| {
        let parcels = stream.process_batches(&format!("{label}, input {}", input + 1), |setup| Sending {
            sender: node.sender(input),
            is_twin,
            outbox: Outbox::new(graph.pipeline),
            catch_up: graph.catch_up.clone(),
            failing: Failing::new(graph, setup, part),
        });
        deliver(parcels).map(move |(_, parcel)| (input, parcel))
    });
    let frees = node.without_deadlines().is_some();
    let upstream = if frees { graph.plan.needed_by([part]) } else { Vec::new() };
    inputs.reduce(Stream::merge).expect("it has an input").process_batches(&label, |setup| Receiving {
        receiver: node.receiver(),
        is_twin,
        upstream: (0..upstream.len()).filter(|&it| upstream[it]).collect(),
        state: State {
            maps: if is_twin { setup.minor_maps(&format!("history of {}", own.name)) } else { own.maps(setup) },
            batch_rows: graph.batch_rows(),
            key: Vec::new(),
            value: Vec::new(),
        },
        inbox: Inbox::default(),
        tokenizer: graph.pipeline.environment().meta.tokenizer(),
        buffer_bytes: graph.buffer_bytes,
        catch_up: graph.catch_up.clone(),
        clocks: graph.clocks.clone(),
        failing: Failing::new(graph, setup, part),
    })
}

struct Sending {
    sender: Sender,
    /// It takes only history, whose failures were counted the first time.
    is_twin: bool,
    outbox: Outbox,
    catch_up: Rc<CatchUp>,
    failing: Failing,
}

impl Sending {
    /// With no `changes`, sends all that the sender holds.
    fn send(&mut self, changes: Option<Changes>, output: &BatchOutput<Parcel>) {
        let Sending { sender, is_twin, outbox, failing, .. } = self;
        let mut send = |key: &[u8], message: &[u8]| outbox.add(outbox.tokenizer.bytes(key), key, message, output);
        match changes {
            Some(changes) => sender.push(&changes, &mut failing.rows, &mut send),
            None => sender.flush(&mut send),
        }
        outbox.send_all(output);
        if *is_twin { failing.rows.clear() } else { failing.report() }
    }
}

impl BatchOperator for Sending {
    type Input = Batch;
    type Output = Parcel;

    fn process(&mut self, batches: Vec<Batch>, output: &BatchOutput<Parcel>) -> Result<()> {
        match self.is_twin {
            true => batches.into_iter().for_each(|batch| self.send(Some(batch.changes), output)),
            false => {
                self.catch_up.news(self.failing.part, batches).for_each(|changes| self.send(Some(changes), output))
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Parcel>) -> Result<()> {
        self.send(None, output);
        Ok(())
    }
}

struct Receiving {
    receiver: Receiver,
    is_twin: bool,
    /// If it frees state: all nodes that it reads, and itself.
    upstream: Vec<usize>,
    state: State,
    inbox: Inbox,
    tokenizer: Tokenizer,
    buffer_bytes: usize,
    catch_up: Rc<CatchUp>,
    clocks: Rc<JobClocks>,
    failing: Failing,
}

impl BatchOperator for Receiving {
    type Input = (usize, Bytes);
    type Output = Batch;

    /// History goes first, so that no part hears of a deletion before it has the row.
    fn start(&mut self, output: &BatchOutput<Batch>) -> Result<()> {
        let duty = self.catch_up.duty(self.failing.part);
        if self.is_twin {
            if duty.gives_history {
                reached("freed-rows-are-computed-again");
            }
            if self.catch_up.opens_round() || !duty.gives_history {
                self.state.maps.clear();
            }
            return Ok(());
        }
        if duty.is_new && !planted("retired-part-comes-back-with-its-state") {
            self.state.maps.clear();
        }
        if duty.is_new && self.state.maps.owns(&Vec::new()) {
            self.receiver.begin();
        }
        if duty.gives_history
            && self.catch_up.opens_round()
            && self.upstream.is_empty()
            && !planted("state-gives-no-history")
        {
            let mut all = self.state.maps.keys();
            while let Some(keys) = all.take_some()? {
                self.receiver.restate(&keys, &mut self.state, &mut emit_to(output, true));
            }
        }
        Ok(())
    }

    fn process(&mut self, parcels: Vec<(usize, Bytes)>, output: &BatchOutput<Batch>) -> Result<()> {
        for (input, parcel) in parcels {
            self.inbox.add(input, parcel);
            if self.inbox.bytes > self.buffer_bytes {
                reached("operator-gets-an-epoch-in-pieces");
                self.work_off(output);
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &BatchOutput<Batch>) -> Result<()> {
        if self.catch_up.is_retired(self.failing.part) || self.is_twin && self.catch_up.is_over() {
            self.state.maps.clear();
            return Ok(());
        }
        self.work_off(output);
        if !self.may_get_history() {
            let clocks = self.clocks.values().borrow().clone();
            self.receiver.advance(&clocks, &mut self.state, &mut emit_to(output, false));
        }
        Ok(())
    }
}

impl Receiving {
    /// Whether it frees state, and rows may yet come that are below the watermarks. A new source's never are.
    fn may_get_history(&self) -> bool {
        let is_behind = |part: &usize| self.catch_up.duty(*part).is_behind;
        let is_catching_up = is_behind(&self.failing.part) && !self.catch_up.is_over();
        is_catching_up && !self.upstream.iter().all(is_behind) && !planted("state-is-freed-during-a-backfill")
    }

    /// State lies in the order of its tokens. Going through it in that order reads each block once, however small the cache is.
    fn work_off(&mut self, output: &BatchOutput<Batch>) {
        let (inbox, mut keys) = (std::mem::take(&mut self.inbox), 0);
        for of_key in inbox.sorted(|key| self.tokenizer.bytes(key).0).chunk_by(|one, other| one.0 == other.0) {
            of_key
                .iter()
                .for_each(|&(_, parcel, key, message)| self.receiver.receive(inbox.parcels[parcel].0, key, message));
            keys += 1;
            if keys % self.state.batch_rows == 0 {
                self.apply(output);
            }
        }
        self.apply(output);
    }

    fn apply(&mut self, output: &BatchOutput<Batch>) {
        self.receiver.apply(&mut self.state, &mut self.failing.rows, &mut emit_to(output, self.is_twin));
        if self.is_twin { self.failing.rows.clear() } else { self.failing.report() }
    }
}

fn emit_to(output: &BatchOutput<Batch>, is_history: bool) -> impl FnMut(Changes) {
    move |changes| {
        if !changes.is_empty() {
            output.emit(Batch { changes, is_history });
            output.pause();
        }
    }
}

struct State {
    maps: Maps<Vec<u8>>,
    batch_rows: usize,
    /// Room for those in hand.
    key: Vec<u8>,
    value: Vec<u8>,
}

fn copied<'a>(bytes: &[u8], room: &'a mut Vec<u8>) -> &'a Vec<u8> {
    bytes.clone_into(room);
    room
}

impl Entries for State {
    fn get(&mut self, key: &[u8], name: &[u8]) -> Option<Vec<u8>> {
        self.maps.get(copied(key, &mut self.key), name)
    }

    fn set(&mut self, key: &[u8], name: &[u8], value: Option<&[u8]>) {
        self.maps.set(copied(key, &mut self.key), name, value.map(|value| copied(value, &mut self.value)));
    }

    fn scan(&mut self, key: &[u8], names: Names<'_>, backward: bool, most: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.maps.scan(copied(key, &mut self.key), names, backward, most)
    }

    fn will_get(&mut self, key: &[u8], name: &[u8]) {
        self.maps.will_get(copied(key, &mut self.key), name);
    }

    fn will_scan(&mut self, key: &[u8], names: Names<'_>, backward: bool, most: usize) {
        self.maps.will_scan(copied(key, &mut self.key), names, backward, most);
    }

    fn owns(&mut self, key: &[u8]) -> bool {
        self.maps.owns(copied(key, &mut self.key))
    }

    fn batch_rows(&self) -> usize {
        self.batch_rows
    }
}
