//! Real requests, for fuzzers to start from.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::changes::Change;
use weir_catalog::{AnyQuery, Catalog, InJob};
pub use weir_runtime::rpc::GREETING_BYTES;
use weir_runtime::{Address, tagged};
use weir_simulation::{Shape, Trial};
use weir_simulator::Simulation;

/// A busy cluster, and the requests that its processes have sent, through the loss of a machine's disks.
pub async fn record(simulation: &Simulation) -> (Trial, Vec<(Address, Bytes)>) {
    let requests = Rc::new(RefCell::new(Vec::new()));
    let recorded = requests.clone();
    simulation.tap_requests(move |address, frame| recorded.borrow_mut().push((address, frame.clone())));
    let trial = Trial::start(simulation, Shape::draw_for(simulation, 5, 5)).await;
    trial.expect_progress().await;
    trial.cluster.machines[0].wipe();
    trial.cluster.machines[0].start();
    simulation.sleep(Duration::from_secs(10)).await;
    trial.expect_progress().await;
    simulation.tap_requests(|_, _| {});
    (trial, requests.take())
}

/// What follows the head of a call.
pub fn payload(frame: &[u8]) -> &[u8] {
    let (length, rest) = frame[GREETING_BYTES + 8..].split_first_chunk().expect("a call has a head");
    &rest[u32::from_be_bytes(*length) as usize..]
}

/// Gives `bytes` to the catalog as a query and as a command, whichever they are.
pub fn apply(catalog: &mut Catalog, index: u64, bytes: &[u8]) {
    let now_ms = index as i64 * 10;
    catalog.pass_time_to(now_ms as u64);
    if let Ok(query) = tagged::decode::<InJob<AnyQuery>>(bytes) {
        _ = query.answer(catalog);
    }
    if let Ok(change @ (Change::Register(_) | Change::Submit(_))) = tagged::decode(bytes) {
        catalog.apply(index, now_ms, change);
    } else if index.is_multiple_of(100) {
        catalog.apply(index, now_ms, Change::Tick);
    }
}
