//! An epoch closes stage by stage.
//!
//! The sources stop. Then each stage in turn waits for the barrier on all of its channels, fires its timers, emits
//! what it still holds, and sends the barrier on to the next. After the last stage, all state reflects exactly the
//! input before the barrier. The snapshot is taken, and the sources go on while it is made durable.

use std::time::Duration;

use weir_catalog::job::Epoch;
use weir_runtime::{Moment, faults};

use super::Share;
use crate::dataflow::Dataflow;
use crate::protocol::Stage;

#[derive(Clone, Copy)]
pub(super) struct Closing {
    pub since: Moment,
    /// The first stage that has not ended the epoch.
    pub stage: Stage,
    /// Whether some worker's memory is full of the epoch's output.
    pub is_curtailed: bool,
}

impl Closing {
    /// Whether a source has yet to get to a place from which it could be read on.
    pub fn waits_for_sources(&self, dataflow: &Dataflow) -> bool {
        self.stage == Stage::SOURCES && dataflow.inputs.iter().any(|(_, input)| input.owed() > 0)
    }
}

/// How far a stage has come with ending an epoch.
enum Ending {
    Waiting,
    Firing,
    Done,
}

impl Share {
    pub fn inject(&self, epoch: Epoch) {
        assert!(epoch == self.epoch.get() && self.closing.get().is_none(), "the barrier of {epoch} is out of turn");
        self.closing.set(Some(Closing { since: self.now(), stage: Stage::SOURCES, is_curtailed: false }));
        self.forecast_next_barrier();
        self.paces.iter().for_each(|pace| pace.borrow_mut().busy = Duration::ZERO);
        self.context.waker.wake();
    }

    /// Leaves the timers that have not fired in `epoch` for the next.
    pub fn curtail(&self, epoch: Epoch) {
        if let Some(closing) = self.closing.get().filter(|_| epoch == self.epoch.get()) {
            self.closing.set(Some(Closing { is_curtailed: true, ..closing }));
            self.context.waker.wake();
        }
    }

    /// Works on ending the epoch in the next stage, if all of the epoch has reached it. Says whether it did.
    pub(super) fn close_stage(&self, dataflow: &Dataflow, later_work: Option<Duration>) -> bool {
        let (Some(closing), epoch) = (self.closing.get(), self.epoch.get()) else { return false };
        if closing.waits_for_sources(dataflow) {
            return false;
        }
        if closing.stage > Stage::SOURCES {
            let exchange = self.exchange.borrow();
            if !exchange.is_aligned(closing.stage, epoch) {
                return false;
            }
            self.context.clock.hear(exchange.reading(closing.stage));
        }
        match self.end_nodes(dataflow, closing, later_work) {
            Ending::Waiting => return false,
            Ending::Firing => {}
            Ending::Done if closing.stage < dataflow.last_stage() => self.pass_barrier(dataflow, closing),
            Ending::Done if self.context.check().is_ok() => self.end_epoch(dataflow, self.now() - closing.since),
            Ending::Done => {}
        }
        true
    }

    fn pass_barrier(&self, dataflow: &Dataflow, closing: Closing) {
        let (clock, next) = (&self.context.clock, closing.stage.next());
        if closing.stage == Stage::SOURCES {
            for source in &dataflow.timed_sources {
                clock.hear(source.read(self.now(), &*dataflow.inputs[source.input].1));
            }
            dataflow.inputs.iter().for_each(|(_, input)| clock.hear(input.append_times().into()));
        }
        self.pack_parcels(dataflow, Some(next));
        self.exchange.borrow_mut().send_barrier(next, self.epoch.get(), clock.reading());
        self.closing.set(Some(Closing { stage: next, ..closing }));
    }

    fn end_epoch(&self, dataflow: &Dataflow, alignment: Duration) {
        let epoch = self.epoch.get();
        self.context.clock.end_epoch();
        self.context.budget.end_epoch();
        self.snapshots.take(dataflow, epoch, alignment, self.paces.iter().map(|pace| pace.borrow().busy).sum());
        self.exchange.borrow_mut().note_alignment(alignment);
        self.forecast.last_alignment.set(alignment);
        self.exchange.borrow_mut().lift_barriers(self.now(), epoch);
        self.epoch.set(epoch.next());
        self.closing.set(None);
        self.is_crowded.set(false);
        if self.only_restating.take().is_some() {
            dataflow.open_pipes();
        }
    }

    /// Ends the epoch in the stage's nodes, in order. What one emits as it ends may leave the next waiting for cold
    /// state, and timers fire a helping at a time, so this goes on from where it last stopped.
    fn end_nodes(&self, dataflow: &Dataflow, closing: Closing, later_work: Option<Duration>) -> Ending {
        let (epoch, nodes) = (self.epoch.get(), dataflow.nodes.iter().enumerate());
        let only_restating = self.only_restating.borrow();
        for (place, placed) in nodes.filter(|(_, it)| it.stage == closing.stage && it.ended.get() < epoch) {
            if !placed.node.is_settled() {
                self.advance(dataflow, place);
                dataflow.flush();
                if !placed.node.is_settled() {
                    placed.node.hurry();
                    return Ending::Waiting;
                }
            }
            if let Some(watermark) = self.context.clock.due().filter(|&watermark| placed.node.is_due(watermark)) {
                if only_restating.is_some() {
                    self.context.clock.fall_behind(closing.stage);
                } else if !self.context.clock.leaves_timers(closing.stage, closing.is_curtailed) {
                    return self.serve_node(dataflow, place, later_work, |helping| {
                        self.context.clock.note_fired();
                        placed.node.fire(watermark, helping)
                    });
                }
                faults::reached("timers-wait-for-the-next-epoch");
            }
            if !only_restating.as_ref().is_some_and(|imported| imported.has_filled(&placed.name)) {
                self.context.run_as(&placed.name, || placed.node.begin_to_end());
            }
            if !placed.node.is_settled() {
                return Ending::Waiting;
            }
            self.context.run_as(&placed.name, || placed.node.end_epoch());
            dataflow.flush();
            placed.ended.set(epoch);
        }
        Ending::Done
    }

    /// Timers are served like records: in helpings, only while there is room, and in turn with the later stages.
    fn serve_node(
        &self,
        dataflow: &Dataflow,
        place: usize,
        later_work: Option<Duration>,
        work: impl FnOnce(usize) -> anyhow::Result<usize>,
    ) -> Ending {
        let (placed, mut pace) = (&dataflow.nodes[place], self.firing_paces[place].borrow_mut());
        let has_room = self.exchange.borrow().has_room_after(placed.stage);
        let helping = pace.next_helping(has_room);
        if !pace.has_turn(later_work) || !has_room || !self.admits(dataflow, placed.stage) {
            return Ending::Waiting;
        }
        let (began, mut fired) = (self.now(), 0);
        self.context.run_as(&placed.name, || work(helping).map(|count| fired = count));
        dataflow.flush();
        pace.served(fired, self.now() - began);
        Ending::Firing
    }
}
