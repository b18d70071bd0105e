//! The one queue of a slow disk, in which all of a machine's folders wait.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use super::{Usage, time_for};
use crate::machine::MachineState;
use crate::world::World;

/// A long request looks this often whether the disk has changed its speed.
const STEP: Duration = Duration::from_millis(100);

/// What a request asks of the device. The default is one that the kernel answers from memory.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskWork {
    pub(crate) bytes: u64,
    pub(crate) operations: u64,
}

impl DiskWork {
    /// The journal's record, and its commit.
    pub(crate) const SYNC: DiskWork = DiskWork { bytes: 0, operations: 2 };
}

#[derive(Default)]
pub(crate) struct DiskQueue(RefCell<VecDeque<Request>>);

struct Request {
    work: DiskWork,
    /// The share of the work that is yet to be done.
    left: f64,
    finish: Box<dyn FnOnce()>,
}

impl DiskQueue {
    /// Calls `finish` when the disk of `machine` has done `work`, which is at once unless it limps.
    pub(crate) fn submit(
        world: &Rc<World>,
        machine: &Rc<MachineState>,
        work: DiskWork,
        finish: impl FnOnce() + 'static,
    ) {
        machine.usage.update(|it| Usage {
            disk_bytes: it.disk_bytes + work.bytes,
            disk_operations: it.disk_operations + work.operations,
            ..it
        });
        if duration_of(machine, work).is_zero() {
            return finish();
        }
        let queue = &machine.disk_queue.0;
        queue.borrow_mut().push_back(Request { work, left: 1.0, finish: Box::new(finish) });
        if queue.borrow().len() == 1 {
            serve(world.clone(), machine.clone());
        }
    }

    pub(crate) fn dismantle(&self) {
        self.0.take();
    }
}

fn duration_of(machine: &MachineState, work: DiskWork) -> Duration {
    let limp = machine.limp.get();
    time_for(work.bytes as f64, limp.disk_throughput).max(time_for(work.operations as f64, limp.disk_operations))
}

/// Works on the first request for a step, and goes on until the queue is empty.
fn serve(world: Rc<World>, machine: Rc<MachineState>) {
    let mut queue = machine.disk_queue.0.borrow_mut();
    let Some(request) = queue.front_mut() else { return };
    let needed = duration_of(&machine, request.work).mul_f64(request.left);
    request.left *= if needed > STEP { 1.0 - STEP.div_duration_f64(needed) } else { 0.0 };
    drop(queue);
    world.clone().after(needed.min(STEP), move || {
        let done = machine.disk_queue.0.borrow_mut().pop_front_if(|request| request.left == 0.0);
        serve(world, machine);
        done.into_iter().for_each(|request| (request.finish)());
    });
}
