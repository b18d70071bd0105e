//! Reading a saved archive in order, without owning it.

use std::rc::Rc;

use weir_catalog::TokenRange;

use super::compaction::layers;
use super::manifest::{ArchiveManifest, inherit};
use super::merge::Merge;
use super::run::Run;
use crate::{Holds, StateError, Storage};

const ENTRIES_BETWEEN_YIELDS: usize = 8192;

/// Gives `visit` the encoded key, the slot and the encoded value of all that `manifests` have in `range`. A key's
/// highest slot comes first. This writes nothing, and keeps little in memory.
pub async fn scan_archive<E: From<StateError>>(
    storage: &Storage,
    range: TokenRange,
    manifests: &[ArchiveManifest],
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let runs: Vec<_> =
        inherit(manifests, range).into_iter().map(|it| Rc::new(Run::new(it, Holds::default()))).collect();
    let mut merge = Merge::open(storage, &layers(&runs)).await?;
    while !merge.is_done() {
        let mut outcome = Ok(());
        merge.take(ENTRIES_BETWEEN_YIELDS, |position, value| {
            if outcome.is_ok() {
                outcome = visit(position.key, position.slot(), value);
            }
        });
        outcome?;
        merge.refill().await?;
        storage.host.yield_now().await;
    }
    Ok(())
}
