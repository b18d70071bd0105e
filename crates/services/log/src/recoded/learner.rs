//! Keeps the [encoder's](super::encoder) dictionaries the same as the catalog's, and stores the keys that they lack.

use std::collections::BTreeMap;
use std::{rc::Rc, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::Mutex;
use weir_catalog::log::{GrowDictionaries, PartitionId, ReadDictionaries, StoredDictionary};
use weir_runtime::faults::{crash_point, reached};
use weir_store::{Appender, AppenderOptions};

use super::encoder::HeldKeys;
use super::keys::Keys;
use crate::broker::Broker;

/// Partitions that fall due within this time share a write and a command.
const PAUSE: Duration = Duration::from_millis(250);
/// The keys of a partition that gets no large piece for so long leave memory, sooner if another broker leads it.
const LONGEST_IDLE: Duration = Duration::from_secs(1_200);
const LONGEST_IDLE_OF_OTHERS: Duration = Duration::from_secs(30);
/// A dictionary that cannot be read in this time is begun again.
const PATIENCE: Duration = Duration::from_secs(30);
const READS_AT_ONCE: usize = 4;

/// For the partitions that have just had keys stored: what the catalog was told.
type Grown = BTreeMap<PartitionId, StoredDictionary>;

pub(crate) async fn run(broker: Rc<Broker>) {
    let Broker { host, encoder, settings, .. } = &*broker;
    // A dictionary outlasts the records that it was written with, so it has other extents.
    let appender = broker.store.appender(AppenderOptions::default());
    loop {
        if encoder.partitions.borrow().is_empty() {
            encoder.wanted.notified().await;
        } else {
            _ = host.timeout(settings.rewrite_interval, encoder.wanted.notified()).await;
        }
        let stored = follow(&broker, Grown::new()).await;
        let grown = grow(&broker, &appender, stored).await;
        if !grown.is_empty() {
            follow(&broker, grown).await;
        }
        host.sleep(PAUSE).await;
    }
}

/// Gives each partition that is in use the dictionary that the catalog has, and gives those.
async fn follow(broker: &Broker, grown: Grown) -> BTreeMap<PartitionId, StoredDictionary> {
    let (now, slots) = (broker.host.now(), &broker.encoder.partitions);
    let idle = |id| if broker.view.borrow().leads(id) { LONGEST_IDLE } else { LONGEST_IDLE_OF_OTHERS };
    slots.borrow_mut().retain(|&id, slot| now < slot.rests_until.max(slot.used_at + idle(id)));
    let ids = Vec::from_iter(slots.borrow().iter().filter(|(_, slot)| now >= slot.rests_until).map(|(&id, _)| id));
    let stored = broker.meta.query(ReadDictionaries(ids.clone())).await;
    let adopt = async |(id, mut stored): (PartitionId, StoredDictionary)| {
        let adopting = broker.host.timeout(PATIENCE, adopt(broker, id, &stored, grown.get(&id) == Some(&stored))).await;
        if let Err(error) = adopting.unwrap_or_else(|timeout| Err(timeout.into())) {
            tracing::warn!("the dictionary of {id:?} is begun again: {error}");
            stored.parts.clear();
            self::adopt(broker, id, &stored, false).await.expect("an empty one needs no reading");
        }
        (id, stored)
    };
    let existing = ids.into_iter().zip(stored).filter_map(|(id, stored)| Some((id, stored?)));
    stream::iter(existing).map(adopt).buffer_unordered(READS_AT_ONCE).collect().await
}

/// Its parts are always read from the stores, so pieces are checked against the very keys that readers will get.
///
/// If it `is_own`, those are the first keys of the dictionary in memory, which keeps its index and its newest keys.
async fn adopt(broker: &Broker, id: PartitionId, stored: &StoredDictionary, is_own: bool) -> Result<()> {
    let present = keys_of(broker, id);
    if let Some(held) = &present
        && held.lock().await.spans == stored.parts
    {
        return Ok(());
    }
    let (spans, parts) = (stored.parts.clone(), super::load(broker, &stored.parts).await?);
    if let Some(held) = present.filter(|_| is_own) {
        let mut held = held.lock().await;
        held.keys.dictionary.use_only(&parts)?;
        (held.keys.parts, held.spans) = (parts, spans);
        broker.encoder.partitions.borrow_mut().entry(id).and_modify(|slot| slot.is_due = false);
        return Ok(());
    }
    let mut keys = broker.host.compute(move || Keys::new(parts, 0)).await?;
    keys.dictionary.use_only(&keys.parts)?;
    broker.encoder.install(id, HeldKeys { keys, spans }, broker.view.borrow().leads(id), broker.host.now());
    Ok(())
}

fn keys_of(broker: &Broker, id: PartitionId) -> Option<Arc<Mutex<HeldKeys>>> {
    broker.encoder.partitions.borrow().get(&id)?.keys.clone()
}

/// Adds a part to those of the `stored` dictionaries that are due.
async fn grow(broker: &Broker, appender: &Appender, stored: BTreeMap<PartitionId, StoredDictionary>) -> Grown {
    let (mut grown, mut parts) = (Grown::new(), Vec::new());
    for (id, mut dictionary) in stored {
        let is_due = broker.encoder.partitions.borrow().get(&id).is_some_and(|slot| slot.is_due);
        let Some(held) = keys_of(broker, id).filter(|_| is_due && broker.view.borrow().leads(id)) else { continue };
        let held = held.lock_owned().await;
        if let (kept, Some(part)) = broker.host.compute(move || held.keys.next_part()).await {
            dictionary.parts.truncate(kept);
            grown.insert(id, dictionary);
            parts.push(Bytes::from(part));
        }
    }
    if !parts.is_empty() {
        let (spans, _hold) = crate::rewriter::write_each(broker, appender, &parts).await;
        grown.values_mut().zip(spans).for_each(|(dictionary, span)| dictionary.parts.push(span));
        crash_point("log-before-rewrite");
        broker.meta.execute(GrowDictionaries(Vec::from_iter(grown.clone()))).await;
        reached("log-learns-keys");
    }
    grown
}
