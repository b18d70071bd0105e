//! Pieces that are coded with a dictionary of keys: by the [`encoder`] as they are flushed, or by the
//! [rewriter](crate::rewriter) later. This module decodes them, and keeps the parts of dictionaries that they need.

mod encoder;
pub(crate) mod keys;
pub(crate) mod learner;
pub(crate) mod piece;

use std::collections::BTreeMap;
use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream};
use tokio::sync::{OnceCell, Semaphore};
use weir_catalog::extents::Span;
use weir_columns::recoded::Part;
use weir_runtime::{Host, Moment, faults::reached};

pub(crate) use self::encoder::{Coded, Encoder, encode};
use self::piece::Head;
use crate::broker::Broker;

/// So one of two leaders can serve all its partitions of a topic, without reading any dictionary twice.
const CACHED_BYTES: usize = 320 << 20;
/// The next recoding still finds a part.
const LONGEST_IDLE: Duration = Duration::from_secs(600);
/// So many runs of pieces are decoded at once. Each takes a core, and may keep a dictionary beyond the cache.
const DECODINGS: usize = 8;
/// Such a run takes about 10 ms.
const RUN_PIECES: usize = 16;
/// Coding so many bytes takes under a millisecond, and waking other cores for them would be much of that.
const FEW_BYTES: usize = 64 << 10;

pub(crate) struct Dictionaries {
    /// Each with the time of its last use. The bytes of a span never change.
    parts: RefCell<BTreeMap<Span, (LazyPart, Moment)>>,
    decodings: Semaphore,
}

type LazyPart = Rc<OnceCell<Arc<Part>>>;

impl Default for Dictionaries {
    fn default() -> Dictionaries {
        Dictionaries { parts: RefCell::default(), decodings: Semaphore::new(DECODINGS) }
    }
}

impl Dictionaries {
    /// Drops the parts that have been idle for longest, as far as they have no room or have stayed too long.
    pub fn evict(&self, now: Moment) {
        let (mut parts, mut bytes) = (self.parts.borrow_mut(), 0);
        let mut by_age = Vec::from_iter(parts.iter().map(|(&span, &(_, used))| (now - used, span)));
        by_age.sort_unstable();
        for (idle, span) in by_age {
            bytes += parts[&span].0.get().map_or(0, |part| part.memory_bytes());
            if bytes > CACHED_BYTES || idle > LONGEST_IDLE {
                parts.remove(&span);
            }
        }
    }
}

/// The parts of a dictionary.
pub(crate) async fn load(Broker { host, store, dictionaries, .. }: &Broker, spans: &[Span]) -> Result<Vec<Arc<Part>>> {
    let load = async |&span: &Span| {
        let part = {
            let mut parts = dictionaries.parts.borrow_mut();
            let (part, used) = parts.entry(span).or_default();
            *used = host.now();
            part.clone()
        };
        let reading = async || {
            reached("log-reads-dictionary");
            dictionaries.evict(host.now());
            let bytes = store.read(span).await?;
            anyhow::Ok(Arc::new(host.compute(move || Part::read(&bytes)).await?))
        };
        part.get_or_try_init(reading).await.cloned()
    };
    try_join_all(spans.iter().map(load)).await
}

/// Does `work` on another core, unless the call that it is part of has only a few bytes in all.
async fn compute<T: Send + 'static>(host: &Host, all_bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if all_bytes <= FEW_BYTES { work() } else { host.compute(work).await }
}

/// Decodes those of `pieces` that are recoded, on other cores unless they are few.
pub(crate) async fn decode(broker: &Broker, pieces: Vec<Bytes>) -> Result<Vec<Bytes>> {
    let mut runs = BTreeMap::<Vec<Span>, Vec<Vec<_>>>::new();
    let mut decoded = Vec::with_capacity(pieces.len());
    for mut piece in pieces {
        if let Some(head) = Head::split_from(&mut piece)? {
            let (runs, piece) =
                (runs.entry(head.parts.clone()).or_default(), (decoded.len(), head, piece.split_off(0)));
            match runs.last_mut().filter(|run| run.len() < RUN_PIECES) {
                Some(run) => run.push(piece),
                None => runs.push(vec![piece]),
            }
        }
        decoded.push(piece);
    }
    let all_bytes = runs.values().flatten().flatten().map(|(_, head, _): &(_, Head, _)| head.decoded_bytes);
    let all_bytes = all_bytes.fold(0, usize::saturating_add);
    let decode = async |spans: Vec<Span>, run: Vec<(usize, Head, Bytes)>| {
        reached("log-decodes");
        let _permit = broker.dictionaries.decodings.acquire().await?;
        let parts = load(broker, &spans).await?;
        let decode = move |(place, head, body): (_, _, Bytes)| Ok((place, piece::decode(&head, &body, &parts)?));
        compute(&broker.host, all_bytes, move || run.into_iter().map(decode).collect::<Result<Vec<_>>>()).await
    };
    let runs = runs.into_iter().flat_map(|(spans, runs)| runs.into_iter().map(move |run| (spans.clone(), run)));
    // One read leaves half of the places to others.
    let mut results = stream::iter(runs).map(|(spans, run)| decode(spans, run)).buffer_unordered(DECODINGS / 2);
    while let Some(run) = results.next().await {
        run?.into_iter().for_each(|(place, plain)| decoded[place] = plain.into());
    }
    Ok(decoded)
}
