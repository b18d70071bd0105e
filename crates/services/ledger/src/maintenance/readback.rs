//! A ledger node's part in [reading back](weir_catalog::extents::AskForReadback) the objects that merges write.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_catalog::extents::{AskForReadback, DueReadbacks, FinishReadback, IsReadBack, Span};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::version::ClusterVersion;
use weir_store::{ObjectError, ObjectReader};

use crate::read::Reader;

/// After this, a merge writes the same bytes to the stores.
const PATIENCE: Duration = Duration::from_secs(10);

/// Asks the other nodes.
pub(super) fn other_nodes(host: Host, meta: Meta) -> ObjectReader {
    Rc::new(move |span: Span| {
        let (host, meta) = (host.clone(), meta.clone());
        async move {
            meta.execute(AskForReadback(span)).await;
            host.timeout(PATIENCE, meta.watch(IsReadBack(span.extent), &false)).await.map(drop).map_err(|_| {
                ObjectError(format!(
                    "no other ledger node finds the new object {:016x}, so merged files go to the stores. Does the \
                     bucket's name lead to the same server on every machine?",
                    span.extent.0
                ))
            })
        }
        .boxed_local()
    })
}

/// Answers them. A node whose clients have lately read a table also fetches each object, before any query can need it.
pub(super) async fn keep_reading_back(reader: &Reader) {
    let (host, meta, store) = reader.handles();
    if !store.can_open_bucket() {
        return;
    }
    while meta.version() < ClusterVersion::THIRD {
        host.sleep(PATIENCE).await;
    }
    let read_back = |span: Span| {
        let (meta, store) = (meta.clone(), store.clone());
        host.spawn(async move {
            if store.check_objects(&[span]).await.is_ok() {
                meta.execute(FinishReadback(span.extent)).await;
            }
        })
    };
    let (mut objects, mut reads) = (Vec::new(), BTreeMap::new());
    loop {
        let newer = meta.watch(DueReadbacks(meta.session()), &objects).await;
        let earlier = std::mem::replace(&mut objects, newer);
        reads.retain(|span, _| objects.contains(&(*span, true)));
        for &(span, is_due) in &objects {
            if is_due {
                reads.entry(span).or_insert_with(|| read_back(span));
            }
            if earlier.iter().all(|(known, _)| *known != span) && !reader.queried_tables().is_empty() {
                let store = store.clone();
                host.spawn(async move { store.prefetch([span]).await }).detach();
            }
        }
    }
}
