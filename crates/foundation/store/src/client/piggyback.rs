//! Two writers of one process that share one write: one object, or one append, and one command that confirms it.
//!
//! A worker's state rides with its output. The shared bytes stay for as long as either needs them, which for output is
//! hours. So on the stores, a rider that is much the larger of the two is turned away, and writes by itself.

use bytes::Bytes;
use tokio::sync::oneshot;
use weir_catalog::extents::BLOCK_BYTES;
use weir_runtime::faults::reached;

use super::{Appender, Written};

/// How many times larger than the carrier's own bytes, in whole blocks, a rider may be on the stores.
const HEAVIEST_RIDER: u64 = 2;

/// The two ends of one shared write. If either is dropped, the other goes on alone.
pub fn piggyback() -> (Rider, Carrier) {
    let (sender, receiver) = oneshot::channel();
    (Rider(sender), Carrier(receiver))
}

/// Adds bytes to another's write.
pub struct Rider(oneshot::Sender<Load>);

/// Makes the write.
pub struct Carrier(oneshot::Receiver<Load>);

struct Load {
    parts: Vec<Bytes>,
    arrival: oneshot::Sender<Written>,
}

/// A rider's bytes that are staged. They lie before the carrier's own, so whatever confirms those confirms them too.
pub struct Carried(Written, oneshot::Sender<Written>);

impl Rider {
    /// Waits until `parts` are durable and confirmed. `None` if the caller has to write them itself.
    pub async fn ride(self, parts: &[Bytes]) -> Option<Written> {
        let (arrival, written) = oneshot::channel();
        self.0.send(Load { parts: parts.to_vec(), arrival }).ok()?;
        written.await.ok()
    }
}

impl Carrier {
    /// As [`Appender::stage_parts`], once the rider has its bytes ready. `own` must not be empty.
    pub async fn stage(self, appender: &Appender, own: &[Bytes]) -> (Written, Option<Carried>) {
        let length = |parts: &[Bytes]| parts.iter().map(|part| part.len() as u64).sum::<u64>();
        if let Ok(Load { parts, arrival }) = self.0.await {
            let (all, seam) = ([&parts[..], own].concat(), length(&parts));
            let is_light = seam <= HEAVIEST_RIDER * length(own).next_multiple_of(BLOCK_BYTES);
            if is_light || appender.bucket_for(&all).await.is_some() {
                reached("write-is-shared");
                let Written { span, hold } = appender.stage_parts(&all).await;
                let carried = Carried(Written { span: span.slice(0..seam), hold: hold.clone() }, arrival);
                return (Written { span: span.slice(seam..span.length), hold }, Some(carried));
            }
        }
        (appender.stage_parts(own).await, None)
    }
}

impl Carried {
    /// Says that a command has confirmed the carrier's own bytes.
    pub fn confirm(self) {
        _ = self.1.send(self.0);
    }
}
