//! Gives ordinary batches to a consumer that cannot read columns, at its own expense.

use anyhow::Result;
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use weir_kafka::{Batch, COLUMNS_TAG};
use weir_runtime::faults::reached;

use crate::allowance::Work;
use crate::{broker::Broker, door::Guest, expansion::WORK_PER_BYTE};

/// Which stored batches a consumer can read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Literacy {
    Kafka,
    /// That of a job's program of 0.2.0 or 0.3.0.
    TextColumns,
    AllColumns,
}

impl Literacy {
    pub fn of(request: &FetchRequest) -> Literacy {
        match request.unknown_tagged_fields.get(&COLUMNS_TAG) {
            None => Literacy::Kafka,
            Some(field) if field.is_empty() => Literacy::TextColumns,
            Some(_) => Literacy::AllColumns,
        }
    }

    /// Gives the most that a stored batch takes in such a consumer's answer.
    pub fn size_of(self) -> fn(&Batch) -> usize {
        match self {
            Literacy::Kafka => Batch::restored_size,
            Literacy::TextColumns => |it| if it.has_binary_fields() { it.restored_size() } else { it.bytes().len() },
            Literacy::AllColumns => |it| it.bytes().len(),
        }
    }

    fn misses(self, batch: &Batch) -> bool {
        if self == Literacy::Kafka { batch.has_columns() } else { batch.has_binary_fields() }
    }
}

/// Restores each batch of `response` that the consumer could not read.
///
/// The consumer pays for that with the bytes that it has to receive. It is throttled for a batch that compresses to
/// next to nothing again, as its producer was.
pub(crate) async fn restore(
    broker: &Broker,
    guest: &Guest,
    literacy: Literacy,
    response: &mut FetchResponse,
) -> Result<()> {
    if literacy == Literacy::AllColumns {
        return Ok(());
    }
    let Guest { allowance, memory, .. } = guest;
    let partitions = response.responses.iter_mut().flat_map(|topic| &mut topic.partitions);
    let answers = Vec::from_iter(partitions.filter_map(|partition| partition.records.as_mut()));
    let mut held_bytes: usize = answers.iter().map(|records| records.len()).sum();
    for records in
        answers.into_iter().filter(|records| Batch::all_in((*records).clone()).any(|it| literacy.misses(&it)))
    {
        reached("log-restores-columns");
        let mut output = Vec::new();
        for batch in Batch::all_in(records.clone()) {
            let size_before = output.len();
            if !literacy.misses(&batch) {
                output.extend_from_slice(batch.bytes());
                allowance.charge(batch.bytes().len());
                continue;
            }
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
