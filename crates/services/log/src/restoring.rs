//! Gives ordinary batches to a consumer that cannot read columns, at its own expense.

use anyhow::Result;
use kafka_protocol::messages::FetchResponse;
use weir_kafka::Batch;
use weir_runtime::faults::reached;

use crate::allowance::Work;
use crate::{broker::Broker, door::Guest, expansion::WORK_PER_BYTE};

/// Restores each batch of `response` that has columns.
///
/// The consumer pays for that with the bytes that it has to receive. It is throttled for a batch that compresses to
/// next to nothing again, as its producer was.
pub(crate) async fn restore(broker: &Broker, guest: &Guest, response: &mut FetchResponse) -> Result<()> {
    let Guest { allowance, memory, .. } = guest;
    let partitions = response.responses.iter_mut().flat_map(|topic| &mut topic.partitions);
    let answers = Vec::from_iter(partitions.filter_map(|partition| partition.records.as_mut()));
    let mut held_bytes: usize = answers.iter().map(|records| records.len()).sum();
    for records in answers.into_iter().filter(|records| Batch::all_in((*records).clone()).any(|it| it.has_columns())) {
        reached("log-restores-columns");
        let mut output = Vec::new();
        for batch in Batch::all_in(records.clone()) {
            let size_before = output.len();
            let work = broker.restorer.borrow_mut().restore(&batch, &mut output)?;
            allowance.charge(work);
            let _held = memory.hold(held_bytes + output.capacity());
            if let unpaid @ 1.. = work.saturating_sub(2 * WORK_PER_BYTE * (output.len() - size_before)) {
                allowance.throttle(Work::Expansion, unpaid).await;
            }
            allowance.take_turn().await;
        }
        held_bytes += output.capacity();
        *records = output.into();
    }
    Ok(())
}
