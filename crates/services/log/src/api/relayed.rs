//! Takes the [parcels](crate::relay::parcel) of other brokers, which have judged their clients' rights and records.

use std::{rc::Rc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use kafka_protocol::messages::ProduceRequest;

use super::{Answer, Call, produce};
use crate::relay::parcel::{self, Receipt};
use crate::{broker::Broker, door::Guest, sequencer::Fate};

pub(super) async fn begin<'a>(
    broker: &'a Rc<Broker>,
    guest: &'a Guest,
    call: Call,
    request: &ProduceRequest,
) -> Result<Answer<'a>> {
    let (manifest, contents) = parcel::open(broker, request)?;
    let deadline = broker.host.now() + Duration::from_millis(request.timeout_ms.max(0) as u64);
    let (bytes, batches) = (contents.len(), manifest.unpack(broker, contents).await?);
    let (count, own_bytes) = (batches.len(), batches.iter().map(|it| it.storable.own_bytes()).sum::<usize>());
    guest.allowance.charge(bytes + own_bytes);
    broker.meta.vitals().carry(bytes);
    if batches.is_empty() {
        // It only says that a client is now held up by the batches of earlier parcels.
        broker.staging.hasten(manifest.haste);
        return Ok(Box::pin(async move { answer(broker, call, Vec::new()) }));
    }

    broker.patiently(broker.catch_up(manifest.layout_version)).await?;
    broker.clock.confirm_if_in_doubt().await;
    let haste = broker.cadence.on_request(broker.host.now(), bytes).max(manifest.haste);
    let flushed = match broker.clock.is_set() && !produce::is_stuck(broker) {
        true => produce::stage(broker, guest, batches, bytes + own_bytes, haste).await,
        false => None,
    };
    Ok(Box::pin(async move {
        let fates = match flushed {
            Some(flushed) => produce::wait_for(broker, flushed, deadline).await.unwrap_or(vec![Fate::Unknown; count]),
            None => vec![Fate::Stuck; count],
        };
        answer(broker, call, fates)
    }))
}

fn answer(broker: &Broker, call: Call, fates: Vec<Fate>) -> Result<Option<Bytes>> {
    call.encode(&Receipt { fates, delay: broker.intake.delay(broker.host.now()) }.into_response())
}
